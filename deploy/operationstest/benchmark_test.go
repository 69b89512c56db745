package operationstest_test

import (
	"bytes"
	"crypto/ed25519"
	"encoding/base64"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

const benchmarkPeriod = 20 * time.Millisecond

// interfaceBenchmark times one feature through a connected SDK client, and through new tuvalo and curl processes.
type interfaceBenchmark struct {
	*deployment
	b          *testing.B
	cluster    *devnet.Cluster
	connection *client.Client
	exchange   *client.Exchange
}

// BenchmarkInterfaces needs curl. Run it with -benchtime 5x.
func BenchmarkInterfaces(b *testing.B) {
	cluster := devnettest.Start(b, devnet.Options{KeyperCount: 7, Period: benchmarkPeriod})
	i := &interfaceBenchmark{deployment: &deployment{TB: b, ctx: b.Context(), directory: cluster.Directory}, b: b, cluster: cluster}
	i.connection, i.exchange = devnettest.Connect(b, cluster)
	first := i.findRound(1)
	small, large, heavy := i.fillRound(1, 32), i.fillRound(20_000, 32), i.fillRound(1000, 16<<10)
	for _, count := range []int{1, 10_000, 100_000} {
		i.timeTraders(count)
	}
	for _, size := range []int{0, 16 << 10} {
		i.timeSubmission(size)
	}
	_, err := i.connection.GetProof(i.ctx, max(heavy.Round, first+2000))
	require.NoError(i, err)
	i.timeOpening("empty", first)
	i.timeOpening("20000x32B", large.Round)
	i.timeOpening("1000x16KiB", heavy.Round)
	i.timeInclusion("1", small)
	i.timeInclusion("20000", large)
	for _, count := range []network.Round{1, 2000} {
		i.timeProofs(proof.Range{First: first, Last: first + count - 1})
	}
	i.timeStream(first, 500)
	i.timeCall("status/sdk", func() error { return i.connection.GetStatus(i.ctx)[0].Err })
	i.timeCommand("status", "", "status")
	i.timeCommand("committee-status", "", "committee status")
}

// timeCall reports the median and the maximum.
func (i *interfaceBenchmark) timeCall(name string, call func() error) {
	i.b.Run(name, func(b *testing.B) {
		var times []float64
		for b.Loop() {
			start := time.Now()
			if err := call(); err != nil {
				b.Fatal(err)
			}
			times = append(times, time.Since(start).Seconds()*1000)
		}
		slices.Sort(times)
		b.ReportMetric(times[len(times)/2], "median-ms")
		b.ReportMetric(slices.Max(times), "max-ms")
	})
}

func (i *interfaceBenchmark) timeCommand(name, input, format string, values ...any) {
	i.timeCall(name+"/cli", func() error {
		command := i.newCommand(fmt.Sprintf(format, values...) + " --json --network network.json")
		command.Stdin, command.Stdout = strings.NewReader(input), io.Discard
		return command.Run()
	})
}

// timeCurl sends the requests that newRequests returns, one process each. Each response must contain expected.
func (i *interfaceBenchmark) timeCurl(name, method, expected string, newRequests func() []proto.Message) {
	token, err := i.exchange.IssueToken(time.Hour)
	require.NoError(i, err)
	i.timeCall(name+"/curl", func() error {
		for _, request := range newRequests() {
			body, contentType := []byte(protojson.Format(request)), "application/json"
			if method == "ExchangeService/OpenRound" {
				body, contentType = append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(body))), body...), "application/connect+json"
			}
			command := exec.Command("curl", "-sS", "--fail-with-body", "--data-binary", "@-", "-H", "Content-Type: "+contentType,
				"-H", "Authorization: Bearer "+token, i.cluster.Genesis.Roster.Gateways[0].URL+"/tuvalo.v1."+method)
			command.Stdin = bytes.NewReader(body)
			if output, err := command.Output(); err != nil || !bytes.Contains(output, []byte(expected)) {
				return fmt.Errorf("response %.200q lacks %q or has the error %w", output, expected, err)
			}
		}
		return nil
	})
}

func listRequests(requests ...proto.Message) func() []proto.Message {
	return func() []proto.Message { return requests }
}

func (i *interfaceBenchmark) findRound(offset uint64) network.Round {
	round, err := i.connection.FindRoundAfter(i.ctx, offset)
	require.NoError(i, err)
	return round
}

func (i *interfaceBenchmark) submitBid(round network.Round, size int) (*proof.Receipt, error) {
	sealed, err := devnettest.SealFresh(i.ctx, i.connection, i.cluster.TraderKey, round, make([]byte, size))
	if err != nil {
		return nil, err
	}
	return i.connection.Submit(i.ctx, sealed)
}

func (i *interfaceBenchmark) fillRound(count, size int) *proof.Receipt {
	round, receipts := i.findRound(uint64(20*time.Second/benchmarkPeriod)), make([]*proof.Receipt, count)
	var group errgroup.Group
	group.SetLimit(256)
	for index := range receipts {
		group.Go(func() (err error) { receipts[index], err = i.submitBid(round, size); return err })
	}
	require.NoError(i, group.Wait())
	return receipts[0]
}

func (i *interfaceBenchmark) timeTraders(count int) {
	var traders []client.Trader
	var identities []network.Identity
	var list []byte
	for range count {
		public, _, _ := ed25519.GenerateKey(nil)
		traders, identities = append(traders, client.Trader{Identity: network.Identity(public)}), append(identities, network.Identity(public))
		list = fmt.Appendf(list, "%x\n", public)
	}
	var enrolments, revocations []proto.Message
	for chunk := range slices.Chunk(identities, 10_000) {
		enrolment, revocation := &tuvalov1.EnrollTradersRequest{}, &tuvalov1.RevokeTradersRequest{}
		for _, identity := range chunk {
			enrolment.Traders, revocation.Identities = append(enrolment.Traders, &tuvalov1.Trader{Identity: identity[:]}), append(revocation.Identities, identity[:])
		}
		enrolments, revocations = append(enrolments, enrolment), append(revocations, revocation)
	}
	name := fmt.Sprint("enroll-", count)
	i.timeCall(name+"/sdk", func() error { return i.exchange.EnrollTraders(i.ctx, traders...) })
	i.timeCurl(name, "ExchangeService/EnrollTraders", "{}", listRequests(enrolments...))
	i.timeCommand(name, string(list), "trader enroll --file - --key exchange.key")
	name = fmt.Sprint("list-", count)
	i.timeCall(name+"/sdk", func() error { _, err := i.exchange.ListTraders(i.ctx); return err })
	i.timeCommand(name, "", "trader list --key exchange.key")
	name = fmt.Sprint("revoke-", count)
	i.timeCall(name+"/sdk", func() error { return i.exchange.RevokeTraders(i.ctx, identities...) })
	i.timeCurl(name, "ExchangeService/RevokeTraders", "{}", listRequests(revocations...))
	i.timeCommand(name, string(list), "trader revoke --file - --key exchange.key")
}

func (i *interfaceBenchmark) timeSubmission(size int) {
	name, round := fmt.Sprintf("submit-%dB", size), i.findRound(100_000)
	i.timeCall(name+"/sdk", func() error { _, err := i.submitBid(round, size); return err })
	i.timeCurl(name, "BidService/SubmitBids", "receipt", func() []proto.Message {
		sealed, err := devnettest.SealFresh(i.ctx, i.connection, i.cluster.TraderKey, round, make([]byte, size))
		require.NoError(i, err)
		return []proto.Message{&tuvalov1.SubmitBidsRequest{Bids: [][]byte{sealed.Bytes()}}}
	})
	i.timeCommand(name, string(make([]byte, size)), "bid submit --round +100000 --key trader.key")
}

func (i *interfaceBenchmark) timeOpening(name string, round network.Round) {
	name = "open-" + name
	i.timeCall(name+"/sdk", func() error { _, err := i.exchange.OpenRound(i.ctx, round); return err })
	i.timeCurl(name, "ExchangeService/OpenRound", "summary", listRequests(&tuvalov1.OpenRoundRequest{Round: uint64(round)}))
	i.timeCommand(name, "", "round open %d --key exchange.key", round)
}

func (i *interfaceBenchmark) timeInclusion(name string, receipt *proof.Receipt) {
	name = "inclusion-" + name
	i.timeCall(name+"/sdk", func() error {
		_, _, err := i.connection.CheckInclusion(i.ctx, receipt.Round, receipt.BidHash)
		return err
	})
	i.timeCurl(name, "BidService/GetInclusion", base64.StdEncoding.EncodeToString(receipt.BidHash[:]),
		listRequests(&tuvalov1.GetInclusionRequest{Round: uint64(receipt.Round), BidHash: receipt.BidHash[:]}))
	saved, err := json.Marshal(receipt)
	require.NoError(i, err)
	i.timeCommand(name, string(saved), "bid check -")
}

func (i *interfaceBenchmark) timeProofs(rounds proof.Range) {
	var file bytes.Buffer
	exportProofs := func() error {
		file.Reset()
		return i.connection.ExportProofs(i.ctx, &file, rounds, client.ExportOptions{})
	}
	require.NoError(i, exportProofs())
	var requests []proto.Message
	for first := rounds.First; first <= rounds.Last; first += 256 {
		requests = append(requests, &tuvalov1.GetProofsRequest{FirstRound: uint64(first), Count: uint32(min(256, rounds.Last-first+1))})
	}
	name := fmt.Sprint("export-", rounds.GetCount())
	i.timeCall(name+"/sdk", exportProofs)
	i.timeCurl(name, "ProofService/GetProofs", "attestations", listRequests(requests...))
	i.timeCommand(name, "", "proof export %d %d", rounds.First, rounds.Last)
	name = fmt.Sprint("verify-", rounds.GetCount())
	i.timeCall(name+"/sdk", func() error {
		_, err := proof.VerifyFile(i.ctx, i.cluster.Genesis, bytes.NewReader(file.Bytes()), func(*proof.Opening, proof.Progress) error { return nil })
		return err
	})
	i.timeCommand(name, file.String(), "proof verify -")
}

// timeStream times the replay of past, empty rounds after a stop.
func (i *interfaceBenchmark) timeStream(first, count network.Round) {
	name := fmt.Sprint("stream-", count)
	i.timeCall(name+"/sdk", func() error {
		for opened, err := range i.exchange.OpenRounds(i.ctx, first) {
			if err != nil || opened.Release.Round == first+count-1 {
				return err
			}
		}
		return nil
	})
	i.timeCall(name+"/cli", func() error {
		_, err := i.tryCommand("", fmt.Sprintf("round stream --from %d --count %d --cursor cursor.json --reader-is-final --key exchange.key --json --network network.json", first, count))
		return errors.Join(err, os.Remove(i.join("cursor.json")))
	})
}
