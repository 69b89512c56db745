package priority

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// lowPrioritySlice exceeds the kernel's default time slice of at most 3 ms, so a woken thread of normal priority preempts
// this one at once. It must stay short, because a preempted thread waits in proportion to it. Linux ignores it before 6.12.
const lowPrioritySlice = 4 * time.Millisecond

// lowerThreadPriority keeps the thread's niceness, and thus its share of a busy core. With SCHED_BATCH it preempts no thread when it wakes.
func lowerThreadPriority() error {
	attributes, err := unix.SchedGetAttr(0, 0)
	if err != nil || attributes.Policy != unix.SCHED_NORMAL && attributes.Policy != unix.SCHED_BATCH {
		return err // Another policy is the operator's choice.
	}
	attributes.Policy, attributes.Runtime = unix.SCHED_BATCH, uint64(lowPrioritySlice)
	return unix.SchedSetAttr(0, attributes, 0)
}

// SetTimerSlack lets the kernel delay every timer of the process by up to slack.
func SetTimerSlack(slack time.Duration) error {
	if _, _, errno := syscall.AllThreadsSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(slack), 0); errno != 0 {
		return errno
	}
	return nil
}

// DetectStarvation runs work inside RunLow, and reports whether its thread has waited for longer than it has run.
func DetectStarvation(work func()) bool {
	startedAt, threadTime := time.Now(), readThreadTime()
	work()
	return time.Since(startedAt) > 2*(readThreadTime()-threadTime)
}

func readThreadTime() time.Duration {
	var reading unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &reading) // It fails only for an invalid argument.
	return time.Duration(reading.Nano())
}
