package openingbench

import (
	"bufio"
	"bytes"
	"cmp"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/compute/keypool"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/keyfile"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/networktest"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/pinnedtls"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	gatewayCount = 5
	// maxSealingTime is for one bid on one core.
	maxSealingTime    = 40 * time.Microsecond
	maxRoundSetupTime = 10 * time.Millisecond
)

func TestMain(m *testing.M) {
	if os.Getenv(clientVariable) == "" {
		devnettest.Main(m)
	} else if err := openBacklog(os.Args[1:]); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

type workload struct {
	bidCount, roundCount, openerCount int
	period                            time.Duration
	// A round's bids arrive during the biddingDuration before its cutoff.
	biddingDuration time.Duration
	// closeDelay counts from the cutoff, and the other two from the trigger time.
	closeDelay, keyDelay, releaseDelay time.Duration
	distantGatewayCount                int
	lossRate                           float64
	// isBacklog withholds every key until the last round's trigger time.
	isBacklog bool
	// startDelay moves the client's start, which is otherwise 2 s before the first bid.
	startDelay time.Duration
	// closingRound, if set, has closingBidCount bids, which arrive from the first round on.
	closingRound, closingBidCount int
	// keyDuration is a worker's time per value, and linkRate the client's bytes per second. Zero selects a default.
	keyDuration time.Duration
	linkRate    rate.Limit
	// The last slowWorkerCount gateways, and as many openers, delay one answer in ten by 300 ms.
	slowWorkerCount int
}

func (load workload) getBidCount(round int) int {
	if round == load.closingRound {
		return load.closingBidCount
	}
	return load.bidCount
}

// BenchmarkOneSite opens rounds beside their workers. Use -benchtime 1x. GOGC=100 gives the figures of a Go program.
func BenchmarkOneSite(b *testing.B) {
	for _, load := range []workload{
		{bidCount: 14_000, roundCount: 10, openerCount: 10, biddingDuration: 2 * time.Second},
		{bidCount: 300_000, roundCount: 1, openerCount: 40, biddingDuration: 4 * time.Second},
		{bidCount: 1_000_000, roundCount: 1, openerCount: 40, biddingDuration: 10 * time.Second},
	} {
		load.closeDelay, load.keyDelay, load.releaseDelay = 50*time.Millisecond, 15*time.Millisecond, 25*time.Millisecond
		b.Run(fmt.Sprintf("bids=%d", load.bidCount), load.measureRounds)
	}
}

// BenchmarkClosingRound opens 500,000 bids among ten rounds a second, beside three openers. Use -benchtime 1x.
func BenchmarkClosingRound(b *testing.B) {
	workload{
		bidCount: 2000, roundCount: 150, openerCount: 3, period: 100 * time.Millisecond, biddingDuration: 300 * time.Millisecond,
		closeDelay: 160 * time.Millisecond, keyDelay: 10 * time.Millisecond, releaseDelay: 20 * time.Millisecond,
		closingRound: 150, closingBidCount: 500_000, keyDuration: 100 * time.Microsecond / 8, linkRate: 1e9,
	}.measureRounds(b)
}

// BenchmarkRegions has three distant gateways. One opener stands for the client's own cores. Use -benchtime 1x.
func BenchmarkRegions(b *testing.B) {
	for _, bidCount := range []int{4000, 14_000} {
		for _, lossRate := range []float64{0, 0.01} {
			b.Run(fmt.Sprintf("bids=%d/loss=%g", bidCount, lossRate), workload{
				bidCount: bidCount, roundCount: 60, openerCount: 1, biddingDuration: 2 * time.Second,
				closeDelay: 120 * time.Millisecond, keyDelay: 86 * time.Millisecond, releaseDelay: 131 * time.Millisecond,
				distantGatewayCount: 3, lossRate: lossRate,
			}.measureRounds)
		}
	}
}

// BenchmarkBacklog opens the bids of a ten-minute outage, with one opener for the client's own cores. Use -benchtime 1x.
func BenchmarkBacklog(b *testing.B) {
	workload{
		bidCount: 5000, roundCount: 600, openerCount: 1, period: 50 * time.Millisecond, biddingDuration: 100 * time.Millisecond,
		isBacklog: true,
	}.measureRounds(b)
}

// BenchmarkReplay opens 660 MB that the client asks for 2 s after their release. Its link needs 7 s. Use -benchtime 1x.
func BenchmarkReplay(b *testing.B) {
	workload{bidCount: 5000, roundCount: 200, period: 50 * time.Millisecond, isBacklog: true, startDelay: 14 * time.Second}.measureRounds(b)
}

// startNetwork returns the gateways, and the flags with which the CLI uses the network.
func (load workload) startNetwork(b *testing.B) (gateways []*mockWorker, flags []string) {
	m := &mockNetwork{workload: load, rounds: map[uint64]*mockRound{}, link: rate.NewLimiter(cmp.Or(load.linkRate, 100e6), 256<<10)}
	points := listMultiples(max(load.bidCount, load.closingBidCount))
	m.bidIndexes = make(map[network.G1]uint64, len(points))
	for index := range points {
		m.bidIndexes[points[index].Bytes()] = uint64(index)
		m.yCoordinates = append(m.yCoordinates, points[index].Y.Marshal()...)
	}
	// The bid keys depend on the genesis time, which is a whole second, so it has to allow for the sealing.
	sealingDuration := time.Duration(load.roundCount) * (maxRoundSetupTime + time.Duration(load.bidCount/runtime.GOMAXPROCS(0))*maxSealingTime)
	sealingDuration += time.Duration(load.closingBidCount/runtime.GOMAXPROCS(0)) * maxSealingTime
	startTime := time.Now().Add(sealingDuration + 2*time.Second).Truncate(time.Second)
	servers := make([]*httptest.Server, gatewayCount+load.openerCount)
	for index := range servers {
		servers[index] = httptest.NewUnstartedServer(nil)
		b.Cleanup(servers[index].Close)
	}
	m.Network = networktest.New(b, networktest.Options{
		Gateways: gatewayCount, Period: cmp.Or(load.period, 500*time.Millisecond), EpochRounds: 1000,
		GenesisTime: startTime.Add(load.biddingDuration + 2*time.Second - load.startDelay).Truncate(time.Second),
		EditGenesis: func(genesis *network.Genesis) {
			for _, role := range network.Roles {
				for index := range genesis.Roster.GetMembers(role) {
					server := servers[index]
					if role != network.RoleGateway {
						server = httptest.NewServer(http.NotFoundHandler())
						b.Cleanup(server.Close)
					}
					genesis.Roster.GetMembers(role)[index].URL = "http://" + server.Listener.Addr().String()
				}
			}
		},
	})
	for round := range uint64(load.roundCount) {
		m.rounds[round+1] = m.sealRound(b, network.Round(round+1), points[:load.getBidCount(int(round+1))])
	}
	runtime.GC()
	require.Positive(b, time.Until(startTime), "sealing took longer than %s", sealingDuration)
	time.Sleep(time.Until(startTime))
	for index, node := range m.Gateways {
		gateways = append(gateways, m.startGateway(b, servers[index], node, index < load.distantGatewayCount))
		gateways[index].isSlow.Store(index >= gatewayCount-load.slowWorkerCount)
	}
	list := client.OpenerList{Openers: []client.Opener{}}
	for _, server := range servers[gatewayCount:] {
		list.Openers = append(list.Openers, m.startOpener(b, server, len(list.Openers) >= load.openerCount-load.slowWorkerCount))
	}
	directory := b.TempDir()
	flags = []string{"--key", filepath.Join(directory, "exchange.key")}
	encodedKey, err := x509.MarshalPKCS8PrivateKey(m.ExchangeKey)
	require.NoError(b, errors.Join(err, keyfile.CreatePEM(flags[1], "PRIVATE KEY", encodedKey)))
	for name, value := range map[string]any{"network": m.Genesis, "openers": list} {
		data, err := json.Marshal(value)
		require.NoError(b, errors.Join(err, os.WriteFile(filepath.Join(directory, name), data, 0o600)))
		flags = append(flags, "--"+name, filepath.Join(directory, name))
	}
	return gateways, flags
}

func (m *mockNetwork) attachWorker(b *testing.B, server *httptest.Server, node networktest.Node) *mockWorker {
	worker, mux := &mockWorker{network: m, node: node, cores: keypool.New(1)}, http.NewServeMux()
	go worker.cores.Run(b.Context())
	options := connect.WithCompression("gzip", nil, nil)
	mux.Handle(tuvalov1connect.NewNodeServiceHandler(worker, options))
	mux.Handle(tuvalov1connect.NewScheduleServiceHandler(worker, options))
	mux.Handle(tuvalov1connect.NewOpeningServiceHandler(worker, options))
	mux.Handle(tuvalov1connect.NewOpenerServiceHandler(worker, options))
	server.Config.Handler, server.Config.HTTP2 = mux, &http.HTTP2Config{MaxConcurrentStreams: 8192}
	return worker
}

func (m *mockNetwork) startGateway(b *testing.B, server *httptest.Server, node networktest.Node, isDistant bool) *mockWorker {
	worker := m.attachWorker(b, server, node)
	if isDistant {
		server.Listener = distantListener{server.Listener, m.lossRate}
	}
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	return worker
}

func (m *mockNetwork) startOpener(b *testing.B, server *httptest.Server, isSlow bool) client.Opener {
	key := m.DeriveKey("opener")
	certificate, err := pinnedtls.CreateCertificate(key)
	require.NoError(b, err)
	m.attachWorker(b, server, networktest.Node{}).isSlow.Store(isSlow)
	server.EnableHTTP2, server.TLS = true, pinnedtls.CreateConfig(certificate, "", func(network.Identity) bool { return true })
	server.StartTLS()
	return client.Opener{URL: server.URL, Identity: network.GetIdentity(key)}
}

// readRound consumes a line of "round stream --json", checks its count of valid bids, and returns
// the times from the trigger until the SDK had delivered the round and until the line has ended.
func (load workload) readRound(b *testing.B, output *bufio.Reader, round int) (plaintextMs, printedMs float64) {
	var header struct {
		TriggerTime time.Time `json:"trigger_time"`
		ReceivedAt  time.Time `json:"received_at"`
	}
	start, err := output.ReadBytes('[')
	require.NoError(b, errors.Join(err, json.Unmarshal(append(start, "]}"...), &header)))
	for range load.getBidCount(round) {
		object, err := output.ReadSlice('}')
		if err != nil || !bytes.Contains(object[110:150], []byte(`"ok"`)) {
			b.Fatalf("expected a valid bid, got %.200q with the error %v", object, err)
		}
	}
	end, err := output.ReadString('\n')
	printedAt := time.Now()
	require.NoError(b, err)
	require.Equal(b, "]}\n", end)
	_, err = output.ReadString('\n') // The release.
	require.NoError(b, err)
	return header.ReceivedAt.Sub(header.TriggerTime).Seconds() * 1000, printedAt.Sub(header.TriggerTime).Seconds() * 1000
}

func (load workload) measureRounds(b *testing.B) {
	for b.Loop() {
		gateways, flags := load.startNetwork(b)
		arguments := []string{"round", "stream", "--early", "--json", "--from", "1", "--count", strconv.Itoa(load.roundCount)}
		command := devnettest.NewCommand(devnettest.NewContext(b), append(arguments, flags...)...)
		command.Env, command.Stderr = append(os.Environ(), "GOMAXPROCS=8"), os.Stderr
		pipe, err := command.StdoutPipe()
		require.NoError(b, errors.Join(err, command.Start()))
		output := bufio.NewReaderSize(pipe, 1<<20)
		plaintextMs, printedMs := make([]float64, load.roundCount), make([]float64, load.roundCount)
		for index := range load.roundCount {
			plaintextMs[index], printedMs[index] = load.readRound(b, output, index+1)
		}
		require.NoError(b, command.Wait())
		if load.isBacklog { // Only the last round's latency counts from the end of the outage.
			plaintextMs, printedMs = plaintextMs[load.roundCount-1:], printedMs[load.roundCount-1:]
		}
		for name, samples := range map[string][]float64{"plaintext": plaintextMs, "printed": printedMs} {
			slices.Sort(samples)
			b.ReportMetric(samples[len(samples)/2], name+"-p50-ms")
			b.ReportMetric(slices.Max(samples), name+"-max-ms")
		}
		servedCounts := convert.Map(gateways, func(gateway *mockWorker) int64 { return gateway.servedBidCount.Load() })
		var servedCount float64
		for _, count := range servedCounts {
			servedCount += float64(count)
		}
		b.ReportMetric(float64(slices.Max(servedCounts))/servedCount, "busiest-share")
		b.ReportMetric(servedCount/float64(load.bidCount*(load.roundCount-1)+load.getBidCount(load.roundCount)), "fetches/bid")
		b.ReportMetric((command.ProcessState.UserTime() + command.ProcessState.SystemTime()).Seconds(), "cpu-s")
		b.ReportMetric(0, "ns/op")
	}
}
