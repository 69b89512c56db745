package scheduler

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Whatever the order of answers and failures, an urgent job accepts each part exactly once, and ends.
func FuzzUrgentJob(f *testing.F) {
	for seed := range uint64(50) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		const partCount, maxStepCount = 40, 10_000
		random, now := rand.New(rand.NewPCG(seed, 0)), time.Unix(1, 0)
		profiles := make([]*Profile, 1+random.IntN(4))
		for index := range profiles {
			profiles[index] = NewProfile(1000)
			profiles[index].SetMinDelay(time.Duration(random.IntN(3)) * 20 * time.Millisecond)
		}
		s := New(Config{Profiles: profiles, MaxRequestCount: 4 + random.IntN(8)})
		for range partCount {
			s.AddPart(1 + random.IntN(50))
		}
		s.Start(now)
		s.SetUrgent()
		var requests []Assignment
		answered := map[int]bool{}
		for step := 0; !s.HasAllAnswers(); step++ {
			require.Less(t, step, maxStepCount)
			now = now.Add(time.Duration(random.IntN(20)) * time.Millisecond)
			if len(requests) == 0 {
				require.True(t, s.NeedsTimer())
				now = now.Add(time.Second)
			}
			if len(requests) == 0 || random.IntN(3) == 0 {
				for _, planned := range s.Plan(now, time.Millisecond) {
					require.False(t, answered[planned.Part] || slices.Contains(requests, planned), "assignment %v", planned)
					requests = append(requests, planned)
				}
				continue
			}
			index := random.IntN(len(requests))
			ended := requests[index]
			if requests = slices.Delete(requests, index, index+1); random.IntN(5) == 0 {
				s.HandleFailure(now, ended)
			} else {
				require.Equal(t, !answered[ended.Part], s.HandleAnswer(now, ended))
				answered[ended.Part] = true
			}
		}
		require.Len(t, answered, partCount)
	})
}
