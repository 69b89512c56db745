package rawtcp

import (
	"errors"
	"net"
	"os"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// turnsPerProcessor turns make about a millisecond of work for each processor.
	turnsPerProcessor = 8
	// bytesPerTurn is what a connection may read in one turn, unless a single read is larger.
	bytesPerTurn = 8 << 10
)

// PacedListener gives the input of its connections a lower priority than the work that the process has begun.
//
// Go's scheduler has no priorities. If requests arrive faster than they are served, each one takes a goroutine and its
// memory, and each message of a peer waits behind them all. Here the connections read in turns, in the order in which they
// became readable. After a few turns they wait until the scheduler polls the network again, which it does when
// it has no runnable goroutine, or else every 10 ms. The excess therefore stays in the sockets' buffers.
// See journal/single-bid-requests.md.
type PacedListener struct {
	net.Listener
	// turn is full while a connection takes a turn. A channel serves its senders in order.
	turn chan struct{}
	// remainingTurns and the pipe require turn.
	remainingTurns         int
	pipeReader, pipeWriter *os.File
	rawReader              syscall.RawConn
	// delay is the time.Duration for which the latest turn has waited.
	delay atomic.Int64
}

// NewPacedListener takes over listener, whose connections must be TCP's.
func NewPacedListener(listener net.Listener) (*PacedListener, error) {
	paced := &PacedListener{Listener: listener, turn: make(chan struct{}, 1)}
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
	setPacer(socket, l)
	return socket, err
}

// Close implements net.Listener. The connections that remain are no longer paced.
func (l *PacedListener) Close() error {
	l.pipeReader.Close()
	l.pipeWriter.Close()
	return l.Listener.Close()
}

// GetDelay returns how long input has last waited for its turn.
func (l *PacedListener) GetDelay() time.Duration { return time.Duration(l.delay.Load()) }

// StopPacing exempts a connection of a PacedListener from its turns.
func StopPacing(socket net.Conn) { setPacer(socket, nil) }

func (l *PacedListener) waitForTurn() {
	start := time.Now()
	l.turn <- struct{}{}
	if l.remainingTurns == 0 {
		l.waitForPoll()
		l.remainingTurns = turnsPerProcessor * runtime.GOMAXPROCS(0)
	}
	l.remainingTurns--
	l.delay.Store(int64(time.Since(start)))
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
