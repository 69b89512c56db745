package threshold

import (
	"fmt"

	"github.com/tuvalo-exchange/tuvalo/network"
)

// Domain defines what the releases of a series sign. It returns the message whose signature
// is the key of round or, if key is not nil, the signature of its release.
type Domain func(epoch network.Epoch, round network.Round, key *network.G2) Preimage

// NewRoundDomain returns the Domain of a network's rounds.
func NewRoundDomain(chain *network.Chain) Domain {
	return func(epoch network.Epoch, round network.Round, key *network.G2) Preimage {
		if key == nil {
			return NewRoundPreimage(round)
		}
		return NewReleasePreimage(chain.ComputeReleaseDigest(epoch, round, *key))
	}
}

// VerifyReleases checks the keys and signatures of releases that entry covers, with one pairing check
// for all of them. The error names an invalid round.
func (d Domain) VerifyReleases(entry *network.ScheduleEntry, releases []network.Release) error {
	committee, err := NewCommittee(entry.Epoch)
	if err != nil {
		return err
	}
	var preimages []Preimage
	var values []network.G2
	for _, release := range releases {
		if assignment := &entry.Assignment; !assignment.Contains(release.Round) || release.Epoch != assignment.Epoch {
			return fmt.Errorf("round %d of epoch %d is not in the assignment of rounds %d to %d to epoch %d",
				release.Round, release.Epoch, assignment.FirstRound, assignment.LastRound, assignment.Epoch)
		}
		preimages = append(preimages, d(release.Epoch, release.Round, nil), d(release.Epoch, release.Round, &release.Key))
		values = append(values, release.Key, release.Signature)
	}
	messages := HashAllLazily(preimages...)
	if signatures, err := ParseSignatures(values); err == nil && committee.VerifyBatch(messages, signatures) {
		return nil
	}
	for i := range messages {
		release, fieldName := &releases[i/2], [...]string{"key", "signature"}[i%2]
		signature, err := ParseSignature(values[i])
		if err != nil {
			return fmt.Errorf("round %d: %s: %w", release.Round, fieldName, err)
		}
		if !committee.Verify(messages[i], signature) {
			return fmt.Errorf("round %d: %s does not verify under the public key of epoch %d", release.Round, fieldName, release.Epoch)
		}
	}
	return nil
}
