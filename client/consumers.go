package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"

	"connectrpc.com/connect"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// ErrUnknownConsumer means that the market has no consumer with the name.
var ErrUnknownConsumer = errors.New("no such consumer")

// Consumer is a named reader of a market. The gateways expire no round from NextRound on.
type Consumer struct {
	Name      string        `json:"name"`
	NextRound network.Round `json:"next_round"`
	// LagRoundCount is the number of opened rounds from NextRound on.
	LagRoundCount uint64 `json:"lag_rounds"`
	// Owner is the name of the credential that added the consumer at FirstRound. Only credentials with that name and the
	// root key can move or remove it. A node's status has neither field.
	Owner      string        `json:"owner,omitzero"`
	FirstRound network.Round `json:"first_round,omitzero"`
}

// DecodeConsumer converts an element of a node's status.
func DecodeConsumer(message *tuvalov1.Consumer) Consumer {
	return Consumer{
		Name: message.GetName(), NextRound: network.Round(message.GetNextRound()), LagRoundCount: message.GetLagRoundCount(),
		Owner: message.GetOwner(), FirstRound: network.Round(message.GetFirstRound()),
	}
}

// ListConsumers returns the market's consumers by name. Like every call about consumers, it needs ScopeReadBids.
func (e *Exchange) ListConsumers(ctx context.Context) ([]Consumer, error) {
	list, err := e.fetchConsumers(ctx)
	if err != nil {
		return nil, fmt.Errorf("list the consumers: %w", err)
	}
	return convert.Map(list.GetConsumers(), DecodeConsumer), nil
}

// GetFirstRetainedRound returns the round after the last one whose bids have expired.
func (e *Exchange) GetFirstRetainedRound(ctx context.Context) (network.Round, error) {
	list, err := e.fetchConsumers(ctx)
	if err != nil {
		return 0, fmt.Errorf("get the first retained round: %w", err)
	}
	return network.Round(list.GetExpiredRound() + 1), nil
}

// AddConsumer registers name at the round first or, if that is 0, at the oldest retained one. A consumer that exists keeps its position and its owner.
// A new one needs ScopeAddConsumers.
func (e *Exchange) AddConsumer(ctx context.Context, name string, first network.Round) (Consumer, error) {
	if err := network.CheckNewConsumerName(name); err != nil {
		return Consumer{}, err
	}
	list, err := e.fetchConsumers(ctx)
	var progress Progress
	startsWithOldest := first == 0
	if err == nil && startsWithOldest {
		progress, err = e.client.GetProgress(ctx)
	}
	for err == nil && findConsumer(list, name) == nil {
		if startsWithOldest {
			first = max(progress.FirstScheduledRound, network.Round(list.GetExpiredRound()+1))
		}
		switch scopeErr := e.holder.CheckScope(ScopeAddConsumers); {
		case scopeErr != nil:
			err = scopeErr
		case startsWithOldest && progress.FirstScheduledRound == 0:
			err = errors.New("the network has not scheduled a round yet")
		case uint64(first) <= list.GetExpiredRound():
			err = fmt.Errorf("round %d has expired; the first retained round is %d", first, list.GetExpiredRound()+1)
		case countAddedConsumers(list) >= network.MaxConsumerCount:
			err = fmt.Errorf("the market has %d consumers, which is the limit", network.MaxConsumerCount)
		default:
			request := &tuvalov1.AddConsumerRequest{Name: name, NextRound: uint64(first), RemovalCount: list.GetRemovalCount()}
			list, err = callConsumers(ctx, e, callForChange, request, tuvalov1connect.ConsumerServiceClient.AddConsumer)
		}
	}
	if err != nil {
		return Consumer{}, fmt.Errorf("add consumer %s: %w", name, err)
	}
	return DecodeConsumer(findConsumer(list, name)), nil
}

// RemoveConsumer lets the rounds expire that name has not passed, and ends its lease.
func (e *Exchange) RemoveConsumer(ctx context.Context, name string) error {
	list, err := e.fetchConsumers(ctx)
	if err == nil && findConsumer(list, name) == nil {
		err = ErrUnknownConsumer
	} else if err == nil {
		// A renewal without the lease changes nothing, so its refusal of another owner is final even if a gateway is silent.
		probe := &tuvalov1.UpdateConsumerRequest{Name: name, Holder: rand.Uint64() | 1}
		list, err = callConsumers(ctx, e, callNodes, probe, tuvalov1connect.ConsumerServiceClient.UpdateConsumer)
	}
	for err == nil && findConsumer(list, name) != nil {
		request := &tuvalov1.RemoveConsumerRequest{Name: name, RemovalCount: list.GetRemovalCount()}
		list, err = callConsumers(ctx, e, callForChange, request, tuvalov1connect.ConsumerServiceClient.RemoveConsumer)
	}
	if err != nil {
		return fmt.Errorf("remove consumer %.80q: %w", name, err)
	}
	return nil
}

func countAddedConsumers(list *tuvalov1.ConsumerList) int {
	if findConsumer(list, network.RecoveryConsumerName) != nil {
		return len(list.GetConsumers()) - 1
	}
	return len(list.GetConsumers())
}

func findConsumer(list *tuvalov1.ConsumerList, name string) *tuvalov1.Consumer {
	for _, consumer := range list.GetConsumers() {
		if consumer.GetName() == name {
			return consumer
		}
	}
	return nil
}

func (e *Exchange) fetchConsumers(ctx context.Context) (*tuvalov1.ConsumerList, error) {
	return callConsumers(ctx, e, callNodes, &tuvalov1.ListConsumersRequest{}, tuvalov1connect.ConsumerServiceClient.ListConsumers)
}

// callConsumers sends one request of ConsumerService, all of whose responses have a list.
func callConsumers[Request, Response any, Message interface {
	*Response
	GetList() *tuvalov1.ConsumerList
}](ctx context.Context, e *Exchange, call callFunc[*tuvalov1.ConsumerList], message *Request,
	send func(tuvalov1connect.ConsumerServiceClient, context.Context, *connect.Request[Request]) (*connect.Response[Response], error),
) (*tuvalov1.ConsumerList, error) {
	plan := callPlan{listNodes: e.client.nodes.listGateways}
	list, err := callAuthorized(ctx, e, call, plan, func(ctx context.Context, gateway *endpoint) (*tuvalov1.ConsumerList, error) {
		request, err := newAuthorizedRequest(e, gateway, message)
		if err != nil {
			return nil, err
		}
		response, err := send(gateway.consumers, ctx, request)
		if err != nil {
			return nil, err
		}
		return Message(response.Msg).GetList(), nil
	})
	return list, err
}
