package gateway

import (
	"encoding/hex"
	"fmt"
	"log/slog"
	"path"
	"slices"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/time/rate"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/credential"
)

// subjectsPerLine keeps a line below the 16 KiB at which container runtimes split it.
const subjectsPerLine = 128

// auditLog writes the administrative acts to the node's log, as warnings so that only log_level "error" hides them.
type auditLog struct {
	log *slog.Logger
	// refusalLimiter keeps the holder of a revoked credential from flooding the log.
	refusalLimiter *rate.Limiter
}

func newAuditLog(log *slog.Logger) auditLog {
	return auditLog{log, rate.NewLimiter(rate.Every(time.Second), 100)}
}

// isAdministrative reports whether an authenticated procedure may change anything. A new one counts until it is classified.
func isAdministrative(procedure string) bool {
	return procedureScopes[procedure] != credential.ScopeReadBids &&
		procedure != tuvalov1connect.ExchangeServiceListTradersProcedure
}

func (a auditLog) describeCall(grant credential.Grant, procedure, address string) *slog.Logger {
	return a.log.With("call", path.Base(procedure), "credential", grant.Name, "credential_id", grant.ID, "client", address)
}

func (a auditLog) logRefusal(grant credential.Grant, procedure, address string, err error) {
	if connect.CodeOf(err) != connect.CodeUnavailable && a.refusalLimiter.Allow() {
		a.describeCall(grant, procedure, address).Warn("credential refused", "error", err)
	}
}

// logAct precedes the act, which may take effect although this gateway crashes or reports an error.
func (a auditLog) logAct(grant credential.Grant, request connect.AnyRequest) {
	log, subjects := a.describeCall(grant, request.Spec().Procedure, request.Peer().Addr), listSubjects(request.Any())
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
	}
	return []string{fmt.Sprintf("%.256v", message)}
}
