package registry

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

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
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// An anchor needs more signers than a majority, so their own disks give it no redundancy. Every registry node therefore
// keeps a copy of every node's countersignatures. It acknowledges each synced copy to its signer (anchor_replication.go),
// and each synced anchor to the gateways. Neither shows a client what a majority has not acknowledged.

// copyFileCount files share the copies by round, so that one write has a fraction of them. It divides anchor.SavedRoundCount.
const copyFileCount = 8

// copyKey gives each signer its own entries, so that a liar displaces no copy of another node.
type copyKey struct {
	marketID   network.Hash
	signer     network.Identity
	roundIndex network.Round
}

// copyStore is safe for concurrent use.
type copyStore struct {
	runtime  *node.Runtime
	follower *registrysync.Follower
	// acknowledgeCopy is called with each synced copy, also with a repeated one.
	acknowledgeCopy func(anchor.Copy)
	writeDue        chan struct{}
	archive         *copyArchive

	mutex    sync.Mutex
	files    [copyFileCount]map[copyKey]anchor.Copy
	unsynced map[anchor.Copy]bool
}

func newCopyStore(runtime *node.Runtime, follower *registrysync.Follower, acknowledgeCopy func(anchor.Copy)) *copyStore {
	s := &copyStore{runtime: runtime, follower: follower, acknowledgeCopy: acknowledgeCopy, archive: registerCopyArchive(runtime, follower)}
	s.writeDue, s.unsynced = make(chan struct{}, 1), map[anchor.Copy]bool{}
	var damagedIndexes []network.Round
	for fileIndex := range network.Round(copyFileCount) {
		s.files[fileIndex] = map[copyKey]anchor.Copy{}
		if err := s.loadFile(fileIndex); err != nil && !errors.Is(err, datadir.ErrNotFound) {
			runtime.Log.Warn("ignoring saved copies of countersignatures", "file", formatCopyFileName(fileIndex), "error", err)
			damagedIndexes = append(damagedIndexes, fileIndex)
		}
	}
	runtime.Go("countersignature copy writer", func(ctx context.Context) error { return s.runWriter(ctx, damagedIndexes) })
	return s
}

func formatCopyFileName(fileIndex network.Round) string {
	return fmt.Sprintf("%s/copies-%d", AnchorSubdirectory, fileIndex)
}

func (s *copyStore) findKey(copied anchor.Copy) (_ copyKey, isMarketKnown bool) {
	marketID, isMarketKnown := s.follower.GetChain().FindGatewayMarket(copied.Offer.Gateway)
	return copyKey{marketID, copied.Signer, copied.Offer.Round % anchor.SavedRoundCount}, isMarketKnown
}

func (s *copyStore) loadFile(fileIndex network.Round) error {
	saved, err := readCountersignatures(s.runtime.Data, formatCopyFileName(fileIndex))
	if err != nil {
		return err
	}
	for _, encoded := range saved.GetCopies() {
		copied, err := anchor.ParseMessage[anchor.Copy](encoded)
		if err != nil {
			return err
		}
		if key, isMarketKnown := s.findKey(copied); isMarketKnown {
			s.files[fileIndex][key] = copied
			s.archive.addCopy(key.marketID, copied)
		}
	}
	return nil
}

// addCopy ignores copied if its signer has sent another one of that round, or of a later one with the same key.
func (s *copyStore) addCopy(copied anchor.Copy) {
	key, isMarketKnown := s.findKey(copied)
	s.mutex.Lock()
	file := s.files[copied.Offer.Round%copyFileCount]
	if previous := file[key]; isMarketKnown && previous.Offer.Round < copied.Offer.Round {
		delete(s.unsynced, previous)
		s.archive.markDisplaced(previous)
		file[key], s.unsynced[copied] = copied, true
	}
	isSynced := file[key] == copied && !s.unsynced[copied]
	s.mutex.Unlock()
	if isSynced {
		s.acknowledgeCopy(copied)
	} else {
		wakeup.Signal(s.writeDue)
	}
}

// listCopies returns the synced copies of one round. They are not verified.
func (s *copyStore) listCopies(marketID network.Hash, round network.Round) (copies []anchor.Copy) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for key, copied := range s.files[round%copyFileCount] {
		if copied.Offer.Round == round && key.marketID == marketID && !s.unsynced[copied] {
			copies = append(copies, copied)
		}
	}
	return copies
}

// runWriter first replaces the files with fileIndexes. A node with a full disk acknowledges nothing.
func (s *copyStore) runWriter(ctx context.Context, fileIndexes []network.Round) error {
	for {
		for _, fileIndex := range fileIndexes {
			if s.runtime.Data.IsFull() {
				break
			}
			if err := s.writeFile(fileIndex); ctx.Err() != nil {
				return nil // The write may have stopped waiting for space.
			} else if err != nil {
				return err
			}
		}
		select {
		case <-ctx.Done():
			return nil
		case <-s.writeDue:
		}
		fileIndexes = s.listChangedFiles()
	}
}

func (s *copyStore) listChangedFiles() (fileIndexes []network.Round) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for copied := range s.unsynced {
		if fileIndex := copied.Offer.Round % copyFileCount; !slices.Contains(fileIndexes, fileIndex) {
			fileIndexes = append(fileIndexes, fileIndex)
		}
	}
	return fileIndexes
}

func (s *copyStore) writeFile(fileIndex network.Round) error {
	s.mutex.Lock()
	copies := slices.Collect(maps.Values(s.files[fileIndex]))
	for key, copied := range s.files[fileIndex] {
		if s.unsynced[copied] {
			s.archive.addCopy(key.marketID, copied)
		}
	}
	s.mutex.Unlock()
	if err := s.archive.writeDisplaced(); err != nil {
		return err
	}
	data, err := proto.Marshal(&peerpb.Countersignatures{Copies: convert.Map(copies, anchor.EncodeMessage)})
	if err == nil {
		err = s.runtime.Data.WriteFile(formatCopyFileName(fileIndex), data)
	}
	if err != nil {
		return err
	}
	s.mutex.Lock()
	added := slices.DeleteFunc(copies, func(copied anchor.Copy) bool { return !s.unsynced[copied] })
	for _, copied := range added {
		delete(s.unsynced, copied)
	}
	s.mutex.Unlock()
	// The keys have no signer, so that each round of a market is verified once.
	rounds := map[copyKey]network.Round{}
	for _, copied := range added {
		s.acknowledgeCopy(copied)
		key, _ := s.findKey(anchor.Copy{Countersignature: copied.Countersignature})
		rounds[key] = copied.Offer.Round
	}
	for key, round := range rounds {
		s.acknowledgeAnchor(key.marketID, round)
	}
	return nil
}

// acknowledgeAnchor tells the market's gateways if the synced copies of round contain an anchor.
func (s *copyStore) acknowledgeAnchor(marketID network.Hash, round network.Round) {
	copies := s.listCopies(marketID, round)
	entry, err := s.follower.GetEntry(round)
	if err != nil || len(copies) < proof.GetAnchorThreshold(entry.Epoch.Roster) {
		return
	}
	collector := anchor.NewCollector(marketID, entry.Epoch.Roster)
	for _, copied := range copies {
		_ = collector.AddCountersignature(copied.Signer, copied.Countersignature) // An invalid signature counts as none.
	}
	if synced := collector.GetAnchor(); synced != nil {
		for _, gateway := range s.follower.GetChain().SelectMarketID(marketID).GetGateways() {
			s.runtime.Mesh.Send(gateway.Identity, transport.KindAnchorSynced, anchor.EncodeMessage(synced.BidSet))
		}
	}
}
