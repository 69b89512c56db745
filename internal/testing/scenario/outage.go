package scenario

import (
	"fmt"
	"slices"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/checker"
)

// outageEntry is one table of an outage file.
type outageEntry struct {
	Start          time.Time `toml:"start"`
	End            time.Time `toml:"end"`
	BelowThreshold bool      `toml:"below_threshold"`
	// GatewaysOnly marks a time in which rounds were released, but the gateways had no majority.
	GatewaysOnly bool `toml:"gateways_only"`
}

// loadOutages reads the outages that were inflicted on a running network, in order of time.
func loadOutages(path string) (outages, gatewayOutages []checker.Outage, err error) {
	var file struct {
		Entries []outageEntry `toml:"outage"`
	}
	if err := node.LoadTOML(path, &file); err != nil {
		return nil, nil, fmt.Errorf("outage file %s: %w", path, err)
	}
	for index, entry := range file.Entries {
		if entry.Start.IsZero() || !entry.End.After(entry.Start) {
			return nil, nil, fmt.Errorf("outage file %s: outage %d needs a start and a later end", path, index+1)
		}
		if entry.GatewaysOnly && entry.BelowThreshold {
			return nil, nil, fmt.Errorf("outage file %s: outage %d has both gateways_only and below_threshold", path, index+1)
		}
	}
	slices.SortFunc(file.Entries, func(first, second outageEntry) int { return first.Start.Compare(second.Start) })
	for _, entry := range file.Entries {
		outage := checker.Outage{
			Start: checker.Instant(entry.Start.UnixNano()), End: checker.Instant(entry.End.UnixNano()), BelowThreshold: entry.BelowThreshold,
		}
		if entry.GatewaysOnly {
			gatewayOutages = append(gatewayOutages, outage)
		} else {
			outages = append(outages, outage)
		}
	}
	return outages, gatewayOutages, nil
}
