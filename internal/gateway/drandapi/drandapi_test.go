package drandapi

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/node/registrysync"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/networktest"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// testGateway has a schedule in which entry i covers the rounds 10i + 10 to 10i + 19 and each epoch has two entries.
type testGateway struct {
	chain *network.Chain
	mux   *http.ServeMux
	// registryEntryCount and due are what the registry knows.
	entryCount, registryEntryCount, firstStoredEntry uint64
	due                                              network.Round
	clockOffset                                      time.Duration
	released                                         atomic.Uint64
	buildIndex                                       func(context.Context) error
	readCount                                        int
}

func newTestGateway(t testing.TB, options networktest.Options, entryCount uint64, released network.Round) *testGateway {
	fixture := networktest.New(t, options)
	g := &testGateway{chain: fixture.Chain, mux: http.NewServeMux(), entryCount: entryCount, registryEntryCount: entryCount, due: released}
	g.released.Store(uint64(released))
	g.buildIndex = Register(g.mux, Config{
		Self: fixture.Gateways[0].Member.Identity, Schedule: g, Releases: g,
		Now: func() time.Time { return fixture.Genesis.GetTriggerTime(g.due).Add(g.clockOffset) },
	})
	return g
}

func buildEntry(index uint64) *network.ScheduleEntry {
	epoch := &network.VerifiedEpoch{Hash: sha256.Sum256(binary.BigEndian.AppendUint64(nil, index/2))}
	copy(epoch.Record.PublicKey[8:], epoch.Hash[:])
	assignment := network.Assignment{Index: index, FirstRound: network.Round(10*index + 10), LastRound: network.Round(10*index + 19), EpochHash: epoch.Hash}
	return &network.ScheduleEntry{Assignment: network.SignedAssignment{Assignment: assignment}, Epoch: epoch}
}

func (g *testGateway) GetChain() *network.Chain                     { return g.chain }
func (g *testGateway) GetEntryCount() uint64                        { return g.entryCount }
func (g *testGateway) GetReleasedThrough() network.Round            { return network.Round(g.released.Load()) }
func (g *testGateway) Probe(context.Context) (network.Round, error) { return g.due, nil }

func (g *testGateway) SyncSchedule(context.Context) error {
	g.entryCount = g.registryEntryCount
	return nil
}

func (g *testGateway) ReadEntries(first uint64) (entries []*peerpb.ScheduleEntry) {
	for index := first; index >= g.firstStoredEntry && index < min(first+registrysync.BatchEntryCount, g.entryCount); index++ {
		entry := buildEntry(index)
		entries = append(entries, &peerpb.ScheduleEntry{Assignment: convert.EncodeAssignment(entry.Assignment), Epoch: convert.EncodeEpoch(entry.Epoch.EndorsedEpoch)})
	}
	g.readCount += len(entries)
	return entries
}

func (g *testGateway) FetchEntry(_ context.Context, round network.Round) (*network.ScheduleEntry, error) {
	switch {
	case round < 10:
		return nil, registrysync.ErrBeforeSchedule
	case uint64(round/10) > g.entryCount:
		return nil, registrysync.ErrBeyondSchedule
	}
	return buildEntry(uint64(round/10) - 1), nil
}

func (g *testGateway) WaitRelease(ctx context.Context, round network.Round) (network.Release, error) {
	for ; round > g.GetReleasedThrough(); time.Sleep(time.Millisecond) {
		if ctx.Err() != nil {
			return network.Release{}, ctx.Err()
		}
	}
	return network.Release{Round: round, Key: network.G2{byte(round)}}, nil
}

func (g *testGateway) sendRequest(path string) *httptest.ResponseRecorder {
	recorder := httptest.NewRecorder()
	g.mux.ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, "/drand/"+path, nil))
	return recorder
}

func (g *testGateway) computeHash(round network.Round) string {
	epoch := buildEntry(uint64(round/10) - 1).Epoch
	return newChainInfo(g.chain.Genesis, epoch.Record.PublicKey, epoch.Hash).Hash.String()
}

func (g *testGateway) requireAnswer(t *testing.T, path string, expectedCode int, expectedText string) *httptest.ResponseRecorder {
	t.Helper()
	answer := g.sendRequest(path)
	if answer.Code != expectedCode || !strings.Contains(answer.Body.String(), expectedText) {
		t.Fatalf("GET %s: %d %q, expected %d with %q", path, answer.Code, answer.Body, expectedCode, expectedText)
	}
	if header := answer.Header(); header.Get("Access-Control-Allow-Origin") != "*" ||
		((answer.Code != http.StatusOK || strings.HasSuffix(path, "latest")) && header.Get("Cache-Control") != "no-store") {
		t.Fatalf("GET %s: headers %v, expected any origin and no caching of an answer that can change", path, header)
	}
	return answer
}

func TestFormats(t *testing.T) {
	g := newTestGateway(t, networktest.Options{Period: 3 * time.Second}, 6, 35)
	epoch := buildEntry(0).Epoch
	preimage, _ := hex.DecodeString(fmt.Sprintf("%08x%016x%s%s%x", 3, 1767225600, epoch.Record.PublicKey, epoch.Hash, "tuvalo"))
	hash := network.Hash(sha256.Sum256(preimage)).String()
	info := fmt.Sprintf(`{"public_key":"%s","period":3,"genesis_time":1767225600,"hash":"%s","groupHash":"%s","schemeID":"pedersen-bls-unchained","metadata":{"beaconID":"tuvalo"}`,
		epoch.Record.PublicKey, hash, epoch.Hash)
	g.requireAnswer(t, strings.ToUpper(hash)+"/info", 200, info+"}")
	g.requireAnswer(t, "rounds/29/chain", 200, fmt.Sprintf(`%s,"url":"%s/drand/%s"}`, info, g.chain.Genesis.Roster.Gateways[0].URL, hash))
	key := network.G2{12}
	g.requireAnswer(t, hash+"/public/12", 200, fmt.Sprintf(`{"round":12,"randomness":"%x","signature":"%s"}`, sha256.Sum256(key[:]), key))
	g.requireAnswer(t, "chains", 200, fmt.Sprintf(`["%s","%s","%s"]`, hash, g.computeHash(30), g.computeHash(50)))
}

func TestChainsServeOnlyTheirRounds(t *testing.T) {
	g := newTestGateway(t, networktest.Options{}, 6, 35)
	past, current, future := g.computeHash(10), g.computeHash(30), g.computeHash(50)
	g.requireAnswer(t, past+"/public/latest", 200, `"round":29,`)
	g.requireAnswer(t, current+"/public/latest", 200, `"round":35,`)
	g.requireAnswer(t, future+"/public/latest", 425, "no round")
	g.requireAnswer(t, past+"/public/30", 404, "belongs to chain "+current)
	g.requireAnswer(t, past+"/public/36", 404, "belongs to chain "+current)
	g.requireAnswer(t, current+"/public/36", 425, "is due at 2026-01-01T00:00:35Z")
	for _, path := range []string{"", "info", "public/12", "public/latest", past + "/public/9", "rounds/9/chain", "rounds/70/chain", strings.Repeat("0", 64) + "/info"} {
		g.requireAnswer(t, path, 404, "")
	}
	for _, round := range []string{"0", "-1", "1e1", "9223372036854775808", "18446744073709551615", "18446744073709551628"} {
		g.requireAnswer(t, "rounds/"+round+"/chain", 400, "expected an integer")
		g.requireAnswer(t, past+"/public/"+round, 400, "expected an integer")
	}
	g.requireAnswer(t, "abc/info", 400, "chain hash has 3 hexadecimal digits")
}

func TestLaggingGatewayDeniesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newTestGateway(t, networktest.Options{}, 2, 29)
		g.requireAnswer(t, g.computeHash(10)+"/public/latest", 200, `"round":29,`)
		g.registryEntryCount, g.due, g.clockOffset = 4, 31, -time.Hour
		next := g.computeHash(30)
		g.requireAnswer(t, next+"/info", 200, next)
		g.requireAnswer(t, next+"/public/31", 503, "")
		g.requireAnswer(t, next+"/public/latest", 503, "")
		time.AfterFunc(requestTimeout/2, func() { g.released.Store(31) })
		g.requireAnswer(t, next+"/public/31", 200, `"round":31,`)

		// A request just before the trigger is held too.
		g.clockOffset = time.Second - earlyTolerance
		time.AfterFunc(earlyTolerance, func() { g.released.Store(32) })
		g.requireAnswer(t, next+"/public/32", 200, `"round":32,`)
	})
}

func TestNewGatewayServesCurrentChainWhileItFetchesHistory(t *testing.T) {
	g := newTestGateway(t, networktest.Options{}, 1000, 9970)
	g.firstStoredEntry = 1000 - registrysync.BatchEntryCount
	g.requireAnswer(t, g.computeHash(10)+"/info", 503, "still fetching")
	g.requireAnswer(t, g.computeHash(9970)+"/public/latest", 200, `"round":9970,`)
	g.firstStoredEntry = 0
	g.requireAnswer(t, g.computeHash(10)+"/public/latest", 200, `"round":29,`)
}

func TestYearOfEpochsIsReadOnce(t *testing.T) {
	const entryCount = 2 * 8760
	g := newTestGateway(t, networktest.Options{}, entryCount, 10*entryCount)
	requireReadCount := func(limit int) {
		t.Helper()
		if g.readCount > limit {
			t.Fatalf("%d entries were read, expected at most %d", g.readCount, limit)
		}
		g.readCount = 0
	}
	g.requireAnswer(t, g.computeHash(10)+"/public/10", 200, "")
	requireReadCount(0)
	g.requireAnswer(t, g.computeHash(10*entryCount)+"/info", 200, "")
	requireReadCount(scanStep)
	unknown := strings.Repeat("1", 64) + "/info"
	g.requireAnswer(t, unknown, 404, "")
	requireReadCount(entryCount + 4*scanStep)
	g.requireAnswer(t, unknown, 404, "")
	g.requireAnswer(t, g.computeHash(10)+"/info", 200, "")
	var hashes []string
	if err := json.Unmarshal(g.requireAnswer(t, "chains", 200, "").Body.Bytes(), &hashes); err != nil {
		t.Fatal(err)
	}
	requireReadCount(0)
	if len(hashes) != maxListedChains || slices.Index(hashes, g.computeHash(10*entryCount)) != maxListedChains-1 {
		t.Fatalf("/chains lists %d hashes, expected %d that end with the newest", len(hashes), maxListedChains)
	}
}

func TestFractionalTimesAreRefused(t *testing.T) {
	newTestGateway(t, networktest.Options{Period: 1500 * time.Millisecond}, 1, 10).requireAnswer(t, "chains", 501, "period is 1.5s")
	newTestGateway(t, networktest.Options{GenesisTime: time.UnixMilli(1767225600250)}, 1, 10).requireAnswer(t, "rounds/10/chain", 501, "00:00:00.25Z")
}
