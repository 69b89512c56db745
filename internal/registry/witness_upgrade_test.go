package registry_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/faultfs"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
)

func TestWipedRegistryRelearnsTheUnsignedCopiesOfWireLevel4(t *testing.T) {
	t.Parallel()
	record := &peerpb.GenerationRecord{Number: witnessedNumber, GroupId: 1}
	for name, leaveCopy := range map[string]func(t *testing.T, gateway, keyper *testNode) error{
		"local value": func(t *testing.T, gateway, keyper *testNode) error {
			table, err := proto.Marshal(&peerpb.GenerationTable{Records: map[string]*peerpb.GenerationRecord{gateway.runtime.MarketID.String(): record}})
			require.NoError(t, err)
			return keyper.registers.SetLocalValue(gateway.Identity, "unsigned-copy", table)
		},
		"file": func(t *testing.T, gateway, keyper *testNode) error {
			table, err := proto.Marshal(&peerpb.GenerationTable{Records: map[string]*peerpb.GenerationRecord{gateway.runtime.MarketID.String(): record}})
			require.NoError(t, err)
			copies, err := proto.Marshal(&peerpb.GenerationCopies{Tables: map[string][]byte{gateway.Identity.String(): table}})
			require.NoError(t, err)
			return keyper.runtime.Data.WriteFile("founding/generation-copies", copies)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newFixture(t, 1, 1, hourRounds)
			c.startAll()
			c.waitForEpochAfter(0)
			wait.Until(t, func() error { return leaveCopy(t, c.gateways[0], c.keypers[0]) })
			stopNodes(c.nodes...)
			require.NoError(t, c.registries[0].Environment.FS.RemoveAll("/data/generations"))
			c.startAll()
			c.requireWitnessed(0)
		})
	}
}

func TestClaimOfAGatewayThatCannotReadTheMarketsFormatIsRefused(t *testing.T) {
	t.Parallel()
	c := startWitnesses(t)
	registry := c.registries[0]
	c.callWitness(t.Context(), registry, transport.KindGeneration, &peerpb.GenerationRequest{Record: &peerpb.GenerationRecord{Format: 5}})
	claim := &peerpb.GenerationRecord{Number: witnessedNumber + 1, GroupId: 2, MaxFormat: 4}
	_, err := transport.NewCall[peerpb.GenerationResponse](c.gateways[0].runtime.Mesh, transport.KindGenerationClaim, claim)(t.Context(), registry.Identity)
	require.ErrorContains(t, err, "the market has data format 5, but this gateway reads at most format 4")
	response := c.callWitness(t.Context(), registry, transport.KindGenerationClaim, &peerpb.GenerationRecord{MaxFormat: 5})
	require.EqualValues(t, witnessedNumber, response.GetRecord().GetNumber())
}

func TestKeyperDeletesItsDamagedCopiesOfWireLevel4(t *testing.T) {
	t.Parallel()
	const name = "founding/generation-copies"
	c := newFixture(t, 1, 1, hourRounds)
	keyper := c.keypers[0]
	restartKeyper := func() error {
		stopNodes(keyper)
		startNodes(keyper)
		_, err := keyper.runtime.Data.ReadFile(name)
		return err
	}
	startNodes(keyper)
	require.NoError(t, keyper.runtime.Data.WriteFile(name, []byte("copies")))
	require.NoError(t, restartKeyper())
	require.NoError(t, faultfs.FlipBit(keyper.Environment.FS, keyper.runtime.Data.Join(name), 10))
	require.ErrorIs(t, restartKeyper(), datadir.ErrNotFound)
}
