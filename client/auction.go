package client

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/auction"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

const (
	// Within closingLead of the earliest possible cutoff of a known close, a bid is sealed only to a version that is at most maxAuctionAge old.
	// Otherwise it could miss that close although the auction has been postponed.
	closingLead   = 10 * time.Second
	maxAuctionAge = 500 * time.Millisecond
)

// Auction is one verified version of an auction. Its terms and its identity are those of every version, so a trader who has accepted
// them can seal with it for as long as the auction takes bids. It is immutable, and its JSON is evidence for proof.VerifyEvidence.
type Auction struct {
	*proof.Auction
	// IncompleteClosingRounds is as in a ListedAuction.
	IncompleteClosingRounds []network.Round `json:"-"`
	// IsUndecided is the gateway's word that an earlier command may still change the auction, even after its
	// last round. It is decided once a threshold of the keypers and a registry leader are up. Only GetAuction sets it.
	IsUndecided bool `json:"-"`
	// IsKeyLost is as in a ListedAuction.
	IsKeyLost bool `json:"-"`

	client *Client
}

// ListedAuction is a gateway's word about an auction.
type ListedAuction struct {
	proof.AuctionSummary
	// IsHalted means that the auction takes no bids, also if it is locked.
	IsHalted bool `json:"halted,omitzero"`
	// IncompleteClosingRounds may lack acknowledged bids, because the gateways were recovered. A trader should submit its bids again.
	IncompleteClosingRounds []network.Round `json:"incomplete_closing_rounds,omitempty"`
	// IsKeyLost means that the auction takes no bids, and that a wait for it fails with ErrAuctionKeyLost.
	IsKeyLost bool `json:"key_lost,omitzero"`
}

func readIncompleteRounds(summary *tuvalov1.AuctionSummary) []network.Round {
	return convert.Map(summary.GetIncompleteClosingRounds(), func(round uint64) network.Round { return network.Round(round) })
}

func (a *Auction) getScope() bidScope { return bidScope{a.client, a.Auction} }

// auctionCache holds the newest known version of each auction.
type auctionCache struct {
	mutex    sync.Mutex
	auctions map[uint64]cachedAuction
	// queries are those that bids need, by the auction's number.
	queries map[uint64]*sharedQuery[*Auction]
	// cutoffMargin is the time.Duration of the last answer.
	cutoffMargin atomic.Int64
}

type cachedAuction struct {
	*Auction
	fetchedAt time.Time
}

// getAuction returns nil for an unknown number.
func (c *auctionCache) getAuction(number uint64) (_ *Auction, age time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.auctions[number].Auction, time.Since(c.auctions[number].fetchedAt)
}

func (c *auctionCache) getQuery(number uint64) *sharedQuery[*Auction] {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.queries == nil || len(c.queries) > auction.MaxPendingCount {
		c.queries = map[uint64]*sharedQuery[*Auction]{}
	}
	if c.queries[number] == nil {
		c.queries[number] = new(sharedQuery[*Auction])
	}
	return c.queries[number]
}

// addAuction refuses a history that is shorter than a known one.
func (c *auctionCache) addAuction(added *Auction, known *Auction) error {
	if known != nil && (added.Identity != known.Identity || len(added.Records) < len(known.Records)) {
		return fmt.Errorf("the records of auction %q do not continue its version %d", known.Name, known.Version)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.auctions == nil || len(c.auctions) > auction.MaxPendingCount {
		c.auctions = map[uint64]cachedAuction{}
	}
	if cached := c.auctions[added.Number]; cached.Auction == nil || len(cached.Records) <= len(added.Records) {
		c.auctions[added.Number] = cachedAuction{added, time.Now()}
	}
	return nil
}

// GetAuction returns the current version of the market's auction with name, or ErrUnknownAuction.
func (c *Client) GetAuction(ctx context.Context, name string) (*Auction, error) {
	request, waits := &tuvalov1.GetAuctionRequest{Name: name}, &c.auctionWaits
	if waits.queries.Acquire(ctx, 1) != nil {
		return nil, fmt.Errorf("get auction %.80q: %w", name, context.Cause(ctx))
	}
	found, err := c.fetchAuction(ctx, callPlan{endsIfUnavailable: true}, request, nil)
	waits.queries.Release(1)
	// Gateways without a leader refuse only pending auctions. Such queries take turns, apart from new ones, so that they block no other.
	for isUnanswered := connect.CodeOf(err) == connect.CodeUnavailable && !errors.Is(err, context.Cause(ctx)); isUnanswered; {
		if waits.retries.Acquire(ctx, 1) != nil {
			return nil, explainTimeout(ctx, err)
		}
		turnContext, cancel := context.WithTimeout(ctx, attemptTimeout)
		found, err = c.fetchAuction(turnContext, callPlan{}, request, nil)
		isUnanswered = err != nil && isExpired(turnContext) && !isExpired(ctx)
		cancel()
		waits.retries.Release(1)
	}
	return found, err
}

// fetchAuction accepts only a continuation of known, which may be nil.
func (c *Client) fetchAuction(ctx context.Context, plan callPlan, request *tuvalov1.GetAuctionRequest, known *Auction) (*Auction, error) {
	plan.listNodes = c.nodes.listGateways
	found, err := callNodes(ctx, c, plan, func(ctx context.Context, gateway *endpoint) (*Auction, error) {
		response, err := gateway.auctions.GetAuction(ctx, connect.NewRequest(request))
		if err != nil {
			return nil, err
		}
		c.auctions.cutoffMargin.Store(int64(time.Duration(response.Msg.GetCutoffMarginMs()) * time.Millisecond))
		found, err := c.verifyAuction(ctx, gateway, request.GetName(), response.Msg, known)
		if err == nil && found.IsPending() && found.Version <= request.GetKnownVersion() {
			return nil, markInvalid(fmt.Errorf("the answer has version %d, expected a later one", found.Version))
		}
		return found, err
	})
	if connect.CodeOf(err) == connect.CodeNotFound {
		return nil, fmt.Errorf("%w: market %q has none with the name %.80q", ErrUnknownAuction, c.GetChain().GetMarketName(), request.GetName())
	} else if err != nil {
		return nil, fmt.Errorf("get auction %.80q: %w", request.GetName(), markKeyLost(err))
	}
	return found, nil
}

func (c *Client) verifyAuction(ctx context.Context, gateway *endpoint, name string, answer *tuvalov1.GetAuctionResponse, known *Auction) (*Auction, error) {
	found := &Auction{IncompleteClosingRounds: readIncompleteRounds(answer.GetAuction()), IsUndecided: answer.GetUndecided(), client: c}
	found.IsKeyLost = answer.GetAuction().GetKeyLost()
	err := c.verifyAnswer(ctx, gateway, func(chain *network.Chain) (err error) {
		// Each bid of a halted or closed auction fetches the same records.
		if known != nil && slices.EqualFunc(known.Records, answer.GetExcerpts(), func(a proof.HexBytes, b []byte) bool { return bytes.Equal(a, b) }) {
			found.Auction = known.Auction
		} else if found.Auction, err = proof.VerifyAuction(chain, name, answer.GetExcerpts()); err != nil {
			return err
		}
		return c.auctions.addAuction(found, known)
	})
	if err != nil {
		return nil, err
	}
	return found, nil
}

// FindAuction is GetAuction for the number that the bids and receipts of an auction have as their epoch.
func (c *Client) FindAuction(ctx context.Context, number uint64) (*Auction, error) {
	page, err := c.fetchAuctionPage(ctx, &tuvalov1.ListAuctionsRequest{AfterNumber: max(number, 1) - 1})
	if err != nil {
		return nil, err
	} else if len(page) == 0 || page[0].Number != number {
		return nil, fmt.Errorf("%w: market %q has none with the number %d", ErrUnknownAuction, c.GetChain().GetMarketName(), number)
	}
	found, err := c.fetchAuction(ctx, callPlan{}, &tuvalov1.GetAuctionRequest{Name: page[0].Name, SkipUndecidedCheck: true}, nil)
	if err == nil && found.Number != number {
		return nil, markInvalid(fmt.Errorf("auction %q is listed with the number %d, but has %d", found.Name, number, found.Number))
	}
	return found, err
}

// ListAuctions returns the market's auctions in the order of their creation, or only those that are neither locked nor cancelled.
// Unlike the result of GetAuction, the list is only a gateway's word.
func (c *Client) ListAuctions(ctx context.Context, isOnlyPending bool) ([]ListedAuction, error) {
	return c.ListAuctionsAfter(ctx, 0, isOnlyPending)
}

// ListAuctionsAfter is ListAuctions for those whose number is above number.
func (c *Client) ListAuctionsAfter(ctx context.Context, number uint64, isOnlyPending bool) (listed []ListedAuction, _ error) {
	for request := (&tuvalov1.ListAuctionsRequest{AfterNumber: number, OnlyPending: isOnlyPending}); ; {
		page, err := c.fetchAuctionPage(ctx, request)
		if err != nil {
			return nil, err
		} else if len(page) == 0 {
			return listed, nil
		}
		listed, request.AfterNumber = append(listed, page...), page[len(page)-1].Number
	}
}

// HasUndecidedAuctions is Auction.IsUndecided for any auction of the market, also for one whose creation is undecided.
// If it is false, each later list shows the outcome of every command whose last round had passed before the call.
func (c *Client) HasUndecidedAuctions(ctx context.Context) (bool, error) {
	request := &tuvalov1.ListAuctionsRequest{AfterNumber: auction.MaxAuctionCount, CheckUndecided: true}
	isUndecided, err := callNodes(ctx, c, callPlan{listNodes: c.nodes.listGateways}, func(ctx context.Context, gateway *endpoint) (bool, error) {
		response, err := gateway.auctions.ListAuctions(ctx, connect.NewRequest(request))
		return err == nil && response.Msg.GetUndecided(), err
	})
	if err != nil {
		return false, fmt.Errorf("list auctions: %w", err)
	}
	return isUndecided, nil
}

func (c *Client) fetchAuctionPage(ctx context.Context, request *tuvalov1.ListAuctionsRequest) ([]ListedAuction, error) {
	page, err := callNodes(ctx, c, callPlan{listNodes: c.nodes.listGateways}, func(ctx context.Context, gateway *endpoint) ([]ListedAuction, error) {
		response, err := gateway.auctions.ListAuctions(ctx, connect.NewRequest(request))
		if err != nil {
			return nil, err
		}
		var reader convert.Reader
		page := convert.Map(response.Msg.GetAuctions(), func(summary *tuvalov1.AuctionSummary) ListedAuction {
			return ListedAuction{reader.ReadAuctionSummary(summary), summary.GetHalted(), readIncompleteRounds(summary), summary.GetKeyLost()}
		})
		previous := request.GetAfterNumber()
		for _, summary := range page {
			if summary.Number <= previous || summary.Number > auction.MaxAuctionCount || len(summary.ClosingRounds) == 0 {
				return nil, markInvalid(fmt.Errorf("auction %d follows auction %d, or has no closing round", summary.Number, previous))
			}
			previous = summary.Number
		}
		return page, markInvalid(reader.Err)
	})
	if err != nil {
		return nil, fmt.Errorf("list auctions: %w", err)
	}
	return page, nil
}

// WaitChange returns the next version of the auction, or its lock. It returns a locked or cancelled auction at once.
// A client's first 8 concurrent waits see a change at once. The others share a query, and see it about a second later.
func (a *Auction) WaitChange(ctx context.Context) (*Auction, error) {
	if !a.IsPending() {
		return a, nil
	}
	if !a.IsKeyLost {
		defer a.waitPollable(ctx)()
	}
	// The verified history shows that the auction exists, so no subset of the gateways may deny it.
	plan := callPlan{dueAt: a.client.genesis.GetTriggerTime(a.ChangeDeadline), refusalCount: math.MaxInt}
	return a.client.fetchAuction(ctx, plan, &tuvalov1.GetAuctionRequest{Name: a.Name, KnownVersion: a.Version}, a)
}

// WaitLock waits until the auction can no longer change, which is ten seconds before it opens. It fails with ErrAuctionCancelled if it never will.
func (a *Auction) WaitLock(ctx context.Context) (_ *Auction, err error) {
	for err == nil && a.IsPending() {
		a, err = a.WaitChange(ctx)
	}
	if err != nil {
		return nil, err
	} else if a.Status == proof.AuctionCancelled {
		return nil, fmt.Errorf("%w: the key of %q is never released, so its bids do not open", ErrAuctionCancelled, a.Name)
	}
	return a, nil
}

// WaitProof is WaitLock, but also waits for the proof of the opening, which the result has.
func (a *Auction) WaitProof(ctx context.Context) (*Auction, error) {
	locked, err := a.WaitLock(ctx)
	if err != nil || locked.Proof != nil {
		return locked, err
	}
	c, request := a.client, &tuvalov1.GetAuctionProofRequest{LockNumber: locked.LockNumber}
	plan := callPlan{listNodes: c.bulkNodes.listGateways, dueAt: c.genesis.GetTriggerTime(locked.OpeningRound), refusalCount: math.MaxInt}
	opened, err := callNodes(ctx, c, plan, func(ctx context.Context, gateway *endpoint) (opened *proof.Auction, err error) {
		response, err := gateway.auctionProofs.GetAuctionProof(ctx, connect.NewRequest(request))
		if err != nil {
			return nil, err
		}
		var reader convert.Reader
		read := reader.ReadProof(response.Msg.GetProof())
		added := proof.AuctionProof{Sharing: reader.ReadEpoch(response.Msg.GetSharing()), Release: read.Release, Attestations: read.Attestations}
		if reader.Err != nil {
			return nil, markInvalid(reader.Err)
		}
		opened, err = locked.AddProof(c.GetChain(), added)
		return opened, markInvalid(err)
	})
	if err != nil {
		return nil, fmt.Errorf("get the proof of auction %q: %w", a.Name, markKeyLost(err))
	}
	return &Auction{Auction: opened, IncompleteClosingRounds: locked.IncompleteClosingRounds, client: c}, nil
}

// WaitRelease is WaitLock, but returns the auction's verified key and signature. Unlike WaitProof, it does not need the default market.
func (a *Auction) WaitRelease(ctx context.Context) (network.Release, error) {
	locked, err := a.WaitLock(ctx)
	if err != nil {
		return network.Release{}, err
	}
	c, request := a.client, &tuvalov1.GetAuctionProofRequest{LockNumber: locked.LockNumber, OnlyRelease: true}
	plan := callPlan{listNodes: c.nodes.listGateways, dueAt: c.genesis.GetTriggerTime(locked.OpeningRound), refusalCount: math.MaxInt}
	release, err := callNodes(ctx, c, plan, func(ctx context.Context, gateway *endpoint) (network.Release, error) {
		response, err := gateway.auctionProofs.GetAuctionProof(ctx, connect.NewRequest(request))
		if err != nil {
			return network.Release{}, err
		}
		release, err := decodeAnswer((*convert.Reader).ReadRelease, response.Msg.GetProof().GetRelease())
		if err != nil {
			return release, err
		}
		return release, markInvalid(locked.VerifyRelease(c.GetChain().ID, &release))
	})
	if err != nil {
		return release, fmt.Errorf("get the release of auction %q: %w", a.Name, markKeyLost(err))
	}
	return release, nil
}

// FindClosingRound returns the closing round for a new bid. It asks a gateway if the newest known version is about to close,
// and at each call if that version is halted or past its cutoff. Concurrent calls share their queries.
// It fails with a *RefusalError if the auction is halted or cancelled. The round has passed if the auction has closed.
func (a *Auction) FindClosingRound(ctx context.Context) (_ network.Round, err error) {
	current, isUsable := a.findUsableVersion()
	if !isUsable {
		// Only a query that has started after this call can justify a refusal.
		current, err = a.client.auctions.getQuery(a.Number).fetchResult(ctx, time.Now(), a.findUsableVersion, func(ctx context.Context) (*Auction, error) {
			known, _ := a.findUsableVersion()
			return a.client.fetchAuction(ctx, callPlan{}, &tuvalov1.GetAuctionRequest{Name: a.Name, SkipUndecidedCheck: true}, known)
		})
		if err != nil {
			return 0, err
		}
	}
	switch {
	case current.Status == proof.AuctionLocked && current.IsHalted():
		return 0, &RefusalError{Reason: ErrAuctionHalted, Message: fmt.Sprintf("%q takes no more bids, because it was not resumed before its lock", a.Name)}
	case current.IsHalted():
		return 0, &RefusalError{Reason: ErrAuctionHalted, Message: fmt.Sprintf("%q takes no bid until it is resumed", a.Name)}
	case current.Status == proof.AuctionCancelled:
		return 0, &RefusalError{Reason: ErrAuctionCancelled, Message: fmt.Sprintf("%q takes no bid", a.Name)}
	}
	return current.GetClosingRound(), nil
}

// findUsableVersion returns the newest known version, and whether a bid can be sealed to it without a query.
func (a *Auction) findUsableVersion() (*Auction, bool) {
	current, age := a.client.auctions.getAuction(a.Number)
	if current == nil || current.Identity != a.Identity {
		return a, false
	}
	return current, !current.isStale(age)
}

// isStale reports whether a bid needs a later answer than this version, which was received age ago.
func (a *Auction) isStale(age time.Duration) bool {
	c := a.client
	untilDue := c.triggers.estimateTimeUntilDue(c.genesis, a.GetClosingRound())
	switch {
	case !a.IsPending():
		return false
	case a.IsHalted() || untilDue <= max(time.Duration(c.auctions.cutoffMargin.Load()), c.triggers.sendMargin):
		return true // The bid would be refused, although a resumption or a postponement may have been acknowledged since.
	}
	// The margin may have been raised since the last answer.
	return age > maxAuctionAge && untilDue < max(network.MaxCutoffMargin, c.triggers.sendMargin)+closingLead
}

// Seal is Client.Seal for the auction's current closing round. Pass the result to Client.Submit. The bid stays valid through every postponement.
func (a *Auction) Seal(ctx context.Context, trader ed25519.PrivateKey, payload []byte) (*bid.Sealed, error) {
	closingRound, err := a.FindClosingRound(ctx)
	if err != nil {
		return nil, err
	}
	return a.SealToRound(ctx, trader, closingRound, payload)
}

// SealToRound is Seal for a result of FindClosingRound.
func (a *Auction) SealToRound(ctx context.Context, trader ed25519.PrivateKey, closingRound network.Round, payload []byte) (*bid.Sealed, error) {
	return a.getScope().sealPayload(ctx, trader, closingRound, payload)
}

// LookupBid is that of Client, among the auction's bids.
func (a *Auction) LookupBid(ctx context.Context, trader ed25519.PrivateKey, id bid.ID) (Lookup, error) {
	return a.getScope().lookUpBid(ctx, trader, id)
}

// CheckInclusion is that of Client, for the bids that name closingRound.
func (a *Auction) CheckInclusion(ctx context.Context, closingRound network.Round, bidHash network.Hash) (included bool, _ *proof.Inclusion, _ error) {
	// The schedule does not reach a distant closing round yet, and is polled for.
	wakeup.Sleep(ctx, a.client.measureTimeUntilDue(ctx, closingRound)-watchHorizon)
	return a.getScope().checkInclusion(ctx, closingRound, bidHash)
}

// convertMissingAuction turns the failure to find a bid's auction into an error of Submit.
func convertMissingAuction(ctx context.Context, err error) error {
	if errors.Is(err, ErrUnknownAuction) && ctx.Err() == nil {
		return &RefusalError{Reason: ErrUnknownAuction, Message: "the bid's auction is not one of this market; it was not sent"}
	}
	return fmt.Errorf("%w: %w", ErrNotSent, hideOtherOutcome(ctx, err))
}
