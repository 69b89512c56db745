package registry

import (
	"context"
	"time"

	"golang.org/x/time/rate"

	"github.com/tuvalo-exchange/tuvalo/network"
)

// A DKG of 256 keypers has 1.3 GB to fetch, which would fill a node's link and delay its
// ticks and probe answers. That of 64 keypers fits the burst. See journal/scale-on-separate-machines.md.
const (
	boardBytesPerSecond = 32 << 20
	boardBurstBytes     = 24 << 20
)

// pacer limits the bytes of the responses that a node sends.
type pacer struct {
	bytes *rate.Limiter
	queue *fairQueue
}

func newPacer() *pacer {
	return &pacer{bytes: rate.NewLimiter(boardBytesPerSecond, boardBurstBytes), queue: newFairQueue(1)}
}

// paceResponse queues buildResponse, and returns its result once the budget covers it.
func (p *pacer) paceResponse(
	ctx context.Context,
	keyper network.Identity,
	buildResponse func() ([]byte, error),
) (response []byte, err error) {
	err = p.queue.runQueued(ctx, keyper, func() (err error) {
		response, err = buildResponse()
		// This wait is under 0.2 s. If ctx could end it, cancelled requests would run up a debt.
		time.Sleep(p.bytes.ReserveN(time.Now(), min(len(response), boardBurstBytes)).Delay())
		return err
	})
	return response, err
}
