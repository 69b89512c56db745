package archive

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/backoff"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	pullInterval = 250 * time.Millisecond
	// pullDelayIntervals leaves a keyper this many intervals to push an attestation before it is pulled.
	pullDelayIntervals = 3
	maxPullBackoff     = 4 * time.Second
	// windowRounds is the number of rounds that one request covers.
	windowRounds = 256
	// checkpointInterval bounds the rounds that a new leader scans again.
	checkpointInterval = time.Minute
	// retiringCheckpointInterval applies while a keyper's retirement may wait for the stored cursors.
	retiringCheckpointInterval = time.Second
)

// keyperPuller finds and fetches the holes of one keyper. While busy is set, its
// own goroutine owns the other fields.
type keyperPuller struct {
	identity network.Identity
	busy     atomic.Bool
	// completeThrough is the round through which the archive has no hole.
	completeThrough network.Round
	// sweepFrom moves past a hole that the keyper cannot fill, so that later ones are filled.
	sweepFrom    network.Round
	failureCount int
	retryAt      time.Time
	// refilled holds the salvaged rounds that have no hole any more.
	refilled roundset.Set
}

// RunPuller requests missing attestations from connected keypers until ctx ends. A
// keyper has at most one request in flight, and one that fills no hole is asked less often.
func (a *Archive) RunPuller(ctx context.Context) error {
	var calls sync.WaitGroup
	defer calls.Wait()
	ticker := time.NewTicker(pullInterval)
	defer ticker.Stop()
	pullers := map[network.Identity]*keyperPuller{}
	var rosterCount uint64
	var releasedHistory [pullDelayIntervals]network.Round
	var deadline proofDeadline
	var version bidlog.HistoryVersion
	savedAt, isLeader := time.Now(), false
	for tick := 0; ; tick++ {
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
		}
		limit := releasedHistory[tick%pullDelayIntervals]
		releasedHistory[tick%pullDelayIntervals] = a.Releases.GetReleasedThrough()
		wasLeader, previousVersion, isCollecting := isLeader, version, a.isCollecting()
		isLeader, version = a.IsLeader(), a.Log.GetHistoryVersion()
		if isLeader != wasLeader || version != previousVersion || !isCollecting || limit == 0 {
			// A rebuild of the group, a discard or a salvage can take back what the pullers have seen archived.
			pullers, rosterCount = map[network.Identity]*keyperPuller{}, 0
		}
		if !isCollecting {
			deadline = a.checkProofDeadline(ctx, deadline)
			continue
		}
		if deadline = (proofDeadline{}); limit == 0 {
			continue
		}
		limit, err := a.findLastBatchEnd(ctx, limit)
		if err != nil {
			continue
		}
		for chain := a.Rosters.GetChain(); rosterCount <= chain.GetLatestRoster().Version; rosterCount++ {
			roster, err := chain.GetRoster(rosterCount)
			if err != nil {
				return err
			}
			for _, member := range roster.Keypers {
				if pullers[member.Identity] == nil {
					pullers[member.Identity] = &keyperPuller{identity: member.Identity}
				}
			}
		}
		now := time.Now()
		// A follower saves no cursor, because it would not notice such a rebuild.
		if age := now.Sub(savedAt); isLeader && (age > checkpointInterval || age > retiringCheckpointInterval && a.hasRetiringKeyper()) {
			savedAt = now
			a.saveCursors(ctx, version, pullers)
		}
		archived := newAttestationReader(a.Log) // The keypers mostly have their holes in the same rounds.
		for _, puller := range pullers {
			if puller.busy.Load() || puller.completeThrough >= limit || now.Before(puller.retryAt) || !a.IsConnected(puller.identity) {
				continue
			}
			puller.busy.Store(true)
			calls.Go(func() {
				defer puller.busy.Store(false)
				err := errors.Join(a.pullHoles(ctx, archived, puller, limit), a.refillSalvagedRounds(ctx, puller))
				if err != nil && ctx.Err() == nil {
					a.Logger.Debug("attestations not pulled", "keyper", puller.identity, "error", err)
				}
			})
		}
	}
}

func (a *Archive) saveCursors(ctx context.Context, version bidlog.HistoryVersion, pullers map[network.Identity]*keyperPuller) {
	var cursors []bidlog.KeyperCursor
	for _, puller := range pullers {
		if !puller.busy.Load() {
			cursors = append(cursors, bidlog.KeyperCursor{Keyper: puller.identity, Through: puller.completeThrough})
		}
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	if err := a.Log.AdvanceCursors(ctx, version, cursors); err != nil {
		a.Logger.Debug("attestation cursors not saved", "error", err)
	}
}

// pullHoles requests the keyper's oldest holes up to the round limit. If the oldest
// stays, it also requests the newest window and one window in between.
func (a *Archive) pullHoles(ctx context.Context, archived *attestationReader, puller *keyperPuller, limit network.Round) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	stored, err := a.Log.ReadCursor(puller.identity)
	if err != nil {
		return err
	}
	firstScheduled, _ := a.Schedule.GetScheduledRange()
	before := puller.completeThrough
	first := max(before+1, stored+1, firstScheduled)
	oldestHole, err := a.pullWindow(ctx, archived, puller.identity, first, limit)
	if puller.completeThrough = oldestHole - 1; puller.completeThrough > before {
		puller.failureCount = 0
		return err
	}
	puller.retryAt = time.Now().Add(backoff.Policy{Min: pullInterval, Max: maxPullBackoff}.DrawDelay(puller.failureCount, rand.Int64N))
	puller.failureCount++
	if err != nil || limit < first+windowRounds {
		return err
	}
	newest := limit - windowRounds + 1
	if _, err := a.pullWindow(ctx, archived, puller.identity, newest, limit); err != nil {
		return err
	}
	if puller.sweepFrom += windowRounds; puller.sweepFrom < first+windowRounds || puller.sweepFrom >= newest {
		puller.sweepFrom = first + windowRounds
	}
	_, err = a.pullWindow(ctx, archived, puller.identity, puller.sweepFrom, newest-1)
	return err
}

// refillSalvagedRounds requests one window behind the keyper's cursor in which attestations may have been lost.
// The window is random, so that a hole that the keyper cannot fill holds up no other.
func (a *Archive) refillSalvagedRounds(ctx context.Context, puller *keyperPuller) error {
	firstScheduled, _ := a.Schedule.GetScheduledRange()
	rounds := a.Log.GetSalvagedRounds().Intersect(roundset.New(firstScheduled, puller.completeThrough))
	if rounds = rounds.Subtract(puller.refilled); len(rounds) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	span := rounds[rand.N(len(rounds))]
	first := span.First + network.Round(rand.N(span.Count())/windowRounds*windowRounds)
	oldestHole, err := a.pullWindow(ctx, newAttestationReader(a.Log), puller.identity, first, span.Last)
	puller.refilled = puller.refilled.Union(roundset.New(first, oldestHole-1))
	return err
}

// skipOtherCommittees returns the first round from first on whose committee has keyper, or the one after limit.
// It stops earlier after windowRounds schedule entries, or at an error.
func (a *Archive) skipOtherCommittees(ctx context.Context, keyper network.Identity, first, limit network.Round) (network.Round, error) {
	for entryCount := 0; entryCount < windowRounds && first <= limit; entryCount++ {
		entry, err := a.Schedule.FetchEntry(ctx, first)
		if err != nil {
			return first, err
		}
		if _, isMember := entry.Epoch.Roster.FindMember(network.RoleKeyper, keyper); isMember {
			break
		}
		first = min(entry.Assignment.LastRound, limit) + 1
	}
	return first, nil
}

// pullWindow queues what keyper returns for its holes in the window that starts at first
// and ends at limit at the latest. It returns the first round that is not known to be complete.
func (a *Archive) pullWindow(ctx context.Context, reader *attestationReader, keyper network.Identity, first, limit network.Round,
) (network.Round, error) {
	first, err := a.skipOtherCommittees(ctx, keyper, first, limit)
	if err != nil || first > limit {
		return first, err
	}
	count := int(min(limit-first+1, windowRounds))
	archived, err := reader.readRounds(first, count)
	if err != nil {
		return first, err
	}
	var holes []network.Round
	firstIncomplete, releasedThrough := first+network.Round(count), a.Releases.GetReleasedThrough()
	for i, attestations := range archived {
		round := first + network.Round(i)
		entry, err := a.Schedule.FetchEntry(ctx, round)
		if err != nil {
			return first, err
		}
		batchFirst, batchLast := entry.GetBatch(round, a.BatchSize)
		index, isMember := entry.Epoch.Roster.FindMember(network.RoleKeyper, keyper)
		if batchFirst != round || !isMember || a.isLost(round) || containsKeyper(attestations, index, int(batchLast-round)+1) {
			continue
		}
		firstIncomplete = min(firstIncomplete, round)
		if !containsKeyper(attestations, index, int(min(batchLast, max(round, releasedThrough))-round)+1) {
			holes = append(holes, round)
		}
	}
	if len(holes) == 0 {
		return firstIncomplete, nil
	}
	fetched, err := a.Releases.FetchAttestations(ctx, keyper, holes[0], int(holes[len(holes)-1]-holes[0])+1)
	for _, round := range holes {
		if attestation, found := fetched[round]; found {
			a.queueAttestation(keyper, round, attestation)
		}
	}
	return firstIncomplete, err
}
