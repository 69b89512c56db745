package simulation

import (
	"github.com/tuvalo-exchange/tuvalo/internal/keyper/epochkeys"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/schedule"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func (k *epochKeys) rankRegistries() ([]network.Identity, *peerpb.BoardHead) {
	return epochkeys.RankRegistries(k.view.chain.GetLatestRoster(), func(identity network.Identity) *peerpb.BoardHead {
		if registry := k.nodesByIdentity[identity]; k.isConnected(k.node, registry) {
			return k.heads[registry]
		}
		return nil
	}, k.random.Perm)
}

// callRegistry tries the registry nodes in turn, and calls done once. serve answers
// with what the keyper does on success, or with nil for a refusal.
func (k *epochKeys) callRegistry(serve func(server *registryNode, answer func(accept func())), done func(succeeded bool)) {
	var servers []*node
	ranked, _ := k.rankRegistries()
	for _, identity := range ranked {
		if server := k.nodesByIdentity[identity]; k.isConnected(k.node, server) {
			servers = append(servers, server)
		}
	}
	triedCount, isDone := 0, false
	var tryServer func(index int)
	tryServer = func(index int) {
		if isDone || index < triedCount {
			return
		}
		if triedCount++; index == len(servers) {
			k.runAfter(epochkeys.RetryDelay, func() {
				if !isDone {
					isDone = true
					done(false)
				}
			})
			return
		}
		k.runAfter(epochkeys.GetHedgeDelay(k.view.chain.GetLatestRoster(), 0), func() { tryServer(index + 1) })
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

// postEntry succeeds at once if a liar has withheld the entry.
func (k *epochKeys) postEntry(post epochkeys.PostEntry, done func(succeeded bool)) {
	if post.Entry == nil {
		done(true)
		return
	}
	k.postCommand(schedule.NewEntryCommand(post.Entry, post.CoverageProof), done)
}

func (k *epochKeys) fetchBoard(request *peerpb.BoardRequest, accept func(*peerpb.BoardResponse), done func(succeeded bool)) {
	k.callRegistry(func(server *registryNode, answer func(func())) {
		response, _ := server.state.ReadBoard(request)
		if request.CoverageDealer != nil {
			response, _ = schedule.ReadCoverageProof(server.disk.replica, request)
		}
		if len(response.GetEntries())+len(response.GetCoverageProof()) == 0 {
			answer(nil)
			return
		}
		answer(func() { accept(response) })
	}, done)
}
