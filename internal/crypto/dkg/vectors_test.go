package dkg_test

import (
	"encoding/hex"
	"testing"

	"github.com/tuvalo-exchange/tuvalo/internal/testing/networktest"
)

func TestVectors(t *testing.T) {
	n := networktest.New(t, networktest.Options{})
	epoch := n.GetEpoch(1)
	var keypers, entries []map[string]any
	for i, node := range epoch.Keypers {
		keypers = append(keypers, map[string]any{
			"identity_seed": hex.EncodeToString(node.Key.Seed()), "decryption_seed": hex.EncodeToString(node.DecryptionSeed[:]),
			"encryption_key": node.Member.EncryptionKey, "secret_share": hex.EncodeToString(epoch.SecretShares[i].Bytes()),
		})
	}
	for _, entry := range epoch.Board.GetEntries() {
		entries = append(entries, map[string]any{"kind": entry.Kind.String(), "bytes": hex.EncodeToString(entry.Bytes())})
	}
	n.CheckVectors("../../../testdata/vectors/dkg.json", map[string]any{"network_id": n.Chain.ID, "keypers": keypers, "entries": entries, "record": epoch.Verified.Record})
}
