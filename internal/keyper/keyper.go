// Package keyper assembles the keyper server: it follows the registry, takes
// part in DKGs, keeps its key shares saved ahead of their rounds, and releases.
//
// Invariants: a key share is sent only after it has been synced and read back
// with a verified trigger. Nothing here depends on the wall clock.
package keyper

import (
	"context"

	"github.com/tuvalo-exchange/tuvalo/internal/keyper/epochkeys"
	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/node/auctionlog"
	"github.com/tuvalo-exchange/tuvalo/internal/node/founding"
	"github.com/tuvalo-exchange/tuvalo/internal/node/registrysync"
	"github.com/tuvalo-exchange/tuvalo/internal/node/releasedriver"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/auction"
	"github.com/tuvalo-exchange/tuvalo/internal/quorum"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/witness"
)

// Setup builds a keyper on runtime. It is the setup function for node.Run.
func Setup(runtime *node.Runtime) error {
	if err := tuneRuntime(); err != nil {
		runtime.Log.Debug("timer slack not set", "error", err)
	}
	source, err := registrysync.New(registrysync.NewConfig(runtime))
	if err != nil {
		return err
	}
	if err := founding.ServeRecords(runtime.Data, runtime.Mesh, source.GetEntryCount() > 0); err != nil {
		return err
	}
	registers, err := quorum.OpenStore(runtime, source)
	if err != nil {
		return err
	}
	witness.ServeUnsignedCopies(runtime, source, registers)
	auctions, err := auctionlog.New(runtime.GetHost(), runtime.Data, source)
	if err != nil {
		return err
	}
	auctionlog.ServeVotes(auctions, runtime.Keys.Identity)
	shares, err := openKeyShares(runtime, source)
	if err != nil {
		return err
	}
	releaseConfig := releasedriver.NewObserverConfig(runtime, source)
	releaseConfig.Secrets, releaseConfig.AttestationKey = shares, runtime.Keys.Identity
	releaseConfig.GetAttachment = registers.GetAttachment
	releases, err := releasedriver.New(releaseConfig)
	if err != nil {
		return err
	}
	locks, err := openLockShares(runtime, source, auctions)
	if err != nil {
		return err
	}
	auctions.KeepCommittees(func() auction.LockNumber { return auction.LockNumber(locks.releases.GetDurableThrough()) }, source.KeepKeypers)
	auctionlog.ServeApprovals(auctions, runtime.Keys.Identity, runtime.Config.Keyper.TakeOverAuctions)
	releases.RegisterHandover(locks.releases, auctions)
	// No task runs before Setup returns, so the cycle can be closed here.
	shares.secretSource, err = epochkeys.New(epochkeys.Config{
		Host: runtime.GetHost(), Data: runtime.Data, Keys: runtime.Keys, Schedule: source, Releases: releases,
		Auctions: auctions, LockReleases: locks.releases, CheckHandover: registers.CheckHandover,
	})
	if err != nil {
		return err
	}
	locks.start(shares.secretSource)
	scheduleChanges, secretChanges := source.Subscribe(), shares.Subscribe()
	runtime.Go("key shares", func(ctx context.Context) error {
		return shares.run(ctx, scheduleChanges, secretChanges, releases)
	})
	return nil
}
