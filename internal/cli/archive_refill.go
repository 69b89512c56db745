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
// A consumer never moves back, so a second one holds them. Only a check of the store that finds every retained round removes it.
type archiveRefill struct {
	run     *archiveRun
	service *serviceExchange
	name    string
	// position is that of the archive's consumer.
	position network.Round

	mutex sync.Mutex
	// isHolding is set until the second consumer is known to be absent. isComplete is set if the latest check has found no retained round missing.
	isHolding, isComplete bool
}

func newArchiveRefill(run *archiveRun, service *serviceExchange, position network.Round) *archiveRefill {
	name := run.consumerName[:min(len(run.consumerName), network.MaxConsumerNameSize-len(refillSuffix))] + refillSuffix
	return &archiveRefill{run: run, service: service, name: name, position: position}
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

// refillFiles returns the archive, or nil if it could not open that.
func (r *archiveRefill) refillFiles(ctx context.Context, flags storeFlags, options archive.WriterOptions, timeout time.Duration) *archive.Archive {
	run := r.run
	options.OnStored = func(file archive.File) {
		printNote(run.command, "warning: the store had lost %s, with rounds %d to %d; they are archived again", file.GetName(), file.FirstRound, file.LastRound)
	}
	attemptContext, cancel := withTimeout(ctx, timeout)
	defer cancel()
	opened, err := flags.openArchive(attemptContext, run.store, run.client.GetChain(), archive.Options{IgnoresDamagedLastFile: true})
	if err != nil {
		return nil // The writer reports that.
	}
	var firstRetained network.Round
	err = r.service.callWithRenewal(func(exchange *client.Exchange) (err error) {
		firstRetained, err = exchange.GetFirstRetainedRound(attemptContext)
		return err
	})
	if err == nil {
		err = opened.RefillFiles(attemptContext, run.client, archiveOpener{r.service, func() bool { return false }}, firstRetained, options)
	}
	if err != nil && ctx.Err() == nil {
		printNote(run.command, "warning: %v", err)
	}
	return opened
}

// refillAndHold keeps the rounds of the files that it could not write again.
func (r *archiveRefill) refillAndHold(ctx context.Context, flags storeFlags, options archive.WriterOptions) {
	if opened := r.refillFiles(ctx, flags, options, refillInterval); opened != nil {
		checkContext, cancel := withTimeout(ctx, refillInterval)
		defer cancel()
		r.holdMissingFiles(checkContext, opened.FindMissingFiles, false)
	}
}

// addConsumer returns the zero value after a failure.
func (r *archiveRefill) addConsumer(ctx context.Context) (held client.Consumer) {
	err := r.service.callWithRenewal(func(exchange *client.Exchange) (err error) {
		held, err = exchange.AddConsumer(ctx, r.name, 0)
		return err
	})
	if err != nil {
		printNote(r.run.command, "warning: the rounds that the store lacks may expire: %v", err)
	}
	return held
}

// holdAfterFailure takes the error of a store in which the run cannot continue, and returns it. The store may have lost any round that the consumer has passed.
func (r *archiveRefill) holdAfterFailure(storeErr error) error {
	ctx, cancel := withTimeout(r.run.ctx, defaultTimeout)
	defer cancel()
	consumers, err := r.service.getExchange().ListConsumers(ctx)
	if err != nil && r.run.ctx.Err() == nil {
		printNote(r.run.command, "warning: the rounds that the store lacks may expire: %v", err)
	}
	for _, consumer := range consumers {
		if consumer.Name == r.run.consumerName && consumer.NextRound > consumer.FirstRound && r.addConsumer(ctx).NextRound != 0 {
			printNote(r.run.command, "warning: consumer %s keeps the retained rounds until a run finds them in the store, or you remove it", r.name)
		}
	}
	return storeErr
}

// holdMissingFiles checks the store with findMissingFiles. It adds the second consumer if files are missing or isBehind is set, and returns that.
func (r *archiveRefill) holdMissingFiles(ctx context.Context, findMissingFiles func(context.Context, network.Round) ([]archive.MissingFiles, error), isBehind bool) (held client.Consumer) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var missingFiles []archive.MissingFiles
	err := r.service.callWithRenewal(func(exchange *client.Exchange) error {
		firstRetained, err := exchange.GetFirstRetainedRound(ctx)
		if err == nil {
			missingFiles, err = findMissingFiles(ctx, firstRetained)
		}
		return err
	})
	command := r.run.command
	// Another run may have added the consumer.
	if r.isHolding, r.isComplete = true, err == nil; ctx.Err() != nil {
		return held
	} else if err != nil {
		printNote(command, "warning: check the store for lost files: %v", err)
	}
	if isBehind || len(missingFiles) > 0 {
		held = r.addConsumer(ctx)
	}
	for _, missing := range missingFiles {
		r.isComplete = r.isComplete && missing.Rounds.End <= held.NextRound
		advice := "restore them, because the gateways no longer have their rounds"
		if missing.Rounds.First >= held.NextRound {
			advice = fmt.Sprintf("restore them, and then restart this command, which removes consumer %s; "+
				"after a recovery or a discard at the gateways, the later files may have the only copy of some bids, and must stay; "+
				"otherwise you can instead move all later files away and give --ignore-head, which archives their rounds again", r.name)
		} else if missing.Rounds.End > held.NextRound {
			advice = fmt.Sprintf("restore them; the gateways have their rounds only from %d on, until consumer %s is removed", held.NextRound, r.name)
		}
		if missing.Damage == nil {
			printNote(command, "warning: the store lacks files %d to %d, with rounds %d to %d; %s",
				missing.FirstSequence, missing.LastSequence, missing.Rounds.First, missing.Rounds.End-1, advice)
			continue
		} else if missing.Rounds.First >= held.NextRound {
			advice = "restore them, or move them away once a later file is stored; then restart this command, which archives their rounds again and removes consumer " + r.name
		}
		printNote(command, "warning: files %d to %d, with rounds %d to %d, are damaged: %v; %s",
			missing.FirstSequence, missing.LastSequence, missing.Rounds.First, missing.Rounds.End-1, missing.Damage, advice)
	}
	return held
}

// holdRounds fails if writer continues with a round that has expired.
func (r *archiveRefill) holdRounds(writer *archive.Writer) error {
	next, command := writer.GetNextRound(), r.run.command
	held := r.holdMissingFiles(r.run.ctx, writer.FindMissingFiles, next < r.position)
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
	if !r.isHolding || !r.isComplete || next < r.position {
		return
	}
	ctx, cancel := withTimeout(r.run.ctx, defaultTimeout)
	defer cancel()
	err := r.service.callWithRenewal(func(exchange *client.Exchange) error { return exchange.RemoveConsumer(ctx, r.name) })
	if r.isHolding = err != nil && !errors.Is(err, client.ErrUnknownConsumer); r.isHolding && r.run.ctx.Err() == nil {
		printNote(r.run.command, "warning: %v; repeating that after the next file", err)
	}
}
