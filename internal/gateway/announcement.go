package gateway

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// announcementSpacing combines the closes of a backlog.
const announcementSpacing = 10 * time.Millisecond

// announcedState is what no restore of the gateways' disks can change undetected.
type announcedState struct {
	closedRound network.Round
	// attestationVersion is that of bidlog.AttestationChanges.
	attestationVersion uint64
}

// announcer holds back bid sets and proofs until a registry majority knows the log position behind them.
// Restored gateways could otherwise sign a round again, without a bid that nobody had acknowledged.
type announcer struct {
	*gateway

	mutex     sync.Mutex
	announced announcedState
	changed   wakeup.Broadcast
}

func (a *announcer) getAnnounced() (announcedState, <-chan struct{}) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.announced, a.changed.GetChannel()
}

// run announces each close at once, so that its round normally does not wait.
// Its calls overlap, because one can wait for a paused registry node.
func (a *announcer) run(ctx context.Context) error {
	var calls sync.WaitGroup
	defer calls.Wait()
	for wakeup.Sleep(ctx, announcementSpacing) {
		progressed, attested := a.log.WatchProgress(), a.log.WatchAttestations()
		var next announcedState
		position := a.witness.ReadPosition(func() {
			next = announcedState{a.log.GetProgress().ClosedThrough, a.log.GetAttestationChanges().Version}
		})
		if announced, _ := a.getAnnounced(); next.closedRound > announced.closedRound || next.attestationVersion > announced.attestationVersion {
			calls.Go(func() {
				if a.witness.Announce(ctx, position) == nil { // The next call repeats a failed one.
					a.raiseAnnounced(next)
				}
			})
		}
		select {
		case <-ctx.Done():
		case <-progressed:
		case <-attested:
		case <-time.After(confirmationInterval):
		}
	}
	return nil
}

func (a *announcer) raiseAnnounced(next announcedState) {
	a.log.ForgetAttestationChanges(next.attestationVersion)
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.announced = announcedState{max(a.announced.closedRound, next.closedRound), max(a.announced.attestationVersion, next.attestationVersion)}
	a.changed.Notify()
}

func (a *announcer) waitUntil(ctx context.Context, isCovered func(announcedState) bool) error {
	for deadline := time.Now().Add(replicationTimeout); ; {
		announced, changed := a.getAnnounced()
		if isCovered(announced) {
			return nil
		}
		if timeout := time.Until(deadline); timeout <= 0 || !wakeup.Wait(ctx, changed, timeout) {
			return errors.Join(errors.New("no registry majority has confirmed this gateway's position in the bid log"), ctx.Err())
		}
	}
}

// waitClosed returns once round has its final bid set.
func (a *announcer) waitClosed(ctx context.Context, round network.Round) error {
	if announced, _ := a.getAnnounced(); round <= announced.closedRound {
		return nil
	}
	if err := a.log.WaitClosed(ctx, round); err != nil {
		return err
	}
	return a.waitUntil(ctx, func(announced announcedState) bool { return round <= announced.closedRound })
}

// waitAttested returns once the attestations that have been read of the rounds through last are final.
// Older rounds need no registry, so their proofs can be exported while it is down.
func (a *announcer) waitAttested(ctx context.Context, last network.Round) error {
	changes := a.log.GetAttestationChanges()
	if changes.FirstRound == 0 || last < changes.FirstRound {
		return nil
	}
	return a.waitUntil(ctx, func(announced announcedState) bool { return changes.Version <= announced.attestationVersion })
}

// announcedProofs serves only final proofs.
type announcedProofs struct {
	source    proofSource
	announcer *announcer
}

func (p announcedProofs) WaitProofs(ctx context.Context, first network.Round, count int) ([]proof.Proof, error) {
	loadCount := p.announcer.log.GetLoadCount()
	proofs, err := p.source.WaitProofs(ctx, first, count)
	if err != nil {
		return nil, err
	}
	if err := p.announcer.waitAttested(ctx, first+network.Round(len(proofs)-1)); err != nil {
		return nil, err
	}
	if loadCount != p.announcer.log.GetLoadCount() {
		return p.WaitProofs(ctx, first, count)
	}
	return proofs, nil
}
