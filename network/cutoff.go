package network

import (
	"fmt"
	"time"
)

// A round takes bids until its cutoff, which is the cutoff margin before its trigger time. The margin is
// the time in which the round's bid set is anchored. The exchange sets it per market, and 0 turns anchors off.
const (
	DefaultCutoffMargin = 200 * time.Millisecond
	MaxCutoffMargin     = time.Minute
)

// CheckCutoffMargin refuses a margin that the gateways would not accept.
func CheckCutoffMargin(margin time.Duration) error {
	if margin < 0 || margin > MaxCutoffMargin || margin%time.Millisecond != 0 {
		return fmt.Errorf("cutoff margin is %s, expected whole milliseconds from 0 to %s", margin, MaxCutoffMargin)
	}
	return nil
}
