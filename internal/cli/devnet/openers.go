package devnet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"slices"
	"strings"

	"github.com/tuvalo-exchange/tuvalo/client"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// RoleOpener is the role of a devnet's openers. Unlike the other roles it is in no roster.
const RoleOpener network.Role = "opener"

// prepareOpeners writes the openers' keys and their list. Openers have no state, so a resumed
// devnet may have any number. Those that it had before keep their addresses, for running clients.
func (c *Cluster) prepareOpeners() error {
	if count := c.options.OpenerCount; count < 0 || count > client.MaxOpeners {
		return fmt.Errorf("openers is %d, expected 0 to %d", count, client.MaxOpeners)
	}
	previous, err := client.LoadOpeners(c.Join(OpenersFileName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for index := range cmp.Or(c.options.OpenerCount, len(previous)) {
		var address string
		name := fmt.Sprint("opener-", index)
		if index < len(previous) {
			address = strings.TrimPrefix(previous[index].URL, "https://")
			err = c.ports.reclaimAddress(address)
		} else {
			address, err = c.ports.allocateAddress()
		}
		if err == nil {
			err = c.addOpener(name, address)
		}
		if err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
	}
	return writeJSON(c.Join(OpenersFileName), client.OpenerList{Openers: c.ListOpeners()})
}

func (c *Cluster) addOpener(name, address string) error {
	keyFile := c.Join(nodesDirectoryName, name, "opener.key")
	opener := &Node{cluster: c, LogFile: c.Join(nodesDirectoryName, name, "node.log")}
	opener.Config.KeyDirectory = c.Join(nodesDirectoryName, name)
	if err := os.MkdirAll(opener.Config.KeyDirectory, 0o700); err != nil {
		return err
	}
	key, err := loadOrGenerateKey(keyFile)
	if err != nil {
		return err
	}
	if opener.Config.AdminListen, err = c.ports.allocateAddress(); err != nil {
		return err
	}
	opener.Role, opener.Member = RoleOpener, network.Member{Name: name, Identity: network.GetIdentity(key), URL: "https://" + address}
	opener.AdminURL = "http://" + opener.Config.AdminListen
	opener.Command = slices.Concat(c.options.Command, []string{
		"opener", "run", "--network", c.Join(NetworkFileName), "--key", keyFile,
		"--listen", address, "--admin-listen", opener.Config.AdminListen,
	})
	c.openers = append(c.openers, opener)
	return nil
}

// ListOpeners returns the contents of openers.json.
func (c *Cluster) ListOpeners() []client.Opener {
	openers := make([]client.Opener, len(c.openers))
	for index, opener := range c.openers {
		openers[index] = client.Opener{URL: opener.URL, Identity: opener.Identity}
	}
	return openers
}

// listProcesses returns the nodes and the openers.
func (c *Cluster) listProcesses() []*Node { return append(c.GetNodes(), c.openers...) }

// checkOpeners fails unless every opener listens. An opener binds its admin address last.
func (c *Cluster) checkOpeners(ctx context.Context) error {
	for _, opener := range c.openers {
		connection, err := new(net.Dialer).DialContext(ctx, "tcp", opener.Config.AdminListen)
		if err != nil {
			return fmt.Errorf("%s: %w", opener.Name, err)
		}
		connection.Close()
	}
	return nil
}
