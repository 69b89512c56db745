// Package wait polls a condition in tests that have no event to wait on, such as
// the status of another process. It also works on the fake clock of testing/synctest.
package wait

import (
	"context"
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
	return pollEvery(pollInterval, timeout, check)
}

func pollEvery(interval, timeout time.Duration, check func() error) error {
	for deadline := time.Now().Add(timeout); ; time.Sleep(interval) {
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

// UntilEvery is Until for a check that is too expensive to repeat sooner than after interval.
func UntilEvery(t testing.TB, interval time.Duration, check func() error) {
	t.Helper()
	require.NoError(t, pollEvery(interval, Timeout, check))
}

// Waiter gives a test fixture that embeds it a WaitUntil method.
type Waiter struct {
	Test    testing.TB
	Timeout time.Duration
	// Context, if set, must outlast each wait. Nodes that stop with it could otherwise satisfy the condition.
	Context context.Context
	// DescribeState, if set, adds the fixture's state to a failure.
	DescribeState func() string
}

// WaitUntil stops the test unless condition holds within w.Timeout.
func (w Waiter) WaitUntil(description string, condition func() bool) {
	w.Test.Helper()
	err := Poll(w.Timeout, NewCheck(description, condition))
	if err == nil && w.Context != nil {
		err = w.Context.Err()
	}
	if err != nil && w.DescribeState != nil {
		w.Test.Log(w.DescribeState())
	}
	require.NoError(w.Test, err, description)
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
