package keystore

import (
	"bytes"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/storage/keyfile"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func TestGenerateNeverOverwrites(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "node", "keys")
	keys, err := Generate(directory)
	require.NoError(t, err)
	_, err = Generate(directory)
	require.ErrorIs(t, err, fs.ErrExist)
	loaded, err := Load(directory)
	if err != nil || !loaded.Identity.Equal(keys.Identity) || loaded.DecryptionSeed != keys.DecryptionSeed {
		t.Fatalf("Load returned other keys: %v", err)
	}
	require.NoError(t, os.Remove(filepath.Join(directory, decryptionFileName)))
	_, generateErr := Generate(directory)
	_, loadErr := Load(directory)
	require.ErrorIs(t, generateErr, fs.ErrExist)
	require.ErrorIs(t, loadErr, fs.ErrNotExist)

	expected := "keys of " + network.GetIdentity(keys.Identity).String()
	encoded, _ := json.Marshal(keys)
	if printed := fmt.Sprintf("%v|%#v|%x|%s", keys, *keys, keys, bytes.Trim(encoded, `"`)); printed != strings.Repeat(expected+"|", 3)+expected {
		t.Error("printed keys show more than the public identity")
	}
}

func FuzzKeyFile(f *testing.F) {
	encoded := encodeSeed([32]byte{1})
	f.Add(pem.EncodeToMemory(&pem.Block{Type: decryptionBlockType, Bytes: encoded}))
	encoded[9]++
	f.Add(pem.EncodeToMemory(&pem.Block{Type: decryptionBlockType, Bytes: encoded}))
	f.Fuzz(func(t *testing.T, text []byte) {
		contents, _ := keyfile.DecodePEM(text, decryptionBlockType)
		if seed, err := parseSeed(contents); err == nil && !bytes.Equal(encodeSeed(seed), contents) {
			t.Fatalf("accepted the non-canonical seed %x", contents)
		}
	})
}

func TestGenerateCompletesAnInterruptedCreation(t *testing.T) {
	for name, interrupt := range map[string]func(identityPath, decryptionPath string) error{
		"no identity":    func(identityPath, _ string) error { return os.Remove(identityPath) },
		"empty identity": func(identityPath, _ string) error { return os.Truncate(identityPath, 0) },
		"empty seed": func(identityPath, decryptionPath string) error {
			return errors.Join(os.Remove(identityPath), os.Truncate(decryptionPath, 0))
		},
	} {
		directory := t.TempDir()
		first, err := Generate(directory)
		require.NoError(t, err)
		require.NoError(t, interrupt(filepath.Join(directory, IdentityFileName), filepath.Join(directory, decryptionFileName)))
		second, err := Generate(directory)
		require.NoError(t, err, name)
		loaded, err := Load(directory)
		require.NoError(t, err, name)
		require.Equal(t, second, loaded, name)
		require.Equal(t, name != "empty seed", first.DecryptionSeed == second.DecryptionSeed, name)
	}
}
