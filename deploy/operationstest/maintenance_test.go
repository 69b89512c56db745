package operationstest_test

import (
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const rulesFile = "../prometheus/alerts.yml"

func TestEveryAlertHasAUnitTestAndARunbookEntry(t *testing.T) {
	d := &deployment{TB: t}
	alerts := regexp.MustCompile(`alert: (\w+)`).FindAllSubmatch(d.readFile(rulesFile), -1)
	if len(alerts) == 0 {
		t.Fatalf("%s has no alert", rulesFile)
	}
	for name, text := range map[string][]byte{
		"promtool's test suite": slices.Concat(d.readFile("../prometheus/alerts_test.yml"), d.readFile("../prometheus/stalls_test.yml")),
		"the runbook":           d.readFile("../../docs/guides/runbook.md"),
	} {
		for _, alert := range alerts {
			if !bytes.Contains(text, alert[1]) {
				t.Errorf("%s does not mention %s", name, alert[1])
			}
		}
	}
}

func TestMaintenance(t *testing.T) {
	d := newDeployment(t)
	nodes := d.foundNetwork(map[network.Role]int{network.RoleRegistry: 2, network.RoleKeyper: 1, network.RoleGateway: 1})
	keyper, gateway := nodes[network.RoleKeyper][0], nodes[network.RoleGateway][0]
	// Only an added registry node writes registry-joined.
	registry := d.createNode(network.RoleRegistry, "added", "")
	d.startNodes(registry)
	d.changeRoster(formatReplacement(nil, []*operatedNode{registry}), listKeyDirectories(keyper)...)
	d.waitForVote(registry)
	wait.Until(t, func() error { _, err := os.Stat(registry.join("data/registry-joined")); return err })

	maintained := []*operatedNode{registry, keyper, gateway}
	for _, node := range maintained {
		node.Stop()
		d.checkEveryFileIsVerified(node)
	}
	// The counter of repairs exists only after one.
	segments, err := filepath.Glob(registry.join("data/replication/current/log/*.segment"))
	require.NoError(d, err)
	d.flipBit(segments[0])
	d.startNodes(maintained...)
	d.waitForReadiness("ok", maintained...)

	// A lag exists only for a consumer.
	d.runCommand("consumer add reader --network network.json --key exchange.key --timeout 2m")

	var exported string
	for _, node := range maintained {
		exported += devnettest.RequireMetricsPage(d, node.Node)
	}
	for _, path := range []string{rulesFile, "../grafana/dashboard.json"} {
		used := regexp.MustCompile(`\b(tuvalo|process)_\w+(\{le="[^"]+"\})?`).FindAllString(string(d.readFile(path)), -1)
		require.NotEmpty(t, used)
		for _, series := range used {
			if !regexp.MustCompile(`(?m)^` + regexp.QuoteMeta(series) + `(\{.*\})? -?\d`).MatchString(exported) {
				t.Errorf("no node exports a number for %s, which %s uses", series, path)
			}
		}
	}
}

// flipBit changes a file's first record or header. A second call restores it.
func (d *deployment) flipBit(path string) {
	data := d.readFile(path)
	data[min(len(data)-1, 12)] ^= 1
	require.NoError(d, os.WriteFile(path, data, 0o600))
}

// checkEveryFileIsVerified damages each file in turn and expects "store verify" to name its store.
func (d *deployment) checkEveryFileIsVerified(node *operatedNode) {
	line := "store verify " + filepath.Base(node.directory) + "/data"
	d.runCommand("%s", line)
	data := os.DirFS(node.join("data"))
	require.NoError(d, fs.WalkDir(data, ".", func(name string, entry fs.DirEntry, err error) error {
		// Pebble keeps obsolete and unchecked files beside its tables.
		if err != nil || entry.IsDir() || (strings.Contains(name, "/state-") && !strings.HasSuffix(name, ".sst")) {
			return err
		}
		path := node.join("data/" + name)
		if !slices.ContainsFunc(d.readFile(path), func(value byte) bool { return value != 0 }) {
			return nil
		}
		d.flipBit(path)
		defer d.flipBit(path)
		if output, err := d.tryCommand("", line); err == nil || !bytes.Contains(output, []byte(strings.Split(name, "/")[0])) {
			d.Errorf("store verify misses damage to %s of a %s: %s%v", name, node.Role, output, err)
		}
		return nil
	}))
}
