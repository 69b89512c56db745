package gateway_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/segment/segmenttest"
	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/faultfs"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func TestGatewayWithAFullDiskServesReadsAndRecovers(t *testing.T) {
	n := startNetwork(t, time.Hour)
	member, token := n.gateways[0], requireValue(n.exchange.IssueToken(time.Hour))(t)
	member.Stop()
	disk := requireValue(faultfs.NewFS(member.Config.DataDirectory))(t)
	member.Environment.FS = disk
	member.Start()
	waitOpened := func(sealed *bid.Sealed, payload string) {
		var payloads [][]byte
		wait.Until(t, func() (err error) {
			payloads, err = n.openRound(member, sealed.Round, token)
			return err
		})
		require.Contains(t, payloads, []byte(payload))
		request := &tuvalov1.GetProofsRequest{FirstRound: uint64(sealed.Round)}
		requireValue(callUntilAvailable(n, tuvalov1connect.NewProofServiceClient(http.DefaultClient, member.URL).GetProofs, request))(t)
	}
	setDiskFull := func(isFull bool) {
		disk.SetDiskFull(isFull)
		n.waitForProblem(member, "the disk is full", isFull)
	}
	before := n.storeBid([]byte("before"))
	waitOpened(before, "before")

	setDiskFull(true)
	during := n.storeBid([]byte("during"))
	waitOpened(before, "before")

	setDiskFull(false)
	waitOpened(during, "during")
}

// waitForProblem waits until the status of member names a problem that contains text, or until it no longer does.
func (n *fixture) waitForProblem(member *devnettest.InProcessNode, text string, isExpected bool) {
	nodeClient := tuvalov1connect.NewNodeServiceClient(http.DefaultClient, member.URL)
	wait.Until(n.t, func() error {
		response := requireValue(nodeClient.GetStatus(n.ctx, connect.NewRequest(&tuvalov1.GetStatusRequest{})))(n.t)
		problems := strings.Join(response.Msg.GetStatus().GetProblems(), "; ")
		if strings.Contains(problems, text) != isExpected {
			return fmt.Errorf("the problems of %s are %q", member.Name, problems)
		}
		return nil
	})
}

func TestGroupWithFullDisksRestartsAndRecoversByExpiry(t *testing.T) {
	for name, free := range map[string]struct{ byteCount, inodeCount int64 }{
		"bytes": {64 << 10, faultfs.Unlimited}, "inodes": {faultfs.Unlimited, 0},
	} {
		t.Run(name, func(t *testing.T) {
			// The cases are not parallel, because two networks fill two cores.
			n := startNetwork(t, 2*time.Second)
			disks := map[*devnettest.InProcessNode]*faultfs.QuotaFS{}
			for _, member := range n.gateways {
				member.Stop()
				disks[member] = faultfs.NewQuotaFS(vfs.Default)
				member.Environment.FS = disks[member]
				t.Cleanup(func() { _ = member.Shutdown() })
			}
			restartGateways := func() {
				for _, member := range n.gateways {
					// A stop interrupts the writes that wait for space.
					if err := member.Shutdown(); err != nil {
						require.ErrorContains(t, err, "is full")
					}
				}
				for _, member := range n.gateways {
					member.Start()
				}
			}
			waitForExpiry := func() {
				for _, member := range n.gateways {
					wait.Until(t, wait.NewCheck("the removal of all segments of "+member.Name, func() bool {
						return len(requireValue(os.ReadDir(filepath.Join(member.Config.DataDirectory, "history/bids")))(t)) == 0
					}))
					// This returns what the log and the archive have taken from the reserve.
					disks[member].SetFree(faultfs.Unlimited, faultfs.Unlimited)
				}
				for _, member := range n.gateways {
					n.waitForProblem(member, "disk", false)
				}
			}
			restartGateways()
			requireValue(n.exchange.OpenRound(n.ctx, n.storeBid(nil).Round))(t)

			// One batch needs more files and bytes than are left. Each round is large enough to be written at once.
			const roundCount, bidsPerRound, maxAttemptCount = 3, 17, 4
			var lastRound network.Round
			for attemptCount := 1; ; attemptCount++ {
				request := &tuvalov1.SubmitBidsRequest{}
				lastRound = requireValue(n.client.FindRoundAfter(n.ctx, 60))(t)
				for index := range network.Round(roundCount * bidsPerRound) {
					sealed, err := n.client.Seal(n.ctx, n.TraderKey, lastRound-index%roundCount, make([]byte, bid.MaxPayloadSize))
					request.Bids = append(request.Bids, requireValue(sealed, err)(t).Bytes())
				}
				for _, disk := range disks {
					disk.SetFree(free.byteCount, free.inodeCount)
				}
				verdicts := requireValue(callUntilAvailable(n, newBidClient(n.gateways[0]).SubmitBids, request))(t).GetVerdicts()
				index := slices.IndexFunc(verdicts, func(verdict *tuvalov1.Verdict) bool { return verdict.GetReceipt() == nil })
				if index < 0 {
					break
				}
				// A gateway whose commits are slow sheds the rest of a batch, and the disks may be full by then. So the set-up starts again.
				require.Less(t, attemptCount, maxAttemptCount, "bid %d: %v", index, verdicts[index])
				if refusal := verdicts[index].GetRefusal(); refusal.GetReason() != tuvalov1.RefusalReason_REFUSAL_REASON_TOO_LATE {
					require.Equal(t, tuvalov1.Limit_LIMIT_GATEWAY_LOAD, refusal.GetLimit(), verdicts[index])
				}
				t.Logf("attempt %d, bid %d: %v", attemptCount, index, verdicts[index])
				for _, disk := range disks {
					disk.SetFree(faultfs.Unlimited, faultfs.Unlimited)
				}
				requireValue(n.client.GetRelease(n.ctx, lastRound))(t)
				waitForExpiry()
			}
			for _, member := range n.gateways {
				n.waitForProblem(member, "the disk is full", true)
			}

			restartGateways()
			require.Len(t, requireValue(n.exchange.OpenRound(n.ctx, lastRound))(t).Bids, bidsPerRound)
			waitForExpiry()
			require.Len(t, requireValue(n.exchange.OpenRound(n.ctx, n.storeBid(nil).Round))(t).Bids, 1)
		})
	}
}

// fullOnceFS has no space for the first creation of a file named "probe".
type fullOnceFS struct {
	vfs.FS
	hasFailed atomic.Bool
}

func (f *fullOnceFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if filepath.Base(name) == "probe" && !f.hasFailed.Swap(true) {
		return nil, syscall.ENOSPC
	}
	return f.FS.Create(name, category)
}

func TestWritesWaitForSpaceBeforeTheFirstTaskStarts(t *testing.T) {
	t.Parallel()
	member := startNetwork(t, time.Hour).gateways[0]
	member.Stop()
	setup, results := member.Setup, make(chan error, 1)
	member.Environment.FS = &fullOnceFS{FS: vfs.Default}
	member.Setup = func(runtime *node.Runtime) error {
		defer runtime.OnStart(func(context.Context) {
			file, err := runtime.Data.FS.Create(runtime.Data.Join("probe"), datadir.CategoryBulk)
			if err == nil {
				err = file.Close()
			}
			results <- err
		})
		return setup(runtime)
	}
	member.Start()
	require.NoError(t, <-results)
}

func TestGatewaysThatCannotLookUpIDsAreNotReady(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, time.Hour)
	round := n.storeBid(nil).Round
	// The log must not bring the bid back, so every gateway applies it before its last flush.
	token := requireValue(n.exchange.IssueToken(time.Hour))(t)
	for _, member := range n.gateways {
		wait.Until(t, func() error {
			_, err := n.openRound(member, round, token)
			return err
		})
	}
	for _, member := range n.gateways {
		member.Stop()
	}
	segmentName := fmt.Sprintf("history/bids/%012d", round)
	segment := segmenttest.FindRound(vfs.Default, n.gateways[0].Config.DataDirectory, round).Data
	require.NotEmpty(t, segment)
	for _, member := range n.gateways {
		require.NoError(t, segmenttest.DeleteRound(vfs.Default, member.Config.DataDirectory, round))
		require.NoError(t, os.RemoveAll(filepath.Join(member.Config.DataDirectory, "history/ids")))
	}
	// While one gateway is down, it may have the round.
	running, last := n.gateways[:len(n.gateways)-1], n.gateways[len(n.gateways)-1]
	for _, member := range running {
		member.Start()
	}
	for _, member := range running {
		n.waitForProblem(member, "accepts no bids", true)
	}
	last.Start()
	wait.Until(t, wait.NewCheck("a warning about the lost round", func() bool {
		return strings.Contains(strings.Join(n.gateways[0].Server.Runtime.GetStatus().GetWarnings(), "; "), "no gateway has a whole copy of 1 rounds")
	}))

	for _, member := range n.gateways {
		n.waitForProblem(member, "accepts no bids", false)
	}
	n.storeBid(nil)

	require.NoError(t, os.WriteFile(filepath.Join(n.gateways[0].Config.DataDirectory, segmentName), segment, 0o600))
	require.Len(t, requireValue(n.exchange.OpenRound(n.ctx, round))(t).Bids, 1)
}

func TestStrayEntriesInEveryDirectoryAreIgnored(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, time.Hour)
	round := n.storeBid(nil).Round
	requireValue(n.exchange.OpenRound(n.ctx, round))(t)
	var strayPaths []string
	for _, member := range n.GetNodes() {
		member.Stop()
		require.NoError(t, filepath.WalkDir(member.Config.DataDirectory, func(path string, entry fs.DirEntry, err error) error {
			if err == nil && entry.IsDir() {
				for _, name := range []string{".snapshot/hourly.0/file", "lost+found/file", "copy.tmp-1/file", ".DS_Store", "Thumbs.db"} {
					strayPaths = append(strayPaths, filepath.Join(path, name))
				}
			}
			return err
		}))
	}
	for _, path := range strayPaths {
		require.NoError(t, errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, []byte("stray"), 0o600)))
	}
	for _, member := range n.GetNodes() {
		require.NoError(t, devnettest.RunCommandInProcess(n.ctx, "", io.Discard, "store", "verify", member.Config.DataDirectory))
		member.Start()
	}
	// This round is late enough for the nodes' background tasks to have run.
	lateRound := requireValue(n.client.FindRoundAfter(n.ctx, 20))(t)
	for _, round := range []network.Round{round, n.storeBid(nil).Round} {
		require.Len(t, requireValue(n.exchange.OpenRound(n.ctx, round))(t).Bids, 1)
	}
	requireValue(n.client.GetProof(n.ctx, lateRound))(t)
	for _, path := range strayPaths {
		require.FileExists(t, path)
		require.NoFileExists(t, path+".parity")
	}
}

func TestShorterRetentionFreesAMarketWhoseReserveIsUsedUp(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, time.Hour)
	disks := map[*devnettest.InProcessNode]*faultfs.QuotaFS{}
	for _, member := range n.gateways {
		member.Stop()
		disks[member] = faultfs.NewQuotaFS(vfs.Default)
		member.Environment.FS = disks[member]
		t.Cleanup(func() { _ = member.Shutdown() })
		member.Start()
	}
	round := n.storeBid(make([]byte, bid.MaxPayloadSize)).Round
	listSegments := func(member *devnettest.InProcessNode) []os.DirEntry {
		return requireValue(os.ReadDir(filepath.Join(member.Config.DataDirectory, "history/bids")))(t)
	}
	for _, member := range n.gateways {
		wait.Until(t, wait.NewCheck("a segment, and openings after its round", func() bool {
			return len(listSegments(member)) > 0 &&
				devnettest.CheckMetricAtLeast(n.ctx, member.Node, "tuvalo_gateway_closed_round", float64(round+30)) == nil
		}))
	}
	// Another program takes whatever the reserve gives up, and what is left after the restart.
	fillDisks := func(isDone func(*devnettest.InProcessNode) bool) {
		wait.Until(t, wait.NewCheck("the condition at every voter", func() bool {
			for _, disk := range disks {
				disk.SetFree(0, 0)
			}
			return !slices.ContainsFunc(n.gateways[:3], func(member *devnettest.InProcessNode) bool { return !isDone(member) })
		}))
	}
	fillDisks(func(member *devnettest.InProcessNode) bool { return member.Server.Runtime.Data.IsBlocked() })
	for _, member := range n.gateways {
		_ = member.Shutdown() // A stop interrupts the writes that wait for space.
		member.Config.Gateway.BidRetention.Duration = 100 * time.Millisecond
		member.Start()
	}
	fillDisks(func(member *devnettest.InProcessNode) bool { return len(listSegments(member)) == 0 })
}

func TestStoreVerifyFindsCutZeroedAndDeletedLogsAfterACleanStop(t *testing.T) {
	testStoreVerifyFindsDamagedLogs(t, false)
}

func testStoreVerifyFindsDamagedLogs(t *testing.T, isCrash bool) {
	t.Parallel()
	n := startNetwork(t, time.Hour)
	requireValue(n.client.GetProof(n.ctx, n.storeBid(nil).Round))(t)
	devnettest.StopNodes(n.GetNodes()...)
	for role, patterns := range map[network.Role][]string{
		network.RoleKeyper:  {"rounds/*.open", "key-shares/*.log", "secret-shares/*.share"},
		network.RoleGateway: {"replication/current/log/*"}, network.RoleRegistry: {"generations/records"},
	} {
		directory := n.GetNodes(role)[0].Config.DataDirectory
		if isCrash {
			require.NoError(t, os.Remove(filepath.Join(directory, "stop-record")), "a crash leaves no record")
		}
		verifyStore := func() error {
			return devnettest.RunCommandInProcess(n.ctx, "", io.Discard, "store", "verify", directory)
		}
		for _, pattern := range patterns {
			paths := requireValue(filepath.Glob(filepath.Join(directory, pattern)))(t)
			require.NotEmpty(t, paths, pattern)
			data := requireValue(os.ReadFile(paths[0]))(t)
			cutSize := len(data) / 2
			if isCrash { // The zeros behind a log's records are not synced data.
				cutSize = len(bytes.TrimRight(data, "\x00")) / 2
			}
			for _, damaged := range [][]byte{data[:cutSize], make([]byte, len(data))} {
				require.NoError(t, os.WriteFile(paths[0], damaged, 0o600))
				require.ErrorContains(t, verifyStore(), "is damaged", paths[0])
			}
			require.NoError(t, os.Remove(paths[0]))
			require.ErrorContains(t, verifyStore(), "is damaged", paths[0])
			require.NoError(t, os.WriteFile(paths[0], data, 0o600))
			require.NoError(t, verifyStore())
		}
	}
}

func TestStoreVerifyFindsACutLogAfterACrash(t *testing.T) { testStoreVerifyFindsDamagedLogs(t, true) }
