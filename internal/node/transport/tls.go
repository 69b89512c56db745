package transport

import (
	"crypto/tls"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/wire/pinnedtls"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// dialTimeout allows one retransmitted SYN. Longer waits only add TCP's back-off.
	// A DNS lookup may take longer, because package dialer keeps its result for the next dial.
	dialTimeout      = 1500 * time.Millisecond
	handshakeTimeout = 10 * time.Second
)

// createTLSConfig returns a client and server configuration that accepts the
// identities for which isExpected holds.
func (m *Mesh) createTLSConfig(isExpected func(network.Identity) bool) *tls.Config {
	return pinnedtls.CreateConfig(m.certificate, "the expected roster member", isExpected)
}
