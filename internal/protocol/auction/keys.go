package auction

import (
	"fmt"
	"slices"

	"github.com/tuvalo-exchange/tuvalo/network"
)

// FirstEpoch is the lowest number of a sharing. The epochs of rounds stay below it, so
// no hourly key, whose shares are soon erased, can pass for a long-term key.
const FirstEpoch network.Epoch = 1 << 40

// Key is a long-term key.
type Key struct {
	// Sharing is the newest one.
	Sharing      *network.VerifiedEpoch
	CreatedRound network.Round
	pendingCount int
	// isDropped means that a Takeover has ended the key's life, whatever auctions are pending.
	isDropped bool
}

// keyring holds the long-term keys and decides which committees vote.
type keyring struct {
	// keys are in the order of creation.
	keys []Key
	// committee is nil while there is no key. During a handover, the newest key has other keypers.
	committee *network.Roster
	lastEpoch network.Epoch
}

// HasSameKeypers also compares encryption keys, since a keyper must be able to derive its share from the board.
func HasSameKeypers(a, b *network.Roster) bool {
	return a.Threshold == b.Threshold && slices.EqualFunc(a.Keypers, b.Keypers, func(x, y network.Member) bool {
		return x.Identity == y.Identity && x.EncryptionKey == y.EncryptionKey
	})
}

func (k *keyring) findKey(publicKey network.G1) *Key {
	if index := slices.IndexFunc(k.keys, func(key Key) bool { return key.Sharing.Record.PublicKey == publicKey }); index >= 0 {
		return &k.keys[index]
	}
	return nil
}

// getNewest returns the sharing of the key for new auctions. It is nil in an empty log, and from a Takeover that keeps no key until the next one.
func (k *keyring) getNewest() *network.VerifiedEpoch {
	for _, key := range slices.Backward(k.keys) {
		if !key.isDropped {
			return key.Sharing
		}
	}
	return nil
}

func (k *keyring) listLiveKeys() []Key {
	newest := k.getNewest()
	return slices.DeleteFunc(slices.Clone(k.keys), func(key Key) bool { return key.isDropped || key.pendingCount == 0 && key.Sharing != newest })
}

// isLive reports whether sharing is the newest one of a live key.
func (k *keyring) isLive(sharing *network.VerifiedEpoch) bool {
	key := k.findKey(sharing.Record.PublicKey)
	return key.Sharing == sharing && !key.isDropped && (key.pendingCount > 0 || sharing == k.getNewest())
}

// replaceCommittee keeps only the live keys that roster has. A key that is not live must not become the newest, because its shares may be erased.
func (k *keyring) replaceCommittee(roster *network.Roster) {
	keys := slices.Clone(k.keys)
	for index, key := range k.keys {
		keys[index].isDropped = !k.isLive(key.Sharing) || !HasSameKeypers(key.Sharing.Roster, roster)
	}
	k.keys, k.committee = keys, roster
}

// getSuccessor returns committee unless a handover is running.
func (k *keyring) getSuccessor() *network.Roster {
	if newest := k.getNewest(); newest != nil && !HasSameKeypers(k.committee, newest.Roster) {
		return newest.Roster
	}
	return k.committee
}

// listUnsharedKeys returns the live keys that the successor lacks.
func (k *keyring) listUnsharedKeys() []Key {
	return slices.DeleteFunc(k.listLiveKeys(), func(key Key) bool { return HasSameKeypers(key.Sharing.Roster, k.getSuccessor()) })
}

func (k *keyring) addSharing(sharing *network.VerifiedEpoch, round network.Round) error {
	epoch, roster, key, successor := sharing.Record.Epoch, sharing.Roster, k.findKey(sharing.Record.PublicKey), k.getSuccessor()
	switch minimum := max(FirstEpoch-1, k.lastEpoch); {
	case epoch <= minimum:
		return fmt.Errorf("sharing has epoch %d, expected one above %d", epoch, minimum)
	case k.committee == nil:
		k.committee = roster
	case k.getNewest() != nil && roster.Version < k.getNewest().Roster.Version,
		roster.Version < k.committee.Version && !HasSameKeypers(roster, k.committee):
		return fmt.Errorf("sharing %d returns to roster version %d", epoch, roster.Version)
	case successor != k.committee && !HasSameKeypers(roster, successor):
		return fmt.Errorf("sharing %d is for roster version %d, but the handover to version %d is not finished", epoch, roster.Version, successor.Version)
	case key != nil && !slices.Contains(k.listUnsharedKeys(), *key):
		return fmt.Errorf("sharing %d reshares a key that needs no resharing", epoch)
	}
	if k.lastEpoch = epoch; key != nil {
		key.Sharing = sharing
	} else {
		k.keys = append(k.keys, Key{Sharing: sharing, CreatedRound: round})
	}
	return nil
}

// finishHandover runs between records, so that both committees vote on the one that ends a handover.
func (k *keyring) finishHandover() {
	if len(k.listUnsharedKeys()) == 0 {
		k.committee = k.getSuccessor()
	}
}
