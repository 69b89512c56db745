package store

import (
	"errors"
	"io/fs"
	"log/slog"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tuvalo-exchange/tuvalo/internal/replication/raftlog"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
)

// ViewStopped passes read the state that a stopped node has flushed, without replaying its log.
// datadir.IsLost is true of the error if the node has no replica or a damaged one.
func ViewStopped(directory *datadir.Directory, read func(state pebble.Reader) error) error {
	var s storeFiles
	defer s.close()
	_, err := s.openStopped(directory, 0, &pebble.Options{ReadOnly: true}, slog.New(slog.DiscardHandler))
	if err == nil {
		err = read(s.state.db)
	}
	return markDamage(err)
}

// openStopped opens the log and the state of a stopped node, repairs nothing, and checks that they
// fit together. The caller closes s, also after an error.
func (s *storeFiles) openStopped(
	directory *datadir.Directory, segmentSize int64, options *pebble.Options, log *slog.Logger,
) (*peerpb.ReplicationAppliedState, error) {
	var err error
	if s.log, err = raftlog.Open(directory.FS, directory.Join(RootName, currentName, logName), segmentSize); err != nil {
		return nil, markDamage(err)
	}
	number := s.log.GetMetadata().StateNumber
	options.FS, options.ErrorIfNotExists = directory.FS, true
	if s.state, err = openState(directory.Join(RootName, currentName, GetStateName(number)), number, options,
		NoHistory{}, log); err != nil {
		return nil, markDamage(err)
	}
	return s.checkState()
}

// Verify reads every byte of a stopped node's replica and reports what is
// damaged, including files that an earlier run has set aside.
func Verify(directory *datadir.Directory) ([]datadir.Damage, error) {
	names, err := directory.FS.List(directory.Join(RootName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	var findings []datadir.Damage
	for _, name := range names {
		if strings.HasPrefix(name, DamagedPrefix) {
			findings = append(findings, datadir.Damage{File: RootName + "/" + name,
				Detail: "set aside as damaged; deleted once the replica has caught up"})
		}
	}
	if !slices.Contains(names, currentName) {
		return findings, nil
	}
	var s storeFiles
	defer s.close()
	if _, err = s.openStopped(directory, 0, &pebble.Options{ReadOnly: true}, slog.New(slog.DiscardHandler)); err == nil {
		_, _, err = ComputeStateHash(s.state.db)
	}
	if err == nil {
		damagedNames, err := s.state.parity.ListDamagedFiles()
		for _, name := range damagedNames {
			findings = append(findings, datadir.Damage{File: RootName + "/" + currentName + "/" + GetStateName(s.state.number) + "/" + name,
				Detail: "it does not match its parity file, or that is damaged"})
		}
		return findings, err
	}
	if err = markDamage(err); !IsDamage(err) {
		return findings, err
	}
	name := logName
	if s.log != nil {
		name = GetStateName(s.log.GetMetadata().StateNumber)
	}
	return append(findings, datadir.NewDamage(RootName+"/"+currentName+"/"+name, err)), nil
}
