// Package bidlogtest replicates a bid log in memory, with replicas that lag on
// request, and seals bids for it. Production code must not import it.
package bidlogtest

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"math"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/bid"
	"github.com/tuvalo-exchange/tuvalo/internal/crypto/digest"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/bidlog"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/segment"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/auction"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir/datadirtest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/networktest"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// Cluster is a network with a committed sequence of commands.
type Cluster struct {
	*networktest.Network
	// Leader has applied every command.
	Leader *Replica
	// ActiveFormat is the result of GetActiveFormat at every replica.
	ActiveFormat uint32
	// CommitLatency delays each proposal, for tests with a virtual clock.
	CommitLatency time.Duration
	// Transmit, if set, blocks each proposal and each read barrier like a link that carries its bytes.
	Transmit func(byteCount int)

	t        testing.TB
	mutex    sync.Mutex
	commands [][]byte
}

// Replica applies commands only in CatchUp and in a read barrier, unless it is the leader.
type Replica struct {
	*bidlog.Log
	cluster      *Cluster
	machine      *bidlog.Machine
	Store        *pebble.DB
	appliedCount int
	// History is in Directory, which is in memory.
	History   *segment.Store
	Directory *datadir.Directory
	// AfterView, if set, runs at the end of each view.
	AfterView func()
	// ProposalError, if set, replaces the result of each proposal after its commit, like a lost response of the leader.
	ProposalError error
}

// NewCluster returns a cluster with an empty log in the newest format.
func NewCluster(t testing.TB) *Cluster {
	cluster := NewLegacyCluster(t)
	cluster.Activate()
	return cluster
}

// Activate commits the activation of bidlog.SegmentFormat, which a nil command stands for.
func (c *Cluster) Activate() {
	_, err := c.Leader.Propose(context.Background(), nil)
	require.NoError(c.t, err)
}

// NewLegacyCluster returns a cluster with an empty log in bidlog.LegacyFormat.
func NewLegacyCluster(t testing.TB) *Cluster {
	cluster := &Cluster{Network: networktest.New(t, networktest.Options{}), ActiveFormat: bidlog.ReceiptTimeFormat, t: t}
	cluster.Leader = cluster.AddReplica()
	return cluster
}

// AddReplica returns a replica that has applied nothing.
func (c *Cluster) AddReplica() *Replica {
	store, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	require.NoError(c.t, err)
	c.t.Cleanup(func() { require.NoError(c.t, store.Close()) })
	replica := &Replica{cluster: c, Store: store, Directory: datadirtest.Open(c.t, vfs.NewMem())}
	replica.Restart()
	return replica
}

// Restart discards the replica's memory and loads its stored state.
func (r *Replica) Restart() {
	if r.History != nil {
		require.NoError(r.cluster.t, r.History.Close())
	}
	var err error
	r.History, err = segment.Open(segment.Config{Directory: r.Directory, Log: slog.New(slog.DiscardHandler)})
	require.NoError(r.cluster.t, err)
	r.machine = bidlog.NewMachine(r.History)
	require.NoError(r.cluster.t, r.machine.Load(r.Store))
	r.Log = bidlog.NewLog(r.machine, r)
}

// applyCommands applies all new commands in one batch and returns the result of the last.
func (r *Replica) applyCommands() (result []byte, err error) {
	batch := r.Store.NewIndexedBatch()
	defer batch.Close()
	isLegacy := r.GetProgress().Format == bidlog.LegacyFormat
	for ; r.appliedCount < len(r.cluster.commands); r.appliedCount++ {
		if command := r.cluster.commands[r.appliedCount]; command == nil {
			err = r.machine.ActivateFormat(batch, bidlog.SegmentFormat)
			isLegacy = false
		} else {
			earlierCount := batch.Count()
			result, err = r.machine.Apply(batch, uint64(r.appliedCount+1), command)
			if err == nil {
				err = r.checkListedWrites(batch, earlierCount, command, isLegacy)
			}
		}
		if err != nil {
			return nil, err
		}
	}
	if err := batch.Commit(pebble.NoSync); err != nil {
		return nil, err
	}
	r.machine.Committed(uint64(r.appliedCount))
	return result, nil
}

// ListUnappliedCommands returns the commands that CatchUp would apply.
func (r *Replica) ListUnappliedCommands() [][]byte {
	r.cluster.mutex.Lock()
	defer r.cluster.mutex.Unlock()
	return r.cluster.commands[r.appliedCount:]
}

func (c *Cluster) transmit(byteCount int) {
	if c.Transmit != nil {
		c.Transmit(byteCount)
	}
}

// Propose commits command and applies it at the leader alone.
func (r *Replica) Propose(_ context.Context, command []byte) ([]byte, error) {
	time.Sleep(r.cluster.CommitLatency)
	r.cluster.transmit(len(command))
	r.cluster.mutex.Lock()
	defer r.cluster.mutex.Unlock()
	r.cluster.commands = append(r.cluster.commands, command)
	result, err := r.cluster.Leader.applyCommands()
	if r.ProposalError != nil {
		return nil, r.ProposalError
	}
	return result, err
}

// GetActiveFormat returns the cluster's ActiveFormat.
func (r *Replica) GetActiveFormat() uint32 { return r.cluster.ActiveFormat }

// WaitReadIndex applies every committed command.
func (r *Replica) WaitReadIndex(context.Context) error {
	r.cluster.transmit(0)
	r.cluster.mutex.Lock()
	defer r.cluster.mutex.Unlock()
	_, err := r.applyCommands()
	return err
}

// CatchUp applies every committed command.
func (r *Replica) CatchUp() { require.NoError(r.cluster.t, r.WaitReadIndex(context.Background())) }

// View reads a snapshot of the replica's state.
func (r *Replica) View(read func(pebble.Reader) error) error {
	snapshot := r.Store.NewSnapshot()
	defer snapshot.Close()
	if r.AfterView != nil {
		defer r.AfterView()
	}
	return read(snapshot)
}

// EnrollTrader enrols and returns the trader that label names.
func (c *Cluster) EnrollTrader(label string, bidsPerSecond uint32) ed25519.PrivateKey {
	key := c.DeriveKey(label)
	c.changeTrader(bidlog.Trader{Identity: network.GetIdentity(key), BidsPerSecond: bidsPerSecond}, false)
	return key
}

// RevokeTrader revokes the trader with the given key.
func (c *Cluster) RevokeTrader(key ed25519.PrivateKey) {
	c.changeTrader(bidlog.Trader{Identity: network.GetIdentity(key)}, true)
}

func (c *Cluster) changeTrader(trader bidlog.Trader, isRevocation bool) {
	if c.Leader.GetProgress().Format == bidlog.LegacyFormat {
		c.changeLegacyTrader(trader, isRevocation)
		return
	}
	_, err := c.Leader.ChangeTraders(context.Background(), bidlog.TraderChange{
		ID: bid.NewID(), KnownRevision: math.MaxUint64, IsRevocation: isRevocation, Traders: []bidlog.Trader{trader},
	})
	require.NoError(c.t, err)
}

// NewSealer returns a sealer for round under its scheduled epoch.
func (c *Cluster) NewSealer(round network.Round) *bid.Sealer {
	sealer, err := bid.NewSealer(bid.NewTarget(c.Chain.ID, c.GetEntry(round).Epoch, round))
	require.NoError(c.t, err)
	return sealer
}

// NewAuctionSealer returns a sealer for one closing round of an auction, whose identity is GetAuctionIdentity(number).
func (c *Cluster) NewAuctionSealer(number auction.Number, closingRound network.Round) *bid.Sealer {
	publicKey := c.GetEpoch(1).Verified.Record.PublicKey
	sealer, err := bid.NewSealer(bid.NewAuctionTarget(c.Chain.ID, uint64(number), GetAuctionIdentity(number), publicKey, closingRound))
	require.NoError(c.t, err)
	return sealer
}

// GetAuctionIdentity returns an identity that only the auction with number has.
func GetAuctionIdentity(number auction.Number) network.Hash {
	return sha256.Sum256(fmt.Append(nil, "auction ", number))
}

// Seal seals payload as a bid that is ready for Log.Submit.
func (c *Cluster) Seal(encapsulation *bid.Encapsulation, id bid.ID, payload []byte) *bidlog.Submission {
	sealed, err := encapsulation.Seal(id, payload)
	require.NoError(c.t, err)
	points, _ := bid.DecodePoints([]*bid.Sealed{sealed})
	return &bidlog.Submission{Sealed: sealed, Hash: sealed.ComputeHash(), Point: points[0]}
}

// SealMany seals count bids that share encapsulation. Their IDs are random and equal their payloads.
func (c *Cluster) SealMany(encapsulation *bid.Encapsulation, count int) []*bidlog.Submission {
	point := c.Seal(encapsulation, bid.ID{}, nil).Point
	submissions := make([]*bidlog.Submission, count)
	for i := range submissions {
		id := bid.NewID()
		sealed, err := encapsulation.Seal(id, id[:])
		require.NoError(c.t, err)
		submissions[i] = &bidlog.Submission{Sealed: sealed, Hash: sealed.ComputeHash(), Point: point}
	}
	return submissions
}

// Submit replicates submissions and returns their verdicts.
func (c *Cluster) Submit(submissions ...*bidlog.Submission) []bidlog.Verdict {
	if c.Leader.GetProgress().Format == bidlog.LegacyFormat {
		return c.submitLegacy(submissions)
	}
	verdicts, err := c.Leader.Submit(context.Background(), submissions)
	require.NoError(c.t, err)
	return verdicts
}

// CloseRounds replicates a close.
func (c *Cluster) CloseRounds(triggered, released network.Round) {
	require.NoError(c.t, c.Leader.CloseRounds(context.Background(), triggered, released))
}

// Edit returns a copy of sealed that edit has changed and trader has signed again.
func (c *Cluster) Edit(sealed *bid.Sealed, trader ed25519.PrivateKey, edit func(unsigned []byte)) *bid.Sealed {
	unsigned := bytes.Clone(sealed.Bytes()[:len(sealed.Bytes())-ed25519.SignatureSize])
	edit(unsigned)
	hash := sha256.Sum256(unsigned)
	signature := network.Sign(trader, digest.New("tuvalo/bid/v1").AddFixed(c.Chain.ID[:]).AddFixed(hash[:]).Sum())
	edited, err := bid.Parse(append(unsigned, signature[:]...))
	require.NoError(c.t, err)
	require.NoError(c.t, edited.VerifySignature(c.Chain.ID))
	return edited
}
