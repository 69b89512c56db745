package nodesim

import (
	"bytes"
	"io"
	"time"
)

// maxTriggerWait bounds how long a step waits for a node to log an event.
const maxTriggerWait = 8 * time.Second

// eventWatcher reports a node that logs above the debug level to a step that waits for that. Nodes log when they elect
// a leader, send a snapshot, repair a file or recover: short phases that a fault at a random time would rarely hit.
type eventWatcher struct {
	io.Writer
	source *machine
	events chan<- *machine
}

func (w eventWatcher) Write(lines []byte) (int, error) {
	if bytes.Count(lines, []byte(`"level":"DEBUG"`)) < bytes.Count(lines, []byte(`"level":`)) {
		select {
		case w.events <- w.source:
		default:
		}
	}
	return w.Writer.Write(lines)
}

// waitForEvent delays a step until just after one of the next events, whose node becomes its target.
func (s *simulation) waitForEvent(current *step) {
	deadline := time.After(min(maxTriggerWait, lastStepOffset-current.offset))
	defer func() { current.duration = min(current.duration, time.Until(s.healsAt)) }()
	for range 1 + current.random.IntN(drawElement(current.random, 3, 30)) {
		select {
		case current.source = <-s.cluster.events:
		case <-deadline:
			return
		}
	}
	time.Sleep(drawDuration(current.random, 100*time.Microsecond, 100*time.Millisecond))
}
