package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/google/renameio/v2"

	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/examples/auction/uniformprice"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

const (
	cursorFileName     = "cursor.json"
	roundsPerDirectory = 10_000
)

type cursor struct {
	// MarketID is the network ID for the default market.
	MarketID  network.Hash  `json:"network_id"`
	NextRound network.Round `json:"next_round"`
	// IsInitial is set until a round has been processed. Until then, -from can correct NextRound.
	IsInitial bool `json:"initial,omitzero"`
}

type settlement struct {
	Round network.Round `json:"round"`
	uniformprice.Result
	// Anchored says that anyone can check that the bids were fixed before the key existed.
	Anchored bool `json:"anchored"`
	// IsVoid says that the gateways may have lost bids of the round, so nothing was sold.
	IsVoid   bool      `json:"void,omitzero"`
	OpenedAt time.Time `json:"opened_at"`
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
	s := &service{settings, tuvalo}
	first, err := s.findFirstRound(ctx)
	if err != nil {
		return err
	}
	for opened, err := range exchange.OpenRounds(ctx, first) {
		if err == nil && (len(opened.Bids) > 0 || opened.Root.MayBeIncomplete) {
			err = s.settleRound(ctx, opened, output)
		}
		if err != nil {
			return err
		}
		// A crash before this line repeats the round, which writes the same sale again.
		if err := s.saveCursor(opened.Release.Round + 1); err != nil {
			return err
		}
	}
	return nil
}

func (s *service) findFirstRound(ctx context.Context) (first network.Round, err error) {
	path := filepath.Join(s.directory, cursorFileName)
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		if first = network.Round(s.firstRound); first == 0 {
			if first, err = s.tuvalo.FindRoundAfter(ctx, 1); err != nil {
				return 0, err
			}
		}
		return first, s.saveInitialCursor(first)
	}
	var saved cursor
	if err := cmp.Or(err, json.Unmarshal(data, &saved)); err != nil {
		return 0, fmt.Errorf("read %s: %w", path, err)
	}
	if saved.MarketID != s.tuvalo.GetChain().MarketID {
		return 0, fmt.Errorf("%s belongs to the network or market %s", path, saved.MarketID)
	}
	if first = network.Round(s.firstRound); saved.IsInitial && first > 0 {
		return first, s.saveInitialCursor(first)
	}
	return saved.NextRound, nil
}

func (s *service) saveInitialCursor(first network.Round) error {
	return s.writeJSON(cursorFileName, cursor{MarketID: s.tuvalo.GetChain().MarketID, NextRound: first, IsInitial: true})
}

func (s *service) saveCursor(next network.Round) error {
	return s.writeJSON(cursorFileName, cursor{MarketID: s.tuvalo.GetChain().MarketID, NextRound: next})
}

// settleRound saves the round's evidence and audits it. The sale is computed from the audited
// bids, so anyone who has the file and network.json arrives at the same one.
func (s *service) settleRound(ctx context.Context, opened *client.OpenedRound, output io.Writer) error {
	round := opened.Release.Round
	subdirectory := fmt.Sprintf("%010d", round-round%roundsPerDirectory)
	if err := errors.Join(os.MkdirAll(filepath.Join(s.directory, subdirectory), 0o700), syncDirectory(s.directory)); err != nil {
		return err
	}
	exportName := filepath.Join(subdirectory, fmt.Sprintf("round-%d.jsonl", round))
	err := s.writeFile(exportName, func(file io.Writer) error { return s.tuvalo.ExportRound(ctx, file, opened) })
	if err != nil {
		return err
	}
	export, err := os.Open(filepath.Join(s.directory, exportName))
	if err != nil {
		return err
	}
	defer export.Close()
	var bids []uniformprice.Bid
	audit, err := proof.AuditMarketRound(ctx, s.tuvalo.GetChain(), export, func(audited proof.AuditedBid) error {
		bids = append(bids, uniformprice.Bid{Trader: audited.Sealed.Trader, Payload: audited.Payload})
		return nil
	})
	if err != nil {
		return err
	}

	settled := settlement{
		Round: round, Anchored: audit.Opening.Anchored, IsVoid: audit.SignedRoot.MayBeIncomplete, OpenedAt: audit.Opening.OpenedAt,
	}
	if !settled.IsVoid {
		settled.Result = uniformprice.Settle(bids, s.supply, s.reservePrice)
	}
	if err := s.writeJSON(filepath.Join(subdirectory, fmt.Sprintf("settlement-%d.json", round)), settled); err != nil {
		return err
	}
	return json.NewEncoder(output).Encode(settled)
}

func (s *service) writeJSON(name string, value any) error {
	return s.writeFile(name, func(file io.Writer) error { return json.NewEncoder(file).Encode(value) })
}

// writeFile replaces a file atomically and durably, so that the cursor cannot outlive a settlement before it.
func (s *service) writeFile(name string, write func(io.Writer) error) error {
	path := filepath.Join(s.directory, name)
	file, err := renameio.TempFile(filepath.Dir(path), path)
	if err != nil {
		return err
	}
	if err = write(file); err == nil {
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
