package node

import (
	"google.golang.org/protobuf/proto"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// Broadcast encodes message once and queues it for each of peers, best effort.
func (r *Runtime) Broadcast(peers []network.Identity, kind transport.Kind, message proto.Message) {
	payload, err := proto.Marshal(message)
	if err != nil {
		r.Log.Error("message not sent", "kind", kind, "error", err)
		return
	}
	for _, peer := range peers {
		r.Mesh.Send(peer, kind, payload)
	}
}
