package node

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net/url"
	"os"
	"os/signal"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
)

// certificateStore holds the public listener's certificate.
type certificateStore struct {
	runtime         *Runtime
	current         atomic.Pointer[tls.Certificate]
	hasReloadFailed atomic.Bool
}

// newTLSConfig serves the configured certificate, and reads its files again on each SIGHUP.
// A node starts with an expired certificate, but is not ready: its peers need it, and do not use the certificate.
func (r *Runtime) newTLSConfig() (*tls.Config, error) {
	store := &certificateStore{runtime: r}
	// Subscribe first, so that a renewal during the start is not missed.
	hangups := make(chan os.Signal, 1)
	signal.Notify(hangups, syscall.SIGHUP)
	r.OnClose(func() error { signal.Stop(hangups); return nil })
	if err := store.loadCertificate(); err != nil {
		return nil, err
	}
	if err := checkValidity(store.current.Load().Leaf, r.Env.Now()); err != nil {
		r.Log.Error("clients will refuse the TLS certificate", "error", err)
	}
	r.Go("certificate reload", func(ctx context.Context) error { return store.runReloads(ctx, hangups) })
	r.OnStatus(store.fillStatus)
	promauto.With(r.Metrics).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tuvalo_tls_certificate_expiry_timestamp_seconds", Help: "Unix time at which the loaded certificate expires.",
	}, func() float64 { return float64(store.current.Load().Leaf.NotAfter.Unix()) })
	return &tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return store.current.Load(), nil }}, nil
}

func (s *certificateStore) runReloads(ctx context.Context, hangups <-chan os.Signal) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-hangups:
		}
		if err := s.loadCertificate(); err != nil {
			s.hasReloadFailed.Store(true)
			s.runtime.Log.Error("the previous certificate stays in use", "error", err)
		} else {
			s.hasReloadFailed.Store(false)
			s.runtime.Log.Info("certificate reloaded", "expires_at", s.current.Load().Leaf.NotAfter)
		}
	}
}

func (s *certificateStore) loadCertificate() error {
	config := &s.runtime.Config
	certificate, err := tls.LoadX509KeyPair(config.TLSCertificateFile, config.TLSKeyFile)
	if current := s.current.Load(); err == nil && current != nil {
		err = cmp.Or(checkRenewal(current.Leaf, certificate.Leaf, s.getPublicHost(), s.runtime.Env.Now()),
			checkChainFile(config.TLSCertificateFile, len(certificate.Certificate)))
	}
	if err != nil {
		return fmt.Errorf("load tls_certificate_file %s and tls_key_file %s: %w", config.TLSCertificateFile, config.TLSKeyFile, err)
	}
	s.current.Store(&certificate)
	return nil
}

// getPublicHost returns the host of the node's URL, or "" while no roster lists the node.
func (s *certificateStore) getPublicHost() string {
	if member := s.runtime.status.member.Load(); member != nil {
		if parsed, err := url.Parse(member.URL); err == nil {
			return parsed.Hostname()
		}
	}
	return ""
}

func (s *certificateStore) fillStatus(status *tuvalov1.NodeStatus) {
	if err := checkValidity(s.current.Load().Leaf, s.runtime.Env.Now()); err != nil {
		status.Problems = append(status.Problems, err.Error())
	}
	// The status is public, so the files' paths stay in the log.
	if s.hasReloadFailed.Load() {
		status.Warnings = append(status.Warnings, "the new TLS certificate was refused, and the log says why")
	}
}

// checkRenewal refuses a certificate that fails a check which the current one passes. A check that both fail
// is no reason to keep the current one: the clock may be wrong, or a proxy may serve the public host.
func checkRenewal(current, renewed *x509.Certificate, host string, now time.Time) error {
	if err := checkValidity(renewed, now); err != nil && checkValidity(current, now) == nil {
		return err
	}
	if err := renewed.VerifyHostname(host); err != nil && current.VerifyHostname(host) == nil {
		return err
	}
	if !allowsServerAuth(renewed) && allowsServerAuth(current) {
		return errors.New("the certificate's extended key usage lacks serverAuth")
	}
	return nil
}

func allowsServerAuth(certificate *x509.Certificate) bool {
	usages := certificate.ExtKeyUsage
	return len(usages)+len(certificate.UnknownExtKeyUsage) == 0 ||
		slices.Contains(usages, x509.ExtKeyUsageServerAuth) || slices.Contains(usages, x509.ExtKeyUsageAny)
}

// checkChainFile refuses a file with a truncated or damaged certificate, which tls.LoadX509KeyPair skips silently.
func checkChainFile(path string, loadedCount int) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if count := bytes.Count(data, []byte("-----BEGIN CERTIFICATE-----")); count != loadedCount {
		return fmt.Errorf("the file starts %d certificates, but only %d are complete", count, loadedCount)
	}
	return nil
}

func checkValidity(certificate *x509.Certificate, now time.Time) error {
	formatTime := func(instant time.Time) string { return instant.UTC().Format(time.RFC3339) }
	switch {
	case now.After(certificate.NotAfter):
		return fmt.Errorf("the TLS certificate expired at %s by this node's clock", formatTime(certificate.NotAfter))
	case now.Before(certificate.NotBefore):
		return fmt.Errorf("the TLS certificate is not valid until %s by this node's clock", formatTime(certificate.NotBefore))
	}
	return nil
}
