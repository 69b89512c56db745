package session_test

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/client/session"
	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/knownbug"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

func TestMain(m *testing.M) { devnettest.Main(m) }

// distantOffset selects a round that stays open during a test.
const distantOffset = 5000

// trader is one test's enrolled trader in a shared devnet.
type trader struct {
	*client.Client
	t                         *testing.T
	ctx                       context.Context
	cluster                   *devnet.Cluster
	exchange                  *client.Exchange
	key                       []byte
	keyPath, journalDirectory string
	distantRound              network.Round
}

func enrollTrader(t *testing.T, cluster *devnet.Cluster, bidsPerSecond uint32) *trader {
	r := &trader{t: t, ctx: devnettest.NewContext(t), cluster: cluster, keyPath: filepath.Join(t.TempDir(), "key"), journalDirectory: t.TempDir()}
	r.Client, r.exchange = devnettest.Connect(t, cluster)
	require.NoError(t, devnettest.RunCommandInProcess(r.ctx, "", io.Discard, "key", "generate", r.keyPath))
	var err error
	r.key, err = client.LoadKey(r.keyPath)
	require.NoError(t, err)
	require.NoError(t, r.exchange.EnrollTraders(r.ctx, client.Trader{Identity: network.GetIdentity(r.key), BidsPerSecond: bidsPerSecond}))
	r.distantRound, err = r.FindRoundAfter(r.ctx, distantOffset)
	require.NoError(t, err)
	return r
}

func (r *trader) openSession(connection *client.Client) *session.Session {
	opened, err := session.Open(connection, r.key, session.Options{JournalDirectory: r.journalDirectory})
	require.NoError(r.t, err)
	r.t.Cleanup(func() { require.NoError(r.t, opened.Close()) })
	return opened
}

func (r *trader) submitInNewSession(clientID string) error {
	opened := r.openSession(r.Client)
	_, err := opened.Submit(r.ctx, session.Bid{ClientID: clientID, Round: session.SelectRound(r.distantRound)}).Wait()
	require.NoError(r.t, opened.Close())
	return err
}

func (r *trader) buildArguments(arguments ...string) []string {
	return append(arguments, "--network", r.cluster.Join(devnet.NetworkFileName), "--key", r.keyPath, "--timeout", devnettest.Timeout.String())
}

func (r *trader) listBidIDs() (ids []bid.ID) {
	var output bytes.Buffer
	require.NoError(r.t, devnettest.RunCommandInProcess(r.ctx, "", &output, r.buildArguments("bid", "list", "--from", "2000-01-01T00:00:00Z", "--json")...))
	for line := range bytes.Lines(output.Bytes()) {
		var receipt proof.Receipt
		require.NoError(r.t, json.Unmarshal(line, &receipt))
		ids = append(ids, receipt.BidID)
	}
	return ids
}

func TestSession(t *testing.T) {
	cluster := devnettest.Start(t, devnet.Options{})
	devnettest.LogNodesOnFailure(t, cluster, network.RoleGateway)
	for _, test := range []struct {
		name          string
		bidsPerSecond uint32
		run           func(*testing.T, *trader)
	}{
		{"RepeatsItsAnswersAfterARestart", 1000, testRepeatedAnswers},
		{"SendsAJournaledBidOnlyInOrderAndBeforeItsCutoff", 1000, testUnsentBids},
		{"MakesNoSecondBidForAnEvictedClientID", 1000, testEvictedClientIDs},
		{"MakesNoSecondBidAfterARestoreOrADeletion", 1000, testOutdatedJournal},
		{"NoticesADeletionAtEveryPathOfItsJournal", 1000, testJournalPaths},
		{"NoticesTheDeletionOfAnEarlierReleasesJournal", 1000, testDeletionOfEarlierJournal},
		{"NoticesTheRestoreOfAnEarlierReleasesJournal", 1000, testRestoreOfEarlierJournal},
		{"NoticesADeletionAfterOnlyRepeatedBids", 1000, testDeletionAfterOnlyRepeatedBids},
		{"NoticesADeletionRightAfterAMove", 1000, testDeletionRightAfterAMove},
		{"GivesEachBidItsOwnTimeout", 1000, testOwnTimeouts},
		{"FollowsARaisedCutoffMargin", 1000, testRaisedMargin},
		{"LetsASlowSealDelayOnlyItsOwnRound", 1000, testSlowSeal},
		{"AnswersWhileItsJournalStalls", 1000, testStalledJournal},
		{"AdmitsARepeatedBidOnlyWithAFreeLookup", 100_000, testReplayAdmission},
		{"KeepsTheOrderAroundRefusals", 50, testRefusals},
		{"ListsTheBidsOfAuctions", 1000, testAuctionList},
		{"FollowsClosedRounds", 1000, testFollow},
		{"StoresEachLineOnceAndInOrderThroughKills", 100_000, testKills},
	} {
		t.Run(test.name, func(t *testing.T) { test.run(t, enrollTrader(t, cluster, test.bidsPerSecond)) })
	}
}

func testRepeatedAnswers(t *testing.T, r *trader) {
	first := r.openSession(r.Client)
	order := session.Bid{ClientID: "order", Round: session.SelectRoundAfter(distantOffset), Payload: []byte("secret payload")}
	stored, err := first.Submit(r.ctx, order).Wait()
	require.NoError(t, err)
	late := session.Bid{ClientID: "late", Round: session.SelectRound(1 << 30)}
	_, refusal := first.Submit(r.ctx, late).Wait()
	require.ErrorIs(t, refusal, client.ErrUnscheduled)

	_, err = session.Open(r.Client, r.key, session.Options{JournalDirectory: r.journalDirectory})
	require.ErrorContains(t, err, "another session has locked it")
	require.NoError(t, first.Close())
	_, err = first.Submit(r.ctx, order).Wait()
	require.ErrorIs(t, err, session.ErrClosed)
	_, err = session.Open(r.Client, r.cluster.TraderKey, session.Options{JournalDirectory: r.journalDirectory})
	require.ErrorContains(t, err, "belongs to another network, market or trader")

	paths, err := filepath.Glob(filepath.Join(r.journalDirectory, "*", "*.log"))
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		require.False(t, bytes.Contains(data, stored.Sealed.ID[:]), "the round key would open a sealed bid in %s", path)
	}

	second := r.openSession(r.Client)
	repeated, err := second.Submit(r.ctx, order).Wait()
	require.NoError(t, err)
	require.Equal(t, stored.Receipt.BidHash, repeated.Receipt.BidHash)
	require.Equal(t, stored.Sealed.Bytes(), repeated.Sealed.Bytes())
	late.Round = session.SelectNextRound()
	_, err = second.Submit(r.ctx, late).Wait()
	require.ErrorIs(t, err, client.ErrUnscheduled)
	require.EqualError(t, err, refusal.Error())
	for _, conflicting := range []session.Bid{
		{ClientID: order.ClientID, Round: order.Round},
		{ClientID: order.ClientID, Round: session.SelectRound(stored.Receipt.Round + 1), Payload: order.Payload},
	} {
		_, err = second.Submit(r.ctx, conflicting).Wait()
		require.ErrorIs(t, err, session.ErrClientIDConflict)
	}
	_, err = second.Submit(r.ctx, session.Bid{ClientID: "no round"}).Wait()
	require.ErrorIs(t, err, session.ErrInvalidBid)
	require.Equal(t, []bid.ID{stored.Receipt.BidID}, r.listBidIDs())
}

func testUnsentBids(t *testing.T, r *trader) {
	nearRound, err := r.FindRoundAfter(r.ctx, 2)
	require.NoError(t, err)
	crashed, ids := r.openSession(r.Client), map[string]bid.ID{}
	for _, clientID := range []string{"overtaken", "first", "second"} {
		ids[clientID] = crashed.SaveUnsentBid(t, clientID, r.distantRound)
	}
	crashed.SaveUnsentBid(t, "late", nearRound)
	require.NoError(t, crashed.Close())
	_, _, err = r.CheckInclusion(r.ctx, nearRound, network.Hash{1})
	require.NoError(t, err)

	restarted, answers := r.openSession(r.Client), map[string]*session.Pending{}
	for _, clientID := range []string{"late", "first", "second", "new"} {
		selector := session.SelectNextRound()
		if clientID == "new" {
			selector = session.SelectRound(r.distantRound)
		}
		answers[clientID] = restarted.Submit(r.ctx, session.Bid{ClientID: clientID, Round: selector})
	}
	_, err = answers["late"].Wait()
	require.ErrorIs(t, err, client.ErrTooLate)
	for _, gateway := range r.cluster.GetNodes(network.RoleGateway) {
		require.NotRegexp(t, `"too_late"} [1-9]`, devnettest.RequireMetricsPage(t, gateway), "the late bid was sent")
	}
	added, err := answers["new"].Wait()
	require.NoError(t, err)
	_, err = restarted.Submit(r.ctx, session.Bid{ClientID: "overtaken", Round: session.SelectNextRound()}).Wait()
	require.ErrorIs(t, err, client.ErrOvertaken)
	require.Equal(t, []bid.ID{ids["first"], ids["second"], added.Receipt.BidID}, r.listBidIDs())
}

func testOutdatedJournal(t *testing.T, r *trader) {
	backup := t.TempDir()
	require.NoError(t, r.submitInNewSession("first"))
	require.NoError(t, os.CopyFS(backup, os.DirFS(r.journalDirectory)))
	require.NoError(t, r.submitInNewSession("second"))
	for _, source := range []string{backup, t.TempDir()} {
		require.NoError(t, errors.Join(os.RemoveAll(r.journalDirectory), os.CopyFS(r.journalDirectory, os.DirFS(source))))
		// A bid that is journaled before any gateway has answered must not hide the loss.
		unchecked := r.openSession(r.Client)
		var unknown *client.UnknownOutcomeError
		ctx, cancel := context.WithCancel(r.ctx)
		pending := unchecked.Submit(ctx, session.Bid{ClientID: "third", Round: session.SelectRound(r.distantRound)})
		cancel()
		_, err := pending.Wait()
		require.ErrorAs(t, err, &unknown)
		require.NoError(t, unchecked.Close())
		for _, clientID := range []string{"second", "third"} {
			require.ErrorIs(t, r.submitInNewSession(clientID), session.ErrJournalFailed)
		}
	}
	require.Len(t, r.listBidIDs(), 2)
	r.journalDirectory = t.TempDir()
	require.NoError(t, r.submitInNewSession("first"), "another path starts a new journal")
}

func testJournalPaths(t *testing.T, r *trader) {
	root := t.TempDir()
	submitAt := func(name, clientID string) error {
		r.journalDirectory = filepath.Join(root, name)
		return r.submitInNewSession(clientID)
	}
	setLink := func(name, target string) {
		require.NoError(t, errors.Join(os.RemoveAll(filepath.Join(root, name)), os.MkdirAll(filepath.Join(root, target), 0o700), os.Symlink(target, filepath.Join(root, name))))
	}
	require.NoError(t, submitAt("created", "first"))
	setLink("link", "target")
	require.NoError(t, os.Rename(filepath.Join(root, "created"), filepath.Join(root, "target/moved")))
	for _, clientID := range []string{"first", "second", "third"} {
		require.NoError(t, submitAt("link/moved", clientID))
	}
	requireRefusal := func(name string) {
		require.NoError(t, os.RemoveAll(filepath.Join(root, name)))
		require.ErrorIs(t, submitAt(name, "second"), session.ErrJournalFailed, name)
	}
	setLink("other-link", "target")
	for _, name := range []string{"link/moved", "target/moved", "other-link/moved", "created"} {
		requireRefusal(name)
	}
	setLink("link", "other-target")
	requireRefusal("link/moved")
	require.Len(t, r.listBidIDs(), 3)
}

func testDeletionOfEarlierJournal(t *testing.T, r *trader) {
	earlier := r.openSession(r.Client)
	earlier.SaveEarlierManifest(t, 0x1234_5678_9abc_def0)
	require.NoError(t, earlier.Close())
	require.NoError(t, r.submitInNewSession("first"))
	require.NoError(t, os.RemoveAll(r.journalDirectory))
	require.ErrorIs(t, r.submitInNewSession("first"), session.ErrJournalFailed)
}

func testRestoreOfEarlierJournal(t *testing.T, r *trader) {
	earlier, backup := r.openSession(r.Client), t.TempDir()
	earlier.SaveEarlierManifest(t, 0x1234_5678_9abc_def0)
	require.NoError(t, errors.Join(earlier.Close(), os.CopyFS(backup, os.DirFS(r.journalDirectory))))
	require.NoError(t, r.submitInNewSession("first"))
	require.NoError(t, errors.Join(os.RemoveAll(r.journalDirectory), os.CopyFS(r.journalDirectory, os.DirFS(backup))))
	_ = r.submitInNewSession("first") // Only the stored bids matter.
	storedIDs := r.listBidIDs()
	knownbug.ExpectFailure(t, "a client ID makes a second bid after the restore of a journal from before the upgrade", func(t require.TestingT) {
		require.Len(t, storedIDs, 1)
	})
	require.Len(t, storedIDs, 2)
}

// A repeated line stores no bid that could name the new path.
func testDeletionAfterOnlyRepeatedBids(t *testing.T, r *trader) {
	require.NoError(t, r.submitInNewSession("first"))
	moved := filepath.Join(t.TempDir(), "moved")
	require.NoError(t, os.Rename(r.journalDirectory, moved))
	r.journalDirectory = moved
	for range 2 {
		require.NoError(t, r.submitInNewSession("first"))
	}
	require.NoError(t, os.RemoveAll(moved))
	require.ErrorIs(t, r.submitInNewSession("first"), session.ErrJournalFailed)
	require.Len(t, r.listBidIDs(), 1)
}

func testDeletionRightAfterAMove(t *testing.T, r *trader) {
	require.NoError(t, r.submitInNewSession("first"))
	moved := filepath.Join(t.TempDir(), "moved")
	require.NoError(t, errors.Join(os.Rename(r.journalDirectory, moved), os.RemoveAll(moved)))
	r.journalDirectory = moved
	_ = r.submitInNewSession("first") // Only the stored bids matter.
	storedIDs := r.listBidIDs()
	knownbug.ExpectFailure(t, "a client ID makes a second bid after the deletion of a journal that was moved and not used since", func(t require.TestingT) {
		require.Len(t, storedIDs, 1)
	})
	require.Len(t, storedIDs, 2)
}

func testOwnTimeouts(t *testing.T, r *trader) {
	connection, _ := devnettest.Connect(t, r.cluster)
	bids, err := session.Open(connection, r.key, session.Options{})
	require.NoError(t, err)
	defer bids.Close()
	request := session.Bid{Round: session.SelectRoundAfter(distantOffset)}
	for range 10 {
		// The timeout ends during the query for the current round, unless that is very fast.
		ctx, cancel := context.WithTimeout(r.ctx, 200*time.Microsecond)
		bids.Submit(ctx, request)
		_, err := bids.Submit(r.ctx, request).Wait()
		cancel()
		require.NoError(t, err)
	}
}

func testRaisedMargin(t *testing.T, r *trader) {
	const margin = time.Second
	connection, _ := devnettest.Connect(t, r.cluster)
	_, err := connection.FindNextRound(r.ctx, 0)
	require.NoError(t, err)
	previous, err := r.GetCutoffMargin(r.ctx)
	require.NoError(t, err)
	require.NoError(t, r.exchange.SetCutoffMargin(r.ctx, margin))
	defer func() { require.NoError(t, r.exchange.SetCutoffMargin(r.ctx, previous)) }()
	for err == nil || !strings.Contains(err.Error(), "closed") {
		var stale network.Round
		stale, err = connection.FindNextRound(r.ctx, 0)
		require.NoError(t, err)
		var sealed *bid.Sealed
		if sealed, err = connection.Seal(r.ctx, r.key, stale, nil); err == nil {
			_, err = connection.Submit(r.ctx, sealed)
		}
		if time.Until(r.cluster.Genesis.GetTriggerTime(stale)) > margin {
			return // A slow machine has outlasted the observation.
		}
	}
	askedAt := time.Now()
	next, err := connection.FindNextRound(r.ctx, 0)
	require.NoError(t, err)
	require.Greater(t, r.cluster.Genesis.GetTriggerTime(next).Sub(askedAt), margin*3/4)
}

// gatedConnection writes only while gate is not locked.
type gatedConnection struct {
	net.Conn
	gate *sync.RWMutex
}

func (c gatedConnection) Write(data []byte) (int, error) {
	c.gate.RLock()
	defer c.gate.RUnlock()
	return c.Conn.Write(data)
}

func (r *trader) connectThroughGate(gate *sync.RWMutex) *client.Client {
	connection, err := client.New(r.cluster.Genesis, client.Options{Dial: func(ctx context.Context, protocol, address string) (net.Conn, error) {
		dialed, err := new(net.Dialer).DialContext(ctx, protocol, address)
		return gatedConnection{dialed, gate}, err
	}})
	require.NoError(r.t, err)
	r.t.Cleanup(func() { connection.Close() })
	return connection
}

func testSlowSeal(t *testing.T, r *trader) {
	var gate sync.RWMutex
	bids := r.openSession(r.connectThroughGate(&gate))
	_, err := bids.Submit(r.ctx, session.Bid{Round: session.SelectRound(r.distantRound)}).Wait()
	require.NoError(t, err)
	gate.Lock()
	defer gate.Unlock()
	bids.Submit(r.ctx, session.Bid{ClientID: "needs the schedule", Round: session.SelectRound(1 << 30)})
	bids.Submit(r.ctx, session.Bid{ClientID: "cached", Round: session.SelectRound(r.distantRound)})
	wait.Until(t, wait.NewCheck("the record of the later bid", func() bool { return bids.HasRecord("cached") }))
	require.False(t, bids.HasRecord("needs the schedule"))
}

func testReplayAdmission(t *testing.T, r *trader) {
	var gate sync.RWMutex
	bids := r.openSession(r.connectThroughGate(&gate))
	submitBids := func(ctx context.Context, first, last int) (answers []*session.Pending) {
		for number := first; number <= last; number++ {
			answers = append(answers, bids.Submit(ctx, session.Bid{ClientID: strconv.Itoa(number), Round: session.SelectRound(r.distantRound)}))
		}
		return answers
	}
	requireReceipts := func(answers []*session.Pending) {
		for _, answer := range answers {
			_, err := answer.Wait()
			require.NoError(t, err)
		}
	}
	requireReceipts(submitBids(r.ctx, 0, session.MaxActiveLookups))
	gate.Lock()
	admitted := submitBids(r.ctx, 1, session.MaxActiveLookups)
	ctx, cancel := context.WithTimeout(r.ctx, 100*time.Millisecond)
	defer cancel()
	submitBids(ctx, 0, 0)
	waitErr := ctx.Err()
	gate.Unlock()
	require.Error(t, waitErr, "Submit has returned without a lookup, so its caller would start the next bid's timeout")
	requireReceipts(admitted)
}

func testStalledJournal(t *testing.T, r *trader) {
	bids := r.openSession(r.Client)
	defer bids.StallJournal()()
	ctx, cancel := context.WithCancel(r.ctx)
	pending := bids.Submit(ctx, session.Bid{ClientID: "stalled", Round: session.SelectRound(r.distantRound)})
	cancel()
	select {
	case <-pending.Done():
	case <-r.ctx.Done():
		t.Fatal("the bid has no answer")
	}
	_, err := pending.Wait()
	require.ErrorContains(t, err, "waits for the journal's disk")
}

func testRefusals(t *testing.T, r *trader) {
	bids := r.openSession(r.Client)
	var storedIDs, uncertainIDs []bid.ID
	for hasRefusal, hasLaterReceipt := false, false; !hasLaterReceipt; {
		var answers []*session.Pending
		for range 200 {
			answers = append(answers, bids.Submit(r.ctx, session.Bid{Round: session.SelectRound(r.distantRound)}))
		}
		for _, answer := range answers {
			result, err := answer.Wait()
			require.NoError(t, r.ctx.Err())
			if unknown, isUnknown := errors.AsType[*client.UnknownOutcomeError](err); isUnknown {
				uncertainIDs = append(uncertainIDs, unknown.Bid.ID) // A slow machine has caused a hedge.
			} else if err == nil {
				storedIDs, hasLaterReceipt = append(storedIDs, result.Receipt.BidID), hasRefusal
				continue
			} else {
				require.ErrorIs(t, err, client.ErrRateLimited)
			}
			hasRefusal = true
		}
	}
	require.Equal(t, storedIDs, slices.DeleteFunc(r.listBidIDs(), func(id bid.ID) bool { return slices.Contains(uncertainIDs, id) }))
}

func testAuctionList(t *testing.T, r *trader) {
	tender, err := r.exchange.CreateAuction(r.ctx, "listed", client.AuctionOptions{ClosingRound: r.distantRound})
	require.NoError(t, err)
	submitBid := func(sealed *bid.Sealed, err error) bid.ID {
		require.NoError(t, err)
		_, err = r.Submit(r.ctx, sealed)
		require.NoError(t, err)
		return sealed.ID
	}
	later, ofAuction := submitBid(r.Seal(r.ctx, r.key, r.distantRound+1, nil)), submitBid(tender.Seal(r.ctx, r.key, nil))
	require.Equal(t, []bid.ID{submitBid(r.Seal(r.ctx, r.key, r.distantRound, nil)), ofAuction, later}, r.listBidIDs())
}

func testFollow(t *testing.T, r *trader) {
	next, stop := iter.Pull2(r.ListBids(r.ctx, r.key, client.ListOptions{FirstRound: 1, Follow: true}))
	defer stop()
	for range 2 {
		submitted, err := devnettest.SubmitBid(r.ctx, r.Client, r.key, nil)
		require.NoError(t, err)
		listed, err, _ := next()
		require.NoError(t, err)
		require.Equal(t, submitted.BidHash, listed.BidHash)
		require.NoError(t, listed.Verify(r.GetChain()))
	}

	identity, marketID := network.GetIdentity(r.key), r.GetChain().MarketID
	gateway := tuvalov1connect.NewBidServiceClient(http.DefaultClient, r.GetChain().GetGateways()[0].URL)
	defer http.DefaultClient.CloseIdleConnections()
	for name, signature := range map[string]network.Signature{
		"another trader": network.Sign(r.cluster.TraderKey, bid.ComputeListDigest(marketID, identity, 1, 0)),
		"another page":   network.Sign(r.key, bid.ComputeListDigest(marketID, identity, 2, 0)),
		"another market": network.Sign(r.key, bid.ComputeListDigest(network.Hash{}, identity, 1, 0)),
	} {
		_, err := gateway.ListBids(r.ctx, connect.NewRequest(&tuvalov1.ListBidsRequest{Trader: identity[:], FirstRound: 1, Signature: signature[:]}))
		require.Equal(t, connect.CodeUnauthenticated, connect.CodeOf(err), name)
	}
}

// testKills kills "bid stream" once for each gateway, and then that gateway under the next stream. Each stream gets all lines again.
// On starved cores a gateway sheds bids. Only after that may a line be rate_limited, or overtaken if a kill has lost that refusal.
func testKills(t *testing.T, r *trader) {
	const linesPerStep = 150
	gateways := r.cluster.GetNodes(network.RoleGateway)
	type answer struct {
		ClientID string `json:"client_id"`
		BidID    bid.ID `json:"bid_id"`
		Reason   string `json:"reason"`
	}
	var answers []answer
	var storedIDs []bid.ID
	hasShed, shedPattern := false, regexp.MustCompile(`"overloaded"} [1-9]`)
	findShedding := func(running ...*devnet.Node) bool {
		hasShed = hasShed || slices.ContainsFunc(running, func(gateway *devnet.Node) bool {
			return shedPattern.MatchString(devnettest.RequireMetricsPage(t, gateway))
		})
		return hasShed
	}
	for run := range len(gateways) + 1 {
		command := devnettest.NewCommand(r.ctx, r.buildArguments("bid", "stream", "--keep-sealed", "--journal", r.journalDirectory)...)
		command.Stderr = t.Output()
		input, inputErr := command.StdinPipe()
		output, outputErr := command.StdoutPipe()
		require.NoError(t, errors.Join(inputErr, outputErr, command.Start()))
		writeLine := func(index int) {
			_, err := fmt.Fprintf(input, `{"client_id": "%d", "round": %d, "payload": "%04x"}`+"\n", index, r.distantRound, index)
			require.NoError(t, err)
		}
		for index := range linesPerStep {
			writeLine(index)
		}
		// linesPerStep lines are unanswered at all times.
		lines, endIndex := bufio.NewScanner(output), len(answers)+3*linesPerStep
		running := slices.Clone(gateways)
		for index := range endIndex {
			require.True(t, lines.Scan())
			var current answer
			require.NoError(t, json.Unmarshal(lines.Bytes(), &current), lines.Text())
			require.Equal(t, strconv.Itoa(index), current.ClientID)
			if current.Reason == "" {
				_, err := proof.ParseReceipt(lines.Bytes())
				require.NoError(t, err, lines.Text())
			} else {
				require.Contains(t, []string{"rate_limited", "overtaken"}, current.Reason, lines.Text())
				require.True(t, findShedding(running...), "no gateway has shed a bid: %s", lines.Text())
			}
			if index == len(answers) {
				if answers = append(answers, current); current.Reason == "" {
					storedIDs = append(storedIDs, current.BidID)
				}
			}
			require.Equal(t, answers[index], current)
			if current.Reason == "" && current.BidID == storedIDs[0] {
				require.NoError(t, devnettest.RunCommandInProcess(r.ctx, lines.Text(), io.Discard, "verify", "-", "--network", r.cluster.Join(devnet.NetworkFileName)))
			}
			if run < len(gateways) || index+linesPerStep < endIndex {
				writeLine(index + linesPerStep)
			}
			if run < len(gateways) && index == endIndex-2*linesPerStep {
				findShedding(gateways[run])
				gateways[run].Kill()
				running = slices.Delete(running, run, run+1)
			}
		}
		require.NoError(t, command.Process.Kill())
		require.Error(t, command.Wait())
		if run < len(gateways) {
			require.NoError(t, gateways[run].Start())
			devnettest.WaitForReadiness(t, gateways[run], "ok")
		}
	}
	t.Logf("%d of %d lines are stored", len(storedIDs), len(answers))
	require.NotEmpty(t, storedIDs)
	require.Equal(t, storedIDs, r.listBidIDs())
}

func testEvictedClientIDs(t *testing.T, r *trader) {
	var storedIDs []bid.ID
	for _, journalDirectory := range []string{"", r.journalDirectory} {
		options := session.Options{JournalDirectory: journalDirectory, RetainedBids: 1}
		bids, err := session.Open(r.Client, r.key, options)
		require.NoError(t, err)
		submitBid := func(clientID string) (session.Result, error) {
			return bids.Submit(r.ctx, session.Bid{ClientID: clientID, Round: session.SelectRound(r.distantRound)}).Wait()
		}
		for _, clientID := range []string{"evicted", "retained"} {
			result, err := submitBid(clientID)
			require.NoError(t, err)
			storedIDs = append(storedIDs, result.Receipt.BidID)
		}
		if journalDirectory != "" {
			bids.CompactJournal(t, r.distantRound)
		}
		_, err = submitBid("evicted")
		require.ErrorAs(t, err, new(*client.UnknownOutcomeError))
		require.ErrorIs(t, err, session.ErrAnswerEvicted)
		_, err = submitBid("retained")
		require.NoError(t, errors.Join(err, bids.Close()))
	}
	require.Equal(t, storedIDs, r.listBidIDs())
}
