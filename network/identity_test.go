package network

import (
	"encoding/json"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestIdentityFollowsTheSharedSignatureVectors(t *testing.T) {
	data, err := os.ReadFile("../testdata/vectors/ed25519.json")
	require.NoError(t, err)
	var vectors []struct {
		Name      string
		Identity  Identity
		Digest    Hash
		Signature Signature
		Valid     bool
	}
	require.NoError(t, json.Unmarshal(data, &vectors))
	require.NotEmpty(t, vectors)
	for _, vector := range vectors {
		require.Equal(t, vector.Valid, vector.Identity.Verify(vector.Digest, vector.Signature), vector.Name)
		if vector.Identity.VerifyCofactorless(vector.Digest, vector.Signature) {
			require.True(t, vector.Valid, "%s: a signature that nodes admit must verify", vector.Name)
		}
		if strings.HasPrefix(vector.Name, "A of small order") {
			member := Member{Name: "a", Identity: vector.Identity, PeerAddress: "a:1", URL: "https://a"}
			require.Error(t, member.Validate(RoleGateway), vector.Name)
		}
	}
}
