package replication_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog/bidlogtest"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidtree"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/repair"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/segment"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/segment/segmenttest"
	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/replication"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/parity"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/faultfs"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/mutationtest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// These tests run Raft, the bid log, the segment store and the backfill together under random faults.
// The checks search the disks for each acknowledged bid's bytes, so they trust no inventory.

var historySeedCount = flag.Uint64("history-seed-count", 2, "number of seeds of TestHistoryUnderRandomFaults")

type gateway struct {
	group     *replication.Group
	store     *segment.Store
	log       *bidlog.Log
	startedAt time.Time
	// maxAppliedIndex is the highest that checkRead has seen. A repair can lower the current one.
	maxAppliedIndex uint64
}

type acknowledgedBid struct {
	*bid.Sealed
	// maxIndex is at least the index of the bid's log entry.
	maxIndex       uint64
	acknowledgedAt time.Time
	// damagedAt is the node whose copy the test has damaged, or -1.
	damagedAt int
	// syncedAt holds the nodes that have been seen to hold the bid since they were last wiped.
	syncedAt map[int]bool
	// wipeCounts is that of the test at the acknowledgement.
	wipeCounts []int
}

type historyTest struct {
	*testing.T
	replication.Cluster
	random  *rand.Rand
	sealing *bidlogtest.Cluster
	// gateways holds nil for a stopped node.
	gateways          []*gateway
	closedThrough     network.Round
	voters            []int
	membershipVersion uint64
	maxFormat         uint32
	// incomplete holds the nodes that have not reported a complete history since they were wiped or added.
	incomplete map[int]bool

	// mutex guards the fields that snapshot receivers use too.
	mutex      sync.Mutex
	bids       []*acknowledgedBid
	disks      []*faultfs.CrashFS
	wipeCounts []int
	// hasDamagedReplica holds the nodes whose log or state has lost a file without parity since their last wipe.
	hasDamagedReplica map[int]bool
	// mayLackHistory holds the nodes that have received a snapshot or have been damaged.
	mayLackHistory map[int]bool
	// unreadableUntil is when the last read errors have ended and been repaired.
	unreadableUntil time.Time
}

func TestHistoryUnderRandomFaults(t *testing.T) {
	for seed := range *historySeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			runHistoryTest(t, seed, func(h *historyTest) {
				h.runSteps(100, h.injectFault)
				h.checkRecovery()
			})
		})
	}
}

// Each run replaces two gateways while the backfill of the old rounds stalls, and then goes on with random faults.
func TestHistoryWithReplacementsDuringASlowBackfill(t *testing.T) {
	for seed := range *historySeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			runHistoryTest(t, seed, func(h *historyTest) {
				const replacementStep, stallStepCount = 20, 25
				step := 0
				h.runSteps(70, func() {
					switch step++; {
					case step == replacementStep:
						h.stallBackfill()
						h.replaceGateways()
					case step > replacementStep+stallStepCount:
						h.injectFault()
					case step > replacementStep && h.random.IntN(6) == 0:
						h.killGateways(h.voters[h.random.IntN(len(h.voters))])
					}
				})
				h.checkRecovery()
			})
		})
	}
}

func runHistoryTest(t *testing.T, seed uint64, run func(*historyTest)) {
	t.Parallel()
	voterCount := []int{5, 3}[seed%2]
	replication.RunCluster(t, voterCount, seed, func(t *testing.T, c replication.Cluster) {
		h := &historyTest{
			T: t, Cluster: c, random: rand.New(rand.NewPCG(seed, 4)), sealing: bidlogtest.NewCluster(t), maxFormat: bidlog.SegmentFormat,
			incomplete: map[int]bool{}, mayLackHistory: map[int]bool{}, hasDamagedReplica: map[int]bool{},
			gateways: make([]*gateway, voterCount+2), disks: make([]*faultfs.CrashFS,
				voterCount+2), wipeCounts: make([]int, voterCount+2),
		}
		c.SetSetup(h.setUpGateway)
		run(h)
	})
}

func (h *historyTest) setUpGateway(index int, config *replication.Config) replication.Services {
	// The other gateways keep a file for each round, as during an upgrade.
	if index%3 != 1 {
		require.NoError(h, config.Directory.RequireFormat(segment.PackFormat))
	}
	store, err := segment.Open(segment.Config{Directory: config.Directory, Log: config.Log})
	require.NoError(h, err)
	machine := bidlog.NewMachine(store)
	service := repair.New(repair.Config{
		Self: config.Self, Genesis: h.sealing.Chain.Genesis, Store: store, Mesh: config.Mesh, Log: config.Log, Metrics: config.Metrics,
	})
	config.Machine, config.History, config.MaxFormat = machine, checkedHistory{service, h, index}, h.maxFormat
	return func(group *replication.Group) func() error {
		service.Connect(group)
		h.gateways[index] = &gateway{group, store, bidlog.NewLog(machine, replication.CaughtUpGroup{Group: group}), time.Now(), 0}
		h.mutex.Lock()
		h.disks[index] = h.GetDisk(index)
		// Without a snapshot or damage, a gateway that starts holds all that its state names.
		if !h.mayLackHistory[index] && !store.GetMissing().IsEmpty() {
			h.reportViolation("applied-bids-synced", "node %d starts without %v", index, store.GetMissing())
		}
		h.mutex.Unlock()
		ctx, cancel := context.WithCancel(context.Background())
		var tasks errgroup.Group
		tasks.Go(func() error { return store.Run(ctx) })
		tasks.Go(func() error { return service.Run(ctx) })
		return func() error {
			cancel()
			h.gateways[index] = nil
			return errors.Join(tasks.Wait(), store.Close())
		}
	}
}

func (h *historyTest) reportViolation(check, format string, values ...any) {
	if !h.Failed() {
		h.Errorf("violates %s: %s", check, fmt.Sprintf(format, values...))
	}
}

// findBid returns the offset of a bid in its round's segment, or -1.
func findBid(disk vfs.FS, sealed *bid.Sealed) int {
	return bytes.Index(segmenttest.FindRound(disk, "/data", sealed.Round).Data, sealed.Bytes())
}

// hasBid also searches the files that were replaced because of a read error.
func hasBid(disk vfs.FS, sealed *bid.Sealed) bool {
	const directory = "/data/history/unreadable/"
	names, _ := disk.List(directory) // It may not exist.
	return findBid(disk, sealed) >= 0 || slices.ContainsFunc(names, func(name string) bool { return findInFile(disk, directory+name, sealed) >= 0 })
}

func findInFile(disk vfs.FS, path string, sealed *bid.Sealed) int {
	file, err := disk.Open(path)
	if err != nil {
		return -1
	}
	defer file.Close()
	data, _ := io.ReadAll(file) // A file in memory never fails.
	return bytes.Index(data, sealed.Bytes())
}

// readSyncedDisks returns a function that tells whether a node would hold a bid after a power loss now.
// A copy that the test has damaged counts, because its node cannot know of that. The caller holds the mutex.
func (h *historyTest) readSyncedDisks() (isHeld func(index int, acknowledged *acknowledgedBid) bool) {
	images := map[int]vfs.FS{}
	for index, disk := range h.disks {
		if disk != nil {
			images[index] = disk.LosePowerKeeping(0)
		}
	}
	return func(index int, acknowledged *acknowledgedBid) bool {
		return acknowledged.damagedAt == index || images[index] != nil && hasBid(images[index], acknowledged.Sealed)
	}
}

// checkedHistory checks the disks whenever a gateway is about to accept a snapshot.
type checkedHistory struct {
	*repair.Repairer
	test  *historyTest
	index int
}

func (c checkedHistory) PrepareSnapshot(ctx context.Context, state pebble.Reader, voters []network.Identity, isLaggingVoter bool) error {
	h := c.test
	h.mutex.Lock()
	h.mayLackHistory[c.index] = true
	wipeCounts, startedAt := slices.Clone(h.wipeCounts), time.Now()
	h.mutex.Unlock()
	view, err := bidlog.ReadView(state)
	if err := errors.Join(err, c.Repairer.PrepareSnapshot(ctx, state, voters, isLaggingVoter)); err != nil {
		return err
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	// A gateway joins without a round that no voter can read, and counts as backfilling until it has that.
	if startedAt.Before(h.unreadableUntil) {
		return nil
	}
	isHeld, snapshotIndex := h.readSyncedDisks(), replication.ReadAppliedIndex(state)
	for _, acknowledged := range h.bids {
		if acknowledged.maxIndex > snapshotIndex || isHeld(c.index, acknowledged) {
			continue
		}
		if isLaggingVoter {
			h.checkMajorityHolds(c.index, acknowledged, voters, isHeld)
			continue
		}
		holderCount := 0
		for _, voter := range voters {
			if index := int(voter[0]); isHeld(index, acknowledged) || h.wipeCounts[index] != wipeCounts[index] {
				holderCount++
			}
		}
		if acknowledged.Round > view.OpenedThrough {
			h.reportViolation("unopened-rounds-fetched", "node %d lacks a bid of round %d", c.index, acknowledged.Round)
		} else if holderCount <= len(voters)/2 {
			h.reportViolation("omitted-rounds-held", "node %d omits round %d, which %d voters hold", c.index,
				acknowledged.Round, holderCount)
		}
	}
	return nil
}

// checkMajorityHolds requires a bid at a majority of voters, in their segments or Raft logs, once the snapshot has replaced the log of receiver.
// A gateway also counts while it makes up for a wipe after the acknowledgement, because the fault model charges that.
// So it does for any damage, which it may find much later. The caller holds the mutex.
func (h *historyTest) checkMajorityHolds(receiver int, acknowledged *acknowledgedBid, voters []network.Identity, isHeld func(int, *acknowledgedBid) bool) {
	holderCount := 0
	for _, voter := range voters {
		index := int(voter[0])
		mayHaveLostBid := h.incomplete[index] && (h.hasDamagedReplica[index] || h.wipeCounts[index] > acknowledged.wipeCounts[index])
		if isHeld(index, acknowledged) || index != receiver && (mayHaveLostBid || h.isInRaftLog(index, acknowledged.Sealed)) {
			holderCount++
		}
	}
	if holderCount <= len(voters)/2 {
		h.reportViolation("majority-holds-bids", "after a snapshot at node %d, %d of %d voters hold a bid of round %d", receiver,
			holderCount, len(voters), acknowledged.Round)
	}
}

func (h *historyTest) isInRaftLog(index int, sealed *bid.Sealed) bool {
	const directory = "/data/replication/current/log/"
	if h.disks[index] == nil {
		return false
	}
	image := h.disks[index].LosePowerKeeping(0)
	names, _ := image.List(directory) // It may not exist.
	return slices.ContainsFunc(names, func(name string) bool { return findInFile(image, directory+name, sealed) >= 0 })
}

// setIncomplete updates incomplete, which only the test's goroutine writes.
func (h *historyTest) setIncomplete(index int, isIncomplete bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if delete(h.incomplete, index); isIncomplete {
		h.incomplete[index] = true
	}
}

// checkDisks checks what the gateways have done since the last call.
func (h *historyTest) checkDisks() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	isHeld := h.readSyncedDisks()
	for _, acknowledged := range h.bids {
		for index := range h.disks {
			wasHeld := acknowledged.syncedAt[index]
			if acknowledged.syncedAt[index] = isHeld(index, acknowledged); wasHeld && !acknowledged.syncedAt[index] {
				h.reportViolation("history-kept", "node %d has deleted a bid of round %d", index, acknowledged.Round)
			}
		}
	}
	leader := h.findLeader()
	if leader == nil {
		return
	}
	previous := h.voters
	if voters, version := leader.group.ListVoters(); version > h.membershipVersion {
		h.voters, h.membershipVersion = voters, version
	}
	isRemoved := func(index int) bool {
		return !slices.Contains(h.voters, index) && !slices.Contains(h.ListDesired(), index)
	}
	for _, acknowledged := range h.bids {
		// A more recent bid may be in the Raft logs only.
		if !slices.ContainsFunc(previous, isRemoved) || time.Since(acknowledged.acknowledgedAt) < 15*time.Second {
			break
		}
		holders := slices.DeleteFunc(slices.Clone(h.voters), func(index int) bool { return !isHeld(index, acknowledged) })
		if len(holders) <= len(h.voters)/2 {
			h.reportViolation("removal-waits", "of the voters %v, only %v hold a bid of round %d", h.voters, holders,
				acknowledged.Round)
		}
	}
}

// checkCompleteness checks a gateway's claim that its history is complete, and reports whether it makes it.
func (h *historyTest) checkCompleteness(index int) bool {
	g := h.gateways[index]
	if g == nil {
		return false
	}
	status := g.group.GetStatus()
	if !status.CaughtUp || !status.Voting || !g.store.IsComplete() {
		return false
	}
	require.NoError(h, g.store.Sync())
	h.mutex.Lock()
	defer h.mutex.Unlock()
	isHeld := h.readSyncedDisks()
	for _, acknowledged := range h.bids {
		if acknowledged.maxIndex <= status.AppliedIndex && !isHeld(index, acknowledged) {
			h.reportViolation("incomplete-history-shown", "node %d lacks a bid of round %d", index, acknowledged.Round)
		}
	}
	return true
}

// checkRead requires a bid or an error from a gateway that has ever applied it, or that started after
// its acknowledgement. A repair may replace the state with an older one before or during the read.
func (h *historyTest) checkRead(index int, acknowledged *acknowledgedBid) error {
	g := h.gateways[index]
	if g == nil {
		return errors.New("the gateway is stopped")
	}
	g.maxAppliedIndex = max(g.maxAppliedIndex, g.group.GetStatus().AppliedIndex)
	if g.maxAppliedIndex < acknowledged.maxIndex && !acknowledged.acknowledgedAt.Before(g.startedAt) {
		return errors.New("the bid is not applied")
	}
	isFound := false
	err := g.log.ScanHeaders(acknowledged.Round, 0, func(header *bidlog.Header) bool {
		isFound = isFound || header.Hash == acknowledged.ComputeHash() && header.ID == acknowledged.ID
		return true
	})
	if err == nil && !isFound {
		h.reportViolation("answers-complete", "node %d answers for round %d without a bid", index, acknowledged.Round)
	}
	return err
}

func (h *historyTest) findLeader() *gateway {
	if index := slices.IndexFunc(h.gateways, func(g *gateway) bool { return g != nil && g.group.IsLeader() }); index >= 0 {
		return h.gateways[index]
	}
	return nil
}

// runRound submits bids to the next rounds, then closes one. A fault may fail any of that.
func (h *historyTest) runRound(leader *gateway, encapsulate func(network.Round) *bid.Encapsulation) {
	ctx, cancel := context.WithTimeout(h.Context(), time.Second)
	defer cancel()
	for _, submission := range h.sealing.SealMany(encapsulate(h.closedThrough+1+network.Round(h.random.IntN(3))), 2) {
		verdicts, err := leader.log.Submit(ctx, []*bidlog.Submission{submission})
		if err != nil || leader.log.WaitCurrent(ctx) != nil {
			break
		}
		require.Equal(h, bidlog.VerdictStored, verdicts[0])
		h.mutex.Lock()
		h.bids = append(h.bids, &acknowledgedBid{submission.Sealed, leader.group.GetStatus().AppliedIndex, time.Now(), -1,
			map[int]bool{}, slices.Clone(h.wipeCounts)})
		h.mutex.Unlock()
	}
	h.closedThrough++
	// The repetitions make the log compact, so that an absent gateway needs a snapshot.
	for range 20 {
		_ = leader.log.CloseRounds(ctx, h.closedThrough, h.closedThrough-1)
	}
	_, _ = bidtree.NewCache(leader.log).SettleNext(ctx)
}

func (h *historyTest) runSteps(count int, injectFault func()) {
	h.Start(h.ListDesired()...)
	trader := h.sealing.DeriveKey("trader")
	_, err := h.gateways[h.WaitHealthy()].log.ChangeTraders(h.Context(),
		bidlog.TraderChange{Traders: []bidlog.Trader{{Identity: network.GetIdentity(trader)}}})
	require.NoError(h, err)
	for ; count > 0 && !h.Failed(); count-- {
		if leader := h.findLeader(); leader != nil {
			h.runRound(leader, func(round network.Round) *bid.Encapsulation { return h.sealing.NewSealer(round).Encapsulate(trader) })
		}
		h.checkDisks()
		injectFault()
		<-time.After(time.Duration(h.random.Int64N(int64(time.Millisecond) << (6 + h.random.IntN(6)))))
		for _, index := range slices.Concat(h.ListDesired(), h.voters) {
			if h.gateways[index] == nil && h.random.IntN(4) == 0 {
				h.Start(index)
			}
			// The check syncs the store, which would hide a missing sync if it ran every time.
			if (h.incomplete[index] || h.random.IntN(8) == 0) && h.checkCompleteness(index) {
				h.setIncomplete(index, false)
			}
		}
	}
}

// damageBid flips a bit of a bid that no other gateway has damaged.
func (h *historyTest) damageBid(index int, acknowledged *acknowledgedBid) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	offset := findBid(h.GetDisk(index), acknowledged.Sealed)
	if offset < 0 || acknowledged.damagedAt >= 0 {
		return
	}
	acknowledged.damagedAt, h.mayLackHistory[index] = index, true
	require.NoError(h, segmenttest.FindRound(h.GetDisk(index), "/data", acknowledged.Round).FlipBit(offset))
}

// damageReplica cuts a gateway's power and flips a bit of its Raft log or state. Node 0 also loses that file's parity.
func (h *historyTest) damageReplica(index int) {
	if h.gateways[index] == nil {
		return
	}
	h.killGateways(index)
	paths := h.ListFiles(index, []string{".sst", ".segment"}[h.random.IntN(2)])
	if len(paths) == 0 {
		return
	}
	path := paths[h.random.IntN(len(paths))]
	// Without parity the gateway loses a copy, as a wiped one does.
	if index == 0 || strings.HasSuffix(path, ".segment") {
		if len(h.incomplete) >= len(h.ListDesired())/2 {
			return
		}
		h.setIncomplete(index, true)
		h.mutex.Lock()
		h.hasDamagedReplica[index] = true
		h.mutex.Unlock()
		require.NoError(h, h.GetDisk(index).RemoveAll(path+parity.Suffix))
	}
	require.NoError(h, faultfs.FlipBit(h.GetDisk(index), path, h.random.Int64()))
}

func (h *historyTest) killGateways(indexes ...int) {
	h.Kill(indexes...)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, index := range indexes {
		h.disks[index] = h.GetDisk(index)
	}
}

func (h *historyTest) wipeGateway(index int) {
	h.setIncomplete(index, true)
	h.Wipe(index)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.wipeCounts[index]++
	delete(h.hasDamagedReplica, index)
	h.disks[index] = nil
	for _, acknowledged := range h.bids {
		delete(acknowledged.syncedAt, index)
	}
}

func (h *historyTest) stallBackfill() {
	// The backfill of old rounds stalls, as if they were large.
	oldThrough := h.closedThrough / 2
	h.HoldMessages(func(_, _ int, kind transport.Kind, request []byte) bool {
		var id segment.ID
		_, err := binary.Decode(request, binary.BigEndian, &id)
		return kind == transport.KindFetchHistory && err == nil && id.Kind == segment.KindBids && id.Round <= oldThrough
	})
}

func (h *historyTest) replaceGateways() {
	members := h.ListDesired()
	desired := slices.Clone(members[2:])
	for spare := range h.gateways {
		if !slices.Contains(members, spare) {
			h.wipeGateway(spare)
			desired = append(desired, spare)
		}
	}
	h.SetDesired(desired...)
}

// injectFault keeps within the fault model: a minority of the gateways is wiped or backfilling.
func (h *historyTest) injectFault() {
	members := h.ListDesired()
	index, other := members[h.random.IntN(len(members))], members[h.random.IntN(len(members))]
	isMembershipSettled := slices.Equal(h.voters, slices.Sorted(slices.Values(members)))
	switch choice := h.random.IntN(16); {
	case choice == 0:
		h.killGateways(index)
	case choice == 1:
		h.killGateways(members[:1+h.random.IntN(len(members))]...)
	case choice <= 3 && isMembershipSettled && len(h.incomplete) < len(members)/2:
		h.wipeGateway(index)
	case choice == 4:
		h.HoldMessages(func(from, to int, _ transport.Kind, _ []byte) bool {
			return (from == index || from == other) != (to == index || to == other)
		})
	case choice == 5 || choice == 6:
		h.stallBackfill()
	case choice == 7:
		h.HoldMessages(func(int, int, transport.Kind, []byte) bool { return false })
	case choice == 8 && isMembershipSettled && len(h.incomplete) == 0:
		h.replaceGateways()
	case choice == 9 && len(h.bids) > 0 && len(members) == 5:
		h.damageBid(index, h.bids[h.random.IntN(len(h.bids))])
	case choice == 10 || choice == 11:
		h.damageReplica(index)
	case choice >= 12 && len(h.bids) > 0:
		_ = h.checkRead(index, h.bids[len(h.bids)-1-h.random.IntN(min(20, len(h.bids)))]) // A fault may fail it.
	}
}

// checkRecovery ends the faults and requires equal, complete gateways.
func (h *historyTest) checkRecovery() {
	h.HoldMessages(func(int, int, transport.Kind, []byte) bool { return false })
	if h.Failed() {
		return
	}
	for index, g := range h.gateways {
		if g == nil {
			h.Start(index)
		}
	}
	h.WaitHealthy()
	require.NotEmpty(h, h.bids)
	for _, index := range h.ListDesired() {
		if err := wait.Poll(wait.Timeout, wait.NewCheck("a complete history",
			func() bool { return h.checkCompleteness(index) })); err != nil {
			h.reportViolation("backfill-ends", "node %d: %v", index, err)
		}
		require.NoError(h, wait.Poll(wait.Timeout, func() error { return h.gateways[index].log.WaitCurrent(h.Context()) }))
		for _, acknowledged := range h.bids {
			if err := h.checkRead(index, acknowledged); err != nil {
				h.reportViolation("reads-fetch-first", "node %d: %v", index, err)
			}
		}
	}
	wait.Until(h, func() error {
		hashes := map[network.Hash]bool{}
		for _, index := range h.ListDesired() {
			_, hash, err := h.gateways[index].group.ComputeStateHash()
			require.NoError(h, err)
			hashes[hash] = true
		}
		return wait.NewCheck("equal states", func() bool { return len(hashes) == 1 })()
	})
}

func TestMutationEditsApply(t *testing.T) { mutationtest.RequireEditsApply(t, "..") }

func TestMutationsAreFound(t *testing.T) {
	mutationtest.Run(t, "..", []string{"test", "-c", "-vet=off"}, func(t *testing.T, binary, check string) {
		const seedCount = 200
		for seed := range seedCount {
			pattern := fmt.Sprintf("-test.run=^TestHistoryUnderRandomFaults$/^%d$", seed)
			// A violation makes the process fail.
			output, _ := exec.CommandContext(t.Context(), binary, pattern, fmt.Sprint("-history-seed-count=", seedCount)).Output()
			if bytes.Contains(output, []byte("violates "+check+":")) {
				t.Logf("seed %d violates %s", seed, check)
				return
			}
		}
		t.Errorf("no seed violates %s", check)
	})
}
