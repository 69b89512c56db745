package registry

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"google.golang.org/protobuf/proto"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/anchor"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/trigger"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/witness"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

const (
	// AnchorSubdirectory holds the latest countersignatures, in the format that datadir.VerifyFiles checks.
	AnchorSubdirectory   = "anchors"
	countersignatureFile = AnchorSubdirectory + "/countersignatures"
	// A node whose write has taken maxWriteDuration countersigns nothing, which bounds the unsaved countersignatures.
	maxWriteDuration = anchor.Window
)

// anchorService countersigns the gateways' bid sets. A client gets a countersignature once a majority has synced a copy
// (anchor_copies.go), and a gateway also once this node has synced it. Those that arrive during a write share the next.
// A full disk holds up no countersignature: it can last for hours, and would leave all those rounds unanchored.
type anchorService struct {
	*clock
	// countersigner and unsaved are guarded by the clock's mutex.
	countersigner *anchor.Countersigner
	unsaved       []anchor.Countersignature
	write         node.StallTimer
	slack         prometheus.Histogram
	saveDue       chan struct{}
	replicator    *copyReplicator
}

func registerAnchorService(c *clock, generations *witness.Server) {
	s := &anchorService{clock: c, countersigner: anchor.NewCountersigner(c.runtime.Keys.Identity, c.ticker)}
	s.saveDue, s.replicator = make(chan struct{}, 1), newCopyReplicator(c.runtime, c.follower, s.markSaved)
	s.slack = promauto.With(c.runtime.Metrics).NewHistogram(prometheus.HistogramOpts{
		Name: "tuvalo_countersignature_slack_seconds", Help: "How much later a bid set could have arrived and still been countersigned.",
		Buckets: []float64{0.005, 0.01, 0.02, 0.03, 0.04, 0.06, 0.08, 0.1, 0.125, 0.15, 0.175, 0.2, 0.3, 0.5},
	})
	if err := s.loadLatest(); err != nil && !errors.Is(err, datadir.ErrNotFound) {
		c.runtime.Log.Warn("ignoring the saved countersignatures", "error", err)
	}
	c.runtime.Mesh.Handle(transport.KindPositionedBidSet, func(from network.Identity, payload []byte) {
		if offer, err := generations.MergePrefix(from, payload); err != nil {
			c.runtime.Log.Debug("bid set not countersigned", "peer", from, "error", err)
		} else {
			s.handleOffer(from, offer)
		}
	})
	c.runtime.Mesh.HandleCall(transport.KindFetchCountersignatures, s.serveFetch)
	c.runtime.Go("countersignature writer", s.runWriter)
	c.runtime.OnStatus(func(status *tuvalov1.NodeStatus) { s.write.AddProblem(status, "the countersignatures") })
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
	isDiskFull := s.runtime.Data.IsFull()
	if duration := s.write.GetDuration(); duration > maxWriteDuration && !isDiskFull {
		return fmt.Errorf("the last write has not finished for %s", duration)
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
			s.replicator.addPending(signed)
			if wakeup.Signal(s.saveDue); !isDiskFull {
				s.unsaved = append(s.unsaved, signed)
			}
		}
	})
	if err != nil {
		return err
	}
	s.replicator.sendCopies(signed)
	if isDiskFull {
		s.sendCountersignature(signed)
	}
	return nil
}

// sendCountersignature lets every gateway assemble the anchor itself, so that it has it before the round key, without a commit.
func (s *anchorService) sendCountersignature(signed anchor.Countersignature) {
	encoded := anchor.EncodeMessage(signed)
	for _, gateway := range s.selectMarketOf(signed.Offer.Gateway).GetGateways() {
		s.runtime.Mesh.Send(gateway.Identity, transport.KindCountersignature, encoded)
	}
}

// markSaved sends signed once this node or a majority has synced it, whichever is first. After
// a wait for a stalled disk, signed could anchor a round that has already opened as unanchored.
func (s *anchorService) markSaved(signed anchor.Countersignature) {
	s.mutex.Lock()
	index := slices.Index(s.unsaved, signed)
	if index >= 0 {
		s.unsaved = slices.Delete(s.unsaved, index, index+1)
	}
	s.mutex.Unlock()
	if index >= 0 {
		s.sendCountersignature(signed)
	}
}

// findSaved requires the clock's mutex.
func (s *anchorService) findSaved(market *network.Chain, round network.Round) (anchor.Countersignature, bool) {
	signed, found := s.countersigner.FindCountersignature(market, round)
	return signed, found && !slices.Contains(s.unsaved, signed)
}

// selectMarketOf returns the chain for the market of peer. It selects no market unless peer is a gateway.
func (s *anchorService) selectMarketOf(peer network.Identity) *network.Chain {
	chain := s.follower.GetChain()
	marketID, _ := chain.FindGatewayMarket(peer)
	return chain.SelectMarketID(marketID)
}

func readCountersignatures(directory *datadir.Directory, fileName string) (*peerpb.Countersignatures, error) {
	data, err := directory.ReadFileAtStart(fileName)
	saved := &peerpb.Countersignatures{}
	return saved, errors.Join(err, proto.Unmarshal(data, saved))
}

func (s *anchorService) loadLatest() error {
	saved, err := readCountersignatures(s.runtime.Data, countersignatureFile)
	if err != nil {
		return err
	}
	for _, encoded := range saved.GetCountersignatures() {
		signed, err := anchor.ParseMessage[anchor.Countersignature](encoded)
		if err != nil {
			return err
		}
		s.countersigner.AddCountersignature(s.follower.GetChain(), signed)
		s.replicator.addPending(signed) // The earlier process may have ended before its copies were synced.
	}
	return nil
}

func (s *anchorService) runWriter(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-s.saveDue:
		}
		s.mutex.Lock()
		latest, added := s.countersigner.ListLatest(anchor.SavedRoundCount), slices.Clone(s.unsaved)
		s.mutex.Unlock()
		data, err := proto.Marshal(&peerpb.Countersignatures{Countersignatures: convert.Map(latest, anchor.EncodeMessage)})
		if err == nil {
			err = s.write.RunWrite(func() error { return s.runtime.Data.WriteFile(countersignatureFile, data) })
		}
		if err != nil && ctx.Err() != nil {
			return nil // The write has stopped waiting for space.
		} else if err != nil {
			return err
		}
		for _, signed := range added {
			s.markSaved(signed)
		}
	}
}

func parseCountersignatureRequest(payload []byte) (*peerpb.CountersignatureRequest, error) {
	request := &peerpb.CountersignatureRequest{}
	if err := proto.Unmarshal(payload, request); err != nil {
		return nil, err
	}
	if count := len(request.GetRounds()); count > anchor.MaxSearchRoundCount {
		return nil, fmt.Errorf("request has %d rounds, expected at most %d", count, anchor.MaxSearchRoundCount)
	}
	return request, nil
}

func (s *anchorService) serveFetch(_ context.Context, from network.Identity, payload []byte) ([]byte, error) {
	request, err := parseCountersignatureRequest(payload)
	if err != nil {
		return nil, err
	}
	market, response := s.selectMarketOf(from), &peerpb.Countersignatures{}
	var found []anchor.Countersignature
	s.useTicker(func(chain *network.Chain, now trigger.Reading) {
		response.FirstKnownRound = uint64(s.countersigner.GetFirstKnownRound(chain.Genesis, now))
		for _, round := range request.GetRounds() {
			if signed, isSigned := s.findSaved(market, network.Round(round)); isSigned {
				found = append(found, signed)
			}
		}
	})
	response.Countersignatures = convert.Map(found, anchor.EncodeMessage)
	for _, round := range request.GetRounds() {
		copies := s.replicator.store.listCopies(market.MarketID, network.Round(round))
		response.Copies = append(response.Copies, convert.Map(copies, anchor.EncodeMessage)...)
	}
	return proto.Marshal(response)
}

func (s *anchorService) GetCountersignature(ctx context.Context, request *connect.Request[tuvalov1.GetCountersignatureRequest],
) (*connect.Response[tuvalov1.GetCountersignatureResponse], error) {
	chain := s.follower.GetChain()
	if encoded := request.Msg.GetMarketId(); len(encoded) > 0 {
		var reader convert.Reader
		if chain = chain.SelectMarketID(convert.ReadFixed[network.Hash](&reader, "market_id", encoded)); reader.Err != nil {
			return nil, connect.NewError(connect.CodeInvalidArgument, reader.Err)
		}
	}
	round := network.Round(request.Msg.GetRound())
	s.mutex.Lock()
	signed, isSigned := s.countersigner.FindCountersignature(chain, round)
	s.mutex.Unlock()
	isReplicated := isSigned && s.replicator.waitUntilReplicated(ctx, signed)
	s.mutex.Lock()
	_, isSaved := s.findSaved(chain, round)
	s.mutex.Unlock()
	response := &tuvalov1.GetCountersignatureResponse{}
	if found := isSigned && isSaved; found && !isReplicated {
		return nil, connect.NewError(connect.CodeUnavailable,
			fmt.Errorf("no registry majority has synced the countersignature of round %d yet", signed.Offer.Round))
	} else if found {
		response.Offer, response.Signature = convert.EncodeSignedBidSet(signed.Offer), signed.Signature[:]
	}
	return connect.NewResponse(response), nil
}
