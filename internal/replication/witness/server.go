package witness

import (
	"cmp"
	"context"
	"fmt"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"google.golang.org/protobuf/proto"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/node/registrysync"
	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/quorum"
	"github.com/tuvalo-exchange/tuvalo/internal/replication"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// Subdirectory holds a registry node's records, in the format that datadir.VerifyFiles checks.
	Subdirectory = "generations"
	fileName     = Subdirectory + "/records"
)

// Server is a registry node's side. Only a claim, a revocation and a confirmation wait for the disk.
type Server struct {
	runtime     *node.Runtime
	follower    *registrysync.Follower
	group       *replication.Group
	keypers     *quorum.Client
	writeDue    chan struct{}
	synced      wakeup.Broadcast
	revocations revocationFiles
	// vouchingPeers has the network.Identity of each node whose records were pulled after it had the keypers' copy as a key.
	vouchingPeers sync.Map

	mutex sync.Mutex
	table peerpb.GenerationTable
	// isUnreadable is set while the file may hold what table lacks. The node then neither replaces it nor serves table to a peer.
	isUnreadable bool
	// changeCount counts the changes of table, and syncedCount those that are on the disk.
	changeCount, syncedCount uint64
	// announced holds the generation of each connected gateway.
	announced map[network.Identity]replication.Generation
	// reservations has the keys of table.
	reservations map[string]marketReservations
}

// NewServer loads the records and serves them on runtime's mesh. A damaged file is relearned like a wiped one.
// group is the registry's own.
func NewServer(runtime *node.Runtime, follower *registrysync.Follower, group *replication.Group, keypers *quorum.Client) (*Server, error) {
	s := &Server{
		runtime: runtime, follower: follower, group: group, keypers: keypers, writeDue: make(chan struct{}, 1),
		announced: map[network.Identity]replication.Generation{}, reservations: map[string]marketReservations{},
		revocations: revocationFiles{directory: runtime.Data},
	}
	s.table.Records = map[string]*record{}
	if err := s.loadTable(); err != nil {
		return nil, err
	}
	runtime.OnStatus(func(status *tuvalov1.NodeStatus) {
		if s.isTableUnreadable() || len(s.revocations.listUnreadable()) > 0 {
			status.Problems = append(status.Problems, "a file in "+Subdirectory+"/ is unreadable, and too few registry nodes "+
				"have supplied its contents; check the disk or, if the file is lost for good, delete it")
		}
		if !s.hasMergedPeers() && !status.GetNeedsRecovery() {
			status.Problems = append(status.Problems, "the node has not fetched the gateways' generations from enough registry nodes")
		}
		if !s.hasMergedKeyperCopy() {
			status.Problems = append(status.Problems, "gateways cannot start until a threshold of the keypers has returned "+
				`their records; start the keypers or, if they are lost for good, run "tuvalo admin keyper-minimum lift" at each registry node`)
		}
	})
	promauto.With(runtime.Metrics).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tuvalo_witnessed_markets", Help: "Markets whose leader has reported in full since this registry node started.",
	}, s.countCompleteMarkets)
	mesh := runtime.Mesh
	handleCall(s, transport.KindGeneration, s.serveReport)
	handleCall(s, transport.KindGenerationClaim, s.serveClaim)
	handleCall(s, transport.KindRevocations, s.serveRevocations)
	mesh.HandleCall(transport.KindPullGenerations, s.servePull)
	connections := make(chan struct{}, 1)
	mesh.HandleConnect(func(peer network.Identity) {
		if isRegistryNode(follower, peer) {
			wakeup.Signal(connections)
		}
	})
	mesh.HandleDisconnect(func(peer network.Identity) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		delete(s.announced, peer)
	})
	runtime.Go("generation writer", s.runWriter)
	runtime.Go("generation pulls", func(ctx context.Context) error { return s.runPulls(ctx, connections) })
	runtime.Go("generation read", s.runKeyperRead)
	return s, nil
}

// loadTable merges the file into the table, or sets isUnreadable.
func (s *Server) loadTable() error {
	data, err := s.runtime.Data.ReadFile(fileName)
	stored, mergeErr := s.mergeTable(data)
	if err := cmp.Or(err, mergeErr); err != nil && !datadir.IsLost(err) {
		return fmt.Errorf("load %s: %w", fileName, err)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.table.HasMergedPeers, s.isUnreadable = stored.GetHasMergedPeers(), datadir.IsUnreadable(err)
	wakeup.Signal(s.writeDue)
	return nil
}

func (s *Server) isTableUnreadable() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.isUnreadable
}

func (s *Server) countCompleteMarkets() (count float64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, reserved := range s.reservations {
		if reserved.isComplete {
			count++
		}
	}
	return count
}

// IsFenced reports whether peer is a gateway that is not known to have its market's current generation.
func (s *Server) IsFenced(peer network.Identity) bool {
	market := s.runtime.Mesh.GetPeerMarket(peer).String()
	s.mutex.Lock()
	current, announced := s.table.GetRecords()[market], s.announced[peer]
	s.mutex.Unlock()
	return announced.Compare(getGeneration(current)) < 0
}

// mergeRecord requires the mutex.
func (s *Server) mergeRecord(market string, other *record) *record {
	own := s.table.GetRecords()[market]
	merged := mergeRecords(own, other)
	if !proto.Equal(own, merged) {
		s.table.Records[market] = merged
		s.recordChange()
	}
	return merged
}

// recordChange requires the mutex.
func (s *Server) recordChange() {
	s.changeCount++
	wakeup.Signal(s.writeDue)
}

// mergeTable returns the table that data encodes. A registry node has checked its records, by its own clock.
func (s *Server) mergeTable(data []byte) (*peerpb.GenerationTable, error) {
	table := &peerpb.GenerationTable{}
	if err := proto.Unmarshal(data, table); err != nil {
		return nil, err
	}
	s.mergeRecords(table.GetRecords())
	return table, nil
}

func (s *Server) mergeRecords(records map[string]*record) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for market, other := range records {
		s.mergeRecord(market, other)
	}
}

func (s *Server) encodeTable() (data []byte, changeCount uint64, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	data, err = proto.Marshal(&s.table)
	return data, s.changeCount, err
}

func (s *Server) getSyncedCount() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.syncedCount
}

func (s *Server) waitForSync(ctx context.Context, changeCount uint64) error {
	for synced := s.synced.GetChannel(); s.getSyncedCount() < changeCount; synced = s.synced.GetChannel() {
		select {
		case <-synced:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// runWriter writes once more after ctx has ended, so that a shutdown keeps the last report.
func (s *Server) runWriter(ctx context.Context) error {
	for isRunning := true; isRunning; {
		select {
		case <-s.writeDue:
		case <-ctx.Done():
			isRunning = false
		}
		if s.isTableUnreadable() {
			continue
		}
		data, changeCount, err := s.encodeTable()
		if err == nil && changeCount > s.getSyncedCount() {
			err = s.runtime.Data.WriteFile(fileName, data)
		}
		if err != nil {
			return err
		}
		s.mutex.Lock()
		s.syncedCount = changeCount
		s.mutex.Unlock()
		s.synced.Notify()
	}
	return nil
}
