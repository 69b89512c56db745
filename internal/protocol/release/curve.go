package release

import (
	"sync"
	"sync/atomic"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/threshold"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// maxCachedCommittees bounds the parsed epochs, of which a backfill visits thousands.
const maxCachedCommittees = 16

// Secrets supplies a keyper's own shares. Its methods are called concurrently.
type Secrets interface {
	GetSecretShare(epoch network.Epoch) (*threshold.SecretShare, bool)
	// LoadKeyShares is Backend.LoadKeyShares. hashRound is nil if
	// nothing may be computed, and otherwise replaces threshold.HashRound.
	LoadKeyShares(entries []*network.ScheduleEntry, first network.Round, hashRound func(network.Round) *threshold.Message) []*Share
}

// OperationCounts counts the curve operations of a CurveBackend.
type OperationCounts struct {
	Hash, Sign, Combine, VerifyShare atomic.Uint64
	// Verify counts combined values, whether verified singly or in a batch.
	Verify atomic.Uint64
}

// CurveBackend is the Backend on BLS12-381.
type CurveBackend struct {
	Counts OperationCounts

	secrets    Secrets
	chain      *network.Chain
	mutex      sync.Mutex
	committees map[network.Hash]func() (*threshold.Committee, error)
}

// NewCurveBackend returns the backend of a node. secrets is nil for a node that
// is never a committee member.
func NewCurveBackend(chain *network.Chain, secrets Secrets) *CurveBackend {
	return &CurveBackend{secrets: secrets, chain: chain, committees: map[network.Hash]func() (*threshold.Committee, error){}}
}

// curveStatement defers hashing and parsing to the first job that needs them.
type curveStatement struct {
	backend      *CurveBackend
	epoch        network.Epoch
	getMessage   func() *threshold.Message
	getCommittee func() (*threshold.Committee, error)
}

// NewStatement implements Backend.
func (b *CurveBackend) NewStatement(epoch *network.VerifiedEpoch, round network.Round, key *network.G2) Statement {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	getCommittee := b.committees[epoch.Hash]
	if getCommittee == nil {
		if len(b.committees) == maxCachedCommittees {
			clear(b.committees)
		}
		getCommittee = sync.OnceValues(func() (*threshold.Committee, error) { return threshold.NewCommittee(epoch) })
		b.committees[epoch.Hash] = getCommittee
	}
	return &curveStatement{backend: b, epoch: epoch.Record.Epoch, getCommittee: getCommittee, getMessage: sync.OnceValue(func() *threshold.Message {
		b.Counts.Hash.Add(1)
		if key == nil {
			return threshold.HashRound(round)
		}
		return threshold.HashRelease(b.chain.ComputeReleaseDigest(epoch.Record.Epoch, round, *key))
	})}
}

// LoadKeyShares implements Backend. The statements keep the hashes for the keys' verification.
func (b *CurveBackend) LoadKeyShares(entries []*network.ScheduleEntry, first network.Round, statements []Statement, compute bool) []*Share {
	if !compute {
		return b.secrets.LoadKeyShares(entries, first, nil)
	}
	return b.secrets.LoadKeyShares(entries, first, func(round network.Round) *threshold.Message {
		return statements[round-first].(*curveStatement).getMessage()
	})
}

// Verify implements Backend.
func (b *CurveBackend) Verify(statements []Statement, values []network.G2) bool {
	committee, err := statements[0].(*curveStatement).getCommittee()
	if err != nil {
		return false
	}
	messages, signatures := make([]*threshold.Message, len(values)), make([]threshold.Signature, len(values))
	for index, value := range values {
		b.Counts.Verify.Add(1)
		if signatures[index], err = threshold.ParseSignature(value); err != nil {
			return false
		}
		messages[index] = statements[index].(*curveStatement).getMessage()
	}
	if len(values) == 1 {
		return committee.Verify(messages[0], signatures[0])
	}
	return committee.VerifyBatch(messages, signatures)
}

func (s *curveStatement) Prepare() {
	s.getMessage()
	_, _ = s.getCommittee() // The methods that need the committee report its error.
}

func (s *curveStatement) Sign() *Share {
	secret, found := s.backend.secrets.GetSecretShare(s.epoch)
	if !found {
		return nil
	}
	s.backend.Counts.Sign.Add(1)
	return new(secret.Sign(s.getMessage()))
}

func (s *curveStatement) VerifyShare(index network.KeyperIndex, share *Share) bool {
	s.backend.Counts.VerifyShare.Add(1)
	committee, err := s.getCommittee()
	return err == nil && committee.VerifyShare(s.getMessage(), index, *share)
}

func (s *curveStatement) Combine(indexes []network.KeyperIndex, shares []*Share) (network.G2, bool) {
	committee, err := s.getCommittee()
	if err != nil {
		return network.G2{}, false
	}
	values := make([]Share, len(shares))
	for index, share := range shares {
		values[index] = *share
	}
	s.backend.Counts.Combine.Add(1)
	signature, err := committee.Combine(indexes, values)
	if err != nil {
		return network.G2{}, false
	}
	s.backend.Counts.Verify.Add(1)
	return signature.Bytes(), committee.Verify(s.getMessage(), signature)
}
