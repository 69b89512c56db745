package bidlog

import (
	"context"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/segment"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/anchor"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// The log keeps the registry's denials of a round as it keeps an anchor, so that they outlast their signers. It decides nothing by itself.

const commandDeny byte = 70 // roundDenial; the consecutive items of one round make one archive record.

// DenialFormat is the first format of the group that has commandDeny.
const DenialFormat = 5

type roundDenial struct {
	Round network.Round
	Vote  network.Vote
}

// StoreDenials archives the verified denials of each round. A round's first ones count. It needs DenialFormat.
func (l *Log) StoreDenials(ctx context.Context, denials map[network.Round]proof.Denials) error {
	var items []roundDenial
	for _, round := range slices.Sorted(maps.Keys(denials)) {
		for _, vote := range denials[round] {
			items = append(items, roundDenial{round, vote})
		}
	}
	return proposeItems(ctx, l, commandDeny, items...)
}

func (m *Machine) applyDenials(batch *pebble.Batch, body []byte) ([]byte, error) {
	for _, record := range listDenialRecords(body) {
		if err := m.appendArchive(batch, record.Round, record.Type, record.Data); err != nil {
			return nil, err
		}
	}
	return nil, nil
}

// listDenialRecords returns the archive records of the body of a commandDeny, without any that is too large.
func listDenialRecords(body []byte) (records []segment.LoggedRecord) {
	for _, item := range decodeItems[roundDenial](body) {
		if len(records) == 0 || records[len(records)-1].Round != item.Round {
			records = append(records, segment.LoggedRecord{Round: item.Round, Type: segment.RecordDenials})
		}
		last := &records[len(records)-1]
		last.Data = append(binary.BigEndian.AppendUint16(last.Data, item.Vote.Index), item.Vote.Signature[:]...)
	}
	return slices.DeleteFunc(records, func(record segment.LoggedRecord) bool { return len(record.Data) > segment.MaxArchiveDataSize })
}

// ReadDecisions returns the stored decisions of count rounds from first on. It waits for the repair of a damaged segment until ctx ends.
func (l *Log) ReadDecisions(ctx context.Context, first network.Round, count int) ([]anchor.Decision, error) {
	anchors, err := l.readAnchors(ctx, first, count)
	decisions := make([]anchor.Decision, count)
	for index := range anchors {
		decisions[index].Anchor = anchors[index]
	}
	if err != nil || !slices.Contains(anchors, nil) {
		return decisions, err
	}
	rounds, err := l.readArchive(ctx, first, count, segment.RecordDenials)
	for index, records := range rounds {
		if anchors[index] == nil && len(records) > 0 {
			decisions[index].Denials = decodeItems[network.Vote](records[0])
		}
	}
	return decisions, err
}
