package admission

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog/bidlogtest"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const stored Reason = ""

// fakeSchedule knows rounds up to localLast, and up to 200 after SyncSchedule.
type fakeSchedule struct {
	cluster   *bidlogtest.Cluster
	localLast network.Round
	probe     func(context.Context) (network.Round, error)
}

func (s *fakeSchedule) FetchEntry(_ context.Context, round network.Round) (*network.ScheduleEntry, error) {
	return s.cluster.GetEntry(round), nil
}
func (s *fakeSchedule) GetScheduledRange() (first, last network.Round)   { return 1, s.localLast }
func (s *fakeSchedule) SyncSchedule(context.Context) error               { s.localLast = 200; return nil }
func (s *fakeSchedule) Probe(ctx context.Context) (network.Round, error) { return s.probe(ctx) }

// newAdmitter returns a gateway whose replica has applied nothing and whose probe finds round 4 due.
func newAdmitter(cluster *bidlogtest.Cluster) (*Admitter, *bidlogtest.Replica, *fakeSchedule) {
	replica := cluster.AddReplica()
	schedule := &fakeSchedule{cluster, 100, func(context.Context) (network.Round, error) { return 4, nil }}
	return New(Config{Chain: cluster.Chain, Log: replica.Log, Schedule: schedule, IsLowOnSpace: func() bool { return false }, DefaultBidsPerSecond: 1000}), replica, schedule
}

func getBytes(submissions ...*bidlog.Submission) (bids [][]byte) {
	for _, submission := range submissions {
		bids = append(bids, submission.Sealed.Bytes())
	}
	return bids
}

func requireReasons(t *testing.T, admitter *Admitter, bids [][]byte, expected ...Reason) []Outcome {
	t.Helper()
	outcomes, err := admitter.SubmitBids(t.Context(), bids)
	if err != nil {
		t.Fatal(err)
	}
	actual := make([]Reason, len(outcomes))
	for i, outcome := range outcomes {
		if !outcome.decided {
			t.Fatalf("bid %d has no verdict", i)
		}
		if outcome.Refusal != nil {
			actual[i] = outcome.Refusal.Reason
		}
	}
	if !slices.Equal(actual, expected) {
		t.Fatalf("got reasons %q, expected %q", actual, expected)
	}
	return outcomes
}

func TestEachBadBidGetsItsReasonAndAffectsNoOther(t *testing.T) {
	cluster := bidlogtest.NewCluster(t)
	trader := cluster.EnrollTrader("trader", 0)
	cluster.CloseRounds(4, 3)
	admitter, _, _ := newAdmitter(cluster)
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

	outcomes := requireReasons(t, admitter, [][]byte{
		withInteger(1, 201), withInteger(1, 0), withInteger(1, 1<<63), withInteger(1, 1<<64-1), withInteger(9, 2),
		nil, identityPoint.Bytes(), make([]byte, bid.MaxSealedSize+1), flipped, outsider.Sealed.Bytes(),
		seal(4, 4).Bytes(), seal(5, 1).Bytes(), seal(6, 1).Bytes(),
	},
		ReasonUnscheduled, ReasonUnscheduled, ReasonUnscheduled, ReasonUnscheduled, ReasonWrongEpoch,
		ReasonMalformed, ReasonMalformed, ReasonOversized, ReasonBadSignature, ReasonNotEnrolled,
		ReasonTooLate, stored, ReasonIDConflict)
	if last := outcomes[0].Refusal.LastScheduledRound; last != 200 {
		t.Errorf("LastScheduledRound is %d, expected 200", last)
	}
}

func TestLaggingGatewayRefusesNothingFalsely(t *testing.T) {
	cluster := bidlogtest.NewCluster(t)
	trader := cluster.EnrollTrader("trader", 1)
	bids := cluster.SealMany(cluster.NewSealer(150).Encapsulate(trader), 3)
	admitter, _, _ := newAdmitter(cluster)
	// The replica lacks the enrolment, and the schedule lacks the round.
	requireReasons(t, admitter, getBytes(bids[0]), stored)
	// The budget is spent, but the replica does not know that the bid is stored.
	cluster.Submit(bids[1])
	requireReasons(t, admitter, getBytes(bids[0], bids[1]), stored, stored)

	require.NoError(t, cluster.Leader.RevokeTraders(t.Context(), []network.Identity{network.GetIdentity(trader)}))
	empty, _, _ := newAdmitter(cluster)
	requireReasons(t, empty, getBytes(bids...), stored, stored, ReasonNotEnrolled)
}

func TestDueRoundAdmitsNothingAndIsTooLateOnlyAfterItsClose(t *testing.T) {
	cluster := bidlogtest.NewCluster(t)
	bids := cluster.SealMany(cluster.NewSealer(4).Encapsulate(cluster.EnrollTrader("trader", 0)), 2)
	admitter, replica, schedule := newAdmitter(cluster)
	replica.CatchUp()

	ctx, cancel := context.WithCancel(t.Context())
	schedule.probe = func(context.Context) (network.Round, error) { cancel(); return 4, nil }
	if outcomes, err := admitter.SubmitBids(ctx, getBytes(bids...)); !errors.Is(err, context.Canceled) {
		t.Fatalf("before the close: got %v, %v, expected no verdict", outcomes, err)
	}

	// An earlier copy of the first bid was in flight and is committed before the close.
	schedule.probe = func(context.Context) (network.Round, error) {
		cluster.Submit(bids[0])
		cluster.CloseRounds(4, 3)
		replica.CatchUp()
		return 4, nil
	}
	requireReasons(t, admitter, getBytes(bids...), stored, ReasonTooLate)
}

func TestFailedProbeStoresNothing(t *testing.T) {
	cluster := bidlogtest.NewCluster(t)
	bids := cluster.SealMany(cluster.NewSealer(50).Encapsulate(cluster.EnrollTrader("trader", 1)), 1)
	admitter, _, schedule := newAdmitter(cluster)
	working := schedule.probe
	schedule.probe = func(context.Context) (network.Round, error) { return 0, context.DeadlineExceeded }
	if _, err := admitter.SubmitBids(t.Context(), getBytes(bids...)); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("got %v, expected the probe's error", err)
	}
	if lookup, err := cluster.Leader.LookupBid(t.Context(), bids[0].Sealed.Trader, bids[0].Sealed.ID); err != nil || lookup.Found {
		t.Fatalf("got %+v, %v, expected no stored bid", lookup, err)
	}
	schedule.probe = working
	requireReasons(t, admitter, getBytes(bids...), stored)
}

func TestOnlyNewBidsConsumeTheBudget(t *testing.T) {
	cluster := bidlogtest.NewCluster(t)
	trader := cluster.EnrollTrader("trader", 3)
	bids, late := cluster.SealMany(cluster.NewSealer(50).Encapsulate(trader), 200), cluster.SealMany(cluster.NewSealer(2).Encapsulate(trader), 1)
	cluster.CloseRounds(4, 3)
	forged := slices.Clone(bids[0].Sealed.Bytes())
	forged[len(forged)-1] ^= 1
	admitter, _, _ := newAdmitter(cluster)
	// The replica never applies the first bid, so each replay goes through the log.
	for range 10 {
		requireReasons(t, admitter, append(getBytes(bids[0], bids[0], late[0]), forged), stored, stored, ReasonTooLate, ReasonBadSignature)
	}
	requireReasons(t, admitter, getBytes(bids[1], bids[2]), stored, stored)
	outcomes, err := admitter.SubmitBids(t.Context(), getBytes(bids[3:]...))
	require.NoError(t, err)
	for i, outcome := range outcomes[3:] {
		if outcome.Refusal == nil || outcome.Refusal.Reason != ReasonRateLimited {
			t.Fatalf("bid %d beyond the burst: got %+v, expected %s", i, outcome.Refusal, ReasonRateLimited)
		}
	}
}

func TestOverloadIsRefusedAtOnce(t *testing.T) {
	cluster := bidlogtest.NewCluster(t)
	bids := getBytes(cluster.SealMany(cluster.NewSealer(50).Encapsulate(cluster.EnrollTrader("trader", 0)), 1)...)
	admitter, _, schedule := newAdmitter(cluster)
	var secondErr error
	schedule.probe = func(ctx context.Context) (network.Round, error) {
		_, secondErr = admitter.SubmitBids(ctx, make([][]byte, maxInFlightBytes/minBidWeight))
		return 4, nil
	}
	requireReasons(t, admitter, bids, stored)
	if !errors.Is(secondErr, ErrOverloaded) {
		t.Fatalf("got %v, expected ErrOverloaded", secondErr)
	}
	if _, err := admitter.SubmitBids(t.Context(), make([][]byte, maxInFlightBytes/minBidWeight)); err != nil {
		t.Fatalf("after the overload: %v", err)
	}
}

func TestLowSpaceRefusesOnlyNewBids(t *testing.T) {
	cluster := bidlogtest.NewCluster(t)
	trader := cluster.EnrollTrader("trader", 0)
	admitter, _, _ := newAdmitter(cluster)
	encapsulation := cluster.NewSealer(9).Encapsulate(trader)
	first, second := getBytes(cluster.Seal(encapsulation, bid.ID{1}, nil)), getBytes(cluster.Seal(encapsulation, bid.ID{2}, nil))
	requireReasons(t, admitter, first, stored)
	admitter.IsLowOnSpace = func() bool { return true }
	requireReasons(t, admitter, first, stored)
	if _, err := admitter.SubmitBids(t.Context(), second); !errors.Is(err, ErrLowOnSpace) {
		t.Fatalf("got %v, expected ErrLowOnSpace", err)
	}
}
