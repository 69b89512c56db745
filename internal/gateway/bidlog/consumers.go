package bidlog

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/statekv"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/credential"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// A consumer is a named position, from which on no round expires. One process at a time, its holder, moves it.
// The log has no clock: a standby that has seen the same revision for long enough replaces the holder by naming that revision.
//
//	'C'       the number of removals
//	'C' name  ConsumerState
//
// See journal/consumers.md.

const (
	// commandChangeConsumer has the item consumerItem.
	commandChangeConsumer byte = 150
	prefixConsumer        byte = 'C'

	consumerFormat = 5
)

// ErrConsumersUnsupported means that the group has not activated the format that has consumers.
var ErrConsumersUnsupported = errors.New("consumers need data format 5, which starts once every gateway of the market is upgraded")

// ConsumerState is what the log stores for a name.
type ConsumerState struct {
	FirstRound, NextRound network.Round
	// Holder is 0 while no process has the lease.
	Holder, Revision uint64
	Owner            CredentialName
}

// CredentialName is padded with zeros. Only the root key assigns names, and a renewal keeps its name but not its ID.
type CredentialName [credential.MaxNameSize]byte

// MakeCredentialName requires the name of a verified grant.
func MakeCredentialName(name string) (padded CredentialName) {
	copy(padded[:], name)
	return padded
}

func (n CredentialName) String() string { return string(bytes.TrimRight(n[:], "\x00")) }

// AllowsChangeBy reports whether caller is the owner or the root key, whose name no other credential can have.
func (s ConsumerState) AllowsChangeBy(caller CredentialName) bool {
	return caller == s.Owner || caller.String() == credential.RootName
}

// Consumer is a registered name.
type Consumer struct {
	Name string
	ConsumerState
}

// Consumers is a snapshot of all consumers, by name.
type Consumers struct {
	List         []Consumer
	RemovalCount uint64
	Progress     Progress
}

// CountLagRounds returns the number of opened rounds that consumer has not passed.
func (c Consumers) CountLagRounds(consumer Consumer) uint64 {
	return uint64(max(c.Progress.OpenedThrough+1, consumer.NextRound) - consumer.NextRound)
}

// ConsumerOperation selects the effect of a ConsumerChange.
type ConsumerOperation byte

// The operations. Each has no effect if its condition fails, so a delayed or repeated one undoes nothing.
const (
	// ConsumerAdd requires that Expected is the number of removals, that the name is new and that NextRound is retained.
	ConsumerAdd ConsumerOperation = iota + 1
	// ConsumerRemove requires that Expected is the number of removals.
	ConsumerRemove
	// ConsumerAcquire requires that Expected is the consumer's revision.
	ConsumerAcquire
	// ConsumerRenew and ConsumerRelease require that Holder is the consumer's.
	ConsumerRenew
	ConsumerRelease
	// consumerReset has no condition. It replaces the consumer by one at the first retained round.
	consumerReset
)

// ConsumerChange is one operation on a consumer.
type ConsumerChange struct {
	Operation        ConsumerOperation
	Expected, Holder uint64
	NextRound        network.Round
	// Caller owns a consumer that it adds. Any other operation requires ConsumerState.AllowsChangeBy.
	Caller CredentialName
}

type consumerItem struct {
	// Name is padded with zeros.
	Name [network.MaxConsumerNameSize]byte
	ConsumerChange
}

func newConsumerItem(name string, change ConsumerChange) consumerItem {
	item := consumerItem{ConsumerChange: change}
	copy(item.Name[:], name)
	return item
}

// CheckConsumerFormat fails with ErrConsumersUnsupported until the group has activated the format that has consumers.
func (l *Log) CheckConsumerFormat(ctx context.Context) error {
	if l.group.GetActiveFormat() < consumerFormat {
		// A replica that starts reports an earlier format.
		if err := l.WaitCurrent(ctx); err != nil {
			return err
		} else if l.group.GetActiveFormat() < consumerFormat {
			return ErrConsumersUnsupported
		}
	}
	return nil
}

// ChangeConsumer proposes change for a valid name. ReadConsumers, after WaitCurrent, shows whether it had an effect.
func (l *Log) ChangeConsumer(ctx context.Context, name string, change ConsumerChange) error {
	if err := l.CheckConsumerFormat(ctx); err != nil {
		return err
	}
	return proposeItems(ctx, l, commandChangeConsumer, newConsumerItem(name, change))
}

// EncodeRecoveryConsumer returns the command that adds network.RecoveryConsumerName.
// The survivor may lack a consumer or have one at a later round, and no witness knows their positions.
func EncodeRecoveryConsumer() []byte {
	item := newConsumerItem(network.RecoveryConsumerName, ConsumerChange{Operation: consumerReset, Caller: MakeCredentialName(credential.RootName)})
	command, _ := binary.Append([]byte{commandChangeConsumer}, binary.BigEndian, item) // The type has a fixed size.
	return command
}

// ReadConsumers reads this replica's state.
func (l *Log) ReadConsumers() (consumers Consumers, _ error) {
	err := l.viewWithProgress(func(state pebble.Reader, progress *Progress) (err error) {
		consumers, err = readConsumers(state)
		consumers.Progress = *progress
		return err
	})
	return consumers, err
}

// readConsumers leaves Progress unset.
func readConsumers(state pebble.Reader) (consumers Consumers, _ error) {
	err := statekv.ScanRange(state, []byte{prefixConsumer}, []byte{prefixConsumer + 1}, func(key, value []byte) (_ bool, err error) {
		if len(key) == 1 {
			_, err = binary.Decode(value, binary.BigEndian, &consumers.RemovalCount)
		} else {
			consumers.List = append(consumers.List, Consumer{Name: string(key[1:])})
			_, err = binary.Decode(value, binary.BigEndian, &consumers.List[len(consumers.List)-1].ConsumerState)
		}
		return true, err
	})
	if err != nil {
		return consumers, fmt.Errorf("read the consumers: %w", err)
	}
	return consumers, nil
}

// findConsumedRound returns the last round that every consumer has passed.
func findConsumedRound(state pebble.Reader) (network.Round, error) {
	consumers, err := readConsumers(state)
	consumed := network.Round(math.MaxUint64)
	for _, consumer := range consumers.List {
		consumed = min(consumed, consumer.NextRound-1)
	}
	return consumed, err
}

func (m *Machine) applyChangeConsumer(batch *pebble.Batch, item consumerItem) error {
	name := string(bytes.TrimRight(item.Name[:], "\x00"))
	consumers, err := readConsumers(batch)
	if err != nil || name == "" {
		return err
	}
	key, index := append([]byte{prefixConsumer}, name...), slices.IndexFunc(consumers.List, func(c Consumer) bool { return c.Name == name })
	var state ConsumerState
	if index >= 0 {
		state = consumers.List[index].ConsumerState
	}
	switch operation := item.Operation; {
	case operation == consumerReset:
		first := m.progress.ExpiredThrough + 1
		state = ConsumerState{FirstRound: first, NextRound: first, Revision: max(consumers.RemovalCount<<40, state.Revision+1), Owner: item.Caller}
	case index < 0:
		added := slices.DeleteFunc(consumers.List, func(c Consumer) bool { return c.Name == network.RecoveryConsumerName })
		if operation != ConsumerAdd || item.Expected != consumers.RemovalCount ||
			item.NextRound <= m.progress.ExpiredThrough || len(added) >= network.MaxConsumerCount {
			return nil
		}
		// The revisions start above those of any earlier consumer with this name, so a delayed ConsumerAcquire fails.
		state = ConsumerState{FirstRound: item.NextRound, NextRound: item.NextRound, Revision: consumers.RemovalCount << 40, Owner: item.Caller}
	case !state.AllowsChangeBy(item.Caller):
		return nil
	case operation == ConsumerRemove && item.Expected == consumers.RemovalCount:
		return errors.Join(batch.Delete(key, nil), batch.Set([]byte{prefixConsumer}, statekv.AppendUint64(nil, consumers.RemovalCount+1), nil))
	case operation == ConsumerAcquire && item.Expected == state.Revision,
		(operation == ConsumerRenew || operation == ConsumerRelease) && item.Holder == state.Holder:
		state.NextRound = max(state.NextRound, min(item.NextRound, m.progress.ClosedThrough+1))
		state.Holder, state.Revision = item.Holder, state.Revision+1
		if operation == ConsumerRelease {
			state.Holder = 0
		}
	default:
		return nil
	}
	value, _ := binary.Append(nil, binary.BigEndian, state) // The type has a fixed size.
	return batch.Set(key, value, nil)
}
