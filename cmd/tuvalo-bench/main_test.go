package main

import (
	"bytes"
	"encoding/json"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/tuvalo-exchange/tuvalo/internal/testing/mutationtest"
)

func runScenario(t *testing.T, binary, name string, flags ...string) ([]byte, error) {
	return exec.CommandContext(t.Context(), binary, append([]string{"run", "../../scenarios/" + name + ".toml", "--json"}, flags...)...).CombinedOutput()
}

func buildBench(t *testing.T) string {
	t.Helper()
	binary := filepath.Join(t.TempDir(), "tuvalo-bench")
	if output, err := exec.CommandContext(t.Context(), "go", "build", "-o", binary).CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	return binary
}

func TestPromisesHoldThroughFaults(t *testing.T) {
	binary := buildBench(t)
	for _, name := range []string{"smoke-faults", "smoke-slow-link", "smoke-markets"} {
		t.Run(name, func(t *testing.T) {
			output, err := runScenario(t, binary, name)
			if err != nil {
				t.Fatalf("%v\n%s", err, output)
			}
			var report struct {
				Acknowledged int `json:"acknowledged_count"`
				Opened       int `json:"opened_count"`
			}
			lines := bytes.Split(bytes.TrimSpace(output), []byte("\n"))
			if err := json.Unmarshal(lines[len(lines)-1], &report); err != nil || report.Acknowledged == 0 || report.Opened < report.Acknowledged {
				t.Fatalf("report is %s, error %v", lines[len(lines)-1], err)
			}
		})
	}
}

func TestMutationEditsApply(t *testing.T) { mutationtest.RequireEditsApply(t, "../..") }

func TestMutationsAreFound(t *testing.T) {
	mutationtest.Run(t, "../..", []string{"build"}, func(t *testing.T, binary, check string) {
		if output, err := runScenario(t, binary, "smoke-faults", "--dir", t.TempDir()); err == nil || !bytes.Contains(output, []byte(`"check":"`+check+`"`)) {
			t.Errorf("the run did not fail with %s:\n%s", check, output)
		}
	})
}
