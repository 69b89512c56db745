package node

import (
	"context"
	"crypto/tls"
	"fmt"
	"os"
	"os/signal"
	"sync/atomic"
	"syscall"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// newTLSConfig serves the configured certificate, and reads its files again on each SIGHUP.
func (r *Runtime) newTLSConfig() (*tls.Config, error) {
	var current atomic.Pointer[tls.Certificate]
	loadCertificate := func() error {
		certificate, err := tls.LoadX509KeyPair(r.Config.TLSCertificateFile, r.Config.TLSKeyFile)
		if err != nil {
			return fmt.Errorf("load tls_certificate_file %s and tls_key_file %s: %w",
				r.Config.TLSCertificateFile, r.Config.TLSKeyFile, err)
		}
		current.Store(&certificate)
		return nil
	}
	// Subscribe first, so that a renewal during the start is not missed.
	hangups := make(chan os.Signal, 1)
	signal.Notify(hangups, syscall.SIGHUP)
	r.OnClose(func() error { signal.Stop(hangups); return nil })
	if err := loadCertificate(); err != nil {
		return nil, err
	}
	r.Go("certificate reload", func(ctx context.Context) error {
		for {
			select {
			case <-ctx.Done():
				return nil
			case <-hangups:
			}
			if err := loadCertificate(); err != nil {
				r.Log.Error("the previous certificate stays in use", "error", err)
			} else {
				r.Log.Info("certificate reloaded", "expires_at", current.Load().Leaf.NotAfter)
			}
		}
	})
	promauto.With(r.Metrics).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tuvalo_tls_certificate_expiry_timestamp_seconds", Help: "Unix time at which the loaded certificate expires.",
	}, func() float64 { return float64(current.Load().Leaf.NotAfter.Unix()) })
	return &tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return current.Load(), nil }}, nil
}
