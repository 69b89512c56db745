package release

import (
	"bytes"
	"reflect"
	"testing"

	"github.com/tuvalo-exchange/tuvalo/internal/protocol/roundset"
	"github.com/tuvalo-exchange/tuvalo/network"
)

var sampleMessage = &Message{
	Held:     roundset.Set{{First: 1, Last: 5}, {First: 7, Last: 7}},
	Requests: []ShareRequest{{6, StageKey}, {6, StageSignature}},
	Shares:   []RoundShare{{8, StageKey, &Share{1}}, {8, StageSignature, &Share{191: 2}}},
	Values:   []Value{{Round: 6, Key: network.G2{3}}, {5, StageSignature, network.G2{4}, network.G2{95: 5}}},
}

func TestMessageRoundTrip(t *testing.T) {
	if parsed, err := ParseMessage(sampleMessage.Encode()); err != nil || !reflect.DeepEqual(parsed, sampleMessage) {
		t.Fatalf("parsed %+v, error %v", parsed, err)
	}
}

func TestMalformedMessagesAreRefused(t *testing.T) {
	request := (&Message{Requests: []ShareRequest{{Round: 1}}}).Encode()
	for name, data := range map[string][]byte{
		"unknown tag":     {7, 0, 0, 0, 0, 0, 0, 0, 1},
		"truncated":       sampleMessage.Encode()[:100],
		"round 0":         (&Message{Requests: []ShareRequest{{}}}).Encode(),
		"round 2^64 - 1":  (&Message{Requests: []ShareRequest{{Round: 1<<64 - 1}}}).Encode(),
		"endless range":   (&Message{Held: roundset.Set{{First: 1, Last: 1<<64 - 1}}}).Encode(),
		"adjacent ranges": (&Message{Held: roundset.Set{{First: 1, Last: 2}, {First: 3, Last: 4}}}).Encode(),
		"too many items":  bytes.Repeat(request, maxMessageItems+1),
	} {
		if _, err := ParseMessage(data); err == nil {
			t.Errorf("%s: accepted", name)
		}
	}
}

func FuzzParseMessage(f *testing.F) {
	f.Add(sampleMessage.Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		message, err := ParseMessage(data)
		if err != nil {
			return
		}
		if again, err := ParseMessage(message.Encode()); err != nil || !reflect.DeepEqual(again, message) || len(message.Encode()) != len(data) {
			t.Fatalf("message %+v changed to %+v, error %v", message, again, err)
		}
	})
}
