package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"connectrpc.com/connect"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/consistency"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// consumerService is served only behind requireToken.
type consumerService struct {
	log     *bidlog.Log
	barrier *consistency.Barrier
	rounds  roundChecker
}

func (s *consumerService) ListConsumers(ctx context.Context, _ *connect.Request[tuvalov1.ListConsumersRequest],
) (*connect.Response[tuvalov1.ListConsumersResponse], error) {
	return callReplicated(ctx, func(ctx context.Context) (*tuvalov1.ListConsumersResponse, error) {
		// A client lists before each change. Its change could reach an older gateway, whose answer leaves the outcome unknown.
		if err := s.checkFormat(ctx); err != nil {
			return nil, err
		}
		consumers, err := s.readCurrentConsumers(ctx)
		return &tuvalov1.ListConsumersResponse{List: encodeConsumers(consumers)}, err
	})
}

func (s *consumerService) AddConsumer(ctx context.Context, request *connect.Request[tuvalov1.AddConsumerRequest],
) (*connect.Response[tuvalov1.AddConsumerResponse], error) {
	round, err := s.rounds.checkRound(request.Msg.GetNextRound())
	if err != nil {
		return nil, err
	}
	if err := network.CheckNewConsumerName(request.Msg.GetName()); err != nil {
		return nil, newArgumentError("%w", err)
	}
	change := bidlog.ConsumerChange{Operation: bidlog.ConsumerAdd, Expected: request.Msg.GetRemovalCount(), NextRound: round}
	return callReplicated(ctx, func(ctx context.Context) (*tuvalov1.AddConsumerResponse, error) {
		if err := s.checkFormat(ctx); err != nil {
			return nil, err
		}
		response := &tuvalov1.AddConsumerResponse{}
		return response, s.barrier.ConfirmConsumerAddition(ctx, func() (err error) {
			response.List, err = s.changeConsumer(ctx, request.Msg.GetName(), change)
			return err
		})
	})
}

func (s *consumerService) RemoveConsumer(ctx context.Context, request *connect.Request[tuvalov1.RemoveConsumerRequest],
) (*connect.Response[tuvalov1.RemoveConsumerResponse], error) {
	change := bidlog.ConsumerChange{Operation: bidlog.ConsumerRemove, Expected: request.Msg.GetRemovalCount()}
	return callReplicated(ctx, func(ctx context.Context) (*tuvalov1.RemoveConsumerResponse, error) {
		list, err := s.changeConsumer(ctx, request.Msg.GetName(), change)
		return &tuvalov1.RemoveConsumerResponse{List: list}, err
	})
}

func (s *consumerService) UpdateConsumer(ctx context.Context, request *connect.Request[tuvalov1.UpdateConsumerRequest],
) (*connect.Response[tuvalov1.UpdateConsumerResponse], error) {
	message := request.Msg
	change := bidlog.ConsumerChange{Operation: bidlog.ConsumerRenew, Holder: message.GetHolder(), NextRound: network.Round(message.GetNextRound())}
	switch {
	case change.Holder == 0:
		return nil, newArgumentError("holder is 0, expected a random ID")
	case message.ReplacedRevision != nil && message.GetReleasesLease():
		return nil, newArgumentError("replaced_revision and releases_lease are both set, expected at most one")
	case message.ReplacedRevision != nil:
		change.Operation, change.Expected = bidlog.ConsumerAcquire, message.GetReplacedRevision()
	case message.GetReleasesLease():
		change.Operation = bidlog.ConsumerRelease
	}
	return callReplicated(ctx, func(ctx context.Context) (*tuvalov1.UpdateConsumerResponse, error) {
		list, err := s.changeConsumer(ctx, message.GetName(), change)
		return &tuvalov1.UpdateConsumerResponse{List: list}, err
	})
}

func (s *consumerService) changeConsumer(ctx context.Context, name string, change bidlog.ConsumerChange) (*tuvalov1.ConsumerList, error) {
	if err := network.CheckConsumerName(name); err != nil {
		return nil, newArgumentError("%w", err)
	}
	change.Caller = bidlog.MakeCredentialName(getCaller(ctx).Name)
	if err := s.log.ChangeConsumer(ctx, name, change); err != nil {
		return nil, convertFormatError(err)
	}
	consumers, err := s.readCurrentConsumers(ctx)
	for _, consumer := range consumers.List {
		if err == nil && consumer.Name == name && !consumer.AllowsChangeBy(change.Caller) {
			err = connect.NewError(connect.CodePermissionDenied, fmt.Errorf(
				"it belongs to the credentials named %q, so only those and the root key can change it, not %q", consumer.Owner, change.Caller))
		}
	}
	return encodeConsumers(consumers), err
}

func (s *consumerService) checkFormat(ctx context.Context) error {
	return convertFormatError(s.log.CheckConsumerFormat(ctx))
}

func convertFormatError(err error) error {
	if errors.Is(err, bidlog.ErrConsumersUnsupported) {
		return connect.NewError(connect.CodeFailedPrecondition, err)
	}
	return err
}

func (s *consumerService) readCurrentConsumers(ctx context.Context) (bidlog.Consumers, error) {
	waitErr := s.log.WaitCurrent(ctx)
	consumers, err := s.log.ReadConsumers()
	return consumers, cmp.Or(waitErr, err)
}

func encodeConsumers(consumers bidlog.Consumers) *tuvalov1.ConsumerList {
	list := &tuvalov1.ConsumerList{RemovalCount: consumers.RemovalCount, ExpiredRound: uint64(consumers.Progress.ExpiredThrough)}
	for _, consumer := range consumers.List {
		list.Consumers = append(list.Consumers, &tuvalov1.Consumer{
			Name: consumer.Name, NextRound: uint64(consumer.NextRound), LagRoundCount: consumers.CountLagRounds(consumer),
			Holder: consumer.Holder, Revision: consumer.Revision, Owner: consumer.Owner.String(), FirstRound: uint64(consumer.FirstRound),
		})
	}
	return list
}
