package client_test

import (
	"bytes"
	"context"
	"math"
	"math/big"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"connectrpc.com/connect"
	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
	"github.com/stretchr/testify/require"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/compute/keypool"
	"github.com/tuvalo-exchange/tuvalo/internal/crypto/pairing"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/pinnedtls"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// sharedBidCount bids with their own encapsulations make several parts for the workers.
const sharedBidCount = 3 * client.MaxLocalKeys

type valueAnswer = *tuvalov1.GetPairingValuesResponse

func decodeValue(encoded []byte) *bls12381.GT {
	values := make([]bls12381.GT, 1)
	pairing.DecompressValues(values, encoded)
	return &values[0]
}

func encodeValue(value *bls12381.GT) []byte {
	return pairing.CompressValues(nil, []bls12381.GT{*value})
}

func (b *mockBid) multiplyValue(factor *bls12381.GT) {
	b.value = encodeValue(new(bls12381.GT).Mul(decodeValue(b.value), factor))
}

// newSmallOrderElement returns a cyclotomic element of order 4513, the smallest prime of the cofactor of GT.
func newSmallOrderElement(t *testing.T) *bls12381.GT {
	encoded := bytes.Repeat([]byte{1}, keypool.ValueSize)
	square := new(big.Int).Mul(fp.Modulus(), fp.Modulus())
	order := new(big.Int).Mul(square, square)
	order.Sub(order, square).Add(order, big.NewInt(1))
	element := new(bls12381.GT).Exp(*decodeValue(encoded), order.Div(order, big.NewInt(4513)))
	require.False(t, element.IsOne())
	require.True(t, new(bls12381.GT).Exp(*element, big.NewInt(4513)).IsOne())
	return element
}

// connectWithOnlyGateways returns the log of a new m.exchange that takes every value from a gateway.
func (m *mockNetwork) connectWithOnlyGateways(t *testing.T) (lines logLines) {
	m.exchange, lines = m.connectExchange(t)
	m.exchange.SuspendWorkersExcept(convert.Map(m.Chain.GetGateways(), func(gateway network.Member) string { return gateway.Name })...)
	return lines
}

func (m *mockNetwork) sumStatistics() (sum client.WorkerStatistics) {
	for _, worker := range m.exchange.GetWorkerStatistics() {
		sum.ValueCount, sum.WrongValueCount = sum.ValueCount+worker.ValueCount, sum.WrongValueCount+worker.WrongValueCount
	}
	return sum
}

func TestGatewaysCannotChooseAnOutcomeByDefault(t *testing.T) {
	t.Parallel()
	m := startMockNetwork(t, nil, 0)
	wronglySealed := m.bids[mockBidCount-1]
	m.replaceBids(t, m.getTarget(), sharedBidCount, 1, []byte{1})
	m.bids[2] = wronglySealed
	honest, smallOrder := m.bids, newSmallOrderElement(t)
	otherOpener := check(bid.NewOpener(m.getTarget(), m.ComputeRelease(3).Key))
	const first, last = 1, sharedBidCount - 1
	for name, lie := range map[string]struct {
		expectedWrongCount uint64
		editBids           func(bids []mockBid)
	}{
		"no lie":              {0, func([]mockBid) {}},
		"another bid's value": {1, func(bids []mockBid) { bids[first].value = bids[last].value }},
		"swapped values":      {2, func(bids []mockBid) { bids[first].value, bids[last].value = bids[last].value, bids[first].value }},
		"inverse": {1, func(bids []mockBid) {
			bids[first].value = encodeValue(new(bls12381.GT).Inverse(decodeValue(bids[first].value)))
		}},
		"errors that cancel in an unweighted product": {2, func(bids []mockBid) {
			bids[first].multiplyValue(decodeValue(bids[0].value))
			bids[last].multiplyValue(new(bls12381.GT).Inverse(decodeValue(bids[0].value)))
		}},
		"factor of small order": {1, func(bids []mockBid) { bids[first].multiplyValue(smallOrder) }},
		"non-canonical coordinate": {1, func(bids []mockBid) {
			coordinate := new(big.Int).SetBytes(bids[first].value[:fp.Bytes])
			bids[first].value = append(coordinate.Add(coordinate, fp.Modulus()).FillBytes(make([]byte, fp.Bytes)), bids[first].value[fp.Bytes:]...)
		}},
		"zero coordinates": {2, func(bids []mockBid) {
			const half = keypool.ValueSize / 2
			bids[first].value = slices.Concat(bids[first].value[:half], make([]byte, half))
			bids[last].value = slices.Concat(make([]byte, half), bids[last].value[half:])
		}},
		"another round's key": {sharedBidCount, func(bids []mockBid) {
			for index, value := range computeValues(otherOpener, convert.Map(bids, func(mock mockBid) *bid.Sealed { return mock.sealed })) {
				bids[index].value = value
			}
		}},
		"wrong value of a wrongly sealed bid": {1, func(bids []mockBid) { bids[2].value = bids[0].value }},
		"bid that opens only under the wrong value": {1, func(bids []mockBid) {
			bids[first] = m.sealUnderValue(bids[first].sealed.Point, bids[0].value)
		}},
		"bid with two outcomes": {1, func(bids []mockBid) { bids[first] = m.craftTwoOutcomeBid(t, bids[first]) }},
		"bid with two outcomes that shares its key source": {1, func(bids []mockBid) {
			bids[last] = m.craftTwoOutcomeBid(t, bids[first])
			bids[first].value = bids[last].value
		}},
		// Such a point has the pairing value of its component in G1, but an audit finds its bid invalid.
		"point with a cofactor component": {0, func(bids []mockBid) {
			var point bls12381.G1Affine
			check(point.SetBytes(bids[first].sealed.Point[:]))
			orderThree := bls12381.G1Affine{Y: fp.NewElement(2)}
			bids[first] = m.sealUnderValue(point.Add(&point, &orderThree).Bytes(), bids[first].value)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			m.bids = slices.Clone(honest)
			lie.editBids(m.bids)
			lines := m.connectWithOnlyGateways(t)
			ctx := devnettest.NewContext(t)
			opened := check(m.exchange.OpenRound(ctx, 2))
			require.Equal(t, m.getMockBids(), opened.Bids)
			require.Empty(t, check(opened.RecomputeBids(first, 2, last)))
			require.Equal(t, client.WorkerStatistics{ValueCount: uint64(m.countKeySources()), WrongValueCount: lie.expectedWrongCount}, m.sumStatistics())
			require.Equal(t, lie.expectedWrongCount > 0, len(lines.takeMatches("wrong pairing values")) > 0)
		})
	}
}

func (m *mockNetwork) countKeySources() int {
	points := map[network.G1]bool{}
	for _, mock := range m.bids {
		points[mock.sealed.Point] = true
	}
	return len(points)
}

func TestOnlyTheLyingGatewayIsNamedAndDropped(t *testing.T) {
	t.Parallel()
	m := startMockNetwork(t, nil, 0)
	m.replaceBids(t, m.getTarget(), sharedBidCount, 1, []byte{1})
	liar := m.Gateways[1].Member
	m.editValues = func(gatewayIndex int, values []byte) error {
		if gatewayIndex == 1 {
			copy(values, values[keypool.ValueSize:][:keypool.ValueSize])
		}
		return nil
	}
	lines, ctx := m.connectWithOnlyGateways(t), devnettest.NewContext(t)
	for m.sumStatistics().WrongValueCount == 0 { // On a loaded machine, the other gateways can overtake it.
		require.NoError(t, checkOpen(ctx, m))
	}
	warnings := lines.takeMatches("wrong pairing values and is dropped")
	require.Len(t, warnings, 1)
	require.Contains(t, warnings[0], "worker="+liar.Name+" round=2")
	getLiarStatistics := func() (statistics client.WorkerStatistics) {
		for _, worker := range m.exchange.GetWorkerStatistics() {
			if require.Equal(t, worker.Identity == liar.Identity, worker.WrongValueCount > 0, worker.Name); worker.WrongValueCount > 0 {
				statistics = worker
			}
		}
		return statistics
	}
	before := getLiarStatistics()
	for range 3 {
		require.NoError(t, checkOpen(ctx, m))
	}
	require.Equal(t, before, getLiarStatistics())
}

// startLyingOpener answers every point with the value of the first bid.
func (m *mockNetwork) startLyingOpener(t *testing.T) client.Opener {
	const procedure = tuvalov1connect.OpenerServiceComputePairingValuesProcedure
	mux := http.NewServeMux()
	mux.Handle(procedure, connect.NewUnaryHandlerSimple(procedure,
		func(_ context.Context, request *tuvalov1.ComputePairingValuesRequest) (*tuvalov1.ComputePairingValuesResponse, error) {
			return &tuvalov1.ComputePairingValuesResponse{Values: bytes.Repeat(m.bids[0].value, len(request.GetPoints())/keypool.PointSize)}, nil
		}))
	return m.startMockOpener(t, mux)
}

func (m *mockNetwork) startMockOpener(t *testing.T, handler http.Handler) client.Opener {
	server, key := httptest.NewUnstartedServer(handler), m.DeriveKey("opener")
	server.EnableHTTP2 = true
	server.TLS = pinnedtls.CreateConfig(check(pinnedtls.CreateCertificate(key)), "", func(network.Identity) bool { return true })
	server.StartTLS()
	t.Cleanup(server.Close)
	return client.Opener{URL: server.URL, Identity: network.GetIdentity(key)}
}

func TestLyingOpenerIsNamedAndDropped(t *testing.T) {
	t.Parallel()
	m := startMockNetwork(t, nil, 0)
	m.replaceBids(t, m.getTarget(), sharedBidCount, 1, []byte{1})
	m.bids[0] = m.craftTwoOutcomeBid(t, m.bids[0])
	liar := m.startLyingOpener(t)
	var lines logLines
	m.exchange, lines = m.connectExchange(t, liar)
	m.exchange.SuspendWorkersExcept(liar.URL)
	require.NoError(t, checkOpen(devnettest.NewContext(t), m))
	require.Regexp(t, "is dropped.* worker="+liar.URL, lines.takeMatches(""))
	require.EqualValues(t, sharedBidCount, m.sumStatistics().WrongValueCount)
}

func TestClientOpensAloneIfNoGatewayHelps(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]mockFault{
		"zeros":     editAnswer(func(_ *mockNetwork, answer valueAnswer) { clear(answer.Values) }),
		"missing":   editAnswer(func(_ *mockNetwork, answer valueAnswer) { answer.Values = answer.Values[keypool.ValueSize:] }),
		"repeated":  editAnswer(func(_ *mockNetwork, answer valueAnswer) { answer.Values = bytes.Repeat(answer.Values, 2) }),
		"truncated": editAnswer(func(_ *mockNetwork, answer valueAnswer) { answer.Values = answer.Values[1:] }),
		"withheld":  withholdAnswer[valueAnswer],
	} {
		t.Run(name, func(t *testing.T) {
			m := startMockNetwork(t, fault, math.MaxInt32)
			m.replaceBids(t, m.getTarget(), 2*sharedBidCount, 2, []byte("1250"))
			for ctx := devnettest.NewContext(t); m.appliedCount.Load() == 0; {
				require.NoError(t, checkOpen(ctx, m))
			}
			require.NoError(t, checkOpen(devnettest.NewContext(t), m))
		})
	}
}

func TestRefusedRequestsForValuesEndNoOpening(t *testing.T) {
	t.Parallel()
	for _, code := range []connect.Code{connect.CodeUnimplemented, connect.CodeUnauthenticated, connect.CodeInvalidArgument} {
		m := startMockNetwork(t, nil, 0)
		m.replaceBids(t, m.getTarget(), sharedBidCount, 1, []byte{1})
		m.editValues = func(int, []byte) error { return connect.NewError(code, nil) }
		require.NoError(t, checkOpen(devnettest.NewContext(t), m), code)
		require.Contains(t, m.exchange.GetWorkerStatistics(), client.WorkerStatistics{Name: client.LocalWorkerName, ValueCount: sharedBidCount})
	}
}

func TestGatewayOfThePreviousReleaseIsNotAskedForValues(t *testing.T) {
	t.Parallel()
	omitField := editAnswer(func(_ *mockNetwork, answer *tuvalov1.WatchOpeningResponse) { answer.ServesPairingValues = false })
	m := startMockNetwork(t, omitField, math.MaxInt32)
	m.replaceBids(t, m.getTarget(), sharedBidCount, 1, []byte{1})
	m.editValues = func(gatewayIndex int, _ []byte) error {
		t.Errorf("gateway %d was asked for values", gatewayIndex)
		return nil
	}
	require.NoError(t, checkOpen(devnettest.NewContext(t), m))
}

func TestOpenerOfThePreviousReleaseIsReportedAsOutdated(t *testing.T) {
	t.Parallel()
	m := startMockNetwork(t, nil, 0)
	m.replaceBids(t, m.getTarget(), sharedBidCount, 1, []byte{1})
	require.Contains(t, m.openUntilWorkerFails(t, m.startMockOpener(t, http.NotFoundHandler())), "it needs an upgrade")
}

func TestOversizedAnswerIsNotBuffered(t *testing.T) {
	t.Parallel()
	const expectedError = "larger than configured max"
	values := make([]byte, 2*keypool.MaxRequestKeys*keypool.ValueSize)
	t.Run("gateway", func(t *testing.T) {
		m := startMockNetwork(t, editAnswer(func(_ *mockNetwork, answer valueAnswer) { answer.Values = values }), math.MaxInt32)
		m.replaceBids(t, m.getTarget(), sharedBidCount, 1, []byte{1})
		require.Contains(t, m.openUntilWorkerFails(t), expectedError)
	})
	t.Run("opener", func(t *testing.T) {
		m := startMockNetwork(t, nil, 0)
		m.replaceBids(t, m.getTarget(), sharedBidCount, 1, []byte{1})
		opener := m.startMockOpener(t, connect.NewUnaryHandlerSimple(tuvalov1connect.OpenerServiceComputePairingValuesProcedure,
			func(context.Context, *tuvalov1.ComputePairingValuesRequest) (*tuvalov1.ComputePairingValuesResponse, error) {
				return &tuvalov1.ComputePairingValuesResponse{Values: values}, nil
			}))
		require.Contains(t, m.openUntilWorkerFails(t, opener), expectedError)
	})
}

// The answer never ends, so only a client that stops reading it at the limit reports the worker.
func TestOversizedAnswerIsNotReadToItsEnd(t *testing.T) {
	t.Parallel()
	m := startMockNetwork(t, nil, 0)
	m.replaceBids(t, m.getTarget(), sharedBidCount, 1, []byte{1})
	opener := m.startMockOpener(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == tuvalov1connect.OpenerServiceComputePairingValuesProcedure {
			writer.Header().Set("Content-Type", "application/proto")
			_, _ = writer.Write(make([]byte, 2*keypool.MaxRequestKeys*keypool.ValueSize))
			<-request.Context().Done()
		}
	}))
	require.Contains(t, m.openUntilWorkerFails(t, opener), "larger than configured max")
}

// openUntilWorkerFails returns the first such warning. On a loaded machine, other workers can answer before the failure arrives.
func (m *mockNetwork) openUntilWorkerFails(t *testing.T, openers ...client.Opener) string {
	var lines logLines
	m.exchange, lines = m.connectExchange(t, openers...)
	for ctx := devnettest.NewContext(t); ; {
		require.NoError(t, checkOpen(ctx, m))
		if warnings := lines.takeMatches("a worker has failed"); len(warnings) > 0 {
			return warnings[0]
		}
	}
}

func TestSmallRoundAsksNoWorker(t *testing.T) {
	t.Parallel()
	m := startMockNetwork(t, nil, 0)
	m.exchange.SuspendWorkersExcept()
	require.NoError(t, checkOpen(devnettest.NewContext(t), m))
}
