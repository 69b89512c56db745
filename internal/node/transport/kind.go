package transport

import (
	"fmt"
	"slices"

	"github.com/tuvalo-exchange/tuvalo/network"
)

// MaxMessageSize bounds the payload of every message, request and response.
const MaxMessageSize = 16 << 20

// Lane selects one of the separate connections to a peer, so that bulk
// transfers never queue ahead of live traffic.
type Lane uint8

// The lanes. Live is connected at all times, Raft between the replicas of a group, and Bulk on first use.
const (
	Live Lane = iota
	Bulk
	Raft
	laneCount
)

// Kind identifies the format and the handler of a message or call.
type Kind uint8

type kindSpec struct {
	name    string
	lane    Lane
	senders []network.Role
	// maxSize bounds a message or request.
	maxSize int
	// level is the lowest wire level that has the kind and may connect.
	level int
}

var (
	anyRole    = network.Roles
	registries = []network.Role{network.RoleRegistry}
	keypers    = []network.Role{network.RoleKeyper}
	gateways   = []network.Role{network.RoleGateway}
	replicas   = []network.Role{network.RoleRegistry, network.RoleGateway}
)

// Replication: 1 to 31.
const (
	KindRaftMessage Kind = iota + 1
	KindReplicaStatus
	KindPropose
	KindReadIndex
	KindSnapshotChunk
	KindCommand
	KindCompactAppend
	KindCommandRequest
)

// KindProposeRelayed is KindPropose for a command of any size that its proposer has sent to the followers.
const KindProposeRelayed Kind = 30

// KindProposeAuthorized is KindPropose with an authorization that the leader checks again.
const KindProposeAuthorized Kind = 31

// KindProposeOrdered is KindPropose or KindProposeRelayed after a header that gives its position among the sender's proposals.
const KindProposeOrdered Kind = 131

// The repair of a replica, and the backfill of a gateway's history.
const (
	KindPinState Kind = 14 + iota
	KindFetchRange
	KindFetchEntries
	KindFetchInventory
	KindFetchHistory
)

// KindFetchExpiry asks a gateway for its last expired round.
const KindFetchExpiry Kind = 24

// KindFetchValues asks a replica for single keys of its state.
const KindFetchValues Kind = 25

// KindApplyCommitted makes a replica without a leader apply the entries that the sender knows to be committed.
const KindApplyCommitted Kind = 29

// Triggers, the schedule and the DKG board: 32 to 63.
const (
	KindTicks Kind = 32 + iota
	KindProbe
	KindProbeAnswer
	KindClockSample
	KindScheduleHead
	KindScheduleFetch
	KindBoardHead
	KindBoardFetch
	KindBoardPost
	KindClockRequest
	_
	KindCountersignature
)

// The registry's records of the gateways' generations.
const (
	KindGeneration Kind = 44 + iota
	KindPullGenerations
	KindGenerationClaim
	KindRevocations
	_
	KindFetchGenerationCopy
)

// KindRegister writes or reads a register at a keyper.
const KindRegister Kind = 110

// KindRelayPosition asks a registry node to write a gateway's signed record to the keypers.
const KindRelayPosition Kind = 132

// KindConfirmationNotice tells the other gateways of a market which entry the witnesses have confirmed.
const KindConfirmationNotice Kind = 130

// KindFetchCountersignatures asks a registry node for the countersignatures and its denials of closed rounds.
const KindFetchCountersignatures Kind = 50

// A registry node's copy of its countersignature for another, and the acknowledgement of that copy.
const (
	KindCountersignatureCopy Kind = 52 + iota
	KindCountersignatureSynced
)

// KindAnchorSynced tells a gateway the bid set of an anchor that a registry node has synced.
const KindAnchorSynced Kind = 56

// What decides that a round has no anchor.
const (
	// KindDenial gives a gateway a registry node's denial of a round.
	KindDenial Kind = 112 + iota
	// KindInquiry asks a registry node whether an earlier process of the caller has countersigned rounds.
	KindInquiry
	// KindNeededRounds tells a registry node the rounds that the sender's market may still ask about.
	KindNeededRounds
)

// KindPositionedBidSet offers a signed bid set to a registry node, after the log position behind the set.
const KindPositionedBidSet Kind = 54

// KindConnectedKeypers asks a registry node for the keypers that are connected to it.
const KindConnectedKeypers Kind = 55

// A registry node asks a keyper for the hash, or for a page, of its copy of a DKG board.
const (
	KindBoardCopyHash Kind = 62 + iota
	KindBoardCopyFetch
)

// KindPeerBoardHash is KindBoardCopyHash from another keyper.
const KindPeerBoardHash Kind = 200

// The keypers' records of the groups' founding.
const (
	KindRegistryFounding Kind = 58 + iota
	KindGatewayFounding
)

// Releases and range sync: 64 to 95.
const (
	KindRelease Kind = 64 + iota
	KindFetchReleases
	KindAttestations
	KindFetchAttestations
	KindCheckArchived
	// KindRelayReleases is KindFetchReleases from a gateway to a registry node, and from that to its peers.
	KindRelayReleases
)

// The same six for the releases of auction locks.
const (
	KindLockRelease Kind = 180 + iota
	KindFetchLockReleases
	KindLockAttestations
	KindFetchLockAttestations
	KindCheckLocksArchived
	KindRelayLockReleases
)

// KindVoterReport names the removed gateways that still vote.
const KindVoterReport Kind = 107

// KindFetchRetiredGateways asks a registry node which removed gateways are retired.
const KindFetchRetiredGateways Kind = 108

// A registry node has a peer store the schedule and a proposal, or fetches its proposals.
const (
	KindScheduleCopy Kind = 120 + iota
	KindProposalFetch
)

// KindReleasedLock asks a keyper for the lock through which it has synced every auction's release.
const KindReleasedLock Kind = 170

// The registry's leader asks a keyper to approve the erasure of a sharing, or a takeover of the auction log by a roster.
const (
	KindErasureApproval Kind = 171 + iota
	KindTakeoverApproval
)

// KindFindBids looks bid IDs up at another gateway.
const KindFindBids Kind = 106

// The auction log.
const (
	KindAuctionHead Kind = 160 + iota
	KindAuctionFetch
	// KindAuctionSync has a registry node fetch and sync the sender's final records.
	KindAuctionSync
	KindAuctionSignerStatus
	KindAuctionProbe
	// KindAuctionSign asks a registry node for its decision on a record, or a keyper for its vote.
	KindAuctionSign
	KindAuctionCommand
	KindAuctionKeyRequest
	// KindAuctionReadIndex asks a registry node for an index that covers the acknowledgements it took part in.
	KindAuctionReadIndex
	// KindAuctionUnfinished asks a registry node which commands may still become final.
	KindAuctionUnfinished
)

// KindKeyperRelay has a registry node pass a call of the auction log to a keyper that the sender does not reach.
const KindKeyperRelay Kind = 175

// KindAuctionCoverage asks a registry node for which roster it has caught up with the auction log.
const KindAuctionCoverage Kind = 176

// kindSpecs lists every kind.
var kindSpecs = [256]kindSpec{
	// Replication.
	KindRaftMessage:    {"raft message", Raft, replicas, MaxMessageSize, 5},
	KindReplicaStatus:  {"replica status", Raft, replicas, 64 << 10, 5},
	KindPropose:        {"propose", Raft, replicas, MaxMessageSize, 5},
	KindProposeRelayed: {"propose relayed", Raft, replicas, MaxMessageSize, 5},
	KindCommand:        {"command", Raft, replicas, MaxMessageSize, 5},
	KindCompactAppend:  {"compact append", Raft, replicas, MaxMessageSize, 5},
	KindCommandRequest: {"command request", Raft, replicas, 8, 5},
	KindReadIndex:      {"read index", Raft, replicas, 0, 5},
	KindSnapshotChunk:  {"snapshot chunk", Bulk, replicas, MaxMessageSize, 5},

	KindProposeAuthorized: {"propose authorized", Raft, gateways, MaxMessageSize, 5},
	KindProposeOrdered:    {"propose ordered", Raft, gateways, MaxMessageSize, 5},

	// The repair of a replica.
	KindPinState:     {"pin state", Bulk, replicas, 64, 5},
	KindFetchRange:   {"fetch range", Bulk, replicas, MaxMessageSize, 5},
	KindFetchValues:  {"fetch values", Bulk, replicas, MaxMessageSize, 5},
	KindFetchEntries: {"fetch entries", Bulk, replicas, MaxMessageSize, 5},

	// The backfill of a gateway's history.
	KindFetchInventory: {"fetch inventory", Bulk, gateways, MaxMessageSize, 5},
	KindFetchHistory:   {"fetch history", Bulk, gateways, MaxMessageSize, 5},
	KindFetchExpiry:    {"fetch expiry", Bulk, gateways, 0, 5},
	KindApplyCommitted: {"apply committed", Bulk, gateways, MaxMessageSize, 5},

	// Triggers, the schedule and the DKG board.
	KindTicks:         {"ticks", Live, anyRole, 2 << 10, 5},
	KindProbe:         {"probe", Live, anyRole, 64, 5},
	KindProbeAnswer:   {"probe answer", Live, registries, 64, 5},
	KindClockSample:   {"clock sample", Live, registries, 0, 5},
	KindScheduleHead:  {"schedule head", Live, anyRole, 256, 5},
	KindScheduleFetch: {"schedule fetch", Bulk, anyRole, 256, 5},
	KindScheduleCopy:  {"schedule copy", Bulk, registries, 4 << 20, 5},
	KindProposalFetch: {"proposal fetch", Bulk, registries, 4 << 20, 5},
	KindBoardHead:     {"board head", Live, registries, 256 << 10, 5},
	KindBoardFetch:    {"board fetch", Bulk, keypers, 64, 5},
	KindBoardPost:     {"board post", Bulk, keypers, 1 << 20, 5},

	KindConnectedKeypers: {"connected keypers", Live, registries, 0, 5},
	KindReleasedLock:     {"released lock", Bulk, registries, 0, 5},
	KindErasureApproval:  {"erasure approval", Bulk, registries, 8, 6},
	KindTakeoverApproval: {"takeover approval", Bulk, registries, 8, 6},
	KindBoardCopyHash:    {"board copy hash", Bulk, registries, 64, 5},
	KindBoardCopyFetch:   {"board copy fetch", Bulk, registries, 64, 5},
	KindPeerBoardHash:    {"peer board hash", Bulk, keypers, 64, 6},

	// Opening times, cutoffs and anchors.
	KindClockRequest:     {"clock request", Live, anyRole, 0, 5},
	KindCountersignature: {"countersignature", Live, registries, 512, 5},
	KindPositionedBidSet: {"positioned bid set", Live, gateways, 1 << 10, 5},

	// The restoration of lost anchors.
	KindFetchCountersignatures: {"fetch countersignatures", Bulk, gateways, 16 << 10, 5},
	KindCountersignatureCopy:   {"countersignature copy", Live, registries, 512, 5},
	KindCountersignatureSynced: {"countersignature synced", Live, registries, 512, 5},
	KindAnchorSynced:           {"anchor synced", Live, registries, 512, 5},

	KindRegister: {"register", Live, anyRole, 4 << 20, 5},

	// The auction log.
	KindAuctionHead:         {"auction head", Live, anyRole, 16, 5},
	KindAuctionFetch:        {"auction fetch", Bulk, anyRole, 16, 5},
	KindAuctionSync:         {"auction sync", Live, registries, 16, 5},
	KindAuctionSignerStatus: {"auction signer status", Live, []network.Role{network.RoleRegistry, network.RoleKeyper}, 0, 5},
	KindAuctionProbe:        {"auction probe", Live, registries, 8 << 10, 5},
	KindAuctionSign:         {"auction sign", Bulk, registries, 512 << 10, 5},
	KindAuctionCommand:      {"auction command", Bulk, replicas, 2 << 10, 5},
	KindAuctionKeyRequest:   {"auction key request", Bulk, replicas, 0, 5},
	KindAuctionReadIndex:    {"auction read index", Live, replicas, 0, 5},
	KindAuctionUnfinished:   {"auction unfinished", Live, replicas, 0, 6},
	KindAuctionCoverage:     {"auction coverage", Live, registries, 0, 6},
	KindKeyperRelay:         {"keyper relay", Bulk, registries, 4 << 20, 6},

	// Denials.
	KindDenial:       {"denial", Live, registries, 128, 5},
	KindInquiry:      {"inquiry", Bulk, registries, 4 << 10, 5},
	KindNeededRounds: {"needed rounds", Bulk, gateways, 4 << 10, 5},

	// The gateways' generations.
	KindGeneration:          {"generation", Live, gateways, 96 << 10, 5},
	KindGenerationClaim:     {"generation claim", Bulk, gateways, 8 << 20, 5},
	KindRevocations:         {"revocations", Bulk, gateways, 8 << 20, 5},
	KindPullGenerations:     {"pull generations", Bulk, registries, 8 << 20, 5},
	KindFetchGenerationCopy: {"fetch generation copy", Live, registries, 1 << 20, 5},
	KindRelayPosition:       {"relay position", Live, gateways, 16 << 10, 6},
	KindConfirmationNotice:  {"confirmation notice", Live, gateways, 8 << 10, 5},

	// The groups' founding.
	KindRegistryFounding: {"registry founding", Live, registries, 8, 5},
	KindGatewayFounding:  {"gateway founding", Live, gateways, 8, 5},

	// Releases and range sync.
	KindRelease:           {"release", Live, []network.Role{network.RoleKeyper, network.RoleGateway}, 256 << 10, 5},
	KindFetchReleases:     {"fetch releases", Bulk, []network.Role{network.RoleKeyper, network.RoleGateway}, 64, 5},
	KindAttestations:      {"attestations", Bulk, keypers, 64 << 10, 5},
	KindFetchAttestations: {"fetch attestations", Bulk, gateways, 64, 5},
	KindCheckArchived:     {"check archived", Bulk, keypers, 64, 5},
	KindRelayReleases:     {"relay releases", Bulk, replicas, 64, 5},

	KindLockRelease:           {"lock release", Live, []network.Role{network.RoleKeyper, network.RoleGateway}, 256 << 10, 5},
	KindFetchLockReleases:     {"fetch lock releases", Bulk, []network.Role{network.RoleKeyper, network.RoleGateway}, 64, 5},
	KindLockAttestations:      {"lock attestations", Bulk, keypers, 64 << 10, 5},
	KindFetchLockAttestations: {"fetch lock attestations", Bulk, gateways, 64, 5},
	KindCheckLocksArchived:    {"check locks archived", Bulk, keypers, 64, 5},
	KindRelayLockReleases:     {"relay lock releases", Bulk, replicas, 64, 5},

	KindVoterReport:          {"voter report", Live, gateways, 16 << 10, 5},
	KindFetchRetiredGateways: {"fetch retired gateways", Bulk, gateways, 8, 5},

	// An acknowledgement waits for a lookup, which therefore must not queue behind the backfill.
	KindFindBids: {"find bids", Raft, gateways, 4 << 20, 5},
}

func (k Kind) String() string {
	if name := kindSpecs[k].name; name != "" {
		return name
	}
	return fmt.Sprintf("kind %d", uint8(k))
}

// minResponseLimit bounds the response of a kind whose requests are smaller, unless responseLimits lists it.
const minResponseLimit = 128 << 10

var responseLimits = map[Kind]int{
	KindScheduleFetch: MaxMessageSize, KindBoardFetch: 2 << 20, KindBoardCopyFetch: 2 << 20, KindFetchCountersignatures: 4 << 20,
	KindAuctionFetch: 2 << 20, KindAuctionSignerStatus: 512 << 10,
}

func checkResponseSize(kind Kind, size int) error {
	if limit := max(minResponseLimit, kindSpecs[kind].maxSize, responseLimits[kind]); size > limit {
		return fmt.Errorf("response to %s has %d bytes, limit %d", kind, size, limit)
	}
	return nil
}

// isSameGroup reports whether two roles are those of replicas of one Raft group.
func isSameGroup(sender, receiver network.Role) bool {
	return sender == receiver && slices.Contains(replicas, sender)
}

// checkOutgoing is check without the receiver's role, which the receiver enforces.
func (k Kind) checkOutgoing(sender network.Role, size int) error {
	return k.check(sender, sender, size)
}

// check refuses a message or request that sender may not send to receiver.
func (k Kind) check(sender, receiver network.Role, size int) error {
	spec := &kindSpecs[k]
	switch {
	case !slices.Contains(spec.senders, sender):
		return fmt.Errorf("a %s may not send %s", sender, k)
	case k < KindTicks && !isSameGroup(sender, receiver):
		// Raft trusts its senders, so neither group may reach the other's.
		return fmt.Errorf("a %s may not send %s to a %s", sender, k, receiver)
	case size > spec.maxSize:
		return fmt.Errorf("%s has %d bytes, limit %d", k, size, spec.maxSize)
	}
	return nil
}
