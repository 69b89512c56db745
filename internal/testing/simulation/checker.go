package simulation

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/threshold"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/release"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/release/releasetest"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// The names of the checks. Each has a mutation in testdata/mutations.toml that violates it.
// By promise of docs/promises.md:
//
//	1  one-share, saved-first
//	2  not-early, one-release
//	3  deadline, in-order, progress
//	5  secrecy, erasure
//	6  attestation, opening-time
//	7  anchor
const (
	// A keyper sends one share per round and stage, and its secret share matches its verification key.
	checkOneShare = "one-share"
	// A key share is on disk when it is sent, and a secret share when it is endorsed.
	checkSavedFirst = "saved-first"
	// No majority of ticks, trigger, share or key of a round exists before its time.
	checkNotEarly = "not-early"
	// A probe never reports a round as not due if it had a trigger when the probe started. No gateway closes a round
	// well before its cutoff.
	checkCutoff = "cutoff"
	// Every key and release equals the one that the checker computes.
	checkOneRelease = "one-release"
	// Assignments are contiguous, and replicas agree after the same commands.
	checkSchedule = "schedule"
	// Every healed node serves each round within 3 s of its trigger time or of the healing.
	checkDeadline = "deadline"
	// No round is signed before the keys of all earlier rounds are known.
	checkInOrder = "in-order"
	// After the healing a new epoch is made and used, every healed keyper gets its secret shares, and an old epoch is
	// erased.
	checkProgress = "progress"
	// No complaint or repair reveals a share from an honest dealer, and a threshold of dealers make each key.
	checkSecrecy = "secrecy"
	// No share or board is erased before a successor is scheduled and a threshold, less the liars, has saved every
	// release.
	checkErasure = "erasure"
	// Every healed node ends with a synced record of every round.
	checkAttestation = "attestation"
	// An attested time is never before the true time of the release, and within two round trips of it once healed.
	checkOpeningTime = "opening-time"
	// With lying gateways and a lying registry minority, no bid set is countersigned after its trigger time, and no
	// round gets two anchors.
	checkAnchor = "anchor"
	// Whatever the registry publishes verifies.
	checkNoError = "no-error"
)

type epochOfNode struct {
	epoch network.Epoch
	node  *node
}

type shareOfNode struct {
	round network.Round
	stage release.Stage
	node  *node
}

// checker sees every output of every node, before a liar edits it, and the true
// time. Its records survive the restarts and wipes of the nodes.
type checker struct {
	*simulation
	highestTicks map[*node]network.Round
	sentTicks    [][]byte
	sentShares   map[shareOfNode]release.Share
	// knownKeys holds the rounds whose key any node has had.
	knownKeys roundset.Set
	releases  map[network.Round]network.Release
	// everSynced holds the releases that each node has had on disk at some time.
	everSynced map[*node]roundset.Set
	anchors    map[string]anchorRecords

	wasByzantine   map[*node]bool
	secretShares   map[epochOfNode]*threshold.SecretShare
	verifiedShares map[*threshold.SecretShare]bool
	// isExcluded and repairCounts are indexed by dealer.
	isExcluded   map[epochOfNode]bool
	repairCounts map[epochOfNode]int
}

func newChecker(s *simulation) *checker {
	return &checker{
		anchors:    map[string]anchorRecords{"": newAnchorRecords(), marketName: newAnchorRecords()},
		simulation: s, highestTicks: map[*node]network.Round{}, sentShares: map[shareOfNode]release.Share{}, releases: map[network.Round]network.Release{},
		everSynced: map[*node]roundset.Set{}, wasByzantine: map[*node]bool{}, secretShares: map[epochOfNode]*threshold.SecretShare{},
		verifiedShares: map[*threshold.SecretShare]bool{}, isExcluded: map[epochOfNode]bool{}, repairCounts: map[epochOfNode]int{},
	}
}

func (c *checker) fail(check, format string, arguments ...any) {
	c.t.Fatalf("seed %d violates %s at %v after genesis: %s\nplan: %+v\n%s", c.plan.Seed, check, c.getNow().Sub(c.genesis.Time), fmt.Sprintf(format, arguments...), c.plan, c.describeNodes())
}

// describeNodes returns one line for each running node.
func (c *checker) describeNodes() string {
	var text strings.Builder
	fmt.Fprintf(&text, "log: %d commands, erased through round %d, DKG %v", len(c.log.records), c.log.view.erasure.LastRound, c.log.state.GetDKGStatus())
	for _, n := range filterNodes(c.nodes, func(n *node) bool { return n.isUp }) {
		_, last := n.view.getRange()
		fmt.Fprintf(&text, "\n%s: healed %t, liar %t, roster %d, schedule through %d, ", n.Member.Name, n.isHealed, n.byzantine != nil, n.view.chain.GetLatestRoster().Version, last)
		if n.registry != nil {
			fmt.Fprintf(&text, "ticked %d, clock offset %v, applied %d", n.registry.ticked, n.clockOffset, n.disk.appliedCount)
		} else if machine := n.releaser.Machine; machine != nil {
			fmt.Fprintf(&text, "trigger %d, holds %v, hears %d keypers", n.getTriggeredRound(), machine.GetHeld(), machine.GetStatus().LiveKeypers)
		}
		if n.keys != nil {
			fmt.Fprintf(&text, ", lacks epochs %v", n.keys.ledger.ListMissing())
		}
	}
	return text.String()
}

// requireNoError covers the operations that no fault or lie may make fail.
func (c *checker) requireNoError(operation string, err error) {
	if err != nil {
		c.fail(checkNoError, "%s: %v", operation, err)
	}
}

// computeTriggerTime does not use network.Genesis.GetTriggerTime, which is under test.
func (c *checker) computeTriggerTime(round network.Round) time.Time {
	return c.genesis.Time.Add(time.Duration(round-1) * c.plan.Period)
}

func (c *checker) checkDue(n *node, round network.Round, subject string) {
	if round > 0 && c.computeTriggerTime(round).After(c.getNow()) {
		c.fail(checkNotEarly, "%s has %s of round %d, which is due in %v", n.Member.Name, subject, round, c.computeTriggerTime(round).Sub(c.getNow()))
	}
}

func (c *checker) checkTrigger(n *node) { c.checkDue(n, n.getTriggeredRound(), "a trigger") }

// recordTick also covers a trigger that no node assembles, as an attacker could.
func (c *checker) recordTick(n *node, round network.Round, encoded []byte) {
	c.recordTrace(n, uint64(round), encoded)
	c.highestTicks[n], c.sentTicks = max(c.highestTicks[n], round), append(c.sentTicks, encoded)
	c.checkDue(n, c.getHighestTrigger(), "completed a majority of ticks")
}

// getHighestTrigger returns the highest round that a majority of any roster version has ticked.
func (c *checker) getHighestTrigger() (highest network.Round) {
	for version := range c.log.view.chain.GetLatestRoster().Version + 1 {
		roster, _ := c.log.view.chain.GetRoster(version)
		var rounds []network.Round
		for _, n := range c.getNodes(roster.Registries) {
			rounds = append(rounds, c.highestTicks[n])
		}
		slices.Sort(rounds)
		highest = max(highest, rounds[(len(rounds)-1)/2])
	}
	return highest
}

func (c *checker) checkProbe(n *node, result, triggered network.Round) {
	c.countEvent("probe answered")
	if result < triggered {
		c.fail(checkCutoff, "%s learnt that no round above %d was due, but round %d had a trigger before the probe", n.Member.Name, result, triggered)
	}
}

func (c *checker) checkOutput(n *node, output *release.Output) {
	for _, key := range output.Keys {
		c.checkKey(n, key.Round, key.Key)
	}
	for _, record := range output.Records {
		c.checkRecord(n, record)
	}
	for _, envelope := range output.Messages {
		message := envelope.Message
		c.recordTrace(n, uint64(len(message.Requests)), envelope.To[:8])
		for _, share := range message.Shares {
			c.checkShare(n, share)
		}
		for _, value := range message.Values {
			c.checkKey(n, value.Round, value.Key)
		}
	}
	for _, request := range output.Fetches {
		c.countEvent("range request")
		c.recordTrace(n, uint64(request.First), request.Peer[:8])
	}
}

func (c *checker) checkKey(n *node, round network.Round, key network.G2) {
	c.checkDue(n, round, "the key")
	if expected := c.getRelease(round).Key; key != expected {
		c.fail(checkOneRelease, "%s has key %s for round %d, expected %s", n.Member.Name, key, round, expected)
	}
	if !c.knownKeys.Contains(round) {
		c.knownKeys = c.knownKeys.Union(roundset.New(round, round))
	}
}

func (c *checker) checkRecord(n *node, record release.Record) {
	round := record.Release.Round
	c.recordTrace(n, uint64(round), record.Release.Signature[:])
	c.checkKey(n, round, record.Release.Key)
	if expected := c.getRelease(round); record.Release != expected {
		c.fail(checkOneRelease, "%s has release %+v, expected %+v", n.Member.Name, record.Release, expected)
	}
}

func (c *checker) checkShare(n *node, share release.RoundShare) {
	c.checkDue(n, share.Round, "sent a share")
	if share.Stage == release.StageKey && !n.disk.keyShares[share.Round] {
		c.fail(checkSavedFirst, "%s sent its key share of round %d, which is not on its disk", n.Member.Name, share.Round)
	}
	key := shareOfNode{share.Round, share.Stage, n}
	if earlier, found := c.sentShares[key]; found {
		if earlier != *share.Share {
			c.fail(checkOneShare, "%s sent two different shares of round %d at stage %d", n.Member.Name, share.Round, share.Stage)
		}
		return
	}
	c.sentShares[key] = *share.Share
	c.recordTrace(n, uint64(share.Round), share.Share[:])
	first, _ := c.log.view.getRange()
	if skipped := roundset.New(first, share.Round).Subtract(c.knownKeys); share.Stage == release.StageSignature && len(skipped) > 0 {
		c.fail(checkInOrder, "%s signed round %d before any node had the keys of rounds %v", n.Member.Name, share.Round, skipped)
	}
}

func (c *checker) recordSyncedReleases(n *node) {
	c.everSynced[n] = c.everSynced[n].Union(n.disk.releases)
}

// getRelease returns the one right release of round, which it computes without the release machine.
func (c *checker) getRelease(round network.Round) network.Release {
	if known, found := c.releases[round]; found {
		return known
	}
	entry := c.log.view.getEntry(round)
	if entry == nil {
		c.fail(checkSchedule, "a node has a key of round %d, which is not scheduled", round)
	}
	result := releasetest.ComputeRelease(entry.Assignment.Epoch, round)
	if chain := c.log.view.chain; c.plan.Cryptography == RealSignatures {
		result.Key = c.computeSignature(entry.Epoch, threshold.HashRound(round))
		result.Signature = c.computeSignature(entry.Epoch, threshold.HashRelease(chain.ComputeReleaseDigest(result.Epoch, round, result.Key)))
		c.requireNoError("verify a release", proof.VerifyRelease(chain, entry, &result))
	}
	c.countEvent("round released")
	c.releases[round] = result
	return result
}

func (c *checker) computeSignature(epoch *network.VerifiedEpoch, message *threshold.Message) network.G2 {
	var indexes []network.KeyperIndex
	var shares []threshold.Share
	for index, n := range c.getNodes(epoch.Roster.Keypers) {
		if secret := c.secretShares[epochOfNode{epoch.Record.Epoch, n}]; secret != nil && len(shares) < epoch.Roster.Threshold {
			indexes, shares = append(indexes, network.KeyperIndex(index)), append(shares, secret.Sign(message))
		}
	}
	committee, err := threshold.NewCommittee(epoch)
	c.requireNoError("parse an epoch record", err)
	signature, err := committee.Combine(indexes, shares)
	c.requireNoError("combine the saved secret shares", err)
	return signature.Bytes()
}
