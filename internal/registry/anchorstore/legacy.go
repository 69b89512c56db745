package anchorstore

import (
	"errors"
	"path"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/anchor"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// ImportLegacyFiles moves the records of the files "countersignatures" and "copies-N" to
// the log. Data format 4 kept its last 64 rounds in those, and the older ones in the same segments.
func (s *Store) ImportLegacyFiles(chain *network.Chain) error {
	names, err := s.directory.ListFiles(Subdirectory)
	if err != nil {
		return err
	}
	for _, name := range names {
		if name != "countersignatures" && !strings.HasPrefix(name, "copies-") {
			continue
		}
		// The version that wrote the file removes segments without a note in the manifest.
		s.segments.manifest.FirstRound = 0
		if err := s.segments.removeManifest(); err != nil {
			return err
		}
		name = path.Join(Subdirectory, name)
		file := &peerpb.Countersignatures{}
		data, err := s.directory.ReadFileAtStart(name)
		if err := errors.Join(err, proto.Unmarshal(data, file)); err != nil {
			s.segments.logger.Warn("ignoring saved countersignatures", "file", name, "error", err)
		}
		for _, own := range file.GetCountersignatures() {
			file.Copies = append(file.Copies, append(s.directory.Self[:], own...))
		}
		for _, encoded := range file.GetCopies() {
			copied, err := anchor.ParseMessage[anchor.Copy](encoded)
			if marketID, found := chain.FindGatewayMarket(copied.Offer.Gateway); err == nil && found {
				s.Add(Record{MarketID: marketID, Copy: copied})
			}
		}
		if s.directory.IsFull() {
			continue // The records are only in memory.
		}
		if _, err := s.Sync(); err != nil {
			return err
		}
		if err := s.directory.RemoveFile(name); err != nil {
			return err
		}
	}
	return nil
}
