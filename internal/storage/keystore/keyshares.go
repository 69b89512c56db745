package keystore

import (
	"crypto/cipher"
	"crypto/subtle"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math"
	"sync"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/auction"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/trigger"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/datadir"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/framelog"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	keyShareSubdirectory  = "key-shares"
	lockShareSubdirectory = "auction-key-shares"
	keyShareDomain        = "tuvalo/stored-key-share/v1"
	sealedHeaderSize      = 10

	// MaxKeyShareSize bounds one key share.
	MaxKeyShareSize = 1024
	// MaxBatchCount bounds the shares of one SaveBatch.
	MaxBatchCount = 1 << 15
)

var (
	// ErrNotTriggered is Read's refusal of a round that the trigger does not cover.
	ErrNotTriggered = errors.New("round is not triggered")
	// ErrNotAssigned is Read's refusal of a round outside the schedule entry.
	ErrNotAssigned = errors.New("round is outside the schedule entry")
	// ErrConflict is SaveBatch's refusal of a second value for one epoch and round.
	ErrConflict = errors.New("a different key share is already stored")
)

type keyShareID struct {
	epoch network.Epoch
	round network.Round
}

func (id keyShareID) encode() []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, uint64(id.epoch)), uint64(id.round))
}

// sealedShare is stored as: round (8) | size (2) | nonce (12) | ciphertext | tag (16).
type sealedShare struct {
	round  network.Round
	sealed []byte
}

// KeyShareStore holds the keyper's own key shares, computed ahead of their
// rounds. They are encrypted on disk and in memory, and Read and ReadLock are the only ways to
// a plaintext. It is safe for concurrent use; only SaveBatch waits for the disk.
type KeyShareStore struct {
	directory *datadir.Directory
	cipher    cipher.AEAD
	frames    *framelog.Log

	// saveMutex makes SaveBatch's conflict check and its commit one step.
	saveMutex sync.Mutex

	// mutex is never held during I/O.
	mutex sync.Mutex
	// synced holds only shares that are durable.
	synced map[keyShareID][]byte
}

// OpenKeyShareStore opens or creates the key share store of directory. Damaged
// shares are absent afterwards, so that the keyper computes them again.
func OpenKeyShareStore(directory *datadir.Directory, keys *Keys) (*KeyShareStore, error) {
	return openKeyShareStore(directory, keys, keyShareSubdirectory)
}

// OpenLockShareStore is OpenKeyShareStore for the key shares of auction locks, whose numbers are the rounds.
func OpenLockShareStore(directory *datadir.Directory, keys *Keys) (*KeyShareStore, error) {
	return openKeyShareStore(directory, keys, lockShareSubdirectory)
}

func openKeyShareStore(directory *datadir.Directory, keys *Keys, subdirectory string) (*KeyShareStore, error) {
	s := &KeyShareStore{directory: directory, synced: map[keyShareID][]byte{}}
	var err error
	if s.cipher, err = newCipher(directory, keys, keyShareDomain); err == nil {
		s.frames, err = framelog.Open(directory, subdirectory, s.recoverBatch)
	}
	if err != nil {
		return nil, fmt.Errorf("open key share store: %w", err)
	}
	return s, nil
}

func (s *KeyShareStore) recoverBatch(stream framelog.Stream, payload []byte) error {
	batch, err := parseBatch(payload)
	for _, share := range batch {
		id := keyShareID{network.Epoch(stream), share.round}
		plaintext, err := s.cipher.Open(nil, nil, share.sealed, id.encode())
		if err != nil {
			return errAuthentication
		}
		clear(plaintext)
		s.synced[id] = share.sealed
	}
	return err
}

func parseBatch(payload []byte) (batch []sealedShare, err error) {
	for len(payload) >= sealedHeaderSize {
		end := sealedHeaderSize + int(binary.BigEndian.Uint16(payload[8:]))
		if end > len(payload) {
			break
		}
		batch = append(batch, sealedShare{network.Round(binary.BigEndian.Uint64(payload)), payload[sealedHeaderSize:end]})
		payload = payload[end:]
	}
	if len(payload) > 0 {
		return nil, fmt.Errorf("%w: key share %d is incomplete", datadir.ErrCorrupt, len(batch))
	}
	return batch, nil
}

// SaveBatch encrypts and syncs the key shares of the consecutive rounds from
// first, with one fsync, and one more if it creates a file. It skips a share that
// is already stored, and saves nothing if one differs from the stored value.
func (s *KeyShareStore) SaveBatch(epoch network.Epoch, first network.Round, shares [][]byte) error {
	if len(shares) > MaxBatchCount || first == 0 || first > math.MaxUint64-MaxBatchCount {
		return fmt.Errorf("save %d key shares from round %d: the round is invalid or the count exceeds %d", len(shares), first, MaxBatchCount)
	}
	s.saveMutex.Lock()
	defer s.saveMutex.Unlock()
	var batch []sealedShare
	var payload []byte
	for index, share := range shares {
		id := keyShareID{epoch, first + network.Round(index)}
		if len(share) > MaxKeyShareSize {
			return fmt.Errorf("save key share of round %d: %d bytes exceed the limit of %d", id.round, len(share), MaxKeyShareSize)
		}
		if stored, err := s.decryptShare(id); err == nil {
			if subtle.ConstantTimeCompare(stored, share) != 1 {
				return fmt.Errorf("save key share of epoch %d, round %d: %w", epoch, id.round, ErrConflict)
			}
			continue
		}
		sealed := s.cipher.Seal(nil, nil, share, id.encode())
		batch = append(batch, sealedShare{id.round, sealed})
		payload = binary.BigEndian.AppendUint64(payload, uint64(id.round))
		payload = append(binary.BigEndian.AppendUint16(payload, uint16(len(sealed))), sealed...)
	}
	if len(batch) == 0 {
		return s.directory.GetFailure()
	}
	if err := s.frames.Commit(framelog.Stream(epoch), batch[len(batch)-1].round, payload); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, share := range batch {
		s.synced[keyShareID{epoch, share.round}] = share.sealed
	}
	return nil
}

func (s *KeyShareStore) getSealed(id keyShareID) []byte {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.synced[id]
}

func (s *KeyShareStore) decryptShare(id keyShareID) ([]byte, error) {
	// An absent share fails like one that was damaged in memory.
	share, err := s.cipher.Open(nil, nil, s.getSealed(id), id.encode())
	if err != nil {
		return nil, fmt.Errorf("key share of epoch %d, round %d: %w", id.epoch, id.round, ErrNotFound)
	}
	return share, nil
}

// Has reports whether the key share of round is synced.
func (s *KeyShareStore) Has(epoch network.Epoch, round network.Round) bool {
	return s.getSealed(keyShareID{epoch, round}) != nil
}

// Read returns the synced key share of round under the epoch of entry. It
// refuses a round above the trigger or outside entry, and does no I/O.
func (s *KeyShareStore) Read(due trigger.Trigger, entry *network.ScheduleEntry, round network.Round) ([]byte, error) {
	if round > due.GetRound() {
		return nil, fmt.Errorf("read key share of round %d with the trigger of round %d: %w", round, due.GetRound(), ErrNotTriggered)
	}
	if entry == nil || !entry.Assignment.Contains(round) {
		return nil, fmt.Errorf("read key share of round %d: %w", round, ErrNotAssigned)
	}
	return s.readShare(keyShareID{entry.Assignment.Epoch, round})
}

// ReadLock is Read for a final lock. It refuses one whose opening round is above the trigger.
func (s *KeyShareStore) ReadLock(due trigger.Trigger, lock *auction.Lock) ([]byte, error) {
	if lock.OpeningRound > due.GetRound() {
		return nil, fmt.Errorf("read key share of lock %d, which opens at round %d, with the trigger of round %d: %w",
			lock.Number, lock.OpeningRound, due.GetRound(), ErrNotTriggered)
	}
	return s.readShare(keyShareID{lock.Epoch, network.Round(lock.Number)})
}

func (s *KeyShareStore) readShare(id keyShareID) ([]byte, error) {
	if err := s.directory.GetFailure(); err != nil {
		return nil, err
	}
	return s.decryptShare(id)
}

// Prune discards the key shares of all rounds below before, without an fsync.
// Some of them may be back after a restart.
func (s *KeyShareStore) Prune(before network.Round) error {
	s.mutex.Lock()
	maps.DeleteFunc(s.synced, func(id keyShareID, _ []byte) bool { return id.round < before })
	s.mutex.Unlock()
	return s.frames.Prune(max(before, 1) - 1)
}

// GetDamage returns the damage to synced data that OpenKeyShareStore skipped.
func (s *KeyShareStore) GetDamage() []datadir.Damage { return s.frames.GetDamage() }

func verifyKeyShares(directory *datadir.Directory) ([]datadir.Damage, error) {
	checkPayload := func(_ framelog.Stream, payload []byte) error {
		_, err := parseBatch(payload)
		return err
	}
	damage, err := framelog.Verify(directory, keyShareSubdirectory, checkPayload)
	lockDamage, lockErr := framelog.Verify(directory, lockShareSubdirectory, checkPayload)
	return append(damage, lockDamage...), errors.Join(err, lockErr)
}
