package client

import (
	"reflect"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/internal/compute/keypool"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/protolimit"
)

// In a virtual machine, the first write to a page can cost 4 ms per MiB. So a large round allocates
// and writes the memory for its pairing values and its result before the trigger. See journal/closing-round.md.
const (
	// A round below minReservedBids fits into the pages that earlier rounds have used.
	minReservedBids = 1 << 15
	// A reserve is renewed when it is less than 1/minReserveHeadroom above the round's size, and is then 1/reserveHeadroom above it.
	minReserveHeadroom, reserveHeadroom = 16, 4
	// One write of maxClearedBytes is short enough for a garbage collection to wait for it.
	maxClearedBytes = 256 << 10
	// valuesField is the number of the field "values" in the answers of gateways and of openers.
	valuesField = 1
	valuesTag   = valuesField<<3 | byte(protowire.BytesType)
)

// allocateResident is make, but also causes the page faults.
func allocateResident[T any](count int) []T {
	elements := make([]T, count)
	chunkSize := maxClearedBytes / int(reflect.TypeFor[T]().Size())
	for chunk := range slices.Chunk(elements, chunkSize) {
		if clear(chunk); len(chunk) == chunkSize {
			runtime.Gosched() // No signal preempts clear, so a garbage collection would stop the process until the last chunk.
		}
	}
	return elements
}

// valueBuffer holds the values of a part of the largest size.
type valueBuffer [maxPartKeys * keypool.ValueSize]byte

// valueBuffers supplies the decoder, which cannot know the part of an answer.
// The answer retains its buffer, and its part replaces that with the one that it has reserved.
var valueBuffers = sync.Pool{New: func() any { return new(valueBuffer) }}

// unmarshalValues is protolimit.Unmarshal, but copies the values of a part of the largest size into one of valueBuffers.
func unmarshalValues(data []byte, message proto.Message) error {
	var field *[]byte
	switch message := message.(type) {
	case *tuvalov1.GetPairingValuesResponse:
		field = &message.Values
	case *tuvalov1.ComputePairingValuesResponse:
		field = &message.Values
	}
	if field != nil && len(data) > 0 && data[0] == valuesTag {
		if values, size := protowire.ConsumeBytes(data[1:]); len(values) == len(valueBuffer{}) && lacksValues(data[1+size:]) {
			err := protolimit.Unmarshal(data[1+size:], message)
			*field = append(valueBuffers.Get().(*valueBuffer)[:0], values...)
			return err
		}
	}
	return protolimit.Unmarshal(data, message)
}

// lacksValues reports whether data is empty or one other field. A second field "values" would replace the first.
func lacksValues(data []byte) bool {
	number, _, size := protowire.ConsumeField(data)
	return len(data) == 0 || (number != valuesField && size == len(data))
}

// resultArrays are the arrays of decryptedBids.
type resultArrays struct {
	keys   []bidKey
	opened []OpenedBid
}

// resultReserve keeps resident arrays for a round whose final size is not known yet.
type resultReserve struct {
	// requestedCount belongs to the goroutine of the opening.
	requestedCount int
	arrays         atomic.Pointer[resultArrays]
}

// growArrays allocates on a goroutine of tasks, if a round of bidCount bids has almost outgrown the reserve.
func (r *resultReserve) growArrays(tasks *sync.WaitGroup, bidCount int) {
	if bidCount >= minReservedBids && bidCount+bidCount/minReserveHeadroom > r.requestedCount {
		count := bidCount + bidCount/reserveHeadroom
		r.requestedCount = count
		tasks.Go(func() {
			r.arrays.Store(&resultArrays{allocateResident[bidKey](count), allocateResident[OpenedBid](count)})
		})
	}
}

// takeArrays returns arrays of bidCount elements, which are new unless the reserve is large enough.
func (r *resultReserve) takeArrays(bidCount int) resultArrays {
	arrays := r.arrays.Swap(nil)
	if arrays == nil || len(arrays.keys) < bidCount {
		// The caller writes to opened, on all cores.
		arrays = &resultArrays{allocateResident[bidKey](bidCount), make([]OpenedBid, bidCount)}
	}
	return resultArrays{arrays.keys[:bidCount], arrays.opened[:bidCount:bidCount]}
}
