package scenario

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/checker"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// outageLog holds a run's outages in order of time.
type outageLog struct {
	network, schedule, registryAbsences []checker.Outage
	// gateways and fullDisks are keyed by the market's display name.
	gateways, fullDisks map[string][]checker.Outage
	restarts            map[network.Identity][]checker.Instant
}

func newOutageLog() outageLog {
	return outageLog{gateways: map[string][]checker.Outage{}, fullDisks: map[string][]checker.Outage{}, restarts: map[network.Identity][]checker.Instant{}}
}

// UpdateOutages ends the last outage at current.Start unless it goes on unchanged, and appends current if it is a new one.
func UpdateOutages(outages []checker.Outage, isOutage bool, current checker.Outage) []checker.Outage {
	if count := len(outages); count > 0 && outages[count-1].End == 0 {
		last := &outages[count-1]
		if isOutage && last.BelowThreshold == current.BelowThreshold && last.WithoutRegistry == current.WithoutRegistry {
			return outages
		}
		last.End = current.Start
	}
	if isOutage {
		return append(outages, current)
	}
	return outages
}

// outageEntry is one table of an outage file.
type outageEntry struct {
	Start          time.Time `toml:"start"`
	End            time.Time `toml:"end"`
	BelowThreshold bool      `toml:"below_threshold"`
	// GatewaysOnly marks a time in which rounds were released, but the gateways of Market had no majority.
	GatewaysOnly bool   `toml:"gateways_only"`
	Market       string `toml:"market"`
	// FullDisks marks a time of GatewaysOnly in which the gateways ran, but no majority had space for a bid.
	FullDisks bool `toml:"full_disks"`
	// ExtendsSchedule marks a time in which only keypers were down, and enough were left to confirm an extension of the schedule.
	ExtendsSchedule bool `toml:"extends_schedule"`
}

// loadOutages reads the outages that were inflicted on a running network, in order of time.
func loadOutages(path string, size *Network) (outageLog, error) {
	var file struct {
		Entries []outageEntry `toml:"outage"`
	}
	if err := node.LoadTOML(path, &file); err != nil {
		return outageLog{}, fmt.Errorf("outage file %s: %w", path, err)
	}
	for index, entry := range file.Entries {
		if entry.Start.IsZero() || !entry.End.After(entry.Start) {
			return outageLog{}, fmt.Errorf("outage file %s: outage %d needs a start and a later end", path, index+1)
		}
		if entry.GatewaysOnly && entry.BelowThreshold {
			return outageLog{}, fmt.Errorf("outage file %s: outage %d has both gateways_only and below_threshold", path, index+1)
		}
		if entry.GatewaysOnly && entry.ExtendsSchedule {
			return outageLog{}, fmt.Errorf("outage file %s: outage %d has both gateways_only and extends_schedule", path, index+1)
		}
		if entry.Market != "" && !entry.GatewaysOnly {
			return outageLog{}, fmt.Errorf("outage file %s: outage %d has a market, which needs gateways_only", path, index+1)
		}
		if entry.FullDisks && !entry.GatewaysOnly {
			return outageLog{}, fmt.Errorf("outage file %s: outage %d has full_disks, which needs gateways_only", path, index+1)
		}
		file.Entries[index].Market = cmp.Or(entry.Market, network.DefaultMarketName)
		if err := size.checkMarket(file.Entries[index].Market); err != nil {
			return outageLog{}, fmt.Errorf("outage file %s: outage %d: %w", path, index+1, err)
		}
	}
	outages := newOutageLog()
	outages.restarts = nil // The file does not say which nodes have restarted.
	slices.SortFunc(file.Entries, func(first, second outageEntry) int { return first.Start.Compare(second.Start) })
	for _, entry := range file.Entries {
		outage := checker.Outage{
			Start: checker.Instant(entry.Start.UnixNano()), End: checker.Instant(entry.End.UnixNano()), BelowThreshold: entry.BelowThreshold,
		}
		if entry.FullDisks {
			outages.fullDisks[entry.Market] = append(outages.fullDisks[entry.Market], outage)
		} else if entry.GatewaysOnly {
			outages.gateways[entry.Market] = append(outages.gateways[entry.Market], outage)
		} else {
			outages.network = append(outages.network, outage)
		}
		if !entry.GatewaysOnly && !entry.ExtendsSchedule {
			outages.schedule = append(outages.schedule, outage)
		}
	}
	return outages, nil
}
