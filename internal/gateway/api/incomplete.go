package api

import (
	"errors"
	"fmt"
	"net/http"
	"slices"

	"connectrpc.com/connect"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/admission"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/consistency"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/setkey"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// listIncompleteRounds returns the marked rounds among those of the stored bids, and the indexes of the stored bids of marked auctions.
func listIncompleteRounds(outcomes []admission.Outcome) (rounds []uint64, auctionIndexes []uint32) {
	for i := range outcomes {
		if outcome := &outcomes[i]; !outcome.Verdict.IsStored() || !outcome.IsRoundIncomplete {
			continue
		} else if outcome.Sealed.IsAuction() {
			auctionIndexes = append(auctionIndexes, uint32(i))
		} else {
			rounds = append(rounds, uint64(outcome.Sealed.Round))
		}
	}
	slices.Sort(rounds)
	return slices.Compact(rounds), auctionIndexes
}

// checkComplete refuses a request that names an incomplete round, unless the caller has said that it
// reads the round's mark. A caller that does not know the mark would take the answer for a complete one.
func checkComplete(barrier *consistency.Barrier, header http.Header, message any) error {
	request, hasRound := message.(interface{ GetRound() uint64 })
	if !hasRound {
		return nil
	}
	if err := barrier.CheckNotFenced(); err != nil {
		return convertError(err)
	}
	if named, isSetRequest := message.(setRequest); isSetRequest && named.GetAuction() != "" {
		return nil // Every caller that knows auctions reads marks, and the mark of the round itself is not about the auction.
	}
	rounds := setkey.SelectRounds(barrier.GetIncompleteRounds())
	if !rounds.Contains(network.Round(request.GetRound())) || header.Get(tuvalov1.AcceptIncompleteHeader) == "true" {
		return nil
	}
	span := rounds[rounds.FindIndex(network.Round(request.GetRound()))]
	// Released clients take FAILED_PRECONDITION for expiry, and retry DATA_LOSS for ever.
	refusal := connect.NewError(connect.CodeInvalidArgument, fmt.Errorf(
		"round %d may be incomplete: the gateways were recovered, and rounds %d to %d may lack acknowledged bids; "+
			`to read it anyway, pass --accept-incomplete, set the SDK's option acceptIncomplete, or send the header "%s: true"`,
		request.GetRound(), span.First, span.Last, tuvalov1.AcceptIncompleteHeader))
	detail, err := connect.NewErrorDetail(&tuvalov1.IncompleteRounds{FirstRound: uint64(span.First), LastRound: uint64(span.Last)})
	if err != nil {
		return errors.Join(refusal, err)
	}
	refusal.AddDetail(detail)
	return refusal
}
