package sequencer

import (
	"context"
	"fmt"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/auction"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// maxProbeLead bounds how far ahead a record's round may be, since it ends the changes of each auction whose deadline it reaches.
	maxProbeLead = 2 * time.Second
	// minRetryLead is the first lead after a failed probe.
	minRetryLead = 10 * time.Millisecond
)

// prober is both sides of a probe.
type prober struct {
	Config
	unfinished *unfinishedTracker
	// lead is how far ahead the leader's goroutine dates a record, so that no later round is due when the probe arrives.
	lead time.Duration
}

func newProber(config Config, unfinished *unfinishedTracker) *prober {
	p := &prober{Config: config, unfinished: unfinished}
	config.Mesh.HandleCall(transport.KindAuctionProbe, p.serveProbe)
	return p
}

func (p *prober) chooseRound() (network.Round, error) {
	now, round, ok := p.ReadClock()
	if !ok {
		return 0, errNoClock
	}
	return max(1, round, p.Chain.Genesis.GetDueRound(now.Add(p.lead))), nil
}

// probeRecord returns nil for nil.
func (p *prober) probeRecord(ctx context.Context, record *auction.Record) (*auction.Certificate, error) {
	if record == nil {
		return nil, nil
	}
	probed, start := &auction.Certificate{Record: *record}, time.Now()
	// The signers need only the header and the hash.
	probe := signatureRequest{transport.KindAuctionProbe, probed.MakeExcerpt(0).Encode(), network.RoleRegistry, auction.ComputeProbeDigest(record.ComputeHash(p.Chain.ID))}
	if err := probe.collect(ctx, p.Mesh, p.Follower.GetChain(), voteList{record.RosterVersion, &probed.ProbeVotes}); err != nil {
		p.lead = min(max(2*p.lead, minRetryLead), maxProbeLead/2)
		return nil, err
	}
	// Keypers vote only once the round is triggered, so a lead beyond the probe's duration delays the record.
	p.lead = min(max(p.lead/2, time.Since(start)), maxProbeLead/2)
	return probed, nil
}

// checkRequest refuses a caller that is not the leader, and a roster that a restore could lose or that is superseded.
func (p *prober) checkRequest(from network.Identity, rosterVersion uint64) error {
	if leader := p.Group.GetStatus().Leader; from != leader {
		return fmt.Errorf("the caller is not the leader, which is %.8s", leader)
	}
	if own := p.Follower.GetConfirmedMark().RosterVersion; rosterVersion != own {
		return fmt.Errorf("the request has roster version %d, expected %d", rosterVersion, own)
	}
	return p.Follower.CheckCurrent()
}

func (p *prober) serveProbe(ctx context.Context, from network.Identity, payload []byte) ([]byte, error) {
	record, err := auction.ParseCertificate(payload)
	if err != nil {
		return nil, err
	}
	if err := p.checkRequest(from, record.RosterVersion); err != nil {
		return nil, err
	}
	// A probed record beyond the log would hide the next one's proposal.
	if err := p.Auctions.FetchThrough(ctx, from, record.Index-1); err != nil {
		return nil, err
	}
	p.unfinished.recordProbe(&record.Header)
	now, round, ok := p.ReadClock()
	if !ok {
		return nil, errNoClock
	}
	if last := max(1, round, p.Chain.Genesis.GetDueRound(now.Add(maxProbeLead))); record.Round < round || record.Round > last {
		return nil, fmt.Errorf("the record has round %d, expected %d to %d", record.Round, round, last)
	}
	signature := network.Sign(p.Key, auction.ComputeProbeDigest(record.ComputeHash(p.Chain.ID)))
	return signature[:], nil
}
