// Package drandapi serves round keys in the format of drand's HTTP API, with one
// chain per epoch, so that existing timelock clients work unchanged.
//
// Invariants:
//   - A chain serves only the rounds that the schedule assigns to its epoch.
//   - "Too early" is answered only after a registry majority has said that the round is not due.
//   - Only answers that can never change are cacheable.
//
// The package starts no goroutine and stores no file.
package drandapi

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tuvalo-exchange/tuvalo/internal/node/registrysync"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// requestTimeout bounds the wait for a due round. drand's clients barely retry.
	requestTimeout = 10 * time.Second
	// earlyTolerance is how long before its trigger time a request is held and not
	// refused, so that a client with a slightly fast clock gets its round.
	earlyTolerance  = 250 * time.Millisecond
	maxOpenRequests = 4096

	cacheForever = "public, max-age=604800, immutable"
	cacheNever   = "no-store"
)

// Schedule is the part of registrysync.Follower that the API reads.
type Schedule interface {
	GetChain() *network.Chain
	GetEntryCount() uint64
	ReadEntries(first uint64) []*peerpb.ScheduleEntry
	FetchEntry(context.Context, network.Round) (*network.ScheduleEntry, error)
	SyncSchedule(context.Context) error
	Probe(context.Context) (network.Round, error)
}

// Releases is the part of releasedriver.Releaser that the API reads.
type Releases interface {
	GetReleasedThrough() network.Round
	WaitRelease(context.Context, network.Round) (network.Release, error)
}

// Config holds the gateway's components.
type Config struct {
	Self     network.Identity
	Schedule Schedule
	Releases Releases
	Now      func() time.Time
}

var (
	errBadRequest = errors.New("bad request")
	errNotFound   = errors.New("not found")
	errTooEarly   = errors.New("too early")
)

type server struct {
	Config
	genesis *network.Genesis
	index   *chainIndex
	slots   *semaphore.Weighted
}

// Register adds the routes under /drand to mux. The caller runs buildIndex, so that
// a request for an unknown or old chain does not have to search the schedule.
func Register(mux *http.ServeMux, config Config) (buildIndex func(context.Context) error) {
	genesis := config.Schedule.GetChain().Genesis
	s := &server{Config: config, genesis: genesis, index: newChainIndex(genesis, config.Schedule), slots: semaphore.NewWeighted(maxOpenRequests)}
	// ServeMux refuses /rounds/{round}/chain beside /{hash}/public/{round}, since one path matches both.
	chains := http.NewServeMux()
	mux.Handle("GET /drand/rounds/{round}/chain", s.newHandler(cacheNever, s.getRoundChain))
	mux.Handle("GET /drand/", chains)
	chains.Handle("/drand/chains", s.newHandler(cacheNever, func(request *http.Request) (any, error) { return s.index.listNewest(request.Context()) }))
	chains.Handle("/drand/{hash}/info", s.newHandler(cacheForever, s.getInfo))
	chains.Handle("/drand/{hash}/public/latest", s.newHandler(cacheNever, s.getLatestBeacon))
	chains.Handle("/drand/{hash}/public/{round}", s.newHandler(cacheForever, s.getBeacon))
	chains.Handle("/drand/", s.newHandler(cacheNever, func(*http.Request) (any, error) {
		return nil, fmt.Errorf("%w: each epoch is its own chain; GET /drand/rounds/{round}/chain returns the URL of a round's chain", errNotFound)
	}))
	return s.index.indexAll
}

// RegisterRefusal answers every route with the reason why the API is not served.
func RegisterRefusal(mux *http.ServeMux) {
	mux.HandleFunc("GET /drand/", func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Access-Control-Allow-Origin", "*")
		http.Error(writer, "this gateway does not serve drand's API: serve_drand is not set under [gateway]", http.StatusNotFound)
	})
}

func (s *server) newHandler(cacheControl string, answer func(*http.Request) (any, error)) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		header := writer.Header()
		header.Set("Access-Control-Allow-Origin", "*") // Also without an Origin header, since a shared cache may keep the answer.
		header.Set("Cache-Control", cacheNever)
		if err := checkGenesis(s.genesis); err != nil {
			http.Error(writer, err.Error(), http.StatusNotImplemented)
			return
		}
		if !s.slots.TryAcquire(1) {
			http.Error(writer, fmt.Sprintf("%d requests are open, which is the limit", maxOpenRequests), http.StatusServiceUnavailable)
			return
		}
		defer s.slots.Release(1)
		ctx, cancel := context.WithTimeout(request.Context(), requestTimeout)
		defer cancel()
		value, err := answer(request.WithContext(ctx))
		if err != nil {
			http.Error(writer, err.Error(), getStatusCode(err))
			return
		}
		header.Set("Cache-Control", cacheControl)
		header.Set("Content-Type", "application/json")
		_ = json.NewEncoder(writer).Encode(value) // The caller may be gone.
	}
}

func getStatusCode(err error) int {
	switch {
	case errors.Is(err, errBadRequest):
		return http.StatusBadRequest
	case errors.Is(err, errTooEarly):
		return http.StatusTooEarly
	case errors.Is(err, errNotFound), errors.Is(err, errUnknownChain), errors.Is(err, registrysync.ErrBeforeSchedule):
		return http.StatusNotFound
	}
	return http.StatusServiceUnavailable
}

func (s *server) parseRound(request *http.Request) (network.Round, error) {
	number, err := strconv.ParseUint(request.PathValue("round"), 10, 64)
	if err != nil || s.genesis.CheckRound(network.Round(number)) != nil {
		return 0, fmt.Errorf("%w: round is %.32q, expected an integer from 1 to %d", errBadRequest, request.PathValue("round"), s.genesis.GetMaxRound())
	}
	return network.Round(number), nil
}

func parseHash(request *http.Request) (hash network.Hash, err error) {
	if err := network.DecodeHex("chain hash", hash[:], []byte(request.PathValue("hash"))); err != nil {
		return hash, fmt.Errorf("%w: %w", errBadRequest, err)
	}
	return hash, nil
}

// fetchChain returns the chain of round. It catches up with the registry before it reports registrysync.ErrBeyondSchedule.
func (s *server) fetchChain(ctx context.Context, round network.Round) (chainInfo, error) {
	entry, err := s.Schedule.FetchEntry(ctx, round)
	if errors.Is(err, registrysync.ErrBeyondSchedule) {
		if err = s.Schedule.SyncSchedule(ctx); err == nil {
			entry, err = s.Schedule.FetchEntry(ctx, round)
		}
	}
	if err != nil {
		return chainInfo{}, err
	}
	return newChainInfo(s.genesis, entry.Epoch.Record.PublicKey, entry.Epoch.Hash), nil
}

// findLastRound catches up with the registry before it reports errUnknownChain, because another gateway may have named the chain.
func (s *server) findLastRound(ctx context.Context, hash network.Hash) (network.Round, error) {
	lastRound, err := s.index.findLastRound(ctx, hash)
	if !errors.Is(err, errUnknownChain) {
		return lastRound, err
	}
	if err := s.Schedule.SyncSchedule(ctx); err != nil {
		return 0, err
	}
	return s.index.findLastRound(ctx, hash)
}

func (s *server) getRoundChain(request *http.Request) (any, error) {
	round, err := s.parseRound(request)
	if err != nil {
		return nil, err
	}
	info, err := s.fetchChain(request.Context(), round)
	if errors.Is(err, registrysync.ErrBeyondSchedule) {
		err = fmt.Errorf("%w: %w", errNotFound, err)
	}
	if err != nil {
		return nil, err
	}
	chain := s.Schedule.GetChain()
	member, isMember := chain.FindMember(chain.GetLatestRoster(), network.RoleGateway, s.Self)
	if !isMember {
		return nil, errors.New("this gateway is not in the latest roster")
	}
	return struct {
		chainInfo
		URL string `json:"url"`
	}{info, strings.TrimRight(member.URL, "/") + "/drand/" + info.Hash.String()}, nil
}

func (s *server) getInfo(request *http.Request) (any, error) {
	hash, err := parseHash(request)
	if err != nil {
		return nil, err
	}
	lastRound, err := s.findLastRound(request.Context(), hash)
	if err != nil {
		return nil, err
	}
	return s.fetchChain(request.Context(), lastRound)
}

func (s *server) getLatestBeacon(request *http.Request) (any, error) {
	ctx := request.Context()
	hash, err := parseHash(request)
	if err != nil {
		return nil, err
	}
	// The released round is read first, so that the index holds every entry up to it.
	released := s.Releases.GetReleasedThrough()
	lastRound, err := s.findLastRound(ctx, hash)
	if err != nil {
		return nil, err
	}
	round := min(released, lastRound)
	if isInChain, err := s.containsRound(ctx, hash, round); err != nil {
		return nil, err
	} else if isInChain {
		return s.waitBeacon(ctx, round)
	}
	// Either the chain has not started, or this gateway lags.
	due, err := s.Schedule.Probe(ctx)
	if err != nil {
		return nil, err
	}
	round = min(due, lastRound)
	if isInChain, err := s.containsRound(ctx, hash, round); err != nil {
		return nil, err
	} else if !isInChain {
		return nil, fmt.Errorf("%w: no round of chain %s is due", errTooEarly, hash)
	}
	return s.waitBeacon(ctx, round)
}

func (s *server) containsRound(ctx context.Context, hash network.Hash, round network.Round) (bool, error) {
	info, err := s.fetchChain(ctx, round)
	if errors.Is(err, registrysync.ErrBeforeSchedule) {
		return false, nil
	}
	return info.Hash == hash, err
}

func (s *server) getBeacon(request *http.Request) (any, error) {
	ctx := request.Context()
	hash, hashError := parseHash(request)
	round, roundError := s.parseRound(request)
	if err := errors.Join(hashError, roundError); err != nil {
		return nil, err
	}
	info, chainErr := s.fetchChain(ctx, round)
	if chainErr == nil && info.Hash != hash {
		return nil, fmt.Errorf("%w: round %d belongs to chain %s, not %s", errNotFound, round, info.Hash, hash)
	}
	// The local clock only chooses between waiting and asking the registry.
	if triggerTime := s.genesis.GetTriggerTime(round); round > s.Releases.GetReleasedThrough() && triggerTime.Sub(s.Now()) > earlyTolerance {
		if due, err := s.Schedule.Probe(ctx); err != nil {
			return nil, err
		} else if round > due {
			return nil, fmt.Errorf("%w: round %d is due at %s", errTooEarly, round, triggerTime.Format(time.RFC3339))
		}
	}
	if chainErr != nil {
		return nil, chainErr
	}
	return s.waitBeacon(ctx, round)
}

func (s *server) waitBeacon(ctx context.Context, round network.Round) (beacon, error) {
	release, err := s.Releases.WaitRelease(ctx, round)
	return beacon{Round: round, Randomness: sha256.Sum256(release.Key[:]), Signature: release.Key}, err
}
