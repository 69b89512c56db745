// Package pinnedtls configures TLS 1.3 in which each side proves that it holds an
// Ed25519 identity that the other knows in advance. No certificate authority takes part.
package pinnedtls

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

// CreateCertificate wraps the identity key in a self-signed certificate. Peers
// check only the key, so a wrong clock cannot break authentication.
// The peer can read attachments in the subject's OrganizationalUnit.
func CreateCertificate(key ed25519.PrivateKey, attachments ...string) (tls.Certificate, error) {
	template := &x509.Certificate{NotBefore: time.Unix(0, 0), NotAfter: time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC)}
	template.Subject.OrganizationalUnit = attachments
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return tls.Certificate{}, fmt.Errorf("create peer certificate: %w", err)
	}
	return tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: key}, nil
}

// CreateConfig returns a client and server configuration that accepts the
// identities for which isExpected holds. peerName describes them in an error.
func CreateConfig(certificate tls.Certificate, peerName string, isExpected func(network.Identity) bool) *tls.Config {
	return &tls.Config{
		MinVersion:             tls.VersionTLS13,
		Certificates:           []tls.Certificate{certificate},
		ClientAuth:             tls.RequireAnyClientCert,
		SessionTicketsDisabled: true,
		// An anonymous client would choose P-521, which holds the handshake turn far longer.
		CurvePreferences: []tls.CurveID{tls.X25519MLKEM768, tls.X25519, tls.CurveP256},
		// VerifyConnection pins the key in place of a certificate authority.
		InsecureSkipVerify: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			identity, err := GetRemoteIdentity(&state)
			if err == nil && !isExpected(identity) {
				err = fmt.Errorf("identity %s is not %s", identity, peerName)
			}
			return err
		},
	}
}

// GetRemoteIdentity returns the key that the peer has proved to hold.
func GetRemoteIdentity(state *tls.ConnectionState) (network.Identity, error) {
	if len(state.PeerCertificates) == 1 {
		if key, ok := state.PeerCertificates[0].PublicKey.(ed25519.PublicKey); ok {
			return network.Identity(key), nil
		}
	}
	return network.Identity{}, errors.New("peer did not present exactly one Ed25519 certificate")
}
