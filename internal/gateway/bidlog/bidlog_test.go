package bidlog_test

import (
	"encoding/binary"
	"errors"
	"log/slog"
	"maps"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog/bidlogtest"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidtree"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/segment"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir/datadirtest"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func requireVerdicts(t *testing.T, actual []bidlog.Verdict, expected ...bidlog.Verdict) {
	t.Helper()
	if !slices.Equal(actual, expected) {
		t.Fatalf("got verdicts %v, expected %v", actual, expected)
	}
}

func forEachFormat(t *testing.T, test func(*testing.T, *bidlogtest.Cluster)) {
	t.Run("legacy", func(t *testing.T) { test(t, bidlogtest.NewLegacyCluster(t)) })
	t.Run("segments", func(t *testing.T) { test(t, bidlogtest.NewCluster(t)) })
}

func dumpState(t testing.TB, replica *bidlogtest.Replica) map[string]string {
	dump := map[string]string{}
	require.NoError(t, replica.View(func(state pebble.Reader) error {
		iterator, err := state.NewIter(nil)
		require.NoError(t, err)
		for iterator.First(); iterator.Valid(); iterator.Next() {
			dump[string(iterator.Key())] = string(iterator.Value())
		}
		return iterator.Close()
	}))
	return dump
}

func TestDuplicateIsTestedBeforeCloseAndRevocation(t *testing.T) {
	forEachFormat(t, testDuplicateIsTestedBeforeCloseAndRevocation)
}

func testDuplicateIsTestedBeforeCloseAndRevocation(t *testing.T, cluster *bidlogtest.Cluster) {
	trader := cluster.EnrollTrader("trader", 0)
	early, later := cluster.NewSealer(5).Encapsulate(trader), cluster.NewSealer(6).Encapsulate(trader)
	stored, conflicting := cluster.Seal(early, bid.ID{1}, nil), cluster.Seal(later, bid.ID{1}, nil)
	requireVerdicts(t, cluster.Submit(stored, stored, conflicting), bidlog.VerdictStored, bidlog.VerdictDuplicate, bidlog.VerdictIDConflict)

	cluster.CloseRounds(5, 4)
	cluster.CloseRounds(3, 2) // A delayed close does not reopen a round.
	cluster.RevokeTrader(trader)
	cluster.Leader.Restart()
	requireVerdicts(t, cluster.Submit(stored, conflicting, cluster.Seal(early, bid.ID{2}, nil), cluster.Seal(later, bid.ID{3}, nil)),
		bidlog.VerdictDuplicate, bidlog.VerdictIDConflict, bidlog.VerdictTooLate, bidlog.VerdictNotEnrolled)
}

func TestBidsThatRaceAfterTheirStatusesWereReadAreStoredOnce(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		forEachFormat(t, func(t *testing.T, cluster *bidlogtest.Cluster) {
			encapsulation := cluster.NewSealer(5).Encapsulate(cluster.EnrollTrader("trader", 0))
			cluster.CloseRounds(2, 0)
			first, conflicting, other := cluster.Seal(encapsulation, bid.ID{1}, nil), cluster.Seal(encapsulation, bid.ID{1}, []byte{1}), cluster.Seal(encapsulation, bid.ID{2}, nil)
			_, err := cluster.Leader.ReadAdmissionStatuses([]*bidlog.Submission{first, conflicting, other})
			require.NoError(t, err)
			requireVerdicts(t, cluster.Submit(first, first), bidlog.VerdictStored, bidlog.VerdictDuplicate)
			if restarts {
				cluster.Leader.Restart()
			}
			cluster.CloseRounds(3, 0)
			requireVerdicts(t, cluster.Submit(first, conflicting, other), bidlog.VerdictDuplicate, bidlog.VerdictIDConflict, bidlog.VerdictStored)
		})
	}
}

func TestFullRoundRefusesOnlyNewBids(t *testing.T) {
	cluster := bidlogtest.NewLegacyCluster(t)
	bids := cluster.SealMany(cluster.NewSealer(5).Encapsulate(cluster.EnrollTrader("trader", 0)), 2)
	require.NoError(t, cluster.Leader.Store.Set(binary.BigEndian.AppendUint64([]byte{'r'}, 5), binary.BigEndian.AppendUint64(nil, 500_000-1), nil))
	requireVerdicts(t, cluster.Submit(bids[0], bids[1], bids[0]), bidlog.VerdictStored, bidlog.VerdictRoundFull, bidlog.VerdictDuplicate)
}

func TestOneTraderCannotFillARound(t *testing.T) {
	cluster := bidlogtest.NewLegacyCluster(t)
	sealer := cluster.NewSealer(5)
	flood := cluster.SealMany(sealer.Encapsulate(cluster.EnrollTrader("flooder", 0)), 20)
	rival := cluster.SealMany(sealer.Encapsulate(cluster.EnrollTrader("rival", 0)), 1)
	require.NoError(t, cluster.Leader.Store.Set(binary.BigEndian.AppendUint64([]byte{'r'}, 5), binary.BigEndian.AppendUint64(nil, 500_000-20), nil))
	expected := slices.Concat(slices.Repeat([]bidlog.Verdict{bidlog.VerdictStored}, 4), slices.Repeat([]bidlog.Verdict{bidlog.VerdictRoundFull}, 16))
	requireVerdicts(t, cluster.Submit(flood...), expected...)
	requireVerdicts(t, cluster.Submit(rival...), bidlog.VerdictStored)

	cluster.CloseRounds(5, 5)
	cluster.CloseRounds(50, 50)
	expireAll(t, cluster, 1)
	for key := range dumpState(t, cluster.Leader) {
		if key[0] == 'q' {
			t.Errorf("key %x outlasts its round", key)
		}
	}
}

func TestBidHashesAreReadAcrossChunks(t *testing.T) {
	cluster := bidlogtest.NewLegacyCluster(t)
	bids := cluster.SealMany(cluster.NewSealer(5).Encapsulate(cluster.EnrollTrader("trader", 0)), 3)
	// The bids get the last index of one chunk and the first two of the next.
	require.NoError(t, cluster.Leader.Store.Set(binary.BigEndian.AppendUint64([]byte{'r'}, 5), binary.BigEndian.AppendUint64(nil, 8191), nil))
	cluster.Submit(bids...)
	hashes, err := cluster.Leader.ReadBidHashes(5, 0)
	if expected := []network.Hash{bids[0].Hash, bids[1].Hash, bids[2].Hash}; err != nil || !slices.Equal(hashes, expected) {
		t.Fatalf("got hashes %v, %v, expected %v", hashes, err, expected)
	}
}

func TestLookupAndListAreLinearizable(t *testing.T) {
	forEachFormat(t, testLookupAndListAreLinearizable)
}

func testLookupAndListAreLinearizable(t *testing.T, cluster *bidlogtest.Cluster) {
	stored := cluster.Seal(cluster.NewSealer(5).Encapsulate(cluster.EnrollTrader("trader", 0)), bid.ID{1}, nil)
	cluster.Submit(stored)
	cluster.CloseRounds(4, 0)
	lookup, err := cluster.AddReplica().LookupBid(t.Context(), stored.Sealed.Trader, bid.ID{1})
	if expected := (bidlog.Lookup{Record: bidlog.Record{Round: 5, Epoch: 1, Hash: stored.Hash}, Found: true, ClosedThrough: 4}); err != nil || !reflect.DeepEqual(lookup, expected) {
		t.Fatalf("got %+v, %v, expected %+v", lookup, err, expected)
	}

	cluster.EnrollTrader("second", 7)
	cluster.EnrollTrader("third", 0)
	lagging := cluster.AddReplica()
	first, err := lagging.ListTraders(t.Context(), nil, 2)
	require.NoError(t, err)
	rest, err := lagging.ListTraders(t.Context(), first[1].Identity[:], 2)
	if all := slices.Concat(first, rest); err != nil || len(all) != 3 || !slices.Contains(all, bidlog.Trader{Identity: network.GetIdentity(cluster.DeriveKey("second")), BidsPerSecond: 7}) {
		t.Fatalf("got pages %v and %v, %v, expected the 3 traders once each", first, rest, err)
	}
}

// expireAll does what the leader's retention task does.
func expireAll(t *testing.T, cluster *bidlogtest.Cluster, retentionRounds uint64) {
	log, trees := cluster.Leader.Log, bidtree.NewCache(cluster.Leader.Log)
	for more := true; more; {
		_, err := trees.SettleNext(t.Context())
		require.NoError(t, err)
		more, err = trees.ExpireNext(t.Context(), retentionRounds, math.MaxUint64)
		require.NoError(t, err)
	}
	if progress := log.GetProgress(); progress.ExpiredThrough > progress.OpenedThrough {
		t.Fatalf("progress %+v has expired a round that has not opened", progress)
	}
}

func TestRetentionStartsWhenTheRoundOpensAndKeepsTheRoot(t *testing.T) {
	forEachFormat(t, testRetentionStartsWhenTheRoundOpensAndKeepsTheRoot)
}

func testRetentionStartsWhenTheRoundOpensAndKeepsTheRoot(t *testing.T, cluster *bidlogtest.Cluster) {
	log, trader := cluster.Leader.Log, cluster.EnrollTrader("trader", 0)
	old := cluster.SealMany(cluster.NewSealer(5).Encapsulate(trader), 600)
	cluster.Submit(old...)
	cluster.Submit(cluster.SealMany(cluster.NewSealer(7).Encapsulate(trader), 1)...)
	cluster.Submit(cluster.SealMany(cluster.NewSealer(60).Encapsulate(trader), 1)...)
	requireExpired := func(expected network.Round) {
		t.Helper()
		if expireAll(t, cluster, 10); log.GetProgress().ExpiredThrough != expected {
			t.Fatalf("progress is %+v, expected rounds expired through %d", log.GetProgress(), expected)
		}
	}

	// The keypers are down from round 5 to round 50.
	cluster.CloseRounds(5, 4)
	cluster.CloseRounds(50, 4)
	requireExpired(4)
	root, err := bidtree.NewCache(log).WaitRoot(t.Context(), 5)
	require.NoError(t, err)
	emptyRoot, err := bidtree.NewCache(log).WaitRoot(t.Context(), 6)
	require.NoError(t, err)
	require.NoError(t, log.ExpireRounds(t.Context(), 5, root.Root))
	cluster.CloseRounds(51, 50)
	if log.GetProgress().Format == bidlog.LegacyFormat {
		require.NoError(t, log.ExpireRounds(t.Context(), 50, network.Hash{})) // It lacks the roots of rounds 5 and 7.
	}
	cluster.CloseRounds(61, 60)
	requireExpired(4)
	cluster.CloseRounds(62, 61)
	requireExpired(50)

	trees := bidtree.NewCache(log)
	kept, err := trees.WaitRoot(t.Context(), 5)
	keptEmpty, emptyErr := trees.WaitRoot(t.Context(), 6)
	if err != nil || emptyErr != nil || kept != root || keptEmpty != emptyRoot || root.BidCount != 600 {
		t.Fatalf("roots after expiry are %+v, %v and %+v, %v, expected %+v and %+v", kept, err, keptEmpty, emptyErr, root, emptyRoot)
	}
	if _, err := trees.WaitInclusion(t.Context(), 5, old[0].Hash); !errors.Is(err, bidlog.ErrExpired) {
		t.Fatalf("inclusion in an expired round: got %v, expected ErrExpired", err)
	}
	requireVerdicts(t, cluster.Submit(old[0]), bidlog.VerdictExpired)
	keyCounts := map[byte]int{}
	for key := range dumpState(t, cluster.Leader) {
		keyCounts[key[0]]++
	}
	expected := map[byte]int{'m': 1, 't': 1, 'r': 3, 'o': 2, 'i': 1, 'h': 1, 'b': 1}
	if log.GetProgress().Format == bidlog.SegmentFormat {
		expected = map[byte]int{'m': 1, 't': 1, 'o': 1, 'e': 2, 'w': 1, 'v': 2, 'x': 2}
	}
	if !maps.Equal(keyCounts, expected) {
		t.Fatalf("keys per prefix are %v, expected %v", keyCounts, expected)
	}
}

func TestUnsettledRoundDoesNotExpire(t *testing.T) {
	cluster := bidlogtest.NewCluster(t)
	cluster.Submit(cluster.SealMany(cluster.NewSealer(5).Encapsulate(cluster.EnrollTrader("trader", 0)), 1)...)
	cluster.CloseRounds(50, 50)
	require.NoError(t, cluster.Leader.ExpireRounds(t.Context(), 5, network.Hash{}))
	require.Zero(t, cluster.Leader.GetProgress().ExpiredThrough)
}

func TestReplicasAgreeWhateverTheirBatchesAndRestarts(t *testing.T) {
	cluster, random := bidlogtest.NewCluster(t), rand.New(rand.NewPCG(1, 2))
	trader := cluster.EnrollTrader("trader", 0)
	var bids []*bidlog.Submission
	for round := network.Round(1); round <= 20; round++ {
		bids = append(bids, cluster.SealMany(cluster.NewSealer(round).Encapsulate(trader), 5)...)
	}
	restarting := cluster.AddReplica()
	for step := range 400 {
		switch now := network.Round(step / 25); random.IntN(8) {
		case 0:
			cluster.CloseRounds(now, now-min(now, network.Round(random.IntN(3))))
		case 1:
			expireAll(t, cluster, 3)
		case 2:
			attestation := network.Attestation{Keyper: network.KeyperIndex(random.IntN(4)), HeldAtMillis: random.Uint64()}
			require.NoError(t, cluster.Leader.AddAttestations(t.Context(), []bidlog.RoundAttestation{{Round: now, Attestation: attestation}}))
		case 3:
			restarting.CatchUp()
			restarting.Restart()
		case 4:
			// A lagging replica's findings go into later commands.
			_, err := restarting.ReadAdmissionStatuses(bids)
			require.NoError(t, err)
		default:
			cluster.Submit(bids[random.IntN(len(bids))], bids[random.IntN(len(bids))])
		}
	}
	if cluster.Leader.GetProgress().ExpiredThrough == 0 {
		t.Fatal("no round expired")
	}
	for name, replica := range map[string]*bidlogtest.Replica{"restarting": restarting, "single-batch": cluster.AddReplica()} {
		if replica.CatchUp(); !maps.Equal(dumpState(t, replica), dumpState(t, cluster.Leader)) {
			t.Errorf("the %s replica's state differs from the leader's", name)
		}
	}
}

func TestRoundCannotExpireBeforeItsBidSetIsSettled(t *testing.T) {
	cluster := bidlogtest.NewCluster(t)
	cluster.Submit(cluster.SealMany(cluster.NewSealer(5).Encapsulate(cluster.EnrollTrader("trader", 0)), 1)...)
	cluster.CloseRounds(51, 50)
	for _, through := range []network.Round{5, 50} {
		require.NoError(t, cluster.Leader.ExpireRounds(t.Context(), through, network.Hash{}))
		require.Zero(t, cluster.Leader.GetProgress().ExpiredThrough)
	}
}

func FuzzApply(f *testing.F) {
	const kindCount = 21
	kinds := [kindCount]byte{1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 20, 25, 30, 31, 32, 45, 46, 47, 50}
	cluster := bidlogtest.NewLegacyCluster(f)
	sealed := cluster.Seal(cluster.NewSealer(5).Encapsulate(cluster.EnrollTrader("trader", 0)), bid.ID{}, nil)
	cluster.Submit(sealed)
	cluster.CloseRounds(4, 4)
	size := binary.BigEndian.AppendUint32(nil, uint32(len(sealed.Sealed.Bytes())))
	for _, isActivated := range []bool{false, true} {
		f.Add(isActivated, byte(0), slices.Concat(sealed.Hash[:], sealed.Point[:], size, sealed.Sealed.Bytes()))
		f.Add(isActivated, byte(8), slices.Concat(make([]byte, 8), sealed.Point[48:], size[2:], sealed.Sealed.Bytes()))
		// A generation's start with one range, trader, credential and lost segment.
		f.Add(isActivated, byte(17), slices.Concat(make([]byte, 48), slices.Repeat([]byte{0, 0, 0, 1}, 3), make([]byte, 16+32+32+17)))
		for kind, itemSize := range [kindCount]int{132, 16, 36, 32, 82, 40, 40, 132, 50, 80, 1, 346, 16, 61, 74, 32, 17, 60, 9, 16, 90} {
			f.Add(isActivated, byte(kind), slices.Repeat([]byte{0xff}, 2*itemSize))
			f.Add(isActivated, byte(kind), make([]byte, itemSize))
			f.Add(isActivated, byte(kind), make([]byte, itemSize+1))
		}
	}
	f.Fuzz(func(t *testing.T, isActivated bool, kind byte, body []byte) {
		store, err := segment.Open(segment.Config{Directory: datadirtest.Open(t, vfs.NewMem()), Log: slog.Default()})
		require.NoError(t, err)
		machine, batch := bidlog.NewMachine(store), cluster.Leader.Store.NewIndexedBatch()
		defer batch.Close()
		require.NoError(t, machine.Load(batch))
		if isActivated {
			require.NoError(t, machine.ActivateFormat(batch, bidlog.SegmentFormat))
		}
		command := append([]byte{kinds[kind%kindCount]}, body...)
		require.NotPanics(t, func() { machine.ListWrites(command) })
		_, err = machine.Apply(batch, 1, command)
		require.NoError(t, err, "a command of a known kind stopped the replica")
		require.NoError(t, machine.Load(batch), "a command left a state that cannot be loaded")
		if bidlog.ClosesOnlyThrough(command, 100) {
			require.LessOrEqual(t, bidlog.NewLog(machine, nil).GetProgress().ClosedThrough, network.Round(100))
		}
	})
}
