package replication

import (
	"encoding/json"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/replication/core"
	"github.com/tuvalo-exchange/tuvalo/internal/replication/recovery"
	"github.com/tuvalo-exchange/tuvalo/network"
)

type waitingRecord struct {
	Node        int
	Msg, Reason string
	Unreachable []network.Identity `json:"unreachable_voters"`
	WithoutData []network.Identity `json:"voters_without_data"`
	Unverified  []network.Identity `json:"unverified_voters"`
}

// waitingRecorder keeps each node's reports of a wait.
type waitingRecorder struct {
	mutex   sync.Mutex
	records map[int][]waitingRecord
}

func (w *waitingRecorder) Write(line []byte) (int, error) {
	var record waitingRecord
	err := json.Unmarshal(line, &record)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if record.Msg == "replica is waiting" {
		w.records[record.Node] = append(w.records[record.Node], record)
	}
	return len(line), err
}

func (w *waitingRecorder) collectRecords(duration time.Duration) map[int][]waitingRecord {
	<-time.After(duration)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	records := w.records
	w.records = map[int][]waitingRecord{}
	return records
}

func TestLongWaitIsLoggedWithItsCauses(t *testing.T) {
	runStoppedCluster(t, 5, 1, func(c *cluster) {
		recorder := &waitingRecorder{records: map[int][]waitingRecord{}}
		c.beforeRun = func(index int, group *Group) {
			group.log = slog.New(slog.NewJSONHandler(recorder, nil)).With("node", index)
		}
		c.start(c.listDesired()...)
		restarted := c.waitHealthy()
		others := c.listOthers(restarted)
		absent, wiped, running := others[0], others[1], others[2]
		c.kill(restarted, absent, wiped)
		c.wipe(wiped)
		c.start(restarted, wiped)

		records := recorder.collectRecords(core.FirstWaitingLogDelay + core.WaitingLogInterval*3/2)
		for _, index := range []int{restarted, running} {
			if len(records[index]) != 2 {
				c.t.Fatalf("node %d logged %d reports, expected 2", index, len(records[index]))
			}
			record := records[index][0]
			if !slices.Equal(record.Unreachable, []network.Identity{getTestIdentity(absent)}) || !slices.Equal(record.WithoutData, []network.Identity{getTestIdentity(wiped)}) {
				c.t.Errorf("node %d logged %+v, expected node %d as unreachable and node %d as without data", index, record, absent, wiped)
			}
		}
		if record := records[running][0]; record.Reason != recovery.WaitingForLeader || !slices.Equal(record.Unverified, []network.Identity{getTestIdentity(restarted)}) {
			c.t.Errorf("node %d logged %+v, expected a wait for a leader and node %d as unverified", running, record, restarted)
		}

		c.start(absent)
		c.checkConverged()
		if records := recorder.collectRecords(2 * core.WaitingLogInterval); len(records) > 0 {
			c.t.Errorf("a healthy group logged %+v", records)
		}
	})
}
