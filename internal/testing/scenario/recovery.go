package scenario

import (
	"context"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/checker"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	recoveryTimeout = 60 * time.Second
	// sentSharesMetric counts the rounds for which a keyper has sent its key share.
	sentSharesMetric     = "tuvalo_key_shares_sent_total"
	invalidSharesMetric  = "tuvalo_invalid_shares_total"
	recoveryPollInterval = 100 * time.Millisecond
)

type nodeStatus = tuvalov1.NodeStatus

// Recovery holds the times from a restart until the slowest of its nodes reached each state.
type Recovery struct {
	// LiveMs ends when a keyper has sent a key share.
	LiveMs Figure `json:"live_ms"`
	// CaughtUpMs ends when a node is ready and lacks no round.
	CaughtUpMs Figure `json:"caught_up_ms"`
	// AttestedMs ends when a gateway has a keyper's attestation of every round that it missed.
	AttestedMs       Figure `json:"attested_ms"`
	MissedRoundCount int    `json:"missed_round_count"`
}

// pollStatus reports whether the node's status was accepted before ctx ended.
func (r *recorder) pollStatus(ctx context.Context, url string, interval time.Duration, accept func(*nodeStatus) bool) bool {
	service := tuvalov1connect.NewNodeServiceClient(r.http, url)
	return poll(ctx, interval, func() bool {
		response, err := service.GetStatus(ctx, connect.NewRequest(&tuvalov1.GetStatusRequest{}))
		return err == nil && accept(response.Msg.GetStatus())
	})
}

func poll(ctx context.Context, interval time.Duration, isDone func() bool) bool {
	for !isDone() {
		if !sleepUntil(ctx, checker.Now().Add(interval)) {
			return false
		}
	}
	return true
}

// waitCaughtUp reports whether the node became ready, a voter again if it has a
// vote, and held every round up to round.
func (r *recorder) waitCaughtUp(ctx context.Context, role network.Role, member network.Member, round network.Round) bool {
	return r.pollStatus(ctx, member.URL, recoveryPollInterval, func(status *nodeStatus) bool {
		hasRounds := role == network.RoleRegistry || (status.GetReleasedRound() >= uint64(round) && status.GetMissingRoundCount() == 0)
		hasVote := role == network.RoleKeyper || member.NonVoting || slices.Contains([]string{"leader", "follower"}, status.GetRaftState())
		return len(status.GetProblems()) == 0 && hasRounds && hasVote
	})
}

func (t *timeline) measureRecovery(ctx context.Context, nodes []*devnet.Node, firstMissed network.Round, restartedAt checker.Instant) Recovery {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	roster := &t.cluster.Genesis.Roster
	lastMissed := t.cluster.Genesis.GetDueRound(time.Unix(0, int64(restartedAt)))
	recovery := Recovery{MissedRoundCount: int(lastMissed - firstMissed)}
	var mutex sync.Mutex
	var waits sync.WaitGroup
	measure := func(figure *Figure, wait func() bool) {
		waits.Go(func() {
			var end checker.Instant
			if wait() {
				end = checker.Now()
			}
			mutex.Lock()
			defer mutex.Unlock()
			*figure = max(*figure, measureMillis(restartedAt, end))
		})
	}
	var keypers []network.KeyperIndex
	for _, target := range nodes {
		measure(&recovery.CaughtUpMs, func() bool { return t.recorder.waitCaughtUp(ctx, target.Role, target.Member, lastMissed) })
		if index, isKeyper := roster.FindMember(network.RoleKeyper, target.Identity); isKeyper {
			keypers = append(keypers, network.KeyperIndex(index))
			measure(&recovery.LiveMs, func() bool {
				return poll(ctx, recoveryPollInterval, func() bool {
					metrics, err := scrapeNode(ctx, adminEndpoint{role: target.Role, url: target.AdminURL})
					return err == nil && metrics.counters[sentSharesMetric] > 0
				})
			})
		}
	}
	if len(keypers) > 0 {
		measure(&recovery.AttestedMs, func() bool {
			first := max(firstMissed, t.recorder.history.FirstRound)
			_, err := t.recorder.collectProofs(ctx, roster.Gateways[0], first, lastMissed, restartedAt.Add(2*recoveryTimeout), func(proof checker.Proof) bool {
				return !slices.ContainsFunc(keypers, func(keyper network.KeyperIndex) bool { return !hasAttestation(proof, keyper) })
			})
			return err == nil
		})
	}
	waits.Wait()
	return recovery
}

func hasAttestation(proof checker.Proof, keyper network.KeyperIndex) bool {
	isByKeyper := func(attestation network.Attestation) bool { return attestation.Keyper == keyper }
	return slices.ContainsFunc(proof.Attestations, isByKeyper) || slices.ContainsFunc(proof.Later, isByKeyper)
}
