package node_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// fixture runs real nodes with their real listeners in this process.
type fixture struct {
	*devnet.Cluster
	client *client.Client
	// servers holds one node of each role.
	servers []*devnet.Node
	// peer is a keyper of the roster that runs only its mesh.
	peer *node.Runtime
}

func startNetwork(t testing.TB) *fixture {
	cluster := devnettest.OpenInProcess(t.Context(), t, devnet.Options{
		KeyperCount: 4, RegistryCount: 1, GatewayCount: 1, Period: time.Second, EpochDuration: time.Minute,
	})
	n := &fixture{Cluster: cluster.Cluster}
	cluster.GetNodes(network.RoleKeyper)[3].Setup = func(runtime *node.Runtime) error { n.peer = runtime; return nil }
	cluster.StartNodes()
	for _, role := range network.Roles {
		n.servers = append(n.servers, n.GetNodes(role)[0])
		for _, member := range cluster.GetNodes(role) {
			server := member.Server
			go func() {
				if err := server.Wait(); err != nil {
					panic(member.Name + " stopped: " + err.Error()) // A fuzz target may not report from here.
				}
			}()
		}
	}
	n.client, _ = devnettest.Connect(t, n.Cluster)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	_, err := n.client.GetLatestRelease(ctx)
	require.NoError(t, err)
	return n
}

// listProcedures returns every call of the public schema, in ascending order of name.
func listProcedures() (procedures []protoreflect.MethodDescriptor) {
	protoregistry.GlobalFiles.RangeFiles(func(file protoreflect.FileDescriptor) bool {
		for serviceIndex := range file.Services().Len() {
			methods := file.Services().Get(serviceIndex).Methods()
			for index := range methods.Len() {
				procedures = append(procedures, methods.Get(index))
			}
		}
		return true
	})
	slices.SortFunc(procedures, func(a, b protoreflect.MethodDescriptor) int {
		return slices.Compare([]byte(a.FullName()), []byte(b.FullName()))
	})
	return procedures
}

func formatPath(procedure protoreflect.MethodDescriptor) string {
	return "/" + string(procedure.Parent().FullName()) + "/" + string(procedure.Name())
}
