package releasedriver

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/node/auctionlog"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/auction"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/schedule"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/convert"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb/peerpbconnect"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/protolimit"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// The erasure of a removed keyper's last epoch waits only for a threshold of its committee, and only for 48 hours.
// The mesh then refuses that keyper, so it hands its remaining attestations over at the gateways' public listeners.
// It is retired once the default market has its attestation of each of its rounds and auction locks.
// A recovery or a salvage can lose those again, so it repeats the handover for as long as it runs.

const (
	// MaxHandoverCount releases make a batch, and as many attestations fit into a public request.
	MaxHandoverCount        = network.MaxBatchRounds
	handoverRetryDelay      = 200 * time.Millisecond
	handoverTimeout         = 5 * time.Second
	maxHandoverResponseSize = 4 << 20
	// The pause after a complete handover is at least minHandoverPause, and handoverPauseFactor times the duration of its successful calls.
	minHandoverPause    = 5 * time.Second
	handoverPauseFactor = 20
)

// handover is the progress of one series.
type handover struct {
	config     Config
	attester   *attester
	isComplete atomic.Bool
}

// handoverCall makes one call of HandoverService.
type handoverCall func(context.Context, peerpbconnect.HandoverServiceClient, *peerpb.HandOverAttestationsRequest) (*peerpb.HandOverAttestationsResponse, error)

// RegisterHandover makes a removed keyper hand over the attestations of r, which has the rounds, and of locks. It may be called only during setup.
func (r *Releaser) RegisterHandover(locks *Releaser, auctions *auctionlog.Log) {
	rounds := &handover{config: r.config, attester: r.writer.attester}
	locked := &lockHandover{handover: handover{config: r.config, attester: locks.writer.attester}, auctions: auctions}
	r.follower.DelayRetirement(func() error {
		if locked.isCommitteeNeeded.Load() {
			return errors.New("the auctions still need the committee of this removed keyper; keep it running")
		} else if !rounds.isComplete.Load() || !locked.isComplete.Load() {
			return errors.New("the default market has not confirmed that it has all attestations of this removed keyper; keep it running")
		}
		return nil
	})
	r.config.Go("attestation handover", func(ctx context.Context) error { return rounds.run(ctx, callForRounds) })
	r.config.Go("attestation handover for auction locks", func(ctx context.Context) error { return locked.run(ctx, locked.callGateway) })
}

func callForRounds(
	ctx context.Context, service peerpbconnect.HandoverServiceClient, request *peerpb.HandOverAttestationsRequest,
) (*peerpb.HandOverAttestationsResponse, error) {
	response, err := service.HandOverAttestations(ctx, connect.NewRequest(request))
	if err != nil {
		return nil, err
	}
	return response.Msg, nil
}

// lockHandover also keeps the auction log of a keyper that the mesh refuses, which proves the locks and lets it erase its shares.
type lockHandover struct {
	handover
	auctions          *auctionlog.Log
	isCommitteeNeeded atomic.Bool
}

func (h *lockHandover) callGateway(
	ctx context.Context, service peerpbconnect.HandoverServiceClient, request *peerpb.HandOverAttestationsRequest,
) (*peerpb.HandOverAttestationsResponse, error) {
	for {
		response, err := service.HandOverLockAttestations(ctx, connect.NewRequest(&peerpb.HandOverLockAttestationsRequest{
			Handover: request, RecordIndex: h.auctions.GetIndex(), RosterVersion: h.config.Follower.GetChain().GetLatestRoster().Version,
		}))
		if connect.CodeOf(err) == connect.CodeUnimplemented {
			// Only a leader's answer to the other call shows that it is of wire level 5, and not a follower or a proxy.
			_, err := callForRounds(ctx, service, &peerpb.HandOverAttestationsRequest{Keyper: request.GetKeyper()})
			return &peerpb.HandOverAttestationsResponse{IsComplete: true}, err
		} else if err != nil {
			return nil, err
		}
		h.isCommitteeNeeded.Store(response.Msg.GetIsCommitteeNeeded())
		index := h.auctions.GetIndex()
		records := make([]*auction.Certificate, len(response.Msg.GetRecords()))
		for offset, encoded := range response.Msg.GetRecords() {
			if records[offset], err = auction.ParseCertificate(encoded); err != nil {
				return nil, err
			}
		}
		if err := h.auctions.Append(ctx, records...); err != nil || h.auctions.GetIndex() == index {
			return response.Msg.GetHandover(), err
		}
	}
}

func (h *handover) run(ctx context.Context, call handoverCall) error {
	follower := h.config.Follower
	for !follower.IsLastEpochErased() {
		if !wakeup.Sleep(ctx, time.Second) {
			return nil
		}
	}
	client := node.NewPublicClient(follower.GetChain().ID, h.config.Dial)
	client.Timeout = handoverTimeout
	defer client.CloseIdleConnections()
	request := &peerpb.HandOverAttestationsRequest{Keyper: h.config.Self[:]}
	var callDuration time.Duration
	for gatewayIndex := 0; ; {
		gateways := follower.GetChain().GetLatestRoster().Gateways
		gateway := gateways[gatewayIndex%len(gateways)]
		service := peerpbconnect.NewHandoverServiceClient(
			client, gateway.URL, protolimit.ClientOption, connect.WithReadMaxBytes(maxHandoverResponseSize))
		start := time.Now()
		response, err := call(ctx, service, request)
		if err == nil {
			callDuration += time.Since(start)
			err = h.advanceRequest(request, response)
		}
		var pause time.Duration
		if err != nil {
			h.config.Log.Debug("attestations not handed over", "gateway", gateway.Name, "error", err)
			gatewayIndex, pause = gatewayIndex+1, handoverRetryDelay
		} else if response.GetIsComplete() {
			callDuration, pause = 0, max(minHandoverPause, handoverPauseFactor*callDuration)
		}
		if pause > 0 && !wakeup.Sleep(ctx, pause) {
			return nil
		}
	}
}

// advanceRequest makes request the answer to response, or the start of the next handover. It updates isComplete.
func (h *handover) advanceRequest(request *peerpb.HandOverAttestationsRequest, response *peerpb.HandOverAttestationsResponse) (err error) {
	if response.GetIsComplete() {
		h.isComplete.Store(true)
		request.FirstRound, request.Attestations = 0, nil
		return nil
	}
	isRepeated := response.GetNextRound() <= request.GetFirstRound() && (len(request.GetAttestations()) > 0 || len(response.GetReleases()) == 0)
	request.FirstRound, request.Attestations = response.GetNextRound(), nil
	if len(response.GetReleases()) > 0 {
		request.Attestations, err = h.attestReleases(response)
	}
	if len(request.GetAttestations()) > 0 {
		h.isComplete.Store(false)
	}
	if err == nil && isRepeated {
		err = fmt.Errorf("the gateway has not advanced beyond round %d", response.GetNextRound())
	}
	return err
}

func (h *handover) attestReleases(response *peerpb.HandOverAttestationsResponse) (attestations []*peerpb.RoundAttestation, err error) {
	var reader convert.Reader
	chain, encoded := h.config.Follower.GetChain(), response.GetReleases()
	releases := convert.Map(encoded[:min(len(encoded), MaxHandoverCount)], reader.ReadRelease)
	var entry *network.ScheduleEntry
	if h.attester.series.IsLocks {
		entry, err = h.attester.series.GetEntry(releases[0].Round)
	} else {
		entry, err = schedule.VerifyEntry(chain, response.GetEntry())
	}
	if err := errors.Join(reader.Err, err); err != nil {
		return nil, err
	}
	if err := h.attester.series.Domain.VerifyReleases(entry, releases); err != nil {
		return nil, err
	}
	index, isMember := entry.Epoch.Roster.FindMember(network.RoleKeyper, h.config.Self)
	if !isMember {
		return nil, fmt.Errorf("this keyper is not in the committee of round %d", releases[0].Round)
	}
	// The registry's clocks are out of reach. The later of two others precedes the release only if both are slow.
	heldAtMillis := max(uint64(h.config.Now().UnixMilli()), response.GetTimeMs()) + 1
	for len(releases) > 0 {
		first, last := entry.GetBatch(releases[0].Round, h.attester.series.BatchSize)
		count := int(last-first) + 1
		for offset := range count {
			if expected := first + network.Round(offset); offset >= len(releases) || releases[offset].Round != expected {
				return nil, fmt.Errorf("the gateway has omitted round %d of the batch of rounds %d to %d", expected, first, last)
			}
		}
		saved, err := h.attester.listAttestations(first, 1)
		if err != nil {
			return nil, err
		}
		if len(saved) == 0 || network.BatchWitness(saved[0].GetAttestation().GetBatch()).GetRoundCount() < count {
			times := slices.Repeat([]uint64{heldAtMillis}, count)
			attestation := network.NewReleaseBatch(releases[:count]).Attest(h.attester.key, network.KeyperIndex(index), h.attester.series.AttestationID, h.attester.period, times)
			saved = []*peerpb.RoundAttestation{{Round: uint64(first), Attestation: convert.EncodeAttestation(attestation)}}
		}
		attestations, releases = append(attestations, saved...), releases[count:]
	}
	return attestations, nil
}
