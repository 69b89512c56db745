package replication

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport/transporttest"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/core"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// bidMachine stores a command as values of valueSize bytes. Like bids, they
// spread over several rounds, and each has an index entry under a random key.
type bidMachine struct{ valueSize int }

func (bidMachine) Load(pebble.Reader) error { return nil }
func (bidMachine) Committed(uint64)         {}

func (m bidMachine) Apply(batch *pebble.Batch, index uint64, command []byte) (_ []byte, err error) {
	for offset := 0; offset < len(command); offset += m.valueSize {
		value := command[offset:][:m.valueSize]
		round := index/1000 + uint64(value[0]%8)
		key := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte("b"), round), index<<24|uint64(offset))
		err = errors.Join(err, batch.Set(key, value, nil), batch.Set(append([]byte("i"), value[:16]...), key, nil))
	}
	return nil, err
}

// startRealGroups runs voterCount members and spareCount other nodes on the real
// mesh and file system. It returns the leader first and the other nodes last.
func startRealGroups(t testing.TB, machine StateMachine, voterCount, spareCount int) []*Group {
	var nodes []transporttest.Node
	var members []Member
	for range voterCount + spareCount {
		_, key, _ := ed25519.GenerateKey(nil)
		nodes = append(nodes, transporttest.Node{Key: key, Role: network.RoleGateway})
		members = append(members, Member{Identity: network.GetIdentity(key)})
	}
	meshes := transporttest.NewCluster(t, nodes...).Meshes
	var groups []*Group
	for index, member := range members {
		directory, err := datadir.Open(vfs.Default, t.TempDir(), network.Hash{}, network.RoleGateway, member.Identity)
		if err != nil {
			t.Fatal(err)
		}
		group, err := Open(Config{Directory: directory, Mesh: meshes[index], Self: member.Identity, InitialMembers: members[:voterCount], Bootstrap: true, Machine: machine, Log: slog.New(slog.DiscardHandler)})
		if err != nil {
			t.Fatal(err)
		}
		groups = append(groups, group)
	}
	var running errgroup.Group
	for _, group := range groups {
		running.Go(func() error { return group.Run(t.Context()) })
	}
	t.Cleanup(func() {
		err := running.Wait()
		for _, group := range groups {
			err = errors.Join(err, group.Close(), group.config.Directory.Close())
		}
		if err != nil {
			t.Error(err)
		}
	})
	isBehind := func(group *Group) bool { return !group.GetStatus().CaughtUp }
	leader := -1
	if !pollCondition(time.Minute, func() bool {
		leader = slices.IndexFunc(groups, (*Group).IsLeader)
		return leader >= 0 && !slices.ContainsFunc(groups[:voterCount], isBehind)
	}) {
		t.Fatal("timeout: expected a leader")
	}
	return slices.Concat(groups[leader:voterCount], groups[:leader], groups[voterCount:])
}

func TestCommitOnRealMeshAndDisk(t *testing.T) {
	groups := startRealGroups(t, bidMachine{core.MaxMessageBytes}, 5, 0)
	command := make([]byte, core.MaxMessageBytes)
	// On a loaded machine, real time can bring an election.
	if !pollCondition(time.Minute, func() bool {
		_, err := groups[1].Propose(t.Context(), command)
		return err == nil && groups[2].WaitReadIndex(t.Context()) == nil
	}) {
		t.Fatal("timeout: expected a commit")
	}
	err := groups[2].View(func(state pebble.Reader) error {
		list, err := readList(state)
		if !slices.Contains(list, string(command)) {
			t.Error("the command is not in the state")
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}

// BenchmarkPropose sends 1,000 commands a second, open-loop, through a follower.
// Five replicas share one process and one disk. Use -benchtime 10000x.
func BenchmarkPropose(b *testing.B) {
	for _, load := range []struct{ valueCount, valueSize int }{{5, 400}, {50, 400}, {5, 4000}, {25, 4000}} {
		b.Run(fmt.Sprintf("%d000x%dB", load.valueCount, load.valueSize), func(b *testing.B) {
			groups := startRealGroups(b, bidMachine{load.valueSize}, 5, 0)
			term := groups[0].GetStatus().Term
			latencies := make([]time.Duration, b.N)
			var proposals sync.WaitGroup
			b.ResetTimer()
			start := time.Now()
			for number := range b.N {
				scheduledAt := start.Add(time.Duration(number) * time.Millisecond)
				time.Sleep(time.Until(scheduledAt))
				proposals.Go(func() {
					command := make([]byte, load.valueCount*load.valueSize)
					rand.Read(command)
					latencies[number] = time.Hour
					if _, err := groups[1].Propose(context.Background(), command); err == nil {
						latencies[number] = time.Since(scheduledAt)
					}
				})
			}
			proposals.Wait()
			b.StopTimer()
			slices.Sort(latencies)
			for unit, permille := range map[string]int{"p50-ms": 500, "p99-ms": 990, "max-ms": 1000} {
				b.ReportMetric(latencies[(b.N-1)*permille/1000].Seconds()*1000, unit)
			}
			var writtenBytes uint64
			for _, level := range groups[0].store.GetState().GetMetrics().Levels {
				writtenBytes += level.TableBytesFlushed + level.TableBytesCompacted
			}
			b.ReportMetric(float64(writtenBytes)/float64(b.N*load.valueCount*load.valueSize), "state-write-amp")
			b.ReportMetric(float64(groups[0].GetStatus().Term-term), "elections")
			runtime.GC()
			var memory runtime.MemStats
			runtime.ReadMemStats(&memory)
			b.ReportMetric(float64(memory.HeapAlloc>>20)/float64(len(groups)), "heap-MiB/replica")
		})
	}
}
