package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"sync"

	"github.com/tuvalo-exchange/tuvalo/network"
)

// maxAcknowledgementSize is far more than the 20 digits of a round.
const maxAcknowledgementSize = 1024

// acknowledgements moves a cursor past the rounds that both the stream and its reader have finished. A drained buffer
// shows only that a round was read, and only by the first reader. An acknowledgement comes from the last one, through any transport.
type acknowledgements struct {
	first      network.Round
	saveCursor func(next network.Round) error
	// lastReceived is closed once the last round of --count is acknowledged.
	lastReceived chan struct{}

	mutex sync.Mutex
	// The reader can have a round from its start on. The stream has finished it once it has also saved its export.
	started, finished, acknowledged, last network.Round
}

func newAcknowledgements(first network.Round, saveCursor func(next network.Round) error) *acknowledgements {
	return &acknowledgements{
		first: first, saveCursor: saveCursor, lastReceived: make(chan struct{}),
		started: first - 1, finished: first - 1, acknowledged: first - 1,
	}
}

func (a *acknowledgements) startRound(round network.Round, isLast bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.started = round; isLast {
		a.last = round
	}
}

func (a *acknowledgements) finishRound(ctx context.Context, round network.Round, isLast bool) error {
	a.mutex.Lock()
	a.finished = round
	err := a.saveCursor(min(a.finished, a.acknowledged) + 1)
	a.mutex.Unlock()
	if err != nil || !isLast {
		return err
	}
	select {
	case <-a.lastReceived:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// readLines returns nil once the last round is acknowledged. Each line is a round, and acknowledges all rounds through it.
func (a *acknowledgements) readLines(input io.Reader) error {
	lines := bufio.NewScanner(input)
	lines.Buffer(nil, maxAcknowledgementSize)
	for lines.Scan() {
		line := strings.TrimSpace(strings.TrimPrefix(lines.Text(), "\ufeff"))
		if line == "" {
			continue
		}
		round, err := strconv.ParseUint(line, 10, 64)
		if err != nil {
			return fmt.Errorf("acknowledgement %.40q is not a round number", line)
		}
		if isLast, err := a.acknowledgeRound(network.Round(round)); err != nil {
			return err
		} else if isLast {
			close(a.lastReceived)
			return nil
		}
	}
	if err := lines.Err(); errors.Is(err, bufio.ErrTooLong) {
		return fmt.Errorf("an acknowledgement has more than %d bytes, expected a round number and a newline", maxAcknowledgementSize)
	} else if err != nil {
		return fmt.Errorf("read the acknowledgements: %w", err)
	}
	return errors.New("the standard input has ended, so no further round can be acknowledged")
}

func (a *acknowledgements) acknowledgeRound(round network.Round) (isLast bool, err error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if round < a.first || round > a.started {
		return false, fmt.Errorf("round %d is acknowledged, but this stream has printed %d rounds from round %d", round, a.started+1-a.first, a.first)
	}
	a.acknowledged = max(a.acknowledged, round)
	return round == a.last, a.saveCursor(min(a.finished, a.acknowledged) + 1)
}
