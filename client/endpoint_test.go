package client_test

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"log"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
)

// cancelOnLog cancels a context once a server has logged three errors.
type cancelOnLog struct {
	count  atomic.Int32
	cancel context.CancelFunc
}

func (c *cancelOnLog) Write(line []byte) (int, error) {
	if c.count.Add(1) >= 3 {
		c.cancel()
	}
	return len(line), nil
}

func TestPinnedNodeNeedsATrustedCertificate(t *testing.T) {
	m := startMockNetwork(t, nil, 0)
	untrustedContext, cancel := context.WithCancel(devnettest.NewContext(t))
	defer cancel()
	var requestCount atomic.Int32
	handler := m.newHandler(m.Keypers[0].Member.Identity, 0)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		requestCount.Add(1)
		handler.ServeHTTP(writer, request)
	}))
	server.EnableHTTP2, server.Config.ErrorLog = true, log.New(&cancelOnLog{cancel: cancel}, "", 0)
	server.StartTLS()
	defer server.Close()

	untrusting := check(client.New(m.Genesis, client.Options{ReleaseURL: server.URL}))
	defer untrusting.Close()
	_, err := untrusting.GetRelease(untrustedContext, 2)
	if _, unverified := errors.AsType[*tls.CertificateVerificationError](err); !unverified || requestCount.Load() != 0 {
		t.Fatalf("error is %v after %d requests, expected a certificate error and none", err, requestCount.Load())
	}

	roots := x509.NewCertPool()
	roots.AddCert(server.Certificate())
	trusting := check(client.New(m.Genesis, client.Options{ReleaseURL: server.URL, TLS: &tls.Config{RootCAs: roots}}))
	defer trusting.Close()
	release, err := trusting.GetRelease(devnettest.NewContext(t), 2)
	if err != nil || release != m.ComputeRelease(2) || requestCount.Load() == 0 {
		t.Fatalf("GetRelease returned %+v, %v after %d requests to the pinned node", release, err, requestCount.Load())
	}
}
