package recoverytest

import (
	"bytes"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
	"github.com/tuvalo-exchange/tuvalo/internal/cli/devnet"
	"github.com/tuvalo-exchange/tuvalo/internal/gateway/segment"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/devnettest"
	"github.com/tuvalo-exchange/tuvalo/internal/testing/wait"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func (r *run) fetchAttestations(gateway *devnet.Node, first, last network.Round) map[network.Round][]network.Attestation {
	connection := r.connectTo(gateway)
	defer connection.Close()
	attestations := map[network.Round][]network.Attestation{}
	for round := first; round <= last; round++ {
		verified, err := connection.GetProof(r.ctx, round)
		require.NoError(r, err)
		attestations[round] = verified.Proof.Attestations
	}
	return attestations
}

// Promise 6 lets a recovery change only a proof that no survivor holds.
func TestRecoveryKeepsEveryProofThatASurvivorHolds(t *testing.T) {
	t.Parallel()
	r := newRun(t, devnettest.Start(t, devnet.Options{KeyperCount: 4, Threshold: 3, GatewayCount: 3, EpochDuration: time.Hour}), "", 1)
	keypers := r.GetNodes(network.RoleKeyper)
	keypers[3].Stop()
	progress, err := r.client.GetProgress(r.ctx)
	require.NoError(t, err)
	first := max(progress.FirstScheduledRound, r.Genesis.GetDueRound(time.Now())+1)
	r.waitForReport()
	last := first + 10
	expected := r.fetchAttestations(r.gateways[0], first, last)

	// A proof that is collected again now has another signer.
	keypers[0].Stop()
	require.NoError(t, keypers[3].Start())
	r.restartNodes(r.gateways[1:], r.wipeDisk)
	r.recoverGroup(r.gateways, false)
	for _, gateway := range r.gateways {
		require.Equal(t, expected, r.fetchAttestations(gateway, first, last), "%s violates held_proof_survives", gateway.Name)
	}
}

// The newest survivor has lost its archive. An older one has only the start of the same segment, and probably log entries that it cannot apply.
func TestRecoveryKeepsTheProofsThatOnlyAnOlderSurvivorHolds(t *testing.T) {
	t.Parallel()
	r := newRun(t, devnettest.Start(t, devnet.Options{KeyperCount: 4, Threshold: 3, GatewayCount: 5, EpochDuration: time.Hour}), "", 1)
	keypers, older, newest := r.GetNodes(network.RoleKeyper), r.gateways[0], r.gateways[1]
	keypers[3].Stop()
	progress, err := r.client.GetProgress(r.ctx)
	require.NoError(t, err)
	first := max(progress.FirstScheduledRound, r.Genesis.GetDueRound(time.Now())+1)
	last := first + 10
	expected := r.fetchAttestations(older, first, last)
	// Only a later entry stores the commit index, so the last proof is probably unapplied after the restart.
	older.Kill()
	later := r.Genesis.GetDueRound(time.Now()) + 3
	r.fetchAttestations(newest, later, later)

	r.requireProofsAfterArchiveLoss(first, last, expected)
}

// The newest survivor has joined from a snapshot, so its log does not show that the former leader's last entries are committed.
func TestRecoveryKeepsTheLastProofsOfAFormerLeader(t *testing.T) {
	t.Parallel()
	r, first, last, expected := killLeaderAfterProofs(t)
	r.requireProofsAfterArchiveLoss(first, last, expected)
}

// The newest survivor loses the last record of the last proof, and keeps a later attestation.
// If that record has several attestations, so that the others make no proof, it loses the next round's records too.
func TestRecoveryPutsTheLastProofOfAFormerLeaderBeforeALaterAttestation(t *testing.T) {
	t.Parallel()
	r, first, last, expected := killLeaderAfterProofs(t)
	newest := r.gateways[1]
	next := r.fetchAttestations(newest, last+1, last+1)[last+1]
	require.NoError(t, r.GetNodes(network.RoleKeyper)[3].Start())
	wait.Until(t, wait.NewCheck("a later attestation", func() bool {
		request := connect.NewRequest(&tuvalov1.GetProofsRequest{FirstRound: uint64(last), Count: 1, IncludeLaterAttestations: true})
		response, err := tuvalov1connect.NewProofServiceClient(http.DefaultClient, newest.URL).GetProofs(r.ctx, request)
		return err == nil && len(response.Msg.GetProofs()[0].GetLaterAttestations()) > 0
	}))
	// The newest survivor cannot replay the later attestation from its log.
	r.restartNodes([]*devnet.Node{newest}, r.wipeDisk)
	wait.Until(t, func() error { return r.checkReady([]*devnet.Node{newest}) })
	r.fetchAttestations(newest, last, last)
	r.requireProofsAfterDamage(first, last, expected, func(path string) error {
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		const recordPrefixSize, attestationSize = 8 + 9 + 10, 74
		start := bytes.Index(data, expected[last][2].Signature[:])
		end := start + len(network.Signature{})
		for index := 1; index >= 0 && bytes.Index(data, expected[last][index].Signature[:]) == start-attestationSize; index-- {
			start, end = start-attestationSize, max(end, bytes.Index(data, next[2].Signature[:]))
		}
		clear(data[start-recordPrefixSize : end])
		return os.WriteFile(path, data, 0o600)
	})
}

// killLeaderAfterProofs kills the first gateway, which has served expected as the leader, and replaces the second one's disk.
func killLeaderAfterProofs(t *testing.T) (r *run, first, last network.Round, expected map[network.Round][]network.Attestation) {
	r = newRun(t, devnettest.Start(t, devnet.Options{KeyperCount: 4, Threshold: 3, GatewayCount: 5, EpochDuration: time.Hour}), "", 1)
	r.GetNodes(network.RoleKeyper)[3].Stop()
	r.waitForReport()
	wait.Until(t, func() error {
		r.gateways = append(r.gateways[1:len(r.gateways):len(r.gateways)], r.gateways[0])
		return r.checkMetric(r.gateways[0], "tuvalo_replication_is_leader", 1)
	})
	older, newest := r.gateways[0], r.gateways[1]
	progress, err := r.client.GetProgress(r.ctx)
	require.NoError(t, err)
	first = max(progress.FirstScheduledRound, r.Genesis.GetDueRound(time.Now())+1)
	last = first + 3
	expected = r.fetchAttestations(older, first, last)
	older.Kill()
	later := r.Genesis.GetDueRound(time.Now()) + 3
	r.fetchAttestations(newest, later, later)
	r.restartNodes([]*devnet.Node{newest}, r.wipeDisk)
	wait.Until(t, func() error { return r.checkReady([]*devnet.Node{newest}) })
	r.fetchAttestations(newest, later, later)
	return r, first, last, expected
}

// requireProofsAfterArchiveLoss recovers from the second gateway, without its archive, and the stopped first one.
// A proof that is collected again has the stopped last keyper in place of the first.
func (r *run) requireProofsAfterArchiveLoss(first, last network.Round, expected map[network.Round][]network.Attestation) {
	r.requireProofsAfterDamage(first, last, expected, os.Remove)
}

func (r *run) requireProofsAfterDamage(first, last network.Round, expected map[network.Round][]network.Attestation, damageFile func(path string) error) {
	t, keypers, older, newest := r.T, r.GetNodes(network.RoleKeyper), r.gateways[0], r.gateways[1]
	keypers[0].Stop()
	newest.Stop()
	r.restartNodes(r.gateways[2:], r.wipeDisk)
	segments, err := filepath.Glob(filepath.Join(newest.Config.DataDirectory, segment.GetArchiveID(first).String()+"*"))
	require.NoError(t, err)
	require.NotEmpty(t, segments)
	for _, path := range segments {
		require.NoError(t, damageFile(path))
	}
	r.restartNodes([]*devnet.Node{older, newest, keypers[3]}, keepDisk)
	// The flag would give up the older survivor before it has connected. Only the first keyper is down.
	wait.Until(t, func() error { return r.checkMetric(newest, "tuvalo_mesh_connected_peers", len(r.GetNodes())-2) })
	service := tuvalov1connect.NewRecoveryServiceClient(devnettest.NewAdminClient(), newest.AdminURL)
	wait.UntilEvery(t, 200*time.Millisecond, func() error {
		_, err := service.RecoverGroup(r.ctx, connect.NewRequest(&tuvalov1.RecoverGroupRequest{DiscardLostRounds: true, IgnoreUnreachable: true}))
		return err
	})
	for _, gateway := range r.gateways {
		require.Equal(t, expected, r.fetchAttestations(gateway, first, last), "%s violates held_proof_survives", gateway.Name)
	}
}

func TestProofThatARecoveryHasLostIsMarked(t *testing.T) {
	t.Parallel()
	r := newRun(t, devnettest.Start(t, devnet.Options{KeyperCount: 1, Threshold: 1, GatewayCount: 1, EpochDuration: time.Hour}), "", 1)
	fetchMark := func(round network.Round) bool {
		connection := r.connectTo(r.gateways[0])
		defer connection.Close()
		verified, err := connection.GetProof(r.ctx, round)
		require.NoError(t, err)
		return verified.Proof.MayHaveChanged
	}
	progress, err := r.client.GetProgress(r.ctx)
	require.NoError(t, err)
	lost := max(progress.FirstScheduledRound, r.Genesis.GetDueRound(time.Now())+1)
	require.False(t, fetchMark(lost))
	r.waitForReport()
	r.restartNodes(r.gateways, r.wipeDisk)
	r.recoverGroup(r.gateways, false)
	require.True(t, fetchMark(lost))
	require.False(t, fetchMark(r.Genesis.GetDueRound(time.Now())+2))
}
