package overlay

// edit replaces every occurrence of old in the files that match pattern, which is relative to GOROOT/src.
type edit struct {
	pattern, old, new string
	// isRepeated allows any positive number of occurrences, instead of exactly one.
	isRepeated bool
}

// insertAfter keeps the line numbers, so that a stack trace matches the installed sources.
func insertAfter(file, anchor, text string) edit {
	return edit{pattern: file, old: anchor, new: anchor + text}
}

func insertBefore(file, anchor, text string) edit {
	return edit{pattern: file, old: anchor, new: text + anchor}
}

// addedFiles maps a new file of GOROOT/src to its source in this package.
var addedFiles = map[string]string{
	"runtime/simulation.go":               "added/runtime.go.txt",
	"internal/runtime/maps/simulation.go": "added/maps.go.txt",
}

var edits = []edit{
	// The seed chooses the next goroutine.
	insertAfter("runtime/proc.go", "func runqput(pp *p, gp *g, next bool) {", "if simulationEnqueue(gp) { return }"),
	insertBefore("runtime/proc.go", "// Poll network.\n", "if gp := simulationPickOwner(); gp != nil { return gp, false, false }"),
	insertBefore("runtime/synctest.go", "if wasRunning == isRunning && totalDelta == 0 {", "simulationTrackOwner(gp, newval, isRunning);"),
	{pattern: "runtime/synctest.go", old: "bubble.now = next", new: "bubble.now = simulationAdvanceTime(next)"},
	// The added file has a new Gosched. The garbage collector yields at random times, so it keeps the original.
	{pattern: "runtime/proc.go", old: "func Gosched() {", new: "func originalGosched() {"},
	{pattern: "runtime/*.go", old: "\tGosched()", new: "\toriginalGosched()", isRepeated: true},
	// A mutex changes its order of wake-ups once a goroutine has waited for a millisecond.
	insertAfter("runtime/sema.go", "func internal_sync_nanotime() int64 {", "if bubble := getg().bubble; bubble != nil { return bubble.now }"),

	// Goroutines inherit their process, also through time.AfterFunc.
	insertAfter("runtime/runtime2.go", "bubble  *synctestBubble", "; process *SimulationProcess"),
	insertAfter("runtime/proc.go", "newg.bubble = callergp.bubble", "; newg.process = callergp.process"),
	insertAfter("runtime/time.go", "rand    uint32", "; process *SimulationProcess"),
	insertBefore("runtime/time.go", "t.modify(when, period, f, arg, 0)", "t.process = getg().process;"),
	insertAfter("runtime/time.go", "gp.bubble = bubble", "; gp.process = t.process"),

	// The seed supplies all randomness.
	insertBefore("runtime/rand.go", "globalRand.state.Init(*seed)", "clear(seed[:]);"),
	{pattern: "math/rand/rand.go", old: "runtime_rand runtime.rand", new: "runtime_rand runtime.simulationDraw"},
	{pattern: "math/rand/v2/rand.go", old: "runtime_rand runtime.rand", new: "runtime_rand runtime.simulationDraw"},
	{pattern: "runtime/select.go", old: "cheaprandn(", new: "uint32(simulationDraw()) % ("},
	{pattern: "runtime/time.go", old: "t.rand = cheaprand()", new: "t.rand = uint32(simulationRand())"},
	insertAfter("crypto/internal/sysrand/rand.go", "import (", `"runtime"`),
	insertAfter("crypto/internal/sysrand/rand.go", "func Read(b []byte) {", "if runtime.SimulationFillRandom(b) { return }"),

	// The garbage collector has no visible effect: pools keep their contents, the hash seeds
	// of the maps in a refilled weak cache consume no randomness, and no order depends on an address.
	{pattern: "runtime/mgc.go", old: "if poolcleanup != nil {", new: "if false {"},
	insertAfter("runtime/rand.go", "func rand() uint64 {", "return simulationMix(^simulation.randomState)"),
	{pattern: "internal/runtime/maps/*.go", old: "typ.Hasher(", new: "simulationHash(typ, ", isRepeated: true},
	{pattern: "internal/runtime/maps/table.go", old: "const maxTableCapacity = 1024", new: "const maxTableCapacity = 8192"},
	insertBefore("internal/runtime/maps/table.go", "t.split(typ, m)", "if simulationRebuildTable(t, typ, m) { return };"),
	// A select starts the timers of its channels in the order of their sort keys.
	insertAfter("runtime/chan.go", "elemsize uint16", "; serial uintptr"),
	insertAfter("runtime/chan.go", "c.elemtype = elem", "; simulation.channelCount++; c.serial = simulation.channelCount"),
	insertAfter("runtime/select.go", "func (c *hchan) sortkey() uintptr {", "return c.serial"),

	// Libraries size their sets of goroutines by the machine.
	insertAfter("runtime/debug.go", "func NumCPU() int {", "return 1"),
}
