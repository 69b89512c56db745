package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/gofrs/flock"

	"github.com/tuvalo-exchange/tuvalo/internal/storage/outputfile"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	cursorFormatVersion = 1
	// cursorLockTimeout lets a stream take over from one that has just been told to stop.
	cursorLockTimeout       = 3 * time.Second
	cursorLockRetryInterval = 20 * time.Millisecond
)

// cursorFile is the position of "round stream". It has either NextRound or StartedAt.
type cursorFile struct {
	FormatVersion int           `json:"format_version"`
	NetworkID     network.Hash  `json:"network_id"`
	NextRound     network.Round `json:"next_round,omitzero"`
	// MarketID is omitted for the default market.
	MarketID network.Hash `json:"market_id,omitzero"`
	// StartedAt is the local time of the stream's first start, until the network has told which round that was.
	StartedAt time.Time `json:"started_at,omitzero"`
}

func parseCursor(data []byte, genesis *network.Genesis) (file cursorFile, err error) {
	switch err = network.DecodeJSON(data, &file); {
	case err != nil:
	case file.FormatVersion != cursorFormatVersion:
		err = fmt.Errorf("format_version is %d, expected %d", file.FormatVersion, cursorFormatVersion)
	case file.NetworkID != genesis.ComputeID():
		err = fmt.Errorf("belongs to network %s, not %s", file.NetworkID, genesis.ComputeID())
	case file.NextRound != 0 || file.StartedAt.IsZero():
		err = genesis.CheckRound(file.NextRound)
	}
	return file, err
}

// cursor is the only writer of its file. The zero value has no file, and saves nothing.
type cursor struct {
	path string
	// lock is on a second file, because each save replaces the first.
	lock  *flock.Flock
	saved cursorFile
}

// open locks path and reads it, if it exists. The caller calls close, also after an error.
func (c *cursor) open(ctx context.Context, path string, genesis *network.Genesis) error {
	if path == "" {
		return nil
	}
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		return fmt.Errorf("cursor file %s is not a regular file", path)
	}
	// All names of a file must lead to one lock.
	if target, err := filepath.EvalSymlinks(path); err == nil {
		path = target
	}
	c.path, c.lock = path, flock.New(path+".lock", flock.SetFlag(os.O_CREATE|os.O_RDWR), flock.SetPermissions(0o660))
	ctx, cancel := context.WithTimeout(ctx, cursorLockTimeout)
	defer cancel()
	if _, err := c.lock.TryLockContext(ctx, cursorLockRetryInterval); errors.Is(err, context.DeadlineExceeded) {
		return fmt.Errorf("cursor file %s is in use by another stream; stop that one, or give this one its own --cursor", path)
	} else if err != nil {
		return fmt.Errorf("lock cursor file %s: %w", path, err)
	}
	data, err := os.ReadFile(path)
	if err == nil {
		c.saved, err = parseCursor(data, genesis)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("cursor file %s: %w", path, err)
	}
	return nil
}

func (c *cursor) close() {
	if c.lock != nil {
		_ = c.lock.Close() // The lock ends with the process anyway.
	}
}

func (c *cursor) checkMarket(chain *network.Chain) error {
	if c.saved.NextRound != 0 && cmp.Or(c.saved.MarketID, c.saved.NetworkID) != chain.MarketID {
		return fmt.Errorf("cursor file %s: belongs to another market than %q", c.path, chain.GetMarketName())
	}
	return nil
}

// saveStart records now as the first start, unless the cursor has an earlier one or a round.
func (c *cursor) saveStart(genesis *network.Genesis, now time.Time) error {
	if c.saved.FormatVersion != 0 {
		return nil
	}
	return c.save(cursorFile{NetworkID: genesis.ComputeID(), StartedAt: now})
}

func (c *cursor) saveRound(chain *network.Chain, next network.Round) error {
	file := cursorFile{NetworkID: chain.ID, NextRound: next}
	if !chain.IsDefaultMarket() {
		file.MarketID = chain.MarketID
	}
	return c.save(file)
}

func (c *cursor) save(file cursorFile) error {
	if file.FormatVersion = cursorFormatVersion; c.path != "" && file != c.saved {
		if err := outputfile.Replace(c.path, publicPermissions, writeIndented(file)); err != nil {
			return err
		}
	}
	c.saved = file
	return nil
}
