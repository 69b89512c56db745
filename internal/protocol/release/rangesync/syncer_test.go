package rangesync

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/network"
)

var start = time.Unix(1000, 0)

func newTestSyncer(peerCount int, advertised roundset.Set) *Syncer {
	syncer := NewSyncer(rand.New(rand.NewPCG(1, 2)))
	for index := range peerCount {
		syncer.SetAdvertised(network.Identity{byte(index)}, advertised)
	}
	return syncer
}

func TestRequestsAreBoundedSpreadAndNewestFirst(t *testing.T) {
	syncer := newTestSyncer(10, roundset.New(1, 1000))
	requests, _ := syncer.Plan(start, roundset.New(1, 2000))
	peers, next := map[network.Identity]bool{}, network.Round(1000)
	for _, request := range requests {
		if request.Last != next || request.Count() != MaxRequestRounds {
			t.Fatalf("request %v, expected a full range that ends at %d", request.Range, next)
		}
		peers[request.Peer], next = true, request.First-1
	}
	if more, _ := syncer.Plan(start, roundset.New(1, 2000)); len(peers) != maxActiveRequests || len(more) > 0 {
		t.Fatalf("asked %d peers and then %d more", len(peers), len(more))
	}
}

func TestUnadvertisedRoundsCauseNoRequestAndNoTimer(t *testing.T) {
	if requests, deadline := newTestSyncer(3, roundset.New(1, 10)).Plan(start, roundset.New(11, 20)); len(requests) > 0 || !deadline.IsZero() {
		t.Fatalf("requests %v, deadline %v", requests, deadline)
	}
}

func TestSilentPeerIsHedgedButAReceivedResponseIsNot(t *testing.T) {
	missing := roundset.New(1, 5)
	syncer := newTestSyncer(3, missing)
	first, deadline := syncer.Plan(start, missing)
	second, deadline := syncer.Plan(deadline, missing)
	if len(second) != 1 || second[0].Range != first[0].Range || second[0].Peer == first[0].Peer {
		t.Fatalf("request %v was followed by %v", first, second)
	}
	syncer.MarkReceived(second[0])
	if third, _ := syncer.Plan(deadline.Add(time.Minute), missing); len(third) > 0 {
		t.Fatalf("requested %v during its verification", third)
	}
}

func TestFailingPeerIsBackedOffAndNeverExcluded(t *testing.T) {
	missing := roundset.New(1, 5)
	syncer, requestCount := newTestSyncer(1, missing), 0
	for now := start; now.Before(start.Add(10 * time.Minute)); now = now.Add(10 * time.Millisecond) {
		requests, _ := syncer.Plan(now, missing)
		for _, request := range requests {
			requestCount++
			syncer.MarkReceived(request)
			syncer.Finish(now, request, false)
		}
	}
	if requestCount < 60 || requestCount > 130 {
		t.Fatalf("%d requests in 10 minutes, expected one every 5 to 10 s", requestCount)
	}
}
