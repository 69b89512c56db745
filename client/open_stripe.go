package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// maxStripeBids bounds what one gateway can make the client hold.
const maxStripeBids = 1 << 24

// maxTrustedStripeBids bounds the silence that a gateway can earn by sending bids.
const maxTrustedStripeBids = 100_000

// stripeResult is one complete stripe with a verified release and root.
type stripeResult struct {
	release network.Release
	root    proof.BidRoot
	// indexes[i] is the index of bids[i] in the round, and hashes[i] is its hash.
	indexes []uint64
	hashes  []network.Hash
	bids    []OpenedBid
	// whole is set if the stripe is the only one.
	whole *OpenedRound
}

// stripeReader receives a stripe's sealed bids before the trigger and their keys after it.
type stripeReader struct {
	stripeResult
	cancelStream context.CancelFunc

	// mutex guards the payloads and the fields below against work stealing, which writes none once isFinished is set.
	mutex sync.Mutex
	// sealed[i] is nil once bids[i] has been decrypted.
	sealed     []*bid.Sealed
	keyCount   int
	hasSummary bool
	isFinished bool
	// After the summary, other gateways have been asked for the keys from the position
	// unclaimedEnd on, and the bids from missingEnd on have been decrypted.
	unclaimedEnd, missingEnd int
}

// hasAllKeys requires the mutex.
func (r *stripeReader) hasAllKeys() bool { return r.hasSummary && r.keyCount >= r.missingEnd }

func (r *stripeReader) isComplete() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.hasAllKeys()
}

func (o *opening) readStripe(ctx context.Context, attempt *stripeAttempt) (*stripeResult, error) {
	var reader stripeReader
	// The summary is verified while the gateway still computes keys.
	var checks errgroup.Group
	err := o.receiveStripe(ctx, attempt, &reader, &checks)
	if err != nil {
		attempt.cancel()
	}
	if err = cmp.Or(err, checks.Wait()); err != nil {
		return nil, err
	}
	if err := o.openRemaining(ctx, &reader); err != nil {
		return nil, err
	}
	if !o.needsAssembly() {
		reader.whole, err = o.assembleRound([]*stripeResult{&reader.stripeResult})
	}
	return &reader.stripeResult, markInvalid(err)
}

// shareReader offers reader to work stealing until the returned function is called.
func (o *opening) shareReader(reader *stripeReader) (withdraw func()) {
	o.readersMutex.Lock()
	defer o.readersMutex.Unlock()
	o.readers = append(o.readers, reader)
	return func() {
		o.readersMutex.Lock()
		defer o.readersMutex.Unlock()
		o.readers = slices.DeleteFunc(o.readers, func(other *stripeReader) bool { return other == reader })
		reader.mutex.Lock()
		defer reader.mutex.Unlock()
		reader.isFinished = true
	}
}

// receiveStripe fills reader until it has the summary and all keys, and starts the summary's checks.
func (o *opening) receiveStripe(ctx context.Context, attempt *stripeAttempt, reader *stripeReader, checks *errgroup.Group) error {
	request, err := newAuthorizedRequest(o.exchange, attempt.gateway, &tuvalov1.StreamBidKeysRequest{Round: uint64(o.round), Stripe: uint32(attempt.stripe), StripeCount: uint32(len(o.planned))})
	if err != nil {
		return err
	}
	streamContext, cancelStream := context.WithCancel(ctx)
	defer cancelStream()
	stream, err := attempt.gateway.exchange.StreamBidKeys(streamContext, request)
	if err != nil {
		return err
	}
	defer closeStream(stream, cancelStream)
	reader.cancelStream = cancelStream
	defer o.shareReader(reader)()
	for !reader.isComplete() && stream.Receive() {
		message, now := stream.Msg(), time.Now()
		summary := message.GetSummary()
		if len(message.GetKeys()) > 0 || summary != nil {
			o.firstMessageAt.CompareAndSwap(nil, &now)
		}
		if o.firstMessageAt.Load() != nil && proto.Size(message) > 0 {
			attempt.lastMessageAt.Store(&now)
		}
		if err := reader.addMessage(message, o.round); err != nil {
			return markInvalid(err)
		}
		attempt.bidCount.Store(int64(min(len(reader.bids), maxTrustedStripeBids)))
		if summary != nil {
			o.summaryArrived.Notify()
			checks.Go(func() error {
				return errors.Join(o.exchange.client.verifyGatewayAnswer(ctx, attempt.gateway, reader.root.Gateway, reader.root.Verify), o.verifyRelease(reader.release))
			})
		}
		if prepare := o.earlyRoot.addProgress(attempt.stripe, reader); prepare != nil {
			checks.Go(func() error { prepare(); return nil })
		}
	}
	if !reader.isComplete() {
		return getStreamError(stream.Err())
	}
	return nil
}

func (r *stripeReader) addMessage(message *tuvalov1.StreamBidKeysResponse, round network.Round) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	sealedBids, summary := message.GetSealedBids(), message.GetSummary()
	switch {
	case len(sealedBids) != len(message.GetIndexes()):
		return fmt.Errorf("message has %d sealed bids and %d indexes", len(sealedBids), len(message.GetIndexes()))
	case len(r.bids)+len(sealedBids) > maxStripeBids:
		return fmt.Errorf("stripe has more than %d bids", maxStripeBids)
	case r.hasSummary && (len(sealedBids) > 0 || summary != nil):
		return errors.New("only keys may follow the summary")
	}
	r.indexes = append(r.indexes, message.GetIndexes()...)
	for _, data := range sealedBids {
		sealed, err := bid.Parse(data)
		if err != nil {
			return err
		}
		if sealed.Round != round {
			return fmt.Errorf("bid %s is for round %d, expected %d", sealed.ID, sealed.Round, round)
		}
		hash := sealed.ComputeHash()
		r.sealed, r.hashes, r.bids = append(r.sealed, sealed), append(r.hashes, hash), append(r.bids, OpenedBid{Trader: sealed.Trader, ID: sealed.ID, Hash: hash})
	}
	for key := range slices.Chunk(message.GetKeys(), len(bid.Key{})) {
		if len(key) != len(bid.Key{}) || r.keyCount == len(r.bids) {
			return fmt.Errorf("key %d has %d bytes, for a stripe of %d bids", r.keyCount, len(key), len(r.bids))
		}
		if sealed := r.sealed[r.keyCount]; sealed != nil {
			if payload, err := sealed.Decrypt(bid.Key(key)); err == nil {
				r.bids[r.keyCount].Payload, r.sealed[r.keyCount] = payload, nil
			}
		}
		r.keyCount++
	}
	if summary == nil {
		return nil
	}
	var reader convert.Reader
	r.release, r.root, r.hasSummary = reader.ReadRelease(summary.GetRelease()), reader.ReadBidRoot(summary.GetRoot()), true
	r.unclaimedEnd, r.missingEnd = len(r.bids), len(r.bids)
	switch {
	case reader.Err != nil:
		return reader.Err
	case summary.GetStripeBidCount() != uint64(len(r.bids)):
		return fmt.Errorf("stripe has %d bids, but its summary says %d", len(r.bids), summary.GetStripeBidCount())
	case r.root.Round != round:
		return fmt.Errorf("root is for round %d, expected %d", r.root.Round, round)
	}
	return nil
}

// openRemaining opens the bids that their keys did not decrypt with the verified
// round key, so no gateway can make a bid invalid.
func (o *opening) openRemaining(ctx context.Context, reader *stripeReader) error {
	remaining := slices.DeleteFunc(slices.Clone(reader.sealed), func(sealed *bid.Sealed) bool { return sealed == nil })
	if len(remaining) == 0 {
		return ctx.Err()
	}
	opener, err := bid.NewOpener(bid.NewTarget(o.exchange.client.GetChain().ID, o.entry.Epoch, o.round), reader.release.Key)
	if err != nil {
		return err
	}
	keys, err := opener.DeriveFinalKeys(remaining)
	if err != nil {
		return markInvalid(err)
	}
	for position, sealed := range reader.sealed {
		if sealed != nil {
			payload, err := sealed.Decrypt(keys[0])
			reader.bids[position].Invalid, reader.bids[position].Payload, keys = err != nil, payload, keys[1:]
		}
	}
	return nil
}

// verifyRelease does the pairings once per round, not once per stripe.
func (o *opening) verifyRelease(release network.Release) error {
	o.releaseMutex.Lock()
	defer o.releaseMutex.Unlock()
	if o.release != nil && *o.release == release {
		return nil
	}
	err := o.exchange.client.verifyRelease(o.entry, o.round, &release)
	if err == nil {
		o.release = &release
	}
	return err
}
