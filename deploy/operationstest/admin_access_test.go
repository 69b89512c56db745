package operationstest_test

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/keystore"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func TestOnlyAReaderOfTheNodesKeysCanDiscardData(t *testing.T) {
	t.Parallel()
	d := newDeployment(t)
	gateway := d.foundNetwork(countNodes(1, 1))[network.RoleGateway][0]
	_, err := tuvalov1connect.NewRecoveryServiceClient(http.DefaultClient, gateway.AdminURL).
		RecoverGroup(d.ctx, connect.NewRequest(&tuvalov1.RecoverGroupRequest{}))
	require.Equal(t, connect.CodeUnauthenticated, connect.CodeOf(err))
	_, err = tuvalov1connect.NewReplicaAdminServiceClient(http.DefaultClient, gateway.AdminURL).
		DeclareReplicaLost(d.ctx, connect.NewRequest(&tuvalov1.DeclareReplicaLostRequest{Name: "nobody"}))
	require.Equal(t, connect.CodeUnauthenticated, connect.CodeOf(err))

	// The node's own refusal of the name shows that the call was authorized.
	d.requireFailure(`"nobody"`, "admin declare-lost nobody --admin %s", gateway.AdminURL)

	target, err := url.Parse(gateway.AdminURL)
	require.NoError(t, err)
	otherPort := httptest.NewServer(httputil.NewSingleHostReverseProxy(target))
	defer otherPort.Close()
	d.requireFailure("can discard data", "admin declare-lost nobody --admin %s", otherPort.URL)

	keyFile := filepath.Join(gateway.join("keys"), keystore.IdentityFileName)
	require.NoError(t, os.Rename(keyFile, keyFile+".hidden"))
	d.requireFailure("needs read access to the node's keys", "admin declare-lost nobody --admin %s", gateway.AdminURL)
}
