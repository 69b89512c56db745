package registry

import (
	"context"
	"errors"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/anchor"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/trigger"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// resentCount countersignatures are repeated on each new connection, so that
// gateways that all crashed before they stored an anchor can assemble it again.
const resentCount = 16

// anchorService countersigns the gateways' bid sets. Like the ticks, it uses neither Raft nor the disk.
type anchorService struct {
	*clock
	// countersigner is guarded by the clock's mutex.
	countersigner *anchor.Countersigner
	slack         prometheus.Histogram
}

func registerAnchorService(c *clock) {
	s := &anchorService{clock: c, countersigner: anchor.NewCountersigner(c.runtime.Keys.Identity, c.ticker)}
	s.slack = promauto.With(c.runtime.Metrics).NewHistogram(prometheus.HistogramOpts{
		Name: "tuvalo_countersignature_slack_seconds", Help: "How much later a bid set could have arrived and still been countersigned.",
		Buckets: []float64{0.005, 0.01, 0.02, 0.03, 0.04, 0.06, 0.08, 0.1, 0.125, 0.15, 0.175, 0.2, 0.3, 0.5},
	})
	c.runtime.Mesh.Handle(transport.KindBidSet, s.handleOffer)
	c.runtime.Mesh.HandleConnect(s.resendLatest)
	c.runtime.Public.Handle(tuvalov1connect.NewAnchorServiceHandler(s, node.HandlerOptions))
}

func (s *anchorService) handleOffer(from network.Identity, payload []byte) {
	if s.isFenced(from) {
		return
	}
	offer, err := anchor.ParseMessage[proof.SignedBidSet](payload)
	if err == nil {
		err = s.countersignOffer(offer)
	}
	if err != nil && !errors.Is(err, anchor.ErrRepeated) {
		s.runtime.Log.Debug("bid set not countersigned", "peer", from, "round", offer.Round, "error", err)
	}
}

func (s *anchorService) countersignOffer(offer proof.SignedBidSet) error {
	// GetEntry would fetch the entry of an old round from the disk or from peers.
	if triggered, _ := s.follower.GetTrigger(); offer.Round <= triggered.GetRound() {
		return errors.New("the round has been triggered")
	}
	entry, err := s.follower.GetEntry(offer.Round)
	if err != nil {
		return err
	}
	var signed anchor.Countersignature
	s.useTicker(func(chain *network.Chain, now trigger.Reading) {
		if signed, err = s.countersigner.Countersign(chain, entry.Epoch.Roster, offer, now); err == nil {
			_, upper, _ := s.ticker.BoundTrueTime(entry.Epoch.Roster, now)
			s.slack.Observe(chain.Genesis.GetTriggerTime(offer.Round).Sub(upper).Seconds())
		}
	})
	if err != nil {
		return err
	}
	// Every gateway assembles the anchor itself, so it has the anchor before the round key, without a commit.
	encoded := anchor.EncodeMessage(signed)
	for _, gateway := range s.selectMarketOf(offer.Gateway).GetGateways() {
		s.runtime.Mesh.Send(gateway.Identity, transport.KindCountersignature, encoded)
	}
	return nil
}

// selectMarketOf returns the chain for the market of peer. It selects no market unless peer is a gateway.
func (s *anchorService) selectMarketOf(peer network.Identity) *network.Chain {
	chain := s.follower.GetChain()
	marketID, _ := chain.FindGatewayMarket(peer)
	return chain.SelectMarketID(marketID)
}

func (s *anchorService) resendLatest(peer network.Identity) {
	chain := s.selectMarketOf(peer)
	if _, isGateway := chain.FindMember(chain.GetLatestRoster(), network.RoleGateway, peer); !isGateway {
		return
	}
	s.mutex.Lock()
	latest := s.countersigner.ListLatest(chain, resentCount)
	s.mutex.Unlock()
	for _, signed := range latest {
		s.runtime.Mesh.Send(peer, transport.KindCountersignature, anchor.EncodeMessage(signed))
	}
}

func (s *anchorService) GetCountersignature(_ context.Context, request *connect.Request[tuvalov1.GetCountersignatureRequest],
) (*connect.Response[tuvalov1.GetCountersignatureResponse], error) {
	chain := s.follower.GetChain()
	if encoded := request.Msg.GetMarketId(); len(encoded) > 0 {
		var reader convert.Reader
		if chain = chain.SelectMarketID(convert.ReadFixed[network.Hash](&reader, "market_id", encoded)); reader.Err != nil {
			return nil, connect.NewError(connect.CodeInvalidArgument, reader.Err)
		}
	}
	s.mutex.Lock()
	signed, found := s.countersigner.FindCountersignature(chain, network.Round(request.Msg.GetRound()))
	s.mutex.Unlock()
	response := &tuvalov1.GetCountersignatureResponse{}
	if found {
		response.Offer, response.Signature = convert.EncodeSignedBidSet(signed.Offer), signed.Signature[:]
	}
	return connect.NewResponse(response), nil
}
