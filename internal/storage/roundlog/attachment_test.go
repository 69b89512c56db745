package roundlog

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir/datadirtest"
	"github.com/tuvalo-exchange/tuvalo/network"
)

func TestFaultAtEveryWriteKeepsTheLastSyncedAttachment(t *testing.T) {
	shortSegments := layout{segmentRounds: roundsPerPage}
	var syncedNumber byte
	datadirtest.RunFaults(t, 2, func(fileSystem vfs.FS) error {
		syncedNumber = 0
		directory, err := datadirtest.TryOpen(fileSystem)
		if err != nil {
			return err
		}
		log, err := openLog(directory, shortSegments)
		if err != nil {
			return err
		}
		log.SetAttachmentSource(func() ([]byte, func()) {
			return bytes.Repeat([]byte{syncedNumber + 1}, 2*pageSize), func() { syncedNumber++ }
		})
		// Round 4 is a backfill of an old segment, which ReadAttachments does not read.
		for _, round := range []network.Round{1, 2, 3, roundsPerPage, roundsPerPage + 1, 3 * roundsPerPage, 4, 3*roundsPerPage - 1} {
			if err := log.Put(Record{Release: network.Release{Round: round}}); err != nil {
				return err
			}
			if err := log.Sync(); err != nil {
				return err
			}
		}
		require.EqualValues(t, 7, syncedNumber)
		return nil
	}, func(recovered vfs.FS) {
		directory := datadirtest.Open(t, recovered)
		attachments, err := shortSegments.readAttachments(directory)
		require.NoError(t, err)
		var lastNumber byte
		for _, attachment := range attachments {
			lastNumber = max(lastNumber, attachment[0])
		}
		require.GreaterOrEqual(t, lastNumber, syncedNumber)
		datadirtest.RequireNoDamage(t, directory, shortSegments.verifyLog)
	})
}
