package proof

import (
	"context"
	"fmt"
	"io"
	"runtime"

	"github.com/tuvalo-exchange/tuvalo/internal/pipeline"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// BatchSize is a number of proofs for one VerifyProofs call that makes the pairing check a small part of its cost.
const BatchSize = 16

// Range is the rounds First to Last, inclusive. The zero value is empty.
type Range struct {
	First network.Round `json:"first_round"`
	Last  network.Round `json:"last_round"`
}

// GetCount returns the number of rounds.
func (r Range) GetCount() uint64 {
	if r.First == 0 || r.Last < r.First {
		return 0
	}
	return uint64(r.Last-r.First) + 1
}

// Progress counts the rounds of a file.
type Progress struct {
	VerifiedCount uint64
	// TotalCount is what the file declares, or 0 if it does so only after its records.
	TotalCount uint64
}

// batch is consecutive proofs under one schedule entry.
type batch struct {
	chain      *network.Chain
	entry      *network.ScheduleEntry
	proofs     []*Proof
	totalCount uint64
	openings   []*Opening
}

// VerifyFile is VerifyMarketFile for the default market.
func VerifyFile(ctx context.Context, genesis *network.Genesis, input io.Reader, visit func(*Opening, Progress) error) (Range, error) {
	return VerifyMarketFile(ctx, network.NewChain(genesis), input, visit)
}

// VerifyMarketFile verifies the output of a Writer on all cores, with memory that does
// not grow with the number of rounds, and returns its range. Anchors must be of the market that chain selects.
//
// It calls visit on the calling goroutine for each verified round, in order. An
// error from visit ends the call. The file is complete only if the result has no error.
func VerifyMarketFile(ctx context.Context, chain *network.Chain, input io.Reader, visit func(*Opening, Progress) error) (Range, error) {
	return verifyProofFile(ctx, chain, input, func(_ *network.Chain, opening *Opening, progress Progress) error {
		return visit(opening, progress)
	})
}

// verifyProofFile also gives visit the rosters that the file has shown so far.
func verifyProofFile(
	ctx context.Context, chain *network.Chain, input io.Reader, visit func(*network.Chain, *Opening, Progress) error,
) (Range, error) {
	chain, err := pinMarket(chain)
	if err != nil {
		return Range{}, err
	}
	reader := newFileReader(chain, input)
	var verifiedCount uint64
	var visitErr error
	err = pipeline.Run(ctx, 2*runtime.GOMAXPROCS(0), func(_ context.Context, submit pipeline.SubmitFunc[*batch]) error {
		return readBatches(reader, func(next *batch) error { return submit(next.verifyProofs) })
	}, func(verified *batch) error {
		for index := 0; index < len(verified.openings) && visitErr == nil; index++ {
			verifiedCount++
			visitErr = visit(verified.chain, verified.openings[index], Progress{VerifiedCount: verifiedCount, TotalCount: verified.totalCount})
		}
		return visitErr
	})
	switch {
	case visitErr != nil:
		return Range{}, visitErr
	case err != nil:
		return Range{}, fmt.Errorf("proof file: %w", err)
	}
	return reader.found, nil
}

func readBatches(reader *fileReader, submit func(*batch) error) error {
	var current *batch
	reader.handleProof = func(proof *Proof) error {
		if current != nil && (current.entry != reader.entry || current.chain != reader.getProofChain() || len(current.proofs) == BatchSize) {
			if err := submit(current); err != nil {
				return err
			}
			current = nil
		}
		if current == nil {
			current = &batch{chain: reader.getProofChain(), entry: reader.entry, totalCount: reader.declared.GetCount()}
		}
		current.proofs = append(current.proofs, proof)
		return nil
	}
	if err := reader.readFile(); err != nil {
		return err
	}
	return submit(current)
}

func (b *batch) verifyProofs() (_ *batch, err error) {
	b.openings, err = VerifyProofs(b.chain, b.entry, b.proofs)
	return b, err
}
