package registry

import (
	"context"
	"encoding/binary"
	"errors"
	"sync"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/trigger"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	sampleTimeout = time.Second
	// settledFileName holds trigger.Ticker.GetSettledVersion. Without the file, an added node only waits again.
	settledFileName = "registry-joined"
)

// Verify checks the one file that only registry nodes write. The file is optional.
func Verify(directory *datadir.Directory) ([]datadir.Damage, error) {
	switch _, err := directory.ReadFile(settledFileName); {
	case errors.Is(err, datadir.ErrNotFound):
		return nil, nil
	case datadir.IsLost(err):
		return []datadir.Damage{datadir.NewDamage(settledFileName, err)}, nil
	default:
		return nil, err
	}
}

func (c *clock) serveSample(_ context.Context, from network.Identity, _ []byte) (response []byte, err error) {
	c.useTicker(func(chain *network.Chain, now trigger.Reading) {
		if !c.ticker.MaySample(from) {
			err = errors.New("the caller is not a registry node of the latest roster")
			return
		}
		response = trigger.EncodeSample(now.Wall, chain.GetLatestRoster().Version)
	})
	return response, err
}

// serveClock answers keypers and gateways. It takes no lock, so no number of requests delays a tick.
func (c *clock) serveClock(context.Context, network.Identity, []byte) ([]byte, error) {
	return trigger.EncodeSample(c.runtime.Env.Now(), c.follower.GetChain().GetLatestRoster().Version), nil
}

// runSampler samples each peer on a goroutine of its own, so a paused peer delays no other.
func (c *clock) runSampler(ctx context.Context) error {
	var stored uint64
	if data, err := c.runtime.Data.ReadFile(settledFileName); err == nil && len(data) == 8 {
		stored = binary.BigEndian.Uint64(data)
	} else if errors.Is(err, datadir.ErrCorrupt) {
		c.runtime.LogDamage("the settled roster version is damaged; waiting for the previous roster again", datadir.NewDamage(settledFileName, err))
	} else if err != nil && !datadir.IsLost(err) {
		return err
	}
	c.useTicker(func(*network.Chain, trigger.Reading) { c.ticker.SetSettledVersion(stored) })
	var calls sync.WaitGroup
	defer calls.Wait()
	for wakeup.Wait(ctx, c.wakeSampler, trigger.SampleInterval) {
		var settled uint64
		c.useTicker(func(*network.Chain, trigger.Reading) { settled = c.ticker.GetSettledVersion() })
		for _, peer := range c.follower.ListPeers(network.RoleRegistry) {
			calls.Go(func() {
				// A sample that was held up by a stall would delay ticks until the next one.
				if c.takeSample(ctx, peer) > trigger.ClockTolerance {
					c.takeSample(ctx, peer)
				}
			})
		}
		if settled > stored {
			stored = settled
			// A slow disk must not delay the samples. A failed write is sticky and stops the node at its next one.
			calls.Go(func() {
				if err := c.runtime.Data.WriteFile(settledFileName, binary.BigEndian.AppendUint64(nil, settled)); err != nil {
					c.runtime.Log.Error("store the settled roster version", "error", err)
				}
			})
		}
	}
	return nil
}

// takeSample returns the round-trip time, or 0 after a failure.
func (c *clock) takeSample(ctx context.Context, peer network.Identity) time.Duration {
	ctx, cancel := context.WithTimeout(ctx, sampleTimeout)
	defer cancel()
	kind := transport.KindClockSample
	if _, isMember := c.follower.GetChain().GetLatestRoster().FindMember(network.RoleRegistry, c.runtime.Self); !isMember {
		// Peers refuse samples to a removed node, to end its ticks. This one knows that it
		// must not tick, and needs the clocks to countersign the rounds of its last epochs.
		kind = transport.KindClockRequest
	}
	sentWall, sent := c.runtime.Env.Now(), c.getUptime()
	response, err := c.runtime.Mesh.Call(ctx, peer, kind, nil)
	if err != nil {
		return 0
	}
	sample, err := trigger.ParseSample(response, sent, c.getUptime())
	if err != nil {
		return 0
	}
	sample.SentWall = sentWall
	c.useTicker(func(*network.Chain, trigger.Reading) { c.ticker.AddSample(peer, sample) })
	wakeup.Signal(c.wakeTicker)
	return c.getUptime() - sent
}
