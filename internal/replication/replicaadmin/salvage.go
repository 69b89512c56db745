package replicaadmin

import (
	"context"
	"errors"

	"github.com/tuvalo-exchange/tuvalo/internal/replication"
)

// Salvager is a Rebuilder whose state of format 1 is worth keeping without some of its keys.
type Salvager interface {
	PrepareSalvage(ctx context.Context) (replication.StateSalvage, error)
}

// unfinishedRecoveryError is an ErrOutcomeUnknown with its own message.
type unfinishedRecoveryError string

func (e unfinishedRecoveryError) Error() string      { return string(e) }
func (unfinishedRecoveryError) Is(target error) bool { return target == ErrOutcomeUnknown }

// salvageReplica never returns nil, because the group works only after a rebuild from the salvaged replica.
func (s *recoveryService) salvageReplica(ctx context.Context, salvager Salvager, ignoreUnreachable bool) error {
	salvage, err := salvager.PrepareSalvage(ctx)
	if err == nil {
		err = s.group.Salvage(ctx, salvage, ignoreUnreachable)
	}
	switch {
	case errors.Is(err, replication.ErrSalvageStarted):
		return errors.Join(ErrOutcomeUnknown, err)
	case err != nil:
		return err
	}
	s.runtime.Log.Warn("an operator has salvaged this replica")
	return unfinishedRecoveryError("this gateway has salvaged the data of format 1, but the recovery is not finished: stop the other gateways, " +
		`move each one's data directory elsewhere, start them, and run "tuvalo admin recover" at this gateway`)
}
