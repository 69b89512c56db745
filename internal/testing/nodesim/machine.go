package nodesim

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"fmt"
	"io"
	"log/slog"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/internal/cli"
	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/node/descriptor"
	"github.com/tuvalo-exchange/tuvalo/internal/opener"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/checker"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/nodesim/simdisk"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/nodesim/simnet"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/nodesim/simruntime"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// machine is one node's host, disk and clock, and its process while that runs.
type machine struct {
	descriptor.Descriptor
	group  *group
	key    ed25519.PrivateKey
	config node.Config
	log    io.Writer
	onExit func(*machine, error)

	host                   *simnet.Host
	disk                   *simdisk.Disk
	syncDelay, clockOffset time.Duration
	// process is nil while the node is down.
	process *process
	// startTimes holds each start and the end of its setup, from which a node counts its uptime. A slow disk delays that by many syncs.
	// A gateway has started only once its replica has caught up, because it states no lead of an earlier close.
	startTimes []checker.Instant

	// isReserved is set while a step controls the process.
	isReserved bool
	// impairmentCount counts the faults that make a running node unusable.
	impairmentCount        int
	hasFullDisk, isRetired bool
	// slowDiskCount counts the faults that take the syncs beyond maxTimelySyncDelay.
	slowDiskCount int
	// absences lists when a keyper could not attest, or attested what it has lost since.
	absences        []checker.Outage
	damagedSegments []string
	// lie is nil while a keyper answers correctly.
	lie *lie
	// readFaultCount counts the faults that have made blocks unreadable.
	readFaultCount int
	// hasLostData is set until a node with an empty, old or damaged disk has caught up. isWiped is that for an empty disk.
	hasLostData, isWiped bool
}

// process is one run of a node.
type process struct {
	*simruntime.Process
	// cancel is SIGTERM.
	cancel   context.CancelFunc
	exited   chan struct{}
	isPaused bool
	// isSetUp is set once the node has read its data directory.
	isSetUp bool
	// metrics is nil before the node's setup, and for a named market's gateway, whose registerer is wrapped.
	metrics prometheus.Gatherer

	// localClient connects from the machine itself, so that no fault of the network delays it.
	localClient *http.Client
	// status is nil unless the last poll was answered.
	status *tuvalov1.NodeStatus
	// caughtUpCount counts the consecutive polls that found the node caught up.
	caughtUpCount int
}

// idleCPU is the meter of a simulated machine, whose computations take no virtual time.
type idleCPU struct{}

func (idleCPU) ReserveCores() int              { return 2 }
func (idleCPU) ReadProcessTime() time.Duration { return 0 }
func (idleCPU) ReadQuota() float64             { return math.Inf(1) }
func (idleCPU) ReadIdleSeconds() float64       { return 0 }

func (m *machine) isVoter() bool   { return !m.NonVoting }
func (m *machine) hasData() bool   { return !m.hasLostData }
func (m *machine) isRunning() bool { return m.process != nil && !m.process.isPaused }
func (m *machine) isLeader() bool  { return m.getStatus().GetRaftState() == "leader" }

// isUsable reports whether the node counts as up in the promises. A start counts at once, unless its syncs exceed maxStartSyncDelay.
func (m *machine) isUsable() bool {
	return m.isRunning() && m.impairmentCount == 0 && m.hasData() && (m.process.isSetUp || m.syncDelay <= maxStartSyncDelay)
}

// getStatus returns nil if the node does not answer.
func (m *machine) getStatus() *tuvalov1.NodeStatus {
	if !m.isRunning() {
		return nil
	}
	return m.process.status
}

// start does nothing if the machine has a process.
func (m *machine) start() {
	if m.process != nil {
		return
	}
	m.host.PowerOn()
	m.disk.SetSyncDelay(m.syncDelay)
	ctx, cancel := context.WithCancel(context.Background())
	local := &http.Client{Transport: &http.Transport{DialContext: m.host.DialContext}}
	started := &process{cancel: cancel, exited: make(chan struct{}), localClient: local}
	config := m.config
	m.process, m.startTimes, m.config.Bootstrap = started, append(m.startTimes, checker.Now()), false
	started.Process = simruntime.StartProcess(func() {
		err := m.runServer(ctx, config, started)
		m.process = nil
		m.host.CloseSockets()
		close(started.exited)
		if err != nil || ctx.Err() == nil {
			m.onExit(m, err)
		}
	})
}

func (m *machine) runServer(ctx context.Context, config node.Config, running *process) error {
	if m.Role == devnet.RoleOpener {
		return m.runOpener(ctx)
	}
	env := node.Environment{
		FS: m.disk, Now: func() time.Time { return time.Now().Add(m.clockOffset) },
		Dial: m.host.Dial, Listen: m.host.Listen, ListenHTTP: m.host.Listen, CPU: idleCPU{}, LogOutput: m.log,
	}
	return node.Run(ctx, m.Role, config, env, func(runtime *node.Runtime) error {
		running.metrics, _ = runtime.Metrics.(prometheus.Gatherer)
		defer func() { m.startTimes, running.isSetUp = append(m.startTimes, checker.Now()), true }()
		err := cli.NodeSetups[m.Role](runtime)
		if err == nil && m.Role == network.RoleKeyper {
			m.wrapAnswers(runtime)
		}
		return err
	})
}

func (m *machine) runOpener(ctx context.Context) error {
	genesis, err := network.LoadGenesis(m.config.NetworkFile)
	if err != nil {
		return err
	}
	listener, err := m.host.Listen(m.config.PublicListen)
	if err != nil {
		return err
	}
	return opener.Run(ctx, opener.Config{
		Genesis: genesis, Dial: m.host.Dial, Key: m.key, Listener: listener, ThreadCount: 1, Logger: slog.New(slog.NewJSONHandler(m.log, nil)),
	})
}

// countInvalidShares covers the current process.
func (m *machine) countInvalidShares() (count int) {
	if m.process == nil || m.process.metrics == nil {
		return 0
	}
	families, _ := m.process.metrics.Gather() // It returns the other metrics if one fails.
	for _, family := range families {
		if family.GetName() == "tuvalo_invalid_shares_total" {
			for _, series := range family.GetMetric() {
				count += int(series.GetCounter().GetValue())
			}
		}
	}
	return count
}

type machines []*machine

func (all machines) String() string {
	return strings.Join(slices.Sorted(slices.Values(convert.Map(all, func(member *machine) string { return member.Name }))), ", ")
}

func (all machines) filter(isKept func(*machine) bool) machines {
	return slices.DeleteFunc(slices.Clone(all), func(member *machine) bool { return !isKept(member) })
}

func (all machines) shuffle(random *rand.Rand) machines {
	return convert.Map(random.Perm(len(all)), func(index int) *machine { return all[index] })
}

func (all machines) listHosts() []*simnet.Host {
	return convert.Map(all, func(member *machine) *simnet.Host { return member.host })
}

func (all machines) containsHost(host *simnet.Host) bool {
	return slices.ContainsFunc(all, func(member *machine) bool { return member.host == host })
}

func (all machines) start() {
	for _, member := range all {
		member.start()
	}
}

// pause freezes the processes at one instant.
func (all machines) pause() {
	var processes []*simruntime.Process
	for _, member := range all.filter((*machine).isRunning) {
		member.process.isPaused, processes = true, append(processes, member.process.Process)
	}
	simruntime.Pause(processes...)
}

// kill ends the processes without running any more of their code. The kernels keep their unsynced writes.
func (all machines) kill() {
	all.pause()
	for _, member := range all {
		member.process = nil
		member.host.CloseSockets()
	}
}

// powerOff keeps none, all or a part of each disk's unsynced writes.
func (all machines) powerOff(random *rand.Rand) {
	all.pause()
	for _, member := range all {
		member.process = nil
		member.host.PowerOff()
		member.disk.LosePower(drawElement(random, 0, 0, random.Float64(), random.Float64(), 1))
	}
}

// prefixWriter starts each line with the name of its source.
type prefixWriter struct {
	output io.Writer
	name   string
}

func (w prefixWriter) Write(lines []byte) (int, error) {
	for line := range bytes.Lines(lines) {
		if _, err := fmt.Fprintf(w.output, "%s %s", w.name, line); err != nil {
			return 0, err
		}
	}
	return len(lines), nil
}
