package releasedriver

import (
	"context"
	"fmt"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/protolimit"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// MaxAttestationBatch bounds the rounds of one push or request.
	MaxAttestationBatch = 256
	// pushInterval paces the batches of a backlog and the retries to a gateway that is down.
	pushInterval = 100 * time.Millisecond
	// maxUnsentRanges bounds what is remembered for one gateway, which can fetch the rest.
	maxUnsentRanges = 1024
)

// AttestationHandler receives unverified attestations of consecutive rounds from first.
type AttestationHandler = func(from network.Identity, first network.Round, attestations []network.Attestation)

type attestationState struct {
	handler AttestationHandler
	wake    chan struct{}

	mutex sync.Mutex
	// saved holds the attested rounds that the pusher has not taken over yet.
	saved roundset.Set
}

func (r *Releaser) registerAttestations() {
	if r.config.Role != network.RoleKeyper {
		r.config.Mesh.Handle(transport.KindAttestations, r.receiveAttestations)
		return
	}
	r.attestations.wake = make(chan struct{}, 1)
	r.config.Go("attestation pusher", r.runPusher)
	r.config.Mesh.HandleCall(
		transport.KindFetchAttestations,
		func(_ context.Context, from network.Identity, payload []byte) ([]byte, error) {
			first, count, err := r.admitRangeRequest(from, payload, MaxAttestationBatch)
			if err != nil {
				return nil, err
			}
			return r.encodeAttestations(first, count)
		},
	)
}

// HandleAttestations sets the receiver of the attestations that keypers push once
// they have saved them. It may be called only during setup. handler runs on a
// connection's read goroutine.
func (r *Releaser) HandleAttestations(handler AttestationHandler) { r.attestations.handler = handler }

// FetchAttestations asks keyper for its attestations of count rounds from first.
// The result is unverified and lacks the rounds that the keyper has not attested.
func (r *Releaser) FetchAttestations(
	ctx context.Context,
	keyper network.Identity,
	first network.Round,
	count int,
) (map[network.Round]network.Attestation, error) {
	result := map[network.Round]network.Attestation{}
	for offset := 0; offset < count; offset += MaxAttestationBatch {
		var response peerpb.AttestationBatch
		var reader convert.Reader
		err := r.callRange(
			ctx,
			keyper,
			transport.KindFetchAttestations,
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

func (r *Releaser) receiveAttestations(from network.Identity, payload []byte) {
	var batch peerpb.AttestationBatch
	if protolimit.Unmarshal(payload, &batch) != nil || len(batch.Attestations) > MaxAttestationBatch {
		r.metrics.malformedMessages.Inc()
		return
	}
	var reader convert.Reader
	for items := batch.Attestations; len(items) > 0; {
		first := network.Round(items[0].Round)
		var run []network.Attestation
		for ; len(items) > 0 && network.Round(items[0].Round) == first+network.Round(len(run)); items = items[1:] {
			run = append(run, reader.ReadAttestation(items[0].Attestation))
			r.reports.addArrival(network.Round(items[0].Round), from, ArrivalAttestation)
		}
		if reader.Err != nil || r.config.Chain.Genesis.CheckRound(first) != nil {
			r.metrics.malformedMessages.Inc()
			return
		}
		if r.attestations.handler != nil {
			r.attestations.handler(from, first, run)
		}
	}
}

// findOwnIndex returns the node's index in the committee of round.
func (r *Releaser) findOwnIndex(round network.Round) (index network.KeyperIndex, isMember bool, err error) {
	if r.config.Role != network.RoleKeyper {
		return 0, false, nil
	}
	entry, err := r.follower.GetEntry(round)
	if err != nil {
		return 0, false, err
	}
	position, isMember := entry.Epoch.Roster.FindMember(network.RoleKeyper, r.config.Self)
	return network.KeyperIndex(position), isMember, nil
}

// encodeAttestations reads from the round log, which returns only synced records.
func (r *Releaser) encodeAttestations(first network.Round, count int) ([]byte, error) {
	records, err := r.store.rounds.ReadRange(first, count)
	if err != nil {
		return nil, err
	}
	var batch peerpb.AttestationBatch
	for _, record := range records {
		// A round whose entry is being fetched again is left to a later request.
		round := record.Release.Round
		index, isMember, _ := r.findOwnIndex(round)
		if !isMember {
			continue
		}
		attestation := network.Attestation{Keyper: index, HeldAtMillis: record.HeldAtMillis, Signature: record.Attestation}
		if record.Attestation == (network.Signature{}) {
			heldAtMillis := r.store.findTimestamp(round)
			if heldAtMillis == 0 {
				continue
			}
			attestation = network.Attest(r.config.AttestationKey, index, r.config.Chain.ID, &record.Release, heldAtMillis)
		}
		batch.Attestations = append(
			batch.Attestations,
			&peerpb.RoundAttestation{Round: uint64(round), Attestation: convert.EncodeAttestation(attestation)},
		)
	}
	return proto.Marshal(&batch)
}

func (r *Releaser) queueAttestations(rounds roundset.Set) {
	if len(rounds) == 0 {
		return
	}
	r.attestations.mutex.Lock()
	defer r.attestations.mutex.Unlock()
	r.attestations.saved = r.attestations.saved.Union(rounds)
	wakeup.Signal(r.attestations.wake)
}

// planPushes returns the spans of unsent to send now. The oldest rounds go first, because the exchange opens a backlog
// in order. The newest round follows at once, so that a keyper that is fetching a long history holds up no live proof.
func planPushes(unsent roundset.Set) []roundset.Range {
	if len(unsent) == 0 {
		return nil
	}
	first, newest := unsent[0].First, unsent.GetHighest()
	last := unsent.Intersect(roundset.New(first, first+MaxAttestationBatch-1)).GetHighest()
	spans := []roundset.Range{{First: first, Last: last}}
	if newest > last {
		spans = append(spans, roundset.Range{First: newest, Last: newest})
	}
	return spans
}

// runPusher sends each saved attestation to each gateway once.
func (r *Releaser) runPusher(ctx context.Context) error {
	var unsent map[network.Identity]roundset.Set
	for {
		var retry <-chan time.Time
		if len(unsent) > 0 {
			retry = time.After(pushInterval)
		}
		select {
		case <-r.attestations.wake:
		case <-retry:
		case <-ctx.Done():
			return nil
		}
		r.attestations.mutex.Lock()
		saved := r.attestations.saved
		r.attestations.saved = nil
		r.attestations.mutex.Unlock()

		remaining, payloads := map[network.Identity]roundset.Set{}, map[roundset.Range][]byte{}
		for _, gateway := range r.follower.GetChain().GetLatestRoster().Gateways {
			rounds := unsent[gateway.Identity].Union(saved)
			for _, span := range planPushes(rounds) {
				if !r.config.Mesh.IsConnected(gateway.Identity) {
					break
				}
				if payloads[span] == nil {
					var err error
					if payloads[span], err = r.encodeAttestations(span.First, int(span.Count())); err != nil {
						return err
					}
				}
				if r.config.Mesh.Send(gateway.Identity, transport.KindAttestations, payloads[span]) {
					rounds = rounds.Subtract(roundset.New(span.First, span.Last))
				}
			}
			if len(rounds) > 0 {
				remaining[gateway.Identity] = rounds[max(len(rounds)-maxUnsentRanges, 0):]
			}
		}
		unsent = remaining
	}
}
