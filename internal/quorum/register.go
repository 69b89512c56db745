package quorum

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// Durability says for which fsync a holder waits. With either, a confirmed value survives a power loss.
type Durability int

const (
	// SyncedWithRelease is for frequent writes. A holder with a slow disk waits for the fsync of its next release (sync_policy.go).
	SyncedWithRelease Durability = iota
	// Synced makes each holder of a changed value start an fsync at once.
	Synced
)

var errUnreadable = errors.New("it cannot read a file in " + Subdirectory + "/; check its disk or, if the file is lost for good, delete it")

// Config describes a register.
type Config[T proto.Message] struct {
	Group Group
	Name  string
	// Merge returns a value that includes both arguments. Either may be nil, and it modifies neither.
	Merge func(a, b T) T
	// Check refuses a value that another node has signed. It may be nil.
	Check func(T) error
	// GetFence returns the numbers by which a value supersedes another writer's. It may be nil.
	GetFence func(T) []uint64
	// NeedsThreshold makes a write fail without a threshold of holders, also while the minimum is lifted.
	NeedsThreshold bool
	// Dependencies are other registers of Group. Each holder of a write also has what this process has confirmed in them before.
	Dependencies []Dependency
}

// Register is one process's handle on a value at the keypers. It is safe for concurrent use.
// Each call is one attempt, and nobody may modify a value that it takes or returns.
type Register[T proto.Message] struct {
	client  *Client
	config  Config[T]
	session uint64
	// spacing is a time.Duration.
	spacing atomic.Int64
	fastest fastestKeypers

	mutex sync.Mutex
	value T
	// mergedVersions lists the other sessions' entries that value includes, the most recently read last.
	mergedVersions []*version
	// hasNewSession is set if mergedVersions has a session that signed lacks.
	hasNewSession bool
	signed        *entry
	// confirmed is the latest signed entry whose write has succeeded.
	confirmed *entry
	// fetchTokens has the token in each keyper's last answer, and fetchCount counts their changes.
	fetchTokens map[network.Identity]uint64
	fetchCount  uint64
}

// NewRegister performs no I/O.
func NewRegister[T proto.Message](client *Client, config Config[T]) *Register[T] {
	return &Register[T]{client: client, config: config, session: rand.Uint64(), fetchTokens: map[network.Identity]uint64{}}
}

// Get returns the merger of all that this process has written or read, whether or not it is confirmed.
func (r *Register[T]) Get() T {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.value
}

// GetSpacing returns the time between two writes that the keypers asked for in the last one.
func (r *Register[T]) GetSpacing() time.Duration { return time.Duration(r.spacing.Load()) }

// CountPossibleFetches returns a number that a write raises if a holder may have answered a Fetch since its previous write.
// If it is the same after a write as at some earlier time, every Fetch that began after that time returns the written value.
func (r *Register[T]) CountPossibleFetches() uint64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.fetchCount
}

func (r *Register[T]) recordFetchToken(keyper network.Identity, token uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.fetchTokens[keyper] != token {
		r.fetchTokens[keyper] = token
		r.fetchCount++
	}
}

// Write merges value into the register. It returns Get, which then includes the values that the holders had.
func (r *Register[T]) Write(ctx context.Context, value T, durability Durability) (T, error) {
	err := r.writeValue(ctx, value, durability, true)
	return r.Get(), err
}

// WriteBlind is Write, but merges only the holders' values with a higher fence. Normally neither side then checks a signature.
// The entries of ended sessions stay at the keypers until some member calls Write or Read.
func (r *Register[T]) WriteBlind(ctx context.Context, value T, durability Durability) error {
	return r.writeValue(ctx, value, durability, false)
}

// Fetch returns Get, which then includes every write that was confirmed before the call. Any node may call it.
func (r *Register[T]) Fetch(ctx context.Context) (T, error) {
	err := r.fetchValues(ctx, nil)
	return r.Get(), err
}

// Read is Fetch for a member. Each keyper syncs fence, which may be nil, before it answers, so a Write that Read misses
// returns the fence. Read then confirms its result, so that no later one returns less.
func (r *Register[T]) Read(ctx context.Context, fence T) (T, error) {
	signed, err := r.signValue(fence)
	if err == nil {
		err = r.fetchValues(ctx, signed)
	}
	if err != nil {
		return r.Get(), err
	}
	return r.Write(ctx, fence, Synced)
}

// signValue returns the previous entry if that is as good, because the keypers have probably synced it.
func (r *Register[T]) signValue(value T) (*entry, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	merged := r.config.Merge(r.value, value)
	encoded, err := proto.MarshalOptions{Deterministic: true}.Marshal(merged)
	if err != nil || r.signed != nil && !r.hasNewSession && bytes.Equal(encoded, r.signed.GetValue()) {
		return r.signed, err
	}
	signer := network.GetIdentity(r.client.key)
	next := &entry{
		Group: r.config.Group[:], Name: r.config.Name, Value: encoded, Signer: signer[:], MergedVersions: slices.Clone(r.mergedVersions),
		Version: &version{Session: r.session, Sequence: r.signed.GetVersion().GetSequence() + 1},
	}
	if r.config.GetFence != nil {
		next.Fence = r.config.GetFence(merged)
	}
	signature := network.Sign(r.client.key, computeDigest(r.client.networkID, next))
	next.Signature = signature[:]
	if err := checkEntry(next); err != nil {
		return nil, err
	}
	r.value, r.signed, r.hasNewSession = merged, next, false
	return next, nil
}

func (r *Register[T]) newQuery() *peerpb.QuorumQuery {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	own := &version{Session: r.session, Sequence: r.signed.GetVersion().GetSequence()}
	return &peerpb.QuorumQuery{Group: r.config.Group[:], Name: r.config.Name, KnownVersions: append(slices.Clone(r.mergedVersions), own)}
}

// mergeEntries takes trusted entries. It ignores one with an invalid value, which must not stop the group.
func (r *Register[T]) mergeEntries(entries []*entry) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, e := range entries {
		session := e.GetVersion().GetSession()
		if e.GetName() != r.config.Name || session == r.session || includesVersion(r.mergedVersions, e.GetVersion()) {
			continue
		}
		value := newMessage[T]()
		if proto.Unmarshal(e.GetValue(), value) != nil || r.config.Check != nil && r.config.Check(value) != nil {
			continue
		}
		r.value = r.config.Merge(r.value, value)
		previousCount := len(r.mergedVersions)
		versions := append(slices.DeleteFunc(r.mergedVersions, func(v *version) bool { return v.GetSession() == session }), e.GetVersion())
		r.hasNewSession = r.hasNewSession || len(versions) > previousCount
		r.mergedVersions = versions[max(0, len(versions)-maxVersionCount):]
	}
}

func (r *Register[T]) writeValue(ctx context.Context, value T, durability Durability, hasQuery bool) error {
	signed, err := r.signValue(value)
	if err != nil {
		return err
	}
	committee, err := r.client.GetServingCommittee()
	if err != nil && r.client.IsLifted() && !r.config.NeedsThreshold {
		return nil
	} else if err != nil {
		return fmt.Errorf("%w: %w", ErrNoQuorum, err)
	}
	required := listConfirmedEntries(r.config.Dependencies)
	request := &peerpb.QuorumRequest{Entry: signed, AwaitsSync: durability == Synced, RequiredVersions: convert.Map(required, (*entry).GetVersion)}
	if hasQuery {
		request.Query = r.newQuery()
	}
	confirm := r.client.Confirm
	if r.config.NeedsThreshold {
		confirm = r.client.confirmWithThreshold
	}
	if durability == SyncedWithRelease && !hasQuery {
		if r.sendWrite(ctx, committee, request, required, r.fastest.confirmThreshold) == nil {
			return nil
		}
		confirm = r.fastest.rankHolders(confirm)
	}
	return r.sendWrite(ctx, committee, request, required, confirm)
}

// sendWrite makes the calls of request that confirm chooses.
func (r *Register[T]) sendWrite(ctx context.Context, committee *network.Roster, request *peerpb.QuorumRequest, required []*entry, confirm confirmFunc) error {
	signed, hasQuery, durability := request.GetEntry(), request.GetQuery() != nil, SyncedWithRelease
	if request.GetAwaitsSync() {
		durability = Synced
	}
	send := r.client.newCall(request)
	received := make(chan *peerpb.QuorumResponse, len(committee.Keypers))
	err := confirm(ctx, committee, func(ctx context.Context, keyper network.Identity) error {
		answer, err := send(ctx, keyper)
		if err != nil {
			return err
		}
		r.recordFetchToken(keyper, answer.GetFetchToken())
		switch received <- answer; {
		case answer.GetIsFull():
			return newFullError(signed)
		case hasQuery && answer.GetIsUnreadable():
			return errUnreadable
		}
		if err := r.client.checkAnswer(committee, request, answer); err != nil || !answer.GetLacksRequiredVersion() {
			return err
		}
		return r.client.sendEntries(ctx, keyper, required, durability)
	})
	if err == nil {
		r.recordConfirmedEntry(signed)
	}
	close(received)
	var answers []*peerpb.QuorumResponse
	for answer := range received {
		answers = append(answers, answer)
	}
	// Also after a failure: a full register has returned its entries, and the next write replaces them.
	r.mergeEntries(r.client.selectTrusted(committee, answers))
	r.spacing.Store(int64(selectSpacing(committee, answers)))
	return err
}

// selectSpacing returns the median, which the liars among a threshold cannot choose. Among fewer answers they could.
func selectSpacing(committee *network.Roster, answers []*peerpb.QuorumResponse) time.Duration {
	spacings := make([]time.Duration, len(answers))
	for index, answer := range answers {
		spacings[index] = time.Duration(min(answer.GetSpacingMicroseconds(), uint64(CallTimeout.Microseconds()))) * time.Microsecond
	}
	switch slices.Sort(spacings); {
	case len(spacings) >= committee.Threshold:
		return spacings[len(spacings)/2]
	case len(spacings) > 0:
		return spacings[0]
	}
	return 0
}

// fetchValues stores fence, unless it is nil, at the serving committee.
func (r *Register[T]) fetchValues(ctx context.Context, fence *entry) error {
	serving, predecessors, err := r.client.listCommittees()
	if err != nil {
		return err
	}
	entries, err := r.client.fetchEntries(ctx, serving, predecessors, &peerpb.QuorumRequest{Entry: fence, AwaitsSync: fence != nil, Query: r.newQuery()})
	r.mergeEntries(entries)
	return err
}
