// Package founding lets each Raft group of a network be founded only once.
//
// A group whose members are all empty cannot tell from its own disks whether it is new or wiped,
// so the keypers remember. Each keeps one write-once record per group. A founder asks them to
// record its claim, a random number from its own disk, and founds the group only once a threshold
// has. Any two thresholds share a correct keyper, so no second claim succeeds, and the keypers
// that may be down or lying can neither prevent the first nor allow a second.
//
// A founded group also announces itself, which teaches new and wiped keypers.
package founding

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"sync"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// Subdirectory holds a keyper's records, one file per group, in the format that datadir.VerifyFiles checks.
const Subdirectory = "founding"

// Claim identifies a founder's disk. Its Raft ID serves, because that is odd and a wipe replaces it.
type Claim uint64

const (
	// NoClaim is the record of a group that is not founded. As a request it only reads the record.
	NoClaim Claim = 0
	// unknownFounder is the record of a group that is known to exist. It equals no Raft ID.
	unknownFounder Claim = 2

	claimSize = 8
)

func (c Claim) encode() []byte { return binary.BigEndian.AppendUint64(nil, uint64(c)) }

func parseClaim(data []byte) (Claim, error) {
	if len(data) != claimSize {
		return 0, fmt.Errorf("founding claim has %d bytes, expected %d", len(data), claimSize)
	}
	return Claim(binary.BigEndian.Uint64(data)), nil
}

var claimKinds = map[network.Role]transport.Kind{
	network.RoleRegistry: transport.KindRegistryFounding,
	network.RoleGateway:  transport.KindGatewayFounding,
}

// recordStore holds a keyper's records.
type recordStore struct {
	directory *datadir.Directory
	mutex     sync.Mutex
}

// ServeRecords makes a keyper answer claims. hasSchedule says whether its disk holds any assignment.
// If so, a missing record of the registry or the default market is damaged or was never written by an older version,
// and the group counts as founded: a wrong refusal costs an explicit recovery, but a wrong consent hides a loss.
// A named market can be created at any time, so it counts as founded only if its record is there or is damaged.
func ServeRecords(directory *datadir.Directory, mesh *transport.Mesh, hasSchedule bool) error {
	// A clean stop records only the subdirectories of this call, and most runs write no record.
	if err := directory.MakeDirectory(Subdirectory); err != nil {
		return err
	}
	store := &recordStore{directory: directory}
	for role, kind := range claimKinds {
		fileName := Subdirectory + "/" + string(role)
		if err := store.initializeRecord(fileName, hasSchedule); err != nil {
			return fmt.Errorf("load %s: %w", fileName, err)
		}
		mesh.HandleCall(kind, func(_ context.Context, founder network.Identity, request []byte) ([]byte, error) {
			claim, err := parseClaim(request)
			if err != nil {
				return nil, err
			}
			name := fileName
			if market := mesh.GetPeerMarket(founder); market != (network.Hash{}) && market != directory.NetworkID {
				name += "-" + market.String()
			}
			recorded, err := store.recordClaim(name, claim)
			return recorded.encode(), err
		})
	}
	return nil
}

func (s *recordStore) initializeRecord(fileName string, hasSchedule bool) error {
	switch _, err := s.directory.ReadFile(fileName); {
	case datadir.IsUnreadable(err):
		return nil
	case !datadir.IsLost(err):
		return err
	case hasSchedule:
		return s.directory.WriteFile(fileName, unknownFounder.encode())
	}
	return s.directory.WriteFile(fileName, NoClaim.encode())
}

// recordClaim returns the record, which is synced first: consent must survive power loss.
func (s *recordStore) recordClaim(fileName string, claim Claim) (recorded Claim, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	data, err := s.directory.ReadFile(fileName)
	switch {
	case err == nil:
		recorded, err = parseClaim(data)
	case errors.Is(err, datadir.ErrNotFound):
		err = nil
	case datadir.IsUnreadable(err):
		return unknownFounder, nil
	case datadir.IsLost(err):
		claim, err = unknownFounder, nil
	}
	if err != nil || recorded != NoClaim || claim == NoClaim {
		return recorded, err
	}
	return claim, s.directory.WriteFile(fileName, claim.encode())
}

// SendClaim sends claim for the group of role to keypers. It returns the number of them whose record
// now equals claim, and the number whose record names another founder.
func SendClaim(
	ctx context.Context,
	mesh *transport.Mesh,
	role network.Role,
	keypers []network.Identity,
	claim Claim,
) (equalCount, otherCount int) {
	call := func(ctx context.Context, keyper network.Identity) ([]byte, error) {
		return mesh.Call(ctx, keyper, claimKinds[role], claim.encode())
	}
	for result := range transport.CallAll(ctx, keypers, call) {
		switch recorded, err := parseClaim(result.Value); {
		case result.Err != nil || err != nil:
		case recorded == claim:
			equalCount++
		default:
			otherCount++
		}
	}
	return equalCount, otherCount
}

// AnnounceGroup tells keypers that the group of role exists, and reports whether all of them have recorded that.
func AnnounceGroup(ctx context.Context, mesh *transport.Mesh, role network.Role, keypers []network.Identity) bool {
	equalCount, otherCount := SendClaim(ctx, mesh, role, keypers, unknownFounder)
	return equalCount+otherCount == len(keypers)
}
