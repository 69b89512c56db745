package scenario

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/checker"
)

// loadOutages reads the outages that were inflicted on a running network, in order of time.
func loadOutages(path string) ([]checker.Outage, error) {
	var file struct {
		Outages []struct {
			Start          time.Time `toml:"start"`
			End            time.Time `toml:"end"`
			BelowThreshold bool      `toml:"below_threshold"`
		} `toml:"outage"`
	}
	if err := node.LoadTOML(path, &file); err != nil {
		return nil, fmt.Errorf("outage file %s: %w", path, err)
	}
	var outages []checker.Outage
	for index, outage := range file.Outages {
		if outage.Start.IsZero() || !outage.End.After(outage.Start) {
			return nil, fmt.Errorf("outage file %s: outage %d needs a start and a later end", path, index+1)
		}
		outages = append(outages, checker.Outage{Start: checker.Instant(outage.Start.UnixNano()), End: checker.Instant(outage.End.UnixNano()), BelowThreshold: outage.BelowThreshold})
	}
	slices.SortFunc(outages, func(first, second checker.Outage) int { return cmp.Compare(first.Start, second.Start) })
	return outages, nil
}
