package keyper

import (
	"errors"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tuvalo-exchange/tuvalo/internal/crypto/threshold"
	"github.com/tuvalo-exchange/tuvalo/internal/node"
	"github.com/tuvalo-exchange/tuvalo/internal/protocol/release"
	"github.com/tuvalo-exchange/tuvalo/internal/storage/keystore"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// secretSource is the part of epochkeys.Manager that key shares depend on.
type secretSource interface {
	GetSecretShare(epoch network.Epoch) (*threshold.SecretShare, bool)
	Subscribe() <-chan struct{}
}

// shareStore computes, saves and reads the keyper's key shares of one series. It implements release.Secrets.
type shareStore struct {
	secretSource
	store *keystore.KeyShareStore
	// readShare calls a method of store that demands a verified trigger.
	readShare func(*network.ScheduleEntry, network.Round) ([]byte, error)
	// prepareSave precedes each write. It may be nil.
	prepareSave func() error
	// failures carries a job's storage error to the owner's task, which stops the node with it.
	failures                        chan error
	computedAhead, computedOnDemand prometheus.Counter
}

func newShareStore(host node.Host, store *keystore.KeyShareStore) *shareStore {
	for _, damage := range store.GetDamage() {
		host.Log.Warn("stored key shares are damaged and will be computed again", "damage", damage)
	}
	computed := promauto.With(host.Metrics).NewCounterVec(prometheus.CounterOpts{
		Name: "tuvalo_key_shares_computed_total", Help: "Key shares computed ahead of their trigger, or on demand for an unfinished round.",
	}, []string{"timing"})
	return &shareStore{
		store: store, failures: make(chan error, 1),
		computedAhead: computed.WithLabelValues("ahead"), computedOnDemand: computed.WithLabelValues("on_demand"),
	}
}

// LoadKeyShares implements release.Secrets. Every share that it returns was read
// from the store, which demands a verified trigger and returns only synced shares.
func (s *shareStore) LoadKeyShares(entries []*network.ScheduleEntry, first network.Round, hashRounds release.HashRoundsFunc) []*release.Share {
	var err error
	if hashRounds != nil {
		err = s.computeShares(entries[0].Assignment.Epoch, first, len(entries), hashRounds, s.computedOnDemand)
	}
	shares := make([]*release.Share, len(entries))
	for index := 0; index < len(entries) && err == nil; index++ {
		var encoded []byte
		if encoded, err = s.readShare(entries[index], first+network.Round(index)); err == nil {
			shares[index] = new(release.Share(encoded))
		} else if errors.Is(err, keystore.ErrNotFound) {
			err = nil
		}
	}
	if err != nil {
		select {
		case s.failures <- err:
		default:
		}
	}
	return shares
}

// computeShares saves the missing key shares among count rounds from first, with
// one fsync for each run of them. Without the secret share it does nothing.
func (s *shareStore) computeShares(epoch network.Epoch, first network.Round, count int, hashRounds release.HashRoundsFunc, computed prometheus.Counter) error {
	secret, found := s.GetSecretShare(epoch)
	for round, end := first, first+network.Round(count); found && round < end; round++ {
		runFirst := round
		for round < end && !s.store.Has(epoch, round) {
			round++
		}
		if round == runFirst {
			continue
		}
		var shares [][]byte
		for _, share := range secret.SignAll(hashRounds(runFirst, int(round-runFirst))) {
			shares = append(shares, share[:])
		}
		computed.Add(float64(len(shares)))
		if s.prepareSave != nil {
			if err := s.prepareSave(); err != nil {
				return err
			}
		}
		if err := s.store.SaveBatch(epoch, runFirst, shares); err != nil {
			return err
		}
	}
	return nil
}
