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
	var messages []*threshold.Message
	var signatures []threshold.Signature
	fieldNames := [...]string{"key", "signature"}
	for _, release := range releases {
		if assignment := &entry.Assignment; !assignment.Contains(release.Round) || release.Epoch != assignment.Epoch {
			return fmt.Errorf("round %d of epoch %d is not in the assignment of rounds %d to %d to epoch %d",
				release.Round, release.Epoch, assignment.FirstRound, assignment.LastRound, assignment.Epoch)
		}
		for i, encoded := range [...]network.G2{release.Key, release.Signature} {
			signature, err := threshold.ParseSignature(encoded)
			if err != nil {
				return fmt.Errorf("round %d: %s: %w", release.Round, fieldNames[i], err)
			}
			signatures = append(signatures, signature)
		}
		messages = append(messages, threshold.HashRound(release.Round), threshold.HashRelease(chain.ComputeReleaseDigest(release.Epoch, release.Round, release.Key)))
	}
	if committee.VerifyBatch(messages, signatures) {
		return nil
	}
	for i := range messages {
		if release := &releases[i/2]; !committee.Verify(messages[i], signatures[i]) {
			return fmt.Errorf("round %d: %s does not verify under the public key of epoch %d", release.Round, fieldNames[i%2], release.Epoch)
		}
	}
	return nil
}
