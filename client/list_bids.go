package client

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/time/rate"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// A list without a PageTimeout warns of a page that is overdue by pageWarningDelay, which outlasts an election.
const (
	pageWarningDelay    = 3 * time.Second
	pageWarningInterval = time.Minute
)

// ErrAuctionNotListed is the reason of a *ListGapError for an auction whose bids an earlier version of the gateway has omitted.
var ErrAuctionNotListed = errors.New("the gateway cannot list an auction's bids until it is upgraded")

// ListGapError reports rounds whose bids a list may lack. The list goes on after it.
type ListGapError struct {
	FirstRound, LastRound network.Round
	// Reason is ErrExpired, ErrIncomplete or ErrAuctionNotListed. The bids that are left of an incomplete round are listed.
	Reason error
	// AuctionNumber is set if the gap is one closing round of that auction, and not the round's own bids.
	AuctionNumber uint64
}

func (e *ListGapError) Error() string {
	if e.AuctionNumber > 0 {
		return fmt.Sprintf("the list may lack bids of closing round %d of auction number %d: %v", e.FirstRound, e.AuctionNumber, e.Reason)
	}
	return fmt.Sprintf("the list may lack bids of rounds %d to %d: %v", e.FirstRound, e.LastRound, e.Reason)
}
func (e *ListGapError) Unwrap() error { return e.Reason }

// ListOptions configures ListBids.
type ListOptions struct {
	FirstRound network.Round
	// Follow yields each round's bids once that round has closed, without an end. Otherwise the list includes the open rounds.
	Follow bool
	// PageTimeout, if positive, ends the list when no gateway has returned its next page for that long.
	// Otherwise the list waits, and reports the cause to Options.Logger once a minute.
	PageTimeout time.Duration
}

// listCursor is an index in the order of a round.
type listCursor struct {
	round network.Round
	index uint64
}

type bidPage struct {
	gaps     []*ListGapError
	receipts []*proof.Receipt
	next     listCursor
	isLast   bool
	// includesAuctions is false for a gateway that cannot list them.
	includesAuctions bool
}

// ListBids yields the verified receipt of each bid of trader, by round and then in the round's order. It has every bid
// that was acknowledged before the call, or yields a *ListGapError for its round. Any other error ends it.
// The bids of an auction follow those of their closing round. Their receipts have an AuctionIdentity, and the auction's number as their Epoch.
func (c *Client) ListBids(ctx context.Context, trader ed25519.PrivateKey, options ListOptions) iter.Seq2[*proof.Receipt, error] {
	return func(yield func(*proof.Receipt, error) bool) {
		page, err := bidPage{next: listCursor{round: options.FirstRound}}, errors.Join(checkKey(trader), c.genesis.CheckRound(options.FirstRound))
		for err == nil && !page.isLast {
			page, err = c.fetchBidPage(ctx, trader, page.next, options)
			for _, gap := range page.gaps {
				if !yield(nil, gap) {
					return
				}
			}
			for _, receipt := range page.receipts {
				if !yield(receipt, nil) {
					return
				}
			}
		}
		if err != nil {
			yield(nil, err)
		}
	}
}

func (c *Client) fetchBidPage(ctx context.Context, trader ed25519.PrivateKey, start listCursor, options ListOptions) (bidPage, error) {
	if options.PageTimeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, options.PageTimeout)
		defer cancel()
	}
	identity := network.GetIdentity(trader)
	signature := network.Sign(trader, bid.ComputeListDigest(c.GetChain().MarketID, identity, start.round, start.index))
	request := &tuvalov1.ListBidsRequest{
		Trader: identity[:], FirstRound: uint64(start.round), FirstIndex: start.index, Signature: signature[:], WaitForClose: options.Follow,
		IncludeAuctions: true,
	}
	// A page may wait for its turn at a gateway, and a hedge would take another gateway's.
	plan := callPlan{listNodes: c.bulkNodes.listGateways, extraDelay: maxHedgeWait / 2}
	if options.Follow {
		plan.dueAt = c.genesis.GetTriggerTime(start.round)
	}
	startedAt, warnings := time.Now(), rate.Sometimes{Interval: pageWarningInterval}
	page, err := callNodes(ctx, c, plan, func(ctx context.Context, gateway *endpoint) (page bidPage, _ error) {
		response, err := gateway.bids.ListBids(ctx, connect.NewRequest(request))
		if err == nil {
			page, err = c.verifyBidPage(ctx, gateway, request, response.Msg)
		}
		isOverdue := min(time.Since(startedAt), time.Since(plan.dueAt)) > pageWarningDelay
		if err != nil && isOverdue && options.PageTimeout <= 0 && !errors.Is(ctx.Err(), context.Canceled) {
			warnings.Do(func() {
				cmp.Or(c.options.Logger, slog.Default()).Warn("still waiting for the list of bids",
					"round", start.round, "gateway", gateway.member.Name, "error", err)
			})
		}
		return page, err
	})
	if err == nil && !page.includesAuctions {
		err = c.addUnlistedAuctions(ctx, start.round, &page)
	}
	if err != nil {
		return bidPage{}, fmt.Errorf("list the bids from round %d: %w", start.round, err)
	}
	return page, nil
}

// addUnlistedAuctions adds a gap for each closing round that page, which starts in firstRound, has passed.
func (c *Client) addUnlistedAuctions(ctx context.Context, firstRound network.Round, page *bidPage) error {
	auctions, err := c.ListAuctions(ctx, false)
	for _, listed := range auctions {
		for _, round := range listed.ClosingRounds {
			if round >= firstRound && (round < page.next.round || page.isLast) {
				page.gaps = append(page.gaps, &ListGapError{round, round, ErrAuctionNotListed, listed.Number})
			}
		}
	}
	return err
}

func (c *Client) verifyBidPage(ctx context.Context, gateway *endpoint, request *tuvalov1.ListBidsRequest, response *tuvalov1.ListBidsResponse) (bidPage, error) {
	round := network.Round(request.GetFirstRound())
	page := bidPage{
		next:   listCursor{network.Round(response.GetNextRound()), response.GetNextIndex()},
		isLast: response.GetIsLastPage() && !request.GetWaitForClose(), includesAuctions: response.GetIncludesAuctions(),
	}
	if !page.isLast && (page.next.round < round || (page.next.round == round && page.next.index <= request.GetFirstIndex())) {
		return bidPage{}, markInvalid(errors.New("the next page does not start after this one"))
	}
	if expired := network.Round(response.GetExpiredRound()); expired >= round {
		page.gaps = append(page.gaps, &ListGapError{round, expired, ErrExpired, 0})
	}
	for _, marked := range response.GetIncompleteRounds() {
		page.gaps = append(page.gaps, &ListGapError{network.Round(marked.GetFirstRound()), network.Round(marked.GetLastRound()), ErrIncomplete, 0})
	}
	for _, gap := range response.GetAuctionGaps() {
		closingRound, reason := network.Round(gap.GetClosingRound()), ErrIncomplete
		if gap.GetIsExpired() {
			reason = ErrExpired
		}
		page.gaps = append(page.gaps, &ListGapError{closingRound, closingRound, reason, gap.GetAuctionNumber()})
	}
	var verifier proof.ReceiptVerifier
	auctionIndexes := response.GetAuctionReceiptIndexes()
	for index, message := range response.GetReceipts() {
		var err error
		scope := c.selectRounds()
		if len(auctionIndexes) > 0 && int(auctionIndexes[0]) == index {
			if scope, err = c.fetchAuctionScope(ctx, message.GetEpoch()); err != nil {
				return bidPage{}, err
			}
			auctionIndexes = auctionIndexes[1:]
		}
		id := convert.ReadFixed[bid.ID](new(convert.Reader), "bid_id", message.GetBidId()) // verifyReceipt reports a malformed one.
		receipt, err := scope.verifyReceipt(ctx, gateway, &verifier, message, network.Identity(request.GetTrader()), id)
		if err != nil {
			return bidPage{}, err
		} else if receipt.Round < round || receipt.Round > page.next.round {
			return bidPage{}, markInvalid(fmt.Errorf("receipt of round %d, expected %d to %d", receipt.Round, round, page.next.round))
		}
		round, page.receipts = receipt.Round, append(page.receipts, receipt)
	}
	return page, nil
}
