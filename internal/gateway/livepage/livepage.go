// Package livepage serves a gateway's status page and the JSON that the page polls.
//
// Invariants:
//   - It reads only what the public API serves, so it cannot show a bid.
//   - It builds at most one snapshot per snapshotLifetime, whatever the number of
//     viewers, and none while there is no viewer. It keeps no state per viewer.
//   - The page loads nothing from another origin and treats all data as text.
package livepage

import (
	"embed"
	"encoding/json"
	"net/http"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

const (
	snapshotLifetime = 200 * time.Millisecond
	securityPolicy   = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
		"base-uri 'none'; form-action 'self'; frame-ancestors 'none'; require-trusted-types-for 'script'"
)

//go:embed assets
var assets embed.FS

type server struct {
	Config
	startedAt time.Time
	lookups   *rate.Limiter

	mutex        sync.Mutex
	builtAt      time.Time
	encoded      []byte
	hasBeenReady bool
}

// Register adds the page at / and its resources under /live to mux.
func Register(mux *http.ServeMux, config Config) {
	handle := func(pattern string, handler http.HandlerFunc) {
		mux.HandleFunc(pattern, func(writer http.ResponseWriter, request *http.Request) {
			header := writer.Header()
			header.Set("Content-Security-Policy", securityPolicy)
			header.Set("X-Content-Type-Options", "nosniff")
			header.Set("Cache-Control", "no-cache")
			handler(writer, request)
		})
	}
	for _, name := range []string{"page.html", "page.js", "lookup.js", "request.js", "text.js", "page.css", "icon.svg"} {
		pattern := "/live/" + name
		if name == "page.html" {
			pattern = "/{$}"
		}
		handle("GET "+pattern, func(writer http.ResponseWriter, request *http.Request) {
			http.ServeFileFS(writer, request, assets, "assets/"+name)
		})
	}
	s := &server{Config: config, startedAt: time.Now(), lookups: rate.NewLimiter(maxLookupsPerSecond, maxLookupsPerSecond)}
	handle("GET /live/state.json", s.serveSnapshot)
	handle("GET /live/rounds/{round}", s.serveLookup(s.describeRound))
	handle("GET /live/rounds/{round}/proof.json", s.serveLookup(s.exportProof))
	handle("GET /live/auction", s.serveLookup(s.lookUpAuction))
	handle("POST /live/receipt", s.serveLookup(s.checkReceipts))
}

func (s *server) serveSnapshot(writer http.ResponseWriter, _ *http.Request) {
	encoded, err := s.getEncodedSnapshot()
	if err != nil {
		http.Error(writer, err.Error(), http.StatusInternalServerError)
		return
	}
	writeJSON(writer, encoded)
}

func writeJSON(writer http.ResponseWriter, encoded []byte) {
	writer.Header().Set("Content-Type", "application/json")
	_, _ = writer.Write(encoded) // The viewer may be gone.
}

func (s *server) getEncodedSnapshot() ([]byte, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if time.Since(s.builtAt) >= snapshotLifetime {
		encoded, err := json.Marshal(s.buildSnapshot())
		if err != nil {
			return nil, err
		}
		s.encoded, s.builtAt = encoded, time.Now()
	}
	return s.encoded, nil
}
