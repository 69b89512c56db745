package evidence

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/outputfile"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// MaxConcurrentExports overlaps the requests, checks and syncs of small rounds. One at a time can be slower than the rounds arrive.
const MaxConcurrentExports = 32

const (
	// roundsPerSubdirectory rounds take under three hours at one a second, so a year has about 3,200 subdirectories.
	roundsPerSubdirectory = 10_000
	// proofTimeout is far more than a proof normally follows its round, and a third of the time in which a round is due to open.
	proofTimeout = time.Second
	// maxVersionCount bounds the exports of one round. Each recovery of the gateways can add one.
	maxVersionCount = 100

	marketFileName       = ".market"
	pendingDirectoryName = ".pending"
	// pendingNameFormat takes the round, the order hash of its bids and its mark. Files with one name hold the same bids.
	pendingNameFormat = "round-%020d-%64x-%t.pending"
)

// Directory holds the round exports of one market:
//
//	.market                          the market's ID
//	0000010000/round-12345.jsonl     the first export of round 12345
//	0000010000/round-12345.2.jsonl   a later one that disagrees with it, as after a recovery
//	.pending/                        the bids of rounds that still lack their proof
//
// All proofs come from the default market's gateways. While those are down, other markets' rounds open without one.
// So Add saves such a round's bids at once, and Run completes the export later, also after a restart.
type Directory struct {
	client *client.Client
	path   string
	warn   func(message string)
	// hasBacklog makes Add wait for no proof.
	hasBacklog   atomic.Bool
	pendingAdded chan struct{}
}

// OpenDirectory creates path, or checks that it belongs to the market of connection.
// warn gets a message, from any goroutine, when exports begin to wait for proofs and when a round gets a further export.
func OpenDirectory(ctx context.Context, connection *client.Client, path string, warn func(message string)) (*Directory, error) {
	if err := outputfile.CreateDirectory(path); err != nil {
		return nil, err
	}
	chain := connection.GetChain()
	err := outputfile.Save(ctx, filepath.Join(path, marketFileName), 0o644, func(output io.Writer) error {
		_, err := fmt.Fprintln(output, chain.MarketID)
		return err
	}, func(saved, _ io.Reader) (bool, error) {
		data, err := io.ReadAll(io.LimitReader(saved, 100))
		if owner := strings.TrimSpace(string(data)); err == nil && owner != chain.MarketID.String() {
			err = fmt.Errorf("the directory holds the exports of the market with ID %q; give market %q its own", owner, chain.GetMarketName())
		}
		return false, err
	})
	if err != nil {
		return nil, err
	}
	return &Directory{client: connection, path: path, warn: warn, pendingAdded: make(chan struct{}, 1)}, nil
}

// GetPath returns the path of the first export of round.
func (d *Directory) GetPath(round network.Round) string {
	return filepath.Join(d.path, fmt.Sprintf("%010d", round-round%roundsPerSubdirectory), fmt.Sprintf("round-%d.jsonl", round))
}

// Add returns once the bids of opened are on the disk: in its export or, if its proof takes over a second, in a file for Run.
// A round of a batch gets that file at once, because its proof waits for the batch's last round. Calls may be concurrent.
func (d *Directory) Add(ctx context.Context, opened *client.OpenedRound) error {
	round := opened.Release.Round
	entry, err := d.client.GetScheduleEntry(ctx, round)
	if err != nil {
		return err
	}
	if first, last := entry.GetBatch(round, d.client.GetChain().Genesis.GetBatchSize()); first == last && !d.hasBacklog.Load() {
		var hasTimedOut bool
		err := d.saveExport(ctx, round, func(output io.Writer) error {
			deadline := time.Now().Add(proofTimeout)
			ctx, cancel := context.WithDeadline(ctx, deadline)
			defer cancel()
			err := d.client.ExportRound(ctx, output, opened)
			hasTimedOut = err != nil && !time.Now().Before(deadline)
			return err
		})
		if !hasTimedOut || ctx.Err() != nil {
			return err
		}
		if !d.hasBacklog.Swap(true) {
			d.warn(fmt.Sprintf("round %d has no proof yet; its bids are saved, and its export and those of later rounds follow with their proofs", round))
		}
	}
	if err := d.savePending(ctx, entry, opened); err != nil {
		return err
	}
	d.hasBacklog.Store(true)
	wakeup.Signal(d.pendingAdded)
	return nil
}

func (d *Directory) savePending(ctx context.Context, entry *network.ScheduleEntry, opened *client.OpenedRound) error {
	times, err := d.client.VerifyTimes(ctx, opened)
	if err != nil {
		return err
	}
	name := fmt.Sprintf(pendingNameFormat, opened.Release.Round, opened.BidSet.OrderHash[:], opened.Root.MayBeIncomplete)
	path := filepath.Join(d.path, pendingDirectoryName, name)
	if err := outputfile.CreateDirectory(filepath.Dir(path)); err != nil {
		return err
	}
	return outputfile.Save(ctx, path, ExportPermissions, func(output io.Writer) error {
		return proof.ExportRound(output, proof.RoundExport{
			Chain: d.client.GetChain(), Entry: entry, Proof: proof.Proof{Release: opened.Release, Anchor: opened.Anchor},
			BidSet: opened.BidSet, Root: opened.Root, Times: times, GetBid: opened.GetSealedBid,
		})
	}, func(_, _ io.Reader) (bool, error) { return opened.Anchor != nil, nil })
}

// saveExport calls write once for each name that it tries.
func (d *Directory) saveExport(ctx context.Context, round network.Round, write func(io.Writer) error) error {
	firstPath := d.GetPath(round)
	if err := outputfile.CreateDirectory(filepath.Dir(firstPath)); err != nil {
		return err
	}
	conflict := SaveFile(ctx, d.client.GetChain(), firstPath, ExportPermissions, write)
	err := conflict
	for version := 2; version <= maxVersionCount && errors.Is(err, ErrConflict); version++ {
		path := fmt.Sprintf("%s.%d.jsonl", strings.TrimSuffix(firstPath, ".jsonl"), version)
		if err = SaveFile(ctx, d.client.GetChain(), path, ExportPermissions, write); err == nil {
			d.warn(fmt.Sprintf("%v; it is kept, and the new export is %s", conflict, path))
		}
	}
	return err
}

// Run completes pending exports as their proofs arrive, until ctx ends or one fails.
func (d *Directory) Run(ctx context.Context) error {
	for {
		if err := d.Flush(ctx); err != nil {
			return err
		}
		select {
		case <-d.pendingAdded:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// Flush returns once no export is pending.
func (d *Directory) Flush(ctx context.Context) error {
	for directory := filepath.Join(d.path, pendingDirectoryName); ; {
		entries, err := os.ReadDir(directory)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		isEmpty := true
		exports, exportContext := errgroup.WithContext(ctx)
		exports.SetLimit(MaxConcurrentExports)
		for _, entry := range entries {
			var round network.Round
			if _, err := fmt.Sscanf(entry.Name()+"\n", pendingNameFormat+"\n", &round, new([]byte), new(bool)); err != nil || !entry.Type().IsRegular() {
				continue // It is a temporary file, or a user's.
			}
			isEmpty = false
			exports.Go(func() error {
				path := filepath.Join(directory, entry.Name())
				if err := d.completeExport(exportContext, round, path); err != nil {
					return fmt.Errorf("complete the export in %s: %w; to go on without it, move that file away", path, err)
				}
				return nil
			})
			if exportContext.Err() != nil {
				break
			}
		}
		if err := exports.Wait(); err != nil {
			return err
		}
		if isEmpty {
			d.hasBacklog.Store(false)
			return nil
		}
	}
}

// completeExport takes a missing file for one that another process has completed.
func (d *Directory) completeExport(ctx context.Context, round network.Round, pendingPath string) error {
	pending, err := os.Open(pendingPath)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer pending.Close()
	verified, err := d.client.GetProof(ctx, round)
	if err != nil {
		return err
	}
	err = d.saveExport(ctx, round, func(output io.Writer) error {
		if _, err := pending.Seek(0, io.SeekStart); err != nil {
			return err
		}
		return proof.CompleteExport(d.client.GetChain(), output, pending, verified.Proof)
	})
	if err != nil {
		return err
	}
	// A removal that a power loss undoes only repeats this call.
	if err := os.Remove(pendingPath); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
