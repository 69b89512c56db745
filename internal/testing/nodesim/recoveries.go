package nodesim

import (
	"context"
	"slices"
	"time"

	"connectrpc.com/connect"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/checker"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// recoveryLog tells the checker when a group was recovered. Restored gateways recover without
// an operator, so it counts a recovery when the generation rises, and not when a command returns.
type recoveryLog struct {
	// loss is set from when no majority has its data until a majority has it again. It is the template of the next recovery.
	loss *checker.Recovery
	// interruptedLosses holds the earlier states of loss, from which gateways may have recovered by themselves before any poll.
	interruptedLosses []checker.Recovery
	// restartedWithoutDataAt is the StartedAt of the last loss.
	restartedWithoutDataAt checker.Instant
	// runningCommandCount counts the calls of "admin recover" that have not returned.
	runningCommandCount int
	// generation is nil until a gateway has reported one.
	generation *uint64
	recoveries []checker.Recovery
}

// recordLoss follows the loss of a member's data.
func (g *group) recordLoss() {
	if g.hasQuorum((*machine).hasData) {
		return
	}
	if g.loss == nil {
		g.loss, g.interruptedLosses = new(checker.Recovery), nil
	} else if g.runningCommandCount > 0 && g.loss.StartedAt != 0 {
		// This loss interrupts a recovery, whose group may have answered clients before any poll has seen its generation.
		g.recoveries = append(g.recoveries, *g.loss)
	} else if g.loss.StartedAt != 0 {
		g.interruptedLosses = append(g.interruptedLosses, *g.loss)
	}
	g.loss.LostAt, g.loss.StartedAt = checker.Now(), 0
	for _, member := range g.listMembers() {
		if member.hasLostData {
			g.loss.LostNames = append(g.loss.LostNames, member.Name)
		}
	}
}

// pollGeneration records a recovery if leader reports a new generation.
func (s *simulation) pollGeneration(ctx context.Context, leader *machine) {
	service := tuvalov1connect.NewGenerationServiceClient(leader.process.localClient, leader.URL)
	response, err := service.GetGeneration(ctx, connect.NewRequest(&tuvalov1.GetGenerationRequest{}))
	if err != nil {
		return // The next poll tries again.
	}
	log, generation := &leader.group.recoveryLog, response.Msg.GetGeneration()
	switch {
	case log.generation == nil && log.loss == nil:
	case log.generation != nil && generation <= *log.generation:
		return
	case log.loss == nil:
		s.reportViolation("unnecessary_recovery", "the %s have a new generation, although a majority had its data", leader.group.name)
	default:
		s.printEvent("  the %s have generation %d", leader.group.name, generation)
		// A generation's number is the Unix time of its claim in milliseconds.
		recovery, claimedAt := *log.loss, checker.Instant(time.Duration(generation)*time.Millisecond)
		for _, interrupted := range log.interruptedLosses {
			if interrupted.StartedAt <= claimedAt && claimedAt <= log.loss.LostAt {
				recovery.LostAt, recovery.StartedAt = interrupted.LostAt, interrupted.StartedAt
			}
		}
		recovery.LeaderAt, recovery.LostNames = checker.Now(), slices.Clone(recovery.LostNames)
		log.recoveries = append(log.recoveries, recovery)
	}
	log.generation = &generation
}

// listRecoveries adds the rounds that status lists as incomplete, also those that no client has read.
func (g *group) listRecoveries() []checker.Recovery {
	recoveries := slices.Clone(g.recoveries)
	if len(recoveries) == 0 {
		return nil
	}
	last := &recoveries[len(recoveries)-1]
	for _, member := range g.listMembers() {
		last.MarkedRounds = append(last.MarkedRounds, member.listMarkedRounds()...)
	}
	return recoveries
}

func (m *machine) listMarkedRounds() (rounds []network.Round) {
	for _, span := range m.getStatus().GetIncompleteRounds() {
		for round := span.GetFirstRound(); round <= span.GetLastRound(); round++ {
			rounds = append(rounds, network.Round(round))
		}
	}
	return rounds
}
