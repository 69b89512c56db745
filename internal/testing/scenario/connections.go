package scenario

import (
	"context"
	"fmt"
	"net/http"
	"sync/atomic"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/checker"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// concurrentDialCount stays far below a listener's backlog.
const concurrentDialCount = 64

// traderConnection is one trader's own connection to one gateway. It sends one bid per request, as thousands of
// separate programs do. That many SDK clients in one process would measure their background tasks instead.
type traderConnection struct {
	// shared only supplies the rosters.
	shared *client.Client
	http   *http.Client
	// gatewayIndex advances after each failed request.
	gatewayIndex atomic.Int64
}

// dialTraderConnections connects each trader of the plan before the load starts.
func (g *generator) dialTraderConnections(ctx context.Context) error {
	g.connections = map[int32]*traderConnection{}
	var dials errgroup.Group
	dials.SetLimit(concurrentDialCount)
	for _, planned := range g.plan {
		index := g.options.getConnectionIndex(planned.trader)
		if g.connections[index] != nil {
			continue
		}
		connection := &traderConnection{shared: g.client, http: newHTTPClient(g.dial)}
		// The SDK's pings are rarer than those of newHTTPClient, and a failed request moves on anyway.
		connection.http.Transport.(*http.Transport).HTTP2 = nil
		connection.gatewayIndex.Store(int64(index))
		g.connections[index] = connection
		dials.Go(func() error {
			gateway := connection.getGateway(int64(index))
			service := tuvalov1connect.NewNodeServiceClient(connection.http, gateway.URL)
			if _, err := service.GetStatus(ctx, connect.NewRequest(&tuvalov1.GetStatusRequest{})); err != nil {
				return fmt.Errorf("connect trader %d to %s: %w", planned.trader, gateway.Name, err)
			}
			return nil
		})
	}
	return dials.Wait()
}

func (c *traderConnection) getGateway(index int64) network.Member {
	gateways := c.shared.GetChain().GetGateways()
	return gateways[index%int64(len(gateways))]
}

// submitBid sends the same bytes to one gateway after another until it has a verdict, and records that.
func (c *traderConnection) submitBid(ctx context.Context, sealed *bid.Sealed, record *checker.Bid) {
	mayBeStored := false
	for {
		index := c.gatewayIndex.Load()
		verdict, err := requestVerdict(ctx, c.http, c.getGateway(index), sealed)
		if err == nil {
			c.recordVerdict(ctx, verdict, sealed, record)
			if mayBeStored && record.Outcome == checker.OutcomeOverloaded {
				record.Outcome = checker.OutcomeUnknown
			}
			return
		}
		mayBeStored = true
		c.gatewayIndex.CompareAndSwap(index, index+1)
		if !sleepUntil(ctx, checker.Now().Add(retryDelay)) {
			recordOutcome(record, err)
			return
		}
	}
}

func (c *traderConnection) recordVerdict(ctx context.Context, verdict *tuvalov1.Verdict, sealed *bid.Sealed, record *checker.Bid) {
	record.Outcome, record.Error = classifyVerdict(verdict), verdict.GetRefusal().GetMessage()
	record.IsRefusedAsMarked = verdict.GetRefusal().GetReason().String() == checker.RefusalIncompleteRoundClosed
	if record.Outcome == checker.OutcomeAcknowledged {
		receipt := new(convert.Reader).ReadReceipt(verdict.GetReceipt())
		if receipt.RosterVersion > c.shared.GetChain().GetLatestRoster().Version {
			_, _ = c.shared.UpdateChain(ctx) // After a failure, the verification names the unknown roster.
		}
		if err := receipt.VerifyBid(c.shared.GetChain(), sealed); err != nil {
			record.Outcome, record.Error = checker.OutcomeRefused, err.Error()
		}
	}
	record.AnsweredAt = checker.Now()
}

// requestVerdict submits one bid to one gateway, once.
func requestVerdict(ctx context.Context, httpClient *http.Client, gateway network.Member, sealed *bid.Sealed) (*tuvalov1.Verdict, error) {
	ctx, cancel := context.WithTimeout(ctx, lateBidTimeout)
	defer cancel()
	method := connect.NewClient[tuvalov1.SubmitBidsRequest, tuvalov1.SubmitBidsResponse](
		httpClient, gateway.URL+tuvalov1connect.BidServiceSubmitBidsProcedure, connect.WithAcceptCompression("gzip", nil, nil))
	response, err := method.CallUnary(ctx, connect.NewRequest(&tuvalov1.SubmitBidsRequest{Bids: [][]byte{sealed.Bytes()}}))
	if err != nil {
		return nil, err
	}
	if count := len(response.Msg.GetVerdicts()); count != 1 {
		return nil, fmt.Errorf("%s answered one bid with %d verdicts", gateway.Name, count)
	}
	return response.Msg.GetVerdicts()[0], nil
}

func classifyVerdict(verdict *tuvalov1.Verdict) checker.Outcome {
	if verdict.GetRefusal() == nil {
		return checker.OutcomeAcknowledged
	}
	switch verdict.GetRefusal().GetReason() {
	case tuvalov1.RefusalReason_REFUSAL_REASON_TOO_LATE, tuvalov1.RefusalReason_REFUSAL_REASON_INCOMPLETE_ROUND_CLOSED:
		return checker.OutcomeTooLate
	case tuvalov1.RefusalReason_REFUSAL_REASON_UNSCHEDULED:
		return checker.OutcomeUnscheduled
	case tuvalov1.RefusalReason_REFUSAL_REASON_RATE_LIMITED, tuvalov1.RefusalReason_REFUSAL_REASON_ROUND_FULL:
		return checker.OutcomeOverloaded
	default:
		return checker.OutcomeRefused
	}
}
