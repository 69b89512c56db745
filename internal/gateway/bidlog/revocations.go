package bidlog

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tuvalo-exchange/tuvalo/network"
)

// Revoked credentials are kept for good:
//
//	'R' credential   no value
const (
	commandRevokeCredential byte = 31 // network.Identity
	prefixRevocation        byte = 'R'
)

// revocationSet copies the stored keys, so that authenticating a request reads no database.
type revocationSet struct{ atomic.Pointer[sync.Map] }

func (r *revocationSet) load(state pebble.Reader) error {
	revoked := &sync.Map{}
	err := scanRange(state, []byte{prefixRevocation}, []byte{prefixRevocation + 1}, func(key, _ []byte) (bool, error) {
		revoked.Store(network.Identity(key[1:]), true)
		return true, nil
	})
	r.Store(revoked)
	return err
}

func (m *Machine) applyRevokeCredential(batch *pebble.Batch, id network.Identity) error {
	m.revocations.Load().Store(id, true)
	return batch.Set(makeIdentityKey(prefixRevocation, id), nil, nil)
}

// ErrNoRevocations marks a group in which some gateway could not enforce a revocation.
var ErrNoRevocations = errors.New("delegated credentials need every gateway to be upgraded")

// RevokeCredential records that the credential with id is revoked.
func (l *Log) RevokeCredential(ctx context.Context, id network.Identity) error {
	if l.GetProgress().Format < SegmentFormat {
		return ErrNoRevocations
	}
	return proposeItems(ctx, l, commandRevokeCredential, id)
}

// IsCredentialRevoked reports whether this replica, which may lag, knows of a revocation of id.
func (l *Log) IsCredentialRevoked(id network.Identity) bool {
	_, isRevoked := l.machine.revocations.Load().Load(id)
	return isRevoked
}
