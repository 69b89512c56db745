package archive

import (
	"sync"

	"github.com/tuvalo-exchange/tuvalo/network"
)

// attestationReader reads each round's attestations from the archive once, for all pulls that start together.
// It misses later commits, which at worst makes a pull repeat a request. It is safe for concurrent use.
type attestationReader struct {
	log Log

	// mutex is held during a read, so that a pull waits for the rounds that another is reading.
	mutex  sync.Mutex
	rounds map[network.Round][]network.Attestation
}

func newAttestationReader(log Log) *attestationReader {
	return &attestationReader{log: log, rounds: map[network.Round][]network.Attestation{}}
}

// readRounds is Log.ReadAttestations. The caller must not modify the attestations.
func (r *attestationReader) readRounds(first network.Round, count int) ([][]network.Attestation, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	isRead := func(index int) bool {
		_, found := r.rounds[first+network.Round(index)]
		return found
	}
	result := make([][]network.Attestation, count)
	for index := range result {
		end := index
		for end < count && !isRead(end) {
			end++
		}
		if round := first + network.Round(index); end > index {
			read, err := r.log.ReadAttestations(round, end-index)
			if err != nil {
				return nil, err
			}
			for offset, attestations := range read {
				r.rounds[round+network.Round(offset)] = attestations
			}
		}
		result[index] = r.rounds[first+network.Round(index)]
	}
	return result, nil
}
