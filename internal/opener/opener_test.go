package opener

import (
	"crypto/ed25519"
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"testing"
	"time"

	"connectrpc.com/connect"
	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/compute/keypool"
	"github.com/tuvalo-exchange/tuvalo/internal/crypto/pairing"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/networktest"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/credential"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/pinnedtls"
	"github.com/tuvalo-exchange/tuvalo/network"
)

type fixture struct {
	*networktest.Network
	url    string
	sealed *bid.Sealed
	// request asks for the key of sealed, and has the round key.
	request *tuvalov1.DeriveBidKeysRequest
}

func startOpener(t testing.TB) *fixture {
	f := &fixture{Network: networktest.New(t, networktest.Options{})}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	config := Config{Genesis: f.Genesis, Key: f.DeriveKey("opener"), Listener: listener, ThreadCount: 2, Logger: slog.New(slog.DiscardHandler)}
	var server errgroup.Group
	server.Go(func() error { return Run(t.Context(), config) })
	t.Cleanup(func() { require.NoError(t, server.Wait()) })
	f.url = "https://" + listener.Addr().String()

	target, roundKey := bid.NewTarget(f.Chain.ID, f.GetEntry(2).Epoch, 2), f.ComputeRelease(2).Key
	sealer, err := bid.NewSealer(target)
	require.NoError(t, err)
	f.sealed, err = sealer.Encapsulate(f.DeriveKey("trader")).Seal(bid.ID{}, []byte("1250"))
	require.NoError(t, err)
	f.request = &tuvalov1.DeriveBidKeysRequest{
		Round:          &tuvalov1.OpenerRound{NetworkId: target.NetworkID[:], Round: 2, EpochHash: target.EpochHash[:], RoundKey: roundKey[:]},
		Encapsulations: keypool.AppendEncapsulation(nil, f.sealed.Trader, f.sealed.Point),
	}
	return f
}

func createCertificate(t testing.TB, key ed25519.PrivateKey) tls.Certificate {
	certificate, err := pinnedtls.CreateCertificate(key)
	require.NoError(t, err)
	return certificate
}

func (f *fixture) connect(t testing.TB, certificate tls.Certificate) tuvalov1connect.OpenerServiceClient {
	config := pinnedtls.CreateConfig(certificate, "", func(network.Identity) bool { return true })
	transport := &http.Transport{TLSClientConfig: config, ForceAttemptHTTP2: true}
	t.Cleanup(transport.CloseIdleConnections)
	return tuvalov1connect.NewOpenerServiceClient(&http.Client{Transport: transport}, f.url)
}

func TestARequestGetsTheRoundKeyFromAnotherCall(t *testing.T) {
	f := startOpener(t)
	service, keyless := f.connect(t, createCertificate(t, f.ExchangeKey)), proto.CloneOf(f.request)
	keyless.Round.RoundKey = nil
	decryptBid := func() error {
		response, err := service.DeriveBidKeys(t.Context(), connect.NewRequest(keyless))
		if err == nil {
			_, err = f.sealed.Decrypt(bid.Key(response.Msg.GetKeys()))
		}
		return err
	}
	var early errgroup.Group
	early.Go(decryptBid)
	_, err := service.SetRoundKey(t.Context(), connect.NewRequest(&tuvalov1.SetRoundKeyRequest{Round: keyless.Round}))
	require.ErrorContains(t, err, "round_key is missing")
	_, err = service.SetRoundKey(t.Context(), connect.NewRequest(&tuvalov1.SetRoundKeyRequest{Round: f.request.Round}))
	require.NoError(t, err)
	require.NoError(t, early.Wait())
	require.NoError(t, decryptBid(), "a request that the key has overtaken")
}

func TestPairingValuesGiveTheBidKeys(t *testing.T) {
	f := startOpener(t)
	service := f.connect(t, createCertificate(t, f.ExchangeKey))
	request := &tuvalov1.ComputePairingValuesRequest{Round: f.request.Round, Points: append(make([]byte, keypool.PointSize), f.sealed.Point[:]...)}
	response, err := service.ComputePairingValues(t.Context(), connect.NewRequest(request))
	require.NoError(t, err)
	require.Len(t, response.Msg.GetValues(), 2*keypool.ValueSize)
	require.Equal(t, make([]byte, keypool.ValueSize), response.Msg.GetValues()[:keypool.ValueSize], "value of an invalid point")
	values := make([]bls12381.GT, 2)
	pairing.DecompressValues(values, response.Msg.GetValues())
	target := bid.NewTarget(f.Chain.ID, f.GetEntry(2).Epoch, 2)
	_, err = f.sealed.Decrypt(target.DeriveKey(&values[1], f.sealed.Trader, f.sealed.Point))
	require.NoError(t, err)

	for _, size := range []int{keypool.PointSize - 1, (keypool.MaxRequestKeys + 1) * keypool.PointSize} {
		request.Points = make([]byte, size)
		_, err = service.ComputePairingValues(t.Context(), connect.NewRequest(request))
		require.ErrorContains(t, err, "expected at most 4096 times 48")
		require.Equal(t, connect.CodeInvalidArgument, connect.CodeOf(err))
	}
}

func TestOnlyTheExchangeIsServed(t *testing.T) {
	f := startOpener(t)
	copied := createCertificate(t, f.ExchangeKey)
	copied.PrivateKey = f.DeriveKey("trader")
	for name, certificate := range map[string]tls.Certificate{
		"none": {}, "gateway": createCertificate(t, f.Gateways[0].Key), "the exchange's without its key": copied,
	} {
		_, err := f.connect(t, certificate).DeriveBidKeys(t.Context(), connect.NewRequest(f.request))
		require.Error(t, err, name)
	}
	_, err := f.connect(t, createCertificate(t, f.ExchangeKey)).DeriveBidKeys(t.Context(), connect.NewRequest(f.request))
	require.NoError(t, err)
	require.ErrorContains(t, Run(t.Context(), Config{Genesis: f.Genesis, Key: f.ExchangeKey}), "a key of its own")
}

func TestBadRequestsAreRefusedWithTheirCause(t *testing.T) {
	f := startOpener(t)
	service, otherKey := f.connect(t, createCertificate(t, f.ExchangeKey)), f.ComputeRelease(3).Key
	_, err := service.DeriveBidKeys(t.Context(), connect.NewRequest(f.request))
	require.NoError(t, err)
	type request = *tuvalov1.DeriveBidKeysRequest
	for expected, edit := range map[string]func(request){
		"encapsulations has 79 bytes":     func(r request) { r.Encapsulations = r.Encapsulations[1:] },
		"encapsulations has 327760 bytes": func(r request) { r.Encapsulations = make([]byte, 4097*keypool.EncapsulationSize) },
		"network_id":                      func(r request) { r.Round = nil },
		"the opener's network file":       func(r request) { r.Round.NetworkId[0] ^= 1 },
		"epoch_hash":                      func(r request) { r.Round.EpochHash = nil },
		"round_key differs":               func(r request) { r.Round.RoundKey = otherKey[:] },
		"key of round 4":                  func(r request) { r.Round.Round, r.Round.RoundKey = 4, make([]byte, len(otherKey)) },
	} {
		edited := proto.CloneOf(f.request)
		edit(edited)
		_, err := service.DeriveBidKeys(t.Context(), connect.NewRequest(edited))
		require.ErrorContains(t, err, expected)
		require.Equal(t, connect.CodeInvalidArgument, connect.CodeOf(err))
	}
}

func TestACredentialIsServedOnlyIfItReadsBids(t *testing.T) {
	f := startOpener(t)
	issue := func(scope credential.Scope) credential.Credential {
		issued, err := credential.Issue(f.ExchangeKey, f.Genesis.ComputeID(), f.Genesis.ComputeID(), "service", time.Hour, scope)
		require.NoError(t, err)
		return issued
	}
	deriveKeys := func(holder credential.Credential) error {
		certificate, err := pinnedtls.CreateCertificate(holder.Key, holder.SignedGrant)
		require.NoError(t, err)
		_, err = f.connect(t, certificate).DeriveBidKeys(t.Context(), connect.NewRequest(f.request))
		return err
	}
	reader := issue(credential.ScopeReadBids)
	require.NoError(t, deriveKeys(reader))
	require.Error(t, deriveKeys(issue(credential.ScopeManageTraders)))
	require.Error(t, deriveKeys(credential.Credential{Key: f.DeriveKey("trader"), SignedGrant: reader.SignedGrant}))
}

// An opener knows no revocations, so a leaked credential can still call it.
func TestOneClientsRoundKeyDoesNotReachAnother(t *testing.T) {
	f := startOpener(t)
	leaked, err := credential.Issue(f.ExchangeKey, f.Genesis.ComputeID(), f.Genesis.ComputeID(), "leaked", time.Hour, credential.ScopeReadBids)
	require.NoError(t, err)
	certificate, err := pinnedtls.CreateCertificate(leaked.Key, leaked.SignedGrant)
	require.NoError(t, err)
	falseRound, otherKey := proto.CloneOf(f.request.Round), f.ComputeRelease(3).Key
	falseRound.RoundKey = otherKey[:]
	_, err = f.connect(t, certificate).SetRoundKey(t.Context(), connect.NewRequest(&tuvalov1.SetRoundKeyRequest{Round: falseRound}))
	require.NoError(t, err)

	response, err := f.connect(t, createCertificate(t, f.ExchangeKey)).DeriveBidKeys(t.Context(), connect.NewRequest(f.request))
	require.NoError(t, err)
	_, err = f.sealed.Decrypt(bid.Key(response.Msg.GetKeys()))
	require.NoError(t, err)
}

func FuzzDeriveBidKeys(f *testing.F) {
	running := startOpener(f)
	service := running.connect(f, createCertificate(f, running.ExchangeKey))
	f.Add(running.request.GetEncapsulations())
	f.Fuzz(func(t *testing.T, encapsulations []byte) {
		request := proto.CloneOf(running.request)
		request.Encapsulations = append(request.Encapsulations, encapsulations...)
		response, err := service.DeriveBidKeys(t.Context(), connect.NewRequest(request))
		if err != nil {
			require.Equal(t, connect.CodeInvalidArgument, connect.CodeOf(err))
			return
		}
		require.Len(t, response.Msg.GetKeys(), len(request.GetEncapsulations())/keypool.EncapsulationSize*keypool.KeySize)
		_, err = running.sealed.Decrypt(bid.Key(response.Msg.GetKeys()))
		require.NoError(t, err, "other encapsulations must not affect the first key")
	})
}
