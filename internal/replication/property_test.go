package replication

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/faultfs"
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "first seed of TestRandomFaults")
	seedCount = flag.Uint64("seed-count", 8, "number of seeds of TestRandomFaults")
)

// history checks linearizability exactly. Commands are unique and the final list
// is the only possible order, so no search is needed: every result must agree
// with that list and with real time.
type history struct {
	mutex sync.Mutex
	// completedLength is the longest prefix that a completed operation has shown.
	completedLength int
	// minPosition holds, for each command, completedLength at its start.
	minPosition map[string]int
	refused     map[string]bool
	reads       [][]string
	violations  []string
}

func (h *history) getCompletedLength() int {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.completedLength
}

func (h *history) recordProposal(c *cluster, node int) {
	lengthAtStart := h.getCompletedLength()
	command, position, err := c.tryPropose(node)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.minPosition[command] = lengthAtStart
	if err == nil {
		h.completedLength = max(h.completedLength, int(position)+1)
	} else if !errors.Is(err, ErrUnknownOutcome) {
		h.refused[command] = true
	}
}

func (h *history) recordRead(c *cluster, node int) {
	lengthAtStart := h.getCompletedLength()
	list, err := c.readLinearizable(node)
	if err != nil {
		return
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if len(list) < lengthAtStart {
		h.violations = append(h.violations, fmt.Sprintf("node %d read %d commands after %d were complete", node, len(list), lengthAtStart))
	}
	h.completedLength, h.reads = max(h.completedLength, len(list)), append(h.reads, list)
}

// listViolations leaves the acknowledged positions to checkConverged.
func (h *history) listViolations(final []string) []string {
	violations, isSeen := h.violations, map[string]bool{}
	for position, command := range final {
		if isSeen[command] || h.refused[command] || position < h.minPosition[command] {
			violations = append(violations, fmt.Sprintf("command %s at %d: duplicate %t, refused %t, lowest legal position %d",
				command, position, isSeen[command], h.refused[command], h.minPosition[command]))
		}
		isSeen[command] = true
	}
	for _, list := range h.reads {
		if len(list) > len(final) || !slices.Equal(list, final[:len(list)]) {
			violations = append(violations, fmt.Sprintf("a read of %d commands is no prefix of the final list", len(list)))
		}
	}
	return violations
}

// faultInjector keeps within the fault model: any number of crashes and network
// faults, but one lost disk until its node votes again.
type faultInjector struct {
	*cluster
	random  *rand.Rand
	backups map[int]*faultfs.CrashFS
	faulty  int
}

func (f *faultInjector) startStopped(percent int) {
	for index := range f.nodes {
		if f.getGroup(index) == nil && f.random.IntN(100) < percent {
			f.start(index)
		}
	}
}

func (f *faultInjector) injectFault() {
	members := f.listDesired()
	node := members[f.random.IntN(len(members))]
	if leader := f.findLeader(members...); leader >= 0 && f.random.IntN(3) == 0 {
		node = leader
	}
	if f.faulty >= 0 && f.getStatus(f.faulty).CaughtUp && f.getStatus(f.faulty).Voting {
		f.faulty = -1
	}
	switch choice := f.random.IntN(16); choice {
	case 0:
		f.kill(node)
	case 1:
		if err := f.shutDown(node); err != nil {
			f.t.Errorf("shut down node %d: %v", node, err)
		}
	case 2:
		f.kill(members[:1+f.random.IntN(len(members))]...)
	case 3, 4, 5:
		// Each direction of each link loses, holds or delivers.
		verdicts, isSymmetric := map[[2]int]verdict{}, choice != 3
		side := map[int]bool{node: true, members[f.random.IntN(len(members))]: true}
		for from := range f.nodes {
			for to := range f.nodes {
				if isSymmetric && side[from] != side[to] || !isSymmetric && f.random.IntN(3) == 0 {
					verdicts[[2]int{from, to}] = verdict(1 + f.random.IntN(2))
				}
			}
		}
		f.network.setFilter(func(from, to int, _ transport.Kind, _ []byte) verdict { return verdicts[[2]int{from, to}] })
	case 6, 7:
		f.network.heal()
	case 8:
		jitter, lossPercent := time.Duration(f.random.IntN(3))*15*time.Millisecond, f.random.IntN(2)*5
		f.network.update(func() { f.network.jitter, f.network.lossPercent = jitter, lossPercent })
	case 9:
		f.backups[node] = f.backUp(node)
	case 10, 11, 12, 13:
		if f.faulty >= 0 || !f.getStatus(node).Voting {
			return
		}
		if f.faulty = node; choice == 10 {
			f.wipe(node)
		} else {
			f.restore(node, f.backups[node].LosePowerKeeping(100))
		}
		f.start(node)
	case 14:
		f.delayLogSyncs(node, time.Duration(f.random.IntN(30))*time.Millisecond)
	case 15:
		if spare := f.random.IntN(len(f.nodes)); f.faulty < 0 && !slices.Contains(members, spare) {
			f.setMembers(listMembers(append(f.listOthers(node), spare)...))
			f.faulty = spare
		}
	}
}

// TestRandomFaults runs clients against random faults. A seed fixes the choice of
// faults but not the goroutine schedule; repeat a failed one with -count.
func TestRandomFaults(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runStoppedCluster(t, []int{5, 3, 5}[seed%3], seed, func(c *cluster) { runRandomFaults(c, seed) })
		})
	}
}

func runRandomFaults(c *cluster, seed uint64) {
	f := &faultInjector{cluster: c, random: rand.New(rand.NewPCG(seed, 2)), backups: map[int]*faultfs.CrashFS{}, faulty: -1}
	f.startStopped(100)
	c.waitHealthy()
	for index := range c.nodes {
		f.backups[index] = c.backUp(index)
	}
	h := &history{minPosition: map[string]int{}, refused: map[string]bool{}}
	var clients sync.WaitGroup
	stop := make(chan struct{})
	for client := range 2 * len(c.nodes) {
		random := rand.New(rand.NewPCG(seed, uint64(10+client)))
		clients.Go(func() {
			for {
				select {
				case <-stop:
					return
				case <-time.After(time.Duration(random.IntN(300_000)) * time.Microsecond):
				}
				if random.IntN(5) == 0 {
					h.recordRead(c, client/2)
				} else {
					h.recordProposal(c, client/2)
				}
			}
		})
	}
	for range 40 {
		f.injectFault()
		<-time.After(time.Duration(f.random.Int64N(int64(time.Millisecond) << f.random.IntN(12))))
		f.startStopped(40)
	}
	c.network.update(func() { c.network.filter, c.network.jitter, c.network.lossPercent = nil, 0, 0 })
	f.startStopped(100)
	close(stop)
	clients.Wait()
	for _, violation := range h.listViolations(c.checkConverged()) {
		c.t.Error(violation)
	}
}
