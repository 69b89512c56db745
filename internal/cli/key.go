package cli

import (
	"crypto/ed25519"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/tuvalo-exchange/tuvalo/internal/storage/keyfile"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/keystore"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// loadSigningKey reads a key file, or the identity key of a node's key directory.
func loadSigningKey(path string) (ed25519.PrivateKey, error) {
	if info, err := os.Stat(path); err == nil && info.IsDir() {
		path = filepath.Join(path, keystore.IdentityFileName)
	}
	return keyfile.Load(path)
}

func newKeyCommand() *cobra.Command {
	newSubcommand := func(use, summary string, getKey func(path string) (ed25519.PrivateKey, error), isChange bool) *cobra.Command {
		return &cobra.Command{Use: use, Short: summary, Args: cobra.ExactArgs(1), RunE: func(command *cobra.Command, arguments []string) error {
			key, err := getKey(arguments[0])
			if err != nil {
				return err
			}
			identity := network.GetIdentity(key)
			if err = printResult(command, map[string]any{"identity": identity}, "%s", identity); isChange {
				return markChanged(err)
			}
			return err
		}}
	}
	return newGroup("key", "Manage the key file of a trader or the exchange",
		newSubcommand("generate FILE", "Write a new key and print its public identity; never overwrites", keyfile.Generate, true),
		newSubcommand("show FILE", "Print the public identity of a key", loadSigningKey, false))
}

func newTokenCommand() *cobra.Command {
	command := &cobra.Command{Use: "token", Short: "Print a bearer token for calling the exchange's API with curl", Args: cobra.NoArgs}
	lifetime := command.Flags().Duration("lifetime", time.Hour, "how long the token is valid: at most 24h with the root key, and never longer than a credential")
	return attachSession(command, sessionFlags{key: exchangeKey, timeout: noTimeout}, func(s *session, _ []string) error {
		if *lifetime <= 0 {
			return fmt.Errorf("--lifetime is %s, expected a positive duration", *lifetime)
		}
		exchange, err := s.client.NewExchangeWithCredential(s.credential)
		if err != nil {
			return err
		}
		token, err := exchange.IssueToken(*lifetime)
		if err != nil {
			return err
		}
		return printResult(command, map[string]any{"token": token, "expires_at": time.Now().Add(*lifetime).UTC().Truncate(time.Second)}, "%s", token)
	})
}
