package auctionlog

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"sync/atomic"

	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/proto"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/auction"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// signFunc applies one role's rule. last is the last record that the node has signed, or nil.
type signFunc func(state *auction.State, last, record *auction.Certificate) (network.Signature, error)

// signer is a keyper's or a registry node's memory of the last record that it has signed.
type signer struct {
	log  *Log
	last atomic.Pointer[auction.Certificate]

	// lock admits one request at a time, and guards the remaining fields.
	lock        *semaphore.Weighted
	hasSurveyed bool
	// synced is last, once this process has synced it.
	synced *auction.Certificate
}

func newSigner(log *Log) *signer {
	s := &signer{log: log, lock: semaphore.NewWeighted(1)}
	s.last.Store(log.store.lastSigned)
	log.host.Mesh.HandleCall(transport.KindAuctionSignerStatus, s.serveStatus)
	return s
}

// ServeVotes makes a keyper vote on records. It may be called only during setup.
func ServeVotes(log *Log, key ed25519.PrivateKey) {
	s, triggers, upgrade := newSigner(log), log.follower.Subscribe(), newUpgradeWatcher(log)
	log.host.Mesh.HandleCall(transport.KindAuctionSign, func(ctx context.Context, from network.Identity, request []byte) ([]byte, error) {
		var triggered network.Round
		waitForTrigger := func(ctx context.Context, record *auction.Certificate) error {
			for {
				latest, _ := log.follower.GetTrigger()
				if triggered = latest.GetRound(); triggered >= record.Round || !wakeup.Wait(ctx, triggers, callTimeout) {
					return nil // The Voter refuses a round that is not triggered.
				}
			}
		}
		return s.signRecord(ctx, from, request, waitForTrigger, func(state *auction.State, last, record *auction.Certificate) (network.Signature, error) {
			// signRecord syncs the record before the signature leaves it, and without the state's lock.
			voter := auction.NewVoter(key, state, last, func(*auction.Certificate) error { return nil })
			voter.LastLenientRound = upgrade.getLastLenientRound()
			return voter.Vote(log.follower.GetChain(), record, triggered)
		})
	})
}

// ServeDecisions makes a registry node sign one record per index, for a caller and a roster version that checkRequest accepts.
// The node also holds records for acknowledgements, and answers WaitCurrent. It may be called only during setup.
func ServeDecisions(log *Log, key ed25519.PrivateKey, checkRequest func(from network.Identity, rosterVersion uint64) error) {
	s := newSigner(log)
	log.host.Mesh.HandleCall(transport.KindAuctionSign, func(ctx context.Context, from network.Identity, request []byte) ([]byte, error) {
		check := func(_ context.Context, record *auction.Certificate) error {
			return checkRequest(from, record.RegistryVersion)
		}
		return s.signRecord(ctx, from, request, check, func(state *auction.State, last, record *auction.Certificate) (network.Signature, error) {
			return state.SignDecision(log.follower.GetChain(), key, last, record)
		})
	})
	startHolder(log)
}

func (s *signer) signRecord(
	ctx context.Context, from network.Identity, request []byte, prepare func(context.Context, *auction.Certificate) error, sign signFunc,
) ([]byte, error) {
	record, err := auction.ParseCertificate(request)
	if err != nil {
		return nil, err
	}
	// One registry node with a false request must not hold the lock for long.
	if err := record.VerifyProbed(s.log.follower.GetChain()); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, 2*callTimeout)
	defer cancel()
	if err := s.lock.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer s.lock.Release(1)
	if err := s.log.FetchThrough(ctx, from, record.Index-1); err != nil {
		return nil, err
	}
	if takeover := record.GetTakeover(); takeover != nil {
		_ = s.log.AdoptTakeover(takeover) // It only selects the keypers to survey. An invalid one cannot become final.
	}
	if err := s.recoverLostSignature(ctx); err != nil {
		return nil, err
	}
	if err := prepare(ctx, record); err != nil {
		return nil, err
	}
	var signature network.Signature
	if s.log.View(func(state *auction.State) { signature, err = sign(state, s.last.Load(), record) }); err != nil {
		return nil, err
	}
	// Sync before send: a node that forgot its signature could sign a conflicting record.
	if err := s.syncRecord(record); err != nil {
		return nil, fmt.Errorf("save auction record %d: %w", record.Index, err)
	}
	return signature[:], nil
}

// recoverLostSignature assumes that an earlier process has signed the record that the keypers report, since the disk may be old or new.
func (s *signer) recoverLostSignature(ctx context.Context) error {
	if s.hasSurveyed {
		return nil
	}
	reported, err := s.log.Survey(ctx, network.RoleKeyper)
	if last := s.last.Load(); reported != nil && (last == nil || last.Index < reported.Index) {
		s.last.Store(reported)
	}
	s.hasSurveyed = err == nil
	return err
}

// syncRecord takes a record that sign has accepted, which is therefore the same as any earlier one of its index.
func (s *signer) syncRecord(record *auction.Certificate) error {
	if s.synced != nil && s.synced.Index == record.Index {
		return nil
	}
	s.last.Store(record)
	if err := s.log.Sync(); err != nil {
		return err
	}
	if err := s.log.store.commitSigned(record); err != nil {
		return err
	}
	s.synced = record
	return nil
}

func (s *signer) serveStatus(ctx context.Context, _ network.Identity, _ []byte) ([]byte, error) {
	if err := s.log.WaitReplayed(ctx); err != nil {
		return nil, err
	}
	last := s.last.Load()
	status := &peerpb.AuctionSignerStatus{HeadIndex: s.log.GetIndex()}
	if last != nil && last.Index > status.GetHeadIndex() {
		status.SignedRecord = last.Encode()
	}
	return proto.Marshal(status)
}
