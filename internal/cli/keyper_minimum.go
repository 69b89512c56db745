package cli

import (
	"context"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/internal/node"
)

func newKeyperMinimumCommand() *cobra.Command {
	attachChange := func(command *cobra.Command, isLifted bool, verb string) *cobra.Command {
		return attachAdmin(command, defaultTimeout, func(ctx context.Context, url string, _ []string) error {
			request := connect.NewRequest(&tuvalov1.SetKeyperMinimumRequest{IsLifted: isLifted})
			if _, err := tuvalov1connect.NewKeyperMinimumServiceClient(node.NewAdminClient(), url).SetKeyperMinimum(ctx, request); err != nil {
				return err
			}
			return markChanged(printResult(command, map[string]bool{"is_lifted": isLifted},
				"%s the keyper minimum at this registry node; the gateways follow once a majority of the registry nodes agrees", verb))
		})
	}
	lift := &cobra.Command{
		Use: "lift", Short: "Let a network that has lost its keypers answer without them", Args: cobra.NoArgs,
		Long: "Run it at every registry node. Gateways then start, and give receipts, with any number of keypers.\n" +
			"Until the minimum is restored, a restore of both the registry and the gateways can lose bids without a mark.\n" +
			"It lasts until the node restarts. The setting registry.start_without_keypers lasts for good.",
	}
	restore := &cobra.Command{Use: "restore", Short: "Undo a lift at one registry node", Args: cobra.NoArgs}
	return newGroup("keyper-minimum", "Lift or restore the number of keypers that must confirm an answer",
		attachChange(lift, true, "lifted"), attachChange(restore, false, "restored"))
}
