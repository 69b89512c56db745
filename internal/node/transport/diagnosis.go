package transport

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// DuplicateCheckInterval is how often a node should call CheckDuplicate.
	DuplicateCheckInterval = 5 * time.Second
	// symptomWindow outlasts two such intervals, so a lasting fault is reported without a gap.
	symptomWindow = 3 * DuplicateCheckInterval
	// A peer behind a failing link replaces its open connection at most once per silenceTimeout,
	// which is 5 times in a window. Two processes do so at least twice per maxRedialDelay.
	minReplacementCount = 8
	// A peer that restarts is heard during one or two failed dials at most.
	minOneWayCount = 4
)

// ErrDuplicate stops the dials of a process whose keys are in use at its roster address.
var ErrDuplicate = errors.New("another process with this node's keys answers at its peer address")

// symptom counts the recent occurrences of one sign of a fault. It is safe for concurrent use.
type symptom struct {
	mutex sync.Mutex
	times []time.Time
	// detail describes the last occurrence.
	detail string
}

func (s *symptom) record(detail string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.times, s.detail = append(s.times[max(0, len(s.times)-minReplacementCount):], time.Now()), detail
}

func (s *symptom) reset() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.times = nil
}

// findRecent reports whether the symptom has occurred count times within symptomWindow.
func (s *symptom) findRecent(count int) (detail string, found bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.detail, len(s.times) >= count && time.Since(s.times[len(s.times)-count]) < symptomWindow
}

// peerSymptoms are the signs that a peer is set up wrongly.
type peerSymptoms struct {
	// replacement is a new live connection from the peer while its last one is open.
	replacement symptom
	// oneWay is a failed dial of a peer whose own frames arrive. A successful dial resets it, so restarts do not add up.
	oneWay symptom
	// duplicate is a connection from another process with this node's own identity.
	duplicate symptom
	// unresolved is a dial that got no IP address for the peer.
	unresolved symptom
	// outdated is a handshake below minWireLevel.
	outdated symptom
	// certificate is that of the peer's last connection to this node.
	certificate atomic.Pointer[[]byte]
}

// recordProcess resets oneWay if the peer has restarted, because the failed dials then concerned a process that was stopping or gone.
func (s *peerSymptoms) recordProcess(certificate []byte) {
	if previous := s.certificate.Swap(&certificate); previous == nil || !bytes.Equal(*previous, certificate) {
		s.oneWay.reset()
	}
}

// isOwnCertificate tells this process from another with the same key, because each draws a random serial number.
func (m *Mesh) isOwnCertificate(state *tls.ConnectionState) bool {
	return bytes.Equal(state.PeerCertificates[0].Raw, m.certificate.Certificate[0])
}

// CheckDuplicate dials the node's own peer address. While another process proves there that it has
// this node's key, this one dials and accepts no peer: the two would keep replacing each other's connections.
func (m *Mesh) CheckDuplicate(ctx context.Context) {
	isDuplicate := m.findDuplicate(ctx)
	if m.isDuplicate.Store(isDuplicate); !isDuplicate {
		return
	}
	for _, p := range *m.peers.Load() {
		if p.Identity == m.self {
			continue
		}
		if current := p.session.Load(); current != nil {
			current.cancel()
		}
		p.closeLiveInbound()
	}
}

func (m *Mesh) findDuplicate(ctx context.Context) bool {
	address := *m.ownAddress.Load()
	if address == "" {
		return false
	}
	// A failure says nothing: many networks do not route a host's public address back to it.
	state, err := m.probeAddress(ctx, m.self, address)
	return err == nil && !m.isOwnCertificate(state)
}

// probeAddress completes a handshake with the holder of expected's key at address. It names no lane, so it replaces no connection.
func (m *Mesh) probeAddress(ctx context.Context, expected network.Identity, address string) (*tls.ConnectionState, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	socket, err := m.config.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	defer socket.Close()
	config := m.createTLSConfig(func(identity network.Identity) bool { return identity == expected })
	config.CurvePreferences = []tls.CurveID{tls.CurveP256}
	stream, err := m.runHandshake(ctx, socket, tls.Client, config)
	return new(stream.ConnectionState()), err
}

// IsDuplicate returns the result of the last CheckDuplicate.
func (m *Mesh) IsDuplicate() bool { return m.isDuplicate.Load() }

// ListWarnings describes the peers, this node included, whose connections show a wrong set-up.
func (m *Mesh) ListWarnings() (warnings []string) {
	for _, p := range *m.peers.Load() {
		if host, found := p.symptoms.duplicate.findRecent(1); found {
			warnings = append(warnings, fmt.Sprintf("a second process, at %s, runs with this node's keys; stop it", host))
		}
		if cause, found := p.symptoms.outdated.findRecent(1); found {
			warnings = append(warnings, fmt.Sprintf("%s is not connected: %s; upgrade it", p.Name, cause))
		}
		if cause, found := p.symptoms.unresolved.findRecent(minOneWayCount); found {
			warnings = append(warnings, fmt.Sprintf("the peer address of %s does not resolve: %s", p.Name, cause))
		}
		if _, found := p.symptoms.replacement.findRecent(minReplacementCount); found {
			warnings = append(
				warnings,
				fmt.Sprintf("%s keeps replacing its own connection; two processes probably run with its keys", p.Name),
			)
		}
		if cause, found := p.symptoms.oneWay.findRecent(minOneWayCount); found && p.session.Load() == nil {
			warnings = append(
				warnings,
				fmt.Sprintf("%s is running, but cannot be dialled at its peer address %s: %s", p.Name, (*p.addresses.Load())[0], cause),
			)
		}
	}
	slices.Sort(warnings)
	return warnings
}
