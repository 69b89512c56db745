package registrysync

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/proto"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/schedule"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/protolimit"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const proposalFilePrefix = Subdirectory + "/proposal-"

// proposalCopies holds the pending roster proposals outside the registry's log. A keyper has a file for each.
type proposalCopies struct {
	store    *store
	getChain func() *network.Chain

	// changed is signalled when a proposal has a threshold of approvals.
	changed chan struct{}

	mutex sync.Mutex
	set   schedule.ProposalSet

	// writer guards fileDigests, which maps the name of each file to the digest of its proposal.
	writer      *semaphore.Weighted
	fileDigests map[string]network.Hash
}

func loadProposalCopies(store *store, getChain func() *network.Chain) (*proposalCopies, error) {
	p := &proposalCopies{store: store, getChain: getChain, writer: semaphore.NewWeighted(1), fileDigests: map[string]network.Hash{}}
	p.changed = make(chan struct{}, 1)
	names, err := store.config.Data.ListFiles(Subdirectory)
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		if name = Subdirectory + "/" + name; !strings.HasPrefix(name, proposalFilePrefix) {
			continue
		}
		var message peerpb.RegistryProposal
		if err := store.readFile(name, &message); datadir.IsLost(err) {
			store.logDamage(name, err)
		} else if err != nil {
			return nil, err
		}
		// A damaged or obsolete proposal does not verify.
		if proposal, _ := p.merge(&message); proposal != nil {
			p.fileDigests[name] = proposal.ComputeDigest()
		} else if err := store.config.Data.RemoveFile(name); err != nil {
			return nil, err
		}
	}
	store.config.Mesh.HandleCall(transport.KindProposalFetch, p.serveFetch)
	return p, nil
}

// ListProposalCopies returns the pending proposals that this node has from confirmations and surveys.
func (f *Follower) ListProposalCopies() schedule.ProposalSet { return f.proposals.listPending() }

func (p *proposalCopies) listPending() schedule.ProposalSet {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.dropObsolete(p.getChain())
	return p.set
}

// dropObsolete requires the mutex.
func (p *proposalCopies) dropObsolete(chain *network.Chain) {
	if len(p.set) > 0 && p.set[0].Change.Roster.Version <= chain.GetLatestRoster().Version {
		p.set = nil
	}
}

// merge verifies and returns a proposal. It returns nil, nil for one whose version is committed already.
func (p *proposalCopies) merge(message *peerpb.RegistryProposal) (*schedule.Proposal, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	chain := p.getChain()
	if p.dropObsolete(chain); message.GetChange().GetRoster().GetVersion() <= chain.GetLatestRoster().Version {
		return nil, nil
	}
	proposal, err := schedule.VerifyProposal(chain, message)
	if err == nil {
		if p.set = p.set.Merge(proposal); len(p.set.Find(proposal.Hash).Change.Approvals) >= chain.GetLatestRoster().Threshold {
			wakeup.Signal(p.changed)
		}
	}
	return proposal, err
}

// listApprovedAddresses returns the rosters that change only addresses, and await nothing but the registry's read of the keypers.
func (p *proposalCopies) listApprovedAddresses(current *network.Roster) (rosters []*network.Roster) {
	for _, proposal := range p.listPending() {
		if change := &proposal.Change; len(change.Approvals) >= current.Threshold && schedule.ChangesOnlyAddresses(current, &change.Roster) {
			rosters = append(rosters, &change.Roster)
		}
	}
	return rosters
}

// sync makes the files equal to the pending proposals.
func (p *proposalCopies) sync(ctx context.Context) error {
	if err := p.writer.Acquire(ctx, 1); err != nil {
		return err
	}
	defer p.writer.Release(1)
	var pendingNames []string
	for _, proposal := range p.listPending() {
		name, digest := proposalFilePrefix+proposal.Hash.String(), proposal.ComputeDigest()
		if pendingNames = append(pendingNames, name); p.fileDigests[name] == digest {
			continue
		}
		if err := p.store.writeFile(name, proposal.Encode()); err != nil {
			return err
		}
		p.fileDigests[name] = digest
	}
	for name := range p.fileDigests {
		if slices.Contains(pendingNames, name) {
			continue
		}
		if err := p.store.config.Data.RemoveFile(name); err != nil {
			return err
		}
		delete(p.fileDigests, name)
	}
	return nil
}

func (p *proposalCopies) serveFetch(_ context.Context, _ network.Identity, encoded []byte) ([]byte, error) {
	var request peerpb.ProposalRequest
	if err := protolimit.Unmarshal(encoded, &request); err != nil {
		return nil, err
	}
	for _, proposal := range p.listPending() {
		digest := proposal.ComputeDigest()
		if !slices.ContainsFunc(request.GetKnownDigests(), func(known []byte) bool { return slices.Equal(known, digest[:]) }) {
			return proto.Marshal(proposal.Encode())
		}
	}
	return nil, nil
}

// fetchFrom merges the proposals of peer. Each takes a call, because all of them may exceed a message.
func (p *proposalCopies) fetchFrom(ctx context.Context, peer network.Identity) error {
	mesh, request := p.store.config.Mesh, &peerpb.ProposalRequest{}
	addKnown := func(proposal *schedule.Proposal) {
		digest := proposal.ComputeDigest()
		request.KnownDigests = append(request.KnownDigests, digest[:])
	}
	for _, proposal := range p.listPending() {
		addKnown(proposal)
	}
	maxCount := (len(p.getChain().GetLatestRoster().Keypers) + 1) * schedule.MaxProposalsPerProposer
	for range maxCount + 1 {
		var message peerpb.RegistryProposal
		decode := func(_ network.Identity, response []byte) error { return protolimit.Unmarshal(response, &message) }
		if err := CallAny(ctx, mesh, []network.Identity{peer}, transport.KindProposalFetch, request, HedgeDelay, decode); err != nil {
			return err
		}
		// The last response is empty. A peer that lacks the latest roster has only obsolete proposals.
		proposal, err := p.merge(&message)
		if proposal == nil {
			return err
		}
		addKnown(proposal)
	}
	return fmt.Errorf("the peer has more than %d pending proposals", maxCount)
}
