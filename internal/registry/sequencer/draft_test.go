package sequencer

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/auction"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/auction/auctiontest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/networktest"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// After an outage, thousands of locks can be due.
func TestBacklogOfLocksLeavesRoomForACancellation(t *testing.T) {
	log := auctiontest.New(t, networktest.New(t, networktest.Options{}))
	for round := network.Round(100); round < 100+2*auction.MaxOperationCount; round++ {
		create := log.NewCreate(fmt.Sprint("due-", round), round, round)
		create.Terms.LatestRound = round
		log.CommitCommands(1, create)
	}
	log.CommitCommands(1, log.NewCreate("tender", 500, 500))
	cancellation := log.SignCommand(log.NewChange("tender", auction.ActionCancel, 0, 0))
	record := log.Commit(489, func(next *auction.Draft) error {
		addDueLocks(next, 1)
		return next.AddCommand(cancellation)
	})
	require.Len(t, record.Operations, auction.MaxOperationCount)
	require.Equal(t, auction.StatusCancelled, log.FindAuction("tender").Status)

	record = log.Commit(489, func(next *auction.Draft) error { addDueLocks(next, 1000); return nil })
	require.Len(t, record.Operations, auction.MaxOperationCount-reservedCommandCount, "commands must not stop the locks")
}
