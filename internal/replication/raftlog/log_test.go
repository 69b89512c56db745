package raftlog

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/faultfs"
)

const testSegmentSize = 12 << 10

// model is the expected contents of a log. Metadata.Term counts the writes.
type model struct {
	metadata Metadata
	base     Position
	entries  []*raftpb.Entry
}

func (m model) compare(l *Log) error {
	base, last := l.GetBounds()
	if metadata := l.GetMetadata(); metadata != m.metadata || base != m.base || last.Index != base.Index+uint64(len(m.entries)) {
		return fmt.Errorf("got %+v from %v to %v, expected %+v from %v with %d entries", metadata, base, last, m.metadata, m.base, len(m.entries))
	}
	entries, err := l.Entries(base.Index+1, last.Index+1, math.MaxUint64)
	if err == nil && !slices.EqualFunc(entries, m.entries, func(a, b *raftpb.Entry) bool {
		return a.GetIndex() == b.GetIndex() && a.GetTerm() == b.GetTerm() && a.GetType() == b.GetType() && bytes.Equal(a.GetData(), b.GetData())
	}) {
		return errors.New("entries differ")
	}
	return err
}

// workload appends, overwrites, compacts, resets and reopens at random.
type workload struct {
	t *testing.T
	// versions holds the model after each write. durableCount of them are confirmed.
	versions     []model
	durableCount int
}

func (w *workload) run(fileSystem vfs.FS, seed uint64) error {
	random := rand.New(rand.NewPCG(seed, 0))
	current := model{metadata: Metadata{RaftID: 7}}
	w.versions, w.durableCount = []model{current}, 0
	if err := errors.Join(Create(fileSystem, "/log", current.metadata), datadir.SyncDirectory(fileSystem, "/")); err != nil {
		return err
	}
	w.durableCount = 1
	for range 3 {
		l, err := Open(fileSystem, "/log", testSegmentSize)
		if err != nil {
			return err
		}
		err = l.SyncRecovered()
		for step := 0; step < 15 && err == nil; step++ {
			err = w.writeOnce(l, random, &current)
		}
		if err := errors.Join(err, l.Close()); err != nil {
			return err
		}
	}
	return nil
}

func (w *workload) writeOnce(l *Log, random *rand.Rand, m *model) error {
	m.metadata.Term++
	keptCount := len(m.entries)
	write := func(entries []*raftpb.Entry) error { return l.Append(m.metadata, entries) }
	addedCount := random.IntN(5)
	switch choice := random.IntN(12); {
	case choice == 0:
		m.base, m.entries, keptCount, addedCount = Position{m.metadata.Term, m.base.Index + uint64(random.IntN(9))}, nil, 0, 0
		write = func([]*raftpb.Entry) error { return l.Reset(m.metadata, m.base) }
		m.base.Index++
	case choice < 3 && keptCount > 0:
		last := m.entries[random.IntN(keptCount)]
		m.entries = m.entries[last.GetIndex()-m.base.Index:]
		m.base, keptCount = Position{last.GetTerm(), last.GetIndex()}, len(m.entries)
		l.Compact(last.GetIndex())
	case choice < 6 && addedCount > 0:
		keptCount = random.IntN(keptCount + 1)
	}
	m.entries = slices.Clone(m.entries[:keptCount])
	for range addedCount {
		data := bytes.Repeat([]byte{byte(random.Uint32())}, random.IntN(4000))
		m.entries = append(m.entries, &raftpb.Entry{Term: new(m.metadata.Term), Index: new(m.base.Index + 1 + uint64(len(m.entries))), Type: raftpb.EntryType(random.IntN(2)).Enum(), Data: data})
	}
	w.versions = append(w.versions, *m)
	if err := write(m.entries[keptCount:]); err != nil {
		return err
	}
	w.durableCount = len(w.versions)
	if err := m.compare(l); err != nil {
		w.t.Fatal(err)
	}
	return l.Maintain()
}

// checkRecovered requires the last confirmed write or the one in progress.
func (w *workload) checkRecovered(fileSystem vfs.FS) {
	if w.durableCount == 0 {
		return
	}
	l, err := Open(fileSystem, "/log", testSegmentSize)
	if err != nil {
		w.t.Fatal(err)
	}
	defer l.Close()
	version := int(l.GetMetadata().Term)
	if version < w.durableCount-1 {
		w.t.Fatalf("recovered write %d after %d were confirmed", version, w.durableCount)
	}
	expected := w.versions[version]
	if err := expected.compare(l); err != nil {
		w.t.Fatal(err)
	}
	// The next write must hide a torn tail for good.
	expected.metadata.Vote++
	if err := errors.Join(l.SyncRecovered(), l.Append(expected.metadata, nil)); err != nil {
		w.t.Fatal(err)
	}
	reopened, err := Open(fileSystem, "/log", testSegmentSize)
	if err != nil {
		w.t.Fatal(err)
	}
	if err := errors.Join(expected.compare(reopened), reopened.Close()); err != nil {
		w.t.Fatal(err)
	}
}

func TestPowerLossAtEveryWrite(t *testing.T) {
	for seed := range uint64(8) {
		w := &workload{t: t}
		faultfs.LosePowerAtEveryWrite(seed, func(fileSystem vfs.FS) {
			if err := w.run(fileSystem, seed); err != nil {
				t.Fatal(err)
			}
		}, w.checkRecovered)
	}
}

func TestFailureOfEveryWrite(t *testing.T) {
	w := &workload{t: t}
	errorCount := 0
	failureCount := faultfs.FailEveryWrite(1, func(fileSystem vfs.FS) {
		if w.run(fileSystem, 1) != nil {
			errorCount++
		}
	}, w.checkRecovered)
	if errorCount != failureCount {
		t.Fatalf("%d of %d failures were reported", errorCount, failureCount)
	}
}

// A flipped bit is reported, unless it is in garbage or in the last record, which
// is dropped.
func TestBitRot(t *testing.T) {
	w, intact := &workload{t: t}, faultfs.NewCrashFS(1)
	if err := w.run(intact, 2); err != nil {
		t.Fatal(err)
	}
	names, err := intact.List("/log")
	if err != nil {
		t.Fatal(err)
	}
	for _, name := range names {
		for offset := int64(0); offset < 2*testSegmentSize; offset += 1 + offset/16 {
			disk := intact.LosePowerKeeping(100)
			if err := faultfs.FlipBit(disk, "/log/"+name, offset); err != nil {
				t.Fatal(err)
			}
			l, err := Open(disk, "/log", testSegmentSize)
			if err == nil {
				version := max(int(l.GetMetadata().Term), len(w.versions)-2)
				err = errors.Join(w.versions[version].compare(l), l.Close())
			}
			if err != nil && !errors.Is(err, datadir.ErrCorrupt) {
				t.Fatalf("%s at %d: %v", name, offset, err)
			}
		}
	}
}

func TestEntriesDetectsRotAfterOpen(t *testing.T) {
	disk := vfs.NewMem()
	l := &Log{fileSystem: disk, path: "/", firstIndex: 1}
	if err := l.Append(Metadata{RaftID: 1}, []*raftpb.Entry{{Term: new(uint64(1)), Index: new(uint64(1)), Data: []byte("command")}}); err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	l.cache = nil
	if _, err := l.active.file.WriteAt([]byte("x"), l.active.size-1); err != nil {
		t.Fatal(err)
	}
	if _, err := l.Entries(1, 2, 0); !errors.Is(err, datadir.ErrCorrupt) {
		t.Fatalf("got %v, expected ErrCorrupt", err)
	}
}

func FuzzParseRecord(f *testing.F) {
	source := &segment{}
	f.Add(encodeRecord(nil, source, &record{}, []*raftpb.Entry{{Data: []byte("command")}, {}})[recordHeaderSize:])
	f.Fuzz(func(t *testing.T, body []byte) {
		data := append(byteOrder.AppendUint32(byteOrder.AppendUint32(make([]byte, 8), uint32(len(body))), computeChecksum(body)), body...)
		r, _, isValid := parseRecord(data, 0, source)
		if !isValid {
			return
		}
		var entries []*raftpb.Entry
		for _, stored := range r.locations {
			entries = append(entries, &raftpb.Entry{Term: new(stored.term), Type: raftpb.EntryType(stored.kind).Enum(), Data: data[stored.offset:][:stored.size]})
		}
		if !bytes.Equal(encodeRecord(nil, source, &r, entries), data) {
			t.Fatal("the record does not encode to its input")
		}
	})
}

func FuzzParseSegmentHeader(f *testing.F) {
	f.Add(encodeSegmentHeader(salt{1}, 2)[:24])
	f.Fuzz(func(t *testing.T, fields []byte) {
		data := byteOrder.AppendUint32(bytes.Clone(fields), computeChecksum(fields))
		if s, previousSize, err := parseSegmentHeader(data); err == nil && !bytes.HasPrefix(data, encodeSegmentHeader(s, previousSize)) {
			t.Fatal("the header does not encode to its input")
		}
	})
}
