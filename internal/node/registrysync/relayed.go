package registrysync

import (
	"cmp"
	"context"
	"maps"
	"path"
	"slices"
	"sync"

	"golang.org/x/sync/semaphore"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// An assignment that a restore of the registry has lost keeps its valid signatures, and does not name its predecessor.
// A lying peer can therefore put one between confirmed entries, where no head and no mark shows it.
//
// So an entry is relayed unless a registry node has supplied it. The node uses a relayed entry at once, so that no release
// waits. But it neither serves nor confirms it until it has compared it with the registry's (comparison.go).

const relayedFileName = Subdirectory + "/relayed"

type assignmentSet = map[network.Assignment]bool

// relayedSet holds the relayed assignments that no comparison has accepted. It is safe for concurrent use.
type relayedSet struct {
	// lost holds those that were refuted before this start, and never changes. The node accepts them from no peer and no file.
	lost assignmentSet

	mutex sync.Mutex
	// pending maps an assignment to whether it is refuted. It then stays until the node has rolled back.
	pending assignmentSet

	// writer guards written, the value of pending that the file has.
	writer  *semaphore.Weighted
	written assignmentSet
}

func readAssignment(message *tuvalov1.SignedAssignment) network.Assignment {
	return new(convert.Reader).ReadAssignment(message).Assignment
}

func loadRelayedSet(s *store) (*relayedSet, error) {
	r := &relayedSet{lost: assignmentSet{}, pending: assignmentSet{}, writer: semaphore.NewWeighted(1)}
	names, err := s.config.Data.ListFiles(Subdirectory)
	if err != nil || !slices.Contains(names, path.Base(relayedFileName)) {
		return r, err
	}
	var file peerpb.RelayedFile
	if err := s.readFile(relayedFileName, &file); err != nil {
		r.written = assignmentSet{{}: true} // The next sync replaces the damaged file.
		return r, err
	}
	for _, message := range file.GetLost() {
		r.lost[readAssignment(message)] = true
	}
	for _, message := range file.GetPending() {
		r.pending[readAssignment(message)] = false
	}
	r.written = maps.Clone(r.pending)
	return r, nil
}

func (r *relayedSet) add(assignment network.Assignment, isRefuted bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.pending[assignment] = r.pending[assignment] || isRefuted
}

func (r *relayedSet) remove(assignments ...network.Assignment) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, assignment := range assignments {
		delete(r.pending, assignment)
	}
}

func (r *relayedSet) contains(assignment network.Assignment) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	_, found := r.pending[assignment]
	return found
}

func (r *relayedSet) containsFunc(matches func(assignment network.Assignment, isRefuted bool) bool) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for assignment, isRefuted := range r.pending {
		if matches(assignment, isRefuted) {
			return true
		}
	}
	return false
}

// containsIndexIn reports whether an assignment has an index from first up to end.
func (r *relayedSet) containsIndexIn(first, end uint64) bool {
	return r.containsFunc(func(assignment network.Assignment, _ bool) bool {
		return assignment.Index >= first && assignment.Index < end
	})
}

// listFrom returns the assignments from index first on, in ascending order.
func (r *relayedSet) listFrom(first uint64) []network.Assignment {
	r.mutex.Lock()
	assignments := slices.Collect(maps.Keys(r.pending))
	r.mutex.Unlock()
	slices.SortFunc(assignments, func(a, b network.Assignment) int { return cmp.Compare(a.Index, b.Index) })
	return slices.DeleteFunc(assignments, func(assignment network.Assignment) bool { return assignment.Index < first })
}

// sync must precede each write of an entry, which a restart would otherwise take for the registry's.
// Refuted assignments count as lost only with isRolledBack, because until then they must hold back the confirmed mark.
func (r *relayedSet) sync(ctx context.Context, s *store, isRolledBack bool) error {
	if err := r.writer.Acquire(context.WithoutCancel(ctx), 1); err != nil {
		return err
	}
	defer r.writer.Release(1)
	r.mutex.Lock()
	pending := maps.Clone(r.pending)
	r.mutex.Unlock()
	if !isRolledBack && maps.Equal(pending, r.written) {
		return nil
	}
	listed, file := maps.Clone(r.lost), &peerpb.RelayedFile{}
	for assignment, isRefuted := range pending {
		listed[assignment] = isRefuted && isRolledBack
	}
	for assignment, isLost := range listed {
		if message := convert.EncodeAssignment(network.SignedAssignment{Assignment: assignment}); isLost {
			file.Lost = append(file.Lost, message)
		} else {
			file.Pending = append(file.Pending, message)
		}
	}
	var err error
	if len(listed) == 0 {
		err = s.config.Data.RemoveFile(relayedFileName)
	} else {
		err = s.writeFile(relayedFileName, file)
	}
	if err == nil {
		r.written = pending
	}
	return err
}
