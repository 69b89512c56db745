package api

import (
	"encoding/hex"
	"fmt"
	"log/slog"
	"path"
	"slices"

	"connectrpc.com/connect"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/internal/node/loglimit"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/auction"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/credential"
)

// subjectsPerLine keeps a line below the 16 KiB at which container runtimes split it.
const subjectsPerLine = 128

// auditLog writes the administrative acts to the node's log, as warnings so that only log_level "error" hides them.
// Anyone can send a token that does not verify, so those refusals have their own statement, and with it their own rate limit.
type auditLog struct{ log *slog.Logger }

// isAdministrative reports whether an authenticated procedure may change anything. A new one counts until it is classified.
func isAdministrative(procedure string) bool {
	if procedure == tuvalov1connect.ConsumerServiceAddConsumerProcedure || procedure == tuvalov1connect.ConsumerServiceRemoveConsumerProcedure {
		return true
	}
	return procedureScopes[procedure] != credential.ScopeReadBids &&
		procedure != tuvalov1connect.ExchangeServiceListTradersProcedure && procedure != tuvalov1connect.AuctionServiceGetAuctionKeyProcedure
}

func (a auditLog) describeCall(source *caller) *slog.Logger {
	call := fmt.Sprintf("%.64s", path.Base(source.procedure)) // The caller chooses the path.
	return a.log.With("call", call, "credential", source.Name, "credential_id", source.ID, "client", source.address)
}

// logRefusal logs err if it refuses source, and returns it.
func (a auditLog) logRefusal(source *caller, err error) error {
	if code := connect.CodeOf(err); code == connect.CodeUnauthenticated || code == connect.CodePermissionDenied {
		a.describeCall(source).Warn("credential refused", "error", err)
	}
	return err
}

// logUnverifiedRefusal logs a token that did not verify, so that the name and ID of source are only its claims.
func (a auditLog) logUnverifiedRefusal(source *caller, err error) {
	a.describeCall(source).Warn("credential refused", "is_verified", false, "error", fmt.Sprintf("%.512s", err))
}

// logAct precedes the act, which may take effect although this gateway crashes or reports an error.
func (a auditLog) logAct(source *caller, message any) {
	log, subjects := loglimit.RemoveLimit(a.describeCall(source)), listSubjects(message)
	for chunk := range slices.Chunk(subjects, subjectsPerLine) {
		log.Warn("administrative act", "subject_count", len(subjects), "subjects", chunk)
	}
}

// listSubjects truncates what it takes from message, which has not been validated yet.
func listSubjects(message any) []string {
	formatIdentity := func(identity []byte) string { return hex.EncodeToString(identity[:min(len(identity), 32)]) }
	switch request := message.(type) {
	case *tuvalov1.EnrollTradersRequest:
		return convert.Map(request.GetTraders(), func(trader *tuvalov1.Trader) string {
			return fmt.Sprintf("%s bids_per_second:%d", formatIdentity(trader.GetIdentity()), trader.GetBidsPerSecond())
		})
	case *tuvalov1.RevokeTradersRequest:
		return convert.Map(request.GetIdentities(), formatIdentity)
	case *tuvalov1.RevokeCredentialRequest:
		var id credential.ID
		copy(id[:], request.GetId())
		return []string{id.String()}
	case *tuvalov1.SubmitAuctionCommandRequest:
		if command, err := auction.ParseCommand(request.GetCommand()); err == nil {
			return []string{fmt.Sprintf("%s %.128q version:%d closing_round:%d opening_round:%d",
				command.Action, command.Name, command.Version, command.ClosingRound, command.OpeningRound)}
		}
	}
	return []string{fmt.Sprintf("%.256v", message)}
}
