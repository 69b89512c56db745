package descriptor

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/tuvalo-exchange/tuvalo/internal/testing/networktest"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func TestRosterFileNeedsApprovalsAndItsOwnNetwork(t *testing.T) {
	chain := networktest.New(t, networktest.Options{}).Chain
	unapproved := chain.Genesis.Roster
	unapproved.Version, unapproved.Previous, unapproved.Threshold = 1, chain.Genesis.Roster.ComputeHash(), len(unapproved.Keypers)
	for expected, history := range map[string]RosterHistory{
		"format_version": {FormatVersion: FormatVersion + 1, NetworkID: chain.ID},
		"network_id":     {FormatVersion: FormatVersion},
		"approvals":      {FormatVersion: FormatVersion, NetworkID: chain.ID, Changes: []network.RosterChange{{Roster: unapproved}}},
	} {
		data, _ := json.Marshal(history)
		if _, err := extendChain(chain, data); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected one about %s", err, expected)
		}
	}
}
