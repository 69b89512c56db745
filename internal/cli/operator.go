package cli

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	_ "embed"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"text/template"

	"github.com/spf13/cobra"

	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/node/descriptor"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/keystore"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/outputfile"
	"github.com/tuvalo-exchange/tuvalo/network"
)

//go:embed config.toml.tmpl
var configTemplate string

func newNodeCommand() *cobra.Command {
	return newGroup("node", "Create a node's keys, public descriptor and configuration", newNodeInitCommand(), newNodeDescribeCommand())
}

// addMemberFlags adds the flags of a descriptor. The result describes keys with their values.
func addMemberFlags(command *cobra.Command) func(*keystore.Keys) (descriptor.Descriptor, error) {
	var member network.Member
	role := command.Flags().String("role", "", "registry, keyper or gateway")
	command.Flags().StringVar(&member.Name, "name", "", "the node's unique `NAME`")
	command.Flags().StringVar(&member.PeerAddress, "peer-address", "", "`HOST:PORT` at which other nodes reach it")
	command.Flags().StringVar(&member.URL, "url", "", "base `URL` at which clients reach it (https, or http on loopback)")
	command.Flags().BoolVar(&member.NonVoting, "non-voting", false, "a gateway that only adds opening capacity")
	market := command.Flags().String("market", "", "the `NAME` of the market that a gateway is meant for")
	requireFlags(command, "role", "name", "peer-address", "url")
	return func(keys *keystore.Keys) (descriptor.Descriptor, error) {
		described, err := descriptor.New(network.Role(*role), member, keys)
		descriptors := []descriptor.Descriptor{described}
		err = cmp.Or(err, descriptor.AssignMarket(descriptors, *market))
		return descriptors[0], err
	}
}

func newNodeInitCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "init", Short: "Write keys/, descriptor.json and config.toml for a new node; never overwrites", Args: cobra.NoArgs,
		Example: "  tuvalo node init --dir /etc/tuvalo --role keyper --name acme --peer-address keyper.example:7400 --url https://keyper.example:7401",
	}
	directory := command.Flags().String("dir", "", "the node's `DIRECTORY`")
	adminListen := command.Flags().String("admin-listen", node.DefaultAdminListen, "`HOST:PORT` of metrics and operator calls")
	requireFlags(command, "dir")
	describe := addMemberFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		keyDirectory, descriptorFile, configFile := filepath.Join(*directory, "keys"), filepath.Join(*directory, "descriptor.json"), filepath.Join(*directory, "config.toml")
		// Check the flags with a throwaway key first, so that a typo leaves no file behind.
		_, trialKey, _ := ed25519.GenerateKey(nil)
		described, err := describe(&keystore.Keys{Identity: trialKey})
		if err != nil {
			return err
		}
		config, err := renderConfig(described, *adminListen)
		if err != nil {
			return err
		}
		for _, path := range []string{descriptorFile, configFile} {
			if _, err := os.Lstat(path); !errors.Is(err, fs.ErrNotExist) {
				return fmt.Errorf("%s: %w", path, cmp.Or(err, fs.ErrExist))
			}
		}
		keys, err := keystore.Generate(keyDirectory)
		if err != nil {
			return err
		}
		if described, err = describe(keys); err != nil {
			return err
		}
		err = errors.Join(outputfile.Replace(descriptorFile, publicPermissions, writeIndented(described)),
			outputfile.Replace(configFile, publicPermissions, writeBytes(config)))
		if err != nil {
			return err
		}
		return markChanged(printResult(command, described, "created %s %s with identity %s\n  %s: private; back it up\n  %s: public; send it to whoever assembles the genesis\n  %s: review it",
			described.Role, described.Name, described.Identity, keyDirectory, descriptorFile, configFile))
	}
	return command
}

// renderConfig returns a commented configuration file whose listeners match the descriptor.
func renderConfig(described descriptor.Descriptor, adminListen string) ([]byte, error) {
	peerHost, peerPort, peerError := net.SplitHostPort(described.PeerAddress)
	publicURL, urlError := url.Parse(described.URL)
	_, _, adminError := net.SplitHostPort(adminListen)
	if err := errors.Join(peerError, urlError, adminError); err != nil {
		return nil, err
	}
	formatListener := func(host, port string) string {
		if !network.IsLoopbackHost(host) {
			host = ""
		}
		return net.JoinHostPort(host, port)
	}
	defaultPort := map[string]string{"http": "80", "https": "443"}[publicURL.Scheme]
	var text bytes.Buffer
	err := template.Must(template.New("config").Parse(configTemplate)).Execute(&text, map[string]any{
		"Role": described.Role, "Name": described.Name, "TLS": publicURL.Scheme == "https", "AdminListen": adminListen,
		"PeerListen": formatListener(peerHost, peerPort), "PublicListen": formatListener(publicURL.Hostname(), cmp.Or(publicURL.Port(), defaultPort)),
	})
	return text.Bytes(), err
}

func newNodeDescribeCommand() *cobra.Command {
	command := &cobra.Command{Use: "describe", Short: "Print a descriptor for existing keys, for example with a new address", Args: cobra.NoArgs}
	keyDirectory := command.Flags().String("keys", "", "the node's key `DIRECTORY`")
	requireFlags(command, "keys")
	describe := addMemberFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		keys, err := keystore.Load(*keyDirectory)
		if err != nil {
			return err
		}
		described, err := describe(keys)
		if err != nil {
			return err
		}
		if isJSON(command) {
			return printResult(command, described, "")
		}
		return writeIndented(described)(command.OutOrStdout())
	}
	return command
}
