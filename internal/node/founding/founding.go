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
	"fmt"
	"sync"
	"sync/atomic"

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

type record struct {
	directory *datadir.Directory
	fileName  string

	mutex sync.Mutex
	claim Claim
}

// ServeRecords makes a keyper answer claims. hasSchedule says whether its disk holds any assignment.
// If so, a missing record is damaged or was never written by an older version, and the group counts
// as founded: a wrong refusal costs an explicit recovery, but a wrong consent hides a loss.
func ServeRecords(directory *datadir.Directory, mesh *transport.Mesh, hasSchedule bool) error {
	for role, kind := range claimKinds {
		r := &record{directory: directory, fileName: Subdirectory + "/" + string(role)}
		if err := r.load(hasSchedule); err != nil {
			return fmt.Errorf("load %s: %w", r.fileName, err)
		}
		mesh.HandleCall(kind, r.serveClaim)
	}
	return nil
}

func (r *record) load(hasSchedule bool) error {
	data, err := r.directory.ReadFile(r.fileName)
	switch {
	case datadir.IsLost(err) && hasSchedule:
		return r.store(unknownFounder)
	case datadir.IsLost(err):
		return r.store(NoClaim)
	case err == nil:
		r.claim, err = parseClaim(data)
	}
	return err
}

func (r *record) store(claim Claim) error {
	if err := r.directory.WriteFile(r.fileName, claim.encode()); err != nil {
		return err
	}
	r.claim = claim
	return nil
}

// serveClaim returns the record, which is synced first: consent must survive power loss.
func (r *record) serveClaim(_ context.Context, _ network.Identity, request []byte) ([]byte, error) {
	claim, err := parseClaim(request)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err == nil && r.claim == NoClaim && claim != NoClaim {
		err = r.store(claim)
	}
	return r.claim.encode(), err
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
	var calls sync.WaitGroup
	var equal, other atomic.Int64
	for _, keyper := range keypers {
		calls.Go(func() {
			response, callErr := mesh.Call(ctx, keyper, claimKinds[role], claim.encode())
			switch recorded, err := parseClaim(response); {
			case callErr != nil || err != nil:
			case recorded == claim:
				equal.Add(1)
			default:
				other.Add(1)
			}
		})
	}
	calls.Wait()
	return int(equal.Load()), int(other.Load())
}

// AnnounceGroup tells keypers that the group of role exists, and reports whether all of them have recorded that.
func AnnounceGroup(ctx context.Context, mesh *transport.Mesh, role network.Role, keypers []network.Identity) bool {
	equalCount, otherCount := SendClaim(ctx, mesh, role, keypers, unknownFounder)
	return equalCount+otherCount == len(keypers)
}
