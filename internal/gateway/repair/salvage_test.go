package repair

import (
	"bytes"
	"context"
	"encoding/binary"
	"log/slog"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog/bidlogtest"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidtree"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/segment"
	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/faultfs"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

const (
	settledRoundCount    = 6
	roundBidCount        = 3
	settlementRecordSize = 137
)

var archiveID = segment.GetArchiveID(1)

// testGroup is gateways that have applied the same log. Its archive starts with the settlements of all rounds.
type testGroup struct {
	*bidlogtest.Cluster
	t       *testing.T
	members []*testMember
	sets    map[network.Round]proof.BidSet
}

// testMember is a service with its group and its mesh.
type testMember struct {
	unreachablePeer
	group   *testGroup
	service *Repairer
	isDown  bool
}

func (m *testMember) ListReplicas() []network.Identity {
	replicas := []network.Identity{m.service.config.Self}
	for _, other := range m.group.members {
		if other != m {
			replicas = append(replicas, other.service.config.Self)
		}
	}
	return replicas
}

func (m *testMember) Call(ctx context.Context, to network.Identity, kind transport.Kind, request []byte) ([]byte, error) {
	if other := m.group.members[to[0]]; !other.isDown {
		response, err := (&connectedPeer{other: other.service}).Call(ctx, to, kind, request)
		if err != nil {
			return nil, transport.RemoteError(err.Error())
		}
		return response, nil
	}
	return nil, transport.ErrConnectionLost
}

// newTestGroup has no member yet, so that a test can extend the log first.
func newTestGroup(t *testing.T, payloadSize int) *testGroup {
	g := &testGroup{Cluster: bidlogtest.NewCluster(t), t: t, sets: map[network.Round]proof.BidSet{}}
	trader := g.EnrollTrader("trader", 0)
	for round := network.Round(1); round <= settledRoundCount; round++ {
		var hashes []network.Hash
		for encapsulation := g.NewSealer(round).Encapsulate(trader); len(hashes) < roundBidCount; {
			submission := g.Seal(encapsulation, bid.NewID(), make([]byte, payloadSize))
			g.Submit(submission)
			hashes = append(hashes, submission.Hash)
		}
		g.sets[round] = proof.ComputeBidSet(round, hashes)
	}
	g.CloseRounds(settledRoundCount, settledRoundCount)
	_, err := bidtree.NewCache(g.Leader.Log).SettleNext(t.Context())
	require.NoError(t, err)
	return g
}

func (g *testGroup) addMembers(count int) {
	for range count {
		replica := g.AddReplica()
		replica.CatchUp()
		replica.Restart()
		g.connectMember(replica)
	}
}

func (g *testGroup) connectMember(replica *bidlogtest.Replica) {
	member := &testMember{unreachablePeer: unreachablePeer{Replica: replica}, group: g}
	member.service = New(Config{
		Self: network.Identity{byte(len(g.members))}, Store: replica.History, Mesh: member, Log: slog.New(slog.DiscardHandler),
	})
	member.service.group = member
	replica.History.SetFetcher(member.service.fetchForRead)
	g.members = append(g.members, member)
}

func (m *testMember) rewriteSegment(id segment.ID, change func(data []byte) []byte) {
	require.NoError(m.group.t, faultfs.RewriteFile(m.Directory.FS, m.Directory.Join(id.String()), change))
}

func (m *testMember) eraseRange(id segment.ID, offset, size int) {
	m.rewriteSegment(id, func(data []byte) []byte {
		clear(data[offset:][:size])
		return data
	})
}

func (m *testMember) eraseSettlements(rounds ...network.Round) {
	for _, round := range rounds {
		m.eraseRange(archiveID, int(round-1)*settlementRecordSize, settlementRecordSize)
	}
}

func (m *testMember) cutLastBid(round network.Round) {
	m.rewriteSegment(segment.GetBidsID(round), func(data []byte) []byte { return data[:len(data)-len(data)/roundBidCount] })
}

// repairArchive finds the damage, and then does what the backfill does.
func (m *testMember) repairArchive() error {
	_, _ = m.ReadAnchors(1, 1) // The store records what it cannot read.
	return m.service.repairOrSalvage(m.group.t.Context(), archiveID, m.service.newFetch(archiveID))
}

// requireBidSets demands the right bid set and bids of every round, and no answer for missingRounds.
func (m *testMember) requireBidSets(missingRounds ...network.Round) {
	t := m.group.t
	t.Helper()
	for round, expected := range m.group.sets {
		actual, err := m.History.ReadBidSet(t.Context(), round)
		if slices.Contains(missingRounds, round) {
			require.ErrorIs(t, err, segment.ErrIncomplete, "round %d", round)
			continue
		}
		require.NoError(t, err, "round %d", round)
		require.Equal(t, expected, actual)
		hashes, err := m.ReadBidHashes(round, 0)
		require.NoError(t, err, "round %d", round)
		require.Equal(t, expected, proof.ComputeBidSet(round, hashes))
	}
}

func (g *testGroup) attestRound(round network.Round) {
	attestation := bidlog.RoundAttestation{Round: round, Attestation: network.Attestation{HeldAtMillis: uint64(round)}}
	require.NoError(g.t, g.Leader.AddAttestations(g.t.Context(), []bidlog.RoundAttestation{attestation}))
}

func (g *testGroup) anchorRound(round network.Round) {
	anchor := proof.Anchor{BidSet: g.sets[round], Signatures: make([]network.Vote, 4)}
	require.NoError(g.t, g.Leader.StoreAnchors(g.t.Context(), []proof.Anchor{anchor}))
}

func TestSalvageMeasuresEachRoundOfGapsWithoutASettlementBetweenThem(t *testing.T) {
	g := newTestGroup(t, 0)
	g.attestRound(1)
	nextOffset := int(g.Leader.History.GetExtent(archiveID).Size)
	const nextRound = settledRoundCount + 1
	submission := g.SealMany(g.NewSealer(nextRound).Encapsulate(g.DeriveKey("trader")), 1)[0]
	g.Submit(submission)
	g.CloseRounds(nextRound, nextRound)
	g.sets[nextRound] = proof.ComputeBidSet(nextRound, []network.Hash{submission.Hash})
	require.NoError(t, g.Leader.SettleRounds(t.Context(), []proof.BidSet{g.sets[nextRound]}))
	g.addMembers(1)

	g.members[0].eraseSettlements(settledRoundCount)
	g.members[0].eraseRange(archiveID, nextOffset, settlementRecordSize)
	require.NoError(t, g.members[0].repairArchive())
	g.members[0].requireBidSets()
}

func TestSalvageMeasuresARoundFromEveryCopy(t *testing.T) {
	for name, damageCopies := range map[string]func(members []*testMember){
		"damaged": func(members []*testMember) { members[0].eraseRange(segment.GetBidsID(2), 100, 10) },
		"cut":     func(members []*testMember) { members[0].cutLastBid(2) },
		"deleted": func(members []*testMember) {
			require.NoError(t, members[0].Directory.RemoveFile(segment.GetBidsID(2).String()))
		},
		"all damaged in different records": func(members []*testMember) {
			for index, member := range members {
				member.eraseRange(segment.GetBidsID(2), 100+index*550, 10)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			g := newTestGroup(t, 0)
			g.addMembers(3)
			for _, member := range g.members {
				member.eraseSettlements(2)
			}
			damageCopies(g.members)
			for _, member := range g.members {
				require.NoError(t, member.repairArchive())
				member.requireBidSets()
			}
		})
	}
}

func TestSalvageTakesNoCutFileForAWholeRound(t *testing.T) {
	for name, isAnchored := range map[string]bool{"anchor": true, "ID index": false} {
		t.Run(name, func(t *testing.T) {
			g := newTestGroup(t, 0)
			if isAnchored {
				g.anchorRound(2)
			}
			replica := g.AddReplica()
			replica.CatchUp()
			if replica.Restart(); isAnchored {
				require.NoError(t, replica.Directory.RemoveFile("history/ids/manifest"))
				replica.Restart()
			}
			g.connectMember(replica)
			g.members[0].eraseSettlements(2)
			g.members[0].cutLastBid(2)
			require.NoError(t, g.members[0].repairArchive())
			g.members[0].requireBidSets(2)
		})
	}
}

func TestSalvageKeepsRecordsThatAPeerHasBehindALostOne(t *testing.T) {
	g := newTestGroup(t, 0)
	g.attestRound(1)
	g.attestRound(2)
	g.addMembers(2)
	const firstOffset = settledRoundCount * settlementRecordSize
	recordSize := (int(g.Leader.History.GetExtent(archiveID).Size) - firstOffset) / 2
	g.members[0].eraseRange(archiveID, firstOffset, 2*recordSize)
	g.members[1].eraseRange(archiveID, firstOffset, recordSize)
	require.NoError(t, g.members[0].repairArchive())
	attestations, err := g.members[0].ReadAttestations(2, 1)
	require.NoError(t, err)
	require.Len(t, attestations[0], 1)
}

func TestSalvageIsUndoneWhenAGatewayReturnsWithTheRecords(t *testing.T) {
	g := newTestGroup(t, 0)
	g.addMembers(2)
	survivor := g.members[0]
	survivor.eraseSettlements(2)
	survivor.cutLastBid(2)
	g.members[1].isDown = true
	require.ErrorContains(t, survivor.repairArchive(), "may have an intact copy")
	lost, err := survivor.service.FindLost(t.Context(), true)
	require.NoError(t, err)
	require.True(t, lost.Bids.Contains(2))

	g.members[1].isDown = false
	survivor.service.repeatSalvages(t.Context())
	survivor.requireBidSets()
}

func TestBlocksOfOneBidAreCombined(t *testing.T) {
	for _, memberCount := range []int{2, 5} {
		g := newTestGroup(t, bid.MaxPayloadSize)
		g.addMembers(memberCount)
		for blockIndex := range 5 {
			g.members[blockIndex%memberCount].eraseRange(segment.GetBidsID(2), blockIndex*datadir.BlockSize, 40)
		}
		for _, member := range g.members {
			member.requireBidSets()
		}
	}
}

func TestRepairKeepsItsRecordsUntilAPeersCopyMatchesTheHash(t *testing.T) {
	g, otherHistory, id := newTestGroup(t, 0), newTestGroup(t, 0), segment.GetBidsID(2)
	otherHistory.addMembers(1)
	g.addMembers(1)
	g.connectMember(otherHistory.members[0].Replica)
	g.addMembers(1)
	damaged, complementary := g.members[0], g.members[2]
	damaged.eraseRange(id, 100, 10)
	complementary.cutLastBid(2)
	readLastBid := func() (record []byte) {
		damaged.rewriteSegment(id, func(data []byte) []byte {
			record = bytes.Clone(data[2*(8+binary.BigEndian.Uint32(data[4:])):])
			return data
		})
		return record
	}
	expected := readLastBid()

	complementary.isDown = true
	_, err := damaged.ReadBidHashes(2, 0)
	require.ErrorIs(t, err, segment.ErrIncomplete)
	require.Equal(t, expected, readLastBid())
	complementary.isDown = false
	damaged.requireBidSets()
}

func TestSalvageKeepsTheRoundsThatTheirAnchorsShowToBeEmpty(t *testing.T) {
	const earlierRound, laterRound, unanchoredRound = settledRoundCount + 1, settledRoundCount + 2, settledRoundCount + 3
	g := newTestGroup(t, 0)
	g.CloseRounds(unanchoredRound, unanchoredRound)
	for round := network.Round(earlierRound); round <= unanchoredRound; round++ {
		g.sets[round] = proof.ComputeBidSet(round, nil)
	}
	require.NoError(t, g.Leader.SettleRounds(t.Context(), []proof.BidSet{g.sets[unanchoredRound]}))
	g.anchorRound(earlierRound)
	lostOffset := int(g.Leader.History.GetExtent(archiveID).Size)
	g.attestRound(1)
	g.attestRound(2)
	lostEnd := int(g.Leader.History.GetExtent(archiveID).Size)
	g.anchorRound(laterRound)
	g.addMembers(1)
	member := g.members[0]
	member.eraseRange(archiveID, lostOffset, lostEnd-lostOffset)
	require.NoError(t, member.repairArchive())
	member.requireBidSets()
	require.Empty(t, member.History.GetMissing().Bids)
}

// Only the second gateway has an ID index, and the first salvages before it.
func TestSalvageTakesARoundForEmptyOnlyIfAnIDIndexCoversIt(t *testing.T) {
	const emptyRound = settledRoundCount + 1
	g := newTestGroup(t, 0)
	g.CloseRounds(emptyRound, emptyRound)
	g.sets[emptyRound] = proof.ComputeBidSet(emptyRound, nil)
	require.NoError(t, g.Leader.SettleRounds(t.Context(), []proof.BidSet{g.sets[emptyRound]}))
	g.attestRound(1)
	g.attestRound(2)
	wiped := g.AddReplica()
	wiped.InstallSnapshot(g.Leader)
	g.connectMember(wiped)
	g.addMembers(1)
	require.NoError(t, g.members[0].repairArchive())
	const lostOffset = settledRoundCount * settlementRecordSize
	for _, member := range g.members {
		member.eraseRange(archiveID, lostOffset, int(g.Leader.History.GetExtent(archiveID).Size)-lostOffset)
	}
	_, err := g.members[0].ReadAttestations(1, 1)
	require.ErrorIs(t, err, segment.ErrIncomplete)
	require.NoError(t, g.members[0].repairArchive())
	g.members[0].requireBidSets(emptyRound)
	require.NoError(t, g.members[1].repairArchive())
	for _, member := range slices.Backward(g.members) {
		member.service.repeatSalvages(t.Context())
		member.requireBidSets()
	}

	g.members[1].History.Expire(emptyRound)
	g.members[0].History.Expire(emptyRound)
	g.members[0].service.repeatSalvages(t.Context())
	set, err := g.members[0].History.ReadBidSet(t.Context(), emptyRound)
	require.NoError(t, err)
	require.Equal(t, g.sets[emptyRound], set)
}

func TestSalvagedRoundKeepsItsBidSetAfterItsExpiry(t *testing.T) {
	g := newTestGroup(t, 0)
	g.anchorRound(2)
	g.addMembers(1)
	member := g.members[0]
	member.eraseSettlements(2, 3)
	require.NoError(t, member.repairArchive())
	member.History.Expire(3)
	anchored, err := member.History.ReadBidSet(t.Context(), 2)
	require.NoError(t, err)
	require.Equal(t, g.sets[2], anchored)

	wiped := g.AddReplica()
	wiped.InstallSnapshot(g.Leader)
	wiped.History.Expire(3)
	g.connectMember(wiped)
	require.NoError(t, g.members[1].service.repairOrSalvage(t.Context(), archiveID, g.members[1].service.newFetch(archiveID)))
	for _, member := range g.members {
		unanchored, err := member.History.ReadBidSet(t.Context(), 3)
		require.NoError(t, err)
		require.Equal(t, g.sets[3], unanchored)
	}
}

// The first bid of round 2 has no copy, the second only at one gateway, and the third only at the other.
func TestIDsOfALostRoundAreKnownAsFarAsAnyGatewayHasItsBids(t *testing.T) {
	g, id := newTestGroup(t, 0), segment.GetBidsID(2)
	var names []segment.BidName
	require.NoError(t, g.Leader.ScanHeaders(2, 0, func(header *bidlog.Header) bool {
		names = append(names, segment.BidName{Trader: header.Trader, ID: header.ID})
		return true
	}))
	g.addMembers(2)
	for index, member := range g.members {
		member.eraseRange(id, 100, 10)
		member.eraseRange(id, 100+(index+1)*550, 10)
	}
	wiped := g.AddReplica()
	wiped.InstallSnapshot(g.Leader)
	g.connectMember(wiped)
	backfill := func() (segment.Findings, error) {
		service, failed := g.members[2].service, &failureSet{}
		for id := range wiped.History.GetMissing().All() {
			failed.add(id, service.repairOrSalvage(t.Context(), id, service.newFetch(id)))
		}
		service.lostRounds.Store(&failed.lostRounds)
		service.indexLostRounds(t.Context())
		require.NoError(t, wiped.History.GetIndex().IndexRounds(t.Context()))
		return wiped.History.GetIndex().FindSurvivingBids(t.Context(), names)
	}
	g.members[1].isDown = true
	_, err := backfill()
	require.ErrorIs(t, err, segment.ErrIncomplete)

	g.members[1].isDown = false
	findings, err := backfill()
	require.NoError(t, err)
	require.Equal(t, roundset.New(2, 2), findings.LostRounds)
	require.Equal(t, []int{1, 2}, slices.Sorted(maps.Keys(findings.Unreadable)))
	_, err = wiped.History.GetIndex().FindBids(t.Context(), names)
	require.ErrorIs(t, err, segment.ErrIncomplete, "a peer must not take the answer for a complete one")
}

func TestOnlyHolderLearnsOfItsDamageFromAPeersRequest(t *testing.T) {
	g, id := newTestGroup(t, 0), segment.GetBidsID(2)
	g.addMembers(1)
	holder, wiped := g.members[0], g.AddReplica()
	wiped.InstallSnapshot(g.Leader)
	g.connectMember(wiped)
	holder.eraseRange(id, 1000, 10)
	_, err := wiped.ReadBidHashes(2, 0)
	require.ErrorIs(t, err, segment.ErrIncomplete)
	require.True(t, holder.History.GetMissing().Contains(id))
}

func TestRecoveryFindsLatentDamageInASettledRound(t *testing.T) {
	g := newTestGroup(t, 0)
	g.addMembers(1)
	g.members[0].eraseRange(segment.GetBidsID(2), 1000, 10)
	lost, err := g.members[0].service.FindLost(t.Context(), false)
	require.NoError(t, err)
	require.Equal(t, roundset.New(2, 2), lost.Bids)
}
