package bidlogtest

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/replication"
)

// The commands that a Raft log of format 1 can hold, and that no gateway proposes any more.
const (
	legacySubmit = 1
	legacyEnroll = 3
	legacyRevoke = 4
)

func (c *Cluster) submitLegacy(submissions []*bidlog.Submission) (verdicts []bidlog.Verdict) {
	command := []byte{legacySubmit}
	for _, submission := range submissions {
		sealed := submission.Sealed.Bytes()
		command = append(append(command, submission.Hash[:]...), submission.Point[:]...)
		command = append(binary.BigEndian.AppendUint32(command, uint32(len(sealed))), sealed...)
	}
	result, err := c.Leader.Propose(context.Background(), command)
	require.NoError(c.t, err)
	for _, verdict := range result {
		verdicts = append(verdicts, bidlog.Verdict(verdict))
	}
	return verdicts
}

func (c *Cluster) changeLegacyTrader(trader bidlog.Trader, isRevocation bool) {
	command := append([]byte{legacyRevoke}, trader.Identity[:]...)
	if !isRevocation {
		command[0] = legacyEnroll
		command = binary.BigEndian.AppendUint32(command, trader.BidsPerSecond)
	}
	_, err := c.Leader.Propose(context.Background(), command)
	require.NoError(c.t, err)
}

// checkListedWrites makes every test a test of Machine.ListWrites or ListLaterWrites. The first skippedCount
// records of batch are those of earlier commands.
func (r *Replica) checkListedWrites(batch *pebble.Batch, skippedCount uint32, command []byte, isLegacy bool) error {
	if batch.Count() == skippedCount {
		return nil
	}
	spans, lowerKeys := r.machine.ListLaterWrites(command), map[string]bool{}
	if isLegacy {
		spans = r.machine.ListWrites(command)
	}
	for _, span := range spans {
		lowerKeys[string(span.Lower)] = bytes.Compare(span.Lower, span.Upper) < 0
	}
	records := batch.Reader()
	for index := range batch.Count() {
		_, key, _, _, err := records.Next()
		if err != nil {
			return err
		}
		hasKey := func(span replication.KeySpan) bool {
			return bytes.Compare(span.Lower, key) <= 0 && bytes.Compare(key, span.Upper) < 0
		}
		if index >= skippedCount && !lowerKeys[string(key)] && !slices.ContainsFunc(spans, hasKey) {
			return fmt.Errorf("a command of kind %d wrote key %x, which its list of writes omits", command[0], key)
		}
	}
	return nil
}
