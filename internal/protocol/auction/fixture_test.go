package auction

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/testing/networktest"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/credential"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// fixture is a network of 3-of-4 committees with one round a second, whose log holds the long-term key 1.
type fixture struct {
	testing.TB
	*networktest.Network
	state      State
	records    []*Certificate
	committees map[uint64][]networktest.Node
}

func newFixture(t testing.TB) *fixture {
	f := &fixture{TB: t, Network: networktest.New(t, networktest.Options{}), committees: map[uint64][]networktest.Node{}}
	require.NoError(t, f.commitSharing(f.newSharing(FirstEpoch, 1)))
	return f
}

// replaceCommittee adds a roster of four keypers, numbered from first.
func (f *fixture) replaceCommittee(first int) {
	var keypers []networktest.Node
	for i := range 4 {
		keypers = append(keypers, f.NewNode(network.RoleKeyper, first+i))
	}
	f.ChangeRoster(3, keypers, f.Registries, f.Gateways)
}

// newSharing returns a sharing of the latest committee. The log performs no curve operation, so its keys are labels.
func (f *fixture) newSharing(epoch network.Epoch, publicKey byte) network.EndorsedEpoch {
	roster := f.Chain.GetLatestRoster()
	record := network.EpochRecord{
		Epoch: epoch, RosterVersion: roster.Version, RosterHash: roster.ComputeHash(), PublicKey: network.G1{publicKey}, VerificationKeys: make([]network.G1, 4),
	}
	f.committees[roster.Version] = f.Keypers
	return network.EndorsedEpoch{Record: record, Endorsements: networktest.SignVotes(f.Keypers, 3, record.ComputeHash(f.Chain.ID))}
}

func (f *fixture) signRecord(record *Record) *Certificate {
	hash, version := record.ComputeHash(f.Chain.ID), f.Chain.GetLatestRoster().Version
	return &Certificate{
		Record: *record, ProbeVotes: networktest.SignVotes(f.Registries, 2, ComputeProbeDigest(hash)),
		RegistryVersion: version, RegistryVotes: networktest.SignVotes(f.Registries, 2, ComputeDecisionDigest(hash, version)),
	}
}

func (f *fixture) finalizeRecord(record *Record) *Certificate {
	final, hash := f.signRecord(record), record.ComputeHash(f.Chain.ID)
	final.CommitteeVotes = networktest.SignVotes(f.committees[record.CommitteeVersion], 3, hash)
	if record.SuccessorVersion != record.CommitteeVersion {
		final.SuccessorVotes = networktest.SignVotes(f.committees[record.SuccessorVersion], 3, hash)
	}
	return final
}

func (f *fixture) newDraft(round network.Round) *Draft {
	draft, err := f.state.NewDraft(f.Chain, f.Chain.GetLatestRoster().Version, round)
	require.NoError(f, err)
	return draft
}

// commitDraft applies the record after a round trip through its encoding.
func (f *fixture) commitDraft(draft *Draft) {
	if record := draft.GetRecord(); record != nil {
		final, err := ParseCertificate(f.finalizeRecord(record).Encode())
		require.NoError(f, err)
		require.Equal(f, *record, final.Record)
		require.NoError(f, f.state.Apply(f.Chain, final))
		f.records = append(f.records, final)
	}
}

func (f *fixture) commitSharing(sharing network.EndorsedEpoch) error {
	draft := f.newDraft(max(1, f.state.head.Round))
	defer f.commitDraft(draft)
	return draft.AddSharing(sharing)
}

func (f *fixture) commitCommand(round network.Round, command Command) error {
	draft := f.newDraft(round)
	defer f.commitDraft(draft)
	return draft.AddCommand(f.signCommand(command, credential.Credential{Key: f.ExchangeKey}))
}

func (f *fixture) commitLocks(round network.Round) {
	draft := f.newDraft(round)
	for draft.AddLock() == nil {
		continue
	}
	f.commitDraft(draft)
}

// signCommand also signs a malformed command.
func (f *fixture) signCommand(command Command, signer credential.Credential) SignedCommand {
	return SignedCommand{command, signer.SignedGrant, network.Sign(signer.Key, command.computeDigest(f.Chain.ID))}
}

// newCreate allows every change up to round 1,000.
func (f *fixture) newCreate(name string, closing, opening network.Round) Command {
	terms := Terms{opening, 1000, AllPermissions, AllPermissions}
	return Command{Definition{f.Chain.ID, name, f.state.keyring.getNewest().Record.PublicKey, terms}, 1, ActionCreate, closing, opening, 2000}
}

func (f *fixture) newChange(name string, action Action, closing, opening network.Round) Command {
	current := f.findAuction(name)
	return Command{current.Definition, current.Version + 1, action, closing, opening, 2000}
}

func (f *fixture) findAuction(name string) *Auction { return f.state.FindAuction(f.Chain.ID, name) }

func (f *fixture) listExcerpts(name string) (excerpts []*Certificate) {
	current := f.findAuction(name)
	for _, index := range slices.Compact(slices.Clone(current.RecordIndexes)) {
		excerpt, err := ParseCertificate(f.records[index-1].MakeExcerpt(current.Number).Encode())
		require.NoError(f, err)
		excerpts = append(excerpts, excerpt)
	}
	return excerpts
}

func (f *fixture) requireValidHistory(name string) {
	verified, err := VerifyHistory(f.Chain, name, f.listExcerpts(name))
	require.NoError(f, err)
	require.Equal(f, f.findAuction(name), verified)
}
