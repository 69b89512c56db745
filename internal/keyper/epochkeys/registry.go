package epochkeys

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/node"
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
	runtime     *node.Runtime
	follower    *registrysync.Follower
	headChanged chan struct{}

	mutex sync.Mutex
	heads map[network.Identity]*peerpb.BoardHead
}

func newRegistryClient(runtime *node.Runtime, source *registrysync.Follower) *registryClient {
	client := &registryClient{runtime: runtime, follower: source, headChanged: make(chan struct{}, 1), heads: map[network.Identity]*peerpb.BoardHead{}}
	runtime.Mesh.Handle(transport.KindBoardHead, func(from network.Identity, payload []byte) {
		head := &peerpb.BoardHead{}
		if protolimit.Unmarshal(payload, head) != nil || len(head.GetBoards()) > schedule.MaxBoardCount {
			return
		}
		client.mutex.Lock()
		client.heads[from] = head
		client.mutex.Unlock()
		wakeup.Signal(client.headChanged)
	})
	// A head can arrive before the connection back to its sender is up.
	runtime.Mesh.HandleConnect(func(network.Identity) { wakeup.Signal(client.headChanged) })
	return client
}

// rankNodes returns the registry nodes by descending revision, equal ones in
// random order, and the first one's head, which may be nil. A paused node falls behind in this order.
func (c *registryClient) rankNodes() (nodes []network.Identity, best *peerpb.BoardHead) {
	members := c.follower.GetChain().GetLatestRoster().Registries
	heads := map[network.Identity]*peerpb.BoardHead{}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, index := range rand.Perm(len(members)) {
		identity := members[index].Identity
		nodes = append(nodes, identity)
		if c.runtime.Mesh.IsConnected(identity) {
			heads[identity] = c.heads[identity]
		}
	}
	slices.SortStableFunc(nodes, func(a, b network.Identity) int { return cmp.Compare(heads[b].GetRevision(), heads[a].GetRevision()) })
	return nodes, heads[nodes[0]]
}

func (c *registryClient) getHead() *peerpb.BoardHead {
	_, head := c.rankNodes()
	return head
}

// getHedgeDelay allows for the queue at a registry node, where n keypers fetch n dealings at once.
// It is 0.2 s for 64 keypers and 3.3 s for 256, whose earlier hedges would only lengthen that queue.
// A post with a coverage proof of proofSize bytes also waits for the node's part of all n proofs.
func (c *registryClient) getHedgeDelay(proofSize int) time.Duration {
	const delayPerDealing, delayPerProofByte, maxDelay = 50 * time.Microsecond, time.Microsecond, 4 * time.Second
	roster := c.follower.GetChain().GetLatestRoster()
	keyperCount := time.Duration(len(roster.Keypers))
	proofDelay := keyperCount * time.Duration(proofSize/len(roster.Registries)) * delayPerProofByte
	return min(max(registrysync.HedgeDelay, keyperCount*keyperCount*delayPerDealing)+proofDelay, maxDelay)
}

// fetchEntries returns at least one unverified entry of a board, from index first on.
func (c *registryClient) fetchEntries(ctx context.Context, epoch network.Epoch, first uint64) ([][]byte, error) {
	nodes, _ := c.rankNodes()
	var response peerpb.BoardResponse
	request := &peerpb.BoardRequest{Epoch: uint64(epoch), FirstIndex: first}
	err := registrysync.CallAny(ctx, c.runtime.Mesh, nodes, transport.KindBoardFetch, request, c.getHedgeDelay(0), func(_ network.Identity, encoded []byte) error {
		if err := protolimit.Unmarshal(encoded, &response); err != nil || len(response.GetEntries()) > 0 {
			return err
		}
		return fmt.Errorf("the board of epoch %d has no entry %d", epoch, first)
	})
	return response.GetEntries(), err
}

// fetchCoverageProof returns a dealer's unverified coverage proof.
func (c *registryClient) fetchCoverageProof(ctx context.Context, epoch network.Epoch, dealer network.KeyperIndex) ([]byte, error) {
	nodes, _ := c.rankNodes()
	var response peerpb.BoardResponse
	request := &peerpb.BoardRequest{Epoch: uint64(epoch), CoverageDealer: new(uint32(dealer))}
	accept := func(_ network.Identity, encoded []byte) error { return protolimit.Unmarshal(encoded, &response) }
	err := registrysync.CallAny(ctx, c.runtime.Mesh, nodes, transport.KindBoardFetch, request, c.getHedgeDelay(0), accept)
	return response.GetCoverageProof(), err
}

// post returns nil once the command is committed or redundant.
func (c *registryClient) post(ctx context.Context, request *command) error {
	nodes, _ := c.rankNodes()
	hedgeDelay := c.getHedgeDelay(len(request.GetCoveredDealing().GetCoverageProof()))
	return registrysync.CallAny(ctx, c.runtime.Mesh, nodes, transport.KindBoardPost, request, hedgeDelay, func(network.Identity, []byte) error { return nil })
}
