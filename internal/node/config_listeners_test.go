package node

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestValidateRefusesListenersThatCannotBeBound(t *testing.T) {
	for peerListen, expected := range map[string]string{
		"127.0.0.2:7401": "", ":7400": "", "127.0.0.1:0": "",
		"127.0.0.1:7401": "peer_listen already uses port 7401", "0.0.0.0:7401": "peer_listen already uses", ":99999": "invalid port",
	} {
		config := Config{
			NetworkFile: "network", KeyDirectory: "keys", DataDirectory: "data",
			PeerListen: peerListen, PublicListen: "127.0.0.1:7401", AdminListen: "127.0.0.1:0",
		}
		if expected == "" {
			require.NoError(t, config.Validate(), peerListen)
		} else {
			require.ErrorContains(t, config.Validate(), expected, peerListen)
		}
	}
}
