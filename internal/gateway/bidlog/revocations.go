package bidlog

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/statekv"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/credential"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// Revoked credentials are kept for good:
//
//	'R' credential   no value
//	'T' root key     Unix milliseconds (8) of the last recovery under that key
const (
	commandRevokeCredential byte = 31 // credential.ID
	prefixRevocation        byte = 'R'
	prefixRecoveryTime      byte = 'T'
)

// RecoveryMark is the time of a recovery under RootKey. It is all that a recovery in data format 4 has recorded to end earlier credentials.
type RecoveryMark struct {
	RootKey    network.Identity
	UnixMillis int64
}

// revocationSet copies the stored entries, so that authenticating a request reads no database.
// It maps a credential.ID to true, and a root key's network.Identity to the time of the last recovery.
type revocationSet struct{ atomic.Pointer[sync.Map] }

func (r *revocationSet) load(state pebble.Reader) error {
	revoked := &sync.Map{}
	err := statekv.ScanRange(state, []byte{prefixRevocation}, []byte{prefixRevocation + 1}, func(key, _ []byte) (bool, error) {
		revoked.Store(credential.ID(key[1:]), true)
		return true, nil
	})
	markErr := statekv.ScanRange(state, []byte{prefixRecoveryTime}, []byte{prefixRecoveryTime + 1}, func(key, value []byte) (bool, error) {
		revoked.Store(network.Identity(key[1:]), time.UnixMilli(int64(binary.BigEndian.Uint64(value))))
		return true, nil
	})
	r.Store(revoked)
	return errors.Join(err, markErr)
}

func (r *revocationSet) getRecoveryTime(rootKey network.Identity) time.Time {
	value, _ := r.Load().Load(rootKey)
	recoveredAt, _ := value.(time.Time)
	return recoveredAt.UTC()
}

func (m *Machine) applyRecoveryMark(batch *pebble.Batch, mark RecoveryMark) error {
	recoveredAt := time.UnixMilli(mark.UnixMillis)
	if !recoveredAt.After(m.revocations.getRecoveryTime(mark.RootKey)) {
		return nil
	}
	m.revocations.Load().Store(mark.RootKey, recoveredAt)
	value := binary.BigEndian.AppendUint64(nil, uint64(mark.UnixMillis))
	return batch.Set(statekv.MakeIdentityKey(prefixRecoveryTime, mark.RootKey), value, nil)
}

// GetRecoveryTime returns the time of the last RecoveryMark of rootKey, or the zero time.
func (l *Log) GetRecoveryTime(rootKey network.Identity) time.Time {
	return l.machine.revocations.getRecoveryTime(rootKey)
}

func (m *Machine) applyRevokeCredential(batch *pebble.Batch, id credential.ID) error {
	m.revocations.Load().Store(id, true)
	return batch.Set(statekv.MakeIdentityKey(prefixRevocation, network.Identity(id)), nil, nil)
}

// RevokeCredentials records that the credentials with ids are revoked, and waits until this replica has applied that.
func (l *Log) RevokeCredentials(ctx context.Context, ids ...credential.ID) error {
	if err := l.requireSegments(ctx); err != nil {
		return err
	}
	if err := proposeItems(ctx, l, commandRevokeCredential, ids...); err != nil {
		return err
	}
	return l.WaitCurrent(ctx)
}

// ListRevokedCredentials returns the revocations that this replica knows of.
func (l *Log) ListRevokedCredentials() (ids []credential.ID) {
	for key := range l.machine.revocations.Load().Range {
		if id, isCredential := key.(credential.ID); isCredential {
			ids = append(ids, id)
		}
	}
	return ids
}

// IsCredentialRevoked reports whether this replica, which may lag, knows of a revocation of id.
func (l *Log) IsCredentialRevoked(id credential.ID) bool {
	_, isRevoked := l.machine.revocations.Load().Load(id)
	return isRevoked
}

// UnboundGrantsID stands for all unbound grants among the revoked IDs. Each recovery revokes it.
var UnboundGrantsID = credential.ID(sha256.Sum256([]byte("tuvalo/unbound-grants/v1")))
