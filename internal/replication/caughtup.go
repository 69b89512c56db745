package replication

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tuvalo-exchange/tuvalo/internal/replication/store"
)

// CaughtUpGroup is a Group whose reads are monotonic. After damage a replica starts
// again from an older or empty state, in which committed commands would look absent.
type CaughtUpGroup struct{ *Group }

// View is Group.View, but fails while Status.CaughtUp is false.
func (c CaughtUpGroup) View(read func(state pebble.Reader) error) error {
	// The status is read before the snapshot is taken, so that it does not describe a newer state.
	// In between, the use of the state keeps a repair from closing it.
	return c.store.UseState(func(*store.State) error {
		if status := c.GetStatus(); !status.CaughtUp {
			return fmt.Errorf("this %s replica has not caught up: %s", c.config.Name, status.Waiting)
		}
		return c.Group.View(read)
	})
}
