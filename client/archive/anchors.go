package archive

import (
	"context"
	"io"
	"time"

	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

const (
	// anchorDecisionTimeout outlasts a restart of a registry node, and several retransmissions.
	anchorDecisionTimeout = 15 * time.Second
	anchorPollInterval    = time.Second
)

// roundExporter is the part of a *client.Client that supplies a round's evidence.
type roundExporter interface {
	GetChain() *network.Chain
	GetProof(ctx context.Context, round network.Round) (*client.VerifiedProof, error)
	ExportRound(ctx context.Context, output io.Writer, opened *client.OpenedRound) error
}

func exportRound(ctx context.Context, connection roundExporter, opened *client.OpenedRound) (*entry, error) {
	exported := &entry{Kind: kindRound, Round: opened.Release.Round}
	return exported, exported.readOpenedSets(func(output io.Writer) error { return connection.ExportRound(ctx, output, opened) }, opened)
}

// waitForAnchorDecision gives late countersignatures the time to arrive, because a file never changes. It returns an export of opened
// that has them, or else exported. It never fails, because exported may be the only copy of its bids, and it ends early if isBlocking.
// It counts from the trigger time, so a writer is at most anchorDecisionTimeout behind, however many rounds stay undecided.
func waitForAnchorDecision(ctx context.Context, connection roundExporter, opened client.OpenedRound, exported *entry, isBlocking func() bool) *entry {
	deadline := connection.GetChain().Genesis.GetTriggerTime(exported.Round).Add(anchorDecisionTimeout)
	ctx, cancel := context.WithTimeout(ctx, min(time.Until(deadline), anchorDecisionTimeout))
	defer cancel()
	for isUndecided := opened.AnchorStatus == proof.Undecided; isUndecided && !isBlocking() && wakeup.Sleep(ctx, anchorPollInterval); {
		if fetched, err := connection.GetProof(ctx, exported.Round); err == nil && fetched.Opening.AnchorStatus != proof.Undecided {
			opened.AnchorStatus, opened.Anchor, opened.Denials = fetched.Opening.AnchorStatus, fetched.Proof.Anchor, fetched.Proof.Denials
			if decided, err := exportRound(ctx, connection, &opened); err == nil {
				return decided
			}
		}
	}
	return exported
}
