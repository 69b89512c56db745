package nodesim

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/segment/segmenttest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/checker"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/nodesim/simdisk"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	backupInterval = 4 * time.Second
	// minReplacementDuration lets the answers that a node has sent arrive before it returns with another disk.
	minReplacementDuration = time.Second
)

// backup holds the disks of all machines at one instant.
type backup struct {
	round network.Round
	disks map[*machine]*simdisk.Disk
}

func (s *simulation) takeBackups() {
	for ; time.Now().Before(s.healsAt); time.Sleep(backupInterval) {
		taken := backup{round: s.cluster.genesis.GetDueRound(time.Now()), disks: map[*machine]*simdisk.Disk{}}
		for _, member := range s.cluster.machines {
			if !member.hasLostData {
				taken.disks[member] = member.disk.Clone()
			}
		}
		s.backups = append(s.backups, taken)
	}
}

// diskChange changes the disk of a machine that is off, and describes the change.
type diskChange func(*machine) string

func wipeDisk(member *machine) string {
	member.disk, member.isWiped = simdisk.New(), true
	return "wiped"
}

// drawRestore returns the change that restores one backup. It leaves a machine that has no disk in the backup unchanged.
func (s *simulation) drawRestore(current *step) diskChange {
	restored := drawElement(current.random, s.backups...)
	return func(member *machine) string {
		if restored.disks[member] == nil {
			return "unchanged"
		}
		member.disk = restored.disks[member].Clone()
		return fmt.Sprintf("restored to round %d", restored.round)
	}
}

// drawLoss returns the change that wipes all disks, restores them to one backup, or treats each differently.
func (s *simulation) drawLoss(current *step) diskChange {
	drawSeparately := func(member *machine) string {
		return drawElement(current.random, wipeDisk, s.drawRestore(current))(member)
	}
	return drawElement(current.random, wipeDisk, s.drawRestore(current), drawSeparately)
}

func drawDamage(current *step, kinds ...simdisk.Damage) diskChange {
	fileShare, kind := drawElement(current.random, 0.05, 0.2, 0.5), drawElement(current.random, kinds...)
	return func(member *machine) string {
		intact := member.disk.Clone()
		intact.EndReadErrors()
		paths := member.disk.DamageFiles(kind, func(path string, start, end int64) bool {
			return current.random.Float64() < fileShare &&
				(!strings.Contains(path, "/history/") || member.group.allowDamage(member, segmenttest.ListSegmentPaths(intact, path, int(start), int(end))))
		})
		fmt.Fprintf(member.log, "%s in %s\n", kind, paths)
		return fmt.Sprintf("with %s in %d files", kind, len(paths))
	}
}

// allowDamage lets only a minority damage its copy of each history segment, so a majority can damage different rounds of one pack.
// Segments have no parity, and nothing is promised for a record without an intact copy.
func (g *group) allowDamage(member *machine, segmentPaths []string) bool {
	for _, path := range segmentPaths {
		if !g.hasQuorum(func(other *machine) bool { return other != member && !slices.Contains(other.damagedSegments, path) }) {
			return false
		}
	}
	member.damagedSegments = append(member.damagedSegments, segmentPaths...)
	return true
}

// replaceDisks cuts the power of the reserved targets, and starts them with changed disks after the step's duration.
func (s *simulation) replaceDisks(current *step, targets machines, change diskChange) {
	if len(targets) == 0 {
		return
	}
	for _, member := range targets {
		member.hasLostData = true
	}
	targets.powerOff(current.random)
	var descriptions []string
	for _, member := range targets {
		descriptions = append(descriptions, member.Name+" "+change(member))
		member.disk.SetFull(member.hasFullDisk)
		if member.group.recordLoss(); member.group == s.cluster.keypers {
			s.backdateAbsence(member)
		}
	}
	current.duration = max(current.duration, minReplacementDuration)
	s.holdFault(current, fmt.Sprintf("%s: %s", current.action.name, strings.Join(descriptions, ", ")), nil)
	for _, member := range targets {
		if loss := member.group.loss; loss != nil && loss.StartedAt == 0 {
			loss.StartedAt, member.group.restartedWithoutDataAt = checker.Now(), checker.Now()
		}
	}
	targets.start()
	s.updateOutages()
}

// replaceMinority changes as many of the drawn targets' disks as leave each group a quorum with its data.
func (s *simulation) replaceMinority(current *step, change diskChange) {
	var targets machines
	for _, candidate := range s.drawTargets(current) {
		keepsData := func(member *machine) bool {
			return member.hasData() && member != candidate && !slices.Contains(targets, member)
		}
		// Only the keypers can reveal a restore of both groups, and a small committee has no copy to spare.
		isWitness := candidate.group == s.cluster.keypers && s.plan.hasAction(restoreOfBothGroups, restoreWithWipedKeypers)
		if !candidate.isReserved && !isWitness && candidate.group != s.cluster.openers && candidate.group.hasQuorum(keepsData) {
			targets = append(targets, candidate)
		}
	}
	targets, release := reserveMachines(targets)
	defer release()
	s.replaceDisks(current, targets, change)
}

func (s *simulation) loseMinority(current *step) { s.replaceMinority(current, s.drawLoss(current)) }

func (s *simulation) damageMinority(current *step) {
	s.replaceMinority(current, drawDamage(current, simdisk.FlippedBit, simdisk.ZeroedBlock, simdisk.LostEnd))
}

// rotGroup damages every member of a Raft group, which must repair itself from its parity and its peers' intact blocks.
func (s *simulation) rotGroup(current *step) {
	selected := drawElement(current.random, s.cluster.registry, s.drawMarket(current))
	if selected.countTolerated() == 0 {
		return // A single gateway has no peer from which to repair its log.
	}
	targets, release := reserveMachines(selected.listMembers())
	defer release()
	s.replaceDisks(current, targets, drawDamage(current, simdisk.FlippedBit))
}

// failReads makes blocks unreadable for twice the step's duration. The nodes restart halfway, and then read their files.
func (s *simulation) failReads(current *step) {
	var targets machines
	damage := drawDamage(current, simdisk.UnreadableBlock)
	s.replaceMinority(current, func(member *machine) string {
		targets, member.readFaultCount = append(targets, member), member.readFaultCount+1
		return damage(member)
	})
	if len(targets) == 0 {
		return
	}
	current.duration = min(current.duration, time.Until(s.healsAt))
	s.holdFault(current, fmt.Sprintf("unreadable blocks at %s", targets), targets)
	for _, member := range targets {
		member.readFaultCount--
		member.disk.EndReadErrors()
	}
}

// drawMajority returns at least a majority of the voters, and each other member with equal probability.
func drawMajority(current *step, selected *group) machines {
	members := selected.listMembers().shuffle(current.random)
	return members[current.random.IntN(selected.countTolerated()+1):]
}

func (s *simulation) loseMajority(current *step) {
	selected := drawElement(current.random, s.cluster.registry, s.drawMarket(current), s.drawMarket(current))
	targets, release := reserveMachines(drawMajority(current, selected))
	defer release()
	change, restore := s.drawLoss(current), s.drawRestore(current)
	s.replaceDisks(current, targets, func(member *machine) string {
		// The checker expects the traders to stay enrolled, so one gateway keeps at least a backup.
		holders := selected.rosters[0].filter(func(other *machine) bool { return other != member && other.isVoter() && !other.isWiped })
		if selected.role == network.RoleGateway && len(holders) == 0 {
			return restore(member)
		}
		return change(member)
	})
}

const (
	restoreOfBothGroups     = "restore of both groups"
	restoreWithWipedKeypers = "restore of both groups with wiped keypers"
)

func (s *simulation) restoreBothGroups(current *step) {
	gateways := s.drawMarket(current)
	candidates := slices.Concat(s.cluster.registry.listMembers(), gateways.listMembers())
	if current.random.IntN(2) == 0 {
		candidates = slices.Concat(drawMajority(current, s.cluster.registry), drawMajority(current, gateways))
	}
	targets, release := reserveMachines(candidates)
	defer release()
	s.replaceDisks(current, targets, s.drawRestore(current))
}

// restoreBothGroupsAndWipeKeypers wipes as many keypers as promise 4 tolerates if a threshold has confirmed each bid.
// That is certain only before the first fault, so it wipes none afterwards.
func (s *simulation) restoreBothGroupsAndWipeKeypers(current *step) {
	keypers := s.cluster.keypers
	candidates := slices.Concat(s.cluster.registry.listMembers(), s.drawMarket(current).listMembers())
	if !s.hadFault && len(keypers.rosters) == 1 {
		candidates = append(candidates, keypers.listMembers().shuffle(current.random)[:keypers.quorum-keypers.countTolerated()-1]...)
	}
	targets, release := reserveMachines(candidates)
	defer release()
	restore := s.drawRestore(current)
	s.replaceDisks(current, targets, func(member *machine) string {
		if member.group == keypers {
			return wipeDisk(member)
		}
		return restore(member)
	})
}
