package epochkeys

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/node/registrysync"
	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/schedule"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/protolimit"
	"github.com/tuvalo-exchange/tuvalo/network"
)

type command = peerpb.RegistryCommand

// registryClient reads and writes the board through whichever registry node is furthest ahead.
type registryClient struct {
	config      Config
	headChanges wakeup.Subscribers

	mutex sync.Mutex
	heads map[network.Identity]*peerpb.BoardHead
}

func newRegistryClient(config Config) *registryClient {
	client := &registryClient{
		config: config,
		heads:  map[network.Identity]*peerpb.BoardHead{},
	}
	config.Mesh.Handle(transport.KindBoardHead, func(from network.Identity, payload []byte) {
		head := &peerpb.BoardHead{}
		if protolimit.Unmarshal(payload, head) != nil || len(head.GetBoards()) > schedule.MaxBoardCount || len(head.GetSharings()) > schedule.MaxSharingBoardCount {
			return
		}
		client.mutex.Lock()
		client.heads[from] = head
		client.mutex.Unlock()
		client.headChanges.Notify()
	})
	// A head can arrive before the connection back to its sender is up.
	config.Mesh.HandleConnect(func(network.Identity) { client.headChanges.Notify() })
	return client
}

// RankRegistries returns a roster's registry nodes by descending revision, equal ones in random order, and the first
// one's head, which may be nil. A paused node falls behind in this order. getHead returns nil for a disconnected node.
func RankRegistries(
	roster *network.Roster, getHead func(network.Identity) *peerpb.BoardHead, permute func(count int) []int,
) (nodes []network.Identity, best *peerpb.BoardHead) {
	for _, index := range permute(len(roster.Registries)) {
		nodes = append(nodes, roster.Registries[index].Identity)
	}
	slices.SortStableFunc(nodes, func(a, b network.Identity) int {
		return cmp.Compare(getHead(b).GetRevision(), getHead(a).GetRevision())
	})
	return nodes, getHead(nodes[0])
}

// GetHedgeDelay allows for the queue at a registry node, where n keypers fetch n dealings at once.
// It is 0.2 s for 64 keypers and 3.3 s for 256, whose earlier hedges would only lengthen that queue.
// A post with a coverage proof of proofSize bytes also waits for the node's part of all n proofs.
func GetHedgeDelay(roster *network.Roster, proofSize int) time.Duration {
	const delayPerDealing, delayPerProofByte, maxDelay = 50 * time.Microsecond, time.Microsecond, 4 * time.Second
	keyperCount := time.Duration(len(roster.Keypers))
	proofDelay := keyperCount * time.Duration(proofSize/len(roster.Registries)) * delayPerProofByte
	return min(max(registrysync.HedgeDelay, keyperCount*keyperCount*delayPerDealing)+proofDelay, maxDelay)
}

func (c *registryClient) rankNodes() (nodes []network.Identity, best *peerpb.BoardHead) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return RankRegistries(c.config.Schedule.GetChain().GetLatestRoster(), func(registry network.Identity) *peerpb.BoardHead {
		if !c.config.Mesh.IsConnected(registry) {
			return nil
		}
		return c.heads[registry]
	}, rand.Perm)
}

func (c *registryClient) getHead() *peerpb.BoardHead {
	_, head := c.rankNodes()
	return head
}

// fetchBoard returns at least one unverified entry, or an unverified coverage proof.
func (c *registryClient) fetchBoard(ctx context.Context, request *peerpb.BoardRequest) (*peerpb.BoardResponse, error) {
	response := &peerpb.BoardResponse{}
	accept := func(_ network.Identity, encoded []byte) error {
		if err := protolimit.Unmarshal(encoded, response); err != nil {
			return err
		}
		if request.CoverageDealer == nil && len(response.GetEntries()) == 0 {
			return fmt.Errorf("the board of epoch %d has no entry %d", request.GetEpoch(), request.GetFirstIndex())
		}
		return nil
	}
	nodes, _ := c.rankNodes()
	hedgeDelay := GetHedgeDelay(c.config.Schedule.GetChain().GetLatestRoster(), 0)
	return response, registrysync.CallAny(ctx, c.config.Mesh, nodes, transport.KindBoardFetch, request, hedgeDelay, accept)
}

// post returns nil once the command is committed or redundant.
func (c *registryClient) post(ctx context.Context, request *command) error {
	nodes, _ := c.rankNodes()
	hedgeDelay := GetHedgeDelay(
		c.config.Schedule.GetChain().GetLatestRoster(),
		len(request.GetCoveredDealing().GetCoverageProof()),
	)
	acceptAny := func(network.Identity, []byte) error { return nil }
	return registrysync.CallAny(ctx, c.config.Mesh, nodes, transport.KindBoardPost, request, hedgeDelay, acceptAny)
}
