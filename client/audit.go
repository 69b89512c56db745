package client

import (
	"context"
	"io"
	"math"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/compute/keypool"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// failedOpenerSuspension is long, because each timeout holds up the batches that follow in the export.
const failedOpenerSuspension = time.Minute

// AuditRound is proof.AuditMarketRound with the pairings at Options.Openers. It verifies their
// results, so its own is the same. Without an opener that works, it computes them itself.
func (e *Exchange) AuditRound(ctx context.Context, chain *network.Chain, input io.Reader, visit func(proof.AuditedBid) error) (*proof.Audit, error) {
	ctx, cancel := e.client.bindContext(ctx)
	defer cancel()
	return proof.AuditMarketRoundWith(ctx, chain, input, newAuditor(e).openBatch, visit)
}

// AuditAuction is AuditRound for the export of an auction.
func (e *Exchange) AuditAuction(ctx context.Context, chain *network.Chain, input io.Reader, visit func(proof.AuditedBid) error) (*proof.AuctionAudit, error) {
	ctx, cancel := e.client.bindContext(ctx)
	defer cancel()
	return proof.AuditAuctionWith(ctx, chain, input, newAuditor(e).openBatch, visit)
}

// auditor divides the batches of one audit between the openers. Each batch has its own check, so an audit holds few in memory.
type auditor struct {
	exchange *Exchange
	// batchCounts has each opener's number of unfinished batches.
	batchCounts []atomic.Int64
}

func newAuditor(e *Exchange) *auditor {
	return &auditor{exchange: e, batchCounts: make([]atomic.Int64, len(e.openers))}
}

// chooseOpener returns the index of the available opener with the fewest batches.
func (a *auditor) chooseOpener() (chosen int, found bool) {
	fewest := int64(math.MaxInt64)
	for index, opener := range a.exchange.openers {
		isAvailable := a.exchange.workers.getRemoteRecord(opener).keyProfiles.replayed.IsAvailable(time.Now())
		if count := a.batchCounts[index].Load(); isAvailable && count < fewest {
			chosen, fewest, found = index, count, true
		}
	}
	return chosen, found
}

func (a *auditor) openBatch(ctx context.Context, batch proof.AuditBatch) ([]bid.Result, error) {
	for ctx.Err() == nil {
		index, found := a.chooseOpener()
		if !found || len(batch.Bids) <= minLocalKeys {
			return batch.OpenLocally()
		}
		opener := a.exchange.openers[index]
		a.batchCounts[index].Add(1)
		keys, err := a.deriveKeys(ctx, opener, batch)
		a.batchCounts[index].Add(-1)
		if err == nil {
			results := make([]bid.Result, len(keys))
			for offset, key := range keys {
				payload, err := batch.Bids[offset].Decrypt(key)
				results[offset] = bid.Result{Invalid: err != nil, Payload: payload}
			}
			return results, nil
		}
		if record := a.exchange.workers.getRemoteRecord(opener); ctx.Err() == nil {
			record.keyProfiles.replayed.Suspend(time.Now().Add(failedOpenerSuspension))
			a.exchange.handleWorkerError(record, err, true)
		}
	}
	return nil, context.Cause(ctx)
}

// deriveKeys returns the verified key of each bid.
func (a *auditor) deriveKeys(ctx context.Context, opener *endpoint, batch proof.AuditBatch) ([]bid.Key, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var points, encapsulations []byte
	for _, sealed := range batch.Bids {
		points, encapsulations = append(points, sealed.Point[:]...), keypool.AppendEncapsulation(encapsulations, sealed.Trader, sealed.Point)
	}
	verifier, priority := a.exchange.keyPool.NewVerifier(batch.Target), keypool.NewPriority(batch.Target.Round, false, len(batch.Bids), time.Now())
	verifier.AddEncapsulations(ctx, priority, encapsulations, nil)
	verifier.StartPairings(ctx, priority, batch.Opener)
	requestContext, cancelRequest := context.WithTimeout(ctx, attemptTimeout)
	defer cancelRequest()
	request := &tuvalov1.ComputePairingValuesRequest{Round: encodeOpenerRound(&batch.Target, batch.RoundKey[:]), Points: points}
	response, err := opener.opener.ComputePairingValues(requestContext, connect.NewRequest(request))
	if err != nil {
		return nil, err
	}
	record := a.exchange.workers.getRemoteRecord(opener)
	if err := record.checkAnswer(response.Msg.GetValues(), len(batch.Bids)); err != nil {
		return nil, err
	}
	record.valueCount.Add(uint64(len(batch.Bids)))
	keys := make([]bid.Key, len(batch.Bids))
	err = verifier.DeriveKeys(0, response.Msg.GetValues(), 0, func(position int, key bid.Key) bool {
		keys[position] = key
		_, err := batch.Bids[position].Decrypt(key)
		return err == nil
	})
	if err != nil {
		return nil, err
	}
	corrections, err := verifier.Verify(ctx, priority)
	wrongCount := 0
	for _, correction := range corrections {
		if keys[correction.Position] = correction.Key; correction.Worker != keypool.NoWorker {
			wrongCount++
		}
	}
	if wrongCount > 0 {
		a.exchange.handleWrongValues(record, batch.Target.Round, wrongCount)
	}
	return keys, err
}
