package bidlog

import (
	"encoding/binary"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/migrate"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/segment"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/statekv"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/credential"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// commandMarkIncomplete starts a generation in a log of format 2. It is one RecoveryMark,
	// a lossItem with the uncertain rounds, and a lossItem for each range of lost segments.
	commandMarkIncomplete byte = 30
	// commandStartGeneration is a lossHeader, its ranges, traders and credentials,
	// and a lossItem for each range of lost segments.
	commandStartGeneration byte = 45
)

// Loss is what a new generation of the group may lack.
type Loss struct {
	// Generation is the new generation's number.
	Generation uint64
	Mark       RecoveryMark
	// UncertainRounds holds the rounds for which the lost log may have acknowledged bids.
	UncertainRounds roundset.Set
	// RevokedTraders and RevokedCredentials hold what the lost log has revoked.
	RevokedTraders     []network.Identity
	RevokedCredentials []credential.ID
	// Segments holds those that no gateway has.
	Segments segment.Rounds
}

type lossHeader struct {
	Generation                               uint64
	Mark                                     RecoveryMark
	RangeCount, TraderCount, CredentialCount uint32
}

// Encode returns the command with which the generation starts.
func (l Loss) Encode() (command []byte, err error) {
	command = []byte{commandStartGeneration}
	header := lossHeader{
		l.Generation, l.Mark, uint32(len(l.UncertainRounds)), uint32(len(l.RevokedTraders)), uint32(len(l.RevokedCredentials)),
	}
	for _, part := range []any{header, l.UncertainRounds, l.RevokedTraders, l.RevokedCredentials, listLossItems(l.Segments)} {
		if command, err = binary.Append(command, binary.BigEndian, part); err != nil {
			return nil, err
		}
	}
	return command, nil
}

// cutItems returns no items and no rest if body has fewer than count items.
func cutItems[T any](body []byte, count uint32) (items []T, rest []byte) {
	var item T
	size := int(count) * binary.Size(item)
	if size > len(body) {
		return nil, nil
	}
	return decodeItems[T](body[:size]), body[size:]
}

func (m *Machine) applyStartGeneration(batch *pebble.Batch, body []byte) ([]byte, error) {
	headers, body := cutItems[lossHeader](body, 1)
	if len(headers) == 0 {
		return nil, nil
	}
	ranges, body := cutItems[roundset.Range](body, headers[0].RangeCount)
	traders, body := cutItems[network.Identity](body, headers[0].TraderCount)
	credentials, body := cutItems[credential.ID](body, headers[0].CredentialCount)
	loss := Loss{
		Generation: headers[0].Generation, Mark: headers[0].Mark, RevokedTraders: traders, RevokedCredentials: credentials,
		UncertainRounds: roundset.CollectRanges(ranges), Segments: collectLossItems(decodeItems[lossItem](body)),
	}
	return nil, m.applyLoss(batch, loss, 0)
}

func (m *Machine) applyMarkIncomplete(batch *pebble.Batch, body []byte) ([]byte, error) {
	marks, body := cutItems[RecoveryMark](body, 1)
	items := decodeItems[lossItem](body)
	if len(items) == 0 {
		return nil, nil
	}
	uncertain := items[0].Rounds
	loss := Loss{Mark: marks[0], UncertainRounds: roundset.New(uncertain.First, uncertain.Last), Segments: collectLossItems(items[1:])}
	return nil, m.applyLoss(batch, loss, uncertain.Last)
}

// applyLoss needs lastRound only for a loss of format 2; see segment.Store.StartFork.
func (m *Machine) applyLoss(batch *pebble.Batch, loss Loss, lastRound network.Round) error {
	err := errors.Join(m.applyRecoveryMark(batch, loss.Mark), m.startFork(batch, loss.Generation, lastRound))
	for _, trader := range loss.RevokedTraders {
		err = errors.Join(err, m.applyRevoke(batch, trader))
	}
	for _, id := range loss.RevokedCredentials {
		err = errors.Join(err, m.applyRevokeCredential(batch, id))
	}
	return errors.Join(err, m.recordLoss(batch, loss.UncertainRounds, loss.Segments))
}

// ReadTraderRevisions returns the revision of each trader's last change, also of those that are revoked.
func ReadTraderRevisions(state pebble.Reader) (map[network.Identity]uint64, error) {
	revisions := map[network.Identity]uint64{}
	err := statekv.ScanRange(state, []byte{prefixRevision, 0}, []byte{prefixRevision + 1}, func(key, value []byte) (bool, error) {
		revisions[network.Identity(key[1:])] = binary.BigEndian.Uint64(value)
		return true, nil
	})
	return revisions, err
}

// ListRevokedTraders returns the revision of each revoked trader's revocation.
func (l *Log) ListRevokedTraders() (revisions map[network.Identity]uint64, err error) {
	err = l.group.View(func(state pebble.Reader) error {
		if revisions, err = ReadTraderRevisions(state); err != nil {
			return err
		}
		return scanTraders(state, nil, func(trader Trader) bool {
			delete(revisions, trader.Identity)
			return true
		})
	})
	return revisions, err
}

// ListRoundsAtRisk returns the open rounds that have bids, and the rounds that have already lost some.
// Both include the sets of auctions.
func (l *Log) ListRoundsAtRisk() (roundset.Set, error) {
	var rounds []network.Round
	err := l.viewWithProgress(func(state pebble.Reader, progress *Progress) (err error) {
		for _, prefix := range []byte{prefixBidsExtent, migrate.PrefixRound} {
			first := statekv.MakeRoundKey(prefix, progress.ClosedThrough+1)
			err = errors.Join(err, statekv.ScanRange(state, first, []byte{prefix + 1}, func(key, _ []byte) (bool, error) {
				if round := statekv.DecodeRound(key[1:]); !progress.IsClosed(round) {
					rounds = append(rounds, round)
				}
				return true, nil
			}))
		}
		return err
	})
	return roundset.CollectRounds(rounds).Union(l.GetIncompleteRounds()), err
}
