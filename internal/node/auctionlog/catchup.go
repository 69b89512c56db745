package auctionlog

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// A registry node may have lost an acknowledged record with its process or its disk, or have been no holder under an earlier roster.
// So it answers WaitCurrent only once it has caught up for its latest roster, from either of two sources:
//
//   - A threshold of the keypers, which shares one with the voters of each final record.
//   - Registry nodes that have caught up, and that share one with every majority of each roster since then. It may be one of them.
//     They know the latest roster, so they count as holders under no earlier one any more.
//
// The second keeps bids going through rolling restarts and roster changes while fewer keypers are up.
// With the keyper minimum lifted it answers from its own copy, which makes it no source for another node.

// HolderTimeout bounds the time in which a node collects the holders of a record. A starting node copies its peers
// only after it, because until then they may lack a record for which its previous process counts.
const HolderTimeout = callTimeout

var errJustStarted = fmt.Errorf("the node copies no registry node for %s after its start", HolderTimeout)

// coverage is the result of a catch-up.
type coverage struct {
	rosterVersion uint64
	// isProvisional is set if the log was empty and the schedule not current, so the node may have read the wrong keypers.
	isProvisional bool
}

// holder is a registry node's side of WaitCurrent and of an acknowledgement. It is safe for concurrent use.
type holder struct {
	log       *Log
	startedAt time.Time
	// coverage is nil before the first catch-up, and failure unless the last attempt has failed.
	coverage atomic.Pointer[coverage]
	failure  atomic.Pointer[error]
}

func startHolder(log *Log) {
	h, changes := &holder{log: log, startedAt: time.Now()}, log.follower.Subscribe()
	log.host.Mesh.HandleCall(transport.KindAuctionReadIndex, h.serveReadIndex)
	log.host.Mesh.HandleCall(transport.KindAuctionCoverage, h.serveCoverage)
	log.host.Mesh.HandleCall(transport.KindAuctionSync, h.serveSync)
	log.host.OnStatus(h.fillStatus)
	log.host.Go("auction log catch-up", func(ctx context.Context) error { return h.run(ctx, changes) })
}

func (h *holder) run(ctx context.Context, changes <-chan struct{}) error {
	for ctx.Err() == nil {
		if err := h.catchUp(ctx); err != nil {
			h.failure.Store(&err)
			wakeup.Sleep(ctx, retryDelay)
			continue
		}
		if h.failure.Store(nil); h.coverage.Load().isProvisional {
			wakeup.Sleep(ctx, retryDelay)
		} else {
			wakeup.Wait(ctx, changes, announceInterval)
		}
	}
	return nil
}

// fillStatus holds back a rolling restart until the node has tried both sources. Rounds do not need it, so a longer failure is a warning.
func (h *holder) fillStatus(status *tuvalov1.NodeStatus) {
	failure := h.failure.Load()
	if h.coverage.Load() == nil && (failure == nil || errors.Is(*failure, errJustStarted)) {
		status.Problems = append(status.Problems, "the node has not read the auction log since its start")
	} else if failure != nil && h.log.GetIndex() > 0 && !h.log.follower.IsMinimumLifted() {
		status.Warnings = append(status.Warnings, "the node confirms no bid for an auction until more keypers or registry nodes are up: "+(*failure).Error())
	}
}

func (h *holder) getRosterVersion() uint64 {
	return h.log.follower.GetChain().GetLatestRoster().Version
}

// catchUp makes one attempt, unless it could not improve the coverage.
func (h *holder) catchUp(ctx context.Context) error {
	isProvisional := h.log.GetIndex() == 0 && !h.log.follower.IsAuthoritative()
	next := &coverage{h.getRosterVersion(), isProvisional}
	if previous := h.coverage.Load(); previous != nil && previous.rosterVersion == next.rosterVersion && (isProvisional || !previous.isProvisional) {
		return nil
	}
	if keyperErr := h.log.fetchFinalRecords(ctx); keyperErr != nil {
		if err := h.copyPeers(ctx, next.rosterVersion); err != nil {
			return fmt.Errorf("%w, and %w", keyperErr, err)
		}
		next.isProvisional = false
	}
	h.coverage.Store(next)
	return nil
}

// fetchFinalRecords returns nil if the copy has every record that was final before the call.
func (l *Log) fetchFinalRecords(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	for {
		signed, err := l.Survey(ctx, network.RoleKeyper)
		if signed == nil {
			return err
		}
		// It may have been final. The registry's leader finishes it in either case.
		if err := l.WaitIndex(ctx, signed.Index); err != nil || signed.SuccessorVersion == signed.CommitteeVersion {
			return err
		}
	}
}

// copyPeers returns nil if the copy has the records of enough registry nodes whose latest roster has version.
func (h *holder) copyPeers(ctx context.Context, version uint64) error {
	if time.Since(h.startedAt) < HolderTimeout {
		return errJustStarted
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	_, registries := h.log.listRegistries()
	call := transport.NewCall[peerpb.AuctionCoverage](h.log.host.Mesh, transport.KindAuctionCoverage, &peerpb.AuctionHead{})
	coveredVersions := map[network.Identity]uint64{}
	for result := range transport.CallAll(ctx, registries, func(ctx context.Context, peer network.Identity) (*peerpb.AuctionCoverage, error) {
		answer, err := call(ctx, peer)
		if err != nil {
			return nil, err
		}
		return answer, h.log.FetchThrough(ctx, peer, answer.GetIndex())
	}) {
		if result.Err != nil || result.Value.GetRosterVersion() != version {
			continue
		}
		coveredVersions[result.Peer] = result.Value.GetCoveredVersion()
		if hasEveryMajority(h.log.follower.GetChain(), version, coveredVersions) {
			return nil
		}
	}
	return fmt.Errorf("%d of the %d registry nodes have caught up, expected one in every majority", len(coveredVersions), len(registries))
}

// hasEveryMajority reports whether, for some first version, the nodes of coveredVersions that have caught up
// for it or a later one share a node with every majority of each roster from it through lastVersion.
func hasEveryMajority(chain *network.Chain, lastVersion uint64, coveredVersions map[network.Identity]uint64) bool {
	for _, firstVersion := range coveredVersions {
		isUncovered := func(member network.Member) bool {
			version, hasAnswered := coveredVersions[member.Identity]
			return !hasAnswered || version < firstVersion
		}
		for version := firstVersion; version <= lastVersion; version++ {
			roster, err := chain.GetRoster(version)
			if err != nil {
				break
			}
			covered := slices.DeleteFunc(slices.Clone(roster.Registries), isUncovered)
			if len(roster.Registries)-len(covered) >= roster.GetRegistryMajority() {
				break
			} else if version == lastVersion {
				return true
			}
		}
	}
	return false
}

// encodeHead reads the roster after the index, so that the node is no holder of a later record under a roster that serveCoverage has left.
func (h *holder) encodeHead() *peerpb.AuctionReadIndex {
	index := h.log.GetIndex()
	return &peerpb.AuctionReadIndex{Index: index, RosterVersion: h.getRosterVersion()}
}

func (h *holder) serveReadIndex(context.Context, network.Identity, []byte) ([]byte, error) {
	covered := h.coverage.Load()
	head := h.encodeHead()
	if covered != nil && covered.rosterVersion == head.GetRosterVersion() || h.log.follower.IsMinimumLifted() {
		return proto.Marshal(head)
	}
	err := fmt.Errorf("the node has not caught up with the auction log for roster version %d", head.GetRosterVersion())
	if failure := h.failure.Load(); failure != nil {
		err = fmt.Errorf("%w: %w", err, *failure)
	}
	return nil, err
}

func (h *holder) serveCoverage(context.Context, network.Identity, []byte) ([]byte, error) {
	covered := h.coverage.Load()
	if covered == nil || covered.isProvisional {
		return nil, errors.New("the node has not caught up with the auction log since its start")
	}
	// The index is read last, because it must include each record for which the node has counted under an earlier roster.
	version := h.getRosterVersion()
	return proto.Marshal(&peerpb.AuctionCoverage{Index: h.log.GetIndex(), RosterVersion: version, CoveredVersion: covered.rosterVersion})
}

func (h *holder) serveSync(ctx context.Context, from network.Identity, request []byte) ([]byte, error) {
	var head peerpb.AuctionHead
	if err := proto.Unmarshal(request, &head); err != nil {
		return nil, err
	}
	if err := h.log.FetchThrough(ctx, from, head.GetIndex()); err != nil {
		return nil, err
	}
	synced := h.encodeHead()
	if err := h.log.Sync(); err != nil {
		return nil, err
	}
	return proto.Marshal(synced)
}
