package bidlog

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/digest"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/statekv"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// A recovery repeats the enrolments that its survivor lacks, and records whether it has lost others.
// Only a rebuild, which activates format 6 first, appends these commands. They precede those of EncodeLostChanges.
//
//	'L'  the last TraderLoss
const (
	commandCheckTraderLoss   byte = 60 // TraderLossCheck
	commandRestoreEnrolments byte = 61 // RestoredEnrolment items
	prefixTraderLoss         byte = 'L'
)

// AllTradersID has no key. A recovery that revokes every trader revokes it too, so the witnesses keep the revision of that recovery.
var AllTradersID = network.Identity(digest.New("tuvalo/all-traders/v1").Sum())

// RestoredEnrolment takes effect unless the trader has a change with Revision or a later one.
type RestoredEnrolment struct {
	Trader
	Revision uint64
}

// TraderLossCheck names the revisions that the survivor's whole log must have reached for no change of the traders to be lost.
type TraderLossCheck struct {
	UnixMillis int64
	// RequiredRevision is that of EncodeLostChanges. UnloggedRevision is the highest one of which no witness has a copy.
	RequiredRevision, UnloggedRevision uint64
}

// TraderLoss describes the last recovery that may have lost acknowledged enrolments. UnixMillis is 0 if there was none.
type TraderLoss struct {
	UnixMillis    int64
	HasRevokedAll bool
}

// EncodeLostEnrolments returns the commands that apply check and then enrolments.
func EncodeLostEnrolments(check TraderLossCheck, enrolments []RestoredEnrolment) (commands [][]byte) {
	command, _ := binary.Append([]byte{commandCheckTraderLoss}, binary.BigEndian, check) // The types have a fixed size.
	commands = append(commands, command)
	for chunk := range slices.Chunk(enrolments, maxRepeatedTraders) {
		command, _ = binary.Append([]byte{commandRestoreEnrolments}, binary.BigEndian, chunk)
		commands = append(commands, command)
	}
	return commands
}

func (m *Machine) applyCheckTraderLoss(batch *pebble.Batch, check TraderLossCheck) error {
	revision, err := statekv.ReadUint64(batch, []byte{prefixRevision})
	if err != nil || revision >= max(check.RequiredRevision, check.UnloggedRevision) {
		return err
	}
	value, err := binary.Append(nil, binary.BigEndian, TraderLoss{check.UnixMillis, revision < check.RequiredRevision})
	if revision < check.RequiredRevision {
		err = errors.Join(err, m.applyEnroll(batch, Trader{Identity: AllTradersID})) // applyRaiseRevision follows, and revokes it.
	}
	return errors.Join(err, batch.Set([]byte{prefixTraderLoss}, value, nil))
}

// applyRestoreEnrolment leaves the log's revision alone, so applyRaiseRevision revokes this trader too if a revocation is lost.
func (m *Machine) applyRestoreEnrolment(batch *pebble.Batch, enrolment RestoredEnrolment) error {
	key := statekv.MakeIdentityKey(prefixRevision, enrolment.Identity)
	changedAt, err := statekv.ReadUint64(batch, key)
	if err != nil || changedAt >= enrolment.Revision {
		return err
	}
	return errors.Join(m.applyEnroll(batch, enrolment.Trader), batch.Set(key, statekv.AppendUint64(nil, enrolment.Revision), nil))
}

// ReadLatestRevision returns the revision of the traders in state.
func ReadLatestRevision(state pebble.Reader) (uint64, error) {
	return statekv.ReadUint64(state, []byte{prefixRevision})
}

// ReadTraderLoss reads this replica's state, which may lag.
func (l *Log) ReadTraderLoss() (loss TraderLoss, err error) {
	err = l.group.View(func(state pebble.Reader) error {
		return statekv.ReadValue(state, []byte{prefixTraderLoss}, binary.Size(loss), func(value []byte) {
			_, _ = binary.Decode(value, binary.BigEndian, &loss) // statekv.ReadValue has checked the size.
		})
	})
	return loss, err
}
