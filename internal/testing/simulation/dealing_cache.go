package simulation

import (
	"github.com/tuvalo-exchange/tuvalo/internal/crypto/dkg"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/schedule"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
)

// dealingCache holds what the simulation knows about DKG entries.
type dealingCache struct {
	verified map[string]*dkg.Entry
	// postResults holds the verdict on each pair of an entry and a coverage proof.
	postResults map[[2]string]error
	// randomLabels names the randomness of each dealing, and victims lists those whom it cheats.
	randomLabels map[string]string
	victims      map[epochOfNode][]*node
}

func newDealingCache() dealingCache {
	return dealingCache{map[string]*dkg.Entry{}, map[[2]string]error{}, map[string]string{}, map[epochOfNode][]*node{}}
}

// verifyEntry verifies each entry once for all nodes, because the result is a pure function of data.
func (c dealingCache) verifyEntry(verify func([]byte) (*dkg.Entry, error), data []byte) (entry *dkg.Entry, err error) {
	if entry = c.verified[string(data)]; entry == nil {
		entry, err = verify(data)
		c.verified[string(data)] = entry
	}
	return entry, err
}

// verifyPost is the cached form of schedule.VerifyPostedEntry.
func (c dealingCache) verifyPost(session *dkg.Session, command *peerpb.RegistryCommand) error {
	data, coverageProof := schedule.GetPostedEntry(command)
	if coverageProof == nil {
		_, err := c.verifyEntry(session.Verify, data)
		return err
	}
	key := [2]string{string(data), string(coverageProof)}
	if _, found := c.postResults[key]; !found {
		c.postResults[key] = schedule.VerifyPostedEntry(session, command, func() {})
	}
	return c.postResults[key]
}
