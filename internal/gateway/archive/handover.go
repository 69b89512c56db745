package archive

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/tuvalo-exchange/tuvalo/internal/node/auctionlog"
	"github.com/tuvalo-exchange/tuvalo/internal/node/releasedriver"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// HandoverService takes the attestations of removed keypers, which the mesh refuses after their last erasure.
// Anyone may call it: an attestation is signed, and is stored only if the archive lacks it.
type HandoverService struct {
	HandoverConfig
	// calls limits the anonymous callers to one core.
	calls       *semaphore.Weighted
	recordBytes *rate.Limiter
}

// recordBytesPerSecond bounds the auction records that all callers get beyond one for each call. They leave on the link of the leader's appends.
const recordBytesPerSecond = 2 << 20

// HandoverConfig holds a HandoverService's dependencies.
type HandoverConfig struct {
	Rounds, Locks *Archive
	Auctions      *auctionlog.Copy
	// ListKeptRosters returns the replaced committees that the auctions still need.
	ListKeptRosters func() []*network.Roster
	// Now reads the wall clock.
	Now func() time.Time
}

// NewHandoverService returns the service of config's archives.
func NewHandoverService(config HandoverConfig) *HandoverService {
	return &HandoverService{HandoverConfig: config, calls: semaphore.NewWeighted(1), recordBytes: rate.NewLimiter(recordBytesPerSecond, recordBytesPerSecond)}
}

// HandOverAttestations stores the request's attestations, and names the next rounds that lack one of that keyper.
func (s *HandoverService) HandOverAttestations(
	ctx context.Context, request *connect.Request[peerpb.HandOverAttestationsRequest],
) (*connect.Response[peerpb.HandOverAttestationsResponse], error) {
	var response *peerpb.HandOverAttestationsResponse
	err := s.serveKeyper(ctx, s.Rounds, request.Msg, func(ctx context.Context, keyper network.Identity, lastVersion uint64) (err error) {
		if response, err = s.Rounds.findUnattested(ctx, keyper, lastVersion, network.Round(request.Msg.GetFirstRound())); err == nil {
			response.TimeMs = uint64(s.Now().UnixMilli())
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return connect.NewResponse(response), nil
}

// HandOverLockAttestations is HandOverAttestations for the locks of auctions. It also supplies the records that the keyper lacks.
func (s *HandoverService) HandOverLockAttestations(
	ctx context.Context, request *connect.Request[peerpb.HandOverLockAttestationsRequest],
) (*connect.Response[peerpb.HandOverLockAttestationsResponse], error) {
	response, handover := &peerpb.HandOverLockAttestationsResponse{}, request.Msg.GetHandover()
	err := s.serveKeyper(ctx, s.Locks, handover, func(ctx context.Context, keyper network.Identity, _ uint64) (err error) {
		if err := s.Auctions.WaitReplayed(ctx); err != nil {
			return err
		}
		// A later lock can have an earlier committee, so only the last lock ends the search.
		if response.Handover, err = s.Locks.findUnattested(ctx, keyper, math.MaxUint64, network.Round(handover.GetFirstRound())); err != nil {
			return err
		}
		response.Handover.Entry, response.Handover.TimeMs = nil, uint64(s.Now().UnixMilli())
		response.Records = s.readRecords(request.Msg)
		response.IsCommitteeNeeded = slices.ContainsFunc(s.ListKeptRosters(), func(roster *network.Roster) bool {
			_, isMember := roster.FindMember(network.RoleKeyper, keyper)
			return isMember
		})
		return nil
	})
	if err != nil {
		return nil, err
	}
	return connect.NewResponse(response), nil
}

// readRecords never waits, so a flood shortens a keyper's answers without delaying them.
func (s *HandoverService) readRecords(request *peerpb.HandOverLockAttestationsRequest) [][]byte {
	return s.Auctions.ReadRecordsAfter(request.GetRecordIndex(), request.GetRosterVersion(), func(byteCount int) bool {
		return s.recordBytes.AllowN(time.Now(), byteCount)
	})
}

// serveKeyper stores the attestations of request in archive, and then calls answer with the keyper's last roster version.
func (s *HandoverService) serveKeyper(
	ctx context.Context, archive *Archive, request *peerpb.HandOverAttestationsRequest, answer func(context.Context, network.Identity, uint64) error,
) error {
	var reader convert.Reader
	keyper := convert.ReadFixed[network.Identity](&reader, "keyper", request.GetKeyper())
	chain, inbox := archive.Rosters.GetChain(), map[network.Round]map[network.Identity]network.Attestation{}
	for _, item := range request.GetAttestations() {
		// A wait for a later release would hold up the other callers.
		if round := network.Round(item.GetRound()); round <= archive.Releases.GetReleasedThrough() {
			inbox[round] = map[network.Identity]network.Attestation{keyper: reader.ReadAttestation(item.GetAttestation())}
		}
	}
	lastVersion, found := findLastRosterVersion(chain, keyper)
	if reader.Err != nil {
		return connect.NewError(connect.CodeInvalidArgument, reader.Err)
	} else if !found || lastVersion == chain.GetLatestRoster().Version {
		return connect.NewError(connect.CodeFailedPrecondition, fmt.Errorf("%s is not a removed keyper", keyper))
	} else if !archive.IsLeader() {
		return connect.NewError(connect.CodeUnavailable, errors.New("only the leader of the default market collects attestations"))
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	if err := s.calls.Acquire(ctx, 1); err != nil {
		return connect.NewError(connect.CodeUnavailable, err)
	}
	defer s.calls.Release(1)
	err := archive.commitInbox(ctx, inbox)
	if err == nil {
		err = answer(ctx, keyper, lastVersion)
	}
	if err != nil {
		return connect.NewError(connect.CodeUnavailable, err)
	}
	return nil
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
// The search is complete at a roster after lastVersion or, if that is the maximum, at the end of the schedule.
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
	for first <= lastScheduled && a.isLost(first) {
		first++
	}
	if lastVersion == math.MaxUint64 && first > lastScheduled {
		return &peerpb.HandOverAttestationsResponse{NextRound: uint64(first), IsComplete: true}, nil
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
		if batchFirst != round || a.isLost(round) || containsKeyper(attestations, index, int(batchLast-round)+1) {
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
