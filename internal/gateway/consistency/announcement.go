package consistency

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/setkey"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/witness"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

const (
	// announcementSpacing combines the closes of a backlog. The burst keeps a round's attestations and readers from delaying the next close.
	announcementSpacing    = 10 * time.Millisecond
	announcementBurstCount = 4
	// keyperTimeout is how long a caller that accepts an unwitnessed bid set waits for the keypers. It must open within 3 s.
	keyperTimeout = time.Second
	// keyperRetryDelay follows a failed call of the keypers, and adds to the opening time after their outage.
	keyperRetryDelay = 100 * time.Millisecond
)

var errNotCopied = errors.New("the keypers have not confirmed this gateway's position in the bid log; start them, " +
	"repair their links to the gateways or the registry, or their disks if their status warns of slow fsyncs")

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
	// announced is what the registry knows, and copied what the keypers have confirmed.
	announced, copied announcedState
	// attemptedRound is the last closed round whose first call of the keypers has failed or has taken keyperTimeout.
	attemptedRound network.Round
	// requestedCopy covers copied and the calls in flight.
	requestedCopy announcedState
	changed       wakeup.Broadcast
	// setReadAt and proofReadAt are the last times at which a reader of bid sets or of proofs needed copied.
	// Only a gateway with readers calls the keypers, whom all markets share.
	setReadAt, proofReadAt time.Time
	copyDue                wakeup.Broadcast
	// fallbackDue is signalled when a call of the keypers has failed or has taken keyperTimeout.
	fallbackDue chan struct{}
}

func (a *announcer) getAnnounced() announcedState {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.announced
}

// findReaders also counts a recent read, so that the next round is copied before its reader arrives.
func (a *announcer) findReaders() (hasSetReaders, hasProofReaders bool, requestedCopy announcedState) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return time.Since(a.setReadAt) < ReplicationTimeout, time.Since(a.proofReadAt) < ReplicationTimeout, a.requestedCopy.merge(a.copied)
}

func (a *announcer) readState() (position witness.Position, state announcedState) {
	position = a.witness.ReadPosition(func() {
		state = announcedState{a.log.GetProgress().ClosedThrough, a.log.GetAttestationChanges().Version}
	})
	return position, state
}

// run announces each close at once, so that its round normally does not wait.
// Its calls overlap, because one can wait for a paused registry node.
func (a *announcer) run(ctx context.Context) error {
	var calls sync.WaitGroup
	defer calls.Wait()
	var awaited *pendingNotice
	for limiter := rate.NewLimiter(rate.Every(announcementSpacing), announcementBurstCount); wakeup.Sleep(ctx, limiter.Reserve().Delay()); {
		progressed, attested, copyDue := a.log.WatchProgress(), a.log.WatchAttestations(), a.copyDue.GetChannel()
		position, next := a.readState()
		awaited = a.followNotices(awaited, &pendingNotice{position, next})
		copyState := func(state announcedState, announce func(context.Context, witness.Position) error) {
			a.raiseState(&a.requestedCopy, state)
			calls.Go(func() { a.copyState(ctx, state, func(ctx context.Context) error { return announce(ctx, position) }) })
		}
		switch hasSetReaders, hasProofReaders, requestedCopy := a.findReaders(); {
		case hasProofReaders && next.attestationVersion > requestedCopy.attestationVersion:
			copyState(next, a.witness.AnnounceToKeypers)
		case hasSetReaders && next.closedRound > requestedCopy.closedRound:
			copyState(announcedState{closedRound: next.closedRound}, a.witness.AnnounceCloseToKeypers)
		}
		if next.isAheadOf(a.getAnnounced()) {
			calls.Go(func() {
				if a.witness.Announce(ctx, position) == nil { // The next call repeats a failed one.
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

// pendingNotice is a state that the leader's next confirmations will cover.
type pendingNotice struct {
	position witness.Position
	state    announcedState
}

// followNotices lets copied advance without a reader, so that a later outage of the keypers holds back no earlier round.
// It returns the one of its arguments to pass as awaited next time.
func (a *announcer) followNotices(awaited, current *pendingNotice) *pendingNotice {
	a.raiseState(&a.copied, announcedState{closedRound: a.witness.GetKeyperClosedRound()})
	if awaited == nil {
		return current
	}
	isNoticed, isPossible := a.witness.HasKeyperNotice(awaited.position)
	if isNoticed {
		a.raiseState(&a.copied, awaited.state)
	} else if isPossible {
		return awaited
	}
	return current
}

// copyState makes run repeat announce if that fails.
func (a *announcer) copyState(ctx context.Context, state announcedState, announce func(context.Context) error) {
	markAttempted := func() {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		a.attemptedRound = max(a.attemptedRound, state.closedRound)
		a.changed.Notify()
		wakeup.Signal(a.fallbackDue)
	}
	defer time.AfterFunc(keyperTimeout, markAttempted).Stop()
	ctx, cancel := context.WithTimeout(ctx, ReplicationTimeout)
	defer cancel()
	if announce(ctx) == nil {
		a.raiseState(&a.copied, state)
		return
	}
	markAttempted()
	wakeup.Sleep(ctx, keyperRetryDelay)
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.requestedCopy = announcedState{}
	a.copyDue.Notify()
}

func (a *announcer) raiseState(state *announcedState, next announcedState) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if next.isAheadOf(*state) {
		*state = state.merge(next)
		a.log.ForgetAttestationChanges(min(a.announced.attestationVersion, a.copied.attestationVersion))
		a.changed.Notify()
	}
}

// waitUntil returns once check, which it calls with the mutex, reports both witnesses. readAt is that of the caller's kind of reader.
func (a *announcer) waitUntil(ctx context.Context, readAt *time.Time, check func() (isAnnounced, isCopied bool)) error {
	for deadline := time.Now().Add(ReplicationTimeout); ; {
		a.mutex.Lock()
		isAnnounced, isCopied := check()
		changed := a.changed.GetChannel()
		*readAt = time.Now()
		a.mutex.Unlock()
		if !isCopied {
			a.copyDue.Notify()
		} else if isAnnounced {
			return nil
		}
		if timeout := time.Until(deadline); timeout <= 0 || !wakeup.Wait(ctx, changed, timeout) {
			if isAnnounced {
				return errors.Join(errNotCopied, ctx.Err())
			}
			return errors.Join(errors.New("no registry majority has confirmed this gateway's position in the bid log"), ctx.Err())
		}
	}
}

// waitClosed returns once round has its bid set, which is final unless isUnwitnessed reports it.
func (a *announcer) waitClosed(ctx context.Context, round network.Round) error {
	if round = setkey.GetRound(round); round > a.getAnnounced().closedRound {
		if err := a.log.WaitClosed(ctx, round); err != nil {
			return err
		}
	}
	return a.waitUntil(ctx, &a.setReadAt, func() (isAnnounced, isCopied bool) {
		return round <= a.announced.closedRound, round <= max(a.copied.closedRound, a.attemptedRound)
	})
}

// isUnwitnessed reports whether waitClosed can have returned for round without the keypers' confirmation.
func (a *announcer) isUnwitnessed(round network.Round) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return round > a.copied.closedRound && round <= a.attemptedRound
}

func (a *announcer) waitWitnessed(ctx context.Context, round network.Round) error {
	if !a.isUnwitnessed(round) {
		return nil
	}
	return a.waitUntil(ctx, &a.setReadAt, func() (isAnnounced, isCopied bool) { return true, round <= a.copied.closedRound })
}

// waitAttested returns once the attestations that have been read of the rounds through last are final.
func (a *announcer) waitAttested(ctx context.Context, last network.Round) error {
	return a.waitForAttestationVersion(ctx, func() bool {
		firstChanged := a.log.GetAttestationChanges().FirstRound
		return firstChanged != 0 && last >= firstChanged
	})
}

// waitForFinalProofs returns once proofs, which have been read, are final. One that both witnesses have confirmed
// before needs neither, even if a late keyper has attested since, so it can be exported while they are down.
func (a *announcer) waitForFinalProofs(ctx context.Context, proofs []proof.Proof, keyOffset network.Round) error {
	return a.waitForAttestationVersion(ctx, func() bool {
		return slices.ContainsFunc(proofs, func(read proof.Proof) bool {
			read.Release.Round += keyOffset
			return a.log.MayHaveChangedProof(read)
		})
	})
}

// waitForAttestationVersion returns once both witnesses know the current version, or one after which mayHaveChanged is false.
func (a *announcer) waitForAttestationVersion(ctx context.Context, mayHaveChanged func() bool) error {
	if !mayHaveChanged() {
		return nil
	}
	current := a.log.GetAttestationChanges().Version
	return a.waitUntil(ctx, &a.proofReadAt, func() (isAnnounced, isCopied bool) {
		if !mayHaveChanged() {
			return true, true
		}
		return current <= a.announced.attestationVersion, current <= a.copied.attestationVersion
	})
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
