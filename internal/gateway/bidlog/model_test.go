package bidlog_test

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog/bidlogtest"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidtree"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/segment"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

const (
	// The model's rounds cross the boundary between two archive segments.
	modelFirstRound      = segment.ArchiveRoundCount - 12
	modelRetentionRounds = 20
)

// model commits random commands, starting in the legacy format, and knows what every read must return.
type model struct {
	*bidlogtest.Cluster
	t        *testing.T
	random   *rand.Rand
	template *bidlog.Submission

	closed       network.Round
	submitted    []*bidlog.Submission
	rounds       map[network.Round][]*bidlog.Submission
	owners       map[bid.ID]*bidlog.Submission
	attestations map[network.Round][]network.Attestation
}

func newModel(t *testing.T, seed uint64) *model {
	m := &model{
		Cluster: bidlogtest.NewLegacyCluster(t), t: t, random: rand.New(rand.NewPCG(seed, 0)), closed: modelFirstRound - 1,
		rounds: map[network.Round][]*bidlog.Submission{}, owners: map[bid.ID]*bidlog.Submission{},
		attestations: map[network.Round][]network.Attestation{},
	}
	m.template = m.Seal(m.NewSealer(5).Encapsulate(m.EnrollTrader("trader", 0)), bid.ID{}, nil)
	m.CloseRounds(m.closed, m.closed)
	return m
}

// drawBid returns an earlier bid, a new one with an earlier ID, or a new one with a new ID.
func (m *model) drawBid() *bidlog.Submission {
	id, choice := bid.ID{byte(m.random.Uint32()), 14: byte(len(m.submitted) >> 8), byte(len(m.submitted))}, m.random.IntN(5)
	if len(m.submitted) > 0 && choice < 2 {
		earlier := m.submitted[m.random.IntN(len(m.submitted))]
		if id = earlier.Sealed.ID; choice == 0 {
			return earlier
		}
	}
	drawn := forgeBid(m.template, m.closed+network.Round(m.random.IntN(8)), id, m.random.Uint64())
	m.submitted = append(m.submitted, drawn)
	return drawn
}

func (m *model) submitBids() {
	submissions, expired := []*bidlog.Submission{m.drawBid(), m.drawBid(), m.drawBid()}, m.Leader.GetProgress().ExpiredThrough
	var expected []bidlog.Verdict
	for _, submission := range submissions {
		sealed, verdict := submission.Sealed, bidlog.VerdictStored
		switch owner := m.owners[sealed.ID]; {
		case owner == submission && sealed.Round > expired:
			verdict = bidlog.VerdictDuplicate
		case owner != nil && owner.Sealed.Round > expired:
			verdict = bidlog.VerdictIDConflict
		case sealed.Round <= expired:
			verdict = bidlog.VerdictExpired
		case sealed.Round <= m.closed:
			verdict = bidlog.VerdictTooLate
		default:
			m.owners[sealed.ID], m.rounds[sealed.Round] = submission, append(m.rounds[sealed.Round], submission)
		}
		expected = append(expected, verdict)
	}
	require.Equal(m.t, expected, m.Submit(submissions...), "wrong_verdict")
}

func (m *model) attestRound() {
	round := modelFirstRound + network.Round(m.random.IntN(int(m.closed-modelFirstRound+2)))
	attestation := network.Attestation{Keyper: network.KeyperIndex(m.random.IntN(3)), HeldAtMillis: m.random.Uint64()}
	require.NoError(m.t, m.Leader.AddAttestations(m.t.Context(), []bidlog.RoundAttestation{{Round: round, Attestation: attestation}}))
	if !slices.ContainsFunc(m.attestations[round], func(other network.Attestation) bool { return other.Keyper == attestation.Keyper }) {
		m.attestations[round] = append(m.attestations[round], attestation)
	}
}

func (m *model) commitCommand() {
	var err error
	switch ctx, trees := m.t.Context(), bidtree.NewCache(m.Leader.Log); m.random.IntN(12) {
	case 0, 1:
		m.closed += network.Round(1 + m.random.IntN(3))
		m.CloseRounds(m.closed, m.closed-network.Round(m.random.IntN(7)))
	case 2:
		_, err = trees.SettleNext(ctx)
	case 3:
		_, err = trees.ExpireNext(ctx, modelRetentionRounds, math.MaxUint64)
	case 4:
		err = m.Leader.Migrate(ctx, m.random.IntN(2) == 0)
	case 5, 6, 7:
		m.attestRound()
	default:
		m.submitBids()
	}
	require.NoError(m.t, err)
}

// checkReplica compares every read of a caught-up replica with the model.
// If mayBeIncomplete is set, a read may also refuse to answer.
func (m *model) checkReplica(replica *bidlogtest.Replica, mayBeIncomplete bool) {
	t, expired, trees := m.t, replica.GetProgress().ExpiredThrough, bidtree.NewCache(replica.Log)
	check := func(name string, expected, actual any, err error) {
		if !mayBeIncomplete || !errors.Is(err, segment.ErrIncomplete) {
			require.NoError(t, err, "failed_read of %s", name)
			require.Equal(t, expected, actual, "wrong_%s", name)
		}
	}
	for round := network.Round(modelFirstRound - 1); round <= m.closed+8; round++ {
		var hashes []network.Hash
		var indexes []uint64
		var points, actualPoints []bid.Point
		bodies := [][]byte{}
		for index, stored := range m.rounds[round] {
			hashes, indexes = append(hashes, stored.Hash), append(indexes, uint64(index))
			points, bodies = append(points, stored.Point), append(bodies, stored.Sealed.Bytes())
		}
		if actualBodies, err := replica.ReadBodies(round, indexes); round <= expired {
			require.ErrorIs(t, err, bidlog.ErrExpired)
		} else {
			check(fmt.Sprint("bids of round ", round), bodies, bidlog.ListSealedBids(actualBodies), err)
			err = replica.ScanHeaders(round, 0, func(header *bidlog.Header) bool {
				actualPoints = append(actualPoints, header.Point)
				return true
			})
			check(fmt.Sprint("points of round ", round), points, actualPoints, err)
		}
		if round <= m.closed {
			set, err := trees.WaitBidSet(context.Background(), round)
			expected := proof.ComputeBidSet(round, hashes)
			if round <= expired && set.OrderHash == (network.Hash{}) { // It expired in the legacy format.
				expected.OrderHash = network.Hash{}
			}
			check("bid_set", expected, set, err)
		}
		attestations, err := replica.ReadAttestations(round, 1)
		check(fmt.Sprint("attestations of round ", round), m.attestations[round], attestations[0], err)
	}
	for id, owner := range m.owners {
		var expected bidlog.Record
		if sealed := owner.Sealed; sealed.Round > expired {
			expected = bidlog.Record{Round: sealed.Round, Epoch: sealed.Epoch, Hash: owner.Hash}
		}
		lookup, err := replica.LookupBid(context.Background(), owner.Sealed.Trader, id)
		check("lookup", expected, lookup.Record, err)
	}
}
