package scenario

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/checker"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// heldProofTimeout bounds the wait for a proof that a gateway without a leader may not hold.
const heldProofTimeout = 300 * time.Millisecond

func (s *Scenario) hasRecovery() bool {
	return slices.ContainsFunc(s.Faults, func(fault Fault) bool { return fault.Recover })
}

// recoverGateways does what an operator does after the loss of lost, which have restarted, and records the recovery.
func (t *timeline) recoverGateways(ctx context.Context, lost []*devnet.Node, lostAt checker.Instant) error {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	gateways, recorder := t.cluster.GetGateways(lost[0].Market), t.recorders[getMarketName(lost[0])]
	target, err := t.findAdvisedGateway(ctx, gateways)
	if err != nil {
		return fmt.Errorf("wait until every gateway advises a recovery at the same one: %w", err)
	}
	recorder.recordHeldProofs(ctx)

	recovery := checker.Recovery{LostAt: lostAt, StartedAt: checker.Now()}
	for _, gateway := range lost {
		recovery.LostNames = append(recovery.LostNames, gateway.Name)
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		service := tuvalov1connect.NewRecoveryServiceClient(node.NewAdminClient(), target.AdminURL)
		response, err := service.RecoverGroup(ctx, connect.NewRequest(&tuvalov1.RecoverGroupRequest{}))
		if err != nil {
			return err
		}
		for _, span := range response.Msg.GetIncompleteRounds() {
			for round := span.GetFirstRound(); round <= span.GetLastRound(); round++ {
				recovery.MarkedRounds = append(recovery.MarkedRounds, network.Round(round))
			}
		}
		return nil
	})
	group.Go(func() error {
		_, err := t.waitForStatus(ctx, gateways, func(status *nodeStatus) bool { return status.GetRaftState() == "leader" && !status.GetNeedsRecovery() })
		recovery.LeaderAt = checker.Now()
		return err
	})
	if err := group.Wait(); err != nil {
		return fmt.Errorf("recover at %s: %w", target.Name, err)
	}
	recorder.record(func(history *checker.History) { history.Recoveries = append(history.Recoveries, recovery) })
	return nil
}

func (t *timeline) findAdvisedGateway(ctx context.Context, gateways []*devnet.Node) (target *devnet.Node, _ error) {
	hasAgreed := poll(ctx, recoveryPollInterval, func() bool {
		adviceCounts := map[*devnet.Node]int{}
		for _, gateway := range gateways {
			t.recorder.pollStatus(ctx, gateway.URL, recoveryPollInterval, func(status *nodeStatus) bool {
				for _, candidate := range gateways {
					if slices.ContainsFunc(status.GetProblems(), func(problem string) bool {
						return strings.HasSuffix(problem, `run "tuvalo admin recover" at `+candidate.Name)
					}) {
						target = candidate
						adviceCounts[candidate]++
					}
				}
				return true
			})
		}
		return adviceCounts[target] == len(gateways)
	})
	if !hasAgreed {
		return nil, ctx.Err()
	}
	return target, nil
}

// recordHeldProofs asks the gateways of a stopped group for the proofs that they still hold.
func (r *recorder) recordHeldProofs(ctx context.Context) {
	var queries sync.WaitGroup
	defer queries.Wait()
	for _, gateway := range r.client.GetChain().GetGateways() {
		queries.Go(func() {
			for next := r.history.FirstRound; next <= r.history.LastRound; {
				request := &tuvalov1.GetProofsRequest{FirstRound: uint64(next), Count: 256, OmitBidSets: true}
				proofs, err := r.requestProofs(ctx, gateway, request, heldProofTimeout)
				if err != nil || len(proofs) == 0 {
					return
				}
				r.record(func(history *checker.History) { history.Proofs = append(history.Proofs, proofs...) })
				next = proofs[len(proofs)-1].Release.Round + 1
			}
		})
	}
}
