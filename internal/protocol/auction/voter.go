package auction

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"

	"github.com/tuvalo-exchange/tuvalo/network"
)

// ErrAlreadyVoted refuses a second record for one index.
var ErrAlreadyVoted = errors.New("already voted for another record")

// Voter is a keyper's rule for signing records. It is not safe for concurrent use.
//
// It only reads its State. So a final record overrides a conflicting vote: State.Apply takes it, and voting goes on at the next index.
type Voter struct {
	// LastLenientRound is the last round whose record an earlier release may have drafted, with a resumption that checkResumption refuses.
	// Such a record gets the vote, because the registry signs no other for its index, and the log would stop for good.
	LastLenientRound network.Round

	key   ed25519.PrivateKey
	state *State
	voted *Certificate
	save  func(*Certificate) error
}

// NewVoter returns the voter of the keyper that has key. save must sync its argument, and every
// final record before it. voted is the last value that save has synced, or nil.
func NewVoter(key ed25519.PrivateKey, state *State, voted *Certificate, save func(*Certificate) error) *Voter {
	return &Voter{key: key, state: state, voted: voted, save: save}
}

// Vote signs a record that the registry has signed. chain ends with the keyper's latest
// roster, and triggered is its latest verified trigger. A repeated call returns the same signature.
func (v *Voter) Vote(chain *network.Chain, signed *Certificate, triggered network.Round) (network.Signature, error) {
	hash := signed.ComputeHash(chain.ID)
	if err := checkFirstOfIndex(chain, v.voted, signed); err != nil {
		return network.Signature{}, err
	}
	if err := v.checkRecord(chain, signed, triggered); err != nil {
		return network.Signature{}, err
	}
	if v.voted == nil || v.voted.Index < signed.Index {
		// Sync before signing: a keyper that forgot a vote could sign a conflicting record.
		if err := v.save(signed); err != nil {
			return network.Signature{}, signed.wrapError(err)
		}
		v.voted = signed
	}
	return network.Sign(v.key, hash), nil
}

// SignDecision is a registry node's Vote. last is the last record that it has signed, or nil.
// The caller must sync probed before it sends the signature.
func (s *State) SignDecision(chain *network.Chain, key ed25519.PrivateKey, last, probed *Certificate) (network.Signature, error) {
	if err := cmp.Or(checkFirstOfIndex(chain, last, probed), probed.VerifyProbed(chain), s.Check(chain, &probed.Record)); err != nil {
		return network.Signature{}, err
	}
	return network.Sign(key, ComputeDecisionDigest(probed.ComputeHash(chain.ID), probed.RegistryVersion)), nil
}

// checkFirstOfIndex refuses next unless it is last, or has a higher index.
func checkFirstOfIndex(chain *network.Chain, last, next *Certificate) error {
	if last != nil && last.Index >= next.Index && last.ComputeHash(chain.ID) != next.ComputeHash(chain.ID) {
		return next.wrapError(fmt.Errorf("%w at index %d", ErrAlreadyVoted, last.Index))
	}
	return nil
}

func (v *Voter) checkRecord(chain *network.Chain, signed *Certificate, triggered network.Round) error {
	// The keys of removed registry nodes may be stolen.
	if latest := chain.GetLatestRoster().Version; signed.RegistryVersion < latest {
		return signed.wrapError(fmt.Errorf("signed by the registry of roster version %d, expected %d", signed.RegistryVersion, latest))
	}
	// Rounds never decrease along the log, so one from the future would end the changes of every auction.
	if signed.Round > triggered {
		return signed.wrapError(fmt.Errorf("round %d is above the latest trigger, %d", signed.Round, triggered))
	}
	if err := signed.VerifySigned(chain); err != nil {
		return err
	}
	draft, err := v.state.rebuildDraft(chain, &signed.Record)
	if err == nil && signed.Round > v.LastLenientRound {
		err = draft.resumptionError
	}
	return signed.wrapError(err)
}
