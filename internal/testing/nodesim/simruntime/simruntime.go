// Package simruntime runs goroutines on virtual time, in an order that follows from a seed, and groups them
// into processes that can be paused. It works only in a program that package overlay has built.
//
// One goroutine runs at a time, until it blocks. Time advances only while all are blocked.
package simruntime

import "sync"

// Run runs main, which must end the program. The seed also fixes math/rand, crypto/rand, select and the order of maps.
func Run(seed uint64, main func()) { runBubble(seed, main) }

// Process is a goroutine and all that it starts.
type Process struct{ state processState }

// StartProcess runs main in a new process.
func StartProcess(main func()) *Process {
	process := new(Process)
	go func() {
		setProcess(&process.state)
		main()
	}()
	return process
}

// pauseMutex exists because only one goroutine at a time can wait for all others to block.
var pauseMutex sync.Mutex

// Pause stops processes at the same instant, as SIGSTOP does. A process that is never resumed has been killed.
// Other goroutines run during the call, but no time passes.
func Pause(processes ...*Process) {
	var states []*processState
	for _, process := range processes {
		states = append(states, &process.state)
	}
	pauseMutex.Lock()
	defer pauseMutex.Unlock()
	pauseProcesses(states)
}

// Resume undoes Pause.
func (p *Process) Resume() { resumeProcess(&p.state) }
