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
	"github.com/tuvalo-exchange/tuvalo/internal/wire/protolimit"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

const (
	// witnessTimeout is how long a silent registry node, or another gateway, can delay the answer about an undecided round.
	witnessTimeout          = time.Second
	maxCountersignatureSize = 4 << 10
	maxAnchorQueries        = 32
)

// FetchAnchor assembles the anchor of a closed round from the registry nodes, without the gateways, which
// could withhold it. It returns nil if too few nodes answer with one. They answer about the rounds of the last 70 minutes.
func (c *Client) FetchAnchor(ctx context.Context, round network.Round) (*proof.Anchor, error) {
	entry, err := c.GetScheduleEntry(ctx, round)
	if err != nil {
		return nil, err
	}
	answer, err := c.selectRounds().askRegistry(ctx, entry, round, witnessTimeout)
	return answer.Anchor, err
}

// SubmitAnchor gives the gateways a saved anchor, which makes a round anchored again whose anchor the network has lost.
func (c *Client) SubmitAnchor(ctx context.Context, saved *proof.Anchor) error {
	return c.SubmitAuctionAnchor(ctx, "", saved)
}

// SubmitAuctionAnchor is SubmitAnchor for a closing round of the auction with name. An empty name selects the rounds.
func (c *Client) SubmitAuctionAnchor(ctx context.Context, name string, saved *proof.Anchor) error {
	request := &tuvalov1.SubmitAnchorRequest{Auction: name, Anchor: convert.EncodeAnchor(saved)}
	_, err := callNodes(ctx, c, callPlan{listNodes: c.nodes.listGateways}, func(ctx context.Context, gateway *endpoint) (any, error) {
		return gateway.proofs.SubmitAnchor(ctx, connect.NewRequest(request))
	})
	if err != nil {
		return fmt.Errorf("submit the anchor of round %d: %w", request.GetAnchor().GetBidSet().GetRound(), err)
	}
	return nil
}

// filterDenials returns what evidence may hold of verified denials.
func (c *Client) filterDenials(denials proof.Denials) proof.Denials {
	if !c.options.IncludeDenials {
		return nil
	}
	return denials
}

// decideProofs asks the registry about each recent round whose proof has no anchor. Silent
// registry nodes delay the call by at most twice witnessTimeout, whatever the number of proofs.
func (c *Client) decideProofs(ctx context.Context, entry *network.ScheduleEntry, proofs []VerifiedProof) error {
	now := time.Now()
	isOld := func(target *proof.Proof) bool {
		return now.Sub(c.genesis.GetTriggerTime(target.Release.Round)) > anchor.RecentDuration
	}
	looksOld := func(target VerifiedProof) bool { return target.Proof.Anchor == nil && isOld(&target.Proof) }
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
		queries.Go(func() (err error) {
			if target.Proof.Anchor == nil && target.Proof.LostAnchor == nil && !isOld(&target.Proof) {
				answer, _ := c.selectRounds().askRegistry(queryContext, entry, target.Proof.Release.Round, witnessTimeout)
				err = c.addRegistryAnswer(ctx, entry, target, answer)
			}
			target.Proof.AnchorStatus, target.Proof.Denials = target.Opening.AnchorStatus, c.filterDenials(target.Proof.Denials)
			return err
		})
	}
	return cmp.Or(queries.Wait(), context.Cause(ctx))
}

// addRegistryAnswer gives target the anchor, the lost anchor or the denials that answer shows.
func (c *Client) addRegistryAnswer(ctx context.Context, entry *network.ScheduleEntry, target *VerifiedProof, answer registryAnswer) (err error) {
	root := target.Proof.IncompleteRoot
	switch {
	case root != nil && answer.majoritySet != nil && !answer.majoritySet.HasRoot(*root):
		target.Proof.LostAnchor = answer.majoritySet
	case answer.Anchor == nil:
		if target.Proof.Denials == nil {
			target.Proof.Denials, target.Opening.AnchorStatus = answer.Denials, answer.GetStatus()
		}
		return nil
	case root != nil:
		target.Proof.Anchor, target.Proof.Denials = answer.Anchor, nil
	default:
		// A lying gateway may have had other bids anchored, which leaves the round undecided.
		if hasBids, err := c.checkGatewayRoot(ctx, answer.Anchor.BidSet); err != nil || !hasBids {
			return err
		}
		target.Proof.Anchor, target.Proof.Denials = answer.Anchor, nil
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

// verifyDenials checks the denials that a gateway has sent, if any.
func (c bidScope) verifyDenials(entry *network.ScheduleEntry, round network.Round, denials proof.Denials) error {
	if denials == nil {
		return nil
	}
	return markInvalid(denials.Verify(c.getBidChain(), entry, round))
}

// reconcileAnchor compares a gateway's root with what the registry has countersigned. served is
// what the gateway has sent. It returns the anchor of root's bids, or else the round's denials, if any.
//
// A registry majority that has countersigned other bids makes the answer invalid, unless root is marked as
// incomplete and no gateway has those bids any more. The countersignatures are then returned as lost.
func (c bidScope) reconcileAnchor(
	ctx context.Context, entry *network.ScheduleEntry, root proof.BidRoot, served anchor.Decision,
) (decision anchor.Decision, lost *proof.Anchor, err error) {
	answer := registryAnswer{anchor.Decision{Anchor: served.Anchor}, served.Anchor}
	if served.Anchor != nil {
		err = markInvalid(served.Anchor.Verify(c.getBidChain(), entry))
	} else if err = c.verifyDenials(entry, root.Round, served.Denials); err == nil {
		// A gateway that has changed the round would withhold its anchor, and lying registry nodes could give it denials.
		if answer, err = c.askRegistry(ctx, entry, root.Round, witnessTimeout); !answer.IsFinal() {
			answer.Denials = served.Denials
		}
	}
	if err != nil {
		return decision, nil, err
	} else if answer.majoritySet == nil || answer.majoritySet.HasRoot(root) {
		return answer.Decision, nil, nil
	}
	if err := answer.majoritySet.VerifyLost(c.getBidChain(), entry, root); err != nil {
		return decision, nil, markInvalid(err)
	}
	return anchor.Decision{Denials: answer.Denials}, answer.majoritySet, c.confirmLoss(ctx, answer.majoritySet.BidSet)
}

// confirmLoss fails if any gateway still serves set. One gateway's mark must not outweigh those bids.
func (c bidScope) confirmLoss(ctx context.Context, set proof.BidSet) error {
	callContext, cancel := context.WithTimeout(ctx, witnessTimeout)
	defer cancel()
	calls, callContext := errgroup.WithContext(callContext)
	request := &tuvalov1.GetInclusionRequest{Auction: c.getAuctionName(), Round: uint64(set.Round), BidHash: set.Root[:]} // Any hash yields the root.
	for _, gateway := range c.nodes.listGateways() {
		calls.Go(func() error {
			var reader convert.Reader
			if response, err := gateway.bids.GetInclusion(callContext, connect.NewRequest(request)); err == nil {
				if root := reader.ReadBidRoot(response.Msg.GetRoot()); set.HasRoot(root) && root.Verify(c.getBidChain()) == nil {
					return fmt.Errorf("round %d is said to have lost bids, but %s has those of its anchor", set.Round, gateway.member.Name)
				}
			}
			return nil
		})
	}
	return cmp.Or(markInvalid(calls.Wait()), context.Cause(ctx))
}

// registryAnswer is what the registry nodes have shown of one round. All of it is verified.
type registryAnswer struct {
	anchor.Decision
	// majoritySet is the bid set that a majority has countersigned, which may be too few for an anchor, or nil.
	majoritySet *proof.Anchor
}

// askRegistry returns as soon as it has an anchor, or no bid set can have a majority's countersignatures.
// Once a majority has answered, the others get minorityTimeout, or twice the time that the majority took if that is longer.
func (c bidScope) askRegistry(
	ctx context.Context, entry *network.ScheduleEntry, round network.Round, minorityTimeout time.Duration,
) (answer registryAnswer, _ error) {
	bound, unbind := c.bindContext(ctx)
	defer unbind()
	callContext, cancel := context.WithTimeout(bound, witnessTimeout)
	defer cancel()
	roster := entry.Epoch.Roster
	collector, pendingCount := anchor.NewCollector(c.getBidChain().MarketID, roster), len(roster.Registries)
	startedAt, answerCount := time.Now(), 0
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for _, member := range roster.Registries {
		calls.Go(func() {
			response, err := c.fetchCountersignature(callContext, member, round)
			mutex.Lock()
			defer mutex.Unlock()
			if err == nil {
				addRegistryResponse(collector, member.Identity, round, response.Msg)
				if answerCount++; answerCount == roster.GetRegistryMajority() {
					time.AfterFunc(max(minorityTimeout, 2*time.Since(startedAt)), cancel)
				}
			}
			pendingCount--
			mayReachMajority := len(collector.GetLeadingSet().Signatures)+pendingCount >= roster.GetRegistryMajority()
			if collector.GetAnchor() != nil || !mayReachMajority {
				cancel()
			}
		})
	}
	calls.Wait()
	if leading := collector.GetLeadingSet(); len(leading.Signatures) >= roster.GetRegistryMajority() {
		answer.majoritySet = &leading
	}
	answer.Decision = collector.GetDecision()
	return answer, context.Cause(bound)
}

// addRegistryResponse takes an invalid signature for none.
func addRegistryResponse(collector *anchor.Collector, node network.Identity, round network.Round, response *tuvalov1.GetCountersignatureResponse) {
	var reader convert.Reader
	if denial := response.GetDenial(); len(denial) > 0 {
		_ = collector.AddDenial(node, anchor.Denial{Round: round, Signature: convert.ReadFixed[network.Signature](&reader, "denial", denial)})
		return
	}
	signed := anchor.Countersignature{
		Offer:     reader.ReadSignedBidSet(response.GetOffer()),
		Signature: convert.ReadFixed[network.Signature](&reader, "countersignature", response.GetSignature()),
	}
	if reader.Err == nil && signed.Offer.Round == round {
		_ = collector.AddCountersignature(node, signed)
	}
}

func (c bidScope) fetchCountersignature(
	ctx context.Context, member network.Member, round network.Round,
) (*connect.Response[tuvalov1.GetCountersignatureResponse], error) {
	// The node may have moved since the round's epoch began.
	latest := c.GetChain().GetLatestRoster()
	if index, found := latest.FindMember(network.RoleRegistry, member.Identity); found {
		member = latest.Registries[index]
	}
	httpClient := protolimit.LimitResponses(c.nodes.httpClient, maxCountersignatureSize)
	service := tuvalov1connect.NewAnchorServiceClient(httpClient, member.URL, connect.WithReadMaxBytes(maxCountersignatureSize))
	request := &tuvalov1.GetCountersignatureRequest{Round: uint64(round), MarketId: c.getBidChain().MarketID[:]}
	return service.GetCountersignature(ctx, connect.NewRequest(request))
}
