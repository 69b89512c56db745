package witness

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/credential"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// The revocation of a trader or a credential is acknowledged only after a registry majority has synced a copy, and
// a recovery repeats those that its survivor lacks. A trader can be enrolled again, so a copy says in which
// generation and at which revision of the traders it was made.

// maxRevocationCount bounds one market's copies, so that they fit into one message. The oldest give way.
const maxRevocationCount = 100_000

type revocation = peerpb.Revocation

// Revocations is what a gateway copies to the registry.
type Revocations struct {
	// Traders maps each trader to the revision of its revocation.
	Traders     map[network.Identity]uint64
	Credentials []credential.ID
}

// compareRevocations puts the latest first. A credential's has no end, and counts as later than any trader's.
func compareRevocations(a, b *revocation) int {
	return cmp.Or(cmp.Compare(b.GetGeneration(), a.GetGeneration()), cmp.Compare(b.GetRevision(), a.GetRevision()),
		bytes.Compare(a.GetSubject(), b.GetSubject()))
}

// mergeRevocations returns the latest revocation of each subject, and omits malformed ones.
func mergeRevocations(lists ...[]*revocation) []*revocation {
	type subject struct {
		id           network.Identity
		isCredential bool
	}
	latest := map[subject]*revocation{}
	for _, next := range slices.Concat(lists...) {
		if len(next.GetSubject()) != len(network.Identity{}) {
			continue
		}
		key := subject{network.Identity(next.GetSubject()), next.GetIsCredential()}
		if latest[key] == nil || compareRevocations(next, latest[key]) < 0 {
			latest[key] = next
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
	name, stored := Subdirectory+"/traders-"+market, &peerpb.Revocations{}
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

// CopyRevocations stores the result of list at a registry majority. It fails if a recovery may have missed them.
func (c *Client) CopyRevocations(ctx context.Context, list func() (Revocations, error)) error {
	before, err := c.group.GetCheckpoint(ctx)
	if err != nil {
		return err
	}
	listed, err := list()
	var copies []*revocation
	for trader, revision := range listed.Traders {
		copies = append(copies, &revocation{Subject: trader[:], Generation: before.Generation.Number, Revision: revision})
	}
	for _, id := range listed.Credentials {
		copies = append(copies, &revocation{Subject: id[:], IsCredential: true, Generation: math.MaxUint64})
	}
	if err != nil || len(copies) == 0 {
		return err
	}
	request := &peerpb.Revocations{Revocations: mergeRevocations(copies)}
	// A registry node of the previous version keeps no copy, which must not stop revocations during an upgrade.
	if _, err := c.callMajority(ctx, transport.KindRevocations, request, true); err != nil {
		return err
	}
	if c.isSuperseded(before.Generation) {
		return errors.New("the gateways were recovered during the revocation")
	}
	return nil
}

// GatherRevocations precedes a claim. It copies what one node more than a majority holds to a majority, because
// one node of the majority that stored a revocation may have a damaged or restored disk.
func (c *Client) GatherRevocations(ctx context.Context, ignoreUnreachable bool) error {
	roster := c.follower.GetChain().GetLatestRoster()
	expectedCount, answerCount := min(roster.GetRegistryMajority()+1, len(roster.Registries)), 0
	var gathered []*revocation
	for answer := range c.callRegistry(ctx, roster, transport.KindGenerationClaim, c.getRecord(), false) {
		gathered = mergeRevocations(gathered, answer.GetRevocations())
		if answerCount++; answerCount == expectedCount {
			break
		}
	}
	if answerCount >= roster.GetRegistryMajority() && answerCount < expectedCount && !ignoreUnreachable {
		return fmt.Errorf("%d registry nodes answered, expected %d, because another may hold the only copy of a revocation; "+
			"start one more, or pass --ignore-unreachable", answerCount, expectedCount)
	}
	_, err := c.callMajority(ctx, transport.KindRevocations, &peerpb.Revocations{Revocations: gathered}, false)
	return err
}
