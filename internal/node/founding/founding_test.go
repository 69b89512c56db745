package founding

import (
	"crypto/ed25519"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport/transporttest"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/faultfs"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func TestKeyperAcceptsOneClaim(t *testing.T) {
	_, gatewayKey, _ := ed25519.GenerateKey(nil)
	_, keyperKey, _ := ed25519.GenerateKey(nil)
	meshes := transporttest.NewCluster(
		t,
		transporttest.Node{
			Key:  gatewayKey,
			Role: network.RoleGateway,
		},
		transporttest.Node{Key: keyperKey, Role: network.RoleKeyper},
	).Meshes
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
