package bidlog

import (
	"context"
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2"
)

// A command is its kind followed by any number of items. A type that is named
// below is an item of fixed size, in the big-endian layout of encoding/binary.
const (
	commandSubmit  byte = iota + 1
	commandClose        // closeItem
	commandEnroll       // Trader
	commandRevoke       // network.Identity
	commandAttest       // see attestation_format.go
	commandAdvance      // KeyperCursor
	commandExpire       // expireItem
	// commandSubmitAbsent is 8 ignored bytes, then the items of commandSubmit.
	commandSubmitAbsent

	// These need SegmentFormat.

	// commandAppend is the sequence (8) up to which its bids' IDs are absent, then the items of submit.go.
	commandAppend
	commandSettle  // proof.BidSet
	commandMigrate // bool
	commandAnchor
)

// commandHandler applies the body of a command, which is what follows its kind.
type commandHandler func(m *Machine, batch *pebble.Batch, body []byte) (result []byte, err error)

var commandHandlers = map[byte]commandHandler{
	commandSubmit:             (*Machine).applyLegacySubmit,
	commandMarkIncomplete:     (*Machine).applyMarkIncomplete,
	commandSetRetirement:      handleItems((*Machine).applySetRetirement),
	commandStartGeneration:    (*Machine).applyStartGeneration,
	commandDiscard:            (*Machine).applyDiscard,
	commandCountedDiscard:     rejectOutdated((*Machine).applyCountedDiscard),
	commandCountedAdvance:     rejectOutdated(handleItems((*Machine).applyAdvance)),
	commandMarkRounds:         handleItems((*Machine).applyMarkRounds),
	commandRevokeCredential:   handleItems((*Machine).applyRevokeCredential),
	commandClose:              (*Machine).applyCloses,
	commandEnroll:             handleItems((*Machine).applyEnroll),
	commandRevoke:             handleItems((*Machine).applyRevoke),
	commandChangeTraders:      (*Machine).applyTraderChange,
	commandRaiseRevision:      handleItems((*Machine).applyRaiseRevision),
	commandCheckTraderLoss:    handleItems((*Machine).applyCheckTraderLoss),
	commandRestoreEnrolments:  handleItems((*Machine).applyRestoreEnrolment),
	commandMarkFull:           handleItems((*Machine).applyMarkFull),
	commandInsertAttestations: (*Machine).applyInsertion,
	commandRecordProofLoss:    handleItems((*Machine).applyRecordProofLoss),
	commandAttest:             (*Machine).applyAttest,
	commandAdvance:            handleItems((*Machine).applyAdvance),
	commandExpire:             handleItems((*Machine).applyExpire),
	commandSubmitAbsent:       (*Machine).applySubmitAbsent,
	commandAppend:             (*Machine).applyAppend,
	commandAppendOrdered:      (*Machine).applyOrderedAppend,
	commandAppendRecorded:     handleRecordedAppend(getRoundBucket),
	commandAppendToAuction:    handleRecordedAppend(getSetBucket),
	commandRecordSession:      handleItems((*Machine).applyRecordSession),
	commandSettle:             handleItems((*Machine).applySettle),
	commandMigrate:            handleItems((*Machine).applyMigrate),
	commandSetCutoff:          handleItems((*Machine).applySetCutoff),
	commandAnchor:             (*Machine).applyAnchors,
	commandEndAuction:         handleItems((*Machine).applyEndAuction),
	commandExpireAuction:      (*Machine).applyExpireAuction,
	commandChangeConsumer:     handleItems((*Machine).applyChangeConsumer),
	commandDeny:               (*Machine).applyDenials,
}

func proposeItems[T any](ctx context.Context, log *Log, kind byte, items ...T) error {
	command, err := binary.Append([]byte{kind}, binary.BigEndian, items)
	if err == nil {
		_, err = log.group.Propose(ctx, command)
	}
	return err
}

// decodeItems returns nil if body is not a whole number of items.
func decodeItems[T any](body []byte) []T {
	var item T
	items := make([]T, len(body)/binary.Size(item))
	if size, err := binary.Decode(body, binary.BigEndian, items); err != nil || size != len(body) {
		return nil
	}
	return items
}

// handleItems returns the handler of a command that consists of fixed-size items and has no result.
func handleItems[T any](apply func(*Machine, *pebble.Batch, T) error) commandHandler {
	return func(m *Machine, batch *pebble.Batch, body []byte) ([]byte, error) {
		for _, item := range decodeItems[T](body) {
			if err := apply(m, batch, item); err != nil {
				return nil, err
			}
		}
		return nil, nil
	}
}

// StoresBids reports whether command comes from Submit.
func StoresBids(command []byte) bool {
	return len(command) > 0 && (command[0] == commandAppend || command[0] == commandAppendOrdered || command[0] == commandAppendRecorded)
}
