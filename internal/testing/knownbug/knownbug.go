// Package knownbug marks the assertion of a test that shows an open bug. The README lists each under "Known issues".
package knownbug

import (
	"fmt"
	"runtime"
	"strings"
	"sync"

	"github.com/stretchr/testify/require"
)

// Test is the part of testing.TB that ExpectFailure uses.
type Test interface {
	Helper()
	Logf(format string, arguments ...any)
	Errorf(format string, arguments ...any)
}

// recorder collects the failures of an assertion.
type recorder struct{ failures []string }

func (r *recorder) Errorf(format string, arguments ...any) {
	r.failures = append(r.failures, fmt.Sprintf(format, arguments...))
}

func (r *recorder) FailNow() { runtime.Goexit() }

// ExpectFailure runs assertion, and fails t unless assertion fails. Keep the
// setup outside of assertion, so that its failure cannot pass for the bug.
func ExpectFailure(t Test, description string, assertion func(t require.TestingT)) {
	t.Helper()
	var result recorder
	var running sync.WaitGroup
	running.Go(func() { assertion(&result) })
	running.Wait()
	if len(result.failures) == 0 {
		t.Errorf("known bug did not show: %s; if it is fixed, remove ExpectFailure and the README's entry", description)
		return
	}
	t.Logf("expected failure: %s%s", description, strings.Join(result.failures, ""))
}
