package founding

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// Gateways that were all restored from backups agree with each other, so they cannot see that loss either.
// Each keyper therefore also remembers the last round that they closed. Memory suffices: the
// gateways repeat the round every few seconds, and few keypers restart just when all gateways do.

const roundSize = 8

// ServeClosedRound makes a keyper answer ExchangeClosedRound. It remembers no round beyond the result of
// getTriggeredRound: one false report would otherwise make every later start of a gateway look like a rollback.
func ServeClosedRound(mesh *transport.Mesh, getTriggeredRound func() network.Round) {
	var mutex sync.Mutex
	var highest uint64
	mesh.HandleCall(transport.KindClosedRound, func(_ context.Context, _ network.Identity, request []byte) ([]byte, error) {
		if len(request) != roundSize {
			return nil, fmt.Errorf("closed round has %d bytes, expected %d", len(request), roundSize)
		}
		mutex.Lock()
		defer mutex.Unlock()
		highest = max(highest, min(binary.BigEndian.Uint64(request), uint64(getTriggeredRound())))
		return binary.BigEndian.AppendUint64(nil, highest), nil
	})
}

// ExchangeClosedRound tells the keypers of roster that the close of round is committed. It returns the highest
// such round that more of them remember than may be lying, and whether a threshold has answered.
func ExchangeClosedRound(
	ctx context.Context,
	mesh *transport.Mesh,
	roster *network.Roster,
	round network.Round,
) (remembered network.Round, hasThreshold bool) {
	var mutex sync.Mutex
	var answers []network.Round
	var calls sync.WaitGroup
	request := binary.BigEndian.AppendUint64(nil, uint64(round))
	for _, keyper := range roster.Keypers {
		calls.Go(func() {
			response, err := mesh.Call(ctx, keyper.Identity, transport.KindClosedRound, request)
			mutex.Lock()
			defer mutex.Unlock()
			if err == nil && len(response) == roundSize {
				answers = append(answers, network.Round(binary.BigEndian.Uint64(response)))
			} else if errors.Is(err, transport.ErrUnsupportedKind) {
				answers = append(answers, 0) // An older release remembers nothing, so waiting for it is pointless.
			}
		})
	}
	calls.Wait()
	slices.Sort(answers)
	if index := len(answers) - 1 - (len(roster.Keypers) - roster.Threshold); index >= 0 {
		remembered = answers[index]
	}
	return remembered, len(answers) >= roster.Threshold
}
