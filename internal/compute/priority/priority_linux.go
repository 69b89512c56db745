package priority

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// addedNiceness is what RunLow adds to the niceness of its thread.
const addedNiceness = 10

func lowerThreadPriority() error {
	// On Linux these calls address a thread, and getpriority returns 20 minus the niceness.
	priority, err := unix.Getpriority(unix.PRIO_PROCESS, 0)
	if err != nil {
		return err
	}
	return unix.Setpriority(unix.PRIO_PROCESS, 0, 20-priority+addedNiceness)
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
