package simulation

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/dkg"
	"github.com/tuvalo-exchange/tuvalo/internal/crypto/threshold"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/schedule"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// This file checks the DKG, the schedule and erasure.

// listNamedDealers returns the dealers whose shares an entry reveals. It reads the
// byte format in the comment of package dkg, and not through its code.
func listNamedDealers(kind dkg.Kind, data []byte) (dealers []int) {
	const countOffset, complaintSize, repairSize = 12, 2 + 2*96 + 2*32, 2 + 32
	itemSize := map[dkg.Kind]int{dkg.KindReview: complaintSize, dkg.KindLateComplaint: complaintSize, dkg.KindRepair: repairSize}[kind]
	for index := 0; itemSize > 0 && index < int(binary.BigEndian.Uint16(data[countOffset:])); index++ {
		dealers = append(dealers, int(binary.BigEndian.Uint16(data[countOffset+2+index*itemSize:])))
	}
	return dealers
}

// requireCheater returns the dealer at index, which must have dealt a bad share in board.
func (c *checker) requireCheater(board *dkg.Board, index int, kind dkg.Kind) epochOfNode {
	session := board.GetSession()
	dealer := epochOfNode{session.GetEpoch(), c.nodesByIdentity[session.GetRoster().Keypers[index].Identity]}
	if len(c.dealings.victims[dealer]) == 0 {
		c.fail(checkSecrecy, "a %s reveals a share from %s, which dealt honestly in epoch %d", kind, dealer.node.Member.Name, dealer.epoch)
	}
	return dealer
}

// checkPost checks a command as a keyper sends it.
func (c *checker) checkPost(n *node, command *peerpb.RegistryCommand) {
	data, _ := schedule.GetPostedEntry(command)
	c.recordTrace(n, command.GetErasureVote().GetEpoch(), data)
	if c.wasByzantine[n] {
		return
	}
	if vote := command.GetErasureVote(); vote != nil {
		if missing := c.listRoundsThrough(network.Epoch(vote.GetEpoch())).Subtract(n.disk.releases); len(missing) > 0 {
			c.fail(checkErasure, "%s votes to erase epoch %d without synced releases of rounds %v", n.Member.Name, vote.GetEpoch(), missing)
		}
		return
	}
	epoch, kind, _ := dkg.ParseHeader(data)
	stored := n.disk.secretShares[epoch].share
	// A late endorsement may follow the erasure of its epoch.
	if kind == dkg.KindEndorsement && stored == nil && epoch > n.view.erasure.Epoch {
		c.fail(checkSavedFirst, "%s endorses epoch %d without a secret share on its disk", n.Member.Name, epoch)
	}
	if stored != nil && bytes.Contains(data, stored.Bytes()) {
		c.fail(checkSecrecy, "%s posts its secret share of epoch %d", n.Member.Name, epoch)
	}
	if board, err := c.log.state.GetBoard(epoch); err == nil {
		for _, index := range listNamedDealers(kind, data) {
			c.requireCheater(board, index, kind)
		}
	}
}

// checkCommand checks a command that the log has accepted.
func (c *checker) checkCommand(command *peerpb.RegistryCommand) {
	for _, entry := range c.log.view.entries {
		if epoch := entry.Assignment.Epoch; epoch > c.log.view.erasure.Epoch && c.plan.Cryptography != ModelOnly {
			if _, err := c.log.state.GetBoard(epoch); err != nil {
				c.fail(checkErasure, "the board of epoch %d is pruned before its erasure: %v", epoch, err)
			}
		}
	}
	data, coverageProof := schedule.GetPostedEntry(command)
	if coverageProof != nil {
		c.countEvent("DKG coverage proof")
	}
	if data == nil {
		return
	}
	epoch, kind, _ := dkg.ParseHeader(data)
	c.countEvent("DKG " + kind.String())
	board, err := c.log.state.GetBoard(epoch)
	if err != nil {
		return
	}
	for _, index := range listNamedDealers(kind, data) {
		switch dealer := c.requireCheater(board, index, kind); kind {
		case dkg.KindReview:
			c.isExcluded[dealer] = true
			c.countEvent("DKG complaint")
		case dkg.KindRepair:
			c.repairCounts[dealer]++
		}
	}
	if count := len(board.GetQualifiedDealers()); kind == dkg.KindCloseComplaints && count < c.plan.Threshold {
		c.fail(checkSecrecy, "the key of epoch %d has %d dealers, which is below the threshold and could all collude", epoch, count)
	}
}

func (c *checker) recordSecretShare(n *node, epoch network.Epoch, share *threshold.SecretShare) {
	key := epochOfNode{epoch, n}
	if earlier := c.secretShares[key]; earlier != nil {
		c.countEvent("secret share derived again")
		if !bytes.Equal(earlier.Bytes(), share.Bytes()) {
			c.fail(checkOneShare, "%s derived two different secret shares of epoch %d", n.Member.Name, epoch)
		}
	}
	for _, dealer := range c.keypers {
		if dealing := (epochOfNode{epoch, dealer}); c.repairCounts[dealing] > 0 && slices.Contains(c.dealings.victims[dealing], n) {
			c.countEvent("secret share repaired")
		}
	}
	c.secretShares[key] = share
}

// checkSecretShare checks a share that a keyper is about to sign with.
func (c *checker) checkSecretShare(n *node, epoch network.Epoch, share *threshold.SecretShare) {
	if c.verifiedShares[share] {
		return
	}
	c.verifiedShares[share] = true
	position := slices.IndexFunc(c.log.view.entries, func(entry *network.ScheduleEntry) bool { return entry.Assignment.Epoch == epoch })
	scheduled := c.log.view.entries[position].Epoch
	index, _ := scheduled.Roster.FindMember(network.RoleKeyper, n.Member.Identity)
	if share.ComputeVerificationKey() != scheduled.Record.VerificationKeys[index] {
		c.fail(checkOneShare, "the secret share of %s does not match its verification key in epoch %d", n.Member.Name, epoch)
	}
}

// checkScheduleEntry checks the entry that is about to be appended to the schedule.
func (c *checker) checkScheduleEntry(entry *network.ScheduleEntry) {
	if entries := c.log.view.entries; len(entries) > 0 {
		previous, next := entries[len(entries)-1].Assignment.Assignment, entry.Assignment.Assignment
		if next.FirstRound != previous.LastRound+1 || next.Epoch < previous.Epoch || (next.Epoch == previous.Epoch && next.EpochHash != previous.EpochHash) {
			c.fail(checkSchedule, "assignment %+v does not follow %+v", next, previous)
		}
		if next.Epoch == previous.Epoch {
			c.countEvent("epoch extended")
		}
	}
}

func (c *checker) checkReplica(n *node, expected uint64) {
	if actual := n.disk.replica.computeHash(); actual != expected {
		c.fail(checkSchedule, "%s has state hash %x after %d commands, expected %x", n.Member.Name, actual, n.disk.appliedCount, expected)
	}
}

// listRoundsThrough returns the rounds of epoch and of all earlier ones, which must have a successor.
func (c *checker) listRoundsThrough(epoch network.Epoch) roundset.Set {
	for _, entry := range c.log.view.entries {
		if first, _ := c.log.view.getRange(); entry.Assignment.Epoch > epoch {
			return roundset.New(first, entry.Assignment.FirstRound-1)
		}
	}
	c.fail(checkErasure, "epoch %d is up for erasure, but has no scheduled successor", epoch)
	return nil
}

// checkErasable requires that a threshold of keypers, less the liars, have saved every release of epoch.
func (c *checker) checkErasable(epoch network.Epoch) {
	rounds := c.listRoundsThrough(epoch)
	holders := filterNodes(c.keypers, func(n *node) bool { return c.wasByzantine[n] || len(rounds.Subtract(c.everSynced[n])) == 0 })
	if len(holders) < c.plan.Threshold {
		c.fail(checkErasure, "epoch %d is erased, but only %d keypers lie or have saved rounds %v", epoch, len(holders), rounds)
	}
}
