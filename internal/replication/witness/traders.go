package witness

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// A trader's revocation is acknowledged only after a registry majority has synced a copy, and a recovery repeats
// those that its survivor lacks. A trader can be enrolled again, so a copy says in which generation and at which
// revision of the traders it was made.

// maxRevocationCount bounds one market's copies, so that they fit into one message. The oldest give way.
const maxRevocationCount = 100_000

type revocation = peerpb.TraderRevocation

// compareRevocations puts the latest first.
func compareRevocations(a, b *revocation) int {
	return cmp.Or(cmp.Compare(b.GetGeneration(), a.GetGeneration()), cmp.Compare(b.GetRevision(), a.GetRevision()),
		bytes.Compare(a.GetTrader(), b.GetTrader()))
}

// mergeRevocations returns the latest revocation of each trader, and omits malformed ones.
func mergeRevocations(lists ...[]*revocation) []*revocation {
	latest := map[network.Identity]*revocation{}
	for _, next := range slices.Concat(lists...) {
		if len(next.GetTrader()) != len(network.Identity{}) {
			continue
		}
		if trader := network.Identity(next.GetTrader()); latest[trader] == nil || compareRevocations(next, latest[trader]) < 0 {
			latest[trader] = next
		}
	}
	return slices.SortedFunc(maps.Values(latest), compareRevocations)[:min(len(latest), maxRevocationCount)]
}

// isMissing reports whether a survivor, whose last change of the trader has traderRevision, may lack copied.
// Its generation has repeated the revocations of the earlier ones when it started.
func isMissing(copied *revocation, survivorNumber, traderRevision uint64) bool {
	return cmp.Or(cmp.Compare(copied.GetGeneration(), survivorNumber), cmp.Compare(copied.GetRevision(), traderRevision)) > 0
}

// revocationFiles holds a registry node's copies, in one file per market.
type revocationFiles struct {
	directory *datadir.Directory
	mutex     sync.Mutex
}

// addRevocations returns all copies of market. It replaces a damaged file, which the leader's next copy makes up for.
func (f *revocationFiles) addRevocations(market string, added []*revocation) ([]*revocation, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	name, stored := Subdirectory+"/traders-"+market, &peerpb.TraderRevocations{}
	data, readErr := f.directory.ReadFile(name)
	if readErr != nil && !datadir.IsLost(readErr) {
		return nil, readErr
	}
	if err := proto.Unmarshal(data, stored); err != nil {
		return nil, fmt.Errorf("read %s: %w", name, err)
	}
	stored.Revocations = mergeRevocations(stored.GetRevocations(), added)
	merged, err := proto.Marshal(stored)
	if isDamaged := readErr != nil && !errors.Is(readErr, datadir.ErrNotFound); err == nil && (isDamaged || !bytes.Equal(merged, data)) {
		err = f.directory.WriteFile(name, merged)
	}
	return stored.GetRevocations(), err
}

// CopyRevocations stores the result of list, which maps revoked traders to the revision of their revocation, at a
// registry majority. It fails if a recovery may have missed them.
func (c *Client) CopyRevocations(ctx context.Context, list func() (map[network.Identity]uint64, error)) error {
	before, err := c.group.GetCheckpoint(ctx)
	if err != nil {
		return err
	}
	revisions, err := list()
	if err != nil || len(revisions) == 0 {
		return err
	}
	var copies []*revocation
	for trader, revision := range revisions {
		copies = append(copies, &revocation{Trader: trader[:], Generation: before.Generation.Number, Revision: revision})
	}
	request := &peerpb.TraderRevocations{Revocations: mergeRevocations(copies)}
	// A registry node of the previous version keeps no copy, which must not stop revocations during an upgrade.
	if _, err := c.callMajority(ctx, transport.KindTraderRevocations, request, true); err != nil {
		return err
	}
	if c.isSuperseded(before.Generation) {
		return errors.New("the gateways were recovered during the revocation")
	}
	return nil
}
