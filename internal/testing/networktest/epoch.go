package networktest

import (
	"fmt"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/dkg"
	"github.com/tuvalo-exchange/tuvalo/internal/crypto/threshold"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// Epoch is the outcome of a DKG, with every keyper's secrets.
type Epoch struct {
	Verified     *network.VerifiedEpoch
	Committee    *threshold.Committee
	Keypers      []Node
	SecretShares []*threshold.SecretShare
	Board        *dkg.Board

	owner *Network
}

// GetEpoch runs the DKG of epoch under the latest roster, once. That takes about
// 3 CPU-seconds for 64 keypers and 2 CPU-minutes for 256.
func (n *Network) GetEpoch(epoch network.Epoch) *Epoch {
	n.t.Helper()
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.epochs[epoch] == nil {
		result, err := n.runDKG(epoch)
		require.NoError(n.t, err)
		n.epochs[epoch] = result
	}
	return n.epochs[epoch]
}

func (n *Network) runDKG(epoch network.Epoch) (result *Epoch, err error) {
	board := dkg.NewBoard(dkg.NewSession(n.Chain.ID, epoch, n.Chain.GetLatestRoster()))
	result = &Epoch{Keypers: n.Keypers, SecretShares: make([]*threshold.SecretShare, len(n.Keypers)), Board: board, owner: n}
	participants := make([]*dkg.Participant, len(n.Keypers))
	for i, node := range n.Keypers {
		random := n.NewRandom(fmt.Sprintf("dealing %d of %s", epoch, node.Member.Name))
		if participants[i], err = dkg.NewParticipant(board, node.Key, node.DecryptionSeed, random); err != nil {
			return nil, err
		}
	}
	for board.GetPhase() != dkg.PhaseActive {
		if err := result.runPhase(participants); err != nil {
			return nil, err
		}
	}
	endorsed, _ := board.GetEndorsedEpoch()
	if result.Verified, err = n.Chain.VerifyEpoch(endorsed); err != nil {
		return nil, err
	}
	result.Committee, err = threshold.NewCommittee(result.Verified)
	return result, err
}

// runPhase posts every participant's answer and closes the phase.
func (e *Epoch) runPhase(participants []*dkg.Participant) error {
	var group errgroup.Group
	entries := make([]*dkg.Entry, len(participants))
	for i, participant := range participants {
		group.Go(func() error {
			step, err := participant.ComputeStep()
			if err == nil {
				e.SecretShares[i] = step.SecretShare
				entries[i], err = e.Board.GetSession().Verify(step.Entry)
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for _, entry := range entries {
		if err := e.Board.Apply(entry); err != nil {
			return err
		}
	}
	return e.Board.Apply(e.Board.GetClosingEntry())
}

// Sign returns the epoch's threshold signature on message.
func (e *Epoch) Sign(message *threshold.Message) threshold.Signature {
	e.owner.t.Helper()
	var indexes []network.KeyperIndex
	var shares []threshold.Share
	for i, secret := range e.SecretShares[:e.Verified.Roster.Threshold] {
		indexes, shares = append(indexes, network.KeyperIndex(i)), append(shares, secret.Sign(message))
	}
	signature, err := e.Committee.Combine(indexes, shares)
	require.NoError(e.owner.t, err)
	return signature
}

// ComputeRelease returns the release of round under this epoch.
func (e *Epoch) ComputeRelease(round network.Round) network.Release {
	e.owner.t.Helper()
	release := network.Release{Round: round, Epoch: e.Verified.Record.Epoch, Key: e.Sign(threshold.HashRound(round)).Bytes()}
	release.Signature = e.Sign(threshold.HashRelease(e.owner.Chain.ComputeReleaseDigest(release.Epoch, round, release.Key))).Bytes()
	return release
}

// Attest returns the attestations of the first count keypers. Keyper i held the
// release 10 + i milliseconds after the trigger time.
func (e *Epoch) Attest(release network.Release, count int) []network.Attestation {
	chain := e.owner.Chain
	attestations := make([]network.Attestation, count)
	for i := range attestations {
		heldAtMillis := chain.Genesis.GetTriggerTime(release.Round).UnixMilli() + 10 + int64(i)
		attestations[i] = network.Attest(e.Keypers[i].Key, network.KeyperIndex(i), chain.ID, &release, uint64(heldAtMillis))
	}
	return attestations
}

// Assign returns schedule entry index, which maps the rounds first to last to
// epoch and is signed by a majority of the latest roster's registry nodes.
func (n *Network) Assign(index uint64, first, last network.Round, epoch network.Epoch) *network.ScheduleEntry {
	n.t.Helper()
	roster, verified := n.Chain.GetLatestRoster(), n.GetEpoch(epoch).Verified
	assignment := network.Assignment{Index: index, FirstRound: first, LastRound: last, Epoch: epoch, EpochHash: verified.Hash, RosterVersion: roster.Version}
	signatures := SignVotes(n.Registries, roster.GetRegistryMajority(), assignment.ComputeDigest(n.Chain.ID))
	entry, err := n.Chain.VerifyAssignment(network.SignedAssignment{Assignment: assignment, Signatures: signatures}, verified)
	require.NoError(n.t, err)
	return entry
}

// GetEntry returns the entry for round in the regular schedule, whose entry i
// gives epoch i + 1 the next EpochRounds rounds, from round 1.
func (n *Network) GetEntry(round network.Round) *network.ScheduleEntry {
	n.t.Helper()
	length := n.Genesis.EpochRounds
	index := uint64(round-1) / length
	return n.Assign(index, network.Round(index*length+1), network.Round((index+1)*length), network.Epoch(index+1))
}

// ComputeRelease returns the release of round in the regular schedule.
func (n *Network) ComputeRelease(round network.Round) network.Release {
	n.t.Helper()
	return n.GetEpoch(n.GetEntry(round).Assignment.Epoch).ComputeRelease(round)
}
