package api

import (
	"context"
	"errors"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/proto"

	"github.com/tuvalo-exchange/tuvalo/internal/gateway/consistency"
	"github.com/tuvalo-exchange/tuvalo/internal/node/fairshare"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/credential"
	"github.com/tuvalo-exchange/tuvalo/network"
	"github.com/tuvalo-exchange/tuvalo/proof"
)

// The listener counts a response only once it has been built, and none of the exchange's. These limits count
// the encoded size; in memory a response takes two or three times that.
const (
	maxSealedResponseBytes = 128 << 20
	// One credential's half of maxStreamedBytes is a full message for each of 512 streams.
	maxStreamedBytes = 256 << 20
	// maxBatchedProofs bounds the proofs that calls for more than one are building.
	maxBatchedProofs = 16 * maxResponseProofs
	// proofBatchTimeout bounds the delay that a flood of such calls causes.
	proofBatchTimeout = time.Second
)

type responseLimits struct {
	sealedBytes, streamedBytes *fairshare.Quota
	batchedProofs              *semaphore.Weighted
	isLive                     func(network.Round) bool
}

func newResponseLimits(isLive func(network.Round) bool) responseLimits {
	return responseLimits{
		fairshare.NewQuota(maxSealedResponseBytes), fairshare.NewQuota(maxStreamedBytes), semaphore.NewWeighted(maxBatchedProofs), isLive,
	}
}

// waitProofs is source.WaitProofs, but returns only the first proof if it gets no room for count of them in time.
// The caller calls release once it has built its response, also after an error.
func (l responseLimits) waitProofs(ctx context.Context, source consistency.ProofSource, first network.Round, count int,
) (proofs []proof.Proof, release func(), err error) {
	// The first proof may take any time, so the call waits for it before it takes room from others.
	if proofs, err = source.WaitProofs(ctx, first, 1); err != nil || count <= 1 {
		return proofs, func() {}, err
	}
	waitContext, cancel := context.WithTimeout(ctx, proofBatchTimeout)
	defer cancel()
	if hasRoom := l.batchedProofs.Acquire(waitContext, int64(count)) == nil; !hasRoom {
		return proofs, func() {}, nil
	}
	proofs, err = source.WaitProofs(ctx, first, count)
	return proofs, func() { l.batchedProofs.Release(int64(count)) }, err
}

// responseOwner gives a credential's live rounds a share that its reads of older rounds cannot take.
type responseOwner struct {
	id     credential.ID
	isLive bool
}

func (l responseLimits) getOwner(ctx context.Context, round network.Round) responseOwner {
	return responseOwner{getCaller(ctx).ID, l.isLive(round)}
}

// chargeMessage counts an unread message of size bytes. It does not wait for room, because the message is already in memory.
func (l responseLimits) chargeMessage(ctx context.Context, round network.Round, size int) (release func(), err error) {
	owner := l.getOwner(ctx, round)
	if !l.streamedBytes.TryAcquire(owner, int64(size)) {
		return nil, connect.NewError(connect.CodeResourceExhausted, errors.New("too many streams of this credential wait for their readers"))
	}
	return func() { l.streamedBytes.Release(owner, int64(size)) }, nil
}

// sendBids is sendWithTimeout for a large message.
func sendBids[T any](ctx context.Context, limits responseLimits, round network.Round, stream *connect.ServerStream[T], message *T) error {
	release, err := limits.chargeMessage(ctx, round, proto.Size(any(message).(proto.Message)))
	if err != nil {
		return err
	}
	defer release()
	return sendWithTimeout(ctx, stream, message)
}
