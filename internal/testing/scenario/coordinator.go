package scenario

import (
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"net"

	"golang.org/x/sync/errgroup"

	"github.com/tuvalo-exchange/tuvalo/internal/testing/checker"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// Sealing a bid costs several times more than storing it, so a high rate needs more machines than the gateways have.
// Each generator process connects to the run's own process, and the two exchange these gob values in turn:
//
//	to the generator    generatorJob
//	from the generator  loadSize, once it has planned its share and connected
//	to the generator    the start round
//	from the generator  its records, market by market, in slices of up to recordChunkSize, after its last bid
//
// No secret is sent: both derive the traders' keys from the exchange's key.

const recordChunkSize = 4096

// generatorJob is one process's share of a scenario's load.
type generatorJob struct {
	Markets   []marketLoad
	NetworkID network.Hash
	// RunID makes the traders of each run new ones.
	RunID                  string
	ShareIndex, ShareCount int
}

// loadSize describes a plan.
type loadSize struct {
	// BidCounts has one element per market of the job.
	BidCounts       []int
	LastRoundOffset int32
}

// loadSource sends a scenario's bids, from this process or from others.
type loadSource interface {
	prepareLoad(ctx context.Context, job generatorJob) (loadSize, error)
	// runLoad sends the bids. It may return before the last one is sent.
	runLoad(ctx context.Context, startRound network.Round) error
	// collectRecords returns one record for each planned bid, by market.
	collectRecords() ([][]checker.Bid, error)
}

type gobConnection struct {
	*gob.Encoder
	*gob.Decoder
}

// newGobConnection closes connection when ctx ends, which ends a blocked call.
func newGobConnection(ctx context.Context, connection net.Conn) gobConnection {
	context.AfterFunc(ctx, func() { connection.Close() })
	return gobConnection{gob.NewEncoder(connection), gob.NewDecoder(connection)}
}

// coordinator is the loadSource whose bids other processes send.
type coordinator struct {
	// lifetime is that of the run.
	lifetime    context.Context
	listener    net.Listener
	connections []gobConnection
	sizes       []loadSize
	// bidCounts sums the BidCounts of sizes.
	bidCounts []int
}

func (c *coordinator) prepareLoad(ctx context.Context, job generatorJob) (total loadSize, err error) {
	defer context.AfterFunc(ctx, func() { c.listener.Close() })()
	for job.ShareIndex = range job.ShareCount {
		accepted, err := c.listener.Accept()
		if err != nil {
			return total, fmt.Errorf("wait for generator %d of %d: %w", job.ShareIndex+1, job.ShareCount, errors.Join(ctx.Err(), err))
		}
		connection := newGobConnection(c.lifetime, accepted)
		if err := connection.Encode(job); err != nil {
			return total, fmt.Errorf("send generator %d its job: %w", job.ShareIndex+1, err)
		}
		c.connections = append(c.connections, connection)
	}
	c.bidCounts = make([]int, len(job.Markets))
	c.sizes = make([]loadSize, len(c.connections))
	for index, connection := range c.connections {
		size := &c.sizes[index]
		if err := connection.Decode(size); err != nil {
			return total, fmt.Errorf("wait until generator %d is ready: %w", index+1, err)
		}
		if len(size.BidCounts) != len(job.Markets) {
			return total, fmt.Errorf("generator %d planned %d markets, expected %d", index+1, len(size.BidCounts), len(job.Markets))
		}
		for market := range c.bidCounts {
			c.bidCounts[market] += size.BidCounts[market]
		}
		total = loadSize{c.bidCounts, max(total.LastRoundOffset, size.LastRoundOffset)}
	}
	return total, nil
}

func (c *coordinator) runLoad(_ context.Context, startRound network.Round) error {
	for index, connection := range c.connections {
		if err := connection.Encode(startRound); err != nil {
			return fmt.Errorf("start generator %d: %w", index+1, err)
		}
	}
	return nil
}

// collectRecords is called after the last round has opened, so that the transfer delays none.
func (c *coordinator) collectRecords() ([][]checker.Bid, error) {
	records := make([][]checker.Bid, len(c.bidCounts))
	for market, bidCount := range c.bidCounts {
		// The spare capacity takes the run's own late bids without a copy of all records.
		records[market] = make([]checker.Bid, 0, bidCount+bidCount/100)
	}
	var transfers errgroup.Group
	for index, connection := range c.connections {
		var destinations [][]checker.Bid
		for market, bidCount := range c.sizes[index].BidCounts {
			first := len(records[market])
			records[market] = records[market][:first+bidCount]
			destinations = append(destinations, records[market][first:])
		}
		transfers.Go(func() error {
			for _, remaining := range destinations {
				for len(remaining) > 0 {
					var chunk []checker.Bid
					if err := connection.Decode(&chunk); err != nil {
						return fmt.Errorf("receive the records of generator %d: %w", index+1, err)
					}
					remaining = remaining[copy(remaining, chunk):]
				}
			}
			return nil
		})
	}
	return records, transfers.Wait()
}
