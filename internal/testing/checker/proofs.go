package checker

import (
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
			for _, proof := range proofs {
				if !slices.Equal(proof.Attestations, proofs[0].Attestations) {
					c.report("proof_changed", "round %d: %s and %s returned different proofs", round, proof.Node, proofs[0].Node)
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

// checkOpenedAt checks that a proof does not date a round before it can have opened.
func (c *checker) checkOpenedAt(proof *Proof) {
	if len(proof.Attestations) == 0 {
		return
	}
	var times []Instant
	for _, attestation := range proof.Attestations {
		times = append(times, Instant(0).Add(time.Duration(attestation.HeldAtMillis)*time.Millisecond))
	}
	slices.Sort(times)
	due := c.GetTriggerTime(proof.Release.Round)
	earliest := due
	for _, outage := range c.Outages {
		if outage.BelowThreshold && outage.Start < due && due < outage.End {
			// A keyper dates a release from its latest trigger, which can be a period old on arrival.
			earliest = max(due, outage.End.Add(-time.Duration(c.Genesis.PeriodMillis)*time.Millisecond-c.ClockTolerance))
		}
	}
	if early := earliest.Sub(times[len(times)/2]); early > 0 {
		c.report("early_opened_at", "round %d: opened_at is %s before the round can have opened", proof.Release.Round, early)
	}
}
