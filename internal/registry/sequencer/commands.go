package sequencer

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/tuvalo-exchange/tuvalo/internal/node/auctionlog"
	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/auction"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/credential"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// request is a command whose caller waits.
type request struct {
	command auction.SignedCommand
	// revocation is the refusal of a revoked signer. Only a draft may deliver it, because an unfinished record may hold an earlier copy of the command.
	revocation error
	// verdict receives the refusal, or nil if the command is recorded or this node does not lead.
	verdict chan error
}

// commandQueue holds the commands at the leader, in the order of their arrival. It is safe for concurrent use.
// The mesh bounds the calls of each sender, so no market can crowd out another.
type commandQueue struct {
	Config
	arrivals chan struct{}

	mutex   sync.Mutex
	waiting []*request
}

func newCommandQueue(config Config) *commandQueue {
	q := &commandQueue{Config: config, arrivals: make(chan struct{}, 1)}
	config.Mesh.HandleCall(transport.KindAuctionCommand, q.serveCommand)
	return q
}

func (q *commandQueue) serveCommand(ctx context.Context, _ network.Identity, payload []byte) ([]byte, error) {
	if !q.Group.IsLeader() {
		return nil, nil
	}
	command, refusal := auction.ParseCommand(payload)
	if refusal == nil && q.Auctions.FindCommand(&command.Command) == 0 {
		waiting, err := q.addRequest(command)
		if err != nil {
			return nil, err
		}
		defer q.removeRequests(func(other *request) bool { return other == waiting })
		select {
		case refusal = <-waiting.verdict:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	// The log comes first: a draft refuses the repetition of a command that it has taken.
	if index := q.Auctions.FindCommand(&command.Command); index > 0 {
		if err := q.syncAtMajority(ctx, index); err != nil {
			return nil, err
		}
		return proto.Marshal(&peerpb.AuctionCommandResult{RecordIndex: index})
	} else if refusal != nil {
		return proto.Marshal(auctionlog.EncodeRefusal(refusal))
	}
	return nil, nil
}

func (q *commandQueue) addRequest(command auction.SignedCommand) (*request, error) {
	added := &request{command: command, verdict: make(chan error, 1)}
	if grant, err := credential.ParseGrant(command.SignedGrant); err == nil {
		if isRevoked, err := q.IsRevoked(command.MarketID, grant.ID); err != nil {
			return nil, err
		} else if isRevoked {
			added.revocation = fmt.Errorf("%w: credential %.80q is revoked", auction.ErrUnauthorized, grant.Name)
		}
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.waiting = append(q.waiting, added)
	wakeup.Signal(q.arrivals)
	return added, nil
}

func (q *commandQueue) listWaiting() []*request {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return slices.Clone(q.waiting)
}

func (q *commandQueue) removeRequests(isRemoved func(*request) bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.waiting = slices.DeleteFunc(q.waiting, isRemoved)
}

func (q *commandQueue) answerAll(verdicts map[*request]error) {
	q.removeRequests(func(waiting *request) bool {
		verdict, isJudged := verdicts[waiting]
		if isJudged {
			waiting.verdict <- verdict
		}
		return isJudged
	})
}

// releaseAll lets the callers ask the next leader.
func (q *commandQueue) releaseAll() {
	q.removeRequests(func(waiting *request) bool { waiting.verdict <- nil; return true })
}

// syncAtMajority is step 5, on which auctionlog.Log.WaitCurrent relies.
func (q *commandQueue) syncAtMajority(ctx context.Context, index uint64) error {
	ctx, cancel := context.WithTimeout(ctx, auctionlog.HolderTimeout)
	defer cancel()
	roster := q.Follower.GetChain().GetLatestRoster()
	call := transport.NewCall[peerpb.AuctionReadIndex](q.Mesh, transport.KindAuctionSync, &peerpb.AuctionHead{Index: index})
	var cause error
	holderCount := 0
	for result := range transport.CallAll(ctx, listIdentities(roster.Registries), call) {
		if result.Err != nil {
			cause = result.Err
		} else if version := result.Value.GetRosterVersion(); version > roster.Version {
			// The nodes of that roster may have copied this one already.
			cause = fmt.Errorf("registry node %.8s has roster version %d, expected %d", result.Peer, version, roster.Version)
		} else if holderCount++; holderCount == roster.GetRegistryMajority() {
			return nil
		}
	}
	return fmt.Errorf("%d registry nodes hold auction record %d, expected %d: %w", holderCount, index, roster.GetRegistryMajority(), cause)
}
