package convert

import (
	"strings"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// ReadAuctionSummary decodes a gateway's summary of an auction.
func (r *Reader) ReadAuctionSummary(message *tuvalov1.AuctionSummary) proof.AuctionSummary {
	terms := message.GetTerms()
	return proof.AuctionSummary{
		Name: message.GetName(), Number: message.GetNumber(), Identity: ReadFixed[network.Hash](r, "identity", message.GetIdentity()),
		Terms: proof.AuctionTerms{
			EarliestRound: network.Round(terms.GetEarliestRound()), LatestRound: network.Round(terms.GetLatestRound()),
			BeforeClose: readPermissions(terms.GetBeforeClose()), AfterClose: readPermissions(terms.GetAfterClose()),
		},
		Version: message.GetVersion(), Status: proof.AuctionStatus(strings.ToLower(strings.TrimPrefix(message.GetStatus().String(), "AUCTION_STATUS_"))),
		ClosingRounds: Map(message.GetClosingRounds(), func(round uint64) network.Round { return network.Round(round) }),
		OpeningRound:  network.Round(message.GetOpeningRound()),
	}
}

func readPermissions(message *tuvalov1.AuctionPermissions) proof.AuctionPermissions {
	return proof.AuctionPermissions{Postpone: message.GetPostpone(), Halt: message.GetHalt(), Cancel: message.GetCancel()}
}
