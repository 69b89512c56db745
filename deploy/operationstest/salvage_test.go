package operationstest_test

import (
	"encoding/binary"
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/network"
)

// The only survivor has every bid, but a flipped bit in one round's attestations and in another's settlement.
func TestRecoveryKeepsTheBidsOfADamagedArchive(t *testing.T) {
	t.Parallel()
	d := newDeployment(t)
	counts := map[network.Role]int{network.RoleRegistry: 1, network.RoleKeyper: 1, network.RoleGateway: 2}
	gateways := d.foundNetwork(counts)[network.RoleGateway]
	var rounds []uint64
	for index := range 3 {
		rounds = append(rounds, d.submitBid(fmt.Sprint("bid ", index)))
		d.runCommand("round get +1 %s", networkFlags)
	}
	d.runCommand("round get %d %s", rounds[2]+10, networkFlags)
	d.wipeNodes(gateways[1])
	gateways[0].Stop()

	const settlementType, attestationsType = 1, 2
	damagedTypes := map[uint64]byte{rounds[0]: attestationsType, rounds[1]: settlementType}
	path := gateways[0].join("data/history/archive/000000000001")
	segment := d.readFile(path)
	for rest := segment; len(rest) > 0; {
		payload := rest[8:][:binary.BigEndian.Uint32(rest[4:])]
		if round := binary.BigEndian.Uint64(payload); damagedTypes[round] == payload[8] {
			payload[len(payload)-1] ^= 1
			delete(damagedTypes, round)
		}
		rest = rest[8+len(payload):]
	}
	require.Empty(t, damagedTypes)
	require.NoError(t, os.WriteFile(path, segment, 0o600))

	d.startNodes(gateways...)
	d.waitForStatus(`run "tuvalo admin recover" at gateway0`)
	d.recoverGroup(gateways[0], "")
	d.waitForCompleteHistories(len(gateways))
	for index, round := range rounds {
		d.requireBid(round, fmt.Sprint("bid ", index), "")
		d.runCommand("proof export %d --output proof%[1]d.json %s", round, networkFlags)
	}
}
