package main

import (
	"bufio"
	"bytes"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
)

// The fault only marks the start of the load, and the expectation cannot be met.
const failingScenario = `
duration = "4s"
network = { keypers = 1, registries = 1, gateways = 1 }
clients = { traders = 1, subscribers = 0 }
fault = [{ at = "0s", for = "10ms", action = "pause", targets = ["keyper:0"] }]
expect = [{ value = "round_count", at_most = 0 }]
`

func TestFailedRunKeepsItsLogsAndReportsItsOwnPause(t *testing.T) {
	const pauseDuration = 500 * time.Millisecond
	scenarioPath := filepath.Join(t.TempDir(), "scenario.toml")
	require.NoError(t, os.WriteFile(scenarioPath, []byte(failingScenario), 0o600))
	command := exec.CommandContext(t.Context(), buildBench(t), "run", scenarioPath, "--json")
	var stderr bytes.Buffer
	command.Env, command.Stderr = append(os.Environ(), "TMPDIR="+t.TempDir()), &stderr
	stdout, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	lines := bufio.NewScanner(stdout)
	for lines.Scan() && !bytes.Contains(lines.Bytes(), []byte(`"undo":true`)) {
		continue
	}
	pausedAt := time.Now()
	require.NoError(t, command.Process.Signal(syscall.SIGSTOP))
	wakeup.Sleep(t.Context(), pauseDuration)
	require.NoError(t, command.Process.Signal(syscall.SIGCONT))
	var lastLine []byte
	for lines.Scan() {
		lastLine = slices.Clone(lines.Bytes())
	}
	require.Error(t, command.Wait())

	match := regexp.MustCompile(`the nodes' logs are in (\S+)`).FindStringSubmatch(stderr.String())
	require.NotNil(t, match, stderr.String())
	logPaths, err := filepath.Glob(filepath.Join(match[1], "nodes", "*", "node.log"))
	require.NoError(t, err)
	require.Len(t, logPaths, 3)

	var report struct {
		Pauses []struct {
			Start      time.Time `json:"start"`
			DurationMs float64   `json:"duration_ms"`
		} `json:"bench_pauses"`
	}
	require.NoError(t, json.Unmarshal(lastLine, &report))
	for _, pause := range report.Pauses {
		end := pause.Start.Add(time.Duration(pause.DurationMs) * time.Millisecond)
		if end.After(pausedAt.Add(pauseDuration-time.Millisecond)) && pause.Start.Before(pausedAt.Add(pauseDuration)) {
			return
		}
	}
	t.Fatalf("the report lacks the pause of %s at %s: %+v", pauseDuration, pausedAt, report.Pauses)
}
