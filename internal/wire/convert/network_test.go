package convert

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/networktest"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// FuzzReadSignedMessages decodes its input as each signed message. Only the original contents may verify.
func FuzzReadSignedMessages(f *testing.F) {
	n := networktest.New(f, networktest.Options{})
	genesis, entry, release := n.Chain, n.GetEntry(2), n.ComputeRelease(2)
	attestations := n.GetEpoch(release.Epoch).Attest(release, n.Genesis.Roster.Threshold)
	receipt := proof.Receipt{Round: 2}
	receipt.Sign(n.Gateways[0].Key, genesis.ID, 0)
	change := n.ChangeRoster(len(n.Keypers), n.Keypers, n.Registries, n.Gateways)
	for _, message := range []proto.Message{
		EncodeRosterChange(change), EncodeEpoch(entry.Epoch.EndorsedEpoch), EncodeAssignment(entry.Assignment),
		EncodeProof(proof.Proof{Release: release, Attestations: attestations}), EncodeReceipt(receipt),
	} {
		seed, _ := proto.Marshal(message)
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var reader Reader
		if message := new(tuvalov1.RosterChange); proto.Unmarshal(data, message) == nil {
			if chain, err := genesis.Extend(reader.ReadRosterChange(message)); err == nil && chain.GetLatestRoster().ComputeHash() != change.Roster.ComputeHash() {
				t.Fatal("accepted another roster")
			}
		}
		if message := new(tuvalov1.EndorsedEpoch); proto.Unmarshal(data, message) == nil {
			if epoch, err := genesis.VerifyEpoch(reader.ReadEpoch(message)); err == nil && epoch.Hash != entry.Epoch.Hash {
				t.Fatal("accepted another epoch")
			}
		}
		if message := new(tuvalov1.SignedAssignment); proto.Unmarshal(data, message) == nil {
			if other, err := genesis.VerifyAssignment(reader.ReadAssignment(message), entry.Epoch); err == nil && other.Assignment.Assignment != entry.Assignment.Assignment {
				t.Fatal("accepted another assignment")
			}
		}
		if message := new(tuvalov1.Proof); proto.Unmarshal(data, message) == nil {
			other := reader.ReadProof(message)
			if opening, err := other.Verify(genesis, entry); err == nil && opening.Release != release {
				t.Fatal("accepted another release")
			}
		}
		if message := new(tuvalov1.Receipt); proto.Unmarshal(data, message) == nil {
			if other := reader.ReadReceipt(message); other.Verify(genesis) == nil && other != receipt {
				t.Fatal("accepted another receipt")
			}
		}
	})
}

// FuzzReadMarkets decodes a roster change that creates a market. Only the original roster may verify.
func FuzzReadMarkets(f *testing.F) {
	n := networktest.New(f, networktest.Options{})
	genesis := n.Chain
	n.CreateMarket("bonds", n.NewNode(network.RoleGateway, 10))
	seed, _ := proto.Marshal(EncodeRosterChange(n.Chain.GetChangesAfter(0)[0]))
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		var reader Reader
		message := new(tuvalov1.RosterChange)
		if proto.Unmarshal(data, message) != nil {
			return
		}
		if chain, err := genesis.Extend(reader.ReadRosterChange(message)); err == nil {
			require.Equal(t, n.Chain.GetLatestRoster().Markets, chain.GetLatestRoster().Markets)
		} else {
			require.NotEqual(t, seed, data, err)
		}
	})
}
