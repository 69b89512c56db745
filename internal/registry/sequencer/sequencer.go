// Package sequencer makes the records of the auction log at the registry's leader. The rules are in package auction.
//
// A record passes five steps, each of which may be repeated:
//
//  1. The leader drafts it from the due locks, or one sharing, and the waiting commands.
//  2. A registry majority signs its probe: no later round is due.
//  3. A threshold of the keypers syncs it as the proposal.
//  4. A registry majority signs the decision, and then a threshold of the keypers votes. The record is final.
//  5. A registry majority syncs the final record, and its commands are acknowledged.
//
// Nodes sign one record per index, so two signed records of one index could split the votes and stop the log for good. Step 3 prevents that,
// also after a restore of every registry node: it is Paxos with the keypers as acceptors (proposals.go). Raft only chooses the leader.
package sequencer

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/internal/backoff"
	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/node/auctionlog"
	"github.com/tuvalo-exchange/tuvalo/internal/node/registrysync"
	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/auction"
	"github.com/tuvalo-exchange/tuvalo/internal/quorum"
	"github.com/tuvalo-exchange/tuvalo/internal/replication"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/credential"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// recordInterval separates the starts of two records, because each costs fsyncs on the disks that rounds need.
	recordInterval = 250 * time.Millisecond
	// stepTimeout is how long paused nodes can delay one attempt at a step.
	stepTimeout = 4 * time.Second
)

var retryPolicy = backoff.Policy{Min: 50 * time.Millisecond, Max: 500 * time.Millisecond}

// Config holds the dependencies of one registry node's sequencer.
type Config struct {
	node.Host
	Key      ed25519.PrivateKey
	Auctions *auctionlog.Log
	Follower *registrysync.Follower
	Group    *replication.Group
	// Caller and Keypers also reach a keyper to which only another registry node is connected.
	Caller  transport.Caller
	Keypers *quorum.Client
	// ReadClock returns the registry's time, and a round above which this node has ticked none.
	ReadClock func() (now time.Time, round network.Round, ok bool)
	// ListSharings returns the endorsed long-term epochs in ascending order, without I/O.
	ListSharings func() []network.EndorsedEpoch
	// RequestKey has the keypers make the first long-term key.
	RequestKey func(context.Context) error
	// RecordsErasures and CheckPeersUpgraded say whether the other nodes can follow an erasure, and a takeover.
	RecordsErasures    func() bool
	CheckPeersUpgraded func() error
	IsRevoked          func(marketID network.Hash, id credential.ID) (bool, error)
}

// sequencer is the leader's loop. Only that goroutine uses the fields that have no lock of their own.
type sequencer struct {
	Config
	commands   *commandQueue
	prober     *prober
	proposals  *proposals
	sharings   sharingFilter
	unfinished *unfinishedTracker
	triggers   <-chan struct{}
	// term is the Raft term in which proposals holds a ballot, or 0.
	term uint64
	// fetchedTerm is the last Raft term in which hasFirstProposal has read the register.
	fetchedTerm uint64
	// erasure is approved and waits for a record, or is nil.
	erasure atomic.Pointer[auction.Erasure]
	// failure is the error of the last attempt, or nil.
	failure  atomic.Pointer[error]
	duration prometheus.Histogram
}

// Start registers the handlers and the leader's task. It may be called only during setup.
func Start(config Config) {
	s := &sequencer{Config: config, commands: newCommandQueue(config), proposals: newProposals(config), unfinished: newUnfinishedTracker(config)}
	s.prober, s.triggers = newProber(config, s.unfinished), config.Follower.Subscribe()
	s.duration = promauto.With(config.Metrics).NewHistogram(prometheus.HistogramOpts{
		Name: "tuvalo_auction_record_seconds", Help: "Time from the draft of an auction record until it is final, at the leader.", Buckets: registrysync.LatencyBuckets,
	})
	auctionlog.ServeDecisions(config.Auctions, config.Key, s.prober.checkRequest)
	config.Mesh.HandleCall(transport.KindAuctionKeyRequest, func(ctx context.Context, _ network.Identity, _ []byte) ([]byte, error) {
		if config.Auctions.GetIndex() > 0 {
			return nil, nil
		}
		return nil, config.RequestKey(ctx)
	})
	config.OnStatus(func(status *tuvalov1.NodeStatus) {
		if failure := s.failure.Load(); failure != nil {
			status.Warnings = append(status.Warnings, "no auction can be changed or locked: "+(*failure).Error())
		}
	})
	config.OnStatus(config.Auctions.WarnOfUnreachableCommittee)
	config.Go("auction sequencer", s.run)
	config.Go("auction approvals", s.runApprovals)
}

func (s *sequencer) run(ctx context.Context) error {
	for failureCount := 0; ctx.Err() == nil; {
		start, index := time.Now(), s.Auctions.GetIndex()
		if err := s.advanceLog(ctx); err != nil {
			s.Log.Debug("auction record not final", "index", index+1, "error", err)
			// Single failures are normal, such as a probe that meets a tick.
			if failureCount > 2 {
				s.failure.Store(&err)
			}
			wakeup.Sleep(ctx, retryPolicy.DrawDelay(failureCount, rand.Int64N))
			failureCount++
			continue
		}
		s.failure.Store(nil)
		if failureCount = 0; s.Auctions.GetIndex() > index {
			wakeup.Sleep(ctx, recordInterval-time.Since(start))
		} else {
			wakeup.Wait(ctx, s.commands.arrivals, recordInterval)
		}
	}
	return nil
}

// advanceLog makes at most one record final.
func (s *sequencer) advanceLog(ctx context.Context) error {
	status := s.Group.GetStatus()
	if !status.IsLeader {
		s.commands.releaseAll()
		return nil
	}
	if s.Auctions.GetIndex() == 0 && len(s.ListSharings()) == 0 && len(s.commands.listWaiting()) == 0 {
		s.unfinished.setRecord(status.Term, nil) // Without a long-term key there is no command.
		if !s.hasFirstProposal(ctx, status.Term) {
			return nil
		}
	}
	if s.term != status.Term {
		if err := s.proposals.claimBallot(ctx); err != nil {
			return err
		}
		s.term = status.Term
	}
	start := time.Now()
	record, err := s.proposals.findUnfinished()
	var judged *draft
	if record == nil && err == nil {
		s.unfinished.setRecord(s.term, nil)
		if judged, err = s.buildDraft(ctx); err != nil {
			return err
		}
		s.unfinished.setRecord(s.term, judged.record)
		if record, err = s.prober.probeRecord(ctx, judged.record); err != nil {
			return err
		}
	}
	if record != nil {
		s.unfinished.setRecord(s.term, &record.Record)
		err = s.finishRecord(ctx, record)
	}
	if err != nil {
		// The next ballot finds this record, or any that another leader has put in its place.
		s.term = 0
		return err
	}
	if record != nil {
		s.duration.Observe(time.Since(start).Seconds())
	}
	if judged == nil || len(judged.verdicts) == 0 {
		return nil
	}
	if err := s.waitForTrigger(ctx, judged.round); err != nil {
		return err
	}
	s.commands.answerAll(judged.verdicts)
	return nil
}

// hasFirstProposal finds a first record whose sharing a restore has taken from the registry. Readers of the log wait for that record.
// It asks the keypers until they have answered once in term, and their outage is no failure of a network without auctions.
func (s *sequencer) hasFirstProposal(ctx context.Context, term uint64) bool {
	if s.fetchedTerm != term {
		ctx, cancel := context.WithTimeout(ctx, stepTimeout)
		defer cancel()
		if _, err := s.proposals.register.Fetch(ctx); err == nil {
			s.fetchedTerm = term
		}
	}
	return s.proposals.register.Get().GetIndex() > 0
}

// waitForTrigger precedes a refusal. A draft's round may be ahead, and until it is due, a later draft could take the command at an earlier one.
func (s *sequencer) waitForTrigger(ctx context.Context, round network.Round) error {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	for {
		if latest, _ := s.Follower.GetTrigger(); max(1, latest.GetRound()) >= round {
			return nil
		} else if !wakeup.Wait(ctx, s.triggers, stepTimeout) {
			return fmt.Errorf("wait for the trigger of round %d: %w", round, ctx.Err())
		}
	}
}

// finishRecord takes a probed record through steps 3 and 4.
func (s *sequencer) finishRecord(ctx context.Context, probed *auction.Certificate) error {
	if err := s.proposals.propose(ctx, probed); err != nil {
		return err
	}
	chain := s.Follower.GetChain()
	record := &auction.Certificate{Record: probed.Record, ProbeVotes: probed.ProbeVotes, RegistryVersion: s.Follower.GetConfirmedMark().RosterVersion}
	hash := record.ComputeHash(chain.ID)
	committees := []voteList{{record.CommitteeVersion, &record.CommitteeVotes}}
	if takeover, _ := s.Auctions.GetTakeover(); takeover != nil && record.CommitteeVersion != takeover.RosterVersion {
		record.Substitute, committees[0].version = takeover, takeover.RosterVersion
	} else if record.SuccessorVersion != record.CommitteeVersion {
		committees = append(committees, voteList{record.SuccessorVersion, &record.SuccessorVotes})
	}
	decision := signatureRequest{transport.KindAuctionSign, record.Encode(), network.RoleRegistry, auction.ComputeDecisionDigest(hash, record.RegistryVersion)}
	if err := decision.collect(ctx, s.Mesh, chain, voteList{record.RegistryVersion, &record.RegistryVotes}); err != nil {
		return err
	}
	vote := signatureRequest{transport.KindAuctionSign, record.Encode(), network.RoleKeyper, hash}
	if err := vote.collect(ctx, s.Caller, chain, committees...); err != nil {
		return err
	}
	return s.Auctions.Append(ctx, record)
}

var errNoClock = errors.New("the node has not sampled the clocks of a registry majority")
