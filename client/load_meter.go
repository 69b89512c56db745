package client

import (
	"math"
	"sync"
	"time"
)

// loadTimeConstant spans about the rounds that a backlog has in progress.
const loadTimeConstant = 250 * time.Millisecond

// loadMeter is a moving average of the number of threads that some work keeps busy. Its zero value is idle.
type loadMeter struct {
	mutex       sync.Mutex
	threadCount float64
	updatedAt   time.Time
}

// addWork returns the new average.
func (m *loadMeter) addWork(duration time.Duration) float64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now := time.Now()
	decay := math.Exp(-now.Sub(m.updatedAt).Seconds() / loadTimeConstant.Seconds())
	m.threadCount, m.updatedAt = m.threadCount*decay+duration.Seconds()/loadTimeConstant.Seconds(), now
	return m.threadCount
}

func (m *loadMeter) getThreadCount() float64 { return m.addWork(0) }
