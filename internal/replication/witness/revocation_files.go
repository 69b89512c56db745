package witness

import (
	"cmp"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/tuvalo-exchange/tuvalo/internal/quorum"
	"github.com/tuvalo-exchange/tuvalo/internal/replication"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
)

type revocationReplica = quorum.Replica[*peerpb.Revocations]

// revocationFiles holds a registry node's copies and term starts, in one file per market. They can be large, so each call opens its file anew.
type revocationFiles struct {
	directory *datadir.Directory
	mutex     sync.Mutex
	// damagedMarkets has each market whose file was found damaged since its last full report as a key.
	damagedMarkets sync.Map
	// unreadable maps each market whose file failed its last read to the *revocationReplica, which has what was added since.
	unreadable sync.Map
}

func (f *revocationFiles) listUnreadable() map[string]*revocationReplica {
	markets := map[string]*revocationReplica{}
	for market, replica := range f.unreadable.Range {
		markets[market.(string)] = replica.(*revocationReplica)
	}
	return markets
}

// rereadFiles returns listUnreadable after another attempt to read each file.
func (f *revocationFiles) rereadFiles() map[string]*revocationReplica {
	for market := range f.listUnreadable() {
		_, _, _ = f.addRevocations(market, nil) // A failed write is sticky and stops the node.
	}
	return f.listUnreadable()
}

// replaceFiles gives up those files of an earlier listUnreadable for which no read has succeeded since.
func (f *revocationFiles) replaceFiles(unreadable map[string]*revocationReplica) {
	for market, replica := range unreadable {
		f.mutex.Lock()
		replica.DiscardUnreadable()
		f.mutex.Unlock()
		_, _, _ = f.addRevocations(market, nil) // A failed write is sticky and stops the node.
	}
}

// openReplica requires the mutex.
func (f *revocationFiles) openReplica(market string) (*revocationReplica, error) {
	if kept, found := f.unreadable.Load(market); found {
		replica := kept.(*revocationReplica)
		return replica, replica.Reread()
	}
	return quorum.OpenReplica(f.directory, Subdirectory+"/traders-"+market, func(a, b *peerpb.Revocations) *peerpb.Revocations {
		return &peerpb.Revocations{
			Revocations: mergeRevocations(a.GetRevocations(), b.GetRevocations()),
			TermStarts:  mergeTermStarts(replication.MaxTermStartCount, a.GetTermStarts(), b.GetTermStarts()),
		}
	}, nil)
}

// addRevocations returns all copies of market. It replaces a damaged file, which the leader's next copy makes up for.
// It fails for an unreadable one, and keeps added in memory.
func (f *revocationFiles) addRevocations(market string, added *peerpb.Revocations) (all *peerpb.Revocations, encoded []byte, err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	replica, err := f.openReplica(market)
	if err != nil {
		return nil, nil, err
	}
	merged := replica.Merge(added)
	if err := replica.GetReadError(); err != nil {
		f.unreadable.Store(market, replica)
		return nil, nil, err
	}
	if f.unreadable.Delete(market); replica.WasDamaged() {
		f.damagedMarkets.Store(market, true)
	}
	encoded, err = proto.Marshal(merged)
	return merged, encoded, cmp.Or(err, replica.Sync())
}
