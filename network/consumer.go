package network

import (
	"fmt"
	"regexp"
)

// Limits of a market's consumers. Each is a series of a metric, and is read for each expiry.
const (
	MaxConsumerCount    = 32
	MaxConsumerNameSize = 63
)

var consumerNamePattern = regexp.MustCompile(`^[a-z0-9][a-z0-9._-]*$`)

// CheckConsumerName fails unless name can be that of a consumer.
func CheckConsumerName(name string) error {
	if len(name) > MaxConsumerNameSize || !consumerNamePattern.MatchString(name) {
		return fmt.Errorf(`consumer name is %.80q, expected 1 to %d of a-z, 0-9, ".", "_" and "-", starting with a letter or digit`, name, MaxConsumerNameSize)
	}
	return nil
}
