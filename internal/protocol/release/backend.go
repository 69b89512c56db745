package release

import (
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/threshold"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// Share is an encoded key share or signature share that has not been validated.
type Share = threshold.Share

// Backend holds the curve operations and the node's own secrets. A simulation
// may substitute a cheap model. The machine calls NewStatement directly, so it
// must be cheap; all other methods run in jobs, concurrently.
type Backend interface {
	// NewStatement returns the statement whose threshold signature is the key of
	// round or, if key is not nil, the signature of its release.
	NewStatement(epoch *network.VerifiedEpoch, round network.Round, key *network.G2) Statement
	// Prepare does the work on statement that needs no share. Calling it is optional.
	Prepare(statement Statement)
	// Sign returns the node's signature share of each statement, or nil for each if it lacks the secret share.
	// All statements belong to one epoch. The machine calls it only for releases, never for round keys.
	Sign(statements []Statement) []*Share
	// Combine interpolates a threshold of shares for each statement, where shares[i][j] is that of
	// keyper indexes[j], and reports whether all results verify. All statements belong to one epoch.
	Combine(statements []Statement, indexes []network.KeyperIndex, shares [][]*Share) (values []network.G2, valid bool)
	// Verify reports whether each value is the threshold signature of its
	// statement. All statements belong to one epoch.
	Verify(statements []Statement, values []network.G2) bool
	// LoadKeyShares returns the node's saved key shares of the statements, which are
	// consecutive rounds of one epoch from first, with nil for each that it lacks. entries
	// has one element per round. If compute is set, it first computes and saves the missing
	// shares, provided it has the secret share.
	LoadKeyShares(entries []*network.ScheduleEntry, first network.Round, statements []Statement, compute bool) []*Share
}

// Statement is one message that a committee signs.
type Statement interface {
	// VerifyShare reports whether share is the share of keyper index.
	VerifyShare(index network.KeyperIndex, share *Share) bool
}

// Job is work that the machine hands to its driver. The driver calls Run once,
// on any goroutine, and then passes the job to Machine.HandleJob.
type Job struct {
	// IsBackground is set if no other node waits for the result.
	IsBackground bool
	// run must not touch the machine's state.
	run   func()
	apply func(now time.Time)
}

// Run performs the job's Backend calls.
func (j *Job) Run() { j.run() }

// hasIdleWorker reports whether another foreground job may start. Work waits in
// the machine rather than in a queue, so the oldest round goes first and
// batches grow with the load.
func (m *Machine) hasIdleWorker() bool { return m.runningJobCount < m.config.WorkerCount }

func (m *Machine) startJob(run func(), apply func(now time.Time)) {
	m.runningJobCount++
	job := &Job{run: run, apply: func(now time.Time) {
		m.runningJobCount--
		apply(now)
	}}
	m.output.Jobs = append(m.output.Jobs, job)
}
