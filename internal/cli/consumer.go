package cli

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func newConsumerCommand() *cobra.Command {
	return newGroup("consumer", "Register the readers for which the gateways keep the bids",
		newConsumerAddCommand(), newConsumerListCommand(), newConsumerRemoveCommand())
}

// attachExchange is attachSession for a short command of the exchange.
func attachExchange(command *cobra.Command, run func(*session, *client.Exchange, []string) error) *cobra.Command {
	return attachSession(command, sessionFlags{key: exchangeKey, timeout: defaultTimeout}, func(s *session, arguments []string) error {
		exchange, err := s.client.NewExchangeWithCredential(s.credential)
		if err != nil {
			return err
		}
		return run(s, exchange, arguments)
	})
}

func describeConsumer(genesis *network.Genesis, consumer client.Consumer) string {
	lag := time.Duration(consumer.LagRoundCount) * genesis.GetPeriod()
	text := fmt.Sprintf("%s is at round %d, %d rounds (%s) behind", consumer.Name, consumer.NextRound, consumer.LagRoundCount, lag)
	if consumer.Owner != "" {
		text += fmt.Sprintf(", and belongs to %q", consumer.Owner)
	}
	return text
}

func newConsumerAddCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "add NAME", Short: "Register a consumer, so that no round expires before it has passed it", Args: cobra.ExactArgs(1),
		Long: "A consumer that exists keeps its position. One that nobody reads for fills the gateways' disks, so remove it then.\n" +
			"Only the root key and credentials with the same name as --key can move or remove it, so add it with the one that will read.\n" +
			"That credential needs the scopes read-bids and add-consumers.",
		Example: "  tuvalo consumer add matching --network network.json --key service.key",
	}
	from := command.Flags().String("from", "latest", "the first `ROUND`: N, +N, latest or a time")
	return attachExchange(command, func(s *session, exchange *client.Exchange, arguments []string) error {
		first, err := s.resolveRound(*from)
		if err != nil {
			return err
		}
		consumer, err := exchange.AddConsumer(s.ctx, arguments[0], first)
		if err != nil {
			return err
		} else if command.Flags().Changed("from") && consumer.NextRound != first {
			return fmt.Errorf("consumer %s exists at round %d, not %d; to move it, remove it first", consumer.Name, consumer.NextRound, first)
		}
		return markChanged(printResult(command, consumer, "%s", describeConsumer(s.genesis, consumer)))
	})
}

func newConsumerListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "Print each consumer's position and lag", Args: cobra.NoArgs}
	return attachExchange(command, func(s *session, exchange *client.Exchange, _ []string) error {
		consumers, err := exchange.ListConsumers(s.ctx)
		for index := 0; index < len(consumers) && err == nil; index++ {
			err = printResult(command, consumers[index], "%s", describeConsumer(s.genesis, consumers[index]))
		}
		return err
	})
}

func newConsumerRemoveCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "remove NAME", Short: "Remove a consumer, and let the rounds expire that it has not read", Args: cobra.ExactArgs(1),
		Long: "Rounds that are past bid_retention are then deleted at once. A process that reads for the consumer fails.",
	}
	return attachExchange(command, func(s *session, exchange *client.Exchange, arguments []string) error {
		if err := exchange.RemoveConsumer(s.ctx, arguments[0]); err != nil {
			return err
		}
		return markChanged(printResult(command, map[string]string{"removed": arguments[0]}, "consumer %s is removed", arguments[0]))
	})
}

var errExitTimeout = errors.New("the output was blocked after an interrupt")

// holdConsumer waits as a standby for the consumer name, and then calls use with a context that ends with the lease.
// After an interrupt, the lease is renewed for at most exitTimeout, so that a use that is blocked in a write keeps no standby waiting.
func (s *session) holdConsumer(service *serviceExchange, name string, exitTimeout time.Duration, use func(context.Context, *client.ConsumerLease) error) error {
	var lease *client.ConsumerLease
	err := service.callWithRenewal(func(exchange *client.Exchange) (err error) {
		lease, err = exchange.AcquireConsumer(s.ctx, name, func() {
			printNote(s.command, "standing by: another process holds consumer %s; this one takes over once that stops or is silent for %s", name, client.LeaseDuration)
		})
		return err
	})
	if errors.Is(err, client.ErrUnknownConsumer) {
		return fmt.Errorf("%w; register it with \"tuvalo consumer add\"", err)
	} else if err != nil {
		return err
	}
	printNote(s.command, "holding consumer %s from round %d", name, lease.GetNextRound())
	// An interrupt leaves the lease in force, so that use can finish its work.
	ctx, cancel := context.WithCancelCause(context.WithoutCancel(s.ctx))
	var renewals sync.WaitGroup
	renewals.Go(func() {
		cancel(service.callWithRenewal(func(exchange *client.Exchange) error { return lease.Run(ctx, exchange) }))
	})
	interrupted := s.ctx.Done()
	renewals.Go(func() {
		select {
		case <-ctx.Done():
		case <-interrupted:
			if wakeup.Sleep(ctx, exitTimeout) {
				cancel(errExitTimeout)
			}
		}
	})
	err = use(ctx, lease)
	leaseErr := context.Cause(ctx)
	cancel(nil)
	if renewals.Wait(); leaseErr != nil && !errors.Is(leaseErr, errExitTimeout) {
		return leaseErr
	}
	ctx, cancelRelease := withTimeout(context.WithoutCancel(ctx), client.LeaseDuration)
	defer cancelRelease()
	if releaseErr := lease.Release(ctx, service.getExchange()); releaseErr != nil {
		printNote(s.command, "warning: the position %d may not be saved, so the next run may repeat rounds: %v", lease.GetNextRound(), releaseErr)
	}
	return err
}
