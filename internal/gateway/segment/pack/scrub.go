package pack

import (
	"bytes"
	"errors"
	"fmt"
	"io"

	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// No read of a round notices a damaged header while the index is intact, and the index is then a single copy.

// findDamagedHeaders returns the chunks whose headers are not those of the index, which has packSalt. It skips unreadable ones.
func (p *pack) findDamagedHeaders() (damaged []chunk, packSalt salt, _ error) {
	p.writeMutex.Lock()
	err := p.loadIfStale()
	known := p.getIndex()
	p.writeMutex.Unlock()
	if err != nil || len(known.chunks) == 0 {
		return nil, salt{}, err
	}
	file, err := p.directory.FS.Open(p.directory.Join(p.name))
	if err != nil {
		return nil, salt{}, err
	}
	defer file.Close()
	actual := make([]byte, headerSize)
	for _, expected := range append([]chunk{fileHeader}, known.chunks...) {
		count, err := file.ReadAt(actual, int64(expected.position-headerSize))
		if (err == nil || errors.Is(err, io.EOF)) && !bytes.Equal(actual[:count], expected.encodeHeader(known.salt)) {
			damaged = append(damaged, expected)
		}
	}
	return damaged, known.salt, nil
}

// VerifyHeaders fails with datadir.ErrCorrupt if the pack of round has a damaged header.
func (s *Set) VerifyHeaders(round network.Round) error {
	p := s.acquirePack(round)
	defer s.releasePack(p)
	damaged, _, err := p.findDamagedHeaders()
	if len(damaged) > 0 {
		return fmt.Errorf("%w: %d headers differ from the index, the first at position %d", datadir.ErrCorrupt, len(damaged), damaged[0].position-headerSize)
	}
	return datadir.ClassifyReadError(err)
}

// RepairHeaders writes the damaged headers in the pack of round again. The result is durable after the next Sync.
func (s *Set) RepairHeaders(round network.Round) error {
	p := s.acquirePack(round)
	defer s.releasePack(p)
	damaged, packSalt, err := p.findDamagedHeaders()
	if len(damaged) == 0 {
		return err
	}
	return s.modifyPack(round, func(p *pack) (err error) {
		// Another salt shows that expiry has removed the pack meanwhile.
		for i := 0; i < len(damaged) && p.salt == packSalt && err == nil; i++ {
			_, err = p.file.WriteAt(damaged[i].encodeHeader(packSalt), int64(damaged[i].position-headerSize))
		}
		return err
	})
}
