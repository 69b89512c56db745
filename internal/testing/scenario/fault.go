package scenario

import (
	"fmt"
	"slices"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/duration"
	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// The actions of a fault.
const (
	actionKill      = "kill"
	actionStop      = "stop"
	actionPowerLoss = "power_loss"
	actionPause     = "pause"
	actionPartition = "partition"
	actionSlowDisk  = "slow_disk"
	actionSlowLink  = "slow_link"
	actionFullDisk  = "full_disk"
	actionClockStep = "clock_step"
	actionReplay    = "trigger_replay"
	actionBackup    = "backup"
	actionBadDealer = "bad_dealer"
)

// What happens to the data directory of a node while it is down.
const (
	diskEmpty   = "empty"
	diskStale   = "stale"
	diskDamaged = "damaged"
)

// Conditions that a fault waits for.
const (
	whenBeforeTrigger = "before_trigger"
	whenDKG           = "dkg"
)

var (
	openerActions   = []string{actionKill, actionStop, actionPause}
	stoppingActions = []string{actionKill, actionStop, actionPowerLoss}
	actions         = append([]string{actionPause, actionPartition, actionSlowLink, actionSlowDisk, actionFullDisk, actionClockStep, actionReplay, actionBackup, actionBadDealer}, stoppingActions...)
)

// Fault is one entry of the timeline.
type Fault struct {
	// Name, if set, reports how fast the targets recover after a restart.
	Name string        `toml:"name"`
	At   node.Duration `toml:"at"`
	When string        `toml:"when"`
	// For is the time until the fault is undone. Zero lasts until the load ends.
	For     node.Duration `toml:"for"`
	Action  string        `toml:"action"`
	Targets []string      `toml:"targets"`

	// Recover runs "admin recover" after the targets, a majority of one market's gateways, have restarted without their data.
	Recover bool `toml:"recover"`

	Disk      string        `toml:"disk"`
	OneWay    bool          `toml:"one_way"`
	SyncDelay node.Duration `toml:"sync_delay"`
	// Delay and BytesPerSecond apply to what a target sends on each peer connection.
	Delay          node.Duration `toml:"delay"`
	BytesPerSecond int           `toml:"bytes_per_second"`
	// Offset is a signed duration.
	Offset            string `toml:"offset"`
	TriggersPerSecond int    `toml:"triggers_per_second"`

	clockOffset time.Duration
	targets     []target
}

func (f *Fault) validate(runDuration time.Duration, size *Network) (err error) {
	switch {
	case !slices.Contains(actions, f.Action):
		return fmt.Errorf("action is %q, expected one of %q", f.Action, actions)
	case f.At.Duration >= runDuration:
		return fmt.Errorf("at %s is not within the duration %s", f.At, runDuration)
	case !slices.Contains([]string{"", whenBeforeTrigger, whenDKG}, f.When):
		return fmt.Errorf("when is %q, expected %q or %q", f.When, whenBeforeTrigger, whenDKG)
	case !slices.Contains([]string{"", diskEmpty, diskStale, diskDamaged}, f.Disk):
		return fmt.Errorf("disk is %q, expected %q, %q or %q", f.Disk, diskEmpty, diskStale, diskDamaged)
	case (f.Disk != "" || f.Name != "") && !slices.Contains(stoppingActions, f.Action):
		return fmt.Errorf("disk and name need one of the actions %q", stoppingActions)
	case f.Recover && (f.Disk != diskEmpty || f.For.Duration == 0):
		return fmt.Errorf("recover needs for, and disk = %q", diskEmpty)
	case len(f.Targets) == 0:
		return fmt.Errorf(`targets is missing, for example targets = ["keyper:0-20"]`)
	case (f.SyncDelay.Duration > 0) != (f.Action == actionSlowDisk):
		return fmt.Errorf("sync_delay goes with the action %q", actionSlowDisk)
	case f.BytesPerSecond < 0:
		return fmt.Errorf("bytes_per_second is %d, expected a positive number", f.BytesPerSecond)
	case (f.Delay.Duration > 0 || f.BytesPerSecond > 0) != (f.Action == actionSlowLink):
		return fmt.Errorf("delay, bytes_per_second or both go with the action %q", actionSlowLink)
	case (f.Offset != "") != (f.Action == actionClockStep):
		return fmt.Errorf("offset goes with the action %q", actionClockStep)
	case (f.TriggersPerSecond > 0) != (f.Action == actionReplay):
		return fmt.Errorf("triggers_per_second goes with the action %q", actionReplay)
	}
	for _, text := range f.Targets {
		target, err := parseTarget(text, size)
		if err != nil {
			return err
		}
		isProcessFault := slices.Contains(openerActions, f.Action) && f.Disk == "" && f.Name == ""
		if target.role == devnet.RoleOpener && (!isProcessFault || target.raftState != "") {
			return fmt.Errorf("target %q: an opener is selected by index, and takes only the actions %q without disk or name", text, openerActions)
		}
		f.targets = append(f.targets, target)
		if f.Recover && (target.role != network.RoleGateway || !slices.Equal(target.markets, f.targets[0].markets[:1])) {
			return fmt.Errorf("target %q: recover needs the gateways of one market", text)
		}
	}
	if f.Offset != "" {
		if f.clockOffset, err = duration.Parse(f.Offset); err != nil {
			return fmt.Errorf("offset: %w", err)
		}
	}
	return nil
}
