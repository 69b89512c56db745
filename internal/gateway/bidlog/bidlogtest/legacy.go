package bidlogtest

import (
	"context"
	"encoding/binary"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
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
