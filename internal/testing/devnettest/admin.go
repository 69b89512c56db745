package devnettest

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	noderuntime "github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
)

// NewAdminClient returns the client of "tuvalo admin", which signs the calls that can discard data.
func NewAdminClient() *http.Client { return noderuntime.NewAdminClient() }

// FetchAdminPage returns the body of path on node's admin listener, with an error if the status is not 200.
func FetchAdminPage(ctx context.Context, node *devnet.Node, path string) (string, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, node.AdminURL+path, nil)
	if err != nil {
		return "", err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s of %s has status %d: %.300s", path, node.Name, response.StatusCode, body)
	}
	return string(body), err
}

// CheckAdminText fails unless node answers path with status 200 and a body that contains text.
func CheckAdminText(ctx context.Context, node *devnet.Node, path, text string) error {
	body, err := FetchAdminPage(ctx, node, path)
	if err == nil && !strings.Contains(body, text) {
		return fmt.Errorf("%s of %s does not contain %q", path, node.Name, text)
	}
	return err
}

// WaitForReadiness waits until node's /readyz starts with prefix, which is "ok" for a ready node.
// It stops the test if the node exits.
func WaitForReadiness(t testing.TB, node *devnet.Node, prefix string) {
	t.Helper()
	wait.Until(t, func() error {
		require.True(t, node.IsRunning(), "%s has exited", node.Name)
		body, err := FetchAdminPage(t.Context(), node, "/readyz")
		if strings.HasPrefix(body, prefix) {
			return nil
		}
		return errors.Join(fmt.Errorf("/readyz of %s is %q, expected %q", node.Name, body, prefix), err)
	})
}
