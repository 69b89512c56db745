package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"log"
	"os"
	"path/filepath"
	"time"

	"github.com/gofrs/flock"
	"github.com/google/renameio/v2"
	"golang.org/x/sync/errgroup"

	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/client/evidence"
	"github.com/tuvalo-exchange/tuvalo/examples/auction/uniformprice"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const cursorFileName = "cursor.json"

type cursor struct {
	// MarketID is the network ID for the default market.
	MarketID  network.Hash  `json:"network_id,omitzero"`
	NextRound network.Round `json:"next_round,omitzero"`
	// IsInitial is set until a round has been processed. Until then, -from can correct NextRound.
	IsInitial bool `json:"initial,omitzero"`
	// StartedAt is the only field until the network has told which round followed the first start.
	StartedAt time.Time `json:"started_at,omitzero"`
}

type settlement struct {
	Round network.Round `json:"round"`
	uniformprice.Result
	// Anchored says that anyone can check that the bids were fixed before the key existed.
	Anchored bool `json:"anchored"`
	// IsVoid says that the gateways may have lost bids of the round, so nothing was sold.
	IsVoid bool `json:"void,omitzero"`
}

type service struct {
	settings
	tuvalo *client.Client
}

// settleRounds runs until ctx ends. The SDK handles node failures and key changes.
func settleRounds(ctx context.Context, settings settings, output io.Writer) error {
	genesis, genesisErr := network.LoadGenesis(settings.networkFile)
	credential, credentialErr := client.LoadCredential(settings.keyFile)
	if err := errors.Join(genesisErr, credentialErr, os.MkdirAll(settings.directory, 0o700)); err != nil {
		return err
	}
	lock := flock.New(filepath.Join(settings.directory, cursorFileName+".lock"))
	defer lock.Close()
	if isLocked, err := lock.TryLock(); !isLocked {
		return cmp.Or(err, fmt.Errorf("another service uses the directory %s", settings.directory))
	}
	s := &service{settings: settings}
	// The network may be down, and the service may be restarted before it is back.
	if _, err := os.Stat(filepath.Join(s.directory, cursorFileName)); errors.Is(err, fs.ErrNotExist) {
		if err := s.writeCursor(cursor{StartedAt: time.Now()}); err != nil {
			return err
		}
	}
	// After a recovery of the gateways a round may lack bids. The service voids such a round and goes on.
	tuvalo, err := client.Connect(ctx, genesis, client.Options{Market: settings.market, AcceptIncomplete: true})
	if err != nil {
		return err
	}
	defer tuvalo.Close()
	exchange, err := tuvalo.NewExchangeWithCredential(credential)
	if err != nil {
		return err
	}
	s.tuvalo = tuvalo
	first, err := s.findFirstRound(ctx)
	if err != nil {
		return err
	}
	exports, err := evidence.OpenDirectory(ctx, tuvalo, s.directory, func(message string) { log.Print(message) })
	if err != nil {
		return err
	}
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error { return exports.Run(ctx) })
	tasks.Go(func() error { return s.followRounds(ctx, exchange.OpenRounds(ctx, first), exports, output) })
	return tasks.Wait()
}

func (s *service) followRounds(ctx context.Context, rounds iter.Seq2[*client.OpenedRound, error], exports *evidence.Directory, output io.Writer) error {
	for opened, err := range rounds {
		if err == nil && (len(opened.Bids) > 0 || opened.Root.MayBeIncomplete) {
			err = s.settleRound(ctx, opened, exports, output)
		}
		if err != nil {
			return err
		}
		// A crash before this line repeats the round, which prints the same sale again.
		if err := s.saveCursor(opened.Release.Round + 1); err != nil {
			return err
		}
	}
	return nil
}

func (s *service) findFirstRound(ctx context.Context) (first network.Round, err error) {
	path := filepath.Join(s.directory, cursorFileName)
	data, err := os.ReadFile(path)
	var saved cursor
	if err := cmp.Or(err, json.Unmarshal(data, &saved)); err != nil {
		return 0, fmt.Errorf("read %s: %w", path, err)
	}
	hasRound := saved.StartedAt.IsZero()
	switch first = network.Round(s.firstRound); {
	case hasRound && saved.MarketID != s.tuvalo.GetChain().MarketID:
		return 0, fmt.Errorf("%s belongs to the network or market %s", path, saved.MarketID)
	case hasRound && (!saved.IsInitial || first == 0):
		return saved.NextRound, nil
	case first == 0:
		if first, err = s.tuvalo.FindRoundOpenedAfter(ctx, saved.StartedAt); err != nil {
			return 0, err
		}
	}
	return first, s.writeCursor(cursor{MarketID: s.tuvalo.GetChain().MarketID, NextRound: first, IsInitial: true})
}

func (s *service) saveCursor(next network.Round) error {
	return s.writeCursor(cursor{MarketID: s.tuvalo.GetChain().MarketID, NextRound: next})
}

// settleRound saves the round's evidence and then its sale. Anyone who audits the evidence gets the same bids, and so the same sale.
func (s *service) settleRound(ctx context.Context, opened *client.OpenedRound, exports *evidence.Directory, output io.Writer) error {
	if err := exports.Add(ctx, opened); err != nil {
		return err
	}
	round := opened.Release.Round
	path := filepath.Join(filepath.Dir(exports.GetPath(round)), fmt.Sprintf("settlement-%d.json", round))
	// A saved sale stands, also if the gateways have lost its bids since.
	encoded, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		encoded, err = writeJSON(path, s.computeSettlement(opened))
	}
	if err == nil {
		_, err = output.Write(encoded)
	}
	return err
}

func (s *service) computeSettlement(opened *client.OpenedRound) settlement {
	settled := settlement{Round: opened.Release.Round, Anchored: opened.Anchor != nil, IsVoid: opened.Root.MayBeIncomplete}
	if !settled.IsVoid {
		var bids []uniformprice.Bid
		for _, bid := range opened.Bids {
			bids = append(bids, uniformprice.Bid{Trader: bid.Trader, Payload: bid.Payload})
		}
		settled.Result = uniformprice.Settle(bids, s.supply, s.reservePrice)
	}
	return settled
}

func (s *service) writeCursor(position cursor) error {
	_, err := writeJSON(filepath.Join(s.directory, cursorFileName), position)
	return err
}

// writeJSON returns the file's contents.
func writeJSON(path string, value any) ([]byte, error) {
	encoded, err := json.Marshal(value)
	if err != nil {
		return nil, err
	}
	encoded = append(encoded, '\n')
	return encoded, writeFile(path, encoded)
}

// writeFile replaces a file atomically and durably, so that the cursor cannot outlive a settlement before it.
func writeFile(path string, data []byte) error {
	file, err := renameio.TempFile(filepath.Dir(path), path)
	if err != nil {
		return err
	}
	if _, err = file.Write(data); err == nil {
		err = file.CloseAtomicallyReplace()
	}
	if err := errors.Join(err, file.Cleanup()); err != nil {
		return err
	}
	return syncDirectory(filepath.Dir(path))
}

func syncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
