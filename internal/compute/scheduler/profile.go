package scheduler

import (
	"math"
	"sync"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/backoff"
)

const (
	// A speed is the mean over about speedWindow of work. The initial speed counts as initialWeight of it.
	speedWindow   = 200 * time.Millisecond
	initialWeight = 10 * time.Millisecond
	// A sample moves the delay by 1/delaySmoothing of their difference.
	delaySmoothing = 4
	// maxDelaySample is above any round trip. A longer wait is a stall, which says nothing about distance.
	maxDelaySample = 400 * time.Millisecond
	// A job that a worker has no part in restores 1/relaxation of its initial estimates.
	relaxation = 8
)

var retryPolicy = backoff.Policy{Min: 10 * time.Millisecond, Max: time.Second}

// Profile is what schedulers have learned about one worker. Successive and
// concurrent jobs share it, so it is safe for concurrent use.
type Profile struct {
	initialSpeed float64

	mutex sync.Mutex
	estimate
	// weight is the working time that speed is the mean of.
	weight       time.Duration
	failureCount int
	// maxSpeed is what the worker's link carries.
	maxSpeed float64
	// queuedSize is the total size of the unanswered requests of the jobs that share the worker's queue.
	queuedSize int
}

type estimate struct {
	// speed is in units of a part's size per second.
	speed float64
	// delay is the time that an answer takes besides its work.
	delay time.Duration
	// minDelay is what the worker's distance alone adds to an answer.
	minDelay time.Duration
	// retryAt is the time before which the worker gets no part.
	retryAt time.Time
}

func (e estimate) getWorkTime(size int) time.Duration {
	return time.Duration(float64(size) / e.speed * float64(time.Second))
}

// NewProfile returns the profile of a worker that is presumed near, and to finish speed units per second.
func NewProfile(speed float64) *Profile {
	return &Profile{initialSpeed: speed, estimate: estimate{speed: speed}, weight: initialWeight, maxSpeed: math.Inf(1)}
}

// Suspend keeps new parts from the worker until retryAt, at least.
func (p *Profile) Suspend(retryAt time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.retryAt = getLater(p.retryAt, retryAt)
}

// SetMinDelay bounds the estimated delay from below. Without it, a distant worker
// would look nearer with every job that avoids it, until a part has to show otherwise.
func (p *Profile) SetMinDelay(minDelay time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.minDelay, p.delay = minDelay, max(p.delay, minDelay)
}

// SetMaxSpeed bounds the estimated speed from above, for a worker whose answers may be limited by their size.
func (p *Profile) SetMaxSpeed(maxSpeed float64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.maxSpeed = maxSpeed
}

// IsAvailable reports whether the worker can get a part at now.
func (p *Profile) IsAvailable(now time.Time) bool { return !now.Before(p.getEstimate().retryAt) }

// GetSpeed returns the estimated speed.
func (p *Profile) GetSpeed() float64 { return p.getEstimate().speed }

func (p *Profile) getEstimate() estimate {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	bounded := p.estimate
	bounded.speed = min(p.speed, p.maxSpeed)
	return bounded
}

// addQueuedSize returns the new total.
func (p *Profile) addQueuedSize(difference int) int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.queuedSize += difference
	return p.queuedSize
}

func (p *Profile) addSpeedSample(size int, elapsed time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.speed = (p.speed*p.weight.Seconds() + float64(size)) / (p.weight + elapsed).Seconds()
	p.weight = min(p.weight+elapsed, speedWindow)
}

func (p *Profile) addDelaySample(sample time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.delay += (max(min(sample, maxDelaySample), p.minDelay) - p.delay) / delaySmoothing
}

// relaxEstimate makes an unused worker look better, since only a part can show that it has recovered.
func (p *Profile) relaxEstimate() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.delay -= (p.delay - p.minDelay) / relaxation
	p.speed += max(p.initialSpeed-p.speed, 0) / relaxation
}

// addFailure doubles the retry delay. The parts that fail with one connection count once.
func (p *Profile) addFailure(now time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if now.Before(p.retryAt) {
		return
	}
	p.retryAt = now.Add(retryPolicy.GetDelay(p.failureCount))
	p.failureCount++
}

func (p *Profile) resetRetryDelay() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.failureCount = 0
}
