package simulation

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/dkg"
	"github.com/tuvalo-exchange/tuvalo/internal/crypto/threshold"
	"github.com/tuvalo-exchange/tuvalo/internal/keyper/epochkeys"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/release"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/schedule"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// These follow packages epochkeys, follower and keyper.
const (
	workerInterval = 5 * time.Second
	hedgeDelay     = 200 * time.Millisecond
	retryDelay     = 200 * time.Millisecond
	leadRounds     = 16
)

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

// epochKeys executes the decisions of an epochkeys.Ledger, as epochkeys.Manager does.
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
	k.runEvery(workerInterval, k.runWorker)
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
func (k *epochKeys) LoadKeyShares(entries []*network.ScheduleEntry, first network.Round, hashRound func(network.Round) *threshold.Message) []*release.Share {
	shares := k.releaser.Model.LoadKeyShares(entries, first, make([]release.Statement, len(entries)), hashRound != nil)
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

func (k *epochKeys) getHead(registry *node) *peerpb.BoardHead {
	if k.isConnected(k.node, registry) {
		return k.heads[registry]
	}
	return nil
}

// rankRegistries orders the registry nodes by descending revision.
func (k *epochKeys) rankRegistries() []*node {
	nodes := k.shuffleNodes(k.getNodes(k.view.chain.GetLatestRoster().Registries))
	slices.SortStableFunc(nodes, func(a, b *node) int { return cmp.Compare(k.getHead(b).GetRevision(), k.getHead(a).GetRevision()) })
	return nodes
}

// callRegistry tries the registry nodes in turn, and calls done once. serve answers
// with what the keyper does on success, or with nil for a refusal.
func (k *epochKeys) callRegistry(serve func(server *registryNode, answer func(accept func())), done func(succeeded bool)) {
	servers := filterNodes(k.rankRegistries(), func(server *node) bool { return k.isConnected(k.node, server) })
	triedCount, isDone := 0, false
	var tryServer func(index int)
	tryServer = func(index int) {
		if isDone || index < triedCount {
			return
		}
		if triedCount++; index == len(servers) {
			k.runAfter(retryDelay, func() {
				if !isDone {
					isDone = true
					done(false)
				}
			})
			return
		}
		k.runAfter(hedgeDelay, func() { tryServer(index + 1) })
		k.call(servers[index], func(respond func(func())) {
			serve(servers[index].registry, func(accept func()) {
				respond(func() {
					if accept == nil {
						tryServer(index + 1)
					} else if !isDone {
						isDone = true
						accept()
						done(true)
					}
				})
			})
		})
	}
	tryServer(0)
}

func (k *epochKeys) postCommand(command *peerpb.RegistryCommand, done func(succeeded bool)) {
	k.checker.checkPost(k.node, command)
	k.callRegistry(func(server *registryNode, answer func(func())) {
		server.servePost(command, func(err error) {
			if err != nil {
				answer(nil)
			} else {
				answer(func() {})
			}
		})
	}, done)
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
	head := k.getHead(k.rankRegistries()[0])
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
	if k.lies != nil && k.lies.votesEarly {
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
	resume := func(bool) {
		work.isBusy = false
		k.runWorker()
	}
	if work.GetEntryCount() < task.RelevantCount {
		work.isBusy = true
		k.fetchEntries(task, work, resume)
		return
	}
	if !work.HasStep(task) {
		return
	}
	work.isBusy = true
	step, err := work.ComputeStep(task, func() {})
	k.checker.requireNoError("compute a DKG step", err)
	if len(step.BadDealers) > 0 {
		k.recoverShare(task, work, step.BadDealers[0], resume)
		return
	}
	finish := func(succeeded bool) {
		if succeeded {
			work.FinishStep(task)
		}
		resume(succeeded)
	}
	post := func() {
		if step.Entry != nil {
			step.Step = k.editStep(task, work, step.Step)
		}
		if !k.isUpgraded() {
			step.CoverageProof = nil
		}
		if step.Entry == nil {
			finish(true)
		} else {
			k.postCommand(schedule.NewEntryCommand(step.Entry, step.CoverageProof), finish)
		}
	}
	if step.SecretShare == nil || !k.ledger.NeedsShare(task.Epoch, step.EpochHash) {
		k.runAfter(k.dkgStepDelay, post)
		return
	}
	k.runAfter(k.fsyncDelay, func() {
		k.disk.secretShares[task.Epoch] = storedShare{step.EpochHash, step.SecretShare}
		k.checker.recordSecretShare(k.node, task.Epoch, step.SecretShare)
		k.ledger.AddShare(task.Epoch, step.EpochHash, step.SecretShare)
		k.saveKeyShares()
		post()
	})
}

func (k *epochKeys) fetchEntries(task epochkeys.Task, work *boardWork, done func(succeeded bool)) {
	request := &peerpb.BoardRequest{Epoch: uint64(task.Epoch), FirstIndex: work.GetEntryCount()}
	k.callRegistry(func(server *registryNode, answer func(func())) {
		response, _ := server.state.ReadBoard(request)
		if len(response.GetEntries()) == 0 {
			answer(nil)
			return
		}
		answer(func() {
			for _, data := range response.GetEntries() {
				entry, err := k.dealings.verifyEntry(work.Verify, data)
				k.checker.requireNoError("verify a board entry", err)
				k.checker.requireNoError("apply a board entry", work.Apply(entry))
			}
		})
	}, done)
}

func (k *epochKeys) recoverShare(task epochkeys.Task, work *boardWork, dealer network.KeyperIndex, done func(succeeded bool)) {
	request := &peerpb.BoardRequest{Epoch: uint64(task.Epoch), CoverageDealer: new(uint32(dealer))}
	k.callRegistry(func(server *registryNode, answer func(func())) {
		response, err := schedule.ReadCoverageProof(server.disk.replica, request)
		if err != nil {
			answer(nil)
			return
		}
		answer(func() {
			k.checker.requireNoError("recover a share", work.RecoverShare(dealer, response.GetCoverageProof()))
			k.countEvent("share recovered from a coverage proof")
		})
	}, done)
}

// dealingCache holds what the simulation knows about DKG entries.
type dealingCache struct {
	verified map[string]*dkg.Entry
	// postResults holds the verdict on each pair of an entry and a coverage proof.
	postResults map[[2]string]error
	// randomLabels names the randomness of each dealing, and victims lists those whom it cheats.
	randomLabels map[string]string
	victims      map[epochOfNode][]*node
}

func newDealingCache() dealingCache {
	return dealingCache{map[string]*dkg.Entry{}, map[[2]string]error{}, map[string]string{}, map[epochOfNode][]*node{}}
}

// verifyEntry verifies each entry once for all nodes, because the result is a pure function of data.
func (c dealingCache) verifyEntry(verify func([]byte) (*dkg.Entry, error), data []byte) (entry *dkg.Entry, err error) {
	if entry = c.verified[string(data)]; entry == nil {
		entry, err = verify(data)
		c.verified[string(data)] = entry
	}
	return entry, err
}

// verifyPost is the cached form of schedule.VerifyPostedEntry.
func (c dealingCache) verifyPost(session *dkg.Session, command *peerpb.RegistryCommand) error {
	data, coverageProof := schedule.GetPostedEntry(command)
	if coverageProof == nil {
		_, err := c.verifyEntry(session.Verify, data)
		return err
	}
	key := [2]string{string(data), string(coverageProof)}
	if _, found := c.postResults[key]; !found {
		c.postResults[key] = schedule.VerifyPostedEntry(session, command, func() {})
	}
	return c.postResults[key]
}
