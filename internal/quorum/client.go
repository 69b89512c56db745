package quorum

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/node/registrysync"
	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// CallTimeout is how long a paused keyper can delay one call to all.
	CallTimeout = 2 * time.Second
	// probeInterval separates the calls to a keyper that has timed out.
	probeInterval = 100 * time.Millisecond
)

// MissingKeyperAdvice follows a status that too few keypers answer. A restored node cannot tell retired keypers from lost ones,
// and lifting the minimum would hide that restore from their successors.
const MissingKeyperAdvice = `start the keypers or repair their links; if this node's data is from before they were replaced, restart a registry node ` +
	`with a recent "tuvalo committee export" as its roster_file; only if the current keypers are lost for good, run "tuvalo admin keyper-minimum lift" at each registry node`

// ErrNoQuorum marks a call that too few keypers have answered. A write may have reached some of them.
var ErrNoQuorum = errors.New("too few keypers are reachable")

// mesh is the part of transport.Mesh that a Client uses.
type mesh interface {
	transport.Caller
	GetWireLevel(peer network.Identity) int
}

// Client applies the quorum rule to one node's calls to the keypers. It is safe for concurrent use.
type Client struct {
	networkID network.Hash
	key       ed25519.PrivateKey
	mesh      mesh
	topology  topology
	isLifted  atomic.Bool
	// timedOut has the network.Identity of each keyper whose last call has timed out as a key.
	timedOut sync.Map
}

// NewClient may be called only during setup.
func NewClient(runtime *node.Runtime, follower *registrysync.Follower) *Client {
	c := &Client{networkID: runtime.Chain.ID, key: runtime.Keys.Identity, mesh: runtime.Mesh, topology: scheduleTopology{follower, runtime.Mesh}}
	if runtime.Role != network.RoleKeyper { // A keyper only reads.
		runtime.Go("keyper probes", c.runProbes)
		runtime.OnStatus(c.addWarning)
	}
	return c
}

// addWarning adds no problem, because a gateway that is not ready would not be asked for released rounds either.
func (c *Client) addWarning(status *tuvalov1.NodeStatus) {
	if c.IsLifted() {
		status.Warnings = append(status.Warnings, "the keyper minimum is lifted, so a restore of both the registry and the gateways can lose "+
			`bids without a mark; once the keypers run, run "tuvalo admin keyper-minimum restore" at each registry node`)
	} else if err := c.CheckMinimum(); err != nil {
		status.Warnings = append(status.Warnings, fmt.Sprintf("no receipt or change can be confirmed: %v; %s%s", err, c.describeTimeouts(), MissingKeyperAdvice))
	}
}

// SetLifted lets writes succeed with any number of holders. A restore of both groups can then go undetected.
func (c *Client) SetLifted(isLifted bool) { c.isLifted.Store(isLifted) }

// IsLifted returns the last argument of SetLifted.
func (c *Client) IsLifted() bool { return c.isLifted.Load() }

// GetServingCommittee returns the roster whose keypers take writes.
func (c *Client) GetServingCommittee() (*network.Roster, error) {
	return c.topology.GetServingCommittee()
}

// getMinimum returns the fewest keypers that share one with every threshold.
func getMinimum(committee *network.Roster) int {
	return len(committee.Keypers) - committee.Threshold + 1
}

func listKeypers(committee *network.Roster, isSelected func(network.Identity) bool) (keypers []network.Identity) {
	for _, keyper := range committee.Keypers {
		if isSelected(keyper.Identity) {
			keypers = append(keypers, keyper.Identity)
		}
	}
	return keypers
}

func (c *Client) isConnected(keyper network.Identity) bool { return c.mesh.GetWireLevel(keyper) > 0 }

func (c *Client) isResponsive(keyper network.Identity) bool {
	_, hasTimedOut := c.timedOut.Load(keyper)
	return c.isConnected(keyper) && !hasTimedOut
}

// IsThresholdConnected reports whether a threshold of the serving committee is connected.
func (c *Client) IsThresholdConnected() bool {
	committee, err := c.GetServingCommittee()
	return err == nil && len(listKeypers(committee, c.isConnected)) >= committee.Threshold
}

// CheckMinimum returns ErrNoQuorum if a write is bound to fail. It performs no I/O.
func (c *Client) CheckMinimum() error {
	if c.IsLifted() {
		return nil
	}
	committee, err := c.GetServingCommittee()
	if err != nil {
		return fmt.Errorf("%w: %w", ErrNoQuorum, err)
	}
	return c.CheckCommittee(committee)
}

// CheckCommittee is CheckMinimum for any committee, whether or not the minimum is lifted.
func (c *Client) CheckCommittee(committee *network.Roster) error {
	// Each request with bids calls this, so it stops at the minimum.
	count, minimum := 0, getMinimum(committee)
	for index := 0; index < len(committee.Keypers) && count < minimum; index++ {
		if c.isResponsive(committee.Keypers[index].Identity) {
			count++
		}
	}
	return checkCount(committee, count, minimum, nil)
}

// checkCount adds cause, which is one keyper's failure or nil, to its error.
func checkCount(committee *network.Roster, count, expectedCount int, cause error) error {
	if count >= expectedCount {
		return nil
	}
	err := fmt.Errorf("%w: %d of %d, expected at least %d", ErrNoQuorum, count, len(committee.Keypers), expectedCount)
	if cause != nil {
		// A keyper chooses this text. Wrapping would also make its timeout look like the caller's.
		return fmt.Errorf("%w; one failed with %.200q", err, cause.Error())
	}
	return err
}

// Confirm runs call for the keypers of committee. It returns nil once a threshold of the calls has succeeded, or
// the minimum if all others have failed or timed out. It does not wait again for a keyper that has timed out, unless it needs that one.
func (c *Client) Confirm(ctx context.Context, committee *network.Roster, call func(context.Context, network.Identity) error) error {
	err := c.ConfirmWithMinimum(ctx, committee, call)
	if errors.Is(err, ErrNoQuorum) && c.IsLifted() {
		return nil
	}
	return err
}

// ConfirmWithMinimum is Confirm, but reports too few holders also while the minimum is lifted.
func (c *Client) ConfirmWithMinimum(ctx context.Context, committee *network.Roster, call func(context.Context, network.Identity) error) error {
	return c.confirmHolders(ctx, committee, getMinimum(committee), call)
}

// confirmWithThreshold is Confirm without the minimum, whether or not that is lifted.
func (c *Client) confirmWithThreshold(ctx context.Context, committee *network.Roster, call func(context.Context, network.Identity) error) error {
	return c.confirmHolders(ctx, committee, committee.Threshold, call)
}

func (c *Client) confirmHolders(ctx context.Context, committee *network.Roster, minimum int, call func(context.Context, network.Identity) error) error {
	keypers := listKeypers(committee, c.isResponsive)
	if len(keypers) < minimum && !c.IsLifted() {
		keypers = listKeypers(committee, c.isConnected)
	}
	callContext, cancel := context.WithTimeout(ctx, CallTimeout)
	defer cancel()
	var cause error
	holderCount := 0
	for result := range transport.CallAll(callContext, keypers, func(ctx context.Context, keyper network.Identity) (struct{}, error) {
		return struct{}{}, call(ctx, keyper)
	}) {
		if ctx.Err() != nil {
			return ctx.Err() // The caller's deadline says nothing about a keyper.
		}
		c.recordResult(result.Peer, result.Err)
		if result.Err != nil {
			cause = result.Err
		} else if holderCount++; holderCount == committee.Threshold {
			break
		}
	}
	return checkCount(committee, holderCount, minimum, cause)
}

func (c *Client) recordResult(keyper network.Identity, err error) {
	if errors.Is(err, context.DeadlineExceeded) {
		c.timedOut.Store(keyper, true)
	} else {
		c.timedOut.Delete(keyper)
	}
}

// runProbes calls the keypers that have timed out, so that writes reach them again once their links and disks work.
func (c *Client) runProbes(ctx context.Context) error {
	probe := transport.NewCall[peerpb.QuorumResponse](c.mesh, transport.KindRegister, &peerpb.QuorumRequest{AwaitsSync: true})
	for wakeup.Sleep(ctx, probeInterval) {
		var keypers []network.Identity
		for keyper := range c.timedOut.Range {
			keypers = append(keypers, keyper.(network.Identity))
		}
		callContext, cancel := context.WithTimeout(ctx, CallTimeout)
		for result := range transport.CallAll(callContext, keypers, probe) {
			c.recordResult(result.Peer, result.Err)
		}
		cancel()
	}
	return nil
}
