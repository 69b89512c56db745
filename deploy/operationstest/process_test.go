package operationstest_test

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/network"
)

var singleNodes = map[network.Role]int{network.RoleRegistry: 1, network.RoleKeyper: 1, network.RoleGateway: 1}

func TestNodeWorksAndStopsWhateverItsStandardErrorDoes(t *testing.T) {
	t.Parallel()
	d := newDeployment(t)
	nodes := d.foundNetwork(singleNodes)
	for _, isClosed := range []bool{false, true} {
		for _, role := range network.Roles {
			node := nodes[role][0]
			node.Kill()
			reader, writer, err := os.Pipe()
			require.NoError(t, err)
			require.NoError(t, writer.SetWriteDeadline(time.Now().Add(100*time.Millisecond)))
			_, err = writer.Write(make([]byte, 4<<20))
			require.ErrorIs(t, err, os.ErrDeadlineExceeded, "the pipe must be full")
			if isClosed {
				require.NoError(t, reader.Close())
			}
			line := strings.Join(node.Command[1:], " ")
			command, duplicate := d.newCommand(line), d.newCommand(line)
			command.Stderr, duplicate.Stderr = writer, writer
			require.NoError(t, command.Start())
			d.runCommand("round open +2 --key exchange.key %s", networkFlags)

			require.EqualError(t, duplicate.Run(), "exit status 1", "a node that cannot start must exit")
			require.NoError(t, command.Process.Signal(syscall.SIGTERM))
			require.NoError(t, command.Wait())
			reader.Close()
			writer.Close()
			d.startNodes(node)
		}
	}
}

func TestHangupReloadsTheCertificate(t *testing.T) {
	t.Parallel()
	d := newDeployment(t)
	node := d.foundNetwork(singleNodes)[network.RoleGateway][0]
	checkServes := func(certificate []byte) error {
		roots := x509.NewCertPool()
		roots.AppendCertsFromPEM(certificate)
		connection, err := tls.Dial("tcp", node.Config.PublicListen, &tls.Config{RootCAs: roots})
		if err != nil {
			return err
		}
		return connection.Close()
	}
	replaceFile := func(name string, contents []byte) {
		require.NoError(t, os.WriteFile(node.join(name), contents, 0o600))
		require.NoError(t, syscall.Kill(node.GetPID(), syscall.SIGHUP))
	}
	waitForLogLine := func(text string) {
		wait.Until(t, func() error {
			require.True(t, node.IsRunning())
			if !strings.Contains(node.ReadLogTail(50), text) {
				return errors.New("the log lacks " + text)
			}
			return nil
		})
	}
	renewed, renewedKey := d.issueCertificate(time.Now().Add(48 * time.Hour))

	replaceFile("tls.crt", renewed)
	waitForLogLine("private key does not match")
	require.NoError(t, checkServes(d.certificate), "a half-finished renewal must leave the old certificate")

	replaceFile("tls.key", renewedKey)
	wait.Until(t, func() error { return checkServes(renewed) })

	expired, expiredKey := d.issueCertificate(time.Now().Add(-time.Hour))
	replaceFile("tls.crt", expired)
	replaceFile("tls.key", expiredKey)
	waitForLogLine("the TLS certificate expired")
	require.NoError(t, checkServes(renewed))
	d.waitForReadiness("ok", node)

	node.Stop()
	d.certificate, d.certificateKey = expired, expiredKey
	d.startNodes(node)
	d.waitForReadiness("the TLS certificate expired", node)
}
