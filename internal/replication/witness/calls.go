package witness

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/replication"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/credential"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	callTimeout = 5 * time.Second
	// minBytesPerSecond is the slowest transfer of revocations that does not time out.
	minBytesPerSecond = 20_000
	// fullDiskDelay is how long a node with a full disk waits before it confirms a record from memory.
	fullDiskDelay = 100 * time.Millisecond
)

type response = peerpb.GenerationResponse

type registryAnswer struct {
	*response
	registry network.Identity
}

// getCallTimeout returns the timeout of a call that transfers byteCount bytes.
func getCallTimeout(byteCount int) time.Duration {
	return callTimeout + time.Duration(byteCount/minBytesPerSecond)*time.Second
}

// caller is a gateway with the ID of its market, in hexadecimal.
type caller struct {
	identity network.Identity
	market   string
}

// handleCall lets a gateway reach only the records of its own market.
func handleCall[R any, P interface {
	*R
	proto.Message
}](s *Server, kind transport.Kind, serve func(context.Context, caller, P) (*response, error)) {
	s.runtime.Mesh.HandleCall(kind, func(ctx context.Context, gateway network.Identity, payload []byte) ([]byte, error) {
		request, market := P(new(R)), s.runtime.Mesh.GetPeerMarket(gateway)
		if market == (network.Hash{}) {
			return nil, fmt.Errorf("%s is not a gateway of any market", gateway)
		}
		if err := s.follower.CheckGateway(gateway); err != nil {
			return nil, err
		}
		// Unknown fields would be stored, and escape the bounds on what is known.
		if err := (proto.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(payload, request); err != nil {
			return nil, err
		}
		result, err := serve(ctx, caller{gateway, market.String()}, request)
		if err != nil {
			return nil, err
		}
		result.RosterVersion, result.IsMinimumLifted = s.follower.GetChain().GetLatestRoster().Version, s.keypers.IsLifted()
		return proto.Marshal(result)
	})
}

func (s *Server) serveReport(ctx context.Context, from caller, request *peerpb.GenerationRequest) (*response, error) {
	if err := checkRecord(request.GetRecord()); err != nil {
		return nil, err
	}
	generation := replication.Generation{Number: request.GetReplicaNumber(), GroupID: request.GetReplicaGroupId()}
	rounds := decodeRounds(request.GetReservedRounds())
	if request.GetHasAllReservations() {
		s.revocations.damagedMarkets.Delete(from.market) // The leader has just copied all revocations to a majority.
	}
	s.mutex.Lock()
	// Concurrent calls can overtake each other, and a gateway's generation falls only with a restart.
	if generation.Compare(s.announced[from.identity]) > 0 {
		s.announced[from.identity] = generation
	}
	reserved := s.reservations[from.market]
	reserved = marketReservations{uniteRounds(reserved.rounds, rounds), reserved.isComplete || request.GetHasAllReservations()}
	s.reservations[from.market] = reserved
	// The flag is read first, because it vouches for the record.
	result := &response{StartToken: s.getStartToken(from.market), HasAllReservations: reserved.isComplete}
	result.IsCatchingUp = !s.hasMergedPeers() || result.GetStartToken() != 0
	result.Record = s.mergeRecord(from.market, request.GetRecord())
	if slices.Contains(request.GetVouchedStartTokens(), s.startToken) && getGeneration(result.GetRecord()) == generation {
		s.vouchedMarkets[from.market] = true
	}
	changeCount := s.table.GetChangeCount()
	s.mutex.Unlock()
	if !request.GetAwaitsSync() {
		return result, nil
	}
	// A full disk must not stop the markets. The delay lets the nodes that can write form the majority, if there are enough.
	for {
		syncContext, cancel := context.WithTimeout(ctx, fullDiskDelay)
		err := s.table.WaitSynced(syncContext, changeCount)
		if cancel(); err == nil || ctx.Err() != nil || s.runtime.Data.IsBlocked() {
			return result, ctx.Err()
		}
	}
}

// serveClaim merges the claim before it reads anything. A reservation or a revocation
// that it misses is therefore answered with the claim, and its sender does not rely on it.
func (s *Server) serveClaim(ctx context.Context, from caller, claimed *record) (*response, error) {
	if err := checkRecord(claimed); err != nil {
		return nil, err
	}
	if err := s.waitUntilCaughtUp(ctx); err != nil {
		return nil, err
	}
	s.mutex.Lock()
	if err := checkClaimFormat(s.getRecord(from.market), claimed); err != nil {
		s.mutex.Unlock()
		return nil, err
	}
	merged := s.mergeRecord(from.market, claimed)
	changeCount, reserved := s.table.GetChangeCount(), s.reservations[from.market]
	s.mutex.Unlock()
	copies, encoded, err := s.revocations.addRevocations(from.market, nil)
	if claimed.GetOmitsRevocations() {
		copies = nil
	}
	hash := sha256.Sum256(encoded)
	_, isDamaged := s.revocations.damagedMarkets.Load(from.market)
	return &response{
		Record: merged, Revocations: copies.GetRevocations(), TermStarts: copies.GetTermStarts(),
		RevocationsHash: hash[:], HasLostRevocations: isDamaged,
		ReservedRounds: encodeRounds(reserved.rounds), HasAllReservations: reserved.isComplete,
	}, errors.Join(err, s.table.WaitSynced(ctx, changeCount))
}

func (s *Server) serveRevocations(_ context.Context, from caller, request *peerpb.Revocations) (*response, error) {
	// A write would block the readers of the revocations until the disk has space.
	if s.runtime.Data.IsBlocked() && !slices.ContainsFunc(request.GetRevocations(), func(entry *revocation) bool { return !isLoggedChange(entry) }) {
		return nil, errors.New("store an enrolment or a term start: the disk is full")
	}
	_, _, err := s.revocations.addRevocations(from.market, request)
	return &response{Record: s.getRecord(from.market)}, err
}

// IsCredentialRevoked reports whether this registry node has a copy of the credential's revocation. It reads the market's file.
func (s *Server) IsCredentialRevoked(marketID network.Hash, id credential.ID) (bool, error) {
	all, _, err := s.revocations.addRevocations(marketID.String(), nil)
	return slices.Contains(Grant{revocations: all.GetRevocations()}.ListRevokedCredentials(), id), err
}

// callRegistry sends request to the registry nodes of roster, learns their records and yields the responses that count
// toward a majority.
func (c *Client) callRegistry(ctx context.Context, roster *network.Roster, kind transport.Kind, request proto.Message) iter.Seq[registryAnswer] {
	return func(yield func(registryAnswer) bool) {
		ctx, cancel := context.WithTimeout(ctx, getCallTimeout(proto.Size(request)))
		defer cancel()
		registries := listIdentities(roster.Registries)
		for result := range transport.CallAll(ctx, registries, transport.NewCall[response](c.runtime.Mesh, kind, request)) {
			c.learnRecord(result.Value.GetRecord())
			// A majority of roster need not intersect one of a later version.
			counts := result.Err == nil && result.Value.GetRosterVersion() <= roster.Version
			if counts && !yield(registryAnswer{result.Value, result.Peer}) {
				return
			}
		}
	}
}

// callMajority returns the first responses of a registry majority.
func (c *Client) callMajority(ctx context.Context, kind transport.Kind, request proto.Message) (responses []registryAnswer, err error) {
	roster := c.follower.GetChain().GetLatestRoster()
	for next := range c.callRegistry(ctx, roster, kind, request) {
		if responses = append(responses, next); len(responses) == roster.GetRegistryMajority() {
			return responses, nil
		}
	}
	return nil, fmt.Errorf("store the %s: %d registry nodes answered, expected %d",
		kind, len(responses), roster.GetRegistryMajority())
}
