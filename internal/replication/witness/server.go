package witness

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/node/registrysync"
	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/quorum"
	"github.com/tuvalo-exchange/tuvalo/internal/replication"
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
	table       *quorum.Replica[*peerpb.GenerationTable]
	revocations revocationFiles
	// vouchingPeers has the network.Identity of each node whose records were pulled after it had the keypers' copy as a key.
	vouchingPeers sync.Map
	// hasReadKeypers is set once table has what the keypers held at this node's start.
	hasReadKeypers atomic.Bool
	// startToken identifies this process, and is not 0.
	startToken uint64
	// keyperReadFailure is the text of the last attempt's error.
	keyperReadFailure atomic.Value

	// mutex also orders a claim's merger into table with the reservations.
	mutex sync.Mutex
	// announced holds the generation of each connected gateway.
	announced map[network.Identity]replication.Generation
	// reservations has the keys of table.
	reservations map[string]marketReservations
	// vouchedMarkets has those whose running group has replaced the read of the keypers (vouching.go).
	vouchedMarkets map[string]bool
}

// NewServer loads the records and serves them on runtime's mesh. A damaged file is relearned like a wiped one.
// group is the registry's own.
func NewServer(runtime *node.Runtime, follower *registrysync.Follower, group *replication.Group, keypers *quorum.Client) (*Server, error) {
	s := &Server{
		runtime: runtime, follower: follower, group: group, keypers: keypers, writeDue: make(chan struct{}, 1),
		announced: map[network.Identity]replication.Generation{}, reservations: map[string]marketReservations{},
		revocations: revocationFiles{directory: runtime.Data}, startToken: rand.Uint64() | 1, vouchedMarkets: map[string]bool{},
	}
	s.keyperReadFailure.Store("no answer yet")
	var err error
	if s.table, err = quorum.OpenReplica(runtime.Data, fileName, mergeTables, markIncomplete); err != nil {
		return nil, err
	}
	runtime.OnStatus(func(status *tuvalov1.NodeStatus) {
		if s.table.GetReadError() != nil || len(s.revocations.listUnreadable()) > 0 {
			status.Problems = append(status.Problems, "a file in "+Subdirectory+"/ is unreadable, and too few registry nodes "+
				"have supplied its contents; check the disk or, if the file is lost for good, delete it")
		}
		if !s.hasMergedPeers() && !status.GetNeedsRecovery() {
			status.Problems = append(status.Problems, "the node has not fetched the gateways' generations from enough registry nodes")
		}
		if !s.hasReadKeypers.Load() {
			status.Problems = append(status.Problems, fmt.Sprintf("a stopped market cannot start until a threshold of the keypers has returned their records (%s); %s",
				s.keyperReadFailure.Load(), quorum.MissingKeyperAdvice))
		}
	})
	promauto.With(runtime.Metrics).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tuvalo_witnessed_markets", Help: "Markets whose leader has reported in full since this registry node started.",
	}, s.countCompleteMarkets)
	mesh := runtime.Mesh
	handleCall(s, transport.KindGeneration, s.serveReport)
	handleCall(s, transport.KindGenerationClaim, s.serveClaim)
	handleCall(s, transport.KindRevocations, s.serveRevocations)
	handleCall(s, transport.KindRelayPosition, s.serveRelay)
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

// GetMarketFormat returns the highest data format that the market's gateways have reported as active, or 0.
func (s *Server) GetMarketFormat(marketID network.Hash) uint32 {
	return s.getRecord(marketID.String()).GetFormat()
}

// IsFenced reports whether peer is a gateway that is not known to have its market's current generation.
func (s *Server) IsFenced(peer network.Identity) bool {
	market := s.runtime.Mesh.GetPeerMarket(peer).String()
	s.mutex.Lock()
	current, announced := s.getRecord(market), s.announced[peer]
	s.mutex.Unlock()
	return announced.Compare(getGeneration(current)) < 0
}

func mergeTables(own, other *peerpb.GenerationTable) *peerpb.GenerationTable {
	merged := &peerpb.GenerationTable{Records: map[string]*record{}, HasMergedPeers: own.GetHasMergedPeers() || other.GetHasMergedPeers()}
	maps.Copy(merged.Records, own.GetRecords())
	for market, added := range other.GetRecords() {
		merged.Records[market] = mergeRecords(merged.Records[market], added)
	}
	return merged
}

// markIncomplete makes a node that may have lost its last write catch up like a wiped one.
func markIncomplete(table *peerpb.GenerationTable) { table.HasMergedPeers = false }

func (s *Server) getRecord(market string) *record { return s.table.Get().GetRecords()[market] }

func (s *Server) mergeTable(other *peerpb.GenerationTable) *peerpb.GenerationTable {
	defer wakeup.Signal(s.writeDue)
	return s.table.Merge(other)
}

func (s *Server) mergeRecord(market string, other *record) *record {
	return s.mergeTable(&peerpb.GenerationTable{Records: map[string]*record{market: other}}).GetRecords()[market]
}

// runWriter writes once more after ctx has ended, so that a shutdown keeps the last report.
func (s *Server) runWriter(ctx context.Context) error {
	for {
		select {
		case <-s.writeDue:
		case <-ctx.Done():
			return s.table.Compact()
		}
		if err := s.table.Sync(); err != nil {
			return err
		}
	}
}
