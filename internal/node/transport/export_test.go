package transport

import (
	"net"

	"github.com/tuvalo-exchange/tuvalo/network"
)

// Kinds that exist only in tests.
const (
	KindTestLive Kind = 250 + iota
	KindTestBulk
	KindTestRegistryOnly
)

func init() {
	kindSpecs[KindTestLive] = kindSpec{"test live", Live, anyRole, 1024, WireLevel}
	kindSpecs[KindTestBulk] = kindSpec{"test bulk", Bulk, anyRole, MaxMessageSize, WireLevel}
	kindSpecs[KindTestRegistryOnly] = kindSpec{"test registry only", Live, registries, 1024, WireLevel}
}

// Ping sends a ping on conn and waits for the answer.
func Ping(conn net.Conn) error {
	framed := newFramedConnection(conn, conn, Live)
	err := framed.send([]frame{{frameType: framePing}})
	if err == nil {
		_, err = framed.receive(admitControl)
	}
	return err
}

// OverrideWireLevel treats a connected peer as if the handshake had agreed on level.
func (m *Mesh) OverrideWireLevel(peer network.Identity, level int) { m.getSession(peer).level = level }

// SendUnchecked queues a message of any kind on the live lane.
func (m *Mesh) SendUnchecked(to network.Identity, kind Kind, payload []byte) bool {
	return m.getSession(to).links[Live].queue.push(frame{frameType: frameMessage, kind: kind, payload: payload})
}
