package archive

import (
	"context"
	"maps"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// maxCommandAttestations take 330 kB. The backlog of ten minutes at 64 keypers then needs seven
// commits for its proofs, which fit into a second also between regions.
const maxCommandAttestations = 4096

// The attestations of maxVerifiedTogether rounds share the work on their keys, and their tables still fit a core's cache.
const maxVerifiedTogether = 16

// pendingRound holds the unverified attestations of one batch, or of one of its prefixes, that the archive lacks.
type pendingRound struct {
	batch     *network.ReleaseBatch
	committee *network.Roster
	// queued is sorted by time, so that a proof gets the earliest. Each is from the keyper that it names.
	queued []network.Attestation
	// validCount counts the attestations that are archived or verified.
	validCount int
	// verified waits for the next command.
	verified []bidlog.RoundAttestation
}

// verifier checks the attestations of one pass over the inbox.
type verifier struct {
	attestationID network.Hash
	// One invalid attestation discards the rest of its sender's, which bounds the work that a lying keyper causes.
	rejected sync.Map
}

// commitInbox completes the proofs oldest first, which is the order in which callers wait for them.
// The attestations beyond each threshold follow, because no proof waits for those.
func (a *Archive) commitInbox(ctx context.Context, inbox map[network.Round]map[network.Identity]network.Attestation) error {
	var rounds []*pendingRound
	// Loading starts at the newest, so that an old release that is still being fetched holds up no live proof.
	for _, round := range slices.Backward(slices.Sorted(maps.Keys(inbox))) {
		pending, err := a.loadRound(ctx, round, inbox[round])
		if err != nil {
			a.Logger.Debug("attestations not verified", "round", round, "error", err)
			break
		}
		rounds = append(rounds, pending...)
	}
	slices.Reverse(rounds)
	v := &verifier{attestationID: a.AttestationID}
	if err := a.commitRounds(ctx, v, rounds, func(committee *network.Roster) int { return committee.Threshold }); err != nil {
		return err
	}
	return a.commitRounds(ctx, v, rounds, func(committee *network.Roster) int { return len(committee.Keypers) })
}

// loadRound returns one element for each round count among queued, in ascending order, and none if round starts no batch.
// It queues an attestation again while its last round is not released, and a prefix until the releases stop or the batch has its proof.
func (a *Archive) loadRound(ctx context.Context, round network.Round, queued map[network.Identity]network.Attestation,
) (rounds []*pendingRound, _ error) {
	ctx, cancel := context.WithTimeout(ctx, releaseTimeout)
	defer cancel()
	entry, err := a.Schedule.FetchEntry(ctx, round)
	if err != nil {
		return nil, err
	}
	first, last := entry.GetBatch(round, a.BatchSize)
	if first != round {
		return nil, nil
	}
	archived, err := a.Log.ReadAttestations(round, 1)
	if err != nil {
		return nil, err
	}
	committee, batchSize := entry.Epoch.Roster, int(last-first)+1
	needsPrefixes := batchSize > 1 && a.Log.AcceptsPrefixes() && len(bidlog.FindSigners(archived[0], batchSize-1)) < committee.Threshold
	releasedThrough, byRoundCount := max(round, a.Releases.GetReleasedThrough()), map[int][]network.Attestation{}
	for index, member := range committee.Keypers {
		attestation, isQueued := queued[member.Identity]
		roundCount := attestation.Batch.GetRoundCount()
		isPrefix := roundCount < batchSize
		switch {
		case !isQueued || int(attestation.Keyper) != index || roundCount == 0 || roundCount > batchSize:
		case isPrefix && !needsPrefixes || containsKeyper(archived[0], index, roundCount):
		// A wait for a release would let a lying keyper hold up every earlier batch.
		case round+network.Round(roundCount)-1 > releasedThrough || isPrefix && !a.isStalled.Load():
			a.queueAttestation(member.Identity, round, attestation)
		default:
			byRoundCount[roundCount] = append(byRoundCount[roundCount], attestation)
		}
	}
	for _, roundCount := range slices.Sorted(maps.Keys(byRoundCount)) {
		batch, err := a.waitBatch(ctx, first, first+network.Round(roundCount)-1)
		if err != nil {
			return nil, err
		}
		slices.SortFunc(byRoundCount[roundCount], func(left, right network.Attestation) int {
			return left.GetHeldAt().Compare(right.GetHeldAt())
		})
		rounds = append(rounds, &pendingRound{
			batch: batch, committee: committee, queued: byRoundCount[roundCount], validCount: len(bidlog.FindSigners(archived[0], roundCount-1)),
		})
	}
	return rounds, nil
}

// commitRounds brings each round up to the count that getTarget returns. One command
// is in flight while the next is verified, so that the commands keep their order.
func (a *Archive) commitRounds(ctx context.Context, v *verifier, rounds []*pendingRound,
	getTarget func(*network.Roster) int,
) error {
	commits, ctx := errgroup.WithContext(ctx)
	commits.SetLimit(1)
	for len(rounds) > 0 && a.isCollecting() && ctx.Err() == nil {
		count := 0
		for size := 0; count < len(rounds) && size < maxCommandAttestations; count++ {
			pending := rounds[count]
			size += max(0, min(len(pending.queued), getTarget(pending.committee)-pending.validCount))
		}
		if verified := v.verifyRounds(rounds[:count], getTarget); len(verified) > 0 {
			commits.Go(func() error {
				ctx, cancel := context.WithTimeout(ctx, callTimeout)
				defer cancel()
				return a.Log.AddAttestations(ctx, verified)
			})
		}
		rounds = rounds[count:]
	}
	return commits.Wait()
}

func (v *verifier) verifyRounds(rounds []*pendingRound, getTarget func(*network.Roster) int) (verified []bidlog.RoundAttestation) {
	var workers errgroup.Group
	// Half of the Ps stay free for acknowledgements.
	workers.SetLimit(max(1, runtime.GOMAXPROCS(0)/2))
	for rest := rounds; len(rest) > 0; {
		count := 1
		for count < min(len(rest), maxVerifiedTogether) && rest[count].committee.Version == rest[0].committee.Version {
			count++
		}
		batch := rest[:count]
		workers.Go(func() error {
			for !v.verifyBatch(batch, getTarget(batch[0].committee)) {
			}
			return nil
		})
		rest = rest[count:]
	}
	_ = workers.Wait() // No task returns an error.
	for _, pending := range rounds {
		verified, pending.verified = append(verified, pending.verified...), nil
	}
	return verified
}

// verifyBatch takes from the queues of rounds, which have one committee, what each needs for
// targetCount valid attestations. It reports whether all that it took were valid.
func (v *verifier) verifyBatch(rounds []*pendingRound, targetCount int) bool {
	committee := rounds[0].committee
	var owners []*pendingRound
	var releases []*network.Release
	var stored, attestations []network.Attestation
	for _, pending := range rounds {
		for count := pending.validCount; len(pending.queued) > 0 && count < targetCount; pending.queued = pending.queued[1:] {
			if _, isRejected := v.rejected.Load(committee.Keypers[pending.queued[0].Keyper].Identity); isRejected {
				continue
			}
			if expanded, ok := pending.batch.Expand(pending.queued[0], 0); ok {
				owners, releases = append(owners, pending), append(releases, &pending.batch.Releases[0])
				stored, attestations, count = append(stored, pending.queued[0]), append(attestations, expanded), count+1
			}
		}
	}
	isValid := network.VerifyAttestations(v.attestationID, committee, releases, attestations)
	for i, pending := range owners {
		if !isValid[i] {
			v.rejected.Store(committee.Keypers[attestations[i].Keyper].Identity, true)
			continue
		}
		pending.validCount++
		pending.verified = append(pending.verified, bidlog.RoundAttestation{Round: releases[i].Round, Attestation: stored[i]})
	}
	return !slices.Contains(isValid, false)
}
