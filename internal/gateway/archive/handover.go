package archive

import (
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/semaphore"

	"github.com/tuvalo-exchange/tuvalo/internal/node/releasedriver"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// HandoverService takes the attestations of removed keypers, which the mesh refuses after their last erasure.
// Anyone may call it: an attestation is signed, and is stored only if the archive lacks it.
type HandoverService struct {
	archive *Archive
	now     func() time.Time
	// calls limits the anonymous callers to one core.
	calls *semaphore.Weighted
}

// NewHandoverService returns the service of archive. now reads the wall clock.
func NewHandoverService(archive *Archive, now func() time.Time) *HandoverService {
	return &HandoverService{archive: archive, now: now, calls: semaphore.NewWeighted(1)}
}

// HandOverAttestations stores the request's attestations, and names the next rounds that lack one of that keyper.
func (s *HandoverService) HandOverAttestations(
	ctx context.Context, request *connect.Request[peerpb.HandOverAttestationsRequest],
) (*connect.Response[peerpb.HandOverAttestationsResponse], error) {
	var reader convert.Reader
	keyper := convert.ReadFixed[network.Identity](&reader, "keyper", request.Msg.GetKeyper())
	chain, inbox := s.archive.Rosters.GetChain(), map[network.Round]map[network.Identity]network.Attestation{}
	for _, item := range request.Msg.GetAttestations() {
		// A wait for a later release would hold up the other callers.
		if round := network.Round(item.GetRound()); round <= s.archive.Releases.GetReleasedThrough() {
			inbox[round] = map[network.Identity]network.Attestation{keyper: reader.ReadAttestation(item.GetAttestation())}
		}
	}
	lastVersion, found := findLastRosterVersion(chain, keyper)
	if reader.Err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, reader.Err)
	} else if !found || lastVersion == chain.GetLatestRoster().Version {
		return nil, connect.NewError(connect.CodeFailedPrecondition, fmt.Errorf("%s is not a removed keyper", keyper))
	} else if !s.archive.IsLeader() {
		return nil, connect.NewError(connect.CodeUnavailable, errors.New("only the leader of the default market collects attestations"))
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	if err := s.calls.Acquire(ctx, 1); err != nil {
		return nil, connect.NewError(connect.CodeUnavailable, err)
	}
	defer s.calls.Release(1)
	if err := s.archive.commitInbox(ctx, inbox); err != nil {
		return nil, connect.NewError(connect.CodeUnavailable, err)
	}
	response, err := s.archive.findUnattested(ctx, keyper, lastVersion, network.Round(request.Msg.GetFirstRound()))
	if err != nil {
		return nil, connect.NewError(connect.CodeUnavailable, err)
	}
	response.TimeMs = uint64(s.now().UnixMilli())
	return connect.NewResponse(response), nil
}

func findLastRosterVersion(chain *network.Chain, keyper network.Identity) (version uint64, found bool) {
	for count := chain.GetLatestRoster().Version + 1; count > 0; count-- {
		if roster, err := chain.GetRoster(count - 1); err == nil {
			if _, found := roster.FindMember(network.RoleKeyper, keyper); found {
				return roster.Version, true
			}
		}
	}
	return 0, false
}

// findUnattested searches one window of one schedule entry, from first or from the next round that the keyper's cursor does not cover.
func (a *Archive) findUnattested(
	ctx context.Context, keyper network.Identity, lastVersion uint64, first network.Round,
) (*peerpb.HandOverAttestationsResponse, error) {
	cursor, err := a.Log.ReadCursor(keyper)
	if err != nil {
		return nil, err
	}
	firstScheduled, lastScheduled := a.Schedule.GetScheduledRange()
	first = max(first, firstScheduled)
	if salvaged := a.Log.GetSalvagedRounds().Intersect(roundset.New(first, cursor)); len(salvaged) > 0 {
		first = salvaged[0].First
	} else {
		first = max(first, cursor+1)
	}
	// A cursor also passes the rounds of later committees.
	first = min(first, lastScheduled)
	entry, err := a.Schedule.FetchEntry(ctx, first)
	if err != nil {
		return nil, err
	}
	index, isMember := entry.Epoch.Roster.FindMember(network.RoleKeyper, keyper)
	if !isMember {
		return &peerpb.HandOverAttestationsResponse{
			NextRound: uint64(entry.Assignment.LastRound + 1), IsComplete: entry.Epoch.Roster.Version > lastVersion,
		}, nil
	}
	last := min(entry.Assignment.LastRound, first+windowRounds-1, a.Releases.GetReleasedThrough())
	if last < first {
		return nil, fmt.Errorf("this gateway does not hold round %d yet", first)
	}
	archived, err := a.Log.ReadAttestations(first, int(last-first)+1)
	if err != nil {
		return nil, err
	}
	response := &peerpb.HandOverAttestationsResponse{NextRound: uint64(last + 1)}
	for offset, attestations := range archived {
		round := first + network.Round(offset)
		batchFirst, batchLast := entry.GetBatch(round, a.BatchSize)
		if batchFirst != round || containsKeyper(attestations, index, int(batchLast-round)+1) {
			continue
		}
		if len(response.Releases)+int(batchLast-round) >= releasedriver.MaxHandoverCount {
			break
		}
		batch, err := a.waitBatch(ctx, round, batchLast)
		if err != nil {
			return nil, err
		}
		response.NextRound = min(response.NextRound, uint64(round))
		response.Releases = append(response.Releases, convert.Map(batch.Releases, convert.EncodeRelease)...)
	}
	if len(response.Releases) > 0 {
		response.Entry = &peerpb.ScheduleEntry{
			Assignment: convert.EncodeAssignment(entry.Assignment), Epoch: convert.EncodeEpoch(entry.Epoch.EndorsedEpoch),
		}
	}
	return response, nil
}
