package node

import (
	"crypto/x509"
	"encoding/pem"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestChainFileWithATruncatedCertificateIsRefused(t *testing.T) {
	path, block := filepath.Join(t.TempDir(), "chain.pem"), pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: make([]byte, 300)})
	require.NoError(t, os.WriteFile(path, slices.Concat(block, block), 0o600))
	require.NoError(t, checkChainFile(path, 2))
	require.NoError(t, os.WriteFile(path, slices.Concat(block, block[:200]), 0o600))
	require.ErrorContains(t, checkChainFile(path, 1), "only 1 are complete")
}

func TestRenewalMustNotBeWorseThanTheCurrentCertificate(t *testing.T) {
	now := time.Now()
	createCertificate := func(host string, start time.Duration) *x509.Certificate {
		return &x509.Certificate{DNSNames: []string{host}, NotBefore: now.Add(start), NotAfter: now.Add(start + time.Hour)}
	}
	valid := createCertificate("node.example", -time.Minute)
	clientOnly := createCertificate("node.example", -time.Minute)
	clientOnly.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}
	for cause, unusable := range map[string]*x509.Certificate{
		"expired at":       createCertificate("node.example", -2*time.Hour),
		"not valid until":  createCertificate("node.example", time.Minute),
		"not node.example": createCertificate("other.example", -time.Minute),
		"serverAuth":       clientOnly,
	} {
		require.ErrorContains(t, checkRenewal(valid, unusable, "node.example", now), cause)
		require.NoError(t, checkRenewal(unusable, valid, "node.example", now))
		require.NoError(t, checkRenewal(unusable, unusable, "node.example", now))
	}
}
