package anchorstore

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"path"
	"sync"

	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/proto"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/anchor"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/setkey"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// segmentRoundCount rounds of one market share a file, which holds a peerpb.Countersignatures of 360 kB with five registry nodes.
	segmentRoundCount = 256
	segmentNameFormat = "archive-%d-%x"
	manifestName      = Subdirectory + "/manifest"
	// maxCachedSegmentCount lets a few clients read consecutive rounds with one read of each file.
	maxCachedSegmentCount = 16
)

type segmentKey struct {
	marketID   network.Hash
	firstRound network.Round
}

func getSegmentKey(marketID network.Hash, round network.Round) segmentKey {
	return segmentKey{marketID, round - round%segmentRoundCount}
}

func (k segmentKey) getRounds() roundset.Set {
	return roundset.New(max(k.firstRound, 1), k.firstRound+segmentRoundCount-1)
}

func (k segmentKey) getFileName() string {
	return path.Join(Subdirectory, fmt.Sprintf(segmentNameFormat, k.firstRound, k.marketID[:]))
}

type segment struct {
	copies map[network.Round][]anchor.Copy
	denied roundset.Set
}

// manifest says of which rounds the absence of a copy means that the node has never synced one. It is stored as JSON.
type manifest struct {
	// FirstRound is the first live round of the process that found no manifest, or 0 until that is known.
	FirstRound network.Round
	// LostRounds holds each market's rounds whose records were removed or damaged.
	LostRounds map[network.Hash]roundset.Set
}

// segmentFiles holds the flushed records. The saved manifest is removed before any file that it covers loses records.
type segmentFiles struct {
	directory *datadir.Directory
	logger    *slog.Logger
	// savedManifest is the content of the manifest's file, or nil. Only the flushing goroutine uses it.
	savedManifest []byte

	// fileLock guards the segments and cache, and limits the reads that clients cause to one at a time.
	fileLock *semaphore.Weighted
	cache    map[segmentKey]*segment

	mutex    sync.Mutex
	manifest manifest
}

func openSegmentFiles(directory *datadir.Directory, logger *slog.Logger, isLogDamaged bool) (*segmentFiles, error) {
	f := &segmentFiles{directory: directory, logger: logger, fileLock: semaphore.NewWeighted(1), cache: map[segmentKey]*segment{}}
	data, err := directory.ReadFileAtStart(manifestName)
	if err == nil && !isLogDamaged {
		f.savedManifest = data
		return f, json.Unmarshal(data, &f.manifest)
	}
	f.manifest.LostRounds = map[network.Hash]roundset.Set{}
	if errors.Is(err, datadir.ErrNotFound) {
		return f, nil
	}
	logger.Warn("the records of earlier countersignatures are damaged", "is_log_damaged", isLogDamaged, "error", err)
	f.savedManifest = []byte{}
	return f, f.removeManifest()
}

func (f *segmentFiles) startRecording(round network.Round) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.manifest.FirstRound == 0 {
		f.manifest.FirstRound = round
	}
}

func (f *segmentFiles) isRecorded(marketID network.Hash, round network.Round) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.manifest.FirstRound != 0 && setkey.GetRound(round) >= f.manifest.FirstRound && !f.manifest.LostRounds[marketID].Contains(round)
}

func (f *segmentFiles) markLost(marketID network.Hash, rounds roundset.Set) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.manifest.LostRounds[marketID] = f.manifest.LostRounds[marketID].Union(rounds)
}

func (f *segmentFiles) saveManifest() error {
	f.mutex.Lock()
	data, err := json.Marshal(f.manifest)
	f.mutex.Unlock()
	if err != nil || bytes.Equal(data, f.savedManifest) {
		return err
	}
	f.savedManifest = data
	return f.directory.WriteFile(manifestName, data)
}

func (f *segmentFiles) removeManifest() error {
	if f.savedManifest == nil {
		return nil
	}
	f.savedManifest = nil
	return errors.Join(f.directory.RemoveFile(manifestName), f.directory.SyncDirectory(Subdirectory))
}

// readSegment returns an empty segment if key has no file. The caller must not modify the result.
func (f *segmentFiles) readSegment(ctx context.Context, key segmentKey) (*segment, error) {
	if err := f.fileLock.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer f.fileLock.Release(1)
	if cached := f.cache[key]; cached != nil {
		return cached, nil
	}
	stored, err := parseSegment(f.directory.ReadFile(key.getFileName()))
	if err != nil {
		return nil, err
	}
	if len(f.cache) >= maxCachedSegmentCount {
		clear(f.cache)
	}
	f.cache[key] = stored
	return stored, nil
}

// parseSegment takes the result of reading a segment's file.
func parseSegment(data []byte, readErr error) (*segment, error) {
	if readErr != nil && !errors.Is(readErr, datadir.ErrNotFound) {
		return nil, readErr
	}
	file := &peerpb.Countersignatures{}
	if err := proto.Unmarshal(data, file); err != nil {
		return nil, err
	}
	stored := &segment{copies: map[network.Round][]anchor.Copy{}}
	for _, encoded := range file.GetCopies() {
		copied, err := anchor.ParseMessage[anchor.Copy](encoded)
		if err != nil {
			return nil, err
		}
		stored.copies[copied.Offer.Round] = appendCopy(stored.copies[copied.Offer.Round], copied)
	}
	for _, round := range file.GetDeniedRounds() {
		stored.denied = stored.denied.Union(roundset.New(network.Round(round), network.Round(round)))
	}
	return stored, nil
}

func (f *segmentFiles) extendSegment(key segmentKey, addition *segment) error {
	_ = f.fileLock.Acquire(context.Background(), 1) // Only the end of its context fails it.
	defer f.fileLock.Release(1)
	delete(f.cache, key)
	stored, err := parseSegment(f.directory.ReadFile(key.getFileName()))
	if err != nil {
		f.logger.Warn("replacing a damaged segment of countersignatures", "file", key.getFileName(), "error", err)
		stored = &segment{}
		f.markLost(key.marketID, key.getRounds())
		if err := f.removeManifest(); err != nil {
			return err
		}
	}
	file := &peerpb.Countersignatures{}
	for round := range key.getRounds().All() {
		copies := stored.copies[round]
		for _, copied := range addition.copies[round] {
			copies = appendCopy(copies, copied)
		}
		for _, copied := range copies {
			file.Copies = append(file.Copies, anchor.EncodeMessage(copied))
		}
		if stored.denied.Contains(round) || addition.denied.Contains(round) {
			file.DeniedRounds = append(file.DeniedRounds, uint64(round))
		}
	}
	data, err := proto.Marshal(file)
	if err != nil {
		return err
	}
	return f.directory.WriteFile(key.getFileName(), data)
}

func (f *segmentFiles) isDamaged(key segmentKey) bool {
	_, err := f.directory.ReadFileAtStart(key.getFileName())
	if datadir.IsLost(err) {
		f.logger.Warn("removing a damaged segment of countersignatures", "file", key.getFileName(), "error", err)
	}
	return datadir.IsLost(err)
}

func (f *segmentFiles) removeSegments(shouldRemove func(segmentKey) bool) error {
	names, err := f.directory.ListFiles(Subdirectory)
	if err != nil {
		f.logger.Warn("cannot list the segments of countersignatures", "error", err)
	}
	var keys []segmentKey
	for _, name := range names {
		var firstRound network.Round
		var marketID []byte
		if _, err := fmt.Sscanf(name, segmentNameFormat, &firstRound, &marketID); err != nil || len(marketID) != len(network.Hash{}) {
			continue
		}
		if key := (segmentKey{network.Hash(marketID), firstRound}); shouldRemove(key) {
			keys = append(keys, key)
			f.markLost(key.marketID, key.getRounds())
		}
	}
	if len(keys) == 0 {
		return nil
	}
	err = f.removeManifest()
	for index := 0; index < len(keys) && err == nil; index++ {
		err = f.directory.RemoveFile(keys[index].getFileName())
	}
	return err
}
