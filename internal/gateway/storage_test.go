package gateway_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/faultfs"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
)

func TestGatewayWithAFullDiskServesReadsAndRecovers(t *testing.T) {
	n := startNetwork(t, time.Hour)
	member, token := n.gateways[0], requireValue(n.exchange.IssueToken(time.Hour))(t)
	n.stopNode(member)
	disk := requireValue(faultfs.NewFS(member.Config.DataDirectory))(t)
	n.environment.FS = disk
	n.startNode(member)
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
		nodeClient := tuvalov1connect.NewNodeServiceClient(http.DefaultClient, member.URL)
		wait.Until(t, func() error {
			status := requireValue(nodeClient.GetStatus(n.ctx, connect.NewRequest(&tuvalov1.GetStatusRequest{})))(t).Msg.GetStatus()
			if problems := strings.Join(status.GetProblems(), "; "); strings.Contains(problems, "the disk is full") != isFull {
				return fmt.Errorf("problems are %q", problems)
			}
			return nil
		})
	}
	before := n.storeBid([]byte("before"))
	waitOpened(before, "before")

	setDiskFull(true)
	during := n.storeBid([]byte("during"))
	waitOpened(before, "before")

	setDiskFull(false)
	waitOpened(during, "during")
}
