package admission

import (
	"context"
	"encoding/binary"
	"errors"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/compute/cpu"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog/bidlogtest"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/segment"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const stored = bidlog.VerdictStored

// fakeSchedule knows rounds up to 100, and up to 200 after SyncSchedule.
type fakeSchedule struct {
	cluster  *bidlogtest.Cluster
	isSynced atomic.Bool
	probe    func(context.Context) (network.Round, error)
}

func (s *fakeSchedule) FetchEntry(_ context.Context, round network.Round) (*network.ScheduleEntry, error) {
	return s.cluster.GetEntry(round), nil
}

func (s *fakeSchedule) GetScheduledRange() (first, last network.Round) {
	if s.isSynced.Load() {
		return 1, 200
	}
	return 1, 100
}

func (s *fakeSchedule) SyncSchedule(context.Context) error               { s.isSynced.Store(true); return nil }
func (s *fakeSchedule) Probe(ctx context.Context) (network.Round, error) { return s.probe(ctx) }

// newAdmitter returns a gateway whose replica has applied nothing and whose probe finds round 4 due.
func newAdmitter(t testing.TB, cluster *bidlogtest.Cluster) (*Admitter, *bidlogtest.Replica, *fakeSchedule) {
	replica := cluster.AddReplica()
	schedule := &fakeSchedule{cluster: cluster, probe: func(context.Context) (network.Round, error) { return 4, nil }}
	admitter := New(Config{
		Chain: cluster.Chain, Log: replica.Log, Schedule: schedule, GetSpace: func() Space { return Space{} },
		GetTiming:            func() Timing { return Timing{UntilCutoff: time.Second} },
		DefaultBidsPerSecond: 1000, CoreCount: 8, CPU: cpu.System{},
	})
	var running sync.WaitGroup
	running.Go(func() { _ = admitter.Run(t.Context()) }) // It returns only its context's error.
	t.Cleanup(running.Wait)
	return admitter, replica, schedule
}

func getBytes(submissions ...*bidlog.Submission) (bids [][]byte) {
	for _, submission := range submissions {
		bids = append(bids, submission.Sealed.Bytes())
	}
	return bids
}

// requireVerdicts treats a duplicate as stored.
func requireVerdicts(t *testing.T, admitter *Admitter, bids [][]byte, expected ...bidlog.Verdict) []Outcome {
	t.Helper()
	outcomes, err := admitter.SubmitBids(t.Context(), netip.Prefix{}, bids)
	require.NoError(t, err)
	actual := make([]bidlog.Verdict, len(outcomes))
	for i, outcome := range outcomes {
		if actual[i] = outcome.Verdict; outcome.Verdict.IsStored() {
			actual[i] = stored
		}
	}
	require.Equal(t, expected, actual)
	return outcomes
}

func TestEachBadBidGetsItsReasonAndAffectsNoOther(t *testing.T) {
	cluster := bidlogtest.NewCluster(t)
	trader := cluster.EnrollTrader("trader", 0)
	cluster.CloseRounds(4, 3)
	admitter, _, _ := newAdmitter(t, cluster)
	seal := func(round network.Round, id byte) *bid.Sealed {
		return cluster.Seal(cluster.NewSealer(round).Encapsulate(trader), bid.ID{id}, nil).Sealed
	}
	withInteger := func(offset int, value uint64) []byte {
		return cluster.Edit(seal(5, 9), trader, func(data []byte) { binary.BigEndian.PutUint64(data[offset:], value) }).Bytes()
	}
	identityPoint := cluster.Edit(seal(5, 2), trader, func(data []byte) { copy(data[65:], append([]byte{0xc0}, make([]byte, 47)...)) })
	outsider := cluster.Seal(cluster.NewSealer(5).Encapsulate(cluster.DeriveKey("outsider")), bid.ID{}, nil)
	flipped := slices.Clone(seal(5, 3).Bytes())
	flipped[200] ^= 1

	outcomes := requireVerdicts(t, admitter, [][]byte{
		withInteger(1, 201), withInteger(1, 0), withInteger(1, 1<<63), withInteger(1, 1<<64-1), withInteger(9, 2),
		nil, identityPoint.Bytes(), make([]byte, bid.MaxSealedSize+1), flipped, outsider.Sealed.Bytes(),
		seal(4, 4).Bytes(), seal(5, 1).Bytes(), seal(6, 1).Bytes(),
	},
		bidlog.VerdictUnscheduled, bidlog.VerdictUnscheduled, bidlog.VerdictUnscheduled, bidlog.VerdictUnscheduled, bidlog.VerdictWrongEpoch,
		bidlog.VerdictMalformed, bidlog.VerdictMalformed, bidlog.VerdictOversized, bidlog.VerdictBadSignature, bidlog.VerdictNotEnrolled,
		bidlog.VerdictTooLate, stored, bidlog.VerdictIDConflict)
	require.Contains(t, outcomes[0].Explanation, "rounds 1 to 200")
}

func TestLaggingGatewayRefusesNothingFalsely(t *testing.T) {
	cluster := bidlogtest.NewCluster(t)
	trader := cluster.EnrollTrader("trader", 1)
	bids := cluster.SealMany(cluster.NewSealer(150).Encapsulate(trader), 3)
	admitter, _, _ := newAdmitter(t, cluster)
	// The replica lacks the enrolment, and the schedule lacks the round.
	requireVerdicts(t, admitter, getBytes(bids[0]), stored)
	// The budget is spent, but the replica does not know that the bid is stored.
	cluster.Submit(bids[1])
	requireVerdicts(t, admitter, getBytes(bids[0], bids[1]), stored, stored)

	cluster.RevokeTrader(trader)
	empty, _, _ := newAdmitter(t, cluster)
	requireVerdicts(t, empty, getBytes(bids...), stored, stored, bidlog.VerdictNotEnrolled)
}

func TestDueRoundAdmitsNothingAndIsTooLateOnlyAfterItsClose(t *testing.T) {
	cluster := bidlogtest.NewCluster(t)
	bids := cluster.SealMany(cluster.NewSealer(4).Encapsulate(cluster.EnrollTrader("trader", 0)), 2)
	admitter, replica, schedule := newAdmitter(t, cluster)
	replica.CatchUp()

	ctx, cancel := context.WithCancel(t.Context())
	schedule.probe = func(context.Context) (network.Round, error) { cancel(); return 4, nil }
	if outcomes, err := admitter.SubmitBids(ctx, netip.Prefix{}, getBytes(bids...)); !errors.Is(err, context.Canceled) {
		t.Fatalf("before the close: got %v, %v, expected no verdict", outcomes, err)
	}

	// An earlier copy of the first bid was in flight and is committed before the close.
	schedule.probe = func(context.Context) (network.Round, error) {
		cluster.Submit(bids[0])
		cluster.CloseRounds(4, 3)
		replica.CatchUp()
		return 4, nil
	}
	requireVerdicts(t, admitter, getBytes(bids...), stored, bidlog.VerdictTooLate)
}

func TestFailedProbeStoresNothing(t *testing.T) {
	cluster := bidlogtest.NewCluster(t)
	bids := cluster.SealMany(cluster.NewSealer(50).Encapsulate(cluster.EnrollTrader("trader", 1)), 1)
	admitter, _, schedule := newAdmitter(t, cluster)
	working := schedule.probe
	schedule.probe = func(context.Context) (network.Round, error) { return 0, context.DeadlineExceeded }
	if _, err := admitter.SubmitBids(t.Context(), netip.Prefix{}, getBytes(bids...)); !errors.Is(err, context.DeadlineExceeded) || !errors.Is(err, ErrNothingStored) {
		t.Fatalf("got %v, expected the probe's error", err)
	}
	if lookup, err := cluster.Leader.LookupBid(t.Context(), bids[0].Sealed.Trader, bids[0].Sealed.ID); err != nil || lookup.Found {
		t.Fatalf("got %+v, %v, expected no stored bid", lookup, err)
	}
	schedule.probe = working
	requireVerdicts(t, admitter, getBytes(bids...), stored)
}

func TestOnlyNewBidsConsumeTheBudget(t *testing.T) {
	cluster := bidlogtest.NewCluster(t)
	trader := cluster.EnrollTrader("trader", 3)
	bids, late := cluster.SealMany(cluster.NewSealer(50).Encapsulate(trader), 200), cluster.SealMany(cluster.NewSealer(2).Encapsulate(trader), 1)
	cluster.CloseRounds(4, 3)
	forged := slices.Clone(bids[0].Sealed.Bytes())
	forged[len(forged)-1] ^= 1
	admitter, _, _ := newAdmitter(t, cluster)
	// The replica never applies the first bid, so each replay goes through the log.
	for range 10 {
		requireVerdicts(t, admitter, append(getBytes(bids[0], bids[0], late[0]), forged), stored, stored, bidlog.VerdictTooLate, bidlog.VerdictBadSignature)
	}
	requireVerdicts(t, admitter, getBytes(bids[1], bids[2]), stored, stored)
	outcomes, err := admitter.SubmitBids(t.Context(), netip.Prefix{}, getBytes(bids[3:]...))
	require.NoError(t, err)
	for i, outcome := range outcomes[3:] {
		require.Equal(t, bidlog.VerdictRateLimited, outcome.Verdict, "bid %d beyond the burst", i)
	}
}

func TestLateBidDelaysNoOtherBidOfItsBatch(t *testing.T) {
	cluster := bidlogtest.NewCluster(t)
	trader := cluster.EnrollTrader("trader", 0)
	admitter, replica, _ := newAdmitter(t, cluster)
	replica.CatchUp()
	// Round 4 is due and never closes, so its bid gets no verdict.
	late := newOutcomes(cluster.Seal(cluster.NewSealer(4).Encapsulate(trader), bid.ID{1}, nil).Sealed, 1)
	timely := newOutcomes(cluster.Seal(cluster.NewSealer(5).Encapsulate(trader), bid.ID{2}, nil).Sealed, 1)
	admitter.queue.addGroups(map[flowKey][]*Outcome{{}: late, {trader: network.Identity{1}}: timely}, time.Now())
	<-timely[0].request.done
	require.Equal(t, stored, timely[0].Verdict)
	require.False(t, late[0].request.hasFailed())
}

func TestLowSpaceRefusesOnlyNewBids(t *testing.T) {
	cluster := bidlogtest.NewCluster(t)
	trader := cluster.EnrollTrader("trader", 0)
	admitter, _, _ := newAdmitter(t, cluster)
	// A batch reads the space also after its last verdict.
	var space atomic.Pointer[Space]
	space.Store(&Space{})
	admitter.GetSpace = func() Space { return *space.Load() }
	encapsulation := cluster.NewSealer(9).Encapsulate(trader)
	first, second := getBytes(cluster.Seal(encapsulation, bid.ID{1}, nil)), getBytes(cluster.Seal(encapsulation, bid.ID{2}, nil))
	requireVerdicts(t, admitter, first, stored)
	space.Store(&Space{IsLow: true})
	requireVerdicts(t, admitter, first, stored)
	requireVerdicts(t, admitter, second, bidlog.VerdictLowOnSpace)
	space.Store(&Space{LastRound: 8})
	requireVerdicts(t, admitter, second, bidlog.VerdictLowOnSpace)
	space.Store(&Space{LastRound: 9})
	requireVerdicts(t, admitter, second, stored)
}

func TestGatewayThatIsCutOffFailsRequestsInsteadOfSheddingThem(t *testing.T) {
	cluster := bidlogtest.NewCluster(t)
	bids := cluster.SealMany(cluster.NewSealer(50).Encapsulate(cluster.EnrollTrader("trader", 0)), 1)
	admitter, _, schedule := newAdmitter(t, cluster)
	for _, probeErr := range []error{context.DeadlineExceeded, nil} {
		schedule.probe = func(context.Context) (network.Round, error) { return 4, probeErr }
		_, err := admitter.SubmitBids(t.Context(), netip.Prefix{}, getBytes(bids...))
		require.ErrorIs(t, err, probeErr)
		shed := newOutcomes(bids[0].Sealed, 1)
		admitter.queue.shedGroup(group{outcomes: shed})
		require.Equal(t, probeErr != nil, errors.Is(shed[0].request.err, ErrNothingStored))
		require.Equal(t, probeErr == nil, shed[0].Verdict == bidlog.VerdictOverloaded)
	}
}

func TestOverloadedGatewayAcknowledgesAStoredBid(t *testing.T) {
	cluster := bidlogtest.NewCluster(t)
	encapsulation := cluster.NewSealer(9).Encapsulate(cluster.EnrollTrader("trader", 0))
	bids := cluster.SealMany(encapsulation, 2)
	cluster.Submit(bids[0])
	admitter, _, _ := newAdmitter(t, cluster) // Its replica has not applied the bid.
	admitter.queue.weight = 2 * sharedQueueWeight
	// No signature has been checked, so the answer must not reveal that an ID is in use.
	conflicting := cluster.Seal(encapsulation, bids[0].Sealed.ID, nil)
	requireVerdicts(t, admitter, getBytes(bids[0], bids[1], conflicting),
		stored, bidlog.VerdictOverloaded, bidlog.VerdictOverloaded)
}

// Only a restore or a discard ends the loss, and a discard drops every bid of the set.
func TestLostSetGivesNoReceipt(t *testing.T) {
	cluster := bidlogtest.NewCluster(t)
	trader := cluster.EnrollTrader("trader", 0)
	admitter, _, _ := newAdmitter(t, cluster)
	var lostSets atomic.Pointer[roundset.Set]
	lostSets.Store(&roundset.Set{})
	admitter.GetLostSets = func() roundset.Set { return *lostSets.Load() }
	seal := func(round network.Round, id byte) *bidlog.Submission {
		return cluster.Seal(cluster.NewSealer(round).Encapsulate(trader), bid.ID{id}, nil)
	}
	earlier, later := seal(9, 1), seal(9, 2)
	requireVerdicts(t, admitter, getBytes(earlier), stored)

	lostSets.Store(new(roundset.New(9, 9)))
	outcomes := requireVerdicts(t, admitter, getBytes(later, seal(10, 3)), bidlog.VerdictSetLost, stored)
	require.Contains(t, outcomes[0].Explanation, "no gateway has a whole copy of round 9")
	_, err := admitter.SubmitBids(t.Context(), netip.Prefix{}, getBytes(earlier))
	require.ErrorIs(t, err, segment.ErrIncomplete)

	lostSets.Store(&roundset.Set{})
	requireVerdicts(t, admitter, getBytes(earlier, later), stored, stored)
}
