package cli

import (
	"context"
	"errors"
	"fmt"
	"net/http/httptrace"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// attachAdmin adds --admin to command and makes it call run with that URL. run requests a change, so
// its failure is an unknown outcome unless the node has refused the request or was never reached.
func attachAdmin(command *cobra.Command, defaultTimeout time.Duration,
	run func(ctx context.Context, url string, arguments []string) error,
) *cobra.Command {
	url := command.Flags().String("admin", "", "base `URL` of the node's admin listener, on this machine")
	timeout := command.Flags().Duration("timeout", defaultTimeout, "fail after this time")
	requireFlags(command, "admin")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if err := network.CheckURL(*url); err != nil {
			return err
		}
		ctx, cancel := withTimeout(command.Context(), *timeout)
		defer cancel()
		var isConnected atomic.Bool
		trace := &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { isConnected.Store(true) }}
		err := run(httptrace.WithClientTrace(ctx, trace), *url, arguments)
		switch connect.CodeOf(err) {
		case connect.CodeUnimplemented:
			return fmt.Errorf("%s is not the admin listener of a node that serves this call: %w", *url, err)
		case connect.CodeInvalidArgument, connect.CodeNotFound, connect.CodeFailedPrecondition,
			connect.CodeUnauthenticated, connect.CodePermissionDenied:
			return err
		}
		if err == nil || !isConnected.Load() || errors.As(err, new(unknownOutcomeError)) {
			return err
		}
		return fmt.Errorf("%w: %w", client.ErrUnknownOutcome, err)
	}
	return command
}

func newAdminCommand() *cobra.Command {
	requestDKG := &cobra.Command{
		Use: "request-dkg", Short: "Ask a registry node for a new key before the regular key change", Args: cobra.NoArgs,
		Long: "Scheduled rounds keep their key, because bids may be sealed to them. The new key starts after the last scheduled round.",
	}
	attachAdmin(requestDKG, defaultTimeout, func(ctx context.Context, url string, _ []string) error {
		response, err := tuvalov1connect.NewRegistryAdminServiceClient(node.NewAdminClient(), url).RequestDkg(ctx, connect.NewRequest(&tuvalov1.RequestDkgRequest{}))
		if err != nil {
			return err
		}
		epoch, firstRound := response.Msg.GetEpoch(), network.Round(response.Msg.GetFirstRound())
		triggerTime := time.UnixMilli(response.Msg.GetFirstTriggerTimeMs()).UTC()
		return markChanged(printResult(requestDKG, map[string]any{"epoch": epoch, "first_round": firstRound, "trigger_time": triggerTime},
			"requested the DKG of epoch %d, whose key starts no earlier than %s\nearlier rounds are already scheduled and keep their keys", epoch, describeRound(firstRound, triggerTime)))
	})
	declareLost := &cobra.Command{
		Use: "declare-lost NAME", Short: "Tell a registry node or gateway that a peer's data is gone for good", Args: cobra.ExactArgs(1),
		Long: "Lets restarted replicas vote without waiting for that peer. If the peer held the only current copy of an entry, that entry is lost.",
	}
	attachAdmin(declareLost, defaultTimeout, func(ctx context.Context, url string, arguments []string) error {
		request := connect.NewRequest(&tuvalov1.DeclareReplicaLostRequest{Name: arguments[0]})
		if _, err := tuvalov1connect.NewReplicaAdminServiceClient(node.NewAdminClient(), url).DeclareReplicaLost(ctx, request); err != nil {
			return err
		}
		return markChanged(printResult(declareLost, map[string]string{"lost": arguments[0]}, "declared %s lost", arguments[0]))
	})
	return newGroup("admin", "Call a running node's admin listener", requestDKG, newKeyperMinimumCommand(),
		guardMarket(declareLost), guardMarket(newRecoverCommand()))
}
