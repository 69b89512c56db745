package replication

import (
	"slices"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/storage/parity"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/pebbletable"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// correctBitFlips repairs the blocks in which one bit has flipped from their checksums, and reports whether it has
// changed a file. Other damage very rarely looks the same, so this waits until a majority has failed to supply the data.
func (g *Group) correctBitFlips() (isCorrected bool, err error) {
	desired, _ := g.getDesiredMembers()
	reachable := slices.DeleteFunc(g.ListReplicas(), func(identity network.Identity) bool {
		return identity != g.config.Self && !g.config.Mesh.IsConnected(identity)
	})
	if len(reachable) <= len(desired)/2 {
		return false, nil
	}
	fileSystem, path := g.config.Directory.FS, g.getPath(currentName, getStateName(g.readLogMetadata().StateGeneration))
	parityDirectory := parity.NewDirectory(fileSystem, path)
	_ = g.useState(func(state *stateDatabase) error { // The damage may keep the database from opening.
		parityDirectory = state.parity
		return nil
	})
	names, _ := fileSystem.List(path) // The damage may be that the directory is gone.
	for _, name := range names {
		tablePath := fileSystem.PathJoin(path, name)
		corrections := pebbletable.FindCorrections(fileSystem, tablePath)
		if len(corrections) == 0 {
			continue
		}
		g.log.Warn("correcting flipped bits of which no peer has a copy", "name", name, "bit_count", len(corrections))
		err := parityDirectory.ModifyFile(name, func() error { return corrections.WriteFile(fileSystem, tablePath) })
		if err != nil {
			return false, err
		}
		g.metrics.repairs.WithLabelValues(repairFromChecksum).Inc()
		g.repair.filesRepairedAt.Store(new(time.Now()))
		isCorrected = true
	}
	return isCorrected, nil
}
