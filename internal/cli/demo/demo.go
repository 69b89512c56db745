// Package demo runs two auctions on a temporary devnet and narrates them: one
// with every keyper, and one under a new key with only a threshold of them.
// Around those it runs two tenders, of which it postpones one and cancels the other.
// It checks what it shows, and removes its processes and files on every path.
package demo

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"time"

	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	minKeyperCount = 4
	epochDuration  = 8 * time.Second
	// biddingRounds leaves time to seal and submit on a slow machine.
	biddingRounds = 3
	// maxBiddingRounds is one epoch, which is as far as the schedule reaches.
	maxBiddingRounds = 8
	demoTimeout      = 5 * time.Minute
)

// Options configures Run.
type Options struct {
	// KeyperCount 0 sizes the cluster to the machine.
	KeyperCount int
	// KeepRunning keeps the cluster up after the auctions, until the context ends.
	KeepRunning bool
	// Report, if set, gets each finished auction.
	Report func(Auction) error
}

type demo struct {
	options  Options
	output   io.Writer
	cluster  *devnet.Cluster
	client   *client.Client
	exchange *client.Exchange
	traders  []trader
}

func (d *demo) printf(format string, values ...any) { fmt.Fprintf(d.output, format+"\n", values...) }

func chooseCluster(keyperCount, coreCount int) devnet.Options {
	options := devnet.Options{KeyperCount: 7, RegistryCount: 3, GatewayCount: 3, EpochDuration: epochDuration}
	switch {
	case coreCount >= 16:
		options.KeyperCount, options.RegistryCount, options.GatewayCount = 64, 5, 5
	case coreCount >= 4:
		options.KeyperCount = 16
	}
	options.KeyperCount = cmp.Or(keyperCount, options.KeyperCount)
	return options
}

// Run runs the demo and writes its narration to output.
func Run(ctx context.Context, output io.Writer, options Options) (err error) {
	layout := chooseCluster(options.KeyperCount, runtime.GOMAXPROCS(0))
	if layout.KeyperCount < minKeyperCount {
		return fmt.Errorf("keypers is %d, expected at least %d so that one can fail", layout.KeyperCount, minKeyperCount)
	}
	if layout.Directory, err = os.MkdirTemp("", "tuvalo-demo-"); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(layout.Directory)) }()
	d := &demo{options: options, output: output}
	if d.cluster, err = devnet.Open(layout); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, d.cluster.Stop()) }()
	if d.client, err = d.cluster.NewClient(); err != nil {
		return err
	}
	defer d.client.Close()
	if d.exchange, err = d.client.NewExchange(d.cluster.ExchangeKey); err != nil {
		return err
	}
	if err := d.runAuctions(ctx); err != nil {
		return err
	}
	if !options.KeepRunning {
		d.printf("\nDone. Stopping the nodes and removing their files. With --keep-running the live page stays up.")
		return nil
	}
	for _, keyper := range d.cluster.GetNodes(network.RoleKeyper) {
		if !keyper.IsRunning() {
			if err := keyper.Start(); err != nil {
				return err
			}
		}
	}
	if err := d.cluster.WriteManifest(); err != nil {
		return err
	}
	d.printf("\nRestarted the killed keypers. The live page is at %s/ until you press Ctrl-C.\nThe network file and the keys are in %s.", d.getPageURL(), d.cluster.Directory)
	<-ctx.Done()
	return nil
}

func (d *demo) getPageURL() string { return d.cluster.GetNodes(network.RoleGateway)[0].URL }

func (d *demo) runAuctions(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, demoTimeout)
	defer cancel()
	roster, start := &d.cluster.Genesis.Roster, time.Now()
	d.printf("Starting %d keypers (any %d release a key), %d registry nodes and %d gateways, each in its own process.",
		len(roster.Keypers), roster.Threshold, len(roster.Registries), len(roster.Gateways))
	if err := d.cluster.StartNodes(ctx); err != nil {
		return err
	}
	d.printf("Ready after %s, with a key from a distributed key generation: no process ever holds all of it.", time.Since(start).Round(100*time.Millisecond))
	d.printf("Live page: %s/", d.getPageURL())
	if err := d.enrollTraders(ctx); err != nil {
		return err
	}

	d.printf("\nTwo tenders: one is postponed, and one is cancelled")
	tenderPrices, err := d.startTenders(ctx)
	if err != nil {
		return err
	}

	d.printf("\nAuction 1: every keyper is up")
	first, err := d.runAuction(ctx, 0, func() {})
	if err != nil {
		return err
	}

	d.printf("\nAuction 2: the key changes, and keypers fail while the bids are sealed")
	_, err = d.runAuction(ctx, first.Epoch, func() {
		stoppedKeypers := d.cluster.GetNodes(network.RoleKeyper)[roster.Threshold:]
		for _, keyper := range stoppedKeypers {
			keyper.Kill()
		}
		d.printf("  Killed %d of %d keypers with SIGKILL. Exactly the threshold of %d remains.", len(stoppedKeypers), len(roster.Keypers), roster.Threshold)
	})
	if err != nil {
		return err
	}

	d.printf("\nThe postponed tender opens")
	return d.openTender(ctx, tenderPrices)
}

// findRoundOfLaterEpoch returns the nearest round after epoch that is at least offset rounds away, and its epoch.
func (d *demo) findRoundOfLaterEpoch(ctx context.Context, epoch network.Epoch, offset uint64) (network.Round, network.Epoch, error) {
	for {
		round, err := d.client.FindRoundAfter(ctx, offset)
		for err == nil {
			var entry *network.ScheduleEntry
			if entry, err = d.client.GetScheduleEntry(ctx, round); err == nil {
				if entry.Assignment.Epoch > epoch {
					return round, entry.Assignment.Epoch, nil
				}
				round = entry.Assignment.LastRound + 1
			}
		}
		if !errors.Is(err, client.ErrUnscheduled) {
			return 0, 0, err
		}
		time.Sleep(100 * time.Millisecond) // The next DKG is still running.
	}
}
