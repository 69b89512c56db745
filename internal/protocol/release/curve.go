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
	// LoadKeyShares is Backend.LoadKeyShares. hashRounds is nil if
	// nothing may be computed, and otherwise replaces threshold.HashRounds.
	LoadKeyShares(entries []*network.ScheduleEntry, first network.Round, hashRounds HashRoundsFunc) []*Share
}

// HashRoundsFunc returns the messages of count rounds from first.
type HashRoundsFunc = func(first network.Round, count int) []*threshold.Message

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
	domain     threshold.Domain
	mutex      sync.Mutex
	committees map[network.Hash]func() (*threshold.Committee, error)
}

// NewCurveBackend returns the backend of a node. secrets is nil for a node that
// is never a committee member.
func NewCurveBackend(domain threshold.Domain, secrets Secrets) *CurveBackend {
	return &CurveBackend{secrets: secrets, domain: domain, committees: map[network.Hash]func() (*threshold.Committee, error){}}
}

// curveStatement defers hashing and parsing to the first job that needs them.
type curveStatement struct {
	backend  *CurveBackend
	epoch    network.Epoch
	preimage threshold.Preimage
	// message is nil until a job has hashed preimage.
	message atomic.Pointer[threshold.Message]
	// ownShare is the node's key share once a job has read it from the store. No received share is ever put here.
	ownShare     atomic.Pointer[Share]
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
	return &curveStatement{backend: b, epoch: epoch.Record.Epoch, preimage: b.domain(epoch.Record.Epoch, round, key), getCommittee: getCommittee}
}

// hashStatements returns the message of each statement. It hashes the missing ones in one batch.
func (b *CurveBackend) hashStatements(statements ...Statement) []*threshold.Message {
	var missing []int
	var preimages []threshold.Preimage
	messages := make([]*threshold.Message, len(statements))
	for index := range statements {
		statement := statements[index].(*curveStatement)
		if messages[index] = statement.message.Load(); messages[index] == nil {
			missing, preimages = append(missing, index), append(preimages, statement.preimage)
		}
	}
	b.Counts.Hash.Add(uint64(len(missing)))
	for i, message := range threshold.HashAllLazily(preimages...) {
		messages[missing[i]] = message
		statements[missing[i]].(*curveStatement).message.Store(message)
	}
	return messages
}

// LoadKeyShares implements Backend. The statements keep the shares and any hashes for the keys' verification.
func (b *CurveBackend) LoadKeyShares(entries []*network.ScheduleEntry, first network.Round, statements []Statement, compute bool) []*Share {
	var hashRounds HashRoundsFunc
	if compute {
		hashRounds = func(round network.Round, count int) []*threshold.Message {
			return b.hashStatements(statements[round-first:][:count]...)
		}
	}
	shares := b.secrets.LoadKeyShares(entries, first, hashRounds)
	for index, share := range shares {
		statements[index].(*curveStatement).ownShare.Store(share)
	}
	return shares
}

// Verify implements Backend.
func (b *CurveBackend) Verify(statements []Statement, values []network.G2) bool {
	signatures, err := threshold.ParseSignatures(values)
	return err == nil && b.verifySignatures(statements, signatures)
}

func (b *CurveBackend) verifySignatures(statements []Statement, signatures []threshold.Signature) bool {
	committee, err := statements[0].(*curveStatement).getCommittee()
	if err != nil {
		return false
	}
	b.Counts.Verify.Add(uint64(len(signatures)))
	// A failure is checked again with the hashes, so that a wrong saved share cannot discredit a valid key.
	if b.verifyWithOwnShares(committee, statements, signatures) {
		return true
	}
	messages := b.hashStatements(statements...)
	if len(signatures) == 1 {
		return committee.Verify(messages[0], signatures[0])
	}
	return committee.VerifyBatch(messages, signatures)
}

// verifyWithOwnShares reports whether the node's key shares prove signatures valid, which saves hashing their rounds.
func (b *CurveBackend) verifyWithOwnShares(committee *threshold.Committee, statements []Statement, signatures []threshold.Signature) bool {
	shares, lacksHash := make([]*Share, len(statements)), false
	for index := range statements {
		statement := statements[index].(*curveStatement)
		if shares[index] = statement.ownShare.Load(); shares[index] == nil {
			return false
		}
		lacksHash = lacksHash || statement.message.Load() == nil
	}
	if !lacksHash {
		return false
	}
	secret, found := b.secrets.GetSecretShare(statements[0].(*curveStatement).epoch)
	return found && committee.VerifyBatchWithShares(secret, shares, signatures)
}

// Prepare implements Backend.
func (b *CurveBackend) Prepare(statement Statement) {
	// The methods that need the committee report its error.
	if committee, err := statement.(*curveStatement).getCommittee(); err == nil {
		committee.Prepare(b.hashStatements(statement)[0])
	}
}

// Sign implements Backend.
func (b *CurveBackend) Sign(statements []Statement) []*Share {
	shares := make([]*Share, len(statements))
	if secret, found := b.secrets.GetSecretShare(statements[0].(*curveStatement).epoch); found {
		b.Counts.Sign.Add(uint64(len(statements)))
		for index, share := range secret.SignAll(b.hashStatements(statements...)) {
			shares[index] = &share
		}
	}
	return shares
}

// Combine implements Backend.
func (b *CurveBackend) Combine(statements []Statement, indexes []network.KeyperIndex, shares [][]*Share) ([]network.G2, bool) {
	committee, err := statements[0].(*curveStatement).getCommittee()
	if err != nil {
		return nil, false
	}
	shareLists, values := make([][]Share, len(shares)), make([]network.G2, len(shares))
	for position := range shares {
		shareLists[position] = make([]Share, len(shares[position]))
		for index, share := range shares[position] {
			shareLists[position][index] = *share
		}
	}
	b.Counts.Combine.Add(uint64(len(statements)))
	signatures, err := committee.CombineAll(indexes, shareLists)
	for position := range signatures {
		values[position] = signatures[position].Bytes()
	}
	return values, err == nil && b.verifySignatures(statements, signatures)
}

func (s *curveStatement) VerifyShare(index network.KeyperIndex, share *Share) bool {
	s.backend.Counts.VerifyShare.Add(1)
	committee, err := s.getCommittee()
	return err == nil && committee.VerifyShare(s.backend.hashStatements(s)[0], index, *share)
}
