package founding

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	copiesFileName = Subdirectory + "/generation-copies"
	// copyWriteSpacing lets the copies of all registry nodes share few writes.
	copyWriteSpacing = time.Second
	rereadInterval   = 200 * time.Millisecond
)

// ErrUnreadableCopies is a keyper's refusal while it cannot read its copies. Registry nodes compare its text.
const ErrUnreadableCopies = transport.RemoteError("the keyper cannot read " + copiesFileName)

// ServeGenerationCopies makes a keyper store each registry node's last records of the gateways, and return them to
// that node with the last record of each gateway. A registry that is restored together with the gateways then still
// knows that they are old. The caller must call runWriter, which keeps the copies of the nodes that listPeers returns.
func ServeGenerationCopies(
	directory *datadir.Directory, mesh *transport.Mesh, listPeers func(...network.Role) []network.Identity,
	checkGateway func(network.Identity) error,
) (runWriter func(context.Context) error, err error) {
	var copies sync.Map
	// isUnreadable keeps the keyper from answering for the file, and from replacing it, until it has been read or is obsolete.
	var isUnreadable atomic.Bool
	loadCopies := func() error {
		data, err := directory.ReadFile(copiesFileName)
		if datadir.IsUnreadable(err) {
			isUnreadable.Store(true)
			return nil
		}
		stored := &peerpb.GenerationCopies{}
		if err == nil {
			err = proto.Unmarshal(data, stored)
		}
		if err != nil && !datadir.IsLost(err) {
			return fmt.Errorf("load %s: %w", copiesFileName, err)
		}
		for peer, table := range stored.GetTables() {
			copies.LoadOrStore(peer, table)
		}
		isUnreadable.Store(false)
		return nil
	}
	if err := loadCopies(); err != nil {
		return nil, err
	}
	getCopy := func(registry network.Identity) []byte {
		stored, _ := copies.Load(registry.String())
		table, _ := stored.([]byte)
		return table
	}
	writeDue := make(chan struct{}, 1)
	mesh.Handle(transport.KindGenerationCopy, func(registry network.Identity, table []byte) {
		copies.Store(registry.String(), slices.Clone(table))
		wakeup.Signal(writeDue)
	})
	var gatewayMutex sync.Mutex
	budget := NewCopyBudget()
	mesh.HandleCall(transport.KindGatewayRecordCopy, func(_ context.Context, gateway network.Identity, request []byte) ([]byte, error) {
		if isUnreadable.Load() {
			return nil, ErrUnreadableCopies
		}
		if err := checkGateway(gateway); err != nil {
			return nil, err
		}
		gatewayMutex.Lock()
		defer gatewayMutex.Unlock()
		table, err := mergeGatewayCopy(getCopy(gateway), mesh.GetPeerMarket(gateway).String(), request)
		if err != nil {
			return nil, err
		}
		copies.Store(gateway.String(), table)
		wakeup.Signal(writeDue)
		return proto.Marshal(durationpb.New(budget.ChargeCall(gateway)))
	})
	mesh.HandleCall(transport.KindFetchGenerationCopy, func(_ context.Context, registry network.Identity, _ []byte) ([]byte, error) {
		if isUnreadable.Load() {
			return nil, ErrUnreadableCopies
		}
		answer := slices.Clone(getCopy(registry))
		var gatewayCopies peerpb.GenerationTable
		for _, gateway := range listPeers(network.RoleGateway) {
			table := &peerpb.GenerationTable{}
			if proto.Unmarshal(getCopy(gateway), table) == nil {
				gatewayCopies.GatewayCopies = append(gatewayCopies.GatewayCopies, table)
			}
		}
		return proto.MarshalOptions{}.MarshalAppend(answer, &gatewayCopies)
	})
	return func(ctx context.Context) error {
		for isUnreadable.Load() {
			if !wakeup.Sleep(ctx, rereadInterval) {
				return nil
			} else if err := loadCopies(); err != nil {
				return err
			}
			// A registry node sends its records only once they include the keypers' copies.
			registries := listPeers(network.RoleRegistry)
			hasNoCopy := func(registry network.Identity) bool { return getCopy(registry) == nil }
			if len(slices.DeleteFunc(slices.Clone(registries), hasNoCopy)) > len(registries)/2 {
				isUnreadable.Store(false)
			}
		}
		// It writes once more after ctx has ended, so that a shutdown keeps the last copies.
		for isRunning := true; isRunning; wakeup.Sleep(ctx, copyWriteSpacing) {
			select {
			case <-ctx.Done():
				if isRunning = false; len(writeDue) == 0 {
					return nil
				}
			case <-writeDue:
			}
			next := &peerpb.GenerationCopies{Tables: map[string][]byte{}}
			for _, peer := range listPeers(network.RoleRegistry, network.RoleGateway) {
				next.Tables[peer.String()] = getCopy(peer)
			}
			data, err := proto.Marshal(next)
			if err == nil {
				err = directory.WriteFile(copiesFileName, data)
			}
			if err != nil {
				return err
			}
		}
		return nil
	}, nil
}

// mergeGatewayCopy returns the encoded table with the later of its record and request, because calls can overtake each other.
func mergeGatewayCopy(encodedTable []byte, market string, request []byte) ([]byte, error) {
	var table peerpb.GenerationTable
	var sent peerpb.GenerationRecord
	if err := errors.Join(proto.Unmarshal(encodedTable, &table), proto.Unmarshal(request, &sent)); err != nil {
		return nil, err
	}
	listValues := func(r *peerpb.GenerationRecord) []uint64 {
		return []uint64{
			r.GetNumber(), r.GetGroupId(), r.GetTerm(), r.GetIndex(), r.GetTraderRevision(), r.GetRevocationRevision(),
			r.GetClosedRound(), uint64(len(r.GetFullRounds())),
		}
	}
	if slices.Compare(listValues(&sent), listValues(table.GetRecords()[market])) < 0 {
		return encodedTable, nil
	}
	return proto.Marshal(&peerpb.GenerationTable{Records: map[string]*peerpb.GenerationRecord{market: &sent}})
}
