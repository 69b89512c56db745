// Package witnesstest builds the witness's messages for tests that act as a gateway.
package witnesstest

import (
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
)

// PrependFirstPosition is witness.Position.Prepend for the start of a generation's log.
func PrependFirstPosition(generationNumber uint64, message []byte) []byte {
	encoded, _ := proto.Marshal(&peerpb.GenerationRecord{Number: generationNumber, GroupId: 1}) // It has no string that could be invalid.
	return append(protowire.AppendBytes(nil, encoded), message...)
}
