package descriptor

import (
	"fmt"
	"io"
	"os"

	"github.com/tuvalo-exchange/tuvalo/network"
)

// RosterHistory is the file that "tuvalo committee export" writes. It needs no
// trust, because every change carries its approvals.
type RosterHistory struct {
	FormatVersion int                    `json:"format_version"`
	NetworkID     network.Hash           `json:"network_id"`
	Changes       []network.RosterChange `json:"roster_changes"`
}

// NewRosterHistory returns every change of chain.
func NewRosterHistory(chain *network.Chain) RosterHistory {
	return RosterHistory{FormatVersion: FormatVersion, NetworkID: chain.ID, Changes: chain.GetChangesAfter(0)}
}

// CheckExtends fails unless earlier holds a RosterHistory with whose rosters h begins.
func (h RosterHistory) CheckExtends(earlier io.Reader) error {
	var previous RosterHistory
	data, err := io.ReadAll(earlier)
	if err != nil {
		return err
	}
	if network.DecodeJSON(data, &previous) != nil || previous.NetworkID != h.NetworkID {
		return fmt.Errorf("it is no roster file of network %s", h.NetworkID)
	}
	for index, change := range previous.Changes {
		if index >= len(h.Changes) || change.Roster.ComputeHash() != h.Changes[index].Roster.ComputeHash() {
			return fmt.Errorf("it has a roster of version %d that the network lacks", change.Roster.Version)
		}
	}
	return nil
}

// ExtendChainFromFile verifies and appends the changes of a RosterHistory file that chain lacks.
func ExtendChainFromFile(chain *network.Chain, path string) (*network.Chain, error) {
	data, err := os.ReadFile(path)
	if err == nil {
		chain, err = extendChain(chain, data)
	}
	if err != nil {
		return nil, fmt.Errorf("roster file %s: %w", path, err)
	}
	return chain, nil
}

func extendChain(chain *network.Chain, data []byte) (_ *network.Chain, err error) {
	var history RosterHistory
	switch err := network.DecodeJSON(data, &history); {
	case err != nil:
		return nil, err
	case history.FormatVersion != FormatVersion:
		return nil, fmt.Errorf("format_version is %d, expected %d", history.FormatVersion, FormatVersion)
	case history.NetworkID != chain.ID:
		return nil, fmt.Errorf("network_id is %s, but the genesis has ID %s", history.NetworkID, chain.ID)
	}
	for _, change := range history.Changes {
		if change.Roster.Version > chain.GetLatestRoster().Version {
			if chain, err = chain.Extend(change); err != nil {
				return nil, err
			}
		}
	}
	return chain, nil
}
