package nodesim

import (
	"context"
	"slices"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/testing/nodesim/simnet"
	"github.com/tuvalo-exchange/tuvalo/internal/wakeup"
)

// These bounds define "connected" in docs/design/testing.md. They apply to each direction between two hosts.
const (
	maxConnectedLatency  = 150 * time.Millisecond
	maxConnectedLossRate = 0.05
	// maxSendDelay bounds a segment's latency plus its wait for a limited rate, and maxSegmentDelay adds its retransmissions.
	maxSendDelay    = 250 * time.Millisecond
	maxSegmentDelay = time.Second
)

// route is the direction from one host to another.
type route struct{ from, to *simnet.Host }

func isWithinBounds(link simnet.Link) bool {
	return !link.IsBlocked && link.Latency <= maxConnectedLatency && link.LossRate <= maxConnectedLossRate
}

// recordSegment runs under the network's lock.
func (s *simulation) recordSegment(from, to *simnet.Host, sendDelay, retransmissionDelay time.Duration) {
	if sendDelay > maxSendDelay || sendDelay+retransmissionDelay > maxSegmentDelay {
		s.delayRoute(route{from, to}, time.Now().Add(sendDelay+retransmissionDelay))
	}
}

// delayRoute counts delayed as disconnected until arrivesAt, because a connection carries nothing new before its late segments have arrived.
func (s *simulation) delayRoute(delayed route, arrivesAt time.Time) {
	previous, wasDelayed := s.delayedUntil[delayed]
	if arrivesAt.After(previous) {
		s.delayedUntil[delayed] = arrivesAt
	}
	if !wasDelayed {
		wakeup.Signal(s.routeDelayed)
	}
}

// watchDelayedRoutes runs until the run ends. A goroutine that recordSegment started would be paused or killed with the segment's sender.
func (s *simulation) watchDelayedRoutes() {
	for {
		timeout := time.Hour
		for delayed, arrivesAt := range s.delayedUntil {
			if remaining := time.Until(arrivesAt); remaining > 0 {
				timeout = min(timeout, remaining)
			} else {
				delete(s.delayedUntil, delayed)
			}
		}
		s.updateOutages()
		wakeup.Wait(context.Background(), s.routeDelayed, timeout)
	}
}

func (s *simulation) areConnected(first, second *simnet.Host) bool {
	return !slices.ContainsFunc([]route{{first, second}, {second, first}}, func(checked route) bool {
		_, isDelayed := s.delayedUntil[checked]
		return isDelayed || !isWithinBounds(s.cluster.network.GetLink(checked.from, checked.to))
	})
}

// hasConnectedQuorums reports whether each of groups has a quorum among candidates, all of whose members
// are connected to each other and to required. The links of other machines do not matter.
func (s *simulation) hasConnectedQuorums(required *simnet.Host, candidates machines, groups ...*group) bool {
	candidates = candidates.filter(func(member *machine) bool {
		return slices.ContainsFunc(groups, func(selected *group) bool { return selected.hasMember(member) }) && s.areConnected(required, member.host)
	})
	return hasPairwiseQuorums(candidates, groups, func(first, second *machine) bool { return s.areConnected(first.host, second.host) })
}

// hasPairwiseQuorums leaves out either machine of a disconnected pair, so the tolerated failures bound its depth.
func hasPairwiseQuorums(candidates machines, groups []*group, areConnected func(first, second *machine) bool) bool {
	isCandidate := func(member *machine) bool { return slices.Contains(candidates, member) }
	if slices.ContainsFunc(groups, func(selected *group) bool { return !selected.hasQuorum(isCandidate) }) {
		return false
	}
	for index, first := range candidates {
		for _, second := range candidates[:index] {
			if !areConnected(first, second) {
				return slices.ContainsFunc(machines{first, second}, func(excluded *machine) bool {
					return hasPairwiseQuorums(candidates.filter(func(member *machine) bool { return member != excluded }), groups, areConnected)
				})
			}
		}
	}
	return true
}
