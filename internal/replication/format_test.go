package replication

import (
	"encoding/binary"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"
)

// formatMachine stores the format, so that the state hashes differ if one replica misses an activation.
type formatMachine struct{ listMachine }

const formatKey = "\xfeformat"

func (*formatMachine) ActivateFormat(batch *pebble.Batch, format uint32) error {
	return batch.Set([]byte(formatKey), []byte{byte(format)}, nil)
}

func (c *cluster) useFormats(maxFormats []uint32) {
	c.newMachine = func() StateMachine { return &formatMachine{} }
	c.beforeRun = func(index int, group *Group) { group.config.MaxFormat = maxFormats[index] }
}

func (c *cluster) readDirectoryFormat(index int) uint32 {
	data, err := c.nodes[index].directory.ReadRawFile("tuvalo.binding")
	require.NoError(c.t, err)
	return binary.BigEndian.Uint32(data[4:])
}

func (c *cluster) waitActivated(format uint32, indexes ...int) {
	for _, index := range indexes {
		c.WaitUntil("the format", func() bool { return c.getStatus(index).ActiveFormat == format && c.getStatus(index).CaughtUp })
		require.EqualValues(c.t, format, c.readDirectoryFormat(index))
		require.NoError(c.t, c.getGroup(index).View(func(state pebble.Reader) error {
			_, closer, err := state.Get([]byte(formatKey))
			if err == nil {
				err = closer.Close()
			}
			return err
		}))
	}
}

func TestNewGroupStartsWithTheNewestFormat(t *testing.T) {
	runStoppedCluster(t, 3, 1, func(c *cluster) {
		c.useFormats([]uint32{2, 2, 2})
		c.start(0, 1, 2)
		c.waitActivated(2, 0, 1, 2)
	})
}

// Gateways accept no bid in format 1, so a lost member must not keep the group in it.
func TestFormatOneEndsWithoutAnAbsentMember(t *testing.T) {
	runStoppedCluster(t, 5, 1, func(c *cluster) {
		c.start(0, 1, 2, 3, 4)
		c.waitHealthy()
		c.kill(0, 1, 2, 3, 4)
		c.useFormats([]uint32{3, 3, 3, 3, 3})
		c.start(0, 1, 2, 3)
		c.waitActivated(2, 0, 1, 2, 3)
		c.start(4)
		c.waitActivated(3, 0, 1, 2, 3, 4)
	})
}

func TestFormatIsActivatedOnlyWhileEveryMemberSupportsIt(t *testing.T) {
	runStoppedCluster(t, 3, 1, func(c *cluster) {
		maxFormats := []uint32{3, 3, 2}
		c.useFormats(maxFormats)
		c.start(0, 1, 2)
		c.waitHealthy()
		isActivated := func() bool { return c.getStatus(0).ActiveFormat > 2 }
		c.requireNever("an activation beside an old version", isActivated)
		c.kill(2)
		c.requireNever("an activation without a member", isActivated)
		require.EqualValues(c.t, 2, c.readDirectoryFormat(0), "a downgrade must be possible until the activation")

		maxFormats[2] = 3
		c.start(2)
		c.waitActivated(3, 0, 1, 2)

		c.wipe(2)
		maxFormats[2] = 2
		c.start(2)
		c.requireNever("an old version that receives entries", func() bool { return c.getStatus(2).AppliedIndex > 0 })
		c.kill(2)
		maxFormats[2] = 3
		c.start(2)
		c.waitActivated(3, 2)
	})
}

func TestSettingsOfAnAbsentMemberOutlastRestarts(t *testing.T) {
	runStoppedCluster(t, 5, 1, func(c *cluster) {
		settings := []string{"a", "a", "a", "a", "a"}
		c.beforeRun = func(index int, group *Group) { group.config.Settings = []byte(settings[index]) }
		c.start(0, 1, 2, 3, 4)
		c.waitHealthy()
		c.kill(4)
		settings[4] = "b"
		c.start(4)
		c.waitHealthy()
		c.requireNever("a stop", func() bool { return !c.getStatus(4).CaughtUp })

		c.kill(0, 1, 2, 3, 4)
		c.start(0, 1, 2, 3)
		c.WaitUntil("the absent member's settings", func() bool {
			return slices.ContainsFunc(c.getGroup(0).GetMemberReports(), func(report MemberReport) bool {
				return report.Identity == getTestIdentity(4) && string(report.Settings) == "b" && report.MaxFormat == 0
			})
		})
	})
}
