package registrysync

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/entrycache"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/protolimit"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// HedgeDelay is how long a call with a small response waits for a peer before it also asks the next.
	HedgeDelay  = 200 * time.Millisecond
	callTimeout = 10 * time.Second
	retryDelay  = 100 * time.Millisecond
	// maxCandidateCount bounds the peers of a fetch that no head has announced.
	maxCandidateCount = 8
	maxDemandCount    = 64
)

// CallAny sends request to the peers in order until accept returns nil for a
// response. It moves on at once after a failure, and after hedgeDelay without
// cancelling the call to a silent peer. accept runs on the caller's goroutine.
func CallAny(
	ctx context.Context,
	mesh *transport.Mesh,
	peers []network.Identity,
	kind transport.Kind,
	request proto.Message,
	hedgeDelay time.Duration,
	accept func(peer network.Identity, response []byte) error,
) error {
	return CallAnyListed(ctx, mesh, func() []network.Identity { return peers }, kind, request, hedgeDelay, accept)
}

// CallAnyListed is CallAny for peers that announce what they have. The first to do so may
// be lying or have lost power since, so those that listPeers returns later join the attempt.
func CallAnyListed(
	ctx context.Context,
	mesh *transport.Mesh,
	listPeers func() []network.Identity,
	kind transport.Kind,
	request proto.Message,
	hedgeDelay time.Duration,
	accept func(peer network.Identity, response []byte) error,
) error {
	encoded, err := proto.Marshal(request)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	call := func(ctx context.Context, peer network.Identity) ([]byte, error) {
		return mesh.Call(ctx, peer, kind, encoded)
	}
	err = fmt.Errorf("%s: no peer is available", kind)
	for result := range transport.CallListed(ctx, listPeers, hedgeDelay, call) {
		if err = result.Err; err == nil {
			err = accept(result.Peer, result.Value)
		}
		if err == nil || ctx.Err() != nil {
			break
		}
	}
	return err
}

// selectCandidates returns the connected peers in random order, registry nodes first.
func (f *Follower) selectCandidates(peers []network.Identity) []network.Identity {
	var registries, others []network.Identity
	for _, index := range rand.Perm(len(peers)) {
		switch peer := peers[index]; {
		case !f.config.Mesh.IsConnected(peer):
		case f.isRegistry(peer):
			registries = append(registries, peer)
		default:
			others = append(others, peer)
		}
	}
	return append(registries, others...)
}

// fetchUpdate imports the responses of the candidates until isDone accepts one's entries.
func (f *Follower) fetchUpdate(
	ctx context.Context,
	listCandidates func() []network.Identity,
	request *peerpb.ScheduleRequest,
	isDone func([]*network.ScheduleEntry) bool,
) bool {
	request.OmitRepeatedEpochs = true
	f.addHashes(request.GetHead())
	err := CallAnyListed(
		ctx,
		f.config.Mesh,
		listCandidates,
		transport.KindScheduleFetch,
		request,
		HedgeDelay,
		func(peer network.Identity, response []byte) error {
			update, err := f.parseUpdate(peer, response)
			if err != nil {
				return err
			}
			entries, err := f.importResponse(peer, update)
			if isDone(entries) {
				return nil
			}
			return errors.Join(errors.New("the response lacks the requested data"), err)
		},
	)
	if err != nil {
		f.config.Log.Debug("fetch the schedule", "error", err)
	}
	return err == nil
}

// parseUpdate decodes the response of peer, and refuses it if their histories conflict.
func (f *Follower) parseUpdate(peer network.Identity, response []byte) (*peerpb.ScheduleUpdate, error) {
	update := &peerpb.ScheduleUpdate{}
	if err := protolimit.Unmarshal(response, update); err != nil {
		return nil, err
	}
	isConflicting := update.GetIsConflicting() || f.contradictsHead(update.GetHead(), true)
	f.heads.setConflict(peer, isConflicting)
	if isConflicting {
		return nil, errConflict
	}
	restoreRepeatedEpochs(update.GetEntries())
	return update, nil
}

// fetchAfterHead reports whether a peer has supplied what follows own.
func (f *Follower) fetchAfterHead(ctx context.Context, own *peerpb.ScheduleHead) bool {
	listCandidates := func() []network.Identity { return f.selectCandidates(f.heads.listPeersAhead(own)) }
	return f.fetchUpdate(ctx, listCandidates, &peerpb.ScheduleRequest{Head: own}, func([]*network.ScheduleEntry) bool { return isAhead(f.GetHead(), own) })
}

// fetchFromAnyPeer is fetchUpdate with at most maxCandidateCount of all peers.
func (f *Follower) fetchFromAnyPeer(ctx context.Context, request *peerpb.ScheduleRequest, isDone func([]*network.ScheduleEntry) bool) bool {
	candidates := f.selectCandidates(f.ListPeers(network.Roles...))
	return f.fetchUpdate(ctx, func() []network.Identity { return candidates[:min(len(candidates), maxCandidateCount)] }, request, isDone)
}

// runFetch fetches from the peers that have announced a newer head.
func (f *Follower) runFetch(ctx context.Context) error {
	for {
		own := f.GetHead()
		ahead := f.heads.listPeersAhead(own)
		if len(ahead) == 0 {
			select {
			case <-ctx.Done():
				return nil
			case <-f.heads.received:
				continue
			}
		}
		if !f.fetchAfterHead(ctx, own) {
			// The claim of a keyper or gateway triggers one attempt, so that liars cause no endless retries.
			f.heads.forgetClaims(ahead)
			if !wakeup.Sleep(ctx, retryDelay) {
				return nil
			}
		}
	}
}

// runDemands fetches the entries that GetEntry has missed.
func (f *Follower) runDemands(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case round := <-f.demands:
			request := &peerpb.ScheduleRequest{Head: f.GetHead(), Selector: &peerpb.ScheduleRequest_Round{Round: uint64(round)}}
			hasRound := func(entries []*network.ScheduleEntry) bool { return entrycache.FindEntry(entries, round) != nil }
			_, err := f.lookUpEntry(round)
			if err != nil && !f.fetchFromAnyPeer(ctx, request, hasRound) {
				wakeup.Sleep(ctx, retryDelay)
			}
			// The entry may have come from the backfill, which signals nobody.
			f.subscribers.Notify()
		}
	}
}

// fetchEntries returns verified entries from index first on, or none.
func (f *Follower) fetchEntries(ctx context.Context, first uint64) (fetched []*network.ScheduleEntry) {
	keep := func(entries []*network.ScheduleEntry) bool {
		fetched = entries
		return slices.ContainsFunc(entries, func(entry *network.ScheduleEntry) bool { return entry.Assignment.Index == first })
	}
	if f.store.source != nil {
		if entries, _ := f.importUpdate(f.readLog(first), false); keep(entries) {
			return fetched
		}
	}
	request := &peerpb.ScheduleRequest{Head: f.GetHead(), Selector: &peerpb.ScheduleRequest_FirstIndex{FirstIndex: first}}
	f.fetchFromAnyPeer(ctx, request, keep)
	return fetched
}
