package client

import (
	"cmp"
	"time"
)

// No check is atomic with the transmission of a bid: the program can be paused after it, and the network can
// delay a packet. The send margin is the time that both may take before the bid's key is public. See journal/send-margin.md.
const (
	// DefaultSendMargin is half the default cutoff margin, so it withholds no bid that such a market would accept.
	DefaultSendMargin = 100 * time.Millisecond
	// NoSendMargin makes a client send bids until their trigger time.
	NoSendMargin time.Duration = -1
)

func (o *Options) getSendMargin() time.Duration {
	return max(cmp.Or(o.SendMargin, DefaultSendMargin), 0)
}
