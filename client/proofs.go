package client

import (
	"context"
	"fmt"
	"io"
	"runtime"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

const (
	maxProofsPerCall = 256
	// proofHedgeDelay is added per requested proof, for its transfer and verification.
	proofHedgeDelay = 10 * time.Millisecond
)

// VerifiedProof is a proof with the signers and the opening time that it shows.
type VerifiedProof struct {
	Proof   proof.Proof
	Opening *proof.Opening
}

// GetProof waits for the proof of round and verifies it.
func (c *Client) GetProof(ctx context.Context, round network.Round) (*VerifiedProof, error) {
	proofs, entry, err := c.fetchProofs(ctx, proof.Range{First: round, Last: round}, false)
	if err == nil {
		err = c.decideProofs(ctx, entry, proofs)
	}
	if err != nil {
		return nil, err
	}
	return &proofs[0], nil
}

// ExportOptions configures ExportProofs.
type ExportOptions struct {
	// AllSigners adds the attestations that were archived after the proof was
	// complete. Unlike the proof, that list can grow between two exports.
	AllSigners bool
	// Report, if set, is called with the number of rounds written so far.
	Report func(exportedCount uint64)
	// ReportChanged, if set, is called with each round whose proof has MayHaveChanged, which the document omits.
	ReportChanged func(round network.Round)
}

// ExportProofs writes the verified proofs of rounds as one JSON document, which
// proof.VerifyFile checks offline. It waits for rounds that have not opened yet.
func (c *Client) ExportProofs(ctx context.Context, output io.Writer, rounds proof.Range, options ExportOptions) error {
	if err := c.genesis.CheckRound(rounds.Last); err != nil {
		return err
	}
	writer, err := proof.NewWriter(output, c.GetChain().ID, rounds.First, rounds.Last)
	if err != nil {
		return err
	}
	for remaining := rounds; remaining.First <= remaining.Last; {
		proofs, entry, err := c.fetchProofs(ctx, remaining, options.AllSigners)
		if err == nil {
			err = c.decideProofs(ctx, entry, proofs)
		}
		if err != nil {
			return err
		}
		for index := range proofs {
			if err := writer.Add(c.GetChain(), entry, &proofs[index].Proof); err != nil {
				return err
			}
			if exported := &proofs[index].Proof; exported.MayHaveChanged && options.ReportChanged != nil {
				options.ReportChanged(exported.Release.Round)
			}
		}
		remaining.First += network.Round(len(proofs))
		if options.Report != nil {
			options.Report(uint64(remaining.First - rounds.First))
		}
	}
	return writer.Close()
}

// fetchProofs returns a non-empty prefix of rounds that one schedule entry covers.
func (c *Client) fetchProofs(ctx context.Context, rounds proof.Range, allSigners bool) ([]VerifiedProof, *network.ScheduleEntry, error) {
	entry, err := c.waitScheduleEntry(ctx, rounds.First)
	if err != nil {
		return nil, nil, err
	}
	count := int(min(min(rounds.Last, entry.Assignment.LastRound)-rounds.First+1, maxProofsPerCall))
	request := &tuvalov1.GetProofsRequest{FirstRound: uint64(rounds.First), Count: uint32(count), IncludeLaterAttestations: allSigners, IncludeAnchorStatus: true}
	_, batchEnd := entry.GetBatch(rounds.First, c.genesis.GetBatchSize())
	plan := callPlan{listNodes: c.bulkNodes.listGateways, dueAt: c.genesis.GetTriggerTime(batchEnd), extraDelay: time.Duration(count) * proofHedgeDelay, refusalCount: network.MaxGateways}
	proofs, err := callNodes(ctx, c, plan, func(ctx context.Context, gateway *endpoint) ([]VerifiedProof, error) {
		response, err := gateway.proofs.GetProofs(ctx, connect.NewRequest(request))
		if err != nil {
			return nil, err
		}
		messages := response.Msg.GetProofs()
		if len(messages) == 0 || len(messages) > count {
			return nil, markInvalid(fmt.Errorf("%d proofs, expected 1 to %d", len(messages), count))
		}
		proofs := make([]VerifiedProof, len(messages))
		var verifiers errgroup.Group
		verifiers.SetLimit(runtime.GOMAXPROCS(0))
		for start := 0; start < len(messages); start += proof.BatchSize {
			end := min(start+proof.BatchSize, len(messages))
			verifiers.Go(func() error {
				// The root of an incomplete round may name a later roster.
				return c.verifyAnswer(ctx, gateway, func(chain *network.Chain) error {
					return verifyProofs(chain, entry, rounds.First+network.Round(start), messages[start:end], proofs[start:end])
				})
			})
		}
		return proofs, verifiers.Wait()
	})
	if err != nil && isExpired(ctx) && batchEnd > rounds.First {
		return nil, nil, fmt.Errorf("get the proof of round %d, which needs the release of round %d, the last of its batch, due at %s: %w",
			rounds.First, batchEnd, plan.dueAt.UTC().Format(time.RFC3339Nano), err)
	} else if err != nil {
		return nil, nil, fmt.Errorf("get the proof of round %d: %w", rounds.First, err)
	}
	return proofs, entry, nil
}

// verifyProofs fills results from the messages of consecutive rounds.
func verifyProofs(chain *network.Chain, entry *network.ScheduleEntry, first network.Round, messages []*tuvalov1.Proof, results []VerifiedProof) error {
	var reader convert.Reader
	proofs := make([]*proof.Proof, len(messages))
	for index, message := range messages {
		if results[index].Proof = reader.ReadProof(message); reader.Err != nil {
			return reader.Err
		}
		proofs[index] = &results[index].Proof
		if round, expected := proofs[index].Release.Round, first+network.Round(index); round != expected {
			return fmt.Errorf("proof is for round %d, expected %d", round, expected)
		}
	}
	openings, err := proof.VerifyProofs(chain, entry, proofs)
	for index, opening := range openings {
		results[index].Opening = opening
	}
	return err
}
