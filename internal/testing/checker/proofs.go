package checker

import (
	"cmp"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tuvalo-exchange/tuvalo/network"
)

// checkProofs checks that every round has one unchanging proof and, in the end,
// an attestation of every keyper that is up (promise 6).
func (c *checker) checkProofs() {
	proofsByRound := map[network.Round][]*Proof{}
	for index := range c.Proofs {
		proof := &c.Proofs[index]
		proofsByRound[proof.Release.Round] = append(proofsByRound[proof.Release.Round], proof)
	}
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for round := c.FirstRound; round <= c.LastRound; round++ {
		proofs, assignment := proofsByRound[round], c.findAssignment(round)
		if assignment == nil || !slices.ContainsFunc(proofs, func(proof *Proof) bool { return proof.Final }) {
			c.report("missing_proof", "round %d has no proof at the end of the run", round)
			continue
		}
		group.Go(func() error {
			verified := map[network.Attestation]bool{}
			slices.SortStableFunc(proofs, func(first, second *Proof) int { return cmp.Compare(first.ReceivedAt, second.ReceivedAt) })
			for index, proof := range proofs {
				if previous := proofs[max(index-1, 0)]; !slices.Equal(proof.Attestations, previous.Attestations) && !c.mayProofChange(previous, proof) {
					c.report("proof_changed", "round %d: %s and %s returned different proofs", round, proof.Node, previous.Node)
				}
				c.checkProof(assignment, proof, verified)
			}
			return nil
		})
	}
	_ = group.Wait() // No task returns an error.
}

func (c *checker) checkProof(assignment *Assignment, proof *Proof, verified map[network.Attestation]bool) {
	round := proof.Release.Round
	if len(proof.Attestations) != assignment.Threshold {
		c.report("invalid_proof", "round %d: %s returned %d attestations, expected %d", round, proof.Node, len(proof.Attestations), assignment.Threshold)
	}
	signers := map[network.KeyperIndex]bool{}
	for _, attestation := range slices.Concat(proof.Attestations, proof.Later) {
		if signers[attestation.Keyper] || (!verified[attestation] && !c.verifyAttestation(assignment, proof.Release, attestation)) {
			c.report("invalid_proof", "round %d: %s returned a duplicate or invalid attestation of keyper %d", round, proof.Node, attestation.Keyper)
			continue
		}
		signers[attestation.Keyper], verified[attestation] = true, true
	}
	for index, keyper := range assignment.Keypers {
		if proof.Final && !signers[network.KeyperIndex(index)] && !slices.Contains(c.Absent, keyper) {
			c.report("missing_attestation", "round %d: %s has no attestation of keyper %d", round, proof.Node, index)
		}
	}
	c.checkOpenedAt(proof)
}

// checkOpenedAt compares the time of a proof with the true times between which its round opened.
func (c *checker) checkOpenedAt(proof *Proof) {
	if len(proof.Attestations) == 0 {
		return
	}
	var times []Instant
	for _, attestation := range proof.Attestations {
		times = append(times, Instant(0).Add(time.Duration(attestation.HeldAtMillis)*time.Millisecond))
	}
	slices.Sort(times)
	round, openedAt := proof.Release.Round, times[len(times)/2]
	due := c.GetTriggerTime(round)
	earliest := due
	for _, outage := range c.Outages {
		if (outage.BelowThreshold || outage.WithoutRegistry) && outage.Start <= earliest && earliest < outage.End {
			earliest = outage.End
		}
	}
	for _, unserved := range c.UnservedRounds {
		if unserved.Round <= round {
			earliest = max(earliest, unserved.At)
		}
	}
	if early := earliest.Sub(openedAt); early > c.ClockTolerance || openedAt < due {
		c.report("early_opened_at", "round %d: opened_at is %s before the round can have opened", round, early)
	}
	// A fault soon after the release can keep its signers from the registry's clocks.
	seenAt := c.firstObservations[round].seenAt
	deadline := skipOutages(c.Outages, seenAt, MaxOpenedAtDelay).Add(MaxOpenedAtDelay + c.ClockTolerance)
	if seenAt != 0 && openedAt > deadline && !c.wereSignersAbsent(proof, seenAt, deadline) {
		c.report("late_opened_at", "round %d: opened_at is %s after a client saw the release, which is %s late", round, openedAt.Sub(seenAt), openedAt.Sub(deadline))
	}
}

// wereSignersAbsent reports whether the late times of absent signers alone make opened_at late, which promise 6 allows.
func (c *checker) wereSignersAbsent(proof *Proof, seenAt, deadline Instant) bool {
	keypers := c.findAssignment(proof.Release.Round).Keypers
	absentCount := 0
	for _, attestation := range proof.Attestations {
		isLate := Instant(0).Add(time.Duration(attestation.HeldAtMillis)*time.Millisecond) > deadline
		if isLate && int(attestation.Keyper) < len(keypers) && slices.ContainsFunc(c.KeyperAbsences[keypers[attestation.Keyper]],
			func(absence Outage) bool { return absence.Start <= deadline && seenAt <= absence.End }) {
			absentCount++
		}
	}
	return 2*absentCount >= len(proof.Attestations)
}
