package witness

import (
	"context"
	"errors"
	"sync"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/node/founding"
	"github.com/tuvalo-exchange/tuvalo/internal/node/registrysync"
	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/quorum"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// Nodes of wire level 4 leave unsigned copies of their records with the keypers, and take an unsupported call for an empty copy.
// This file serves them during an upgrade, and unsigned_read.go reads what they have left.

const (
	// copiesFileName has the copies from before the keyper's upgrade. It is only read.
	copiesFileName = founding.Subdirectory + "/generation-copies"
	copyName       = "unsigned-copy"

	// errUnreadableCopies is compared by its text at the registry nodes.
	errUnreadableCopies = transport.RemoteError("the keyper cannot read " + copiesFileName)
)

// unsignedCopies is a keyper's side. Each copy is an encoded peerpb.GenerationTable.
type unsignedCopies struct {
	runtime  *node.Runtime
	follower *registrysync.Follower
	store    *quorum.Store
	// mutex serialises the merger of a gateway's records, whose calls can overtake each other.
	mutex sync.Mutex
}

// ServeUnsignedCopies may be called only during a keyper's setup.
func ServeUnsignedCopies(runtime *node.Runtime, follower *registrysync.Follower, store *quorum.Store) {
	c := &unsignedCopies{runtime: runtime, follower: follower, store: store}
	// No peer can repair the file, and a damaged one already reads as empty. A read error may pass, so that file stays.
	if _, err := runtime.Data.ReadFile(copiesFileName); errors.Is(err, datadir.ErrCorrupt) && !datadir.IsUnreadable(err) {
		runtime.Log.Warn("deleting a damaged file of an earlier version", "error", errors.Join(err, runtime.Data.RemoveFile(copiesFileName)))
	}
	runtime.Mesh.Handle(transport.KindGenerationCopy, func(registry network.Identity, table []byte) {
		_ = store.SetLocalValue(registry, copyName, table) // The gateways' own copies stand in for one that is too large.
	})
	runtime.Mesh.HandleCall(transport.KindGatewayRecordCopy, c.serveGatewayCopy)
	runtime.Mesh.HandleCall(transport.KindFetchGenerationCopy, c.serveFetch)
}

func (c *unsignedCopies) serveGatewayCopy(_ context.Context, gateway network.Identity, request []byte) ([]byte, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	held, sent, market := &peerpb.GenerationTable{}, &record{}, c.runtime.Mesh.GetPeerMarket(gateway).String()
	err := errors.Join(c.follower.CheckGateway(gateway), proto.Unmarshal(c.store.GetLocalValue(gateway, copyName), held), proto.Unmarshal(request, sent))
	if err != nil {
		return nil, err
	}
	table, err := proto.Marshal(&peerpb.GenerationTable{Records: map[string]*record{market: mergeRecords(held.GetRecords()[market], sent)}})
	if err == nil {
		err = c.store.SetLocalValue(gateway, copyName, table)
	}
	if err != nil {
		return nil, err
	}
	return proto.Marshal(durationpb.New(c.store.ChargeCall(gateway)))
}

// serveFetch returns the copy of registry with those of all gateways.
func (c *unsignedCopies) serveFetch(_ context.Context, registry network.Identity, _ []byte) ([]byte, error) {
	stored := &peerpb.GenerationCopies{}
	data, err := c.runtime.Data.ReadFile(copiesFileName)
	if datadir.IsUnreadable(err) {
		return nil, errUnreadableCopies
	} else if err := errors.Join(err, proto.Unmarshal(data, stored)); err != nil && !datadir.IsLost(err) {
		return nil, err
	}
	getCopy := func(owner network.Identity) *peerpb.GenerationTable {
		table, encoded := &peerpb.GenerationTable{}, c.store.GetLocalValue(owner, copyName)
		if encoded == nil {
			encoded = stored.GetTables()[owner.String()]
		}
		_ = proto.Unmarshal(encoded, table) // A malformed copy is no reason to withhold the others.
		return table
	}
	answer, chain := getCopy(registry), c.follower.GetChain()
	for _, gateway := range c.follower.ListPeers(network.RoleGateway) {
		answer.GatewayCopies = append(answer.GatewayCopies, getCopy(gateway))
	}
	// A registry that is restored with its previous version must learn what upgraded gateways have confirmed.
	for _, market := range chain.GetLatestRoster().ListMarkets() {
		id := market.ComputeID(chain.ID)
		for _, value := range c.store.ListValues(quorum.Group(id), recordName) {
			if signed := (&record{}); proto.Unmarshal(value, signed) == nil {
				answer.GatewayCopies = append(answer.GatewayCopies, &peerpb.GenerationTable{Records: map[string]*record{id.String(): signed}})
			}
		}
	}
	return proto.Marshal(answer)
}
