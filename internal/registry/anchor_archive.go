package registry

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"path"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/node/registrysync"
	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/anchor"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// archiveRoundCount rounds of one market share a file, which has 360 kB with five registry nodes.
	archiveRoundCount = 256
	archiveNameFormat = "archive-%d-%x"
	// archiveAge is the age in rounds at which a copy is archived, so that the copyStore normally waits for no write.
	archiveAge      = anchor.SavedRoundCount / 2
	archiveInterval = time.Second
)

// copyArchive keeps the synced copies of a copyStore on disk for anchor.RecentRoundCount rounds, because the
// gateways may have missed a countersignature whose signer has lost it since. It is safe for concurrent use.
type copyArchive struct {
	runtime *node.Runtime
	// hasNewFile is set if a file was created since the last removal of expired ones.
	hasNewFile atomic.Bool
	// fileMutex is held while a file is replaced or removed. It precedes mutex.
	fileMutex sync.Mutex

	mutex sync.Mutex
	// unarchived has the file name of each copy that is not written yet, and displaced those that the copyStore has dropped.
	unarchived, displaced map[anchor.Copy]string
}

func newCopyArchive(runtime *node.Runtime) *copyArchive {
	return &copyArchive{runtime: runtime, unarchived: map[anchor.Copy]string{}, displaced: map[anchor.Copy]string{}}
}

func registerCopyArchive(runtime *node.Runtime, follower *registrysync.Follower) *copyArchive {
	a := newCopyArchive(runtime)
	runtime.Mesh.HandleCall(transport.KindFetchArchivedCopies, func(_ context.Context, from network.Identity, payload []byte) ([]byte, error) {
		request, err := parseCountersignatureRequest(payload)
		if err != nil {
			return nil, err
		}
		marketID, _ := follower.GetChain().FindGatewayMarket(from)
		return proto.Marshal(&peerpb.Countersignatures{Copies: convert.Map(a.listCopies(marketID, request.GetRounds()), anchor.EncodeMessage)})
	})
	runtime.Go("countersignature archive", func(ctx context.Context) error {
		err := a.removeDamagedFiles()
		for err == nil && wakeup.Sleep(ctx, archiveInterval) {
			if triggered, _ := follower.GetTrigger(); triggered.GetRound() > 0 && !runtime.Data.IsFull() {
				err = a.updateFiles(triggered.GetRound())
			}
		}
		if ctx.Err() != nil {
			return nil // A write may have stopped waiting for space.
		}
		return err
	})
	return a
}

func formatArchiveFileName(marketID network.Hash, round network.Round) string {
	return path.Join(AnchorSubdirectory, fmt.Sprintf(archiveNameFormat, round-round%archiveRoundCount, marketID[:]))
}

func (a *copyArchive) addCopy(marketID network.Hash, copied anchor.Copy) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.unarchived[copied] = formatArchiveFileName(marketID, copied.Offer.Round)
}

func (a *copyArchive) markDisplaced(copied anchor.Copy) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if fileName, found := a.unarchived[copied]; found {
		a.displaced[copied] = fileName
	}
}

// updateFiles archives the copies that have reached archiveAge, and removes the expired files.
func (a *copyArchive) updateFiles(triggered network.Round) error {
	if err := a.writeFiles(a.unarchived, triggered-min(triggered, archiveAge)); err != nil || !a.hasNewFile.Swap(false) {
		return err
	}
	return a.removeFiles(func(_ string, first network.Round) bool {
		// Only a lying signer sends a round that is this far ahead.
		return first > triggered+anchor.RecentRoundCount || first+archiveRoundCount+anchor.RecentRoundCount <= triggered
	})
}

// writeDisplaced must precede a write of the copyStore that omits a copy.
func (a *copyArchive) writeDisplaced() error { return a.writeFiles(a.displaced, math.MaxUint64) }

// writeFiles writes the files of the copies in fileNames whose round is at most lastRound. The mutex guards fileNames.
func (a *copyArchive) writeFiles(fileNames map[anchor.Copy]string, lastRound network.Round) error {
	due := map[string]bool{}
	a.mutex.Lock()
	for copied, fileName := range fileNames {
		if copied.Offer.Round <= lastRound {
			due[fileName] = true
		}
	}
	a.mutex.Unlock()
	for fileName := range due {
		if err := a.writeFile(fileName); err != nil {
			return err
		}
	}
	return nil
}

func (a *copyArchive) writeFile(fileName string) error {
	a.fileMutex.Lock()
	defer a.fileMutex.Unlock()
	added, hasDisplaced := map[anchor.Copy]bool{}, false
	a.mutex.Lock()
	for copied, name := range a.unarchived {
		if name == fileName {
			added[copied], hasDisplaced = true, hasDisplaced || a.displaced[copied] != ""
		}
	}
	a.mutex.Unlock()
	copies, err := a.readFile(fileName)
	switch {
	case len(added) == 0:
		return nil
	case datadir.IsUnreadable(err) && !hasDisplaced:
		return nil // The read error may pass before the next attempt.
	case errors.Is(err, datadir.ErrNotFound):
		defer a.hasNewFile.Store(true)
	case err != nil:
		a.runtime.Log.Warn("replacing archived copies of countersignatures", "file", fileName, "error", err)
	}
	copies = slices.AppendSeq(slices.DeleteFunc(copies, func(copied anchor.Copy) bool { return added[copied] }), maps.Keys(added))
	data, err := proto.Marshal(&peerpb.Countersignatures{Copies: convert.Map(copies, anchor.EncodeMessage)})
	if err == nil {
		err = a.runtime.Data.WriteFile(fileName, data)
	}
	if err != nil {
		return err
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for copied := range added {
		delete(a.unarchived, copied)
		delete(a.displaced, copied)
	}
	return nil
}

func (a *copyArchive) readFile(fileName string) (copies []anchor.Copy, err error) {
	data, err := a.runtime.Data.ReadFile(fileName)
	saved := &peerpb.Countersignatures{}
	if err := errors.Join(err, proto.Unmarshal(data, saved)); err != nil {
		return nil, err
	}
	for _, encoded := range saved.GetCopies() {
		copied, err := anchor.ParseMessage[anchor.Copy](encoded)
		if err != nil {
			return nil, err
		}
		copies = append(copies, copied)
	}
	return copies, nil
}

// listCopies returns the archived copies of rounds. They are not verified.
func (a *copyArchive) listCopies(marketID network.Hash, rounds []uint64) (copies []anchor.Copy) {
	fileNames := map[string]bool{}
	for _, round := range rounds {
		fileNames[formatArchiveFileName(marketID, network.Round(round))] = true
	}
	for fileName := range fileNames {
		archived, _ := a.readFile(fileName) // A missing copy rules out no anchor, and the search is repeated.
		copies = append(copies, slices.DeleteFunc(archived, func(copied anchor.Copy) bool { return !slices.Contains(rounds, uint64(copied.Offer.Round)) })...)
	}
	return copies
}

func (a *copyArchive) removeDamagedFiles() error {
	return a.removeFiles(func(fileName string, _ network.Round) bool {
		_, err := a.runtime.Data.ReadFileAtStart(fileName)
		if datadir.IsLost(err) {
			a.runtime.Log.Warn("removing archived copies of countersignatures", "file", fileName, "error", err)
		}
		return datadir.IsLost(err)
	})
}

func (a *copyArchive) removeFiles(shouldRemove func(fileName string, first network.Round) bool) error {
	a.fileMutex.Lock()
	defer a.fileMutex.Unlock()
	names, err := a.runtime.Data.ListFiles(AnchorSubdirectory)
	if err != nil {
		a.runtime.Log.Warn("cannot list the archived copies of countersignatures", "error", err)
	}
	for _, name := range names {
		var first network.Round
		if _, err := fmt.Sscanf(name, archiveNameFormat, &first, new([]byte)); err != nil {
			continue
		}
		if fileName := path.Join(AnchorSubdirectory, name); shouldRemove(fileName, first) {
			if err := a.runtime.Data.RemoveFile(fileName); err != nil {
				return err
			}
		}
	}
	return nil
}
