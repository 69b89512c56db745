package registry_test

import (
	"testing"

	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/node/registrysync"
	"github.com/tuvalo-exchange/tuvalo/internal/quorum"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
)

// Only the keypers know the term of a leader whose clock was fast. No correct clock reaches it.
func TestRestoredRegistryMovesAboveTheKeypersTerm(t *testing.T) {
	t.Parallel()
	c := newFixture(t, 3, 1, hourRounds)
	c.startAll()
	c.waitForSecondEpoch()
	restoreBackups, writer := c.backUpNodes(c.registries...), c.registries[0]
	lost := &peerpb.RegistryRecord{Term: 1 << 62}
	var register *quorum.Register[*peerpb.RegistryRecord]
	writer.Setup = func(runtime *node.Runtime) error {
		follower, err := registrysync.New(registrysync.NewConfig(runtime))
		if err == nil {
			register = quorum.NewRegister(quorum.NewClient(runtime, follower), quorum.Config[*peerpb.RegistryRecord]{
				Group: quorum.RegistryGroup, Name: "record", Merge: func(_, _ *peerpb.RegistryRecord) *peerpb.RegistryRecord { return lost },
			})
		}
		return err
	}
	startNodes(writer)
	c.WaitUntil("the keyper has the term", func() bool { return register.WriteBlind(t.Context(), lost, quorum.Synced) == nil })
	restoreBackups()
	writer.Setup = writer.setUp
	startNodes(c.registries...)
	c.WaitUntil("a leader above that term", func() bool {
		return writer.runtime.GetStatus().GetRaftTerm() > lost.GetTerm() && hasLeader(c.registries...)
	})
}
