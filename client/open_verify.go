package client

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/compute/keypool"
	"github.com/tuvalo-exchange/tuvalo/internal/crypto/threshold"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// answerVerifier checks a round's key, its release and its anchor once, not once per gateway.
type answerVerifier struct {
	// keyMutex guards signatureCheck, which is nil until a round key has been verified ahead of its release.
	keyMutex                 sync.Mutex
	keyCheck, signatureCheck lazyVerifier

	releaseMutex sync.Mutex
	release      *network.Release

	anchorMutex sync.Mutex
	anchor      *proof.Anchor
	anchorQuery sync.Once
}

// lazyVerifier creates its verifier once. An urgent round calls prepare ahead of time, which halves the time of verify.
type lazyVerifier func() (*threshold.Verifier, error)

func newLazyVerifier(publicKey network.G1, preimage threshold.Preimage) lazyVerifier {
	return sync.OnceValues(func() (*threshold.Verifier, error) { return threshold.NewVerifier(publicKey, preimage) })
}

func (l lazyVerifier) prepare() { _, _ = l() } // verify returns the error.

func (l lazyVerifier) verify(signature network.G2) error {
	verifier, err := l()
	if err != nil {
		return err
	}
	return verifier.Verify(signature)
}

// receiveRoundKey verifies a key that comes ahead of its release.
func (o *opening) receiveRoundKey(ctx context.Context, encoded []byte) error {
	var reader convert.Reader
	key := convert.ReadFixed[network.G2](&reader, "round_key", encoded)
	if reader.Err != nil {
		return reader.Err
	}
	return o.setRoundKey(ctx, key, func() error {
		if err := o.verifier.keyCheck.verify(key); err != nil {
			return fmt.Errorf("%s is not the key of round %d in epoch %d: %w", key, o.target.Round, o.target.Epoch, err)
		}
		if o.scope.auction != nil {
			return nil
		}
		digest := o.exchange.client.GetChain().ComputeReleaseDigest(o.target.Epoch, o.target.Round, key)
		o.verifier.signatureCheck = newLazyVerifier(o.target.PublicKey, threshold.NewReleasePreimage(digest))
		o.tasks.Go(o.verifier.signatureCheck.prepare)
		return nil
	})
}

// setRoundKey starts the workers if verifyKey succeeds, unless another gateway's key has done so.
func (o *opening) setRoundKey(ctx context.Context, key network.G2, verifyKey func() error) error {
	o.verifier.keyMutex.Lock()
	defer o.verifier.keyMutex.Unlock()
	if o.roundKey.Get() != nil {
		return nil
	}
	var verification errgroup.Group
	verification.Go(verifyKey)
	opener, err := bid.NewOpener(o.target, key)
	if err == nil && o.isUrgent() && o.throttle.byteCount.Load() > 0 {
		o.tasks.Go(opener.GetPairing().Prepare)
	}
	if err := cmp.Or(verification.Wait(), err); err != nil {
		return err
	}
	o.exchange.client.triggers.recordRelease(o.keyRound)
	o.roundKey.Resolve(keypool.RoundKey{Key: key, Opener: opener})
	o.throttle.isKeySet.Store(true)
	o.sendEvent(ctx, o.deriver.handleRoundKey)
	return nil
}

func (o *opening) verifyRelease(release network.Release) error {
	o.verifier.releaseMutex.Lock()
	defer o.verifier.releaseMutex.Unlock()
	if o.verifier.release != nil && *o.verifier.release == release {
		return nil
	}
	if auction := o.scope.auction; auction != nil {
		if err := auction.VerifyRelease(o.target.NetworkID, &release); err != nil {
			return markInvalid(err)
		}
	} else if !o.isReleaseOfRoundKey(release) && !o.passesInBatch(release) {
		if err := o.exchange.client.verifyRelease(o.entry, o.target.Round, &release); err != nil {
			return err
		}
	}
	o.verifier.release = &release
	return nil
}

// passesInBatch reports whether release is that of the round, and has been verified together with those of other rounds.
func (o *opening) passesInBatch(release network.Release) bool {
	var delay time.Duration
	if o.isBacklog && !o.throttle.isOldest() {
		delay = releaseBatchDelay
	}
	return release.Round == o.target.Round && o.exchange.releases.tryVerify(o.exchange.client.GetChain(), o.entry, release, delay)
}

// verifyAnchor returns an anchor of set. It verifies received only if no other gateway has sent a valid one.
func (v *answerVerifier) verifyAnchor(chain *network.Chain, entry *network.ScheduleEntry, set proof.BidSet, received *proof.Anchor) (*proof.Anchor, error) {
	v.anchorMutex.Lock()
	defer v.anchorMutex.Unlock()
	if v.anchor == nil || v.anchor.BidSet != set {
		if err := received.VerifyBidSet(chain, entry, set); err != nil {
			return nil, markInvalid(err)
		}
		v.anchor = received
	}
	return v.anchor, nil
}

// isReleaseOfRoundKey reports whether release is the key that receiveRoundKey has verified, with its valid signature.
func (o *opening) isReleaseOfRoundKey(release network.Release) bool {
	o.verifier.keyMutex.Lock()
	check, roundKey := o.verifier.signatureCheck, o.roundKey.Get()
	o.verifier.keyMutex.Unlock()
	if check == nil || roundKey == nil {
		return false
	}
	expected := network.Release{Round: o.target.Round, Epoch: o.target.Epoch, Key: roundKey.Key, Signature: release.Signature}
	return release == expected && check.verify(release.Signature) == nil
}

// addRegistryDecision asks the registry, once per opening, about a round whose summary lacks the anchor of set.
// That gateway may have missed countersignatures or denials. An anchor of other bids leaves the round undecided.
func (o *opening) addRegistryDecision(ctx context.Context, set proof.BidSet) {
	o.verifier.anchorQuery.Do(func() {
		// A silent minority of the registry must not delay the next round. Its silence only leaves this one undecided.
		answer, _ := o.scope.askRegistry(ctx, o.entry, set.Round, o.exchange.client.genesis.GetPeriod()/2)
		if answer.Anchor == nil || answer.Anchor.BidSet == set {
			o.sendEvent(ctx, func() error { o.addEvidence(&roundEvidence{o.evidence.root, answer.Decision}); return nil })
		}
	})
}
