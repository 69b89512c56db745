package simulation

import (
	"math/rand/v2"
	"time"

	"github.com/tuvalo-exchange/tuvalo/network"
)

const gatewayCount = 2

// Cryptography says which parts of a run use BLS12-381. Ticks are always signed and verified.
type Cryptography string

const (
	// RealSignatures runs the real DKG, schedule and threshold signatures.
	RealSignatures Cryptography = "signatures"
	// RealDKG runs the real DKG and schedule. A keyper can make a model share only
	// while it holds the real secret share.
	RealDKG Cryptography = "dkg"
	// ModelOnly replaces the DKG and the schedule by a fixed schedule, and the shares by the model.
	ModelOnly Cryptography = "model"
)

// Plan holds the parameters of a run. The faults are drawn from Seed as it goes.
type Plan struct {
	Seed                                  uint64
	Cryptography                          Cryptography
	KeyperCount, Threshold, RegistryCount int
	// LiarCount keypers lie. ReplacedCount keypers leave in a roster change.
	LiarCount, ReplacedCount int
	Period                   time.Duration
	EpochRounds              network.Round
	// MaxDelay bounds the one-way delay of a healthy link.
	MaxDelay      time.Duration
	FaultDuration time.Duration
	// UpgradeDelay is the time from the genesis during which boards have no coverage, like those stored by the first version.
	UpgradeDelay time.Duration
	// AbsentCount honest keypers are down until the healing. The liars cheat them in every DKG, and stop when they return.
	AbsentCount int
	// HasMarket adds a named market with gateways of its own.
	HasMarket bool
	// HasSlowReviewer makes one honest keyper slow in every DKG. The liars deal it bad shares from the healing on.
	HasSlowReviewer bool
}

// NewPlan returns the plan of seed. Its remainders select the committee size, so
// that any range of seeds has the same mix.
func NewPlan(seed uint64) Plan {
	random := rand.New(rand.NewPCG(seed, 2))
	switch {
	case seed%2000 == 0:
		return NewSizedPlan(seed, 256, ModelOnly)
	case seed%100 == 0:
		return NewSizedPlan(seed, 64, ModelOnly)
	case seed%10 == 0:
		return NewSizedPlan(seed, 11+random.IntN(22), ModelOnly)
	case seed%2 == 0:
		return NewSizedPlan(seed, 4+random.IntN(7), ModelOnly)
	case seed%100 == 1:
		return NewSizedPlan(seed, 4+random.IntN(4), RealSignatures)
	}
	return NewSizedPlan(seed, sampleElement(random, 4, 4, 4, 4, 4, 4, 4, 5, 5, 6, 7, 7, 7, 10), RealDKG)
}

// NewSizedPlan returns a plan for a given committee size.
func NewSizedPlan(seed uint64, keyperCount int, cryptography Cryptography) Plan {
	random := rand.New(rand.NewPCG(seed, 3))
	plan := Plan{
		Seed: seed, Cryptography: cryptography, KeyperCount: keyperCount, Threshold: 2*keyperCount/3 + 1,
		RegistryCount: sampleElement(random, 3, 3, 5), Period: time.Second,
		MaxDelay:      sampleElement(random, time.Millisecond, 10*time.Millisecond, 40*time.Millisecond),
		FaultDuration: time.Duration(3000+random.IntN(11_000)) * time.Millisecond,
		ReplacedCount: sampleElement(random, 0, 0, 1, 1+random.IntN(keyperCount)),
	}
	spareCount := keyperCount - plan.Threshold
	plan.LiarCount = sampleElement(random, 0, 1+random.IntN(spareCount), spareCount, spareCount)
	if cryptography != RealSignatures && keyperCount < 64 {
		plan.Period = sampleElement(random, time.Second, time.Second, 500*time.Millisecond, 200*time.Millisecond)
	}
	if keyperCount > 64 {
		plan.FaultDuration, plan.ReplacedCount = plan.FaultDuration/2, min(plan.ReplacedCount, spareCount)
	}
	if random.IntN(2) == 0 {
		// The healing, which stops nodes too, falls in the middle of a release.
		plan.FaultDuration = plan.FaultDuration.Truncate(plan.Period) + time.Duration(random.Int64N(int64(3*plan.MaxDelay+8*time.Millisecond)))
	}
	plan.EpochRounds = network.Round(time.Duration(3+random.IntN(4)) * time.Second / plan.Period)
	switch seed % 8 {
	case 3:
		plan.UpgradeDelay = plan.FaultDuration + maxHealedDuration
	case 5:
		plan.AbsentCount, plan.LiarCount, plan.ReplacedCount = spareCount, max(plan.LiarCount, 1), 0
	case 7:
		plan.UpgradeDelay = plan.FaultDuration / 2
	}
	return plan
}

// getModelCommittee replaces keypers from the second epoch on, under ModelOnly.
func (p Plan) getModelCommittee(epoch network.Epoch) (version uint64, firstNode, size, threshold int) {
	if epoch == 1 || p.ReplacedCount == 0 {
		return 0, 0, p.KeyperCount, p.Threshold
	}
	return 1, p.ReplacedCount, p.KeyperCount, p.Threshold
}
