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

// RecoveryConsumerName is the consumer that a recovery of the gateways adds at the first retained round, in place of
// those that it may have lost. Only the root key can remove it, and it does not count toward MaxConsumerCount.
const RecoveryConsumerName = "recovery"

var consumerNamePattern = regexp.MustCompile(`^[a-z0-9][a-z0-9._-]*$`)

// CheckConsumerName fails unless name can be that of a consumer.
func CheckConsumerName(name string) error {
	if len(name) > MaxConsumerNameSize || !consumerNamePattern.MatchString(name) {
		return fmt.Errorf(`consumer name is %.80q, expected 1 to %d of a-z, 0-9, ".", "_" and "-", starting with a letter or digit`, name, MaxConsumerNameSize)
	}
	return nil
}

// CheckNewConsumerName fails unless a client may add a consumer with name.
func CheckNewConsumerName(name string) error {
	if name == RecoveryConsumerName {
		return fmt.Errorf("consumer name %q is reserved for a recovery of the gateways", name)
	}
	return CheckConsumerName(name)
}
