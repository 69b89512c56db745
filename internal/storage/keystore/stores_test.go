package keystore

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/auction"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/trigger"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir/datadirtest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/faultfs"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/networktest"
	"github.com/tuvalo-exchange/tuvalo/network"
)

var testKeys = &Keys{DecryptionSeed: [32]byte{5}}

type testStores struct {
	directory *datadir.Directory
	secrets   *SecretStore
	shares    *KeyShareStore
}

func tryOpenStores(fileSystem vfs.FS, keys *Keys) (s testStores, err error) {
	if s.directory, err = datadirtest.TryOpen(fileSystem); err != nil {
		return s, err
	}
	if s.secrets, err = OpenSecretStore(s.directory, keys); err != nil {
		return s, err
	}
	s.shares, err = OpenKeyShareStore(s.directory, keys)
	return s, err
}

func openStores(t *testing.T, fileSystem vfs.FS, keys *Keys) testStores {
	t.Helper()
	stores, err := tryOpenStores(fileSystem, keys)
	require.NoError(t, err)
	return stores
}

func makeShares(first network.Round, count int) (shares [][]byte) {
	for index := range count {
		shares = append(shares, fmt.Appendf(nil, "plaintext %0182d", first+network.Round(index)))
	}
	return shares
}

func TestFutureKeyShareNeedsItsTrigger(t *testing.T) {
	fixture := networktest.New(t, networktest.Options{})
	entry := fixture.Assign(0, 2, 9, 1)
	stores := openStores(t, vfs.NewMem(), testKeys)
	require.NoError(t, errors.Join(stores.shares.SaveBatch(1, 1, makeShares(1, 12)), stores.secrets.Save(1, network.Hash{}, []byte("plaintext"))))
	tracker := trigger.NewTracker(fixture.Chain)
	readShare := func(round network.Round) error {
		share, err := stores.shares.Read(tracker.GetTrigger(), entry, round)
		if err == nil && !bytes.Equal(share, makeShares(round, 1)[0]) || err != nil && share != nil {
			t.Fatalf("Read(%d) = %q, %v", round, share, err)
		}
		return err
	}
	addTicks := func(nodes []networktest.Node, round network.Round) {
		for _, node := range nodes {
			_, err := tracker.Add(trigger.SignTick(node.Key, fixture.Chain.ID, round))
			require.NoError(t, err)
		}
	}
	minority := fixture.Registries[:len(fixture.Registries)/2]
	addTicks(minority, 12)
	require.ErrorIs(t, readShare(2), ErrNotTriggered)
	addTicks(fixture.Registries, 5)
	require.NoError(t, errors.Join(readShare(2), readShare(5)))
	require.ErrorIs(t, readShare(6), ErrNotTriggered)
	require.ErrorIs(t, readShare(12), ErrNotTriggered)
	// The opening round of a lock counts, and not its number.
	_, earlyLockErr := stores.shares.ReadLock(tracker.GetTrigger(), &auction.Lock{Number: 2, OpeningRound: 6, Epoch: 1})
	require.ErrorIs(t, earlyLockErr, ErrNotTriggered)
	lockShare, dueLockErr := stores.shares.ReadLock(tracker.GetTrigger(), &auction.Lock{Number: 12, OpeningRound: 5, Epoch: 1})
	require.NoError(t, dueLockErr)
	require.Equal(t, makeShares(12, 1)[0], lockShare)
	addTicks(fixture.Registries, 12)
	_, nilEntryErr := stores.shares.Read(tracker.GetTrigger(), nil, 5)
	require.ErrorIs(t, readShare(1), ErrNotAssigned)
	require.ErrorIs(t, readShare(10), ErrNotAssigned)
	require.ErrorIs(t, nilEntryErr, ErrNotAssigned)
	require.NoError(t, errors.Join(stores.shares.Prune(5), readShare(5)))
	_, otherEpochErr := stores.shares.Read(tracker.GetTrigger(), fixture.Assign(0, 2, 9, 2), 5)
	require.ErrorIs(t, readShare(4), ErrNotFound)
	require.ErrorIs(t, otherEpochErr, ErrNotFound)

	// The disk alone reveals nothing, and other keys decrypt nothing.
	for _, subdirectory := range []string{secretSubdirectory, keyShareSubdirectory} {
		names, _ := stores.directory.ListFiles(subdirectory)
		if data, err := stores.directory.ReadRawFile(subdirectory + "/" + names[0]); err != nil || bytes.Contains(data, []byte("plaintext")) {
			t.Errorf("%s is unreadable or holds a plaintext: %v", names[0], err)
		}
	}
	require.NoError(t, stores.directory.Close())
	stores = openStores(t, stores.directory.FS, &Keys{})
	_, _, err := stores.secrets.Load(1)
	require.ErrorIs(t, readShare(5), ErrNotFound)
	require.ErrorIs(t, err, ErrNotFound)
}

func TestSaveBatchKeepsFirstValue(t *testing.T) {
	fileSystem := faultfs.NewCrashFS(1)
	stores := openStores(t, fileSystem, testKeys)
	require.NoError(t, stores.shares.SaveBatch(1, 5, makeShares(5, 5)))
	syncCount := stores.directory.GetSyncCount()
	datadirtest.RunDuringSync(t, fileSystem, func() error { return stores.shares.SaveBatch(1, 8, makeShares(8, 5)) }, func() {
		if !stores.shares.Has(1, 9) || stores.shares.Has(1, 10) {
			t.Error("during the fsync, expected round 9 and not round 10")
		}
	})
	require.NoError(t, stores.shares.SaveBatch(1, 5, makeShares(5, 8)))
	if count := stores.directory.GetSyncCount() - syncCount; count != 1 {
		t.Errorf("one new batch and one repeated batch took %d fsyncs", count)
	}
	stores = openStores(t, fileSystem.LosePower(), testKeys)
	require.ErrorIs(t, stores.shares.SaveBatch(1, 4, makeShares(99, 2)), ErrConflict)
	if stores.shares.Has(1, 4) {
		t.Error("a refused batch was partly saved")
	}
}

func TestFaultAtEveryWrite(t *testing.T) {
	const epochCount = 3
	var savedThrough, erasingThrough, erasedThrough network.Epoch
	datadirtest.RunFaults(t, 10, func(fileSystem vfs.FS) error {
		savedThrough, erasingThrough, erasedThrough = 0, 0, 0
		stores, err := tryOpenStores(fileSystem, testKeys)
		for epoch := network.Epoch(1); epoch <= epochCount && err == nil; epoch++ {
			if err := errors.Join(stores.secrets.Save(epoch, network.Hash{byte(epoch)}, []byte{byte(epoch)}),
				stores.shares.SaveBatch(epoch, 1, makeShares(1, 30)), stores.shares.SaveBatch(epoch, 31, makeShares(31, 30))); err != nil {
				return err
			}
			savedThrough, erasingThrough = epoch, epoch-1
			if err = stores.secrets.Erase(epoch - 1); err == nil {
				erasedThrough = epoch - 1
			}
		}
		return err
	}, func(recovered vfs.FS) {
		stores := openStores(t, recovered, testKeys)
		datadirtest.RequireNoDamage(t, stores.directory, Verify)
		listed, err := stores.secrets.List()
		require.NoError(t, err)
		for epoch := network.Epoch(1); epoch <= savedThrough; epoch++ {
			epochHash, secret, err := stores.secrets.Load(epoch)
			hasSecret := err == nil && epochHash == network.Hash{byte(epoch)} && bytes.Equal(secret, []byte{byte(epoch)})
			hasShares := stores.shares.Has(epoch, 1) && stores.shares.Has(epoch, 60)
			switch {
			case epoch > erasingThrough && (!hasSecret || !hasShares), epoch <= erasedThrough && !errors.Is(err, ErrNotFound),
				hasShares && !hasSecret, hasSecret != slices.Contains(listed, epoch):
				t.Fatalf("epoch %d: secret %t, key shares %t; saved through %d, erased through %d", epoch, hasSecret, hasShares, savedThrough, erasedThrough)
			}
			require.NoError(t, stores.shares.SaveBatch(epoch, 1, makeShares(1, 60)))
		}
	})
}

func TestDamagedSecretsAreNamedAndReplaceable(t *testing.T) {
	fileSystem := vfs.NewMem()
	stores := openStores(t, fileSystem, testKeys)
	saveAll := func() {
		require.NoError(t, errors.Join(stores.secrets.Save(1, network.Hash{}, []byte("secret")), stores.shares.SaveBatch(1, 1, makeShares(1, 3))))
	}
	saveAll()
	names, _ := stores.directory.ListFiles(keyShareSubdirectory)
	damagedNames := []string{getSecretName(1), keyShareSubdirectory + "/" + names[0]}
	for _, name := range damagedNames {
		require.NoError(t, faultfs.FlipBit(fileSystem, stores.directory.Join(name), 50))
	}
	if damage, err := Verify(stores.directory); err != nil || len(damage) != 2 || damage[0].File != damagedNames[0] || damage[1].File != damagedNames[1] {
		t.Fatalf("Verify = %v, %v; expected %v", damage, err, damagedNames)
	}
	require.NoError(t, stores.directory.Close())
	stores = openStores(t, fileSystem, testKeys)
	if _, _, err := stores.secrets.Load(1); !errors.Is(err, ErrNotFound) || !errors.Is(err, datadir.ErrCorrupt) || stores.shares.Has(1, 1) {
		t.Fatalf("damaged data is still readable: %v", err)
	}
	saveAll()
	datadirtest.RequireNoDamage(t, stores.directory, Verify)
}

func FuzzStoredPayload(f *testing.F) {
	stores, err := tryOpenStores(vfs.NewMem(), testKeys)
	require.NoError(f, err)
	f.Add([]byte("\x00\x00\x00\x00\x00\x00\x00\x01\x00\x02ab"))
	f.Add(make([]byte, 100))
	f.Fuzz(func(t *testing.T, payload []byte) {
		_, _, err := stores.secrets.decryptSecret(1, payload)
		require.ErrorIs(t, err, datadir.ErrCorrupt)
		if len(payload) > 0 {
			require.ErrorIs(t, stores.shares.recoverBatch(1, payload), datadir.ErrCorrupt)
		}
	})
}
