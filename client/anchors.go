package client

import (
	"cmp"
	"context"
	"fmt"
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
)

// FetchAnchor assembles the anchor of a closed round from the registry nodes, without the gateways, which
// could withhold it. It returns nil if too few nodes answer with one. They keep about the last 4,096 rounds.
func (c *Client) FetchAnchor(ctx context.Context, round network.Round) (*proof.Anchor, error) {
	entry, err := c.GetScheduleEntry(ctx, round)
	if err != nil {
		return nil, err
	}
	signed, err := c.collectCountersignatures(ctx, entry, round)
	if err != nil || signed == nil || len(signed.Signatures) < proof.GetAnchorThreshold(entry.Epoch.Roster) {
		return nil, err
	}
	return signed, nil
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
