package keyfile

import (
	"crypto/ecdh"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLoadKeyFileWorksOrNamesCause(t *testing.T) {
	path := filepath.Join(t.TempDir(), "trader.key")
	key, generateErr := Generate(path)
	data, readErr := os.ReadFile(path)
	otherKey, otherErr := ecdh.X25519().NewPrivateKey(make([]byte, 32))
	otherEncoded, marshalErr := x509.MarshalPKCS8PrivateKey(otherKey)
	require.NoError(t, errors.Join(generateErr, readErr, otherErr, marshalErr))
	text := string(data)
	for name, test := range map[string]struct {
		text  string
		mode  fs.FileMode
		cause string
	}{
		"CRLF and BOM":     {"\ufeff" + strings.ReplaceAll(text, "\n", "\r\n"), 0o600, ""},
		"blank, indented":  {"\n  " + strings.ReplaceAll(text, "\n", " \n\n\t"), 0o400, ""},
		"no final newline": {strings.TrimSpace(text), 0o600, ""},
		"group access":     {text, 0o660, "chmod 600"},
		"empty":            {"\n", 0o600, "empty"},
		"UTF-16":           {"\xff\xfe-\x00", 0o600, "UTF-16"},
		"truncated":        {text[:50], 0o600, "no complete PEM block"},
		"network file":     {`{"format_version": 1}`, 0o644, "no complete PEM block"},
		"other block type": {strings.ReplaceAll(text, privateKeyBlockType, "OTHER KEY"), 0o600, "OTHER KEY"},
		"two keys":         {text + text, 0o600, "more than one"},
		"X25519":           {string(pem.EncodeToMemory(&pem.Block{Type: privateKeyBlockType, Bytes: otherEncoded})), 0o600, "expected an Ed25519 key"},
		"oversized":        {strings.Repeat(text, 1000), 0o600, "larger than"},
	} {
		require.NoError(t, errors.Join(os.Remove(path), os.WriteFile(path, []byte(test.text), 0o600), os.Chmod(path, test.mode)))
		loaded, err := Load(path)
		if test.cause == "" && !key.Equal(loaded) || test.cause != "" && !strings.Contains(fmt.Sprint(err), test.cause) {
			t.Errorf("%s: error %v, expected %q", name, err, test.cause)
		}
	}
}

func TestOnlyRootMayLetItsGroupReadAKey(t *testing.T) {
	require.NoError(t, checkAccess(0o440, true))
	require.NoError(t, checkAccess(0o640, true))
	require.Error(t, checkAccess(0o640, false))
	require.Error(t, checkAccess(0o444, true))
	require.Error(t, checkAccess(0o460, true))
}
