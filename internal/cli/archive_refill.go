package cli

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/client/archive"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	refillSuffix = ".refill"
	// refillInterval is far below a usual retention. Each attempt lists the whole store.
	refillInterval = time.Hour
	// firstRefillTimeout bounds how long a round that does not open delays the new ones.
	firstRefillTimeout = 5 * time.Minute
)

// archiveRefill keeps the rounds that the archive's consumer has passed, but that the store has lost.
// A consumer never moves back, so a second one holds them until they are archived again.
type archiveRefill struct {
	run     *archiveRun
	service *serviceExchange
	name    string
	// position is that of the archive's consumer.
	position network.Round

	mutex sync.Mutex
	// isHolding is set until the second consumer is known to be absent. awaitsOperator keeps it until no file is missing,
	// and hasDamagedFile for the whole run.
	isHolding, awaitsOperator, hasDamagedFile bool
}

func newArchiveRefill(run *archiveRun, service *serviceExchange, position network.Round) *archiveRefill {
	name := run.consumerName[:min(len(run.consumerName), network.MaxConsumerNameSize-len(refillSuffix))] + refillSuffix
	return &archiveRefill{run: run, service: service, name: name, position: position, isHolding: true}
}

// startRefills writes lost files again, once before it returns and then periodically.
func (r *archiveRefill) startRefills(leaseContext context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(r.run.ctx)
	stopWatching := context.AfterFunc(leaseContext, cancel)
	// These are copied, because a setback of the store changes them.
	flags, options := r.run.storeFlags, r.run.options
	r.refillFiles(ctx, flags, options, firstRefillTimeout) // holdRounds follows.
	var refills sync.WaitGroup
	refills.Go(func() {
		for wakeup.Sleep(ctx, refillInterval) {
			r.refillAndHold(ctx, flags, options)
		}
	})
	return func() {
		stopWatching()
		cancel()
		refills.Wait()
	}
}

// refillFiles returns the files that are still missing. isListed is false if it could not list the store.
func (r *archiveRefill) refillFiles(ctx context.Context, flags storeFlags, options archive.WriterOptions, timeout time.Duration) (_ []archive.MissingFiles, isListed bool) {
	run := r.run
	options.OnStored = func(file archive.File) {
		printNote(run.command, "warning: the store had lost %s, with rounds %d to %d; they are archived again", file.GetName(), file.FirstRound, file.LastRound)
	}
	attemptContext, cancel := withTimeout(ctx, timeout)
	defer cancel()
	opened, err := flags.openArchive(attemptContext, run.store, run.client.GetChain(), archive.Options{IgnoresDamagedLastFile: true})
	if err != nil {
		return nil, false // The writer reports that.
	}
	remaining, err := opened.RefillFiles(attemptContext, run.client, archiveOpener{r.service, func() bool { return false }}, options)
	if err != nil && ctx.Err() == nil {
		printNote(run.command, "warning: %v", err)
	}
	return remaining, err == nil || len(remaining) > 0
}

// refillAndHold keeps the rounds of the files that it could not write again.
func (r *archiveRefill) refillAndHold(ctx context.Context, flags storeFlags, options archive.WriterOptions) {
	if remaining, isListed := r.refillFiles(ctx, flags, options, refillInterval); isListed && ctx.Err() == nil {
		r.holdMissingFiles(ctx, remaining, false)
	}
}

// holdMissingFiles adds the second consumer if files are missing or isBehind is set, and returns that.
func (r *archiveRefill) holdMissingFiles(ctx context.Context, missingFiles []archive.MissingFiles, isBehind bool) (held client.Consumer) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	command := r.run.command
	if r.awaitsOperator = false; isBehind || len(missingFiles) > 0 {
		r.isHolding = true
		err := r.service.callWithRenewal(func(exchange *client.Exchange) (err error) {
			held, err = exchange.AddConsumer(ctx, r.name, 0)
			return err
		})
		if err != nil {
			printNote(command, "warning: the rounds that the store lacks may expire: %v", err)
		}
	}
	for _, missing := range missingFiles {
		advice := "restore them, because the gateways no longer have their rounds"
		if missing.Rounds.First >= held.NextRound {
			r.awaitsOperator, advice = true, fmt.Sprintf("restore them, or move all later files away and give --ignore-head, "+
				"which archives their rounds again; then restart this command, which removes consumer %s", r.name)
		} else if missing.Rounds.End > held.NextRound {
			r.awaitsOperator, advice = true, fmt.Sprintf("restore them; the gateways have their rounds only from %d on, until consumer %s is removed", held.NextRound, r.name)
		}
		if missing.IsDamaged {
			r.hasDamagedFile = missing.Rounds.End > held.NextRound
			printNote(command, "warning: file %d, with rounds %d to %d, is damaged; restore it, or move it away once the next file is stored; then restart this command, "+
				"which archives the rounds that the gateways still have again, and removes consumer %s", missing.FirstSequence, missing.Rounds.First, missing.Rounds.End-1, r.name)
			continue
		}
		printNote(command, "warning: the store lacks files %d to %d, with rounds %d to %d; %s",
			missing.FirstSequence, missing.LastSequence, missing.Rounds.First, missing.Rounds.End-1, advice)
	}
	return held
}

// holdRounds fails if writer continues with a round that has expired.
func (r *archiveRefill) holdRounds(writer *archive.Writer) error {
	next, command := writer.GetNextRound(), r.run.command
	held := r.holdMissingFiles(r.run.ctx, writer.GetMissingFiles(), next < r.position)
	if next < held.NextRound {
		return fmt.Errorf("the store lacks rounds %d to %d, which consumer %s has passed, and those before %d have expired; restore the last files, "+
			"or start a new archive with another --store and --consumer, and then remove the consumers %[3]s and %[5]s", next, r.position-1, r.run.consumerName, held.NextRound, r.name)
	} else if next < r.position {
		printNote(command, "warning: the store lacks rounds %d to %d, which consumer %s has passed, so files are lost or another store uses that consumer; archiving them again",
			next, r.position-1, r.run.consumerName)
	}
	r.releaseRounds(next)
	return nil
}

// releaseRounds removes the second consumer, which an earlier run may have added, once the store has all rounds before next.
func (r *archiveRefill) releaseRounds(next network.Round) {
	if !r.mutex.TryLock() {
		return // The writer must not wait for holdMissingFiles. The next file repeats this call.
	}
	defer r.mutex.Unlock()
	if !r.isHolding || r.awaitsOperator || r.hasDamagedFile || next < r.position {
		return
	}
	ctx, cancel := withTimeout(r.run.ctx, defaultTimeout)
	defer cancel()
	err := r.service.callWithRenewal(func(exchange *client.Exchange) error { return exchange.RemoveConsumer(ctx, r.name) })
	if r.isHolding = err != nil && !errors.Is(err, client.ErrUnknownConsumer); r.isHolding && r.run.ctx.Err() == nil {
		printNote(r.run.command, "warning: %v; repeating that after the next file", err)
	}
}
