// Package peerlookup lets a gateway whose ID index is incomplete look bid IDs up at
// another gateway, so that it admits bids during a backfill of any length.
//
//	request:  minimum sequence (8) | version (1) | (trader (32) | bid ID (16) | preferred round (8))...
//	response: sequence (8) | expired round (8) | (round (8) | epoch (8) | bid hash (32) | receipt time (8))... | unreadable index (4)...
//
// The indexes are those of the names whose records the peer cannot read. A gateway of wire level 5 refuses a response with any, by its length.
package peerlookup

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/segment"
	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

const (
	formatVersion = 2

	headerSize = 8 + 1
	traderSize = len(network.Identity{})
	nameSize   = traderSize + len(bid.ID{})
	itemSize   = nameSize + 8
	recordSize = 8 + 8 + len(network.Hash{}) + 8
	indexSize  = 4
	// callTimeout exceeds a round trip between any two regions, and bounds the delay that a paused peer causes.
	callTimeout = 500 * time.Millisecond
)

var errUnreadable = fmt.Errorf("%w: another gateway has the bid's ID, but cannot read its record", segment.ErrIncomplete)

// Client is safe for concurrent use.
type Client struct {
	// ListPeers returns the other gateways.
	ListPeers func() []network.Identity
	// Call returns the result of Answer at peer.
	Call func(ctx context.Context, peer network.Identity, request []byte) ([]byte, error)

	// preferred was the first to answer when all peers were last asked, so it is the nearest complete one.
	preferred atomic.Pointer[network.Identity]
}

// FindBids is a bidlog.PeerLookup. If every answer has unreadable records, it returns the one with the fewest.
func (c *Client) FindBids(ctx context.Context, names []segment.BidName, minSequence uint64) (segment.Findings, error) {
	callPeer := func(ctx context.Context, peer network.Identity) (segment.Findings, error) {
		ctx, cancel := context.WithTimeout(ctx, callTimeout)
		defer cancel()
		response, err := c.Call(ctx, peer, encodeRequest(names, minSequence))
		if err != nil {
			return segment.Findings{}, err
		}
		return parseResponse(response, len(names))
	}
	if peer := c.preferred.Load(); peer != nil {
		if findings, err := callPeer(ctx, *peer); err == nil && len(findings.Unreadable) == 0 {
			return findings, nil
		}
		c.preferred.CompareAndSwap(peer, nil)
	}

	peers := c.ListPeers()
	err := fmt.Errorf("all %d other gateways have failed", len(peers))
	var best *segment.Findings
	for result := range transport.CallAll(ctx, peers, callPeer) {
		switch {
		case result.Err != nil:
			err = errors.Join(err, result.Err)
		case len(result.Value.Unreadable) == 0:
			c.preferred.Store(&result.Peer)
			return result.Value, nil
		case best == nil || len(result.Value.Unreadable) < len(best.Unreadable):
			best = &result.Value
		}
	}
	if best != nil {
		return *best, nil
	}
	return segment.Findings{}, err
}

func encodeRequest(names []segment.BidName, minSequence uint64) []byte {
	request := binary.BigEndian.AppendUint64(make([]byte, 0, headerSize+len(names)*itemSize), minSequence)
	request = append(request, formatVersion)
	for _, name := range names {
		request = append(append(request, name.Trader[:]...), name.ID[:]...)
		request = binary.BigEndian.AppendUint64(request, uint64(name.PreferredRound))
	}
	return request
}

func parseRequest(request []byte) (names []segment.BidName, minSequence uint64, err error) {
	if len(request)%itemSize != headerSize {
		return nil, 0, fmt.Errorf("lookup request has %d bytes, expected %d plus a multiple of %d", len(request), headerSize, itemSize)
	}
	if version := request[headerSize-1]; version != formatVersion {
		return nil, 0, fmt.Errorf("lookup request has version %d, expected %d", version, formatVersion)
	}
	for item := range slices.Chunk(request[headerSize:], itemSize) {
		round := network.Round(binary.BigEndian.Uint64(item[nameSize:]))
		names = append(names, segment.BidName{Trader: network.Identity(item), ID: bid.ID(item[traderSize:]), PreferredRound: round})
	}
	return names, binary.BigEndian.Uint64(request), nil
}

func parseResponse(response []byte, nameCount int) (findings segment.Findings, err error) {
	recordsEnd := 16 + nameCount*recordSize
	if len(response) < recordsEnd || (len(response)-recordsEnd)%indexSize != 0 {
		return findings, fmt.Errorf("lookup response has %d bytes, expected %d plus a multiple of %d", len(response), recordsEnd, indexSize)
	}
	findings.Unreadable = map[int]error{}
	for encoded := range slices.Chunk(response[recordsEnd:], indexSize) {
		index := binary.BigEndian.Uint32(encoded)
		if uint64(index) >= uint64(nameCount) {
			return segment.Findings{}, fmt.Errorf("lookup response has the unreadable index %d, expected less than %d", index, nameCount)
		}
		findings.Unreadable[int(index)] = errUnreadable
	}
	findings.Sequence = binary.BigEndian.Uint64(response)
	findings.ExpiredThrough = network.Round(binary.BigEndian.Uint64(response[8:]))
	for rest := response[16:recordsEnd]; len(rest) > 0; rest = rest[recordSize:] {
		findings.Records = append(findings.Records, segment.Record{
			Round:      network.Round(binary.BigEndian.Uint64(rest)),
			Epoch:      network.Epoch(binary.BigEndian.Uint64(rest[8:])),
			Hash:       network.Hash(rest[16:]),
			ReceivedAt: proof.ReceiptTime(binary.BigEndian.Uint64(rest[recordSize-8:])),
		})
	}
	return findings, nil
}

// Answer serves a peer's request from the local index of log.
func Answer(ctx context.Context, log *bidlog.Log, request []byte) ([]byte, error) {
	names, minSequence, err := parseRequest(request)
	if err != nil {
		return nil, err
	}
	findings, err := log.FindLocalBids(ctx, names, minSequence)
	if err != nil {
		return nil, err
	}
	response := binary.BigEndian.AppendUint64(make([]byte, 0, 16+len(names)*recordSize), findings.Sequence)
	response = binary.BigEndian.AppendUint64(response, uint64(findings.ExpiredThrough))
	for _, record := range findings.Records {
		response = binary.BigEndian.AppendUint64(response, uint64(record.Round))
		response = append(binary.BigEndian.AppendUint64(response, uint64(record.Epoch)), record.Hash[:]...)
		response = binary.BigEndian.AppendUint64(response, uint64(record.ReceivedAt))
	}
	for _, index := range slices.Sorted(maps.Keys(findings.Unreadable)) {
		response = binary.BigEndian.AppendUint32(response, uint32(index))
	}
	return response, nil
}
