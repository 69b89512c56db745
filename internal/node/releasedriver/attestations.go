package releasedriver

import (
	"context"
	"fmt"

	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/protolimit"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// MaxAttestationBatch bounds the rounds of one push or request.
	MaxAttestationBatch = 256
)

// AttestationHandler receives unverified attestations of consecutive rounds from first.
type AttestationHandler = func(from network.Identity, first network.Round, attestations []network.Attestation)

// attestationReceiver is a gateway's side of the delivery of attestations.
type attestationReceiver struct {
	calls   *rangeCalls
	reports *reportLog
	handler AttestationHandler
}

// HandleAttestations sets the receiver of the attestations that keypers push once
// they have saved them. It may be called only during setup. handler runs on a
// connection's read goroutine.
func (r *attestationReceiver) HandleAttestations(handler AttestationHandler) { r.handler = handler }

// FetchAttestations asks keyper for its attestations of count rounds from first.
// The result is unverified and lacks the rounds that the keyper has not attested. It has that of a batch under its first round.
func (r *attestationReceiver) FetchAttestations(
	ctx context.Context,
	keyper network.Identity,
	first network.Round,
	count int,
) (map[network.Round]network.Attestation, error) {
	result := map[network.Round]network.Attestation{}
	for offset := 0; offset < count; offset += MaxAttestationBatch {
		var response peerpb.AttestationBatch
		var reader convert.Reader
		err := r.calls.callRange(
			ctx,
			keyper,
			r.calls.kinds.FetchAttestations,
			first+network.Round(offset),
			min(count-offset, MaxAttestationBatch),
			&response,
		)
		for _, item := range response.Attestations {
			if round := network.Round(item.Round); round >= first && round-first < network.Round(count) {
				result[round] = reader.ReadAttestation(item.Attestation)
			}
		}
		if err == nil {
			err = reader.Err
		}
		if err != nil {
			return nil, fmt.Errorf("fetch attestations from keyper %s: %w", keyper, err)
		}
	}
	return result, nil
}

func (r *attestationReceiver) receiveAttestations(from network.Identity, payload []byte) {
	var batch peerpb.AttestationBatch
	if protolimit.Unmarshal(payload, &batch) != nil || len(batch.Attestations) > MaxAttestationBatch {
		r.calls.metrics.malformedMessages.Inc()
		return
	}
	var reader convert.Reader
	for items := batch.Attestations; len(items) > 0; {
		first := network.Round(items[0].Round)
		var run []network.Attestation
		for ; len(items) > 0 && network.Round(items[0].Round) == first+network.Round(len(run)); items = items[1:] {
			attestation := reader.ReadAttestation(items[0].Attestation)
			run = append(run, attestation)
			for offset := range attestation.Batch.GetRoundCount() {
				r.reports.addArrival(network.Round(items[0].Round)+network.Round(offset), from, ArrivalAttestation)
			}
		}
		if reader.Err != nil || r.calls.genesis.CheckRound(first) != nil {
			r.calls.metrics.malformedMessages.Inc()
			return
		}
		if r.handler != nil {
			r.handler(from, first, run)
		}
	}
}
