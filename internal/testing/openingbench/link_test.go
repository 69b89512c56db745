package openingbench

import (
	"bytes"
	"math"
	"math/rand/v2"
	"net"
	"time"
)

const (
	regionRoundTrip = 80 * time.Millisecond
	// segmentSize is TCP's at an MTU of 1,500.
	segmentSize = 1448
	// lossDuration is a retransmission timeout, which the last packet of an answer can cost.
	lossDuration = 200*time.Millisecond + regionRoundTrip
)

// distantListener puts its connections behind a link between regions. A lost packet holds
// up every later byte of its connection. Congestion windows are not modelled.
type distantListener struct {
	net.Listener
	lossRate float64
}

func (l distantListener) Accept() (net.Conn, error) {
	outer, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	inner, accepted := net.Pipe()
	go l.forwardBytes(inner, outer)
	go l.forwardBytes(outer, inner)
	return accepted, nil
}

// forwardBytes returns once source is closed, and then closes destination.
func (l distantListener) forwardBytes(destination, source net.Conn) {
	type chunk struct {
		data      []byte
		arrivesAt time.Time
	}
	chunks := make(chan chunk, 4096)
	go func() {
		defer close(chunks)
		for buffer := make([]byte, 64<<10); ; {
			size, err := source.Read(buffer)
			if err != nil {
				return
			}
			delay := regionRoundTrip / 2
			if rand.Float64() > math.Pow(1-l.lossRate, float64(size/segmentSize+1)) {
				delay += lossDuration
			}
			chunks <- chunk{bytes.Clone(buffer[:size]), time.Now().Add(delay)}
		}
	}()
	defer destination.Close()
	for next := range chunks {
		time.Sleep(time.Until(next.arrivesAt))
		_, _ = destination.Write(next.data) // After an error, the other direction closes source.
	}
}
