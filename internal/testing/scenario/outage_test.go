package scenario

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tuvalo-exchange/tuvalo/internal/testing/checker"
)

func TestOutagesAreSortedAndValidated(t *testing.T) {
	load := func(text string) (outageLog, error) {
		path := filepath.Join(t.TempDir(), "outages.toml")
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		return loadOutages(path, &Network{Markets: []string{"close"}})
	}
	outages, err := load("[[outage]]\r\nstart = 1970-01-01T00:00:03Z\r\nend = 1970-01-01T00:00:04Z\r\ngateways_only = true\r\nmarket = 'close'\r\n" +
		"[[outage]]\r\nstart = 1970-01-01T00:00:07Z\r\nend = 1970-01-01T00:00:08Z\r\ngateways_only = true\r\nfull_disks = true\r\n" +
		"[[outage]]\r\nstart = 1970-01-01T00:00:05Z\r\nend = 1970-01-01T00:00:06.5Z\r\nbelow_threshold = true\r\nextends_schedule = true\r\n" +
		"[[outage]]\r\nstart = 1970-01-01T01:00:01+01:00\r\nend = 1970-01-01T00:00:02Z\r\n")
	expected := []checker.Outage{{Start: 1e9, End: 2e9}, {Start: 5e9, End: 6.5e9, BelowThreshold: true}}
	if err != nil || !slices.Equal(outages.network, expected) {
		t.Errorf("outages are %v with error %v, expected %v", outages, err, expected)
	}
	if !slices.Equal(outages.schedule, expected[:1]) {
		t.Errorf("outages of the schedule are %v, expected %v", outages.schedule, expected[:1])
	}
	if expected := []checker.Outage{{Start: 3e9, End: 4e9}}; !slices.Equal(outages.gateways["close"], expected) {
		t.Errorf("gateway outages are %v, expected %v", outages.gateways, expected)
	}
	if expected := []checker.Outage{{Start: 7e9, End: 8e9}}; !slices.Equal(outages.fullDisks["default"], expected) || outages.gateways["default"] != nil {
		t.Errorf("outages are %v, expected the default market to have only the full disks %v", outages, expected)
	}
	for _, text := range []string{"start = 1970-01-01T00:00:05Z", "end = 1970-01-01T00:00:05Z"} {
		if _, err := load("[[outage]]\n" + text); err == nil || !strings.Contains(err.Error(), "outage 1 needs a start and a later end") {
			t.Errorf("%q: error is %v", text, err)
		}
	}
}
