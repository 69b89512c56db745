// Package peerlookup lets a gateway whose ID index is incomplete look bid IDs up at
// another gateway, so that it admits bids during a backfill of any length.
//
//	request:  minimum sequence (8) | (trader (32) | bid ID (16))...
//	response: sequence (8) | expired round (8) | (round (8) | epoch (8) | bid hash (32))...
package peerlookup

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidstore"
	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	traderSize = len(network.Identity{})
	nameSize   = traderSize + len(bid.ID{})
	recordSize = 8 + 8 + len(network.Hash{})
	// callTimeout exceeds a round trip between any two regions, and bounds the delay that a paused peer causes.
	callTimeout = 500 * time.Millisecond
)

// Client is safe for concurrent use.
type Client struct {
	// ListPeers returns the other gateways.
	ListPeers func() []network.Identity
	// Call returns the result of Answer at peer.
	Call func(ctx context.Context, peer network.Identity, request []byte) ([]byte, error)

	// preferred was the first to answer when all peers were last asked, so it is the nearest complete one.
	preferred atomic.Pointer[network.Identity]
}

// FindBids is a bidlog.PeerLookup.
func (c *Client) FindBids(ctx context.Context, names []bidstore.BidName, minSequence uint64) (bidstore.Findings, error) {
	request := binary.BigEndian.AppendUint64(make([]byte, 0, 8+len(names)*nameSize), minSequence)
	for _, name := range names {
		request = append(append(request, name.Trader[:]...), name.ID[:]...)
	}
	callPeer := func(ctx context.Context, peer network.Identity) (bidstore.Findings, error) {
		ctx, cancel := context.WithTimeout(ctx, callTimeout)
		defer cancel()
		response, err := c.Call(ctx, peer, request)
		if err != nil {
			return bidstore.Findings{}, err
		}
		return parseResponse(response, len(names))
	}
	if peer := c.preferred.Load(); peer != nil {
		if findings, err := callPeer(ctx, *peer); err == nil {
			return findings, nil
		}
		c.preferred.CompareAndSwap(peer, nil)
	}

	peers := c.ListPeers()
	err := fmt.Errorf("all %d other gateways have failed", len(peers))
	for result := range transport.CallAll(ctx, peers, callPeer) {
		if result.Err == nil {
			c.preferred.Store(&result.Peer)
			return result.Value, nil
		}
		err = errors.Join(err, result.Err)
	}
	return bidstore.Findings{}, err
}

func parseResponse(response []byte, nameCount int) (findings bidstore.Findings, err error) {
	if expected := 16 + nameCount*recordSize; len(response) != expected {
		return findings, fmt.Errorf("lookup response has %d bytes, expected %d", len(response), expected)
	}
	findings.Sequence = binary.BigEndian.Uint64(response)
	findings.ExpiredThrough = network.Round(binary.BigEndian.Uint64(response[8:]))
	for rest := response[16:]; len(rest) > 0; rest = rest[recordSize:] {
		findings.Records = append(findings.Records, bidstore.Record{
			Round: network.Round(binary.BigEndian.Uint64(rest)),
			Epoch: network.Epoch(binary.BigEndian.Uint64(rest[8:])),
			Hash:  network.Hash(rest[16:]),
		})
	}
	return findings, nil
}

// Answer serves a peer's request from the local index of log.
func Answer(ctx context.Context, log *bidlog.Log, request []byte) ([]byte, error) {
	if len(request)%nameSize != 8 {
		return nil, fmt.Errorf("lookup request has %d bytes, expected 8 plus a multiple of %d", len(request), nameSize)
	}
	names := make([]bidstore.BidName, 0, len(request)/nameSize)
	for rest := request[8:]; len(rest) > 0; rest = rest[nameSize:] {
		names = append(names, bidstore.BidName{Trader: network.Identity(rest), ID: bid.ID(rest[traderSize:])})
	}
	findings, err := log.FindLocalBids(ctx, names, binary.BigEndian.Uint64(request))
	if err != nil {
		return nil, err
	}
	response := binary.BigEndian.AppendUint64(make([]byte, 0, 16+len(names)*recordSize), findings.Sequence)
	response = binary.BigEndian.AppendUint64(response, uint64(findings.ExpiredThrough))
	for _, record := range findings.Records {
		response = binary.BigEndian.AppendUint64(response, uint64(record.Round))
		response = append(binary.BigEndian.AppendUint64(response, uint64(record.Epoch)), record.Hash[:]...)
	}
	return response, nil
}
