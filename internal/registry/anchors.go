package registry

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/node/auctionlog"
	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/anchor"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/setkey"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/trigger"
	"github.com/tuvalo-exchange/tuvalo/internal/registry/anchorstore"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/witness"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// AnchorSubdirectory holds the countersignatures and denials.
const AnchorSubdirectory = anchorstore.Subdirectory

// A node whose write has taken maxWriteDuration countersigns nothing, which bounds the unsaved countersignatures.
const maxWriteDuration = time.Minute

// anchorSigner countersigns or denies each round of each market, records that, and tells the gateways.
//
// An anchor needs more signers than a majority, so their own disks give it no redundancy. Every node therefore syncs a copy
// of every countersignature. It acknowledges each copy to its signer, and each complete anchor to the gateways.
type anchorSigner struct {
	*clock
	auctions   *auctionlog.Log
	store      *anchorstore.Store
	replicator *copyReplicator
	slack      prometheus.Histogram

	syncDue chan struct{}
	write   node.StallTimer
	synced  wakeup.Broadcast

	// signMutex is held from a decision of countersigner until store has it. It precedes the clock's mutex.
	signMutex     sync.Mutex
	countersigner *anchor.Countersigner
	lateCloses    anchor.LateCloses
}

func registerAnchorService(c *clock, generations *witness.Server, auctions *auctionlog.Log) error {
	store, err := anchorstore.Open(c.runtime.Data, c.runtime.Log)
	if err == nil {
		err = store.ImportLegacyFiles(c.follower.GetChain())
	}
	if err != nil {
		return err
	}
	s := &anchorSigner{
		clock: c, auctions: auctions, store: store, syncDue: make(chan struct{}, 1), countersigner: anchor.NewCountersigner(c.runtime.Keys.Identity, c.ticker),
		lateCloses: anchor.LateCloses{},
	}
	s.replicator = newCopyReplicator(c.runtime, c.follower, func(marketID network.Hash, signed anchor.Countersignature) {
		s.sendToGateways(marketID, transport.KindCountersignature, anchor.EncodeMessage(signed))
	})
	s.slack = promauto.With(c.runtime.Metrics).NewHistogram(prometheus.HistogramOpts{
		Name: "tuvalo_countersignature_slack_seconds", Help: "How much later a bid set could have arrived and still been countersigned.",
		Buckets: []float64{0.005, 0.01, 0.02, 0.03, 0.04, 0.06, 0.08, 0.1, 0.125, 0.15, 0.175, 0.2, 0.3, 0.5},
	})
	c.runtime.Mesh.Handle(transport.KindPositionedBidSet, func(from network.Identity, payload []byte) {
		if offer, err := generations.MergePrefix(from, payload); err != nil {
			c.runtime.Log.Debug("bid set not countersigned", "peer", from, "error", err)
		} else {
			s.handleOffer(from, offer)
		}
	})
	c.runtime.Mesh.Handle(transport.KindCountersignatureCopy, s.handleCopy)
	triggers := c.follower.Subscribe()
	c.runtime.Go("denials", func(ctx context.Context) error { return s.runDenier(ctx, triggers) })
	c.runtime.Go("countersignature writer", s.runWriter)
	c.runtime.OnStatus(func(status *tuvalov1.NodeStatus) { s.write.AddProblem(status, "the countersignatures") })
	registerAnchorQueries(s)
	registerAnchorRetention(c.runtime, c.follower, store)
	return nil
}

func (s *anchorSigner) findSigningID(marketID network.Hash, key network.Round) (network.Hash, error) {
	return setkey.FindSigningID(s.auctions.View, marketID, key)
}

// signDenial fails for the set of an auction that the node's log has not replayed yet.
func (s *anchorSigner) signDenial(marketID network.Hash, key network.Round) (anchor.Denial, error) {
	signingID, err := s.findSigningID(marketID, key)
	if err != nil {
		return anchor.Denial{}, err
	}
	return anchor.SignDenial(s.runtime.Keys.Identity, signingID, key), nil
}

func (s *anchorSigner) getFinishedRounds() roundset.Range {
	s.signMutex.Lock()
	defer s.signMutex.Unlock()
	return s.countersigner.GetFinishedRounds()
}

// recordCloseLead takes the statement of gateway that round closed at most lead before its trigger time.
// It reports whether the statements so far show that no earlier process can have signed the round.
func (s *anchorSigner) recordCloseLead(gateway network.Identity, round network.Round, lead time.Duration) (isClosedTooLate bool) {
	chain := s.follower.GetChain()
	marketID, _ := chain.FindGatewayMarket(gateway)
	s.signMutex.Lock()
	defer s.signMutex.Unlock()
	if lead > 0 {
		return s.countersigner.HadStarted(chain.Genesis.GetTriggerTime(round).Add(-lead))
	}
	s.lateCloses.AddRound(gateway, round)
	return s.lateCloses.HasMajority(chain.SelectMarketID(marketID).GetGateways(), round)
}

// isRecent reports whether round is within anchor.RecentDuration of the latest trigger, or the node has no trigger to tell by.
func (s *anchorSigner) isRecent(round network.Round) bool {
	latest, _ := s.follower.GetTrigger()
	earlier, later := min(round, latest.GetRound()), max(round, latest.GetRound())
	return latest.GetRound() == 0 || earlier+1 >= anchor.GetFirstRoundWithin(s.runtime.Chain.Genesis, anchor.RecentDuration, later)
}

func (s *anchorSigner) sendToGateways(marketID network.Hash, kind transport.Kind, payload []byte) {
	for _, gateway := range s.follower.GetChain().SelectMarketID(marketID).GetGateways() {
		s.runtime.Mesh.Send(gateway.Identity, kind, payload)
	}
}

func (s *anchorSigner) handleOffer(from network.Identity, payload []byte) {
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

func (s *anchorSigner) countersignOffer(offer proof.SignedBidSet) error {
	round := setkey.GetRound(offer.Round)
	// GetEntry would fetch the entry of an old round from the disk or from peers.
	if triggered, _ := s.follower.GetTrigger(); round <= triggered.GetRound() {
		return errors.New("the round has been triggered")
	}
	if duration := s.write.GetDuration(); duration > maxWriteDuration && !s.runtime.Data.IsFull() {
		return fmt.Errorf("the last write has not finished for %s", duration)
	}
	marketID, _ := s.follower.GetChain().FindGatewayMarket(offer.Gateway)
	signingID, signingErr := s.findSigningID(marketID, offer.Round)
	entry, err := s.follower.GetEntry(round)
	if err := errors.Join(signingErr, err); err != nil {
		return err
	}
	s.signMutex.Lock()
	defer s.signMutex.Unlock()
	var signed anchor.Countersignature
	s.useTicker(func(chain *network.Chain, now trigger.Reading) {
		if signed, err = s.countersigner.Countersign(chain, entry.Epoch.Roster, signingID, offer, now); err == nil {
			_, upper, _ := s.ticker.BoundTrueTime(entry.Epoch.Roster, now)
			s.slack.Observe(chain.Genesis.GetTriggerTime(round).Sub(upper).Seconds())
		}
	})
	if err == nil {
		s.replicate(marketID, entry.Epoch.Roster, signed)
	}
	return err
}

// replicate sends the node's own countersignature to every registry node's store, this node's included.
func (s *anchorSigner) replicate(marketID network.Hash, roster *network.Roster, signed anchor.Countersignature) {
	s.replicator.startReplication(marketID, roster, signed)
	s.addRecord(anchorstore.Record{MarketID: marketID, Copy: anchor.Copy{Signer: s.runtime.Self, Countersignature: signed}})
}

func (s *anchorSigner) handleCopy(from network.Identity, payload []byte) {
	signed, err := anchor.ParseMessage[anchor.Countersignature](payload)
	marketID, isMarketKnown := s.follower.GetChain().FindGatewayMarket(signed.Offer.Gateway)
	if err == nil {
		// A liar could otherwise fill the store with a million keys for each round. The sender repeats a copy that is too early.
		_, err = s.findSigningID(marketID, signed.Offer.Round)
	}
	if round := setkey.GetRound(signed.Offer.Round); err == nil && isMarketKnown && s.runtime.Chain.Genesis.CheckRound(round) == nil && s.isRecent(round) {
		s.addRecord(anchorstore.Record{MarketID: marketID, Copy: anchor.Copy{Signer: from, Countersignature: signed}})
	}
}

// runDenier denies each triggered round that this process has not countersigned.
func (s *anchorSigner) runDenier(ctx context.Context, triggers <-chan struct{}) error {
	// The timeout covers a trigger that precedes the node's first clock samples.
	for wakeup.Wait(ctx, triggers, trigger.SampleInterval) {
		latest, _ := s.follower.GetTrigger()
		s.finishRounds(latest.GetRound())
	}
	return nil
}

func (s *anchorSigner) finishRounds(triggered network.Round) {
	s.signMutex.Lock()
	defer s.signMutex.Unlock()
	var denied map[network.Hash]roundset.Set
	s.useTicker(func(chain *network.Chain, now trigger.Reading) {
		denied = s.countersigner.FinishRounds(chain, triggered, now)
	})
	if finished := s.countersigner.GetFinishedRounds(); finished.Count() > 0 {
		s.store.SetFirstLiveRound(finished.First)
	}
	for marketID, rounds := range denied {
		s.denyRounds(marketID, rounds)
	}
}

func (s *anchorSigner) denyRounds(marketID network.Hash, rounds roundset.Set) {
	for _, span := range rounds {
		s.addRecord(anchorstore.Record{MarketID: marketID, Denied: span})
	}
}

func (s *anchorSigner) addRecord(record anchorstore.Record) {
	if s.store.Add(record) {
		s.announceRecords([]anchorstore.Record{record})
	} else {
		wakeup.Signal(s.syncDue)
	}
}

func (s *anchorSigner) runWriter(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-s.syncDue:
		}
		var records []anchorstore.Record
		err := s.write.RunWrite(func() (err error) {
			records, err = s.store.Sync()
			return err
		})
		if err != nil && ctx.Err() == nil { // The end of ctx fails a write that waits for space.
			return err
		}
		s.announceRecords(records)
	}
}

// announceRecords reports synced records to the nodes that wait for them.
func (s *anchorSigner) announceRecords(records []anchorstore.Record) {
	type marketRound struct {
		marketID network.Hash
		round    network.Round
	}
	copied := map[marketRound]bool{}
	for _, record := range records {
		switch {
		case record.IsDenial():
			// The gateways fetch the earlier rounds of a backlog.
			if denial, err := s.signDenial(record.MarketID, record.Denied.Last); err == nil {
				s.sendToGateways(record.MarketID, transport.KindDenial, anchor.EncodeMessage(denial))
			}
			continue
		case record.Copy.Signer == s.runtime.Self:
			s.replicator.recordHolder(s.runtime.Self, record.Copy.Countersignature)
		default:
			s.runtime.Mesh.Send(record.Copy.Signer, transport.KindCountersignatureSynced, anchor.EncodeMessage(record.Copy.Countersignature))
		}
		copied[marketRound{record.MarketID, record.Copy.Offer.Round}] = true
	}
	for key := range copied {
		s.announceAnchor(key.marketID, key.round)
	}
	s.synced.Notify()
}

// announceAnchor tells the market's gateways if the synced copies of round contain an anchor.
func (s *anchorSigner) announceAnchor(marketID network.Hash, round network.Round) {
	copies := s.store.ListRecentCopies(marketID, round)
	signingID, signingErr := s.findSigningID(marketID, round)
	entry, err := s.follower.GetEntry(setkey.GetRound(round))
	if err != nil || signingErr != nil || len(copies) < proof.GetAnchorThreshold(entry.Epoch.Roster) {
		return
	}
	collector := anchor.NewCollector(signingID, entry.Epoch.Roster)
	for _, copied := range copies {
		_ = collector.AddCountersignature(copied.Signer, copied.Countersignature) // An invalid signature counts as none.
	}
	if synced := collector.GetAnchor(); synced != nil {
		s.sendToGateways(marketID, transport.KindAnchorSynced, anchor.EncodeMessage(synced.BidSet))
	}
}
