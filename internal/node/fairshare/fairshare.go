// Package fairshare divides a limited resource, such as connections or buffered bytes, among clients.
//
// While there is room, a client may take any amount, because one address can be a proxy with thousands of users
// behind it. When there is none, the client that holds the most loses its oldest lease. So a newcomer always gets
// in, and a client that hoards the resource evicts only its own leases.
package fairshare

import (
	"container/heap"
	"container/list"
	"net/netip"
	"sync"
)

// Client is an IPv4 address or an IPv6 /64, which is what one host usually controls.
type Client = netip.Prefix

// ParseClient returns the client of a "host:port" address. All addresses that are not IP share the zero Client.
func ParseClient(address string) Client {
	parsed, _ := netip.ParseAddrPort(address)
	host := parsed.Addr().Unmap()
	client, _ := host.Prefix(min(host.BitLen(), 64)) // The length is valid for every address.
	return client
}

// Pool is safe for concurrent use.
type Pool struct {
	capacity int64
	onEvict  func(Client)

	mutex   sync.Mutex
	used    int64
	holders map[Client]*holder
	largest holderHeap
}

type holder struct {
	client    Client
	used      int64
	heapIndex int
	// idle and busy hold *Lease values, the oldest first.
	idle, busy list.List
}

// Lease is an amount that one connection or request holds.
type Lease struct {
	pool   *Pool
	client Client
	evict  func()

	// These fields require the pool's mutex. element is nil while the lease holds nothing.
	amount    int64
	queue     *list.List
	element   *list.Element
	isEvicted bool
}

// NewPool returns a pool that calls onEvict, with its mutex held, for each eviction.
func NewPool(capacity int64, onEvict func(Client)) *Pool {
	return &Pool{capacity: capacity, onEvict: onEvict, holders: map[Client]*holder{}}
}

// GetUsed returns the amount that all leases hold.
func (p *Pool) GetUsed() int64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.used
}

// NewLease returns an empty, idle lease. evict must make its owner give up the resource soon. It runs with the
// pool's mutex held, so it never runs after Release has returned, and it must not call the pool.
func (p *Pool) NewLease(client Client, evict func()) *Lease {
	return &Lease{pool: p, client: client, evict: evict}
}

// Grow adds amount to the lease and evicts leases until the pool has room. It returns false if this one was evicted.
func (l *Lease) Grow(amount int64) bool {
	p := l.pool
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if l.isEvicted {
		return false
	}
	owner := p.holders[l.client]
	if owner == nil {
		owner = &holder{client: l.client}
		p.holders[l.client] = owner
		heap.Push(&p.largest, owner)
	}
	if l.element == nil {
		l.queue, l.element = &owner.idle, owner.idle.PushBack(l)
	}
	l.amount, owner.used, p.used = l.amount+amount, owner.used+amount, p.used+amount
	heap.Fix(&p.largest, owner.heapIndex)
	for p.used > p.capacity {
		victim := p.largest[0].chooseVictim(l)
		victim.isEvicted = true
		victim.remove()
		victim.evict()
		p.onEvict(victim.client)
	}
	return !l.isEvicted
}

// chooseVictim returns the oldest idle lease, or else the oldest busy one. It returns growing only as the last.
func (h *holder) chooseVictim(growing *Lease) *Lease {
	for _, queue := range []*list.List{&h.idle, &h.busy} {
		for element := queue.Front(); element != nil; element = element.Next() {
			if lease := element.Value.(*Lease); lease != growing {
				return lease
			}
		}
	}
	return growing
}

// SetBusy makes the lease the newest of its client's busy or idle ones.
func (l *Lease) SetBusy(isBusy bool) {
	l.pool.mutex.Lock()
	defer l.pool.mutex.Unlock()
	if l.element == nil {
		return
	}
	l.queue.Remove(l.element)
	owner := l.pool.holders[l.client]
	if l.queue = &owner.idle; isBusy {
		l.queue = &owner.busy
	}
	l.element = l.queue.PushBack(l)
}

// Release returns all that the lease holds.
func (l *Lease) Release() {
	l.pool.mutex.Lock()
	defer l.pool.mutex.Unlock()
	if l.element != nil {
		l.remove()
	}
}

func (l *Lease) remove() {
	p, owner := l.pool, l.pool.holders[l.client]
	l.queue.Remove(l.element)
	owner.used, p.used = owner.used-l.amount, p.used-l.amount
	l.amount, l.element = 0, nil
	if owner.idle.Len()+owner.busy.Len() > 0 {
		heap.Fix(&p.largest, owner.heapIndex)
		return
	}
	heap.Remove(&p.largest, owner.heapIndex)
	delete(p.holders, l.client)
}

// holderHeap implements heap.Interface, with the largest holder first.
type holderHeap []*holder

func (h holderHeap) Len() int           { return len(h) }
func (h holderHeap) Less(i, j int) bool { return h[i].used > h[j].used }

func (h holderHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].heapIndex, h[j].heapIndex = i, j
}

func (h *holderHeap) Push(value any) {
	added := value.(*holder)
	added.heapIndex, *h = len(*h), append(*h, added)
}

func (h *holderHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
