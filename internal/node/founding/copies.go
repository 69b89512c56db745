package founding

import (
	"context"
	"slices"
	"sync"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// ServeGenerationCopies makes a keyper remember each registry node's last records of the gateways, and return them to
// that node. A registry that is restored together with the gateways then still knows that they are old. Memory
// suffices, because the copy is renewed every few seconds and few keypers restart just when both groups do.
func ServeGenerationCopies(mesh *transport.Mesh) {
	var copies sync.Map
	mesh.Handle(transport.KindGenerationCopy, func(registry network.Identity, payload []byte) {
		copies.Store(registry, slices.Clone(payload))
	})
	mesh.HandleCall(transport.KindFetchGenerationCopy, func(_ context.Context, registry network.Identity, _ []byte) ([]byte, error) {
		stored, _ := copies.Load(registry)
		payload, _ := stored.([]byte)
		return payload, nil
	})
}
