// Package auctiontest builds final records of an auction log for tests. Production code must not import it.
package auctiontest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/auction"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/networktest"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/credential"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// Log is a log that grows by one final record with each Commit method. It is not safe for concurrent use.
type Log struct {
	*networktest.Network
	State   auction.State
	Records []*auction.Certificate
	// Key is the first long-term key, with every keyper's secret share.
	Key *networktest.Epoch

	t testing.TB
	// committees holds the keypers of each sharing's roster version.
	committees map[uint64][]networktest.Node
}

// New returns a log whose record 1, of round 1, holds a long-term key from a real DKG.
func New(t testing.TB, fixture *networktest.Network) *Log {
	l := &Log{Network: fixture, t: t, committees: map[uint64][]networktest.Node{}, Key: fixture.GetEpoch(auction.FirstEpoch)}
	l.CommitSharing(1, l.Key)
	return l
}

// Commit appends the record of round whose operations fill adds.
func (l *Log) Commit(round network.Round, fill func(*auction.Draft) error) *auction.Certificate {
	l.t.Helper()
	final := l.Finalize(l.BuildRecord(round, fill))
	require.NoError(l.t, l.State.Apply(l.Chain, final))
	l.Records = append(l.Records, final)
	return final
}

// BuildRecord returns the record that Commit would append, without signatures.
func (l *Log) BuildRecord(round network.Round, fill func(*auction.Draft) error) *auction.Record {
	l.t.Helper()
	draft, err := l.State.NewDraft(l.Chain, l.Chain.GetLatestRoster().Version, round)
	require.NoError(l.t, err)
	require.NoError(l.t, fill(draft))
	return draft.GetRecord()
}

// Finalize returns record with the signatures of the latest registry and of its committees.
func (l *Log) Finalize(record *auction.Record) *auction.Certificate {
	hash, roster := record.ComputeHash(l.Chain.ID), l.Chain.GetLatestRoster()
	signVotes := func(version uint64) []network.Vote {
		committee, err := l.Chain.GetRoster(version)
		require.NoError(l.t, err)
		return networktest.SignVotes(l.committees[version], committee.Threshold, hash)
	}
	final := &auction.Certificate{
		Record: *record, RegistryVersion: roster.Version, CommitteeVotes: signVotes(record.CommitteeVersion),
		ProbeVotes:    networktest.SignVotes(l.Registries, roster.GetRegistryMajority(), auction.ComputeProbeDigest(hash)),
		RegistryVotes: networktest.SignVotes(l.Registries, roster.GetRegistryMajority(), auction.ComputeDecisionDigest(hash, roster.Version)),
	}
	if record.SuccessorVersion != record.CommitteeVersion {
		final.SuccessorVotes = signVotes(record.SuccessorVersion)
	}
	return final
}

// CommitSharing appends a long-term key or a resharing.
func (l *Log) CommitSharing(round network.Round, sharing *networktest.Epoch) *auction.Certificate {
	l.t.Helper()
	l.committees[sharing.Verified.Roster.Version] = sharing.Keypers
	endorsed, _ := sharing.Board.GetEndorsedEpoch()
	return l.Commit(round, func(draft *auction.Draft) error { return draft.AddSharing(endorsed) })
}

// CommitCommands appends one record with commands.
func (l *Log) CommitCommands(round network.Round, commands ...auction.Command) *auction.Certificate {
	l.t.Helper()
	return l.Commit(round, func(draft *auction.Draft) error {
		for _, command := range commands {
			require.NoError(l.t, draft.AddCommand(l.SignCommand(command)))
		}
		return nil
	})
}

// CommitLocks appends the locks that are due at round. There must be one.
func (l *Log) CommitLocks(round network.Round) *auction.Certificate {
	l.t.Helper()
	return l.Commit(round, func(draft *auction.Draft) error {
		err := draft.AddLock()
		for draft.AddLock() == nil {
			continue
		}
		return err
	})
}

// SignCommand signs with the exchange's root key.
func (l *Log) SignCommand(command auction.Command) auction.SignedCommand {
	l.t.Helper()
	signed, err := command.Sign(l.Chain.ID, credential.Credential{Key: l.ExchangeKey})
	require.NoError(l.t, err)
	return signed
}

// NewCreate returns a command for the selected market. Its terms allow every change, up to 1,000 rounds after openingRound.
func (l *Log) NewCreate(name string, closingRound, openingRound network.Round) auction.Command {
	keys := l.State.ListLiveKeys()
	return auction.Command{
		Definition: auction.Definition{
			MarketID: l.Chain.MarketID, Name: name, PublicKey: keys[len(keys)-1].Sharing.Record.PublicKey,
			Terms: auction.Terms{EarliestRound: openingRound, LatestRound: openingRound + 1000, BeforeClose: auction.AllPermissions, AfterClose: auction.AllPermissions},
		},
		Version: 1, Action: auction.ActionCreate, ClosingRound: closingRound, OpeningRound: openingRound, LastRound: openingRound + 1000,
	}
}

// NewChange returns the next command of the auction with name. A halt or a cancellation takes the rounds 0 and 0.
func (l *Log) NewChange(name string, action auction.Action, closingRound, openingRound network.Round) auction.Command {
	current := l.FindAuction(name)
	return auction.Command{
		Definition: current.Definition, Version: current.Version + 1, Action: action,
		ClosingRound: closingRound, OpeningRound: openingRound, LastRound: current.Terms.LatestRound,
	}
}

// FindAuction returns nil if the selected market has no auction with name.
func (l *Log) FindAuction(name string) *auction.Auction {
	return l.State.FindAuction(l.Chain.MarketID, name)
}
