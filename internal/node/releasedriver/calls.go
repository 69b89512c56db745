package releasedriver

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/protobuf/proto"

	"github.com/tuvalo-exchange/tuvalo/internal/node/releaseseries"
	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/protolimit"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// A peer may read this much per second, about 4,000 rounds. The budget is per
	// peer, so that no peer can exhaust another's.
	syncBytesPerSecond = 1 << 20
	// A request is charged syncBytesPerRound for each round and for itself.
	syncBytesPerRound = 256
)

var errSyncBudget = errors.New("range sync budget is exhausted")

// rangeCalls sends and admits the calls that name a range of rounds: for releases, attestations and archive checks.
type rangeCalls struct {
	mesh    *transport.Mesh
	kinds   releaseseries.Kinds
	genesis *network.Genesis
	metrics *metrics
	// budgets maps a network.Identity to its *rate.Limiter.
	budgets sync.Map
}

// admitRangeRequest parses a RoundRangeRequest and charges it to the peer's budget.
func (c *rangeCalls) admitRangeRequest(
	from network.Identity,
	payload []byte,
	maxCount uint32,
) (first network.Round, count int, err error) {
	if first, count, err = c.parseRangeRequest(payload, maxCount); err == nil {
		err = c.chargeBudget(from, count)
	}
	return first, count, err
}

func (c *rangeCalls) parseRangeRequest(payload []byte, maxCount uint32) (first network.Round, count int, err error) {
	var request peerpb.RoundRangeRequest
	if err := protolimit.Unmarshal(payload, &request); err != nil {
		return 0, 0, err
	}
	first, count = network.Round(request.FirstRound), int(request.Count)
	if err := c.genesis.CheckRound(first); err != nil {
		return 0, 0, err
	}
	if request.Count == 0 || request.Count > maxCount {
		return 0, 0, fmt.Errorf("count is %d, expected 1 to %d", request.Count, maxCount)
	}
	return first, count, nil
}

// chargeBudget charges a request that costs as much as reading count rounds.
func (c *rangeCalls) chargeBudget(from network.Identity, count int) error {
	budget, _ := c.budgets.LoadOrStore(from, rate.NewLimiter(syncBytesPerSecond, syncBytesPerSecond))
	if !budget.(*rate.Limiter).AllowN(time.Now(), (count+1)*syncBytesPerRound) {
		c.metrics.syncRequests.WithLabelValues("refused").Inc()
		return errSyncBudget
	}
	c.metrics.syncRequests.WithLabelValues("served").Inc()
	return nil
}

// callRange sends a RoundRangeRequest and decodes the answer into response.
func (c *rangeCalls) callRange(
	ctx context.Context,
	peer network.Identity,
	kind transport.Kind,
	first network.Round,
	count int,
	response proto.Message,
) error {
	request, err := proto.Marshal(&peerpb.RoundRangeRequest{FirstRound: uint64(first), Count: uint32(count)})
	if err != nil {
		return err
	}
	payload, err := c.mesh.Call(ctx, peer, kind, request)
	if err != nil {
		return err
	}
	c.metrics.syncBytes.WithLabelValues("received").Add(float64(len(payload)))
	// Decoding expands its input, so an oversized response is refused before that.
	if limit := count * syncBytesPerRound; len(payload) > limit {
		return fmt.Errorf("response has %d bytes, limit %d", len(payload), limit)
	}
	return protolimit.Unmarshal(payload, response)
}
