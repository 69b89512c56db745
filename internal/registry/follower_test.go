package registry_test

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/internal/node/registrysync"
	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/schedule"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/faultfs"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func signVotes(nodes []*testNode, message network.Hash) (votes []network.Vote) {
	for index, n := range nodes {
		votes = append(votes, network.Vote{Index: uint16(index), Signature: network.Sign(n.keys.Identity, message)})
	}
	return votes
}

// signEntry returns an entry for the ten rounds from first, with placeholder keys in its record.
func (c *fixture) signEntry(index uint64, first network.Round) *peerpb.ScheduleEntry {
	return c.signEntryOfEpoch(index, first, network.Epoch(index+1))
}

func (c *fixture) signEntryOfEpoch(index uint64, first network.Round, epoch network.Epoch) *peerpb.ScheduleEntry {
	networkID := c.Genesis.ComputeID()
	record := network.EpochRecord{Epoch: epoch, RosterHash: c.Genesis.Roster.ComputeHash(), VerificationKeys: make([]network.G1, len(c.keypers))}
	assignment := network.Assignment{Index: index, FirstRound: first, LastRound: first + 9, Epoch: record.Epoch, EpochHash: record.ComputeHash(networkID)}
	return &peerpb.ScheduleEntry{
		Assignment: convert.EncodeAssignment(network.SignedAssignment{Assignment: assignment, Signatures: signVotes(c.registries, assignment.ComputeDigest(networkID))}),
		Epoch:      convert.EncodeEpoch(network.EndorsedEpoch{Record: record, Endorsements: signVotes(c.keypers, assignment.EpochHash)}),
	}
}

func getFirstRound(index uint64) network.Round { return network.Round(100 + 10*index) }

func formatEntryFileName(index uint64) string {
	return fmt.Sprintf("%s/entry-%010d", registrysync.Subdirectory, index)
}

func (c *fixture) waitForEntryFile(n *testNode, index uint64) {
	c.t.Helper()
	c.WaitUntil(fmt.Sprintf("%s has stored entry %d", n.Name, index), func() bool {
		_, err := n.runtime.Data.ReadFile(formatEntryFileName(index))
		return err == nil
	})
}

// importHistory gives n a schedule of count entries without a running registry.
func (c *fixture) importHistory(n *testNode, count uint64) {
	for index := range count {
		require.NoError(c.t, n.follower.Import(&peerpb.ScheduleUpdate{Entries: []*peerpb.ScheduleEntry{c.signEntry(index, getFirstRound(index))}}))
		if index%registrysync.BatchEntryCount == 0 || index == count-1 {
			c.waitForEntryFile(n, index)
		}
	}
}

func (c *fixture) requireEntry(n *testNode, index uint64) {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), waitTimeout)
	defer cancel()
	if entry, err := n.follower.FetchEntry(ctx, getFirstRound(index)+5); err != nil || entry.Assignment.Index != index {
		c.t.Fatalf("%s: entry %d: %+v, error %v", n.Name, index, entry, err)
	}
}

func TestFollowerBackfillsRepairsAndStartsWithoutReadingItsHistory(t *testing.T) {
	t.Parallel()
	const entryCount = 300
	c := newFixture(t, 1, 1, 10)
	source, target := c.gateways[0], c.keypers[0]
	target.isPassive = true
	startNodes(source)
	c.importHistory(source, entryCount)
	startNodes(target)
	c.WaitUntil("the newest entry is known", func() bool { return target.follower.GetEntryCount() == entryCount })
	c.requireEntry(target, 200)
	c.waitForEntryFile(target, entryCount-1)

	for _, name := range []string{registrysync.Subdirectory + "/state", formatEntryFileName(0), formatEntryFileName(entryCount / 2), formatEntryFileName(entryCount - 1)} {
		stopNodes(target)
		require.NoError(t, faultfs.FlipBit(target.Environment.FS, "/data/"+name, 20))
		startNodes(target)
		c.WaitUntil("the newest entry is known", func() bool { return target.follower.GetEntryCount() == entryCount })
		for _, index := range []uint64{0, 1, entryCount / 2, entryCount - 1} {
			c.requireEntry(target, index)
		}
		c.WaitUntil(name+" is repaired", func() bool { _, err := target.runtime.Data.ReadFile(name); return err == nil })
	}

	stopNodes(source, target)
	var openCount atomic.Int64
	source.Environment.FS = errorfs.Wrap(source.Environment.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpOpen && strings.Contains(operation.Path, registrysync.Subdirectory) {
			openCount.Add(1)
		}
		return nil
	}))
	startNodes(source)
	if first, last := source.follower.GetScheduledRange(); first != 100 || last != getFirstRound(entryCount)-1 || openCount.Load() != 3 {
		t.Fatalf("rounds %d to %d after opening %d files, expected the whole schedule from 3 files", first, last, openCount.Load())
	}
	c.requireEntry(source, 77)
	openCount.Store(0)
	for index := uint64(78); index < 98; index++ {
		c.requireEntry(source, index)
	}
	if count := openCount.Load(); count != 20 {
		t.Fatalf("20 consecutive entries opened %d files", count)
	}
}

func TestFollowerRepairsEntriesThatNoRequestReads(t *testing.T) {
	t.Parallel()
	const entryCount, flippedIndex, deletedIndex = 60, 1, 20
	c := newFixture(t, 1, 1, 10)
	source, target := c.gateways[0], c.keypers[0]
	target.isPassive = true
	startNodes(source, target)
	c.importHistory(source, entryCount)
	c.waitForEntryFile(target, entryCount-1)
	// A start reads every file beyond the count in the state file, which is written before a later entry.
	for _, index := range []uint64{entryCount, entryCount + 1} {
		require.NoError(t, source.follower.Import(&peerpb.ScheduleUpdate{Entries: []*peerpb.ScheduleEntry{c.signEntry(index, getFirstRound(index))}}))
		c.waitForEntryFile(target, index)
	}
	stopNodes(target)
	require.NoError(t, faultfs.FlipBit(target.Environment.FS, "/data/"+formatEntryFileName(flippedIndex), 20))
	require.NoError(t, target.Environment.FS.Remove("/data/"+formatEntryFileName(deletedIndex)))
	startNodes(target)
	c.waitForEntryFile(target, flippedIndex)
	c.waitForEntryFile(target, deletedIndex)
	stopNodes(source)
	c.requireEntry(target, flippedIndex)
	c.requireEntry(target, deletedIndex)
}

func TestExtensionsOfOneEpochAreFetchedWithOneCopyOfIt(t *testing.T) {
	t.Parallel()
	const entryCount, entriesPerEpoch = 12, 6
	c := newFixture(t, 1, 4, 10)
	source, target := c.gateways[0], c.keypers[0]
	target.isPassive = true
	startNodes(source)
	for index := range uint64(entryCount) {
		entry := c.signEntryOfEpoch(index, getFirstRound(index), network.Epoch(1+index/entriesPerEpoch))
		require.NoError(t, source.follower.Import(&peerpb.ScheduleUpdate{Entries: []*peerpb.ScheduleEntry{entry}}))
	}
	startNodes(target)
	c.waitForEntryFile(target, entryCount-1)

	// A node of the second version does not set the field, and needs every epoch.
	for omitsEpochs, expectedCount := range map[bool]int{true: entryCount / entriesPerEpoch, false: entryCount} {
		var update peerpb.ScheduleUpdate
		request := &peerpb.ScheduleRequest{Selector: &peerpb.ScheduleRequest_FirstIndex{}, OmitRepeatedEpochs: omitsEpochs}
		require.NoError(t, registrysync.CallAny(t.Context(), target.runtime.Mesh, []network.Identity{source.runtime.Self},
			transport.KindScheduleFetch, request, registrysync.HedgeDelay,
			func(_ network.Identity, response []byte) error { return proto.Unmarshal(response, &update) }))
		require.Len(t, update.GetEntries(), entryCount)
		lacksEpoch := func(entry *peerpb.ScheduleEntry) bool { return entry.GetEpoch() == nil }
		require.Len(t, slices.DeleteFunc(update.GetEntries(), lacksEpoch), expectedCount)
	}
}

func TestOwnLookupDoesNotQueueBehindAClientsLookup(t *testing.T) {
	t.Parallel()
	c := newFixture(t, 1, 1, 10)
	n := c.gateways[0]
	startNodes(n)
	c.importHistory(n, 64)
	stopNodes(n)
	// The search for entry 5 ends at its file, which the search for entry 50 does not read.
	isBlocked, resume := make(chan struct{}, 1), make(chan struct{})
	n.Environment.FS = errorfs.Wrap(n.Environment.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpOpen && strings.HasSuffix(operation.Path, formatEntryFileName(5)) {
			isBlocked <- struct{}{}
			<-resume
		}
		return nil
	}))
	startNodes(n)
	var lookups sync.WaitGroup
	defer lookups.Wait()
	defer close(resume)
	lookups.Go(func() { _, _ = n.follower.FetchEntry(t.Context(), getFirstRound(5)) })
	<-isBlocked
	var isFound atomic.Bool
	lookups.Go(func() {
		entry, err := n.follower.GetEntry(getFirstRound(50))
		isFound.Store(err == nil && entry.Assignment.Index == 50)
	})
	c.WaitUntil("the node's own lookup has returned entry 50", isFound.Load)
}

func TestFollowerRefusesForgedAndContradictoryUpdates(t *testing.T) {
	t.Parallel()
	c := newFixture(t, 3, 4, 10)
	n := c.gateways[0]
	startNodes(n)
	c.importHistory(n, 2)
	minority, unendorsed := c.signEntry(2, 120), c.signEntry(2, 120)
	minority.Assignment.Signatures, unendorsed.Epoch.Endorsements = minority.Assignment.Signatures[:1], unendorsed.Epoch.Endorsements[:2]
	signErasure := func(signers []*testNode, last network.Round) *peerpb.ScheduleUpdate {
		entry, err := n.follower.GetEntry(last)
		require.NoError(t, err)
		erasure := schedule.Erasure{Epoch: entry.Assignment.Epoch, LastRound: last, Votes: signVotes(signers, schedule.ComputeErasureDigest(n.runtime.Chain.ID, entry.Epoch.Hash, last))}
		return &peerpb.ScheduleUpdate{Erasure: erasure.Encode()}
	}
	for name, update := range map[string]*peerpb.ScheduleUpdate{
		"registry minority":           {Entries: []*peerpb.ScheduleEntry{minority}},
		"too few endorsements":        {Entries: []*peerpb.ScheduleEntry{unendorsed}},
		"overlap":                     {Entries: []*peerpb.ScheduleEntry{c.signEntry(2, 119)}},
		"gap":                         {Entries: []*peerpb.ScheduleEntry{c.signEntry(2, 121)}},
		"unapproved roster":           {RosterChanges: []*tuvalov1.RosterChange{{Roster: convert.EncodeRoster(c.buildRoster(c.keypers, c.registries))}}},
		"erasure by the registry":     signErasure(c.registries, 109),
		"erasure below the threshold": signErasure(c.keypers[:2], 109),
		"erasure without a successor": signErasure(c.keypers, 119),
	} {
		err := n.follower.Import(update)
		if head := n.follower.GetHead(); err == nil || head.GetEntryCount() != 2 || head.GetRosterVersion() != 0 || head.GetErasedRound() != 0 {
			t.Errorf("%s: head %v, error %v", name, head, err)
		}
	}
	require.NoError(t, n.follower.Import(signErasure(c.keypers[:3], 109)))
	n.follower.MarkConfirmed(n.follower.GetHead())

	server := httptest.NewServer(n.runtime.Public)
	defer server.Close()
	client := tuvalov1connect.NewScheduleServiceClient(server.Client(), server.URL)
	// No registry node runs, so nothing confirms that round 120 is beyond the schedule.
	for round, expected := range map[uint64]connect.Code{
		0: connect.CodeInvalidArgument, 99: connect.CodeNotFound, 120: connect.CodeUnavailable, 1 << 63: connect.CodeInvalidArgument, math.MaxUint64: connect.CodeInvalidArgument,
	} {
		if _, err := client.GetAssignment(t.Context(), connect.NewRequest(&tuvalov1.GetAssignmentRequest{Round: round})); connect.CodeOf(err) != expected {
			t.Errorf("round %d gave %v, expected %s", round, err, expected)
		}
	}
}

// Neither node has the other's last entry, so the shorter history may be one that a restore has lost.
func TestFollowersMixNoHistoriesThatTheyCannotCompare(t *testing.T) {
	t.Parallel()
	const shortCount, longCount = 20, 100
	c := newFixture(t, 1, 1, 10)
	short, long := c.gateways[0], c.keypers[0]
	long.isPassive = true
	c.blockLinks(short, long)
	startNodes(short, long)
	c.importHistory(short, shortCount)
	require.NoError(t, long.follower.Import(&peerpb.ScheduleUpdate{
		Entries: []*peerpb.ScheduleEntry{c.signEntry(0, getFirstRound(0)), c.signEntry(longCount-1, getFirstRound(longCount-1))},
	}))
	c.restoreLinks()
	importFrom := func(n, peer *testNode, request *peerpb.ScheduleRequest) error {
		request.Head = n.follower.GetHead()
		var update *peerpb.ScheduleUpdate
		c.WaitUntil("a response", func() bool {
			var err error
			update, err = transport.NewCall[peerpb.ScheduleUpdate](n.runtime.Mesh, transport.KindScheduleFetch, request)(t.Context(), peer.Identity)
			return err == nil
		})
		return n.follower.Import(update)
	}
	gapRequest := &peerpb.ScheduleRequest{Selector: &peerpb.ScheduleRequest_FirstIndex{FirstIndex: 1}}
	require.ErrorContains(t, importFrom(long, short, gapRequest), "may be of another history")
	require.ErrorContains(t, importFrom(short, long, &peerpb.ScheduleRequest{}), "may be of another history")

	short.follower.MarkConfirmed(short.follower.GetHead())
	c.requireEntry(long, shortCount/2)
}

func TestCallFailsOverFromASilentPeer(t *testing.T) {
	t.Parallel()
	c := newFixture(t, 1, 2, 10)
	caller, peers := c.gateways[0], convert.Map(c.keypers, func(n *testNode) network.Identity { return n.Identity })
	startNodes(c.keypers[0], c.keypers[1], caller)
	c.keypers[0].runtime.Mesh.HandleCall(transport.KindScheduleFetch, func(ctx context.Context, _ network.Identity, _ []byte) ([]byte, error) {
		<-ctx.Done()
		return nil, errors.New("silent")
	})
	c.WaitUntil("the peers are connected", func() bool {
		return !slices.ContainsFunc(peers, func(peer network.Identity) bool { return !caller.runtime.Mesh.IsConnected(peer) })
	})
	var answerer network.Identity
	err := registrysync.CallAny(t.Context(), caller.runtime.Mesh, peers, transport.KindScheduleFetch, &peerpb.ScheduleRequest{}, registrysync.HedgeDelay, func(peer network.Identity, _ []byte) error {
		answerer = peer
		return nil
	})
	if err != nil || answerer != peers[1] {
		t.Fatalf("answer from %s and error %v, expected the second peer's", answerer, err)
	}
}

func TestSyncScheduleWaitsForTheRegistrysEntries(t *testing.T) {
	t.Parallel()
	c := newFixture(t, 3, 4, hourRounds)
	c.startAll()
	entry := c.waitForSecondEpoch()
	wipeNodes(c.gateways...)
	startNodes(c.gateways...)
	require.NoError(t, c.gateways[0].follower.SyncSchedule(t.Context()))
	if count := c.gateways[0].follower.GetEntryCount(); count <= entry.Assignment.Index {
		t.Fatalf("%d entries after SyncSchedule, expected entry %d", count, entry.Assignment.Index)
	}
}
