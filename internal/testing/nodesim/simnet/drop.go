package simnet

import "net"

// DropConnections makes each present connection of the host for which isDropped returns true lose all further
// segments in both directions, as a firewall does that has forgotten it. It returns their number. New connections work.
func (h *Host) DropConnections(isDropped func(peer *Host, isDialed bool) bool) (count int) {
	h.network.mutex.Lock()
	defer h.network.mutex.Unlock()
	for _, socket := range h.conns {
		if socket.peer.host != h && !socket.isDropped && isDropped(socket.peer.host, socket.port >= firstEphemeralPort) {
			socket.isDropped, socket.peer.isDropped = true, true
			count++
		}
	}
	return count
}

// CountUnreadBytes returns how many of the bytes written to connection, a result of Dial, its peer has not read.
func CountUnreadBytes(connection net.Conn) int {
	socket := connection.(*conn)
	socket.host.network.mutex.Lock()
	defer socket.host.network.mutex.Unlock()
	return socket.unreadSize
}
