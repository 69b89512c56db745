package releasedriver

import (
	"context"
	"sync"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/node/registrysync"
	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
	"github.com/tuvalo-exchange/tuvalo/network"
)

const (
	// pushInterval paces the batches of a backlog and the retries to a gateway that is down.
	pushInterval = 100 * time.Millisecond
	// maxUnsentRanges bounds what is remembered for one gateway, which can fetch the rest.
	maxUnsentRanges = 1024
)

// attestationSender pushes a keyper's saved attestations to the gateways.
type attestationSender struct {
	mesh     *transport.Mesh
	kind     transport.Kind
	follower *registrysync.Follower
	encode   func(first network.Round, count int) ([]byte, error)
	wake     chan struct{}

	mutex sync.Mutex
	// saved holds the attested rounds that run has not taken over yet.
	saved roundset.Set
}

func (s *attestationSender) queueRounds(rounds roundset.Set) {
	if len(rounds) == 0 {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.saved = s.saved.Union(rounds)
	wakeup.Signal(s.wake)
}

// planPushes returns the spans of unsent to send now. The oldest rounds go first, because the exchange opens a backlog
// in order. The newest round follows at once, so that a keyper that is fetching a long history holds up no live proof.
func planPushes(unsent roundset.Set) []roundset.Range {
	if len(unsent) == 0 {
		return nil
	}
	first, newest := unsent[0].First, unsent.GetHighest()
	last := unsent.Intersect(roundset.New(first, first+MaxAttestationBatch-1)).GetHighest()
	spans := []roundset.Range{{First: first, Last: last}}
	if newest > last {
		spans = append(spans, roundset.Range{First: newest, Last: newest})
	}
	return spans
}

// run sends each saved attestation to each gateway once.
func (s *attestationSender) run(ctx context.Context) error {
	var unsent map[network.Identity]roundset.Set
	for {
		var retry <-chan time.Time
		if len(unsent) > 0 {
			retry = time.After(pushInterval)
		}
		select {
		case <-s.wake:
		case <-retry:
		case <-ctx.Done():
			return nil
		}
		s.mutex.Lock()
		saved := s.saved
		s.saved = nil
		s.mutex.Unlock()

		remaining, payloads := map[network.Identity]roundset.Set{}, map[roundset.Range][]byte{}
		for _, gateway := range s.follower.GetChain().GetLatestRoster().Gateways {
			rounds := unsent[gateway.Identity].Union(saved)
			for _, span := range planPushes(rounds) {
				if !s.mesh.IsConnected(gateway.Identity) {
					break
				}
				if payloads[span] == nil {
					var err error
					if payloads[span], err = s.encode(span.First, int(span.Count())); err != nil {
						return err
					}
				}
				if s.mesh.Send(gateway.Identity, s.kind, payloads[span]) {
					rounds = rounds.Subtract(roundset.New(span.First, span.Last))
				}
			}
			if len(rounds) > 0 {
				remaining[gateway.Identity] = rounds[max(len(rounds)-maxUnsentRanges, 0):]
			}
		}
		unsent = remaining
	}
}
