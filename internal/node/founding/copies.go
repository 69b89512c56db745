package founding

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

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
)

// ServeGenerationCopies makes a keyper store each registry node's last records of the gateways, and return them to
// that node. A registry that is restored together with the gateways then still knows that they are old.
// The caller must call runWriter, which keeps the copies of the nodes that listRegistries returns.
func ServeGenerationCopies(
	directory *datadir.Directory, mesh *transport.Mesh, listRegistries func() []network.Identity,
) (runWriter func(context.Context) error, err error) {
	data, err := directory.ReadFile(copiesFileName)
	stored := &peerpb.GenerationCopies{}
	if err == nil {
		err = proto.Unmarshal(data, stored)
	}
	if err != nil && !datadir.IsLost(err) {
		return nil, fmt.Errorf("load %s: %w", copiesFileName, err)
	}
	var copies sync.Map
	for registry, table := range stored.GetTables() {
		copies.Store(registry, table)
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
	mesh.HandleCall(transport.KindFetchGenerationCopy, func(_ context.Context, registry network.Identity, _ []byte) ([]byte, error) {
		return getCopy(registry), nil
	})
	return func(ctx context.Context) error {
		for ; ; wakeup.Sleep(ctx, copyWriteSpacing) {
			select {
			case <-ctx.Done():
				return nil
			case <-writeDue:
			}
			next := &peerpb.GenerationCopies{Tables: map[string][]byte{}}
			for _, registry := range listRegistries() {
				next.Tables[registry.String()] = getCopy(registry)
			}
			data, err := proto.Marshal(next)
			if err == nil {
				err = directory.WriteFile(copiesFileName, data)
			}
			if err != nil {
				return err
			}
		}
	}, nil
}
