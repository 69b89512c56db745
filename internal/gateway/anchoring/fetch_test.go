package anchoring

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/anchor"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/networktest"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// Without the others' signatures, no response of one of five registry nodes decides a round, however often it is repeated.
func FuzzAddResponse(f *testing.F) {
	const round = 7
	fixture := networktest.New(f, networktest.Options{Registries: 5})
	roster := fixture.Chain.GetLatestRoster()
	var signed anchor.Countersignature
	signed.Offer.Round = round
	signed.Signature = networktest.SignVotes(fixture.Registries, 1, signed.Offer.ComputeAnchorDigest(fixture.Chain.MarketID))[0].Signature
	denial := anchor.EncodeMessage(anchor.SignDenial(fixture.Registries[0].Key, fixture.Chain.MarketID, round))
	for _, countersignatures := range [][][]byte{nil, {anchor.EncodeMessage(signed)}} {
		encoded, err := proto.Marshal(&peerpb.Countersignatures{Countersignatures: countersignatures, Denials: [][]byte{denial, denial}})
		require.NoError(f, err)
		f.Add(encoded)
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		response := &peerpb.Countersignatures{}
		if proto.Unmarshal(encoded, response) != nil {
			return
		}
		collector := newRoundCollector(fixture.Chain.MarketID, roster)
		for range roster.Registries {
			addResponse(map[network.Round]*roundCollector{round: collector}, roster.Registries[0].Identity, response)
		}
		require.False(t, collector.GetDecision().IsFinal())
	})
}
