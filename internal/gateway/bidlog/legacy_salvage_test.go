package bidlog_test

import (
	"encoding/binary"
	"maps"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog/bidlogtest"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/internal/replication"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func makeLegacyKey(prefix string, numbers ...uint64) string {
	key := []byte(prefix)
	for _, number := range numbers {
		key = binary.BigEndian.AppendUint64(key, number)
	}
	return string(key)
}

// salvageDump returns the salvaged keys of rounds and bids, and the marked rounds.
func salvageDump(t *testing.T, dump map[string]string, lostKeys []string, hidden []replication.KeySpan) (map[string]string, roundset.Set) {
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	require.NoError(t, err)
	defer db.Close()
	dump, loss := maps.Clone(dump), replication.KeyLoss{Hidden: hidden}
	for _, key := range lostKeys {
		require.Contains(t, dump, key)
		delete(dump, key)
		loss.Gaps = append(loss.Gaps, replication.NewKeySpan([]byte(key)))
	}
	for key, value := range dump {
		require.NoError(t, db.Set([]byte(key), []byte(value), nil))
	}
	snapshot := db.NewSnapshot()
	defer snapshot.Close()
	require.NoError(t, bidlog.NewLegacySalvage(10).RestoreInvariants(snapshot, loss, func(fill func(*pebble.Batch) error) error {
		batch := db.NewBatch()
		require.NoError(t, fill(batch))
		return batch.Commit(nil)
	}))
	view, err := bidlog.ReadView(db)
	require.NoError(t, err)
	iterator, err := db.NewIter(nil)
	require.NoError(t, err)
	clear(dump)
	for iterator.First(); iterator.Valid(); iterator.Next() {
		if strings.ContainsRune("bhir", rune(iterator.Key()[0])) {
			dump[string(iterator.Key())] = string(iterator.Value())
		}
	}
	require.NoError(t, iterator.Close())
	return dump, view.Incomplete
}

func TestSalvageOfFormat1LosesOnlyRoundsThatMayLackASealedBid(t *testing.T) {
	cluster := bidlogtest.NewLegacyCluster(t)
	trader := cluster.EnrollTrader("trader", 0)
	for round := network.Round(1); round <= 4; round++ {
		cluster.Submit(cluster.SealMany(cluster.NewSealer(round).Encapsulate(trader), 3)...)
	}
	cluster.CloseRounds(3, 3)
	require.NoError(t, cluster.Leader.ExpireRounds(t.Context(), 1, network.Hash{1}))
	dump := dumpState(t, cluster.Leader)
	var idKey string
	for key := range dump {
		if key[0] == 'i' {
			idKey = key
		}
	}
	hiddenBodies := []replication.KeySpan{{Lower: []byte(makeLegacyKey("b", 3, 1)), Upper: []byte("c")}}
	for name, test := range map[string]struct {
		lostKeys  []string
		hidden    []replication.KeySpan
		lostRound uint64
	}{
		"header and ID":              {lostKeys: []string{makeLegacyKey("h", 2, 1), idKey}},
		"count":                      {lostKeys: []string{makeLegacyKey("r", 2)}, hidden: hiddenBodies},
		"count of hidden bids":       {[]string{makeLegacyKey("r", 3)}, hiddenBodies, 3},
		"last bid":                   {lostKeys: []string{makeLegacyKey("b", 2, 2)}, lostRound: 2},
		"last bid and count":         {lostKeys: []string{makeLegacyKey("b", 2, 2), makeLegacyKey("r", 2)}, lostRound: 2},
		"first bid of an open round": {lostKeys: []string{makeLegacyKey("b", 4, 0)}, lostRound: 4},
		"root of an expired round":   {lostKeys: []string{makeLegacyKey("r", 1)}, lostRound: 1},
	} {
		t.Run(name, func(t *testing.T) {
			expected, round := maps.Clone(dump), makeLegacyKey("", test.lostRound)
			maps.DeleteFunc(expected, func(key, value string) bool {
				isOfRound := key[0] == 'i' && strings.HasPrefix(value, round) || key[0] != 'i' && strings.HasPrefix(key[1:], round)
				return isOfRound || !strings.ContainsRune("bhir", rune(key[0]))
			})
			actual, marked := salvageDump(t, dump, test.lostKeys, test.hidden)
			require.Equal(t, expected, actual)
			require.Equal(t, roundset.New(max(1, network.Round(test.lostRound)), network.Round(test.lostRound)), marked)
		})
	}
}
