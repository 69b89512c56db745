package releasedriver

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/node/registrysync"
	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/release"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir/datadirtest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/networktest"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// logLines passes each record of a log handler to its reader.
type logLines chan string

func (l logLines) Write(line []byte) (int, error) {
	l <- string(line)
	return len(line), nil
}

// newIdleReleaser returns the releaser of keyper 0. None of its tasks runs, and its mesh dials nobody.
func newIdleReleaser(t *testing.T, fixture *networktest.Network, log logLines) *Releaser {
	self := fixture.Keypers[0]
	runtime := &node.Runtime{
		Env: node.NewEnvironment(), Role: network.RoleKeyper, Chain: fixture.Chain, Self: self.Member.Identity,
		Data: datadirtest.Open(t, vfs.NewMem()), Metrics: prometheus.NewRegistry(), Public: http.NewServeMux(), Admin: http.NewServeMux(),
		Log: slog.New(slog.NewTextHandler(log, &slog.HandlerOptions{Level: slog.LevelWarn})),
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	runtime.Mesh, err = transport.New(transport.Config{NetworkID: fixture.Chain.ID, Key: self.Key, Role: runtime.Role, Listener: listener, Log: runtime.Log})
	require.NoError(t, err)
	source, err := registrysync.New(registrysync.NewConfig(runtime))
	require.NoError(t, err)
	config := NewObserverConfig(runtime, source)
	config.AttestationKey = self.Key
	r, err := New(config)
	require.NoError(t, err)
	return r
}

func TestReleaseWithoutItsScheduleEntryIsLoggedAndSavedLater(t *testing.T) {
	fixture, log := networktest.New(t, networktest.Options{}), make(logLines, 16)
	r := newIdleReleaser(t, fixture, log)
	importEntry := func(round network.Round) {
		entry := fixture.GetEntry(round)
		require.NoError(t, r.follower.Import(&peerpb.ScheduleUpdate{Entries: []*peerpb.ScheduleEntry{
			{Assignment: convert.EncodeAssignment(entry.Assignment), Epoch: convert.EncodeEpoch(entry.Epoch.EndorsedEpoch)},
		}}))
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	writerResult := make(chan error, 1)
	go func() { writerResult <- r.writer.run(ctx) }()
	defer func() { cancel(); require.NoError(t, <-writerResult) }()
	waitUntilSaved := func(round network.Round) {
		for !r.store.getDurable().Contains(round) {
			select {
			case <-r.writer.sender.wake:
			case <-ctx.Done():
				t.Fatalf("round %d was not saved", round)
			}
		}
	}

	const knownRound, deferredRound = 50, 150
	importEntry(knownRound)
	importEntry(deferredRound + 100)
	deferred := fixture.ComputeRelease(deferredRound)
	r.store.enqueue([]release.Record{{Release: fixture.ComputeRelease(knownRound)}, {Release: deferred}}, nil)
	r.store.setTimestamp(timestamp{rounds: roundset.New(knownRound, deferredRound), heldAtMillis: 1})
	wakeup.Signal(r.store.wake)
	waitUntilSaved(knownRound)
	if len(log) != 1 || !strings.Contains(<-log, "round 150: schedule entry is not available") {
		t.Error("expected one warning that names round 150")
	}
	if served, err := r.readReleases(deferredRound, 1); err != nil || len(served) != 1 || r.store.getDurable().Contains(deferredRound) {
		t.Fatalf("served %d releases, %v, and saved %v; expected round %d only in memory", len(served), err, r.store.getDurable(), deferredRound)
	}

	// No further release wakes the writer.
	importEntry(deferredRound)
	waitUntilSaved(deferredRound)
	records, err := r.store.rounds.ReadRange(deferredRound, 1)
	require.NoError(t, err)
	attestation := network.Attestation{HeldAtMillis: records[0].HeldAtMillis, Signature: records[0].Attestation}
	if !attestation.Verify(fixture.Chain.ID, &fixture.Genesis.Roster, &deferred) {
		t.Error("the deferred release was saved without a valid attestation")
	}
}
