package trigger

import (
	"encoding/binary"
	"fmt"
	"time"
)

// sampleSize covers the wall clock in Unix nanoseconds and the roster version.
const sampleSize = 16

// Sample is a peer's raw wall clock, read between two local uptimes.
type Sample struct {
	Wall           time.Time
	Sent, Received time.Duration
	// SentWall is the local wall clock at Sent. Only Ticker.BoundTrueTime uses it.
	SentWall time.Time
	// RosterVersion is the latest version that the peer knew.
	RosterVersion uint64
}

// GetRoundTrip returns the width of the interval in which the clock was read.
func (s Sample) GetRoundTrip() time.Duration { return s.Received - s.Sent }

// mayReach reports whether the clock of s may be at most clockSkew behind that of other.
func (s Sample) mayReach(other Sample) bool {
	return !s.Wall.Add(other.Received - s.Sent + clockSkew).Before(other.Wall)
}

// EncodeSample returns a registry node's answer to a request for its clock.
func EncodeSample(wall time.Time, rosterVersion uint64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, uint64(wall.UnixNano())), rosterVersion)
}

// ParseSample parses the answer to a request that was sent and answered at the given uptimes.
func ParseSample(encoded []byte, sent, received time.Duration) (Sample, error) {
	if len(encoded) != sampleSize {
		return Sample{}, fmt.Errorf("clock sample has %d bytes, expected %d", len(encoded), sampleSize)
	}
	wall := time.Unix(0, int64(binary.BigEndian.Uint64(encoded)))
	return Sample{Wall: wall, Sent: sent, Received: received, RosterVersion: binary.BigEndian.Uint64(encoded[8:])}, nil
}
