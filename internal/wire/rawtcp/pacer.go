package rawtcp

import (
	"errors"
	"hash/maphash"
	"net"
	"net/netip"
	"os"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// turnsPerProcessor turns make about a millisecond of work for each processor.
	turnsPerProcessor = 8
	// A turn ends with the read that reaches bytesPerTurn. That is one bid or a few lookups, or a whole frame of a large request.
	bytesPerTurn = 256
	// Clients are hashed to queueCount queues, so a flood from one address delays few others.
	queueCount = 1024
	// delayWindow is how long GetDelay remembers the longest wait.
	delayWindow = 100 * time.Millisecond
)

// PacedListener gives the input of its connections a lower priority than the work that the process has begun.
//
// Go's scheduler has no priorities. If requests arrive faster than they are served, each one takes a goroutine and its
// memory, and each message of a peer waits behind them all. Here the connections read in turns. After a few turns they wait
// until the scheduler polls the network again, which it does when it has no runnable goroutine, or else every 10 ms.
// The excess therefore stays in the sockets' buffers. Clients take turns equally. Among one client's connections, one that
// has more input than its turn takes waits behind those that were empty, so the busiest ones wait the longest.
// See journal/single-bid-requests.md.
type PacedListener struct {
	net.Listener
	parseClient func(address string) netip.Prefix
	seed        maphash.Seed
	queues      [queueCount]*clientQueue
	// turn is full while a connection takes a turn. A channel serves its senders in order.
	turn chan struct{}
	// remainingTurns, delayedAt and the pipe require turn.
	remainingTurns         int
	delayedAt              time.Time
	pipeReader, pipeWriter *os.File
	rawReader              syscall.RawConn
	// delay is the time.Duration for which the turn at delayedAt has waited.
	delay atomic.Int64
}

// clientQueue lets one connection of a client at a time wait for the listener's turn.
type clientQueue struct {
	listener *PacedListener
	// waiting is full while one does. backlogged is full while one whose turn directly follows its previous one waits for either.
	waiting, backlogged chan struct{}
}

// NewPacedListener takes over listener, whose connections must be TCP's. parseClient takes a remote address.
func NewPacedListener(listener net.Listener, parseClient func(address string) netip.Prefix) (*PacedListener, error) {
	paced := &PacedListener{Listener: listener, parseClient: parseClient, seed: maphash.MakeSeed(), turn: make(chan struct{}, 1)}
	for i := range paced.queues {
		paced.queues[i] = &clientQueue{listener: paced, waiting: make(chan struct{}, 1), backlogged: make(chan struct{}, 1)}
	}
	var err error
	if paced.pipeReader, paced.pipeWriter, err = os.Pipe(); err == nil {
		paced.rawReader, err = paced.pipeReader.SyscallConn()
	}
	if err != nil {
		return nil, errors.Join(err, paced.Close())
	}
	return paced, nil
}

// Accept implements net.Listener.
func (l *PacedListener) Accept() (net.Conn, error) {
	socket, err := Wrap(l.Listener.Accept())
	if err == nil {
		setQueue(socket, l.findQueue(socket.RemoteAddr().String()))
	}
	return socket, err
}

func (l *PacedListener) findQueue(address string) *clientQueue {
	return l.queues[maphash.Comparable(l.seed, l.parseClient(address))%queueCount]
}

// Close implements net.Listener. The connections that remain are no longer paced.
func (l *PacedListener) Close() error {
	l.pipeReader.Close()
	l.pipeWriter.Close()
	return l.Listener.Close()
}

// GetDelay returns the longest recent wait for a turn, as of the latest turn.
func (l *PacedListener) GetDelay() time.Duration { return time.Duration(l.delay.Load()) }

// StopPacing exempts a connection of a PacedListener from its turns.
func StopPacing(socket net.Conn) { setQueue(socket, nil) }

func (q *clientQueue) waitForTurn(isBacklogged bool) {
	start := time.Now()
	if isBacklogged {
		q.backlogged <- struct{}{}
		defer func() { <-q.backlogged }()
	}
	q.waiting <- struct{}{}
	q.listener.takeTurn(start)
	<-q.waiting
}

func (l *PacedListener) takeTurn(start time.Time) {
	l.turn <- struct{}{}
	if l.remainingTurns == 0 {
		l.waitForPoll()
		l.remainingTurns = turnsPerProcessor * runtime.GOMAXPROCS(0)
	}
	l.remainingTurns--
	if now := time.Now(); now.Sub(start) > l.GetDelay() || now.Sub(l.delayedAt) > delayWindow {
		l.delay.Store(int64(now.Sub(start)))
		l.delayedAt = now
	}
	<-l.turn
}

// waitForPoll returns once the scheduler has taken all network events that precede the call, or the listener is closed.
func (l *PacedListener) waitForPoll() {
	var buffer [1]byte
	isWritten := false
	_ = l.rawReader.Read(func(descriptor uintptr) (isDone bool) {
		if isWritten {
			_, _ = syscall.Read(int(descriptor), buffer[:])
			return true
		}
		_, err := l.pipeWriter.Write(buffer[:])
		isWritten = true
		return err != nil
	})
}
