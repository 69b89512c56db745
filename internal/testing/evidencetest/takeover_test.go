package evidencetest

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
)

func TestCommitteeStatusWorksBeforeTheGenesisTime(t *testing.T) {
	t.Parallel()
	ctx := devnettest.NewContext(t)
	cluster := devnettest.OpenInProcess(ctx, t, devnet.Options{RegistryCount: 1, GatewayCount: 1, Age: -time.Hour})
	cluster.StartNodes()
	var output strings.Builder
	require.NoError(t, devnettest.RunCommandInProcess(ctx, "", &output,
		"committee", "status", "--network", cluster.Join(devnet.NetworkFileName), "--timeout", "1m"))
	require.Contains(t, output.String(), "no round is released yet")
}
