package devnettest

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"connectrpc.com/connect"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// SetKeyperMinimum runs "tuvalo admin keyper-minimum" with verb at every registry node, and waits for the gateways to follow.
func SetKeyperMinimum(t *testing.T, cluster *devnet.Cluster, verb string) {
	for _, registry := range cluster.GetNodes(network.RoleRegistry) {
		wait.Until(t, func() error {
			return RunCommandInProcess(t.Context(), "", io.Discard, "admin", "keyper-minimum", verb, "--admin", registry.AdminURL)
		})
	}
	for _, gateway := range cluster.GetNodes(network.RoleGateway) {
		wait.Until(t, wait.NewCheck("the gateway's status", func() bool {
			return strings.Contains(FetchWarnings(t, gateway), "minimum is lifted") == (verb == "lift")
		}))
	}
}

// FetchWarnings returns the warnings in the status of node, one per line.
func FetchWarnings(t *testing.T, node *devnet.Node) (warnings string) {
	wait.Until(t, func() error {
		response, err := tuvalov1connect.NewNodeServiceClient(http.DefaultClient, node.URL).GetStatus(t.Context(), connect.NewRequest(&tuvalov1.GetStatusRequest{}))
		if err == nil {
			warnings = strings.Join(response.Msg.GetStatus().GetWarnings(), "\n")
		}
		return err
	})
	return warnings
}
