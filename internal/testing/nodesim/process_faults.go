package nodesim

import (
	"errors"
	"fmt"
	"syscall"
	"time"
)

const (
	// These two are settings of a service manager.
	restartDelay = time.Second
	stopTimeout  = 90 * time.Second
)

// interruptProcesses stops random targets with stop, and starts them after the step's duration.
func (s *simulation) interruptProcesses(current *step, stop func(machines)) {
	targets, release := reserveMachines(s.drawTargets(current))
	defer release()
	if len(targets) > 0 {
		stop(targets)
		s.holdFault(current, fmt.Sprintf("%s of %s", current.action.name, targets), nil)
		targets.start()
		s.updateOutages()
	}
}

func (s *simulation) cutPower(current *step) {
	s.interruptProcesses(current, func(targets machines) { targets.powerOff(current.random) })
}

func (s *simulation) killProcesses(current *step) { s.interruptProcesses(current, machines.kill) }

func (s *simulation) restartProcesses(current *step) { s.interruptProcesses(current, s.stopProcesses) }

// stopProcesses sends SIGTERM, and waits for the processes to exit.
func (s *simulation) stopProcesses(targets machines) {
	s.impairMachines(targets, +1)
	defer s.impairMachines(targets, -1)
	for _, member := range targets.filter((*machine).isRunning) {
		member.process.cancel()
	}
	for _, member := range targets {
		if !member.isRunning() {
			continue
		}
		select {
		case <-member.process.exited:
		case <-time.After(stopTimeout):
			s.reportViolation("no_stop", "%s still runs %s after SIGTERM", member.Name, stopTimeout)
			machines{member}.kill()
		}
	}
}

func (s *simulation) pauseProcesses(current *step) {
	targets, release := reserveMachines(s.drawTargets(current).filter((*machine).isRunning))
	defer release()
	if len(targets) == 0 {
		return
	}
	var processes []*process
	for _, member := range targets {
		processes = append(processes, member.process)
	}
	targets.pause()
	s.holdFault(current, fmt.Sprintf("pause of %s", targets), nil)
	for _, paused := range processes {
		paused.isPaused = false
		paused.Resume()
	}
	s.updateOutages()
}

// handleExit restarts a node that has ended by itself, as a service manager does. Only a full or unreadable disk may cause that.
func (s *simulation) handleExit(member *machine, err error) {
	s.printEvent("%s exits: %q", member.Name, fmt.Sprint(err))
	if !errors.Is(err, syscall.ENOSPC) && !errors.Is(err, syscall.EIO) {
		s.reportViolation("crash", "%s exited: %q", member.Name, fmt.Sprint(err))
	}
	s.updateOutages()
	for time.Sleep(restartDelay); member.process == nil && !member.isRetired; time.Sleep(restartDelay) {
		if !member.isReserved {
			member.start()
			s.updateOutages()
		}
	}
}

// stepClocks leaves a majority of the registry's clocks correct, which promise 2 assumes.
func (s *simulation) stepClocks(current *step) {
	hasCorrectClock := func(member *machine) bool { return member.clockOffset == 0 }
	offset := drawDuration(current.random, 100*time.Millisecond, 1000*time.Hour) * drawElement[time.Duration](current.random, -1, 1)
	var targets machines
	for _, member := range s.drawTargets(current).filter(hasCorrectClock) {
		if member.clockOffset = offset; s.cluster.registry.hasQuorum(hasCorrectClock) {
			targets = append(targets, member)
		} else {
			member.clockOffset = 0
		}
	}
	if len(targets) > 0 {
		// A registry node with a wrong clock counts toward the failed minority.
		impaired := targets.filter(func(member *machine) bool { return member.group == s.cluster.registry })
		s.holdFault(current, fmt.Sprintf("clock offset %s at %s", offset, targets), impaired)
	}
	for _, member := range targets {
		member.clockOffset = 0
	}
}
