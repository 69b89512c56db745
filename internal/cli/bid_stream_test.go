package cli

import (
	"bytes"
	"context"
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/networktest"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

func TestUnknownOutcomeCanBeResentAndCheckedAndDecidesTheExitStatus(t *testing.T) {
	n := networktest.New(t, networktest.Options{})
	sealer, err := bid.NewSealer(bid.NewTarget(n.Chain.ID, n.GetEntry(7).Epoch, 7))
	require.NoError(t, err)
	sealed, err := sealer.Encapsulate(n.DeriveKey("trader")).Seal(bid.NewID(), make([]byte, bid.MaxPayloadSize))
	require.NoError(t, err)
	unknown := &client.UnknownOutcomeError{Bid: sealed, Cause: context.DeadlineExceeded}
	line, err := json.Marshal(newFailureOutput(2, unknown))
	require.NoError(t, err)

	require.Less(t, len(line), maxBidLineSize)
	resent, err := parseSealedFile(line)
	require.NoError(t, err)
	require.Equal(t, sealed.Bytes(), resent.Bytes())
	require.EqualExportedValues(t, sealed, resent)

	var subject proof.Finding
	require.NoError(t, proof.ReadSavedBids(bytes.NewReader(line), func(saved *proof.SavedBid) (err error) {
		subject, err = saved.Verify(n.Chain)
		return err
	}))
	require.Equal(t, []any{proof.FindingUnsigned, sealed.ComputeHash()}, []any{subject.Kind, subject.BidHash})

	var stream bidStream
	for index, outcome := range []error{errBadLine, unknown, nil, errBadLine} {
		stream.countResult(index+1, outcome)
	}
	require.ErrorIs(t, stream.getVerdict(), unknown)
}
