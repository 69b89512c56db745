package witness

import (
	"context"
	"errors"

	"google.golang.org/protobuf/proto"

	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/node/founding"
	"github.com/tuvalo-exchange/tuvalo/internal/node/registrysync"
	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/quorum"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// Nodes of data format 4 have left unsigned copies of their records with the keypers. Until the gateways have written a signed record,
// only those show a restore of both groups. This file serves them, and unsigned_read.go reads them. Nothing writes them.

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
}

// ServeUnsignedCopies may be called only during a keyper's setup.
func ServeUnsignedCopies(runtime *node.Runtime, follower *registrysync.Follower, store *quorum.Store) {
	c := &unsignedCopies{runtime: runtime, follower: follower, store: store}
	// No peer can repair the file, and a damaged one already reads as empty. A read error may pass, so that file stays.
	if _, err := runtime.Data.ReadFile(copiesFileName); errors.Is(err, datadir.ErrCorrupt) && !datadir.IsUnreadable(err) {
		runtime.Log.Warn("deleting a damaged file of an earlier version", "error", errors.Join(err, runtime.Data.RemoveFile(copiesFileName)))
	}
	runtime.Mesh.HandleCall(transport.KindFetchGenerationCopy, c.serveFetch)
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
	answer := getCopy(registry)
	for _, gateway := range c.follower.ListPeers(network.RoleGateway) {
		answer.GatewayCopies = append(answer.GatewayCopies, getCopy(gateway))
	}
	return proto.Marshal(answer)
}
