package replication

import (
	"log/slog"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
)

// ViewStopped passes read the state that a stopped node has flushed, without replaying its log.
// datadir.IsLost is true of the error if the node has no replica or a damaged one.
func ViewStopped(directory *datadir.Directory, read func(state pebble.Reader) error) error {
	var s store
	defer s.close()
	_, err := s.open(directory, 0, &pebble.Options{ReadOnly: true}, slog.New(slog.DiscardHandler))
	if err == nil {
		err = read(s.state.db)
	}
	return markDamage(err)
}
