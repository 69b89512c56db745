// Package cpu tells a node how many cores it has and how busy they are.
package cpu

import (
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"github.com/tuvalo-exchange/tuvalo/internal/compute/keypool"
)

// Meter describes the cores of one node. Both times are cumulative.
type Meter interface {
	// ReserveCores returns the number of cores, and prepares the Go runtime for a pool that uses them all.
	ReserveCores() int
	// ReadQuota returns the cores' worth of time that the process's cgroups allow, or +Inf.
	ReadQuota() float64
	// ReadProcessTime returns the user and system time of all threads.
	ReadProcessTime() time.Duration
	// ReadIdleSeconds returns the idle time of the CPUs that the process may use, or 0 if it is unknown.
	ReadIdleSeconds() float64
}

// System is the Meter of the running process.
type System struct{}

// ReserveCores implements Meter.
func (System) ReserveCores() int { return keypool.ReserveCores() }

// ReadProcessTime implements Meter.
func (System) ReadProcessTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for an invalid argument.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

var listAllowedCPUs = sync.OnceValue(func() []uint64 {
	// Without /proc, the list is empty.
	self, _ := procfs.Self()
	status, _ := self.NewStatus()
	return status.CpusAllowedList
})

// ReadIdleSeconds implements Meter.
func (System) ReadIdleSeconds() (seconds float64) {
	files, _ := procfs.NewDefaultFS() // Without /proc, Stat fails.
	if stat, err := files.Stat(); err == nil {
		for _, index := range listAllowedCPUs() {
			seconds += stat.CPU[int64(index)].Idle + stat.CPU[int64(index)].Iowait
		}
	}
	return seconds
}
