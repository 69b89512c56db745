package replicaadmin

import (
	"context"
	"encoding/binary"
	"fmt"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/node/registrysync"
	"github.com/tuvalo-exchange/tuvalo/internal/replication"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// Setting is a value of each node's configuration file that acts on the whole group. The leader
// decides from the values of all nodes, so that an election does not change what the group does.
type Setting struct {
	// Key is the name in the configuration file, and Rule says which value applies.
	Key, Rule   string
	Value       uint64
	FormatValue func(uint64) string

	group    *replication.Group
	follower *registrysync.Follower
	role     network.Role
}

// SettingRange is the range of the nodes' values.
type SettingRange struct {
	Lowest, Highest uint64
	// IsComplete is false while a voter has never reported its value.
	IsComplete bool
}

// Encode returns the value for replication.Config.Settings.
func (s *Setting) Encode() []byte { return binary.BigEndian.AppendUint64(nil, s.Value) }

// Register reports a mismatch in the log, the status and a metric. Call it before GetRange.
func (s *Setting) Register(runtime *node.Runtime, follower *registrysync.Follower, group *replication.Group) {
	s.group, s.follower, s.role = group, follower, runtime.Role
	runtime.OnStatus(func(status *tuvalov1.NodeStatus) {
		if mismatch := s.describeMismatch(); mismatch != "" {
			status.Warnings = append(status.Warnings, mismatch)
		}
	})
	promauto.With(runtime.Metrics).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tuvalo_settings_differ", Help: "1 if the nodes' values of bid_retention or epochs_ahead differ or are unknown.",
	}, func() float64 {
		if s.describeMismatch() == "" {
			return 0
		}
		return 1
	})
	runtime.Go("setting comparison", func(ctx context.Context) error {
		for logged := ""; wakeup.Sleep(ctx, time.Second); {
			mismatch := s.describeMismatch()
			if mismatch != logged && mismatch != "" {
				runtime.Log.Warn("the voters' settings differ", "detail", mismatch)
			}
			logged = mismatch
		}
		return nil
	})
}

// GetRange covers the voters and every node that the roster lists, each with its last value if it is down or lost.
func (s *Setting) GetRange() SettingRange {
	reports, chain := s.group.GetMemberReports(), s.follower.GetChain()
	values, isReported := SettingRange{s.Value, s.Value, len(reports) > 0}, map[network.Identity]bool{}
	addValue := func(identity network.Identity, settings []byte) (isKnown bool) {
		if len(settings) < 8 {
			settings = s.group.GetFormerSettings(identity)
		}
		if isKnown = len(settings) >= 8; isKnown {
			value := binary.BigEndian.Uint64(settings)
			values.Lowest, values.Highest = min(values.Lowest, value), max(values.Highest, value)
		}
		return isKnown
	}
	roster := chain.GetLatestRoster()
	for _, report := range reports {
		isReported[report.Identity] = true
		// A wiped voter is a learner for a while, and its value must not lapse meanwhile.
		member, isListed := chain.FindMember(roster, s.role, report.Identity)
		isVoter := report.IsVoter || isListed && !member.NonVoting
		if (isVoter || isListed) && !addValue(report.Identity, report.Settings) && isVoter {
			values.IsComplete = false
		}
	}
	for _, member := range ListMembers(chain, roster, s.role) {
		if !isReported[member.Identity] {
			addValue(member.Identity, nil)
		}
	}
	return values
}

func (s *Setting) describeMismatch() string {
	switch values := s.GetRange(); {
	case len(s.group.GetMemberReports()) == 0:
		return ""
	case !values.IsComplete:
		return fmt.Sprintf("a voter has not reported its %s and needs an upgrade; %s", s.Key, s.Rule)
	case values.Lowest != values.Highest:
		return fmt.Sprintf("%s is %s here and from %s to %s in the group; %s",
			s.Key, s.FormatValue(s.Value), s.FormatValue(values.Lowest), s.FormatValue(values.Highest), s.Rule)
	}
	return ""
}
