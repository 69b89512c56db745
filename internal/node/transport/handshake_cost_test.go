package transport_test

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// Handshakes compute one at a time, so an anonymous socket must not choose an expensive one.
func TestHandshakeRefusesExpensiveInput(t *testing.T) {
	cluster := startCluster(t, network.RoleKeyper, network.RoleKeyper)
	// sendPing reports whether the first mesh accepts the second's key with these parameters.
	sendPing := func(curve tls.CurveID, paddingSize int) error {
		key := createKey(1)
		template := &x509.Certificate{SubjectKeyId: make([]byte, paddingSize)}
		certificate, err := x509.CreateCertificate(rand.Reader, template, template, key.Public().(ed25519.PublicKey), key)
		require.NoError(t, err)
		dialer := tls.Dialer{Config: &tls.Config{
			InsecureSkipVerify: true, CurvePreferences: []tls.CurveID{curve},
			Certificates: []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: key}},
			NextProtos:   []string{fmt.Sprintf("tuvalo/%d/%s/1", transport.WireLevel, network.Hash{})},
		}}
		conn, err := dialer.DialContext(t.Context(), "tcp", cluster.Peers[0].Address)
		if err != nil {
			return err
		}
		defer conn.Close()
		return transport.Ping(conn)
	}
	for curve, isAccepted := range map[tls.CurveID]bool{
		tls.X25519MLKEM768: true, tls.X25519: true, tls.CurveP256: true,
		tls.CurveP384: false, tls.CurveP521: false, tls.SecP384r1MLKEM1024: false,
	} {
		if err := sendPing(curve, 1); (err == nil) != isAccepted {
			t.Errorf("key exchange %s: error is %v, expected acceptance to be %t", curve, err, isAccepted)
		}
	}
	if err := sendPing(tls.X25519, 16<<10); err == nil {
		t.Error("a certificate of 16 KiB was accepted")
	}
}
