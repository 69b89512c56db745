// Package proof verifies what a network states about its rounds, offline and
// from the genesis alone: releases, proofs of who signed them and when, files of
// such proofs, the gateways' receipts and bid sets, anchors, and exports of whole rounds.
//
// The package performs no network I/O. A function that returns no error has
// checked every field that it reports.
package proof

import (
	"fmt"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/threshold"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// VerifyRelease checks the key and the signature of a round that entry covers.
func VerifyRelease(chain *network.Chain, entry *network.ScheduleEntry, release *network.Release) error {
	return VerifyReleases(chain, entry, []network.Release{*release})
}

// VerifyReleases is VerifyRelease for rounds of one entry, with one pairing check
// for all of them. The error names an invalid round.
func VerifyReleases(chain *network.Chain, entry *network.ScheduleEntry, releases []network.Release) error {
	committee, err := threshold.NewCommittee(entry.Epoch)
	if err != nil {
		return err
	}
	var preimages []threshold.Preimage
	var values []network.G2
	for _, release := range releases {
		if assignment := &entry.Assignment; !assignment.Contains(release.Round) || release.Epoch != assignment.Epoch {
			return fmt.Errorf("round %d of epoch %d is not in the assignment of rounds %d to %d to epoch %d",
				release.Round, release.Epoch, assignment.FirstRound, assignment.LastRound, assignment.Epoch)
		}
		digest := chain.ComputeReleaseDigest(release.Epoch, release.Round, release.Key)
		preimages = append(preimages, threshold.NewRoundPreimage(release.Round), threshold.NewReleasePreimage(digest))
		values = append(values, release.Key, release.Signature)
	}
	messages := threshold.HashAllLazily(preimages...)
	if signatures, err := threshold.ParseSignatures(values); err == nil && committee.VerifyBatch(messages, signatures) {
		return nil
	}
	for i := range messages {
		release, fieldName := &releases[i/2], [...]string{"key", "signature"}[i%2]
		signature, err := threshold.ParseSignature(values[i])
		if err != nil {
			return fmt.Errorf("round %d: %s: %w", release.Round, fieldName, err)
		}
		if !committee.Verify(messages[i], signature) {
			return fmt.Errorf("round %d: %s does not verify under the public key of epoch %d", release.Round, fieldName, release.Epoch)
		}
	}
	return nil
}
