package transport

import (
	"bytes"
	"io"
	"testing"
)

// FuzzFraming checks that whatever parses as frames encodes to the same bytes.
func FuzzFraming(f *testing.F) {
	f.Add([]byte{1, 2, 0, 0, 0, 3, 0, 0, 0, 2, 'h', 'i', 6, 0, 0, 0, 0, 0, 0, 0, 0, 0})
	f.Add([]byte{1, 2, 0, 0, 0, 3, 255, 255, 255, 255})
	admitAll := func(frame, int) error { return nil }
	f.Fuzz(func(t *testing.T, input []byte) {
		reader := newFramedConnection(bytes.NewBuffer(input), io.NopCloser(nil), Live)
		var frames []frame
		var size int
		for received, err := reader.receive(admitAll); err == nil; received, err = reader.receive(admitAll) {
			frames = append(frames, received)
			size += frameHeaderSize + len(received.payload)
		}
		var output bytes.Buffer
		if err := newFramedConnection(&output, io.NopCloser(nil), Live).send(frames); err != nil || !bytes.Equal(output.Bytes(), input[:size]) {
			t.Fatalf("encoded %x, expected %x, error %v", output.Bytes(), input[:size], err)
		}
	})
}

func TestUnsolicitedAndOversizedResponsesAreDiscarded(t *testing.T) {
	caller := newLink(nil, Bulk)
	caller.calls[1] = pendingCall{kind: KindFetchReleases}
	large := make([]byte, minResponseLimit+1)
	frames := []frame{
		{frameType: frameResponse, callID: 2, payload: large}, {frameType: frameResponse, callID: 1, payload: large},
		{frameType: frameError, callID: 1, payload: large}, {frameType: framePong, payload: large},
		{frameType: frameResponse, callID: 1, payload: large[1:]},
	}
	conn := newFramedConnection(new(bytes.Buffer), io.NopCloser(nil), Bulk)
	if err := conn.send(frames); err != nil {
		t.Fatal(err)
	}
	for index := range frames {
		received, err := conn.receive(caller.admitFrame)
		if isLast := index == len(frames)-1; err != nil || (received.payload != nil) != isLast || (received.refusal == nil) != isLast {
			t.Errorf("frame %d has %d bytes, refusal %v, error %v", index, len(received.payload), received.refusal, err)
		}
	}
}
