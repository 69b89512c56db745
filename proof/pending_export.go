package proof

import (
	"cmp"
	"encoding/json"
	"io"

	"github.com/tuvalo-exchange/tuvalo/network"
)

// CompleteExport copies pending, an output of ExportRound whose proof has no attestations, and adds fetched, the round's proof.
// It verifies the result for the market that chain selects, but opens no bid.
func CompleteExport(chain *network.Chain, output io.Writer, pending io.Reader, fetched Proof) error {
	header, lines, err := readExportHeader(pending)
	if err != nil {
		return err
	}
	// The gateways may have been recovered since, so the mark stays that of the saved bids.
	anchor := cmp.Or(header.Proof.Anchor, fetched.Anchor, fetched.LostAnchor)
	header.Proof = fetched
	header.Proof.Anchor, header.Proof.IncompleteRoot, header.Proof.LostAnchor = anchor, nil, nil
	if anchor != nil && header.Root.MayBeIncomplete && !anchor.HasRoot(header.Root) {
		header.Proof.Anchor, header.LostAnchor = nil, anchor
	}
	audit, _, err := header.verify(chain.Rewind())
	if err != nil {
		return err
	}
	encoded, err := json.Marshal(exportHeader{header})
	if err == nil {
		_, err = output.Write(encoded) // lines starts with the newline.
	}
	if err != nil {
		return err
	}
	return audit.checkSealedBids(io.TeeReader(lines, output))
}
