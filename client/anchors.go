package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/anchor"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

const (
	// witnessTimeout is how long a silent registry node, or another gateway, can delay the answer about an unanchored round.
	witnessTimeout          = time.Second
	maxCountersignatureSize = 4 << 10
	// registryRoundCount is the number of recent rounds whose countersignatures the registry nodes keep.
	registryRoundCount = 4096
	maxAnchorQueries   = 32
)

// FetchAnchor assembles the anchor of a closed round from the registry nodes, without the gateways, which
// could withhold it. It returns nil if too few nodes answer with one. They keep about the last 4,096 rounds.
func (c *Client) FetchAnchor(ctx context.Context, round network.Round) (*proof.Anchor, error) {
	entry, err := c.GetScheduleEntry(ctx, round)
	if err != nil {
		return nil, err
	}
	return c.collectAnchor(ctx, entry, round)
}

func (c *Client) collectAnchor(ctx context.Context, entry *network.ScheduleEntry, round network.Round) (*proof.Anchor, error) {
	signed, err := c.collectCountersignatures(ctx, entry, round)
	if err != nil || signed == nil || len(signed.Signatures) < proof.GetAnchorThreshold(entry.Epoch.Roster) {
		return nil, err
	}
	return signed, nil
}

// addWithheldAnchors asks the registry about each recent round whose proof has no anchor. Silent
// registry nodes delay the call by at most twice witnessTimeout, whatever the number of proofs.
func (c *Client) addWithheldAnchors(ctx context.Context, entry *network.ScheduleEntry, proofs []VerifiedProof) error {
	now := time.Now()
	looksOld := func(target VerifiedProof) bool {
		return target.Proof.Anchor == nil && target.Proof.Release.Round+registryRoundCount < c.genesis.GetDueRound(now)
	}
	if !c.triggers.latest.Load().isCurrent() && slices.ContainsFunc(proofs, looksOld) {
		clockContext, cancel := context.WithTimeout(ctx, firstProgressTimeout)
		_, _ = c.fetchProgress(clockContext, 0) // It records its answer. Without one, the local clock counts as correct.
		cancel()
	}
	if observation := c.triggers.latest.Load(); observation != nil {
		now = now.Add(observation.clockOffset)
	}
	queryContext, cancel := context.WithTimeout(ctx, 2*witnessTimeout)
	defer cancel()
	var queries errgroup.Group
	queries.SetLimit(maxAnchorQueries)
	for index := range proofs {
		target := &proofs[index]
		round := target.Proof.Release.Round
		if target.Proof.Anchor != nil || target.Proof.LostAnchor != nil || round+registryRoundCount < c.genesis.GetDueRound(now) {
			continue
		}
		queries.Go(func() error {
			if signed, _ := c.collectCountersignatures(queryContext, entry, round); signed != nil {
				return c.addCountersignatures(ctx, entry, target, signed)
			}
			return nil
		})
	}
	return cmp.Or(queries.Wait(), context.Cause(ctx))
}

// addCountersignatures makes signed the anchor or the lost anchor of target, if it is either.
func (c *Client) addCountersignatures(ctx context.Context, entry *network.ScheduleEntry, target *VerifiedProof, signed *proof.Anchor) (err error) {
	root := target.Proof.IncompleteRoot
	switch {
	case root != nil && !signed.HasRoot(*root):
		target.Proof.LostAnchor = signed
	case len(signed.Signatures) < proof.GetAnchorThreshold(entry.Epoch.Roster):
		return nil
	case root != nil:
		target.Proof.Anchor = signed
	default:
		// A lying gateway may have had other bids anchored, which leaves the round unanchored.
		if hasBids, err := c.checkGatewayRoot(ctx, signed.BidSet); err != nil || !hasBids {
			return err
		}
		target.Proof.Anchor = signed
	}
	target.Opening, err = target.Proof.Verify(c.GetChain(), entry)
	return err
}

// checkGatewayRoot reports whether a gateway serves the root of set, without a mark.
func (c *Client) checkGatewayRoot(ctx context.Context, set proof.BidSet) (bool, error) {
	root, err := callNodes(ctx, c, callPlan{listNodes: c.nodes.listGateways}, func(ctx context.Context, gateway *endpoint) (proof.BidRoot, error) {
		response, err := gateway.bids.GetBidRoot(ctx, connect.NewRequest(&tuvalov1.GetBidRootRequest{Round: uint64(set.Round)}))
		if err != nil {
			return proof.BidRoot{}, err
		}
		root, err := decodeAnswer((*convert.Reader).ReadBidRoot, response.Msg.GetRoot())
		if err != nil {
			return root, err
		}
		return root, c.verifyGatewayAnswer(ctx, gateway, root.Gateway, root.Verify)
	})
	if errors.Is(markIncomplete(err), ErrIncomplete) {
		return false, nil // A gateway of the previous version has omitted the mark from its proof.
	} else if err != nil {
		return false, fmt.Errorf("get the bid root of round %d: %w", set.Round, err)
	}
	return set.HasRoot(root) && !root.MayBeIncomplete, nil
}

// reconcileAnchor compares a gateway's root with what the registry has countersigned. served is the anchor
// that the gateway has sent, or nil. It returns the anchor of root's bids, if they have one.
//
// A registry majority that has countersigned other bids makes the answer invalid, unless root is marked as
// incomplete and no gateway has those bids any more. The countersignatures are then returned as lost.
func (c *Client) reconcileAnchor(
	ctx context.Context, entry *network.ScheduleEntry, root proof.BidRoot, served *proof.Anchor,
) (matching, lost *proof.Anchor, err error) {
	signed := served
	if served == nil {
		// A gateway that has changed the round would call it unanchored.
		signed, err = c.collectCountersignatures(ctx, entry, root.Round)
	} else {
		err = markInvalid(served.Verify(c.GetChain(), entry))
	}
	switch {
	case err != nil || signed == nil:
		return nil, nil, err
	case signed.HasRoot(root) && len(signed.Signatures) < proof.GetAnchorThreshold(entry.Epoch.Roster):
		return nil, nil, nil
	case signed.HasRoot(root):
		return signed, nil, nil
	}
	if err := signed.VerifyLost(c.GetChain(), entry, root); err != nil {
		return nil, nil, markInvalid(err)
	}
	return nil, signed, c.confirmLoss(ctx, signed.BidSet)
}

// confirmLoss fails if any gateway still serves set. One gateway's mark must not outweigh those bids.
func (c *Client) confirmLoss(ctx context.Context, set proof.BidSet) error {
	callContext, cancel := context.WithTimeout(ctx, witnessTimeout)
	defer cancel()
	calls, callContext := errgroup.WithContext(callContext)
	request := &tuvalov1.GetInclusionRequest{Round: uint64(set.Round), BidHash: set.Root[:]} // Any hash yields the root.
	for _, gateway := range c.nodes.listGateways() {
		calls.Go(func() error {
			var reader convert.Reader
			if response, err := gateway.bids.GetInclusion(callContext, connect.NewRequest(request)); err == nil {
				if root := reader.ReadBidRoot(response.Msg.GetRoot()); set.HasRoot(root) && root.Verify(c.GetChain()) == nil {
					return fmt.Errorf("round %d is said to have lost bids, but %s has those of its anchor", set.Round, gateway.member.Name)
				}
			}
			return nil
		})
	}
	return cmp.Or(markInvalid(calls.Wait()), context.Cause(ctx))
}

// collectCountersignatures returns the bid set of round that a registry majority has countersigned, or nil.
func (c *Client) collectCountersignatures(ctx context.Context, entry *network.ScheduleEntry, round network.Round) (*proof.Anchor, error) {
	bound, unbind := c.bindContext(ctx)
	defer unbind()
	callContext, cancel := context.WithTimeout(bound, witnessTimeout)
	defer cancel()
	roster := entry.Epoch.Roster
	collector, pendingCount := anchor.NewCollector(c.GetChain().MarketID, roster), len(roster.Registries)
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for _, member := range roster.Registries {
		calls.Go(func() {
			signed, err := c.fetchCountersignature(callContext, member, round)
			mutex.Lock()
			defer mutex.Unlock()
			if err == nil && signed.Offer.Round == round {
				_ = collector.AddCountersignature(member.Identity, signed) // An invalid signature counts as none.
			}
			pendingCount--
			mayReachMajority := len(collector.GetLeadingSet().Signatures)+pendingCount >= roster.GetRegistryMajority()
			if collector.GetAnchor() != nil || !mayReachMajority {
				cancel()
			}
		})
	}
	calls.Wait()
	leading := collector.GetLeadingSet()
	if len(leading.Signatures) < roster.GetRegistryMajority() {
		return nil, context.Cause(bound)
	}
	return &leading, context.Cause(bound)
}

func (c *Client) fetchCountersignature(ctx context.Context, member network.Member, round network.Round) (anchor.Countersignature, error) {
	// The node may have moved since the round's epoch began.
	latest := c.GetChain().GetLatestRoster()
	if index, found := latest.FindMember(network.RoleRegistry, member.Identity); found {
		member = latest.Registries[index]
	}
	service := tuvalov1connect.NewAnchorServiceClient(c.nodes.httpClient, member.URL, connect.WithReadMaxBytes(maxCountersignatureSize))
	request := &tuvalov1.GetCountersignatureRequest{Round: uint64(round), MarketId: c.GetChain().MarketID[:]}
	response, err := service.GetCountersignature(ctx, connect.NewRequest(request))
	if err != nil {
		return anchor.Countersignature{}, err
	}
	var reader convert.Reader
	signed := anchor.Countersignature{
		Offer:     reader.ReadSignedBidSet(response.Msg.GetOffer()),
		Signature: convert.ReadFixed[network.Signature](&reader, "countersignature", response.Msg.GetSignature()),
	}
	return signed, reader.Err
}
