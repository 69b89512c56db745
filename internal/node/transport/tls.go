package transport

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"time"

	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// dialTimeout allows one retransmitted SYN. Longer waits only add TCP's back-off.
	dialTimeout      = 1500 * time.Millisecond
	handshakeTimeout = 10 * time.Second
)

// createCertificate wraps the identity key in a self-signed certificate. Peers
// check only the key, so a wrong clock cannot break authentication.
func createCertificate(key ed25519.PrivateKey) (tls.Certificate, error) {
	template := &x509.Certificate{NotBefore: time.Unix(0, 0), NotAfter: time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC)}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return tls.Certificate{}, fmt.Errorf("create peer certificate: %w", err)
	}
	return tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: key}, nil
}

// createTLSConfig returns a client and server configuration that accepts the
// identities for which isExpected holds.
func (m *Mesh) createTLSConfig(isExpected func(network.Identity) bool) *tls.Config {
	return &tls.Config{
		MinVersion:             tls.VersionTLS13,
		Certificates:           []tls.Certificate{m.certificate},
		ClientAuth:             tls.RequireAnyClientCert,
		SessionTicketsDisabled: true,
		// An anonymous client would choose P-521, which holds the handshake turn far longer.
		CurvePreferences: []tls.CurveID{tls.X25519MLKEM768, tls.X25519, tls.CurveP256},
		// VerifyConnection pins the key in place of a certificate authority.
		InsecureSkipVerify: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			identity, err := getRemoteIdentity(&state)
			if err == nil && !isExpected(identity) {
				err = fmt.Errorf("identity %s is not the expected roster member", identity)
			}
			return err
		},
	}
}

func getRemoteIdentity(state *tls.ConnectionState) (network.Identity, error) {
	if len(state.PeerCertificates) == 1 {
		if key, ok := state.PeerCertificates[0].PublicKey.(ed25519.PublicKey); ok {
			return network.Identity(key), nil
		}
	}
	return network.Identity{}, errors.New("peer did not present exactly one Ed25519 certificate")
}
