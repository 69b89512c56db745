// Package wait polls a condition in tests that have no event to wait on, such as
// the status of another process. It also works on the fake clock of testing/synctest.
package wait

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Timeout only ends a test that would otherwise hang, so it allows for a slow, busy machine.
const Timeout = 3 * time.Minute

const pollInterval = 5 * time.Millisecond

// Poll calls check until it returns nil. After timeout it returns check's last error.
func Poll(timeout time.Duration, check func() error) error {
	for deadline := time.Now().Add(timeout); ; time.Sleep(pollInterval) {
		err := check()
		if err == nil {
			return nil
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("timeout after %s: %w", timeout, err)
		}
	}
}

// Until stops the test unless check returns nil within Timeout.
func Until(t testing.TB, check func() error) {
	t.Helper()
	require.NoError(t, Poll(Timeout, check))
}

// NewCheck returns a check that fails with description while condition is false.
func NewCheck(description string, condition func() bool) func() error {
	return func() error {
		if condition() {
			return nil
		}
		return errors.New("expected " + description)
	}
}
