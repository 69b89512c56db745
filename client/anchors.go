package client

import (
	"context"
	"sync"
	"time"

	"connectrpc.com/connect"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/anchor"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

const (
	// registryTimeout is how long a silent registry node can delay the answer about an unanchored round.
	registryTimeout         = time.Second
	maxCountersignatureSize = 4 << 10
)

// FetchAnchor assembles the anchor of a closed round from the registry nodes, without the gateways, which
// could withhold it. It returns nil if too few nodes answer with one. They keep about the last 4,096 rounds.
func (c *Client) FetchAnchor(ctx context.Context, round network.Round) (*proof.Anchor, error) {
	entry, err := c.GetScheduleEntry(ctx, round)
	if err != nil {
		return nil, err
	}
	bound, unbind := c.bindContext(ctx)
	defer unbind()
	callContext, cancel := context.WithTimeout(bound, registryTimeout)
	defer cancel()
	collector := anchor.NewCollector(c.GetChain().MarketID, entry.Epoch.Roster)
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for _, member := range entry.Epoch.Roster.Registries {
		calls.Go(func() {
			signed, err := c.fetchCountersignature(callContext, member, round)
			mutex.Lock()
			defer mutex.Unlock()
			if err == nil && signed.Offer.Round == round && collector.AddCountersignature(member.Identity, signed) == nil && collector.GetAnchor() != nil {
				cancel()
			}
		})
	}
	calls.Wait()
	return collector.GetAnchor(), context.Cause(bound)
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
