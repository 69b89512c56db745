package consistency

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/setkey"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/witness"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

const (
	// announcementSpacing combines the closes of a backlog.
	announcementSpacing = 10 * time.Millisecond
	// keyperTimeout is how long a bid set or a proof waits for the keypers. A released round must open within 3 s without them.
	keyperTimeout = time.Second
)

// announcedState is what no restore of the gateways' disks can change undetected.
type announcedState struct {
	closedRound network.Round
	// attestationVersion is that of bidlog.AttestationChanges.
	attestationVersion uint64
}

func (s announcedState) isAheadOf(other announcedState) bool {
	return s.closedRound > other.closedRound || s.attestationVersion > other.attestationVersion
}

func (s announcedState) merge(other announcedState) announcedState {
	return announcedState{max(s.closedRound, other.closedRound), max(s.attestationVersion, other.attestationVersion)}
}

// announcer holds back bid sets and proofs until a registry majority and the keypers know the log position behind them.
// Restored gateways could otherwise sign a round again, without a bid that nobody had acknowledged.
type announcer struct {
	log     *bidlog.Log
	witness *witness.Client

	mutex sync.Mutex
	// announced is what the registry knows, and copied what has been sent to the keypers, until their confirmation or keyperTimeout.
	announced, copied announcedState
	changed           wakeup.Broadcast
	// setReadAt and proofReadAt are the last times at which a reader of bid sets or of proofs needed copied.
	// Only a gateway with readers calls the keypers, whom all markets share.
	setReadAt, proofReadAt time.Time
	copyDue                wakeup.Broadcast
}

func (a *announcer) getAnnounced() announcedState {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.announced
}

// findReaders also counts a recent read, so that the next round is copied before its reader arrives.
func (a *announcer) findReaders() (hasSetReaders, hasProofReaders bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return time.Since(a.setReadAt) < ReplicationTimeout, time.Since(a.proofReadAt) < ReplicationTimeout
}

// run announces each close at once, so that its round normally does not wait.
// Its calls overlap, because one can wait for a paused registry node.
func (a *announcer) run(ctx context.Context) error {
	var calls sync.WaitGroup
	defer calls.Wait()
	var requestedCopy announcedState
	for wakeup.Sleep(ctx, announcementSpacing) {
		progressed, attested, copyDue := a.log.WatchProgress(), a.log.WatchAttestations(), a.copyDue.GetChannel()
		var next announcedState
		position := a.witness.ReadPosition(func() {
			next = announcedState{a.log.GetProgress().ClosedThrough, a.log.GetAttestationChanges().Version}
		})
		copyState := func(state announcedState, announce func(context.Context, witness.Position) error) {
			requestedCopy = requestedCopy.merge(state)
			calls.Go(func() {
				callContext, cancel := context.WithTimeout(ctx, keyperTimeout)
				defer cancel()
				// Each acknowledged bid of the round has its own confirmation, so a failure puts only unacknowledged ones at risk.
				if _ = announce(callContext, position); ctx.Err() == nil {
					a.raiseState(&a.copied, state)
				}
			})
		}
		switch hasSetReaders, hasProofReaders := a.findReaders(); {
		case hasProofReaders && next.attestationVersion > requestedCopy.attestationVersion:
			copyState(next, a.witness.AnnounceToKeypers)
		case hasSetReaders && next.closedRound > requestedCopy.closedRound:
			copyState(announcedState{closedRound: next.closedRound}, a.witness.AnnounceCloseToKeypers)
		}
		if next.isAheadOf(a.getAnnounced()) {
			calls.Go(func() {
				if a.witness.Announce(ctx, position) == nil { // The next call repeats a failed one.
					a.log.ForgetAttestationChanges(next.attestationVersion)
					a.raiseState(&a.announced, next)
				}
			})
		}
		select {
		case <-ctx.Done():
		case <-progressed:
		case <-attested:
		case <-copyDue:
		case <-time.After(RefreshInterval):
		}
	}
	return nil
}

func (a *announcer) raiseState(state *announcedState, next announcedState) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	*state = state.merge(next)
	a.changed.Notify()
}

// waitUntil returns once the registry knows atRegistry and the keypers know atKeypers.
func (a *announcer) waitUntil(ctx context.Context, atRegistry, atKeypers announcedState) error {
	for deadline := time.Now().Add(ReplicationTimeout); ; {
		a.mutex.Lock()
		isAnnounced, isCopied, changed := !atRegistry.isAheadOf(a.announced), !atKeypers.isAheadOf(a.copied), a.changed.GetChannel()
		if atKeypers.closedRound > 0 {
			a.setReadAt = time.Now()
		} else {
			a.proofReadAt = time.Now()
		}
		a.mutex.Unlock()
		if !isCopied {
			a.copyDue.Notify()
		} else if isAnnounced {
			return nil
		}
		if timeout := time.Until(deadline); timeout <= 0 || !wakeup.Wait(ctx, changed, timeout) {
			if isAnnounced {
				return errors.Join(errors.New("the keypers have not confirmed this gateway's position in the bid log"), ctx.Err())
			}
			return errors.Join(errors.New("no registry majority has confirmed this gateway's position in the bid log"), ctx.Err())
		}
	}
}

// waitClosed returns once round has its final bid set.
func (a *announcer) waitClosed(ctx context.Context, round network.Round) error {
	if round = setkey.GetRound(round); round > a.getAnnounced().closedRound {
		if err := a.log.WaitClosed(ctx, round); err != nil {
			return err
		}
	}
	return a.waitUntil(ctx, announcedState{closedRound: round}, announcedState{closedRound: round})
}

// waitAttested returns once the attestations that have been read of the rounds through last are final.
func (a *announcer) waitAttested(ctx context.Context, last network.Round) error {
	firstChanged := a.log.GetAttestationChanges().FirstRound
	return a.waitForAttestationVersion(ctx, firstChanged != 0 && last >= firstChanged)
}

// waitForFinalProofs returns once proofs, which have been read, are final. One that was announced
// before needs no registry, even if a late keyper has attested since, so it can be exported while the registry is down.
func (a *announcer) waitForFinalProofs(ctx context.Context, proofs []proof.Proof, keyOffset network.Round) error {
	return a.waitForAttestationVersion(ctx, slices.ContainsFunc(proofs, func(read proof.Proof) bool {
		read.Release.Round += keyOffset
		return a.log.MayHaveChangedProof(read)
	}))
}

func (a *announcer) waitForAttestationVersion(ctx context.Context, needsRegistry bool) error {
	current := announcedState{attestationVersion: a.log.GetAttestationChanges().Version}
	if !needsRegistry {
		return a.waitUntil(ctx, announcedState{}, current)
	}
	return a.waitUntil(ctx, current, current)
}

// ProofSource returns the proofs of 1 to count rounds from first, once the first exists.
type ProofSource interface {
	WaitProofs(ctx context.Context, first network.Round, count int) ([]proof.Proof, error)
}

// announcedProofs serves only final proofs.
type announcedProofs struct {
	source    ProofSource
	announcer *announcer
	keyOffset network.Round
}

func (p announcedProofs) WaitProofs(ctx context.Context, first network.Round, count int) ([]proof.Proof, error) {
	loadCount := p.announcer.log.GetLoadCount()
	proofs, err := p.source.WaitProofs(ctx, first, count)
	if err != nil {
		return nil, err
	}
	if err := p.announcer.waitForFinalProofs(ctx, proofs, p.keyOffset); err != nil {
		return nil, err
	}
	if loadCount != p.announcer.log.GetLoadCount() {
		return p.WaitProofs(ctx, first, count)
	}
	return proofs, nil
}
