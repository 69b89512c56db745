package client

import (
	"bytes"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/protolimit"
)

// FuzzUnmarshalValues compares unmarshalValues with the library, on a full part between any other bytes.
func FuzzUnmarshalValues(f *testing.F) {
	full, err := proto.Marshal(&tuvalov1.GetPairingValuesResponse{Values: bytes.Repeat([]byte{7}, len(valueBuffer{}))})
	require.NoError(f, err)
	identity, err := proto.Marshal(&tuvalov1.GetPairingValuesResponse{AuctionIdentity: []byte{1}})
	require.NoError(f, err)
	for _, other := range [][]byte{nil, identity, {valuesTag}, {valuesTag, 1, 9}, {valuesTag, 0}} {
		f.Add(other, []byte(nil))
		f.Add([]byte(nil), other)
	}
	f.Fuzz(func(t *testing.T, prefix, suffix []byte) {
		data := bytes.Join([][]byte{prefix, full, suffix}, nil)
		for _, actual := range []proto.Message{&tuvalov1.GetPairingValuesResponse{}, &tuvalov1.ComputePairingValuesResponse{}} {
			expected := proto.Clone(actual)
			expectedError, err := protolimit.Unmarshal(data, expected), unmarshalValues(data, actual)
			require.Equal(t, expectedError == nil, err == nil)
			require.True(t, err != nil || proto.Equal(expected, actual))
		}
	})
}

func TestALargeRoundReservesItsResultBeforeItsClose(t *testing.T) {
	const finalCount = 4 * minReservedBids
	var reserve resultReserve
	for count := 0; count <= finalCount; count += 1000 {
		var tasks sync.WaitGroup
		reserve.growArrays(&tasks, count)
		tasks.Wait()
	}
	reserved := reserve.arrays.Load()
	arrays := reserve.takeArrays(finalCount + finalCount/(2*minReserveHeadroom))
	require.Same(t, &reserved.opened[0], &arrays.opened[0])
	require.Len(t, arrays.keys, len(arrays.opened))

	reserve.arrays.Store(reserved)
	require.Len(t, reserve.takeArrays(2*finalCount).opened, 2*finalCount, "a round that outgrows the reserve at its close")
}

func TestReservingMemoryYieldsBetweenWrites(t *testing.T) {
	const writeCount = 64
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var isDone atomic.Bool
	go func() {
		allocateResident[byte](writeCount * maxClearedBytes)
		isDone.Store(true)
	}()
	turnCount := 0
	for ; !isDone.Load(); turnCount++ {
		runtime.Gosched()
	}
	require.Greater(t, turnCount, writeCount/4)
}
