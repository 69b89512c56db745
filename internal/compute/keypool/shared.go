package keypool

import (
	"context"
	"sync"
)

// clientPool serves all clients of a process. An exchange has a client for each market, and with a pool for each,
// the threads would take every P at a trigger. See journal/market-isolation.md.
var clientPool struct {
	mutex     sync.Mutex
	userCount int
	pool      *Pool
	stop      context.CancelFunc
	running   sync.WaitGroup
}

// AcquireClientPool returns the running pool of the SDK. The caller calls release once the contexts of its
// jobs have ended. The last such call stops the threads and waits for them.
func AcquireClientPool() (_ *Pool, release func()) {
	clientPool.mutex.Lock()
	defer clientPool.mutex.Unlock()
	if clientPool.userCount++; clientPool.userCount == 1 {
		ctx, stop := context.WithCancel(context.Background())
		pool := New(CountClientThreads())
		clientPool.pool, clientPool.stop = pool, stop
		clientPool.running.Go(func() { pool.Run(ctx) })
	}
	return clientPool.pool, releaseClientPool
}

func releaseClientPool() {
	clientPool.mutex.Lock()
	defer clientPool.mutex.Unlock()
	if clientPool.userCount--; clientPool.userCount == 0 {
		clientPool.stop()
		clientPool.running.Wait()
	}
}
