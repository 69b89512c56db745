package cli

import (
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func TestRecoveryThatMarksOnlyAnAuctionListsNoRounds(t *testing.T) {
	printReport := func(rounds ...*tuvalov1.IncompleteRounds) string {
		var output strings.Builder
		command := &cobra.Command{}
		command.SetOut(&output)
		require.NoError(t, printRecovery(command, &tuvalov1.RecoverGroupResponse{
			Role: string(network.RoleGateway), IncompleteRounds: rounds, IncompleteAuctions: []string{"tender"},
		}))
		return output.String()
	}
	require.Contains(t, printReport(), `the auctions ["tender"] may lack acknowledged bids`)
	require.NotContains(t, printReport(), "rounds ")
	require.Regexp(t, "rounds 3.*5 may lack acknowledged bids", printReport(&tuvalov1.IncompleteRounds{FirstRound: 3, LastRound: 5}))
}
