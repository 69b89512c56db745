package client

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/tuvalo-exchange/tuvalo/internal/compute/keypool"
	"github.com/tuvalo-exchange/tuvalo/internal/compute/scheduler"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// LocalWorkerName names the client itself in WorkerStatistics.
	LocalWorkerName = "this client"
	// upgradeCheckInterval is how often an opener of an older version is asked for pairing values again.
	upgradeCheckInterval = time.Minute
	// disputedWorkerSuspension bounds how often a lying gateway that withholds its bid set causes a recomputation.
	disputedWorkerSuspension = 10 * time.Minute
	// droppedWorkerSuspension outlasts any Exchange.
	droppedWorkerSuspension = 100 * 365 * 24 * time.Hour
)

var errWorkerDropped = errors.New("the worker has sent wrong pairing values before")

// WorkerStatistics counts the pairing values that an Exchange has taken from a gateway, an opener or the client itself.
type WorkerStatistics struct {
	// Name is a gateway's name, an opener's URL or LocalWorkerName.
	Name     string
	Identity network.Identity
	// ValueCount includes WrongValueCount. A gateway or opener that has sent a wrong value gets no more work from this Exchange.
	ValueCount, WrongValueCount uint64
}

// workerRecord is what an Exchange knows about one worker. It is safe for concurrent use.
type workerRecord struct {
	name                        string
	identity                    network.Identity
	valueCount, wrongValueCount atomic.Uint64
	keyProfiles, fetchProfiles  profilePair
	// servesValues is what a gateway's latest watch has said.
	servesValues atomic.Bool
	watchRetries sharedBackoff
}

// profilePair separates the measurements of replayed rounds, which queue behind others and would mislead the scheduling of live ones.
type profilePair struct{ live, replayed *scheduler.Profile }

func newProfilePair(speed float64) profilePair {
	return profilePair{scheduler.NewProfile(speed), scheduler.NewProfile(speed)}
}

func (p profilePair) getProfile(isLive bool) *scheduler.Profile {
	if isLive {
		return p.live
	}
	return p.replayed
}

func (p profilePair) suspendProfiles(duration time.Duration) {
	p.live.Suspend(time.Now().Add(duration))
	p.replayed.Suspend(time.Now().Add(duration))
}

// workerRecords maps a network.Member to its *workerRecord. The client itself is the member without an identity.
type workerRecords struct{ records sync.Map }

// getRecord presumes that a new worker computes keySpeed values per second.
func (w *workerRecords) getRecord(member network.Member, keySpeed float64) *workerRecord {
	if record, found := w.records.Load(member); found {
		return record.(*workerRecord)
	}
	record, _ := w.records.LoadOrStore(member, &workerRecord{
		name: member.Name, identity: member.Identity, keyProfiles: newProfilePair(keySpeed), fetchProfiles: newProfilePair(initialFetchSpeed),
	})
	return record.(*workerRecord)
}

func (w *workerRecords) getRemoteRecord(worker *endpoint) *workerRecord {
	return w.getRecord(worker.member, initialRemoteSpeed)
}

// isDropped is never true of the client itself, which is the last resort. The verifier corrects its values too.
func (r *workerRecord) isDropped() bool {
	return r.wrongValueCount.Load() > 0 && r.identity != network.Identity{}
}

// checkAnswer also refuses the answers that a dropped worker still owed to other rounds, which would otherwise fail their checks too.
func (r *workerRecord) checkAnswer(values []byte, expectedCount int) error {
	if r.isDropped() {
		return errWorkerDropped
	}
	if len(values) != expectedCount*keypool.ValueSize {
		return markInvalid(fmt.Errorf("answer has %d bytes, expected %d values of %d bytes", len(values), expectedCount, keypool.ValueSize))
	}
	return nil
}

// handleWorkerError logs no outage of a gateway, which the round's watch reports if it matters.
func (e *Exchange) handleWorkerError(worker *workerRecord, err error, isOpener bool) {
	if worker.isDropped() {
		return
	}
	if connect.CodeOf(err) == connect.CodeUnimplemented {
		worker.keyProfiles.suspendProfiles(upgradeCheckInterval)
		err = fmt.Errorf("it needs an upgrade to compute pairing values: %w", err)
	}
	isOversized := connect.CodeOf(err) == connect.CodeResourceExhausted && !connect.IsWireError(err)
	if isOpener || isOversized || errors.Is(err, ErrInvalidAnswer) {
		e.logWarning("a worker has failed, and the others take its share", worker.name, "worker", worker.name, "error", err)
	}
}

// handleValuesOfUnknownBids suspends a gateway whose values do not fit a bid set that it has not signed. Either may be false.
func (e *Exchange) handleValuesOfUnknownBids(gateway *workerRecord, round network.Round) {
	gateway.keyProfiles.suspendProfiles(disputedWorkerSuspension)
	e.logWarning("a gateway's pairing values do not fit a bid set that it has not signed; they have been recomputed",
		gateway.name, "worker", gateway.name, "round", round)
}

// handleWrongValues drops a worker that has sent count wrong values.
func (e *Exchange) handleWrongValues(worker *workerRecord, round network.Round, count int) {
	message := "this client has computed wrong pairing values; check its hardware"
	if worker.wrongValueCount.Add(uint64(count)); worker.isDropped() {
		worker.keyProfiles.suspendProfiles(droppedWorkerSuspension)
		message = "a worker has sent wrong pairing values and is dropped; they have been recomputed"
	}
	e.logWarning(message, worker.name, "worker", worker.name, "round", round, "wrong_value_count", count)
}

// GetWorkerStatistics returns the counters of all workers so far, ordered by name, for a program's metrics.
func (e *Exchange) GetWorkerStatistics() (statistics []WorkerStatistics) {
	for _, value := range e.workers.records.Range {
		record := value.(*workerRecord)
		statistics = append(statistics, WorkerStatistics{record.name, record.identity, record.valueCount.Load(), record.wrongValueCount.Load()})
	}
	slices.SortFunc(statistics, func(a, b WorkerStatistics) int { return cmp.Compare(a.Name, b.Name) })
	return statistics
}
