package scenario

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/checker"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// The clients in this file talk to one node each, without the SDK's verification and failover.

const (
	queryInterval  = 25 * time.Millisecond
	queryTimeout   = 2 * time.Second
	lateBidTimeout = 10 * time.Second
	// proofBatchTimeout allows for 256 proofs with all their attestations between regions.
	proofBatchTimeout = 20 * time.Second
)

var retryableCodes = []connect.Code{connect.CodeUnavailable, connect.CodeDeadlineExceeded, connect.CodeResourceExhausted, connect.CodeCanceled, connect.CodeAborted}

func isRetryable(err error) bool {
	return !connect.IsWireError(err) || slices.Contains(retryableCodes, connect.CodeOf(err))
}

type subscriberKind int

const (
	subscriberLive subscriberKind = iota
	// subscriberStalled never reads.
	subscriberStalled
	// subscriberFinal returns after the last round of the run.
	subscriberFinal
)

// subscribe follows one node's releases on its own connection, through restarts of the node.
func (r *recorder) subscribe(ctx context.Context, member network.Member, kind subscriberKind) {
	httpClient := newHTTPClient(r.dial)
	defer httpClient.CloseIdleConnections()
	service := tuvalov1connect.NewRoundServiceClient(httpClient, member.URL)
	recorded := checker.Stream{Name: "a subscriber of " + member.Name, Final: kind == subscriberFinal}
	defer r.record(func(history *checker.History) { history.Streams = append(history.Streams, recorded) })
	next := r.history.FirstRound
	isDone := func() bool { return ctx.Err() != nil || (recorded.Final && next > r.history.LastRound) }
	for ; !isDone(); sleepUntil(ctx, checker.Now().Add(retryDelay)) {
		stream, err := service.WatchRounds(ctx, connect.NewRequest(&tuvalov1.WatchRoundsRequest{FirstRound: uint64(next)}))
		if err != nil {
			continue
		}
		if kind == subscriberStalled {
			<-ctx.Done()
		}
		for !isDone() && stream.Receive() {
			for _, message := range stream.Msg().GetReleases() {
				// A field of the wrong length decodes as zero, which the checker reports.
				release := new(convert.Reader).ReadRelease(message)
				recorded.Deliveries = append(recorded.Deliveries, checker.Delivery{Release: release, ReceivedAt: checker.Now()})
				next = release.Round + 1
			}
		}
		stream.Close()
	}
}

// queryRandomNodes asks for the newest round, older ones and the next one, until ctx ends.
func (r *recorder) queryRandomNodes(ctx context.Context, seed uint64, interval time.Duration) {
	random := rand.New(rand.NewPCG(seed, 1))
	var queries sync.WaitGroup
	defer queries.Wait()
	for sleepUntil(ctx, checker.Now().Add(interval)) {
		chain := r.client.GetChain()
		members := [][]network.Member{chain.GetLatestRoster().Keypers, chain.GetGateways()}[random.IntN(2)]
		member := members[random.IntN(len(members))]
		newest := max(network.Round(r.seenRound.Load()), r.history.FirstRound)
		older := r.history.FirstRound + network.Round(random.Uint64N(uint64(newest-r.history.FirstRound)+1))
		round := []network.Round{newest, newest, older, newest + 1}[random.IntN(4)]
		queries.Go(func() { r.query(ctx, member, round) })
	}
}

func (r *recorder) query(ctx context.Context, member network.Member, round network.Round) {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	query := checker.Query{Node: member.Name, Round: round, SentAt: checker.Now()}
	response, err := tuvalov1connect.NewRoundServiceClient(r.http, member.URL).GetRound(ctx,
		connect.NewRequest(&tuvalov1.GetRoundRequest{Selector: &tuvalov1.GetRoundRequest_Round{Round: uint64(round)}}))
	query.AnsweredAt = checker.Now()
	if err == nil {
		query.Release = new(new(convert.Reader).ReadRelease(response.Msg.GetRelease()))
	} else {
		query.Error, query.Retryable = err.Error(), isRetryable(err)
	}
	r.record(func(history *checker.History) { history.Queries = append(history.Queries, query) })
}

// submitLateBids offers each gateway a bid for a round whose key is public.
func (r *recorder) submitLateBids(ctx context.Context, round network.Round) {
	ctx, cancel := context.WithTimeout(ctx, lateBidTimeout)
	defer cancel()
	entry, err := r.recordAssignment(ctx, r.client, round)
	if err != nil {
		return
	}
	// Client.Prepare would first ask whether the round is due, which gives the gateways time.
	sealer, err := bid.NewMarketSealer(bid.NewTarget(r.client.GetChain().ID, entry.Epoch, round), r.client.GetChain().MarketID)
	if err != nil {
		return
	}
	encapsulation := sealer.Encapsulate(r.lateTrader)
	var submissions sync.WaitGroup
	defer submissions.Wait()
	for _, gateway := range r.client.GetChain().GetGateways() {
		submissions.Go(func() {
			record := checker.Bid{Trader: network.GetIdentity(r.lateTrader), Round: round}
			sealed, err := sealRandomPayload(encapsulation, 32, &record)
			if err != nil {
				return
			}
			record.SentAt = checker.Now()
			response, err := tuvalov1connect.NewBidServiceClient(r.http, gateway.URL).SubmitBids(ctx,
				connect.NewRequest(&tuvalov1.SubmitBidsRequest{Bids: [][]byte{sealed.Bytes()}}))
			record.AnsweredAt = checker.Now()
			if err == nil && len(response.Msg.GetVerdicts()) == 1 {
				refusal := response.Msg.GetVerdicts()[0].GetRefusal()
				record.Outcome, record.Error = checker.OutcomeRefused, gateway.Name+": "+refusal.GetMessage()
				if refusal == nil {
					record.Outcome = checker.OutcomeAcknowledged
				} else if classifyVerdict(response.Msg.GetVerdicts()[0]) == checker.OutcomeTooLate {
					record.Outcome = checker.OutcomeTooLate
					record.IsRefusedAsMarked = refusal.GetReason().String() == checker.RefusalIncompleteRoundClosed
				} else if refusal.GetLimit() == tuvalov1.Limit_LIMIT_GATEWAY_LOAD {
					record.Outcome = checker.OutcomeOverloaded
				}
			}
			r.record(func(history *checker.History) { history.Bids = append(history.Bids, record) })
		})
	}
}

// fetchProofs returns the proofs of first and as many rounds up to last as gateway has ready.
func (r *recorder) fetchProofs(ctx context.Context, gateway network.Member, first, last network.Round, timeout time.Duration) ([]checker.Proof, error) {
	request := &tuvalov1.GetProofsRequest{FirstRound: uint64(first), Count: uint32(min(last-first+1, 256)), IncludeLaterAttestations: true}
	return r.requestProofs(ctx, gateway, request, timeout)
}

func (r *recorder) requestProofs(ctx context.Context, gateway network.Member, request *tuvalov1.GetProofsRequest, timeout time.Duration) ([]checker.Proof, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	request.IncludeAnchorStatus = true
	sentAt := checker.Now()
	response, err := tuvalov1connect.NewProofServiceClient(r.http, gateway.URL).GetProofs(ctx, connect.NewRequest(request))
	if err != nil {
		return nil, fmt.Errorf("get the proof of round %d from %s: %w", request.GetFirstRound(), gateway.Name, err)
	}
	var reader convert.Reader
	proofs := convert.Map(response.Msg.GetProofs(), func(message *tuvalov1.Proof) checker.Proof {
		read := reader.ReadProof(message)
		return checker.Proof{
			Node: gateway.Name, Release: read.Release, Attestations: read.Attestations, Later: read.LaterAttestations,
			Anchor: read.Anchor, AnchorStatus: read.AnchorStatus, Denials: read.Denials,
			IncompleteRoot: read.IncompleteRoot, SentAt: sentAt, ReceivedAt: checker.Now(),
		}
	})
	return proofs, reader.Err
}

// recordEarlyProof keeps a proof as it is right after the release, for comparison at the end.
func (r *recorder) recordEarlyProof(ctx context.Context, round network.Round) {
	gateways := r.client.GetChain().GetGateways()
	if proofs, err := r.fetchProofs(ctx, gateways[int(round)%len(gateways)], round, round, queryTimeout); err == nil {
		r.record(func(history *checker.History) { history.Proofs = append(history.Proofs, proofs...) })
	}
}

// collectProofs fetches the proofs of first to last from gateway. It fetches a
// proof again until isComplete accepts it or deadline has passed. It retries a failed request until ctx ends.
func (r *recorder) collectProofs(ctx context.Context, gateway network.Member, first, last network.Round, deadline checker.Instant, isComplete func(checker.Proof) bool) ([]checker.Proof, error) {
	var collected []checker.Proof
	for next := first; next <= last; {
		expired := checker.Now() > deadline
		proofs, err := r.fetchProofs(ctx, gateway, next, last, proofBatchTimeout)
		if ctx.Err() != nil || (expired && err != nil && !isRetryable(err)) {
			return collected, fmt.Errorf("%s has no proof of round %d: %w", gateway.Name, next, cmp.Or(err, ctx.Err()))
		}
		if incomplete := slices.IndexFunc(proofs, func(proof checker.Proof) bool { return !expired && !isComplete(proof) }); incomplete >= 0 {
			proofs = proofs[:incomplete]
		}
		if len(proofs) == 0 {
			sleepUntil(ctx, checker.Now().Add(retryDelay))
		}
		collected, next = append(collected, proofs...), next+network.Round(len(proofs))
	}
	return collected, nil
}
