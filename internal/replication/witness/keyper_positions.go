package witness

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/tuvalo-exchange/tuvalo/internal/quorum"
	"github.com/tuvalo-exchange/tuvalo/internal/replication"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// recordName is the register at the keypers from which a starting registry node learns a market's record.
const recordName = "record"

// keyperReportInterval exceeds the default period, so that the confirmations of the closes make the reports unnecessary.
const keyperReportInterval = 1500 * time.Millisecond

func newRecordRegister(keypers *quorum.Client, market network.Hash, dependencies ...quorum.Dependency) *quorum.Register[*record] {
	return quorum.NewRegister(keypers, quorum.Config[*record]{
		Group: quorum.Group(market), Name: recordName, Merge: mergeRecords, Check: checkRecord, Dependencies: dependencies,
		GetFence: func(value *record) []uint64 {
			return []uint64{value.GetNumber(), value.GetGroupId(), value.GetFenceTerm()}
		},
	})
}

// keyperPositions writes a gateway's record to the keypers. The term starts have their own register, because they
// only accumulate, and the record travels with every receipt.
type keyperPositions struct {
	keypers    *quorum.Client
	record     *quorum.Register[*record]
	termStarts *quorum.Register[*peerpb.TermStarts]

	mutex sync.Mutex
	// synced is the last confirmed result of selectSyncedFields, or nil.
	synced *record
	// wasLifted is set if synced needed no minimum, so that the keypers may lack it.
	wasLifted bool
}

// newKeyperPositions makes each holder of a position hold the term starts and reserved too, because a recovery needs all three.
func newKeyperPositions(keypers *quorum.Client, market network.Hash, reserved quorum.Dependency) *keyperPositions {
	mergeAll := func(a, b *peerpb.TermStarts) *peerpb.TermStarts {
		return &peerpb.TermStarts{Starts: mergeTermStarts(replication.MaxTermStartCount, a.GetStarts(), b.GetStarts())}
	}
	termStarts := quorum.NewRegister(keypers, quorum.Config[*peerpb.TermStarts]{Group: quorum.Group(market), Name: "term-starts", Merge: mergeAll})
	return &keyperPositions{keypers: keypers, record: newRecordRegister(keypers, market, termStarts, reserved), termStarts: termStarts}
}

// selectSyncedFields returns the fields that change rarely enough for an immediate fsync at each keyper.
func selectSyncedFields(r *record) *record {
	return &record{
		Number: r.GetNumber(), GroupId: r.GetGroupId(), Starts: r.GetStarts(), Format: r.GetFormat(), TermStarts: r.GetTermStarts(),
		RevocationRevision: r.GetRevocationRevision(), FullRounds: r.GetFullRounds(), MembershipVersion: r.GetMembershipVersion(),
		HasConsumers: r.GetHasConsumers(), DiscardedRounds: r.GetDiscardedRounds(),
	}
}

// selectPositionFields returns the value for the register of the record.
func selectPositionFields(r *record) *record {
	position := proto.CloneOf(r)
	position.Synced, position.TermStarts, position.KeyperClosedRound, position.KeyperPosition = nil, nil, 0, nil
	return position
}

// confirmRecord makes one attempt to confirm known, and all term starts that the gateway has applied.
func (p *keyperPositions) confirmRecord(ctx context.Context, known *record, applied []replication.TermStart) error {
	position, fields, isLifted := selectPositionFields(known), selectSyncedFields(known), p.keypers.IsLifted()
	p.mutex.Lock()
	isSynced := proto.Equal(fields, p.synced) && (isLifted || !p.wasLifted)
	p.mutex.Unlock()
	if isSynced {
		return p.record.WriteBlind(ctx, position, quorum.SyncedWithRelease)
	}
	// These writes are not blind, so that later ones replace the entries of the gateway's earlier processes.
	var writes errgroup.Group
	writes.Go(func() error {
		starts := mergeTermStarts(replication.MaxTermStartCount, known.GetTermStarts(), encodeTermStarts(applied))
		_, err := p.termStarts.Write(ctx, &peerpb.TermStarts{Starts: starts}, quorum.Synced)
		return err
	})
	_, err := p.record.Write(ctx, position, quorum.Synced)
	if err := cmp.Or(err, writes.Wait()); err != nil {
		return err
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.synced, p.wasLifted = fields, isLifted || p.keypers.IsLifted()
	return nil
}

func (c *Client) runKeyperCalls(ctx context.Context) error {
	return c.keyperPacer.run(ctx, func() (time.Duration, error) {
		c.keyperCallCount.Inc()
		known := c.getRecord()
		err := c.positions.confirmRecord(ctx, known, c.group.ListTermStarts())
		// Only the keypers know of a higher generation or fence if the registry is restored and has not read them yet.
		c.learnRecord(c.positions.record.Get())
		if err == nil {
			c.hasKeyperConfirmation.Store(true)
			_ = c.recordKeyperConfirmation(Position{known}) // Each caller checks its own position.
		}
		return c.positions.record.GetSpacing(), err
	})
}

// runKeyperReports makes the leader repeat a failed confirmation, and update restarted keypers, also if no round closes.
func (c *Client) runKeyperReports(ctx context.Context) error {
	for wakeup.Sleep(ctx, keyperReportInterval) {
		if !c.hasKeyperConfirmation.Swap(false) && c.group.IsLeader() && c.getRecord().GetGroupId() != 0 {
			c.keyperPacer.requestCall()
		}
	}
	return nil
}

// waitForKeypers returns once call, or a repetition of it, has confirmed the record. Its error names the last failure.
func (c *Client) waitForKeypers(ctx context.Context, call *keyperCall) error {
	var cause error
	for deadline := time.Now().Add(quorum.CallTimeout); ; call = c.keyperPacer.requestCall() {
		if err := call.wait(ctx); err == nil {
			return nil
		} else if cause == nil || ctx.Err() == nil {
			cause = err
		}
		// The deadline outlasts a keyper's restart, and lets the caller hear the cause before its own timeout.
		if time.Now().After(deadline) && c.CheckKeypers() != nil || !wakeup.Sleep(ctx, catchUpRetryDelay) {
			return fmt.Errorf("confirm the bid log's position at the keypers: %w", cause)
		}
	}
}

// recordKeyperConfirmation fails if the group may have gone on without confirmed, which the keypers hold.
// The registry keeps its closed round and its entry, so that a gateway which starts during an outage of the keypers serves the earlier rounds and proofs.
func (c *Client) recordKeyperConfirmation(confirmed Position) error {
	err := confirmed.check(c.getRecord())
	if held := confirmed.record; err == nil {
		c.learnRecord(&record{
			Number: held.GetNumber(), GroupId: held.GetGroupId(),
			KeyperClosedRound: held.GetClosedRound(), KeyperPosition: &peerpb.LogPosition{Term: held.GetTerm(), Index: held.GetIndex()},
		})
	}
	return err
}

// GetKeyperClosedRound returns the last round whose close the keypers are known to have confirmed, or 0.
func (c *Client) GetKeyperClosedRound() network.Round {
	return network.Round(c.getRecord().GetKeyperClosedRound())
}

// ScanUnconfirmedCommands visits at least each applied command after the last entry that the keypers are known to have confirmed.
func (c *Client) ScanUnconfirmedCommands(ctx context.Context, visit func(command []byte)) error {
	known := c.getRecord()
	return c.group.ScanCommandsAfter(ctx, getGeneration(known), getKeyperPosition(known), visit)
}

// HasKeyperNotice reports whether the leader has said that the keypers hold position, and whether it still can.
func (c *Client) HasKeyperNotice(position Position) (isNoticed, isPossible bool) {
	entry := getCheckpoint(position.record)
	return c.notices.coversEntry(entry), isOneTerm(entry, c.group.GetApplied())
}

// AnnounceToKeypers makes one attempt to confirm position at the keypers. If they fail or are slow, it also tries through the registry.
func (c *Client) AnnounceToKeypers(ctx context.Context, position Position) error {
	c.learnRecord(position.record)
	if err := c.confirmByAnyRoute(ctx, c.keyperPacer.requestCall()); err != nil {
		return fmt.Errorf("confirm the bid log's position at the keypers: %w", err)
	}
	return c.recordKeyperConfirmation(position)
}

// AnnounceToSlowKeypers is AnnounceToKeypers for keypers whose fsyncs outlast its calls. It does not try through the registry.
func (c *Client) AnnounceToSlowKeypers(ctx context.Context, position Position) error {
	c.learnRecord(position.record)
	err := c.positions.record.WriteToSlowKeypers(ctx, selectPositionFields(c.getRecord()))
	if c.learnRecord(c.positions.record.Get()); err != nil {
		return err
	}
	return c.recordKeyperConfirmation(position)
}

// AnnounceCloseToKeypers is AnnounceToKeypers for the closed rounds of position alone, which the leader normally confirms.
func (c *Client) AnnounceCloseToKeypers(ctx context.Context, position Position) error {
	if c.notices.waitClosed(ctx, getCheckpoint(position.record), network.Round(position.record.GetClosedRound())) {
		return nil
	}
	return c.AnnounceToKeypers(ctx, position)
}

// CheckKeypers fails at once if too few keypers are reachable for Confirm.
func (c *Client) CheckKeypers() error { return c.keypers.CheckMinimum() }

// IsMinimumLifted reports whether a registry majority has last said that the keyper minimum is lifted.
func (c *Client) IsMinimumLifted() bool { return c.keypers.IsLifted() }
