// Package consistency holds everything that a gateway's answer waits for.
//
// A commit of the bid log is not enough for an answer, for two reasons:
//
//   - The gateway may be paused or partitioned, and so miss a revocation or a recovery. Its state is
//     current only if a registry majority and the log's leader have answered recently ([Freshness]).
//   - All disks of the group may be restored from backups, which the group cannot detect by itself. An
//     effect is final only once the witnesses, a registry majority and the keypers, store its log position.
//
// A recovery that may have lost a final effect marks its round as incomplete, and each answer about
// that round carries the mark. No error of this package is final: the caller may repeat its call.
package consistency

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/node/registrysync"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/internal/replication"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/witness"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// ReplicationTimeout bounds a call that waits only for the registry and the other gateways.
const ReplicationTimeout = 5 * time.Second

// Barrier holds back a gateway's answers until they are current and final. It is safe for concurrent use.
type Barrier struct {
	// RegistryState covers the roster and the generation, and LogState the bid log with its revocations.
	RegistryState, LogState *Freshness

	group     *replication.Group
	log       *bidlog.Log
	witness   *witness.Client
	announcer *announcer
	// copiedCredentials holds the credential.ID of each revocation that this gateway has copied to the registry.
	copiedCredentials sync.Map
}

// NewBarrier returns the barrier of log, which group replicates and witnessClient reports. Call Start before the node runs.
func NewBarrier(follower *registrysync.Follower, group *replication.Group, log *bidlog.Log, witnessClient *witness.Client) *Barrier {
	follower.SetCatchUpSource(func() bool { return group.GetStatus().CaughtUp })
	return &Barrier{
		// A registry node's answer counts only if it knows no later roster, and it sends none to an obsolete generation.
		RegistryState: &Freshness{source: "a registry majority", confirm: follower.SyncRoster},
		LogState:      &Freshness{source: "the bid log's leader", confirm: log.WaitCurrent},
		group:         group, log: log, witness: witnessClient, announcer: &announcer{log: log, witness: witnessClient, fallbackDue: make(chan struct{}, 1)},
	}
}

// Start adds the barrier's tasks to runtime. Call it after every other source of status problems has
// been added, because the barrier reports staleness only if no earlier problem names the cause.
func (b *Barrier) Start(runtime *node.Runtime) {
	runtime.Go("announcements", b.announcer.run)
	runtime.Go("announcement fallbacks", b.announcer.runFallbacks)
	runtime.Go("registry confirmations", b.RegistryState.run)
	runtime.Go("log confirmations", b.LogState.run)
	runtime.OnStatus(b.RegistryState.addProblem)
	runtime.OnStatus(b.LogState.addProblem)
}

// ConfirmDecision runs decide, which proposes commands or reads their effect, and returns nil once that effect is final.
// It repeats decide after an election, so decide must be idempotent. An error leaves the outcome unknown.
func (b *Barrier) ConfirmDecision(ctx context.Context, decide func() error) error {
	return b.witness.Confirm(ctx, func() (witness.Decision, error) { return witness.Decision{NeedsConfirmation: true}, decide() })
}

// ConfirmConsumerAddition is ConfirmDecision for add, which adds a consumer. Every later recovery then retains all rounds.
func (b *Barrier) ConfirmConsumerAddition(ctx context.Context, add func() error) error {
	if err := b.witness.ConfirmConsumerUse(ctx); err != nil {
		return err
	}
	return b.ConfirmDecision(ctx, add)
}

// ConfirmReceipts is ConfirmDecision for a read of stored bids that get receipts. findRounds returns their rounds.
func (b *Barrier) ConfirmReceipts(ctx context.Context, findRounds func() ([]network.Round, error)) error {
	return b.ConfirmDecision(ctx, func() error {
		rounds, err := findRounds()
		if err != nil {
			return err
		}
		return b.witness.RepeatReservations(ctx, rounds)
	})
}

// WaitClosed returns once round has its bid set. That is final, unless IsUnwitnessed reports it afterwards.
func (b *Barrier) WaitClosed(ctx context.Context, round network.Round) error {
	return b.announcer.waitClosed(ctx, round)
}

// IsUnwitnessed reports whether the keypers have failed to confirm the close of round, so that a restore of both groups could change its bids without a mark.
func (b *Barrier) IsUnwitnessed(round network.Round) bool { return b.announcer.isUnwitnessed(round) }

// WaitWitnessed returns nil once IsUnwitnessed is false, and fails after ReplicationTimeout.
func (b *Barrier) WaitWitnessed(ctx context.Context, round network.Round) error {
	return b.announcer.waitWitnessed(ctx, round)
}

// WaitAttested returns once the attestations that have been read of the rounds through last are final.
func (b *Barrier) WaitAttested(ctx context.Context, last network.Round) error {
	return b.announcer.waitAttested(ctx, last)
}

// WrapProofSource returns a source that serves the proofs of local, which reads this gateway's log, once they are final.
// The log holds the attestations of a proof under its round plus keyOffset.
func (b *Barrier) WrapProofSource(local ProofSource, keyOffset network.Round) ProofSource {
	return announcedProofs{local, b.announcer, keyOffset}
}

// GetIncompleteRounds returns the rounds that a recovery has marked, because they may lack acknowledged bids.
func (b *Barrier) GetIncompleteRounds() roundset.Set { return b.log.GetIncompleteRounds() }

// CheckNotFenced fails unless the replica is known to be of the current generation.
// The caches of an obsolete replica could still answer, without the marks of the current generation.
func (b *Barrier) CheckNotFenced() error {
	if b.group.GetStatus().IsFenced {
		return errors.New("this gateway is not known to be of the current generation")
	}
	return nil
}

// ConfirmGeneration returns a generation that was the market's current one during the call.
func (b *Barrier) ConfirmGeneration(ctx context.Context) (uint64, error) {
	// A registry majority answers no gateway of an obsolete generation. In the other order, a replica could confirm its log in
	// the old generation, be replaced, and get the registry's answer before it has applied the new one.
	if err := b.RegistryState.ConfirmNow(ctx); err != nil {
		return 0, err
	}
	if err := b.LogState.ConfirmNow(ctx); err != nil {
		return 0, err
	}
	return b.group.GetGeneration().Number, nil
}
