package registrysync

import (
	"context"
	"encoding/binary"
	"fmt"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/tuvalo-exchange/tuvalo/internal/node/founding"
	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// assignedEpochFileName is outside Subdirectory, because no peer can supply the file again.
const assignedEpochFileName = founding.Subdirectory + "/assigned-epoch"

// assignedEpoch is a keyper's record of the highest epoch whose first assignment the registry has committed to its log.
// The registry signs that assignment only after a threshold has synced the record, so a log without it is an old copy.
type assignedEpoch struct {
	directory *datadir.Directory
	// writing serializes the writes. A cancelled call leaves it, so a hung disk does not use up the limit on active calls.
	writing *semaphore.Weighted
	synced  atomic.Uint64
}

// EncodeAssignedEpoch returns the request of transport.KindAssignedEpoch.
func EncodeAssignedEpoch(epoch network.Epoch) []byte {
	return binary.BigEndian.AppendUint64(nil, uint64(epoch))
}

// ParseAssignedEpoch is the inverse of EncodeAssignedEpoch.
func ParseAssignedEpoch(data []byte) (network.Epoch, error) {
	if len(data) != 8 {
		return 0, fmt.Errorf("assigned epoch has %d bytes, expected 8", len(data))
	}
	return network.Epoch(binary.BigEndian.Uint64(data)), nil
}

// serve loads the record and registers its handler. A keyper whose file is lost answers like a wiped one.
func (a *assignedEpoch) serve(config Config) error {
	a.directory, a.writing = config.Data, semaphore.NewWeighted(1)
	data, err := config.Data.ReadFileAtStart(assignedEpochFileName)
	if err != nil && !datadir.IsLost(err) {
		return err
	}
	if epoch, err := ParseAssignedEpoch(data); err == nil {
		a.synced.Store(uint64(epoch))
	}
	config.Mesh.HandleCall(transport.KindAssignedEpoch, a.recordEpoch)
	return nil
}

func (a *assignedEpoch) recordEpoch(ctx context.Context, _ network.Identity, request []byte) ([]byte, error) {
	epoch, err := ParseAssignedEpoch(request)
	if err != nil {
		return nil, err
	}
	if err := a.writing.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer a.writing.Release(1)
	if uint64(epoch) <= a.synced.Load() {
		return nil, nil
	}
	if err := a.directory.WriteFile(assignedEpochFileName, request); err != nil {
		return nil, err
	}
	a.synced.Store(uint64(epoch))
	return nil, nil
}
