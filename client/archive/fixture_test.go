package archive

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"sync"
	"testing"
	"time"

	"filippo.io/age"
	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/networktest"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// memoryStore never changes the bytes of an object in place, so its clones can share them.
type memoryStore struct {
	mutex   sync.Mutex
	objects map[string][]byte
	// readNames holds the objects that were read. beforeWrite and afterWrite, if set, can fail a write.
	readNames               map[string]bool
	beforeWrite, afterWrite func() error
}

func (s *memoryStore) cloneStore() *memoryStore {
	return &memoryStore{objects: maps.Clone(s.objects), readNames: map[string]bool{}}
}

func (s *memoryStore) writeObject(name string, data []byte, mayReplace bool) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.beforeWrite != nil {
		if err := s.beforeWrite(); err != nil {
			return err
		}
	}
	if _, exists := s.objects[name]; exists && !mayReplace {
		return fs.ErrExist
	}
	if s.objects[name] = append([]byte{}, data...); s.afterWrite != nil {
		return s.afterWrite()
	}
	return nil
}

func (s *memoryStore) Create(_ context.Context, name string, data []byte) error {
	return s.writeObject(name, data, false)
}

func (s *memoryStore) Replace(_ context.Context, name string, data []byte) error {
	return s.writeObject(name, data, true)
}

func (s *memoryStore) removeObject(_ context.Context, name string) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.objects, name)
	return nil
}

func (s *memoryStore) ReadRange(_ context.Context, name string, offset, size int64) ([]byte, int64, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	data, exists := s.objects[name]
	if s.readNames[name] = true; !exists {
		return nil, 0, fs.ErrNotExist
	}
	end := int64(len(data))
	return data[min(offset, end):min(offset+size, end)], end, nil
}

func (s *memoryStore) ListNames(_ context.Context, visit func(string)) error {
	for name := range s.objects {
		visit(name)
	}
	return nil
}

// fixture is a network without nodes, whose archives have two rounds in a file and two parts in a summary.
type fixture struct {
	*networktest.Network
	t        testing.TB
	store    *memoryStore
	identity *age.HybridIdentity
	options  WriterOptions
	// isMarking marks the exported bid sets as incomplete.
	isMarking bool
}

const startRound network.Round = 3

func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func newFixture(t testing.TB, isEncrypted bool) *fixture {
	f := &fixture{Network: networktest.New(t, networktest.Options{GenesisTime: time.Now()}), t: t, identity: requireValue(age.GenerateHybridIdentity())}
	f.store = (&memoryStore{objects: map[string][]byte{}}).cloneStore()
	credential := requireValue(client.IssueCredential(f.Genesis, f.ExchangeKey, "archiver", 24*time.Hour, client.ScopeReadBids, client.ScopeWriteArchive))
	f.options = WriterOptions{
		GetCredential: func() client.Credential { return credential }, GetChain: func() *network.Chain { return f.Chain },
		FileDuration: 2 * f.Genesis.GetPeriod(), fanOut: 2,
	}
	if isEncrypted {
		f.options.Recipients = []age.Recipient{f.identity.Recipient()}
	}
	return f
}

func (f *fixture) getTrader(index int) ed25519.PrivateKey {
	return f.DeriveKey(fmt.Sprint("trader ", index))
}

func getPayload(round network.Round, index int) []byte {
	return fmt.Appendf(nil, "price %d of round %d", index, round)
}

func getReceiptTime(round network.Round, index int) proof.ReceiptTime {
	return proof.ReceiptTime(1_800_000_000_000_000 + int(round)*1000 + index)
}

// exportEntry returns round with one bid of each of traders, in that order.
func (f *fixture) exportEntry(round network.Round, traders ...int) *entry {
	scheduled := f.GetEntry(round)
	epoch, target := f.GetEpoch(scheduled.Assignment.Epoch), bid.NewTarget(f.Chain.ID, scheduled.Epoch, round)
	release, sealer := epoch.ComputeRelease(round), requireValue(bid.NewSealer(target))
	var bids []*bid.Sealed
	var hashes []network.Hash
	var times proof.TimeRange
	for index, trader := range traders {
		bids = append(bids, requireValue(sealer.Encapsulate(f.getTrader(trader)).Seal(bid.NewID(), getPayload(round, index))))
		hashes, times.ReceivedAt = append(hashes, bids[index].ComputeHash()), append(times.ReceivedAt, getReceiptTime(round, index))
	}
	keys := requireValue(requireValue(bid.NewOpener(target, release.Key)).DeriveFinalKeys(bids))
	set, key, version := proof.ComputeBidSet(round, hashes), f.Gateways[0].Key, f.Chain.GetLatestRoster().Version
	export := proof.RoundExport{
		Chain: f.Chain, Entry: scheduled, Proof: proof.Proof{Release: release, Attestations: epoch.Attest(release, epoch.Verified.Roster.Threshold)},
		BidSet: proof.SignBidSet(set, key, f.Chain.ID, version), Root: set.GetRoot(), GetBid: func(index int) (*bid.Sealed, error) { return bids[index], nil },
	}
	export.Root.MayBeIncomplete = f.isMarking
	export.Root.Sign(key, f.Chain.ID, version)
	if len(bids) > 0 {
		times.Sign(key, f.Chain.ID, version, hashes)
		export.Times = proof.TimeRanges{times}
	}
	exported := &entry{Kind: kindRound, Round: round, mayBeIncomplete: f.isMarking}
	require.NoError(f.t, exported.readExport(func(output io.Writer) error { return proof.ExportRound(output, export) }, func(index int) recordHeader {
		return recordHeader{ReceivedAt: times.ReceivedAt[index], Key: keys[index]}
	}))
	return exported
}

// writeArchive writes a new archive of entries, which start with startRound.
func (f *fixture) writeArchive(store Store, entries ...*entry) {
	writer := requireValue(Create(f.t.Context(), store, startRound, f.options))
	for _, next := range entries {
		require.NoError(f.t, writer.addRound(f.t.Context(), roundEntries{round: next}))
	}
	require.NoError(f.t, writer.Flush(f.t.Context()))
}

// listEntries returns count rounds from startRound, each with a bid of trader 0 between two of trader 1.
func (f *fixture) listEntries(count network.Round) (entries []*entry) {
	for round := startRound; round < startRound+count; round++ {
		entries = append(entries, f.exportEntry(round, 1, 0, 1))
	}
	return entries
}

// openArchive has only the network file.
func (f *fixture) openArchive(store Store) (*Archive, error) {
	return Open(f.t.Context(), store, network.NewChain(f.Genesis), Options{Identities: []age.Identity{f.identity}, Through: startRound})
}

func (f *fixture) verifyStore(store Store, options VerifyOptions) (Report, error) {
	opened, err := f.openArchive(store)
	if err != nil {
		return Report{}, err
	}
	return opened.Verify(f.t.Context(), options)
}

func (f *fixture) queryStore(store Store, trader int, rounds Range) (bids []Bid, _ error) {
	opened, err := f.openArchive(store)
	if err != nil {
		return nil, err
	}
	err = opened.QueryBids(f.t.Context(), network.GetIdentity(f.getTrader(trader)), rounds, func(found Bid) error {
		bids = append(bids, found)
		return nil
	})
	return bids, err
}
