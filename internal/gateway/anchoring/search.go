package anchoring

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidtree"
	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/anchor"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// searchTimeout is how long a silent registry node can delay a search, and so a recovery.
const searchTimeout = time.Second

// Findings is what the registry knows of rounds that have no anchor in the log.
type Findings struct {
	// Anchors are verified, and are for the log's own bid sets.
	Anchors []proof.Anchor
	// UndecidedRounds may have had an anchor: too few registry nodes remember them, their bids are unreadable,
	// or the anchor is for other bids than the log's.
	UndecidedRounds roundset.Set
}

// findMissingAnchors asks the registry about those of the closed rounds that have no anchor in log.
func (s *Service) findMissingAnchors(
	ctx context.Context, log *bidlog.Log, trees *bidtree.Cache, closed roundset.Set,
) (findings Findings, err error) {
	missing, err := listUnanchoredRounds(log, closed)
	if err != nil {
		return findings, err
	}
	var undecided []network.Round
	for rounds := range slices.Chunk(missing, anchor.MaxSearchRoundCount) {
		searches, err := s.searchRegistry(ctx, rounds)
		if err != nil {
			return findings, err
		}
		for _, round := range rounds {
			if searches[round].IsUndecided() {
				undecided = append(undecided, round)
			} else if found := searches[round].GetAnchor(); found != nil {
				if found.BidCount == 0 && log.MayBeEmpty(ctx, round) {
					findings.Anchors = append(findings.Anchors, *found)
				} else if set, err := trees.WaitBidSet(ctx, round); err != nil {
					undecided = append(undecided, round)
				} else if set == found.BidSet {
					findings.Anchors = append(findings.Anchors, *found)
				} else {
					undecided = append(undecided, round)
					s.reportConflict(log, set, found)
				}
			}
		}
	}
	findings.UndecidedRounds = roundset.CollectRounds(undecided)
	return findings, nil
}

func listUnanchoredRounds(log *bidlog.Log, rounds roundset.Set) (unanchored []network.Round, err error) {
	for _, span := range rounds {
		stored, err := log.ReadAnchors(span.First, int(span.Count()))
		if err != nil {
			return nil, err
		}
		for offset := range stored {
			if stored[offset] == nil {
				unanchored = append(unanchored, span.First+network.Round(offset))
			}
		}
	}
	return unanchored, nil
}

// searchRegistry returns as soon as the search of each of rounds is decided.
func (s *Service) searchRegistry(ctx context.Context, rounds []network.Round) (map[network.Round]*anchor.Search, error) {
	searches, request := map[network.Round]*anchor.Search{}, &peerpb.CountersignatureRequest{IncludeCopies: true}
	for _, round := range rounds {
		entry, err := s.follower.FetchEntry(ctx, round)
		if err != nil {
			return nil, err
		}
		searches[round] = anchor.NewSearch(s.runtime.MarketID, entry.Epoch.Roster)
		request.Rounds = append(request.Rounds, uint64(round))
	}
	responders := s.fetchCountersignatures(ctx, searches, s.follower.ListPeers(network.RoleRegistry), transport.KindFetchCountersignatures, request)
	// The archives take a second call, so that a slow disk withholds nothing that its node has in memory.
	closed := max(s.log.GetProgress().ClosedThrough, s.getTriggeredRound())
	displaced := slices.DeleteFunc(slices.Clone(request.GetRounds()), func(round uint64) bool {
		return network.Round(round)+anchor.SavedRoundCount > closed || !searches[network.Round(round)].IsUndecided()
	})
	if len(displaced) > 0 {
		s.fetchCountersignatures(ctx, searches, responders, transport.KindFetchArchivedCopies, &peerpb.CountersignatureRequest{Rounds: displaced})
	}
	return searches, nil
}

// fetchCountersignatures adds the responses of peers to searches until all are decided, and returns the peers that have responded.
func (s *Service) fetchCountersignatures(
	ctx context.Context, searches map[network.Round]*anchor.Search, peers []network.Identity, kind transport.Kind, request *peerpb.CountersignatureRequest,
) (responders []network.Identity) {
	ctx, cancel := context.WithTimeout(ctx, searchTimeout)
	defer cancel()
	for result := range transport.CallAll(ctx, peers, transport.NewCall[peerpb.Countersignatures](s.runtime.Mesh, kind, request)) {
		if result.Err != nil {
			continue
		}
		if responders = append(responders, result.Peer); kind == transport.KindFetchArchivedCopies {
			addCopies(searches, result.Value) // An archive does not show that its node is a non-signer.
		} else {
			addResponse(searches, result.Peer, result.Value)
		}
		if !slices.ContainsFunc(slices.Collect(maps.Values(searches)), (*anchor.Search).IsUndecided) {
			break
		}
	}
	return responders
}

func addCopies(searches map[network.Round]*anchor.Search, response *peerpb.Countersignatures) {
	for _, encoded := range response.GetCopies() {
		if copied, err := anchor.ParseMessage[anchor.Copy](encoded); err == nil && searches[copied.Offer.Round] != nil {
			_ = searches[copied.Offer.Round].AddCountersignature(copied.Signer, copied.Countersignature) // An invalid copy is ignored.
		}
	}
}

func addResponse(searches map[network.Round]*anchor.Search, from network.Identity, response *peerpb.Countersignatures) {
	addCopies(searches, response)
	received := map[network.Round]anchor.Countersignature{}
	for _, encoded := range response.GetCountersignatures() {
		if signed, err := anchor.ParseMessage[anchor.Countersignature](encoded); err == nil {
			received[signed.Offer.Round] = signed
		}
	}
	for round, search := range searches {
		if signed, found := received[round]; found {
			_ = search.AddCountersignature(from, signed) // An invalid signature counts as no answer.
		} else if uint64(round) >= response.GetFirstKnownRound() {
			search.AddNonSigner(from)
		}
	}
}
