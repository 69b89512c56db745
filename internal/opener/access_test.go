package opener

import (
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/credential"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/pinnedtls"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func TestAConnectionDoesNotOutliveItsCredential(t *testing.T) {
	t.Parallel()
	f := startOpener(t)
	issued, err := credential.Issue(f.ExchangeKey, f.Genesis.ComputeID(), f.Genesis.ComputeID(), "service", 4*time.Second, credential.ScopeReadBids)
	require.NoError(t, err)
	certificate, err := pinnedtls.CreateCertificate(issued.Key, issued.SignedGrant)
	require.NoError(t, err)
	service := f.connect(t, certificate)
	_, err = service.DeriveBidKeys(t.Context(), connect.NewRequest(f.request))
	require.NoError(t, err)

	keyless, waitingError := proto.CloneOf(f.request), make(chan error, 1)
	keyless.Round.Round, keyless.Round.RoundKey = 3, nil
	go func() {
		_, err := service.DeriveBidKeys(t.Context(), connect.NewRequest(keyless))
		waitingError <- err
	}()
	wait.Until(t, wait.NewCheck("the waiting request has ended", func() bool { return len(waitingError) > 0 }))
	require.ErrorContains(t, <-waitingError, `credential "service" has expired`)

	_, err = service.DeriveBidKeys(t.Context(), connect.NewRequest(f.request))
	require.Equal(t, connect.CodeUnauthenticated, connect.CodeOf(err))
	require.ErrorContains(t, err, `credential "service" expired at`)
}

// An exchange may use one root key for a test network and for production.
func TestOnlyCredentialsOfTheOpenersNetworkAreAdmitted(t *testing.T) {
	t.Parallel()
	f := startOpener(t)
	for networkID, isAdmitted := range map[network.Hash]bool{f.Genesis.ComputeID(): true, {1}: false} {
		for _, marketID := range []network.Hash{networkID, {2}} {
			issued, err := credential.Issue(f.ExchangeKey, networkID, marketID, "service", time.Hour, credential.ScopeReadBids)
			require.NoError(t, err)
			certificate, err := pinnedtls.CreateCertificate(issued.Key, issued.SignedGrant)
			require.NoError(t, err)
			_, err = f.connect(t, certificate).DeriveBidKeys(t.Context(), connect.NewRequest(f.request))
			require.Equal(t, isAdmitted, err == nil, "network %s, market %s: %v", networkID, marketID, err)
		}
	}
}
