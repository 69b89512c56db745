package peerlookup

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog/bidlogtest"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/segment"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/faultfs"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func TestGatewayWithoutHistoryGivesTheSameVerdicts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := bidlogtest.NewCluster(t)
		trader := cluster.EnrollTrader("trader", 0)
		stored, later := cluster.Seal(cluster.NewSealer(5).Encapsulate(trader), bid.ID{1}, nil), cluster.NewSealer(60).Encapsulate(trader)
		stored.ArrivedAt = 1000
		cluster.Submit(stored)
		stored.ArrivedAt = 2000
		cluster.CloseRounds(50, 50)
		wiped, alsoWiped := cluster.AddReplica(), cluster.AddReplica()
		wiped.InstallSnapshot(cluster.Leader)
		alsoWiped.InstallSnapshot(cluster.Leader)

		peers := []network.Identity{{0}, {1}}
		logs := []*bidlog.Log{nil, alsoWiped.Log, cluster.Leader.Log}
		client := &Client{
			ListPeers: func() []network.Identity { return peers },
			Call: func(ctx context.Context, peer network.Identity, request []byte) ([]byte, error) {
				if logs[peer[0]] == nil { // This peer is paused.
					<-ctx.Done()
					return nil, ctx.Err()
				}
				return Answer(ctx, logs[peer[0]], request)
			},
		}
		wiped.SetPeerLookup(client.FindBids)
		_, err := wiped.LookupBid(newTimeoutContext(t), stored.Sealed.Trader, bid.ID{1})
		require.ErrorIs(t, err, segment.ErrIncomplete, "no reachable gateway has a complete index")

		peers = append(peers, network.Identity{2})
		verdicts, err := wiped.Submit(t.Context(), []*bidlog.Submission{stored, cluster.Seal(later, bid.ID{1}, nil), cluster.Seal(later, bid.ID{2}, nil)})
		require.NoError(t, err)
		require.Equal(t, []bidlog.Verdict{bidlog.VerdictDuplicate, bidlog.VerdictIDConflict, bidlog.VerdictStored}, verdicts)
		require.EqualValues(t, 1000, stored.ReceivedAt)
	})
}

func TestPeerSelectsTheBidOfTheSubmittedRoundAmongTwoWithOneID(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := bidlogtest.NewCluster(t)
		trader := cluster.EnrollTrader("trader", 0)
		sealBid := func(round network.Round, id byte) *bidlog.Submission {
			return cluster.Seal(cluster.NewSealer(round).Encapsulate(trader), bid.ID{id}, nil)
		}
		lost, added := sealBid(9, 1), sealBid(50, 1)
		cluster.Submit(lost)
		wiped := cluster.AddReplica()
		wiped.InstallSnapshot(cluster.Leader)
		require.NoError(t, wiped.History.GetIndex().IndexLostRounds(t.Context(), wiped.History.GetMissing().Bids, nil))
		verdicts, err := wiped.Submit(t.Context(), []*bidlog.Submission{added})
		require.NoError(t, err)
		require.Equal(t, []bidlog.Verdict{bidlog.VerdictStored}, verdicts)

		incomplete := cluster.AddReplica()
		incomplete.InstallSnapshot(cluster.Leader)
		client := &Client{
			ListPeers: func() []network.Identity { return []network.Identity{{0}} },
			Call: func(ctx context.Context, _ network.Identity, request []byte) ([]byte, error) {
				return Answer(ctx, cluster.Leader.Log, request)
			},
		}
		incomplete.SetPeerLookup(client.FindBids)
		verdicts, err = incomplete.Submit(t.Context(), []*bidlog.Submission{lost, sealBid(50, 2), sealBid(51, 1)})
		require.NoError(t, err)
		require.Equal(t, []bidlog.Verdict{bidlog.VerdictDuplicate, bidlog.VerdictStored, bidlog.VerdictIDConflict}, verdicts)
	})
}

func TestUnreadableRecordAtAPeerHoldsUpNoOtherBid(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := bidlogtest.NewCluster(t)
		bids := cluster.SealMany(cluster.NewSealer(50).Encapsulate(cluster.EnrollTrader("trader", 0)), 2)
		cluster.Submit(bids[0])
		damaged, wiped := cluster.AddReplica(), cluster.AddReplica()
		damaged.CatchUp()
		wiped.InstallSnapshot(cluster.Leader)
		require.NoError(t, damaged.History.Sync())
		require.NoError(t, faultfs.FlipBit(damaged.Directory.FS, damaged.Directory.Join(segment.GetBidsID(50).String()), 100))

		peers := []network.Identity{{0}}
		client := &Client{
			ListPeers: func() []network.Identity { return peers },
			Call: func(ctx context.Context, peer network.Identity, request []byte) ([]byte, error) {
				if peer == peers[0] {
					return Answer(ctx, damaged.Log, request)
				}
				wakeup.Sleep(ctx, callTimeout/2)
				return Answer(ctx, cluster.Leader.Log, request)
			},
		}
		wiped.SetPeerLookup(client.FindBids)
		statuses, err := wiped.ReadAdmissionStatuses(bids)
		require.NoError(t, err)
		require.Equal(t, []bidlog.AdmissionStatus{{Verdict: bidlog.VerdictUnreadable}, {Verdict: bidlog.VerdictAdmissible}}, statuses)
		_, err = wiped.LookupBid(newTimeoutContext(t), bids[0].Sealed.Trader, bids[0].Sealed.ID)
		require.ErrorIs(t, err, segment.ErrIncomplete, "an unreadable bid is not absent")

		peers = append(peers, network.Identity{1})
		statuses, err = wiped.ReadAdmissionStatuses(bids)
		require.NoError(t, err)
		require.Equal(t, bidlog.VerdictDuplicate, statuses[0].Verdict, "a slower peer has an intact copy")
	})
}

func newTimeoutContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), 4*callTimeout)
	t.Cleanup(cancel)
	return ctx
}

func FuzzMessages(f *testing.F) {
	cluster := bidlogtest.NewCluster(f)
	f.Add(make([]byte, 8+2*nameSize))
	f.Add(encodeRequest(make([]segment.BidName, 2), 0))
	f.Add(make([]byte, 16+recordSize))
	f.Add(make([]byte, 16+recordSize+4))
	f.Fuzz(func(t *testing.T, message []byte) {
		if findings, err := parseResponse(message, 1); err == nil {
			require.Len(t, findings.Records, 1)
			for index := range findings.Unreadable {
				require.Zero(t, index)
			}
		}
		if response, err := Answer(t.Context(), cluster.Leader.Log, message); err == nil {
			names, _, err := parseRequest(message)
			require.NoError(t, err)
			_, err = parseResponse(response, len(names))
			require.NoError(t, err)
		}
	})
}
