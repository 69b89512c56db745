package operationstest_test

import (
	"bytes"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// issueCredential writes NAME.credential and returns its ID.
func (d *deployment) issueCredential(name, scope, rootKeyFile string) string {
	output := d.runCommand(
		"credential issue %[1]s -o %[1]s.credential --scope %s --key %s --network network.json --json",
		name,
		scope,
		rootKeyFile,
	)
	return decodeLines[struct{ ID string }](d, output)[0].ID
}

// startStream returns once "round stream" has printed a round. The result waits for its failure and returns its standard error.
func (d *deployment) startStream(keyFile string) (waitForFailure func() string) {
	output, err := os.CreateTemp(d.directory, "stream")
	require.NoError(d, err)
	defer output.Close()
	var errorOutput bytes.Buffer
	stream := d.newCommand("round stream --network network.json --key " + keyFile)
	stream.Stdout, stream.Stderr = output, &errorOutput
	require.NoError(d, stream.Start())
	wait.Until(d, wait.NewCheck("a streamed round", func() bool { return len(d.readFile(output.Name())) > 0 }))
	return func() string {
		require.Error(d, stream.Wait())
		return errorOutput.String()
	}
}

func (d *deployment) waitForLogLine(nodes []*operatedNode, fragments ...string) {
	d.Helper()
	wait.Until(d, func() error {
		for _, node := range nodes {
			for line := range strings.Lines(string(d.readFile(node.LogFile))) {
				hasAll := true
				for _, fragment := range fragments {
					hasAll = hasAll && strings.Contains(line, fragment)
				}
				if hasAll {
					return nil
				}
			}
		}
		return fmt.Errorf("no log line has all of %q", fragments)
	})
}

func TestLeakedCredential(t *testing.T) {
	t.Parallel()
	d := newDeployment(t)
	gateways := d.foundNetwork(map[network.Role]int{network.RoleRegistry: 1, network.RoleKeyper: 1, network.RoleGateway: 2})[network.RoleGateway]
	readerID, deskID := d.issueCredential(
		"settlement",
		"read-bids",
		"exchange.key",
	), d.issueCredential(
		"desk",
		"manage-traders",
		"exchange.key",
	)
	d.issueCredential("on-call", "revoke-credentials", "exchange.key")
	trader := strings.TrimSpace(string(d.runCommand("key generate second.key")))

	d.runCommand("trader enroll %s --key desk.credential %s", trader, networkFlags)
	d.waitForLogLine(gateways, "administrative act", "EnrollTraders", `"credential":"desk"`, deskID, trader)
	d.requireFailure(`needs the scope "manage-traders"`, "trader revoke %s --key settlement.credential %s", trader, networkFlags)
	d.requireFailure(`needs the scope "read-bids"`, "round open latest --key desk.credential %s", networkFlags)
	d.requireFailure(
		`needs the scope "revoke-credentials"`,
		"credential revoke %s --key desk.credential %s",
		readerID,
		networkFlags,
	)
	d.requireFailure("needs the exchange's root key", "cutoff set 100ms --key desk.credential %s", networkFlags)
	d.requireFailure("at most 24h", "token --lifetime 87600h --key exchange.key --network network.json")

	mistypedID := []byte(readerID)
	mistypedID[7] = "10"[strings.Count(readerID[7:8], "1")]
	d.requireFailure("is mistyped", "credential revoke %s --key on-call.credential %s", mistypedID, networkFlags)
	d.requireFailure("expected 72", "credential revoke %s --key on-call.credential %s", trader, networkFlags)

	waitForFailure := d.startStream("settlement.credential")
	d.runCommand("credential revoke %s --key on-call.credential %s", readerID, networkFlags)
	require.Contains(t, waitForFailure(), "is revoked")
	d.waitForLogLine(gateways, "RevokeCredential", `"credential":"on-call"`, readerID)
	for range 2 {
		d.runCommand("credential revoke desk.credential --key desk.credential %s", networkFlags)
	}

	for _, gateway := range gateways {
		gateway.Stop()
	}
	d.startNodes(gateways...)
	d.requireFailure("is revoked", "round open latest --key settlement.credential %s", networkFlags)
	d.requireFailure("is revoked", "trader revoke %s --key desk.credential %s", trader, networkFlags)
}

func TestLostRevocationRevivesNoCredential(t *testing.T) {
	t.Parallel()
	d := newDeployment(t)
	gateway := d.foundNetwork(map[network.Role]int{network.RoleRegistry: 1, network.RoleKeyper: 1, network.RoleGateway: 1})[network.RoleGateway][0]
	revokeNewCredential := func(name string) {
		id := d.issueCredential(name, "manage-traders", "exchange.key")
		d.runCommand("trader list --key %s.credential %s", name, networkFlags)
		d.runCommand("credential revoke %s --key exchange.key %s", id, networkFlags)
	}

	restoreBackups := d.backUpNodes(gateway)
	revokeNewCredential("first")
	d.runCommand("round get +26 %s", networkFlags) // The keypers learn of a later close meanwhile.
	restoreBackups()
	d.requireFailure("issue a new one", "trader list --key first.credential %s", networkFlags)

	revokeNewCredential("second")
	d.wipeNodes(gateway)
	d.startNodes(gateway)
	d.waitForStatus(`needs_recovery`)
	d.recoverGroup(gateway, "")
	d.requireFailure("issue a new one", "trader list --key second.credential %s", networkFlags)
	gateway.Stop()
	d.startNodes(gateway)
	d.requireFailure("issue a new one", "trader list --key second.credential %s", networkFlags)
	revokeNewCredential("third")
}

func TestRecoveryRevivesNoCredentialOfAFastClock(t *testing.T) {
	t.Parallel()
	d := newDeployment(t)
	counts := map[network.Role]int{network.RoleRegistry: 1, network.RoleKeyper: 1, network.RoleGateway: 1}
	nodes := d.foundNetwork(counts)
	gateway, registry := nodes[network.RoleGateway][0], nodes[network.RoleRegistry][0]
	id := d.issueCredential("original", "manage-traders", "exchange.key")
	issued, err := client.LoadCredential(d.join("original.credential"))
	require.NoError(t, err)
	root, err := client.LoadCredential(d.join("exchange.key"))
	require.NoError(t, err)
	claims := jwt.MapClaims{}
	_, _, err = jwt.NewParser(jwt.WithJSONNumber()).ParseUnverified(issued.SignedGrant, claims)
	require.NoError(t, err)
	claims["iat_ms"] = time.Now().Add(2 * time.Hour).UnixMilli()
	issued.SignedGrant, err = jwt.NewWithClaims(jwt.SigningMethodEdDSA, claims).SignedString(root.Key)
	require.NoError(t, err)
	require.NoError(t, client.SaveCredential(d.join("leaked.credential"), issued))

	d.runCommand("trader list --key leaked.credential %s", networkFlags)
	d.runCommand("credential revoke %s --key exchange.key %s", id, networkFlags)
	d.wipeNodes(gateway)
	registry.Stop()
	d.startNodes(gateway, registry)
	d.waitForStatus(`needs_recovery`)
	d.runCommand("round get +2 %s", networkFlags)
	d.recoverGroup(gateway, "")
	d.requireFailure("is revoked", "trader list --key leaked.credential %s", networkFlags)
}

func TestStolenRootKey(t *testing.T) {
	t.Parallel()
	d := newDeployment(t)
	nodes := d.foundNetwork(map[network.Role]int{network.RoleRegistry: 1, network.RoleKeyper: 2, network.RoleGateway: 1})
	keyDirectories := listKeyDirectories(nodes[network.RoleKeyper]...)
	addGateway := formatReplacement(nil, []*operatedNode{d.createNode(network.RoleGateway, "added", "--non-voting")})
	d.issueCredential("settlement", "read-bids", "exchange.key")

	// The thief is first, and locks the owner out.
	waitForFailure := d.startStream("settlement.credential")
	d.runCommand("credential rotate-root %s --key exchange.key %s", d.runCommand("key generate thief.key"), networkFlags)
	require.Contains(t, waitForFailure(), "unauthenticated")
	d.requireFailure("unauthenticated", "trader list --key exchange.key %s", networkFlags)
	d.requireFailure("neither the exchange nor a keyper", "committee propose %s --key exchange.key %s", addGateway, networkFlags)
	d.runCommand("trader list --key thief.key %s", networkFlags)

	// The keypers return control, and the thief cannot drop their proposal with a change of its own.
	owner := d.runCommand("key generate owner.key")
	require.Contains(
		t,
		string(d.runCommand("credential rotate-root %s --key %s %s", owner, keyDirectories[0], networkFlags)),
		"pending",
	)
	d.requireFailure("cannot change the roster alone", "committee propose %s --key thief.key %s", addGateway, networkFlags)
	waitForFailure = d.startStream("thief.key")
	require.Contains(
		t,
		string(d.runCommand("credential rotate-root %s --key %s %s", owner, keyDirectories[1], networkFlags)),
		"committed",
	)
	require.Contains(t, waitForFailure(), "unauthenticated")
	d.requireFailure(
		"former key",
		"credential rotate-root %s --key owner.key %s",
		d.runCommand("key show thief.key"),
		networkFlags,
	)

	d.changeRoster(addGateway, "owner.key")
	d.waitForLogLine(nodes[network.RoleRegistry], "administrative act", strings.TrimSpace(string(owner)))
	d.changeRoster("--remove added", "owner.key")
	d.issueCredential("renewed", "read-bids", "owner.key")
	round := d.submitBid("after")
	d.requireBid(round, "after", "--key renewed.credential")
	d.runCommand("proof export %d --output proof.json %s", round+24, networkFlags)
	d.runCommand("proof verify proof.json --network network.json")
}
