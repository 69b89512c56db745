package transfer

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sort"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/membership"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/raftlog"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/store"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// If no replica can supply a block of a state of format 1, an operator can have one replica salvage the other keys.
//
// Invariants:
//   - A salvaged state is the result of no log, so it gets a new group ID and new Raft IDs. The replica therefore
//     takes no part in its former group and serves none of its repairs. It can only be the source of a rebuild.
//   - The replica has the newest log, and applies all of it, as a rebuild would.
//   - The damaged state is never deleted.

// StateSalvage is a state machine's part in a salvage.
type StateSalvage struct {
	// Prefixes holds the first bytes that its keys can have, in ascending order.
	Prefixes []byte
	// Ranges are those of KeyLister, and may include more. Of the state, each lists from no later one.
	Ranges []KeyRange
	// RestoreInvariants makes a state that has suffered loss valid. write commits one batch, which state does not show.
	RestoreInvariants func(state pebble.Reader, loss KeyLoss, write func(fill func(*pebble.Batch) error) error) error
}

// KeyLoss says which keys a salvaged state may lack.
type KeyLoss struct {
	// Gaps holds what no replica could read.
	Gaps []KeySpan
	// Hidden holds the spans of which only the listed keys were read.
	Hidden []KeySpan
}

// ErrSalvageStarted marks an end of Salvage after which the replica may still be replaced.
var ErrSalvageStarted = errors.New("the salvage continues")

type salvageRequest struct {
	StateSalvage
	ignoreUnreachable bool
	// result has capacity 1.
	result chan error
}

// NeedsSalvage reports whether the state has format 1 and damage that the last repair could not remove.
func (r *Repairer) NeedsSalvage() bool {
	return r.hasFailedFetch.Load() && membership.GetFormat(r.store.ReadApplied().GetMembership()) == membership.FirstFormat
}

// Salvage waits for the next failure of a repair, and then replaces the replica with what all replicas can still read.
// Unless ignoreUnreachable is set, it changes nothing if one of them offers no state.
func (r *Repairer) Salvage(ctx context.Context, salvage StateSalvage, ignoreUnreachable bool) error {
	request := &salvageRequest{salvage, ignoreUnreachable, make(chan error, 1)}
	select {
	case r.salvageRequests <- request:
	case <-ctx.Done():
		return fmt.Errorf("wait for the end of the current repair: %w", ctx.Err())
	}
	select {
	case err := <-request.result:
		return err
	case <-ctx.Done():
		return fmt.Errorf("%w: %w", ErrSalvageStarted, ctx.Err())
	}
}

// prepareRequestedSalvage returns nil unless it has stored a salvaged state as the store's fetched state. The replica may be running.
// The caller calls finishSalvage while no replica runs, and then opens the store again.
func (r *Repairer) prepareRequestedSalvage(ctx context.Context) (finishSalvage func() error) {
	if r.pendingSalvage == nil {
		select {
		case r.pendingSalvage = <-r.salvageRequests:
		default:
			return nil
		}
	}
	answer := func(err error) {
		r.pendingSalvage.result <- err
		r.pendingSalvage = nil
	}
	if err := r.buildSalvagedState(ctx, r.pendingSalvage); err != nil {
		if ctx.Err() == nil {
			answer(fmt.Errorf("salvage the state: %w", err))
		}
		return nil
	}
	return func() error {
		err := r.store.SwitchToSalvagedState()
		r.hasFailedFetch.Store(false)
		answer(err)
		return err
	}
}

func (r *Repairer) buildSalvagedState(ctx context.Context, request *salvageRequest) error {
	pins, _ := r.pinStates(ctx, r.store.GetLog().GetMetadata().RaftID, r.choosePinIndex(ctx))
	copier := salvageCopier{repairer: r, StateSalvage: request.StateSalvage}
	for _, pinned := range pins {
		copier.sources = append(copier.sources, pinned.sources...)
	}
	for _, replica := range r.group.ListReplicas() {
		if !slices.Contains(copier.sources, replica) && (!request.ignoreUnreachable || len(pins) == 0) {
			return fmt.Errorf("%s offers no state, and may have the lost keys; start it, or pass --ignore-unreachable", replica)
		}
	}
	copier.target = pins[slices.Max(slices.Collect(maps.Keys(pins)))]
	if format := membership.GetFormat(copier.target.applied.GetMembership()); format != membership.FirstFormat {
		return fmt.Errorf("the newest state has format %d, expected %d", format, membership.FirstFormat)
	}
	err := r.checkNewestLog(ctx, pins)
	if err == nil {
		copier.others = r.listOtherIndexes(copier.target, pins)
		copier.state, err = r.store.CreateFetchedState()
	}
	if err != nil {
		return err
	}
	if err = copier.copyState(ctx); err == nil {
		err = r.checkPins(ctx, pins)
	}
	if err == nil {
		r.log.Error("salvaging the state without the keys that no replica can read", "gap_count", len(copier.loss.Gaps))
		err = copier.restoreInvariants(ctx)
	}
	return errors.Join(err, copier.state.GetFailure(), copier.state.Close())
}

// checkNewestLog fails if a source of pins may have a committed entry that this replica lacks.
func (r *Repairer) checkNewestLog(ctx context.Context, pins map[uint64]*pinnedIndex) error {
	if _, isCurrent := r.group.GetProgress(); isCurrent {
		return nil
	}
	for _, pinned := range pins {
		for _, source := range pinned.sources {
			if source == r.self {
				continue
			}
			fetchEntry := func(index uint64) ([]*raftpb.Entry, error) {
				return r.FetchEntries(ctx, source, index, raftlog.Position{Index: index})
			}
			applied := raftlog.Position{Term: pinned.applied.GetTerm(), Index: pinned.applied.GetIndex()}
			if isNewer, err := hasNewerCommands(fetchEntry, applied, r.store.GetLog()); err != nil {
				return err
			} else if isNewer {
				return fmt.Errorf("%s has a newer log than this node; run the command there", source)
			}
		}
	}
	return nil
}

// hasNewerCommands reports whether another replica's log is newer than own, and has a command or an applied entry that own lacks.
// Replicas that restart for repairs keep electing leaders, whose empty entries would make each log outdated in turn.
// fetchEntry returns the other log's entry at an index after applied, or none beyond its end.
func hasNewerCommands(fetchEntry func(index uint64) ([]*raftpb.Entry, error), applied raftlog.Position, own *raftlog.Log) (bool, error) {
	var err error
	entryCount := sort.Search(math.MaxInt32, func(offset int) bool {
		entries, fetchErr := fetchEntry(applied.Index + 1 + uint64(offset))
		err = cmp.Or(err, fetchErr)
		return len(entries) == 0
	})
	if err != nil {
		return false, err
	}
	_, ownLast := own.GetBounds()
	isMissing := func(position raftlog.Position) bool { return !own.HasEntry(position.Index, position.Term) }
	lastIndex := applied.Index + uint64(entryCount)
	for index := lastIndex; index > applied.Index; index-- {
		entries, err := fetchEntry(index)
		if err != nil || len(entries) == 0 {
			return true, err
		}
		position := raftlog.Position{Term: entries[0].GetTerm(), Index: index}
		if index == lastIndex && position.Compare(ownLast) <= 0 || !isMissing(position) {
			return false, nil
		}
		if entries[0].GetType() != raftpb.EntryNormal || len(entries[0].GetData()) > 0 {
			return true, nil
		}
	}
	return isMissing(applied) && (entryCount > 0 || applied.Compare(ownLast) > 0), nil
}

// checkPins fails if a source has restarted its replica, because its failed reads would otherwise pass for damage.
func (r *Repairer) checkPins(ctx context.Context, pins map[uint64]*pinnedIndex) error {
	for index, pinned := range pins {
		for _, source := range pinned.sources {
			request := &peerpb.RepairValuesRequest{Index: index, Keys: [][]byte{[]byte(store.AppliedStateKey)}}
			var response peerpb.RepairValues
			if err := r.callSource(ctx, source, transport.KindFetchValues, request, &response); err != nil || len(response.GetMutations()) == 0 {
				return errors.Join(fmt.Errorf("%s has stopped offering its state; repeat the command", source), err)
			}
		}
	}
	return nil
}

// salvageCopier copies the readable keys of target to state, and records the others in loss.
type salvageCopier struct {
	repairer *Repairer
	StateSalvage
	state   *store.State
	target  *pinnedIndex
	others  []otherIndex
	sources []network.Identity
	loss    KeyLoss
}

func (c *salvageCopier) copyState(ctx context.Context) error {
	hiddenFrom := make([][]byte, len(c.Ranges))
	c.copySpan(ctx, nil, []byte{c.Prefixes[len(c.Prefixes)-1] + 1}, func(key []byte) []byte {
		position := slices.IndexFunc(c.Ranges, func(listed KeyRange) bool { return KeySpan{listed.Lower, listed.Upper}.Overlaps(NewKeySpan(key)) })
		if position < 0 {
			return nil
		}
		hiddenFrom[position] = key
		return c.Ranges[position].Upper
	})
	for position, hidden := range c.Ranges {
		if hidden.Lower = hiddenFrom[position]; hidden.Lower == nil {
			continue
		}
		c.loss.Hidden = append(c.loss.Hidden, KeySpan{hidden.Lower, hidden.Upper})
		unlistedKey, err := copyHiddenRange(c.state, c.target.applied, hidden, func(request *peerpb.RepairValuesRequest) error {
			return c.copyValues(ctx, request)
		})
		if err != nil {
			return fmt.Errorf("read from key %x: %w", hidden.Lower, err)
		}
		if unlistedKey != nil {
			c.copySpan(ctx, unlistedKey, hidden.Upper, func([]byte) []byte { return nil })
		}
	}
	return ctx.Err()
}

// copySpan copies at least the keys from key to upper. After an unreadable key it continues at the result of skipListed,
// or else behind a gap. Consecutive gaps double, because Pebble takes a tenth of a second for each read of a damaged block.
func (c *salvageCopier) copySpan(ctx context.Context, key, upper []byte, skipListed func(key []byte) []byte) {
	for gapWidth := 1; bytes.Compare(key, upper) < 0 && ctx.Err() == nil; {
		nextKey, _, err := c.repairer.copyChunk(ctx, c.state, c.target, c.others, key)
		switch {
		case err == nil && len(nextKey) == 0:
			return
		case err == nil:
			gapWidth = 1
		default:
			if nextKey = skipListed(key); nextKey == nil {
				nextKey, gapWidth = c.findGapEnd(key, gapWidth), min(2*gapWidth, math.MaxUint8)
				c.loss.Gaps = append(c.loss.Gaps, KeySpan{key, nextKey})
			}
		}
		key = nextKey
	}
}

// findGapEnd adds width to the second byte of key. If that overflows, or key has no known prefix, it returns the next prefix.
func (c *salvageCopier) findGapEnd(key []byte, width int) []byte {
	key = slices.Concat(key, []byte{0, 0})
	position, isKnown := slices.BinarySearch(c.Prefixes, key[0])
	if isKnown {
		if second := int(key[1]) + width; second <= math.MaxUint8 {
			return []byte{key[0], byte(second)}
		}
		position++
	}
	if position == len(c.Prefixes) {
		return []byte{key[0] + 1}
	}
	return []byte{c.Prefixes[position]}
}

// copyValues empties request.Keys. A key is lost only if every source has answered that it cannot read it.
func (c *salvageCopier) copyValues(ctx context.Context, request *peerpb.RepairValuesRequest) error {
	callErr, err := c.repairer.copyReadableValues(ctx, c.state, request, c.sources)
	for ; len(request.Keys) > 0 && callErr == nil && err == nil; request.Keys = request.Keys[1:] {
		span, retry := NewKeySpan(request.Keys[0]), newValuesRequest(c.target.applied, request.Keys[:1])
		for _, other := range c.others {
			if retry.Index = other.applied.GetIndex(); callErr == nil && err == nil && !slices.ContainsFunc(other.writes, span.Overlaps) {
				callErr, err = c.repairer.copyReadableValues(ctx, c.state, retry, other.sources)
			}
		}
		if len(retry.Keys) > 0 {
			c.loss.Gaps = append(c.loss.Gaps, span)
		}
	}
	return errors.Join(callErr, err)
}

func (c *salvageCopier) restoreInvariants(ctx context.Context) error {
	err := c.state.View(func(state pebble.Reader) error {
		return c.RestoreInvariants(state, c.loss, func(fill func(*pebble.Batch) error) error {
			return c.state.WriteBatch(ctx, fill)
		})
	})
	if err != nil {
		return err
	}
	return c.state.WriteMutations(ctx, nil, c.target.applied)
}
