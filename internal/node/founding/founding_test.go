package founding

import (
	"crypto/ed25519"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/node/transport/transporttest"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/faultfs"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// connectMeshes returns the meshes of a gateway and a keyper.
func connectMeshes(t testing.TB) []*transport.Mesh {
	_, gatewayKey, _ := ed25519.GenerateKey(nil)
	_, keyperKey, _ := ed25519.GenerateKey(nil)
	return transporttest.NewCluster(
		t,
		transporttest.Node{
			Key:  gatewayKey,
			Role: network.RoleGateway,
		},
		transporttest.Node{Key: keyperKey, Role: network.RoleKeyper},
	).Meshes
}

func FuzzServeRequests(f *testing.F) {
	meshes := connectMeshes(f)
	directory, err := datadir.Open(faultfs.NewCrashFS(1), "/data", network.Hash{1}, network.RoleKeyper, meshes[1].GetSelf())
	require.NoError(f, err)
	require.NoError(f, ServeRecords(directory, meshes[1], true))
	f.Add(Claim(11).encode())
	f.Add([]byte{1})
	f.Fuzz(func(t *testing.T, request []byte) {
		record, claimErr := meshes[0].Call(t.Context(), meshes[1].GetSelf(), transport.KindGatewayFounding, request)
		if len(request) != claimSize {
			require.Error(t, claimErr)
			return
		}
		require.NoError(t, claimErr)
		require.Equal(t, unknownFounder.encode(), record)
	})
}

func TestKeyperAcceptsOneClaim(t *testing.T) {
	meshes := connectMeshes(t)
	keypers := []network.Identity{meshes[1].GetSelf()}
	startKeyper := func(disk *faultfs.CrashFS, hasSchedule bool) {
		directory, err := datadir.Open(disk, "/data", network.Hash{1}, network.RoleKeyper, keypers[0])
		require.NoError(t, err)
		require.NoError(t, ServeRecords(directory, meshes[1], hasSchedule))
	}
	isAccepted := func(claim Claim) bool {
		equalCount, otherCount := SendClaim(t.Context(), meshes[0], network.RoleGateway, keypers, claim)
		require.Equal(t, 1, equalCount+otherCount)
		return equalCount == 1
	}

	disk := faultfs.NewCrashFS(1)
	startKeyper(disk, false)
	disk = disk.LosePower()
	startKeyper(disk, true)
	require.True(t, isAccepted(NoClaim))
	require.True(t, isAccepted(11), "gateways may be founded after the first rounds")
	startKeyper(disk.LosePower(), true)
	require.False(t, isAccepted(13))
	require.True(t, isAccepted(11), "a founder may repeat its claim after a crash")

	startKeyper(faultfs.NewCrashFS(2), false)
	require.True(t, AnnounceGroup(t.Context(), meshes[0], network.RoleGateway, keypers))
	require.False(t, isAccepted(11), "a wiped keyper learns of the group")

	startKeyper(faultfs.NewCrashFS(3), true)
	require.False(t, isAccepted(11), "a schedule without a record is that of an upgraded network")
}
