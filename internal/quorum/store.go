package quorum

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"google.golang.org/protobuf/proto"

	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/node/registrysync"
	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/protolimit"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// Store is a keyper's side of all registers.
type Store struct {
	client     *Client
	storage    *storage
	budget     *WriteBudget
	log        *slog.Logger
	fetchToken atomic.Uint64
}

// OpenStore loads the registers and serves them on runtime's mesh. It may be called only during setup.
func OpenStore(runtime *node.Runtime, follower *registrysync.Follower) (*Store, error) {
	opened, damage, err := openStorage(runtime.Data)
	if err != nil {
		return nil, fmt.Errorf("open the registers: %w", err)
	}
	runtime.LogDamage("the registers are damaged; refilling them from peers", damage...)
	s := newStore(NewClient(runtime, follower), opened, runtime.Log)
	runtime.Mesh.HandleCall(transport.KindRegister, s.serveCall)
	promauto.With(runtime.Metrics).NewCounterFunc(prometheus.CounterOpts{
		Name: "tuvalo_register_fsyncs_total", Help: "The part of tuvalo_fsyncs_total with which a keyper has confirmed the other nodes' values.",
	}, func() float64 { return float64(opened.logSyncCount.Load()) })
	runtime.OnStatus(opened.addWarning)
	runtime.Go("register writes", opened.run)
	changes := follower.Subscribe()
	runtime.Go("register refills", func(ctx context.Context) error { return s.runRefills(ctx, changes) })
	return s, nil
}

func newStore(client *Client, opened *storage, log *slog.Logger) *Store {
	s := &Store{client: client, storage: opened, budget: NewWriteBudget(), log: log}
	s.fetchToken.Store(rand.Uint64())
	return s
}

// GetAttachment is a roundlog.AttachmentSource, with which the fsync of a release covers the registers too.
func (s *Store) GetAttachment() (data []byte, markSynced func()) { return s.storage.getAttachment() }

// ListValues returns the encoded values that this keyper holds for a register.
func (s *Store) ListValues(group Group, name string) (values [][]byte) {
	for _, e := range s.storage.findEntries(&peerpb.QuorumQuery{Group: group[:], Name: name}) {
		values = append(values, e.GetValue())
	}
	return values
}

// checkRequest checks only the signature of a relayed entry. The mesh has authenticated caller, whose own false one harms only its group.
func (s *Store) checkRequest(caller network.Identity, request *peerpb.QuorumRequest) error {
	if e := request.GetEntry(); e != nil {
		if err := checkEntry(e); err != nil {
			return err
		}
		signer, topology := network.Identity(e.GetSigner()), s.client.topology
		isRelayed := signer != caller && topology.IsMember(RegistryGroup, caller) && s.client.verifyEntry(e) == nil
		if signer != caller && !isRelayed || !topology.IsMember(Group(e.GetGroup()), signer) {
			return fmt.Errorf("%s is not the entry's signer, or no member of group %x", caller, e.GetGroup())
		}
	}
	if count := len(request.GetRequiredVersions()); count >= maxRegisterCount {
		return fmt.Errorf("request has %d required versions, expected fewer than %d", count, maxRegisterCount)
	}
	if group := request.GetQuery().GetGroup(); request.GetQuery() != nil && (len(group) != len(Group{}) || !s.client.topology.MayRead(Group(group), caller)) {
		return fmt.Errorf("%s may not read the registers of group %.32x", caller, group)
	}
	return nil
}

func (s *Store) serveCall(ctx context.Context, caller network.Identity, payload []byte) ([]byte, error) {
	request := &peerpb.QuorumRequest{}
	// Unknown fields would be stored, and escape the bounds.
	if err := protolimit.Unmarshal(payload, request); err != nil {
		return nil, err
	}
	if err := s.checkRequest(caller, request); err != nil {
		return nil, err
	}
	// These two precede the query, because they vouch for its result.
	response := &peerpb.QuorumResponse{IsUnreadable: s.storage.log.HasUnreadableFile(), HandoverVersion: s.getHandoverVersion()}
	query := request.GetQuery()
	if query.GetName() != "" && request.GetEntry() == nil {
		s.fetchToken.Add(1)
	}
	var changeNumber uint64
	durability := SyncedWithRelease
	if request.GetAwaitsSync() {
		changeNumber = s.storage.getChangeCount()
	}
	if request.GetAwaitsSync() || request.GetEntry() == nil {
		durability = Synced
	}
	if e := request.GetEntry(); e != nil {
		response.SpacingMicroseconds = uint64(max(s.budget.ChargeCall(caller), s.storage.getMinSpacing()).Microseconds())
		if changeNumber = s.storage.writeEntry(e); changeNumber == 0 {
			response.IsFull, query = true, &peerpb.QuorumQuery{Group: e.GetGroup(), Name: e.GetName(), KnownVersions: listVersions(e)}
		}
		for _, required := range request.GetRequiredVersions() {
			requiredNumber := s.storage.findVersion(Group(e.GetGroup()), required)
			changeNumber, response.LacksRequiredVersion = max(changeNumber, requiredNumber), response.LacksRequiredVersion || requiredNumber == 0
		}
	}
	// These follow the write. So a fetch or a handover that has missed the entry precedes them, and they show it.
	response.FetchToken = s.fetchToken.Load()
	response.Entries, response.RosterVersion = s.storage.findEntries(query), s.client.topology.GetRosterVersion()
	if e := request.GetEntry(); query == nil {
		response.Entries = slices.DeleteFunc(s.storage.findEntries(&peerpb.QuorumQuery{Group: e.GetGroup(), Name: e.GetName()}), func(held *entry) bool {
			return slices.Compare(held.GetFence(), e.GetFence()) <= 0
		})
	}
	if serving, err := s.client.GetServingCommittee(); err == nil {
		response.CommitteeVersion = serving.Version
	}
	// A reader counts this keyper as a holder of each returned entry.
	for _, returned := range response.GetEntries() {
		changeNumber = max(changeNumber, s.storage.findVersion(Group(returned.GetGroup()), returned.GetVersion()))
	}
	if err := s.storage.waitDurable(ctx, changeNumber, durability); err != nil {
		return nil, err
	}
	return proto.Marshal(response)
}
