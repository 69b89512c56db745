package registry

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/node/registrysync"
	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// A registry that loses an epoch's first assignment cannot derive it again, and only gateways may have stored it.
// So that assignment gets its first signature only after a threshold of keypers has synced the epoch's number. A restored
// registry then sees that its log is old and waits for the gateways, while one that has merely restarted waits for none.
//
// Those keypers are the committee of the last scheduled round, which is the one that a survey asks. No later
// round can be released without them, so waiting for them delays no release.

// announcementTimeout bounds one attempt to reach the keypers.
const announcementTimeout = time.Second

// epochAnnouncer tracks which keypers have synced the epoch of the pending assignment.
type epochAnnouncer struct {
	// recordedEpoch has been synced by a threshold. withheldEpoch has not, after at least one attempt.
	recordedEpoch, withheldEpoch atomic.Uint64

	mutex   sync.Mutex
	epoch   network.Epoch
	keypers map[network.Identity]bool
}

// addKeypers adds to the keypers that have synced epoch, and returns all of them.
func (a *epochAnnouncer) addKeypers(epoch network.Epoch, keypers ...network.Identity) map[network.Identity]bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.epoch != epoch {
		a.epoch, a.keypers = epoch, map[network.Identity]bool{}
	}
	for _, keyper := range keypers {
		a.keypers[keyper] = true
	}
	return maps.Clone(a.keypers)
}

// serveKeypers returns the concatenated identities of the keypers that are known to have synced the epoch of request.
// With them, it does not matter to which registry nodes the keypers are connected.
func (a *epochAnnouncer) serveKeypers(_ context.Context, _ network.Identity, request []byte) (response []byte, _ error) {
	epoch, err := registrysync.ParseAssignedEpoch(request)
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if err != nil || a.epoch != epoch {
		return nil, err
	}
	for keyper := range a.keypers {
		response = append(response, keyper[:]...)
	}
	return response, nil
}

// runEpochAnnouncer needs no confirmation, because even an old log holds only assignments that were committed.
func (s *server) runEpochAnnouncer(ctx context.Context) error {
	for delay := idleInterval; wakeup.Wait(ctx, s.machine.wakeAnnouncer, delay); {
		delay = idleInterval
		epoch := s.machine.assignments.Load().unsignedEpoch
		if s.maySign(epoch) {
			continue
		}
		if !s.announceEpoch(ctx, epoch) {
			s.announcer.withheldEpoch.Store(uint64(epoch))
			delay = retryDelay
			continue
		}
		s.announcer.withheldEpoch.Store(0)
		s.announcer.recordedEpoch.Store(uint64(epoch))
		wakeup.Signal(s.machine.wakeSigner)
	}
	return nil
}

// maySign takes the result of schedule.State.GetUnsignedEpoch.
func (s *server) maySign(unsignedEpoch network.Epoch) bool {
	return unsignedEpoch == 0 || uint64(unsignedEpoch) == s.announcer.recordedEpoch.Load()
}

// getAssignmentCount omits an assignment that this node withholds, or no gateway could refuse a bid beyond the schedule.
func (s *server) getAssignmentCount() uint64 {
	status := s.machine.assignments.Load()
	if status.unsignedEpoch != 0 && uint64(status.unsignedEpoch) == s.announcer.withheldEpoch.Load() {
		return status.count - 1
	}
	return status.count
}

// announceEpoch reports whether a threshold of keypers has synced epoch. One of an earlier version counts without that.
func (s *server) announceEpoch(ctx context.Context, epoch network.Epoch) bool {
	ctx, cancel := context.WithTimeout(ctx, announcementTimeout)
	defer cancel()
	committee, request := s.follower.GetNewestCommittee(), registrysync.EncodeAssignedEpoch(epoch)
	listMissing := func(recorded map[network.Identity]bool) (missing []network.Identity) {
		for _, member := range committee.Keypers {
			if !recorded[member.Identity] {
				missing = append(missing, member.Identity)
			}
		}
		return missing
	}
	missing := listMissing(s.announcer.addKeypers(epoch))
	call := func(ctx context.Context, peer network.Identity) (keypers []network.Identity, err error) {
		response, err := s.runtime.Mesh.Call(ctx, peer, transport.KindAssignedEpoch, request)
		if slices.Contains(missing, peer) && (err == nil || errors.Is(err, transport.ErrUnsupportedKind)) {
			return []network.Identity{peer}, nil
		}
		for identity := range slices.Chunk(response, len(network.Identity{})) {
			if len(identity) == len(network.Identity{}) {
				keypers = append(keypers, network.Identity(identity))
			}
		}
		return keypers, err
	}
	for result := range transport.CallAll(ctx, slices.Concat(missing, s.follower.ListPeers(network.RoleRegistry)), call) {
		if result.Err == nil && len(listMissing(s.announcer.addKeypers(epoch, result.Value...))) <= len(committee.Keypers)-committee.Threshold {
			return true
		}
	}
	return false
}
