// Package operationstest_test follows docs/guides/operations.md and docs/guides/runbook.md on
// real processes, over TLS, using only the command line and the admin listeners.
package operationstest_test

import (
	"bytes"
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func TestMain(m *testing.M) { devnettest.Main(m) }

// deployment is the working directory of all operators.
type deployment struct {
	testing.TB
	ctx       context.Context
	directory string
	// supervisor is a devnet that never starts. It only supplies ports and process handling.
	supervisor *devnet.Cluster
	// certificate and certificateKey are PEM, and are given to each node that starts.
	certificate, certificateKey []byte
}

// operatedNode is a directory that "tuvalo node init" wrote, and its process.
type operatedNode struct {
	*devnet.Node
	directory string
}

func (n *operatedNode) join(name string) string { return filepath.Join(n.directory, name) }

func newDeployment(t *testing.T) *deployment {
	d := &deployment{TB: t, ctx: devnettest.NewContext(t), directory: t.TempDir()}
	d.supervisor = devnettest.Open(t, devnet.Options{KeyperCount: 1, RegistryCount: 1, GatewayCount: 1})
	devnettest.LogNodesOnFailure(t, d.supervisor)
	d.certificate, d.certificateKey = d.issueCertificate(time.Now().Add(time.Hour))
	require.NoError(d, os.WriteFile(d.join("trusted.crt"), d.certificate, 0o600))
	return d
}

func (d *deployment) join(name string) string { return filepath.Join(d.directory, name) }

func (d *deployment) readFile(path string) []byte {
	data, err := os.ReadFile(path)
	require.NoError(d, err)
	return data
}

// testDomain has no addresses. Only a test's own proxy knows its hosts.
const testDomain = "tuvalo.test"

// issueCertificate returns a self-signed certificate for 127.0.0.1 and testDomain, and its key.
func (d *deployment) issueCertificate(expiry time.Time) (certificate, key []byte) {
	privateKey, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(d, err)
	template := &x509.Certificate{Subject: pkix.Name{CommonName: expiry.String()}, NotAfter: expiry, IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}}
	template.DNSNames = []string{"*." + testDomain}
	certificate, err = x509.CreateCertificate(rand.Reader, template, template, privateKey.Public(), privateKey)
	require.NoError(d, err)
	key, err = x509.MarshalPKCS8PrivateKey(privateKey)
	require.NoError(d, err)
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})
}

// newCommand splits line at white space.
func (d *deployment) newCommand(line string) *exec.Cmd {
	command := devnettest.NewCommand(d.ctx, strings.Fields(line)...)
	command.Dir, command.Env = d.directory, append(os.Environ(), "SSL_CERT_FILE="+d.join("trusted.crt"))
	return command
}

// tryCommand returns the standard output. Its error includes the standard error.
func (d *deployment) tryCommand(input, line string) ([]byte, error) {
	return devnettest.RunCommand(d.newCommand(line), input)
}

func (d *deployment) runCommand(format string, values ...any) []byte {
	d.Helper()
	line := fmt.Sprintf(format, values...)
	output, err := d.tryCommand("", line)
	require.NoError(d, err, "tuvalo %s", line)
	return output
}

// decodeLines parses the output of --json.
func decodeLines[T any](d *deployment, output []byte) (values []T) {
	d.Helper()
	for line := range bytes.Lines(output) {
		var value T
		require.NoError(d, json.Unmarshal(line, &value))
		values = append(values, value)
	}
	return values
}

// createNode runs "node init" with new ports. A later flag in extraFlags overrides an earlier one.
func (d *deployment) createNode(role network.Role, name, extraFlags string) *operatedNode {
	directoryName := fmt.Sprintf("%s.%d", name, len(d.supervisor.GetNodes()))
	process, err := d.supervisor.AddNode(role, directoryName, false)
	require.NoError(d, err)
	node := &operatedNode{process, d.join(directoryName)}
	d.runCommand("node init --dir %s --role %s --name %s --peer-address %s --url https://%s --admin-listen %s %s",
		directoryName, role, name, process.PeerAddress, process.Config.PublicListen, process.Config.AdminListen, extraFlags)
	process.Command = []string{process.Command[0], string(role), "run", "--config", node.join("config.toml")}
	process.Name = name
	return node
}

func (d *deployment) startNodes(nodes ...*operatedNode) {
	for _, node := range nodes {
		for name, data := range map[string][]byte{"network.json": d.readFile(d.join("network.json")), "tls.crt": d.certificate, "tls.key": d.certificateKey} {
			require.NoError(d, os.WriteFile(node.join(name), data, 0o600))
		}
		require.NoError(d, node.Start())
	}
}

// waitForReadiness waits until /readyz of each node starts with prefix.
func (d *deployment) waitForReadiness(prefix string, nodes ...*operatedNode) {
	d.Helper()
	for _, node := range nodes {
		devnettest.WaitForReadiness(d, node.Node, prefix)
	}
}

// foundNetwork starts counts[role] nodes of each role, enrols trader.key and returns the nodes.
func (d *deployment) foundNetwork(counts map[network.Role]int) map[network.Role][]*operatedNode {
	nodes := map[network.Role][]*operatedNode{}
	var all []*operatedNode
	var descriptors []string
	for _, role := range network.Roles {
		for index := range counts[role] {
			node := d.createNode(role, fmt.Sprint(role, index), "")
			if role != network.RoleKeyper {
				node.Command = append(node.Command, "--bootstrap")
			}
			nodes[role], all, descriptors = append(nodes[role], node), append(all, node), append(descriptors, filepath.Base(node.directory)+"/descriptor.json")
		}
	}
	d.runCommand("genesis assemble --period 250ms --epoch-duration 2s --exchange %s %s", d.runCommand("key generate exchange.key"), strings.Join(descriptors, " "))
	d.startNodes(all...)
	d.waitForReadiness("ok", all...)
	d.runCommand("trader enroll %s --key exchange.key %s", d.runCommand("key generate trader.key"), networkFlags)
	return nodes
}

const networkFlags = "--network network.json --timeout 2m"

// changeRoster proposes change with the first key and approves it with the others, until it is committed.
func (d *deployment) changeRoster(change string, keys ...string) {
	d.Helper()
	type proposal struct {
		RosterHash string `json:"roster_hash"`
		Committed  bool
	}
	state := decodeLines[proposal](d, d.runCommand("committee propose %s --key %s --json %s", change, keys[0], networkFlags))[0]
	for _, key := range keys[1:] {
		if state.Committed {
			d.Fatalf("%q was committed before the approval of %s", change, key)
		}
		state = decodeLines[proposal](d, d.runCommand("committee approve %s --key %s --json %s", state.RosterHash, key, networkFlags))[0]
	}
	if !state.Committed {
		d.Fatalf("%q is not committed after %d approvals", change, len(keys))
	}
}

// formatReplacement returns the flags of "committee propose".
func formatReplacement(removed, added []*operatedNode) string {
	var flags []string
	for _, node := range slices.Concat(removed, added) {
		if len(flags) < len(removed) {
			flags = append(flags, "--remove "+node.Name)
		} else {
			flags = append(flags, "--add "+filepath.Base(node.directory)+"/descriptor.json")
		}
	}
	return strings.Join(flags, " ")
}

func listKeyDirectories(nodes ...*operatedNode) (paths []string) {
	for _, node := range nodes {
		paths = append(paths, filepath.Base(node.directory)+"/keys")
	}
	return paths
}
