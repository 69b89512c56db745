package node

import (
	"crypto/x509"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRenewalMustNotBeWorseThanTheCurrentCertificate(t *testing.T) {
	now := time.Now()
	createCertificate := func(host string, start time.Duration) *x509.Certificate {
		return &x509.Certificate{DNSNames: []string{host}, NotBefore: now.Add(start), NotAfter: now.Add(start + time.Hour)}
	}
	valid := createCertificate("node.example", -time.Minute)
	for cause, unusable := range map[string]*x509.Certificate{
		"expired at":       createCertificate("node.example", -2*time.Hour),
		"not valid until":  createCertificate("node.example", time.Minute),
		"not node.example": createCertificate("other.example", -time.Minute),
	} {
		require.ErrorContains(t, checkRenewal(valid, unusable, "node.example", now), cause)
		require.NoError(t, checkRenewal(unusable, valid, "node.example", now))
		require.NoError(t, checkRenewal(unusable, unusable, "node.example", now))
	}
}
