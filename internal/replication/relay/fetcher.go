package relay

import (
	"cmp"
	"slices"
	"time"

	"github.com/tuvalo-exchange/tuvalo/network"
)

// The load may exceed what any one link carries, because each proposer sends only its own commands. A follower
// that has missed some could then never catch up from the leader alone. So it gets references without a proposer,
// and fetches those commands from the logs of all replicas.

const (
	// A source's window grows while its answers take less than a round trip and maxFetchQueueDelay, and otherwise
	// shrinks to what arrives in that time. So each link carries what it has room for beside the commands that it relays.
	initialFetchWindow = 4
	maxFetchWindow     = 256
	maxFetchQueueDelay = 200 * time.Millisecond
	// A source that lacks an entry stays silent. fetchTimeout leaves another one time to answer within appendTimeout.
	fetchTimeout = appendTimeout / 2
	// exclusionDuration is how long a source that has timed out is not asked.
	exclusionDuration = 10 * time.Second
)

// fetch is a command that any replica with its entry can supply.
type fetch struct {
	// leader has the entry for certain.
	leader network.Identity
	index  uint64
	// source is nil unless a request is outstanding.
	source      *fetchSource
	requestedAt time.Time
	// aheadCount requests were outstanding at the source with this one.
	aheadCount int
	isFinished bool
}

type fetchSource struct {
	lastIndex   uint64
	window      int
	outstanding []*fetch
	// advancedAt is the time of the last answer, or of the first request since none was outstanding.
	advancedAt, timedOutAt time.Time
}

// fetcher spreads requests over the sources.
type fetcher struct {
	// waiting holds the fetches without a source, by ascending index. It may hold finished ones.
	waiting   []*fetch
	sources   map[network.Identity]*fetchSource
	roundTrip time.Duration
}

func (f *fetcher) getSource(identity network.Identity) *fetchSource {
	if f.sources == nil {
		f.sources = map[network.Identity]*fetchSource{}
	}
	if f.sources[identity] == nil {
		f.sources[identity] = &fetchSource{window: initialFetchWindow}
	}
	return f.sources[identity]
}

// SetSources replaces the replicas that may be asked besides the leader, with the last index of each one's log.
func (a *Assembler) SetSources(lastIndexes map[network.Identity]uint64) {
	for _, source := range a.fetcher.sources {
		source.lastIndex = 0
	}
	for identity, lastIndex := range lastIndexes {
		a.fetcher.getSource(identity).lastIndex = lastIndex
	}
}

func (f *fetcher) addFetch(leader network.Identity, index uint64) *fetch {
	f.getSource(leader)
	f.waiting = append(f.waiting, &fetch{leader: leader, index: index})
	return f.waiting[len(f.waiting)-1]
}

// sendRequests fills the sources' windows.
func (f *fetcher) sendRequests(now time.Time, request func(source network.Identity, index uint64)) {
	for ; len(f.waiting) > 0; f.waiting = f.waiting[1:] {
		next := f.waiting[0]
		if next.isFinished {
			continue
		}
		var chosenIdentity network.Identity
		freeCount := 0
		for identity, source := range f.sources {
			hasEntry := identity == next.leader || source.lastIndex >= next.index && now.Sub(source.timedOutAt) > exclusionDuration
			if count := source.window - len(source.outstanding); hasEntry && count > freeCount {
				chosenIdentity, freeCount = identity, count
			}
		}
		if freeCount == 0 {
			return
		}
		chosen := f.sources[chosenIdentity]
		if len(chosen.outstanding) == 0 {
			chosen.advancedAt = now
		}
		next.source, next.requestedAt, chosen.outstanding = chosen, now, append(chosen.outstanding, next)
		next.aheadCount = len(chosen.outstanding)
		request(chosenIdentity, next.index)
	}
}

// recordAnswer finishes answered.
func (f *fetcher) recordAnswer(now time.Time, answered *fetch) {
	if source := answered.source; source != nil {
		source.advancedAt = now
		if latency, target := now.Sub(answered.requestedAt), f.roundTrip+maxFetchQueueDelay; latency > target {
			source.window = min(source.window, 1+int(time.Duration(answered.aheadCount)*target/latency))
		} else if 2*len(source.outstanding) >= source.window {
			source.window = min(source.window+1, maxFetchWindow)
		}
	}
	answered.finish()
}

func (f *fetch) finish() {
	if f.source != nil {
		f.source.outstanding = slices.DeleteFunc(f.source.outstanding, func(other *fetch) bool { return other == f })
	}
	f.source, f.isFinished = nil, true
}

// expireRequests makes the fetches of each silent source wait for another. The leader is only slow, so its requests stay.
func (f *fetcher) expireRequests(now time.Time) {
	for identity, source := range f.sources {
		if len(source.outstanding) == 0 || identity == source.outstanding[0].leader || now.Sub(source.advancedAt) < fetchTimeout {
			continue
		}
		for _, expired := range source.outstanding {
			expired.source = nil
		}
		f.waiting = slices.Concat(source.outstanding, f.waiting)
		slices.SortStableFunc(f.waiting, func(a, b *fetch) int { return cmp.Compare(a.index, b.index) })
		source.outstanding, source.window, source.timedOutAt = nil, initialFetchWindow, now
	}
}
