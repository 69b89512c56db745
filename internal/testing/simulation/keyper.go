package simulation

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/dkg"
	"github.com/tuvalo-exchange/tuvalo/internal/crypto/threshold"
	"github.com/tuvalo-exchange/tuvalo/internal/keyper/epochkeys"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/release"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// leadRounds is how far ahead a keyper saves its key shares.
const leadRounds = 16

// modelDerivationDelay is how long a keyper takes to derive its secret shares under ModelOnly.
const modelDerivationDelay = 500 * time.Millisecond

type storedShare struct {
	epochHash network.Hash
	share     *threshold.SecretShare
}

type boardWork struct {
	*epochkeys.BoardCopy
	// randomLabel names the stream from which the dealing is drawn.
	randomLabel string
	isBusy      bool
}

// epochKeys performs the I/O that an epochkeys.Ledger and its board copies ask for.
type epochKeys struct {
	*node
	ledger   *epochkeys.Ledger
	heads    map[*node]*peerpb.BoardHead
	boards   map[network.Epoch]*boardWork
	isVoting bool
	// readCount counts the schedule entries that the ledger has.
	readCount int
}

func startEpochKeys(n *node) *epochKeys {
	k := &epochKeys{node: n, ledger: epochkeys.NewLedger(n.view.chain.ID, n.Key), heads: map[*node]*peerpb.BoardHead{}}
	for _, epoch := range slices.Sorted(maps.Keys(n.disk.secretShares)) {
		k.ledger.AddShare(epoch, n.disk.secretShares[epoch].epochHash, n.disk.secretShares[epoch].share)
	}
	k.runEvery(epochkeys.PollInterval, k.runWorker)
	return k
}

// GetSecretShare implements release.Secrets.
func (k *epochKeys) GetSecretShare(epoch network.Epoch) (*threshold.SecretShare, bool) {
	share, found := k.ledger.GetSecretShare(epoch)
	if found {
		k.checker.checkSecretShare(k.node, epoch, share)
	}
	return share, found
}

// LoadKeyShares implements release.Secrets. The model decides which shares are saved.
func (k *epochKeys) LoadKeyShares(entries []*network.ScheduleEntry, first network.Round, hashRounds release.HashRoundsFunc) []*release.Share {
	shares := k.releaser.Model.LoadKeyShares(entries, first, make([]release.Statement, len(entries)), hashRounds != nil)
	for index := range shares {
		if shares[index] != nil {
			secret := k.checker.secretShares[epochOfNode{entries[index].Assignment.Epoch, k.node}]
			shares[index] = new(secret.Sign(threshold.HashRound(first + network.Round(index))))
		}
	}
	return shares
}

// hasSecretShare treats the stored share of epoch 0 as all of them under ModelOnly.
func (k *epochKeys) hasSecretShare(epoch network.Epoch) (found bool) {
	if k.plan.Cryptography == ModelOnly {
		_, found = k.disk.secretShares[0]
	} else {
		_, found = k.GetSecretShare(epoch)
	}
	return found
}

func (k *epochKeys) readSchedule() {
	if k.plan.Cryptography != ModelOnly {
		for ; k.readCount < len(k.view.entries); k.readCount++ {
			k.ledger.AddEntry(k.view.entries[k.readCount])
		}
	}
	k.saveKeyShares()
	k.runAfter(0, k.runWorker)
}

func (k *epochKeys) saveKeyShares() {
	var rounds []network.Round
	for round := k.getTriggeredRound() + 1; round <= k.getTriggeredRound()+leadRounds && k.getTriggeredRound() > 0; round++ {
		if entry := k.view.getEntry(round); entry != nil && !k.disk.keyShares[round] && k.hasSecretShare(entry.Assignment.Epoch) {
			rounds = append(rounds, round)
		}
	}
	if len(rounds) > 0 {
		k.runAfter(k.fsyncDelay, func() {
			for _, round := range rounds {
				k.disk.keyShares[round] = true
			}
		})
	}
}

func (k *epochKeys) receiveHead(from *node, head *peerpb.BoardHead) {
	k.heads[from] = head
	if k.plan.Cryptography == ModelOnly && !k.hasSecretShare(0) {
		k.runAfter(modelDerivationDelay, func() { k.disk.secretShares[0] = storedShare{} })
	}
	k.runWorker()
}

func (k *epochKeys) runWorker() {
	if k.plan.Cryptography == ModelOnly {
		return
	}
	for _, epoch := range k.ledger.EraseThrough(k.view.erasure.Epoch) {
		k.checker.checkErasable(epoch)
		delete(k.disk.secretShares, epoch)
	}
	k.voteForErasure()
	_, head := k.rankRegistries()
	if head == nil {
		return
	}
	var current network.Epoch
	if first, last := k.view.getRange(); last > 0 {
		current = k.view.getEntry(min(max(k.getTriggeredRound(), first), last)).Assignment.Epoch
	}
	boards := map[network.Epoch]*boardWork{}
	for _, task := range k.ledger.ListTasks(head, k.view.chain, current) {
		work := k.boards[task.Epoch]
		if work == nil {
			work = &boardWork{randomLabel: fmt.Sprint("dealing ", k.random.Uint64())}
			var err error
			work.BoardCopy, err = epochkeys.NewBoardCopy(k.view.chain.ID, task, k.Key, k.DecryptionSeed, k.fixture.NewRandom(work.randomLabel))
			k.checker.requireNoError("create a board copy", err)
			verify := work.VerifyEntry
			work.VerifyEntry = func(data []byte) (*dkg.Entry, error) { return k.dealings.verifyEntry(verify, data) }
		}
		if boards[task.Epoch] = work; !work.isBusy {
			k.runTask(task, work)
		}
	}
	k.boards = boards
}

func (k *epochKeys) voteForErasure() {
	var durableThrough network.Round
	if first, _ := k.view.getRange(); k.disk.releases.Contains(first) {
		durableThrough = k.disk.releases[0].Last
	}
	if k.byzantine != nil && k.byzantine.votesEarly {
		durableThrough = roundset.MaxRound
	}
	if k.isVoting {
		return
	}
	if vote := k.ledger.SignErasure(durableThrough); vote != nil {
		k.isVoting = true
		k.postCommand(&peerpb.RegistryCommand{Kind: &peerpb.RegistryCommand_ErasureVote{ErasureVote: vote}}, func(succeeded bool) {
			if k.isVoting = false; succeeded {
				k.ledger.RecordErasureVote(network.Epoch(vote.GetEpoch()))
			}
		})
	}
}

// runTask starts the next operation of task, if it has one.
func (k *epochKeys) runTask(task epochkeys.Task, work *boardWork) {
	operation, err := work.PlanOperation(task, func() {})
	k.checker.requireNoError("plan a DKG operation", err)
	work.isBusy = operation != nil
	resume := func(bool) {
		work.isBusy = false
		k.runWorker()
	}
	switch operation := operation.(type) {
	case epochkeys.FetchEntries:
		k.fetchBoard(operation.Request, work.AddEntries, resume)
	case epochkeys.FetchProofs:
		k.fetchBoard(operation.Requests[0], func(response *peerpb.BoardResponse) {
			k.checker.requireNoError("recover a share", work.RecoverShare(operation.Requests[0], response.GetCoverageProof()))
			k.countEvent("share recovered from a coverage proof")
		}, resume)
	case epochkeys.SaveShare:
		k.runAfter(k.fsyncDelay, func() {
			k.disk.secretShares[task.Epoch] = storedShare{operation.EpochHash, operation.Share}
			k.checker.recordSecretShare(k.node, task.Epoch, operation.Share)
			k.ledger.AddShare(task.Epoch, operation.EpochHash, operation.Share)
			k.saveKeyShares()
			resume(true)
		})
	case epochkeys.PostEntry:
		delay := k.dkgStepDelay
		if _, kind, _ := dkg.ParseHeader(operation.Entry); kind == dkg.KindEndorsement {
			delay = 0
		}
		k.runAfter(delay, func() {
			k.postEntry(k.editPost(task, work, operation), func(succeeded bool) {
				if succeeded {
					work.RecordPost()
				}
				resume(succeeded)
			})
		})
	}
}
