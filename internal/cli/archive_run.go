package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"math"
	"strings"
	"time"

	"connectrpc.com/connect"
	"filippo.io/age"
	"github.com/spf13/cobra"
	"golang.org/x/time/rate"

	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/client/archive"
	"github.com/tuvalo-exchange/tuvalo/internal/node/logqueue"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// lastFileTimeout bounds the write of the unfinished file at an exit. The next run repeats its rounds if that fails.
const lastFileTimeout = 30 * time.Second

// reopenInterval separates two attempts to open a store that is empty or was set back.
const reopenInterval = time.Second

// archiveRun is one run of "archive run".
type archiveRun struct {
	*session
	storeFlags
	from, consumerName string
	recipients         []string
	isLast             func() bool

	store   archive.Store
	options archive.WriterOptions
	// hasArchive is set once the store has had one. From then on, an empty store is an outage.
	hasArchive bool
}

func newArchiveRunCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "run", Short: "Write every round and auction with its evidence to a directory or an S3 bucket", Args: cobra.NoArgs,
		Long: "Continues the archive in the store, or starts one with the oldest retained round. It registers a consumer, so no round expires\n" +
			"before it is archived. It keeps no other state, and a second run with the same store is a standby.\n" +
			"Its credential needs the scopes read-bids and write-archive. Whoever can read the files can read the bids, unless you give --recipient.",
		Example: "  tuvalo archive run --store s3://records/tuvalo --recipient age1... --network network.json --key service.key",
	}
	r, flags := &archiveRun{isLast: addCountFlag(command)}, command.Flags()
	r.addFlags(command)
	flags.StringVar(&r.from, "from", "", "the first `ROUND` of a new archive: N, +N, latest or a time (default: the oldest retained one)")
	flags.StringVar(&r.consumerName, "consumer", "archive", "the `NAME` of the consumer, which each store needs for itself")
	flags.StringArrayVar(&r.recipients, "recipient", nil, "encrypt the bids to this age `RECIPIENT` (repeatable)")
	flags.DurationVar(&r.options.FileDuration, "file-duration", archive.DefaultFileDuration, "end a file after this time of rounds, or at 64 MiB")
	return attachSession(command, sessionFlags{key: exchangeKey, timeout: noTimeout, readsBids: true, archivesRounds: true, outlastsOutages: true, beforeConnect: r.parseFlags},
		func(*session, []string) error { return ignoreInterrupt(command, r.run()) })
}

func (r *archiveRun) parseFlags(s *session) (err error) {
	if r.session = s; r.options.FileDuration <= 0 {
		return fmt.Errorf("--file-duration is %s, expected a positive duration", r.options.FileDuration)
	}
	for _, text := range r.recipients {
		parsed, err := age.ParseRecipients(strings.NewReader(text)) //nolint:staticcheck // It also takes post-quantum recipients, and the exchange chooses.
		if err != nil {
			// The cause would quote the text, which may be a private key.
			return errors.New(`--recipient is not an age recipient, expected the "age1..." that age-keygen prints`)
		}
		r.options.Recipients = append(r.options.Recipients, parsed...)
	}
	if r.command.Flags().Changed("from") {
		if _, err := parseRoundSelector(r.from); err != nil {
			return err
		}
	}
	r.store, err = archive.OpenStore(r.location)
	return errors.Join(err, network.CheckNewConsumerName(r.consumerName))
}

// openExisting returns nil if the store has always been empty.
func (r *archiveRun) openExisting(store archive.Store) (*archive.Archive, error) {
	for {
		existing, err := r.openArchive(r.ctx, store, r.client.GetChain(), archive.Options{IgnoresDamagedLastFile: true})
		if !errors.Is(err, archive.ErrEmpty) {
			r.hasArchive = true
			return existing, err
		} else if !r.hasArchive {
			return nil, nil
		} else if r.options.OnRetry(err); !wakeup.Sleep(r.ctx, reopenInterval) {
			return nil, context.Cause(r.ctx)
		}
	}
}

func (r *archiveRun) run() error {
	// A stuck reader of the output must not stop the holder, whose lease would keep its standby waiting. Execute flushes the errors.
	progress := logqueue.NewWriter(r.command.OutOrStdout())
	defer progress.Close()
	r.command.SetOut(progress)
	r.command.SetErr(logqueue.NewWriter(r.command.ErrOrStderr()))
	service, err := r.connectService()
	if err != nil {
		return err
	}
	// The rosters name the root keys, whose credentials have signed the archive.
	err = r.waitForNetwork(func(ctx context.Context) error {
		_, err := r.client.UpdateChain(ctx)
		return err
	})
	if err != nil {
		return err
	}
	warnings := rate.Sometimes{Interval: outageNoteInterval}
	r.options.OnRetry = func(err error) { warnings.Do(func() { printNote(r.command, "warning: retrying the store: %v", err) }) }
	r.options.OnAuctionRetry = func(err error) {
		warnings.Do(func() {
			printNote(r.command, `warning: waiting for the list of auctions; see "tuvalo status": %v`, err)
		})
	}
	r.options.OnAuctionOverdue = func(name string, openingRound network.Round) {
		printNote(r.command, `warning: auction %q was due at round %d, but is not locked; it and later auctions are archived once they are; see "tuvalo status"`, name, openingRound)
	}
	r.options.OnProofOverdue = func(round network.Round) {
		warnings.Do(func() {
			printNote(r.command, `warning: waiting for the proof of round %d, which holds up all later rounds; `+
				`if its keypers were replaced, see "Lost proofs" in the archive guide`, round)
		})
	}
	r.options.OnUnreadable = func(err error) {
		printNote(r.command, "warning: %v; if that persists, restore the file, because every query of its rounds fails until then", err)
	}
	r.options.OnReplaced = func(name, copyName string) {
		printNote(r.command, "warning: %s was damaged and is written again; its former bytes are in %s", name, copyName)
	}
	r.options.GetCredential, r.options.GetChain = service.getCredential, r.client.GetChain
	start, err := r.registerConsumer(service)
	if err != nil {
		return err
	}
	return r.holdConsumer(service, r.consumerName, math.MaxInt64, func(ctx context.Context, lease *client.ConsumerLease) error {
		// The head of a store that was set back may count files that it lacks.
		for ; ; r.ignoresHead = true {
			err := r.continueArchive(ctx, service, lease, start)
			if !errors.Is(err, archive.ErrSetBack) {
				return err
			} else if printNote(r.command, "warning: %v", err); r.ctx.Err() != nil || !wakeup.Sleep(ctx, reopenInterval) {
				return err
			}
		}
	})
}

// continueArchive writes from where the store ends, which may be before the consumer's position.
func (r *archiveRun) continueArchive(ctx context.Context, service *serviceExchange, lease *client.ConsumerLease, start network.Round) error {
	refill := newArchiveRefill(r, service, lease.GetNextRound())
	r.options.OnStored = func(file archive.File) {
		lease.Advance(file.LastRound + 1)
		refill.releaseRounds(file.LastRound + 1)
		// The archive matters more than a reader of the progress.
		_ = printResult(r.command, file, "%s  rounds %d to %d  %d auctions  %d bids", file.GetName(), file.FirstRound, file.LastRound, file.AuctionCount, file.BidCount)
		if len(file.IncompleteRounds) > 0 {
			printNote(r.command, "warning: %d of these rounds may lack acknowledged bids, after a recovery of the gateways", len(file.IncompleteRounds))
		}
		if file.IncompleteAuctionCount > 0 {
			printNote(r.command, "warning: %d of these auctions may lack acknowledged bids, after a recovery of the gateways", file.IncompleteAuctionCount)
		}
		if file.LostAuctionCount > 0 {
			printNote(r.command, `warning: the bids of %d of these auctions had expired or have lost their key, so they are archived as lost; "archive verify" names them`, file.LostAuctionCount)
		}
	}
	stopRefills := refill.startRefills(ctx)
	defer stopRefills()
	writer, err := r.openWriter(lease.GetNextRound(), start)
	if err != nil {
		return refill.holdAfterFailure(err)
	} else if err := refill.holdRounds(writer); err != nil {
		return err
	}
	lease.Advance(writer.GetNextRound())
	return r.writeRounds(ctx, service, writer)
}

// registerConsumer returns the round at which an empty store may start an archive.
func (r *archiveRun) registerConsumer(service *serviceExchange) (start network.Round, _ error) {
	existing, err := r.openExisting(r.store)
	if err != nil {
		return 0, newArchiveRefill(r, service, 0).holdAfterFailure(err)
	} else if existing != nil {
		if err := existing.CheckWriterOptions(r.options); err != nil {
			return 0, err
		}
		_, start = existing.GetRounds()
	} else if err := r.credential.CheckScope(client.ScopeWriteArchive); err != nil {
		return 0, err // Before the consumer is added, which would stop the expiry.
	} else if r.from != "" {
		selector, _ := parseRoundSelector(r.from) // parseFlags has checked it.
		if start, err = r.resolveStart(selector, r.startedAt); err != nil {
			return 0, err
		}
	}
	var consumer client.Consumer
	err = service.callWithRenewal(func(exchange *client.Exchange) (err error) {
		consumer, err = exchange.AddConsumer(r.ctx, r.consumerName, start)
		return err
	})
	// A consumer that is still at its first round has no file in any store. Its first run may have ended before it wrote the head.
	return cmp.Or(start, consumer.FirstRound), err
}

// openWriter reads the store again, because the previous holder has written to it. position is the consumer's.
// The store has answered at the start, so a failure now is an outage and no wrong --store.
func (r *archiveRun) openWriter(position, start network.Round) (*archive.Writer, error) {
	existing, err := r.openExisting(archive.NewRetryingStore(r.store, r.options.OnRetry))
	switch {
	case err != nil:
		return nil, err
	case existing == nil && position != start:
		return nil, fmt.Errorf("the store is empty, but consumer %s exists at round %d; check --store, or start a new archive with --from %[2]d or another --consumer",
			r.consumerName, position)
	case existing == nil:
		r.hasArchive = true
		return archive.Create(r.ctx, r.store, start, r.options)
	}
	return existing.NewWriter(r.ctx, r.options)
}

// writeRounds stores the unfinished file also after an interrupt or a failure, unless another process has taken over.
// That file may have the only copy of its bids, because a recovery of the gateways also ends the credential.
func (r *archiveRun) writeRounds(leaseContext context.Context, service *serviceExchange, writer *archive.Writer) error {
	ctx, cancel := context.WithCancel(r.ctx)
	defer cancel()
	flushContext, cancelFlush := context.WithCancel(context.WithoutCancel(r.ctx))
	defer cancelFlush()
	defer context.AfterFunc(leaseContext, func() {
		switch cause := context.Cause(leaseContext); {
		case errors.Is(cause, client.ErrLeaseLost):
			cancelFlush()
		case connect.CodeOf(cause) == connect.CodeUnauthenticated:
			// The next opening is refused too, which ends WriteRounds after the rounds that only wait for their proofs.
			wakeup.Sleep(ctx, lastFileTimeout)
		}
		cancel()
	})()
	err := writer.WriteRounds(ctx, r.client, archiveOpener{service, r.isLast})
	if flushContext.Err() != nil {
		return err
	}
	timeoutContext, cancelTimeout := withTimeout(flushContext, lastFileTimeout)
	defer cancelTimeout()
	flushErr := writer.Flush(timeoutContext)
	if flushErr != nil && (err != nil || r.ctx.Err() != nil) && !errors.Is(flushErr, archive.ErrSetBack) {
		printNote(r.command, "warning: the rounds from %d on are not stored, and the next run repeats them: %v", writer.GetNextRound(), flushErr)
	}
	return cmp.Or(err, flushErr)
}

// archiveOpener implements archive.Opener with renewals of the credential, and with --count.
type archiveOpener struct {
	service *serviceExchange
	isLast  func() bool
}

// OpenRounds does not wait for a round's signature, because its export takes that from the proof.
func (o archiveOpener) OpenRounds(ctx context.Context, first network.Round) iter.Seq2[*client.OpenedRound, error] {
	return func(yield func(*client.OpenedRound, error) bool) {
		for early, err := range o.service.openRounds(ctx, first) {
			if err != nil {
				yield(nil, err)
			}
			if err != nil || !yield(&early.OpenedRound, nil) || o.isLast() {
				return
			}
		}
	}
}

func (o archiveOpener) OpenAuction(ctx context.Context, name string) (opened *client.OpenedAuction, _ error) {
	err := o.service.callWithRenewal(func(exchange *client.Exchange) (err error) {
		opened, err = exchange.OpenAuction(ctx, name)
		return err
	})
	return opened, err
}
