package cli

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/duration"
)

func newCutoffCommand() *cobra.Command {
	return newGroup("cutoff", "Show or set how long before its trigger a round closes", newCutoffGetCommand(), newCutoffSetCommand())
}

func printCutoffMargin(command *cobra.Command, margin time.Duration) error {
	effect := "rounds close that long before their trigger time, to be anchored"
	if margin == 0 {
		effect = "rounds close at their trigger time and are not anchored"
	}
	return printResult(command, map[string]int64{"cutoff_margin_ms": margin.Milliseconds()}, "the cutoff margin is %s: %s", margin, effect)
}

func newCutoffGetCommand() *cobra.Command {
	command := &cobra.Command{Use: "get", Short: "Print the cutoff margin", Args: cobra.NoArgs}
	return attachSession(command, sessionFlags{timeout: defaultTimeout}, func(s *session, _ []string) error {
		margin, err := s.client.GetCutoffMargin(s.ctx)
		if err != nil {
			return err
		}
		return printCutoffMargin(command, margin)
	})
}

func newCutoffSetCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "set MARGIN", Short: "Set the cutoff margin, from 0 to 1m", Args: cobra.ExactArgs(1),
		Long: "A round's bids are anchored within the margin, which should exceed two round trips between the gateways' regions.\n" +
			"0 turns anchors off. The change applies from the next round, so announce a longer margin to traders first.\n" +
			"It needs the root key. No credential may set the margin.",
		Example: "  tuvalo cutoff set 200ms --network network.json --key exchange.key",
	}
	return attachExchange(command, func(s *session, exchange *client.Exchange, arguments []string) error {
		margin, err := duration.Parse(arguments[0])
		if err != nil {
			return fmt.Errorf("margin %w", err)
		}
		if err := exchange.SetCutoffMargin(s.ctx, margin); err != nil {
			return err
		}
		return markChanged(printCutoffMargin(command, margin))
	})
}
