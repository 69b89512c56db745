package protolimit

import (
	"slices"
	"strconv"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/peerpb"
)

func newRosterChange(member *tuvalov1.Member, count int) *tuvalov1.RosterChange {
	return &tuvalov1.RosterChange{Roster: &tuvalov1.Roster{Keypers: slices.Repeat([]*tuvalov1.Member{member}, count)}}
}

func TestEmptyElementsAreRefusedAndRealOnesAccepted(t *testing.T) {
	const count = 10_000
	identity := make([]byte, 32)
	for name, test := range map[string]struct {
		message proto.Message
		isValid bool
	}{
		"empty members": {&peerpb.ScheduleUpdate{RosterChanges: []*tuvalov1.RosterChange{newRosterChange(&tuvalov1.Member{}, count)}}, false},
		"empty bids":    {&tuvalov1.SubmitBidsRequest{Bids: make([][]byte, count)}, false},
		"members":       {newRosterChange(&tuvalov1.Member{Name: "a", Identity: identity, PeerAddress: "a:1", Url: "https://a"}, count), true},
		"identities":    {&tuvalov1.RevokeTradersRequest{Identities: slices.Repeat([][]byte{identity}, count)}, true},
		"traders":       {&tuvalov1.EnrollTradersRequest{Traders: slices.Repeat([]*tuvalov1.Trader{{Identity: identity, BidsPerSecond: 1}}, count)}, true},
	} {
		for _, format := range []codec{{"proto", proto.MarshalOptions{}.MarshalAppend, Unmarshal}, {"json", protojson.MarshalOptions{}.MarshalAppend, unmarshalJSON}} {
			data, err := format.Marshal(test.message)
			if err != nil {
				t.Fatal(err)
			}
			decoded := test.message.ProtoReflect().New().Interface()
			err = format.Unmarshal(data, decoded)
			if test.isValid != proto.Equal(decoded, test.message) || test.isValid != (err == nil) || (err != nil && !strings.Contains(err.Error(), "list elements")) {
				t.Errorf("%s as %s: error is %v, expected validity %t", name, format.name, err, test.isValid)
			}
		}
	}
}

func TestPeerAnswersAreBoundedInMapsAndDepth(t *testing.T) {
	const count = 10_000
	emptyRecords, deep := &peerpb.GenerationTable{Records: map[string]*peerpb.GenerationRecord{}}, &peerpb.GenerationTable{}
	for index := range count {
		emptyRecords.Records[strconv.Itoa(index)] = &peerpb.GenerationRecord{}
	}
	for range 2 * maxDepth {
		deep = &peerpb.GenerationTable{GatewayCopies: []*peerpb.GenerationTable{deep}}
	}
	for name, test := range map[string]struct {
		message proto.Message
		isValid bool
	}{
		"empty records":     {emptyRecords, false},
		"nested tables":     {deep, false},
		"empty term starts": {&peerpb.GenerationRecord{TermStarts: slices.Repeat([]*peerpb.TermStart{{}}, 10*count)}, false},
		"term starts":       {&peerpb.GenerationRecord{TermStarts: slices.Repeat([]*peerpb.TermStart{{Term: 1, Index: 1}}, 10*count)}, true},
	} {
		data, err := proto.Marshal(test.message)
		if err != nil {
			t.Fatal(err)
		}
		if err := Unmarshal(data, test.message.ProtoReflect().New().Interface()); test.isValid != (err == nil) {
			t.Errorf("%s: error is %v, expected validity %t", name, err, test.isValid)
		}
	}
}

func countDecoded(message protoreflect.Message) (count int) {
	for field, value := range message.Range {
		if field.IsList() {
			for index := range value.List().Len() {
				if count++; field.Message() != nil {
					count += countDecoded(value.List().Get(index).Message())
				}
			}
		} else if field.Message() != nil {
			count += countDecoded(value.Message())
		}
	}
	return count
}

// FuzzCountElements checks that the decoder never builds more elements than were counted, even if it then fails.
func FuzzCountElements(f *testing.F) {
	seed, _ := proto.Marshal(&peerpb.ScheduleUpdate{RosterChanges: []*tuvalov1.RosterChange{newRosterChange(&tuvalov1.Member{Name: "a"}, 3)}})
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		var update peerpb.ScheduleUpdate
		_ = proto.Unmarshal(data, &update)
		counted, _ := countElements(data, update.ProtoReflect().Descriptor(), 0)
		if decoded := countDecoded(update.ProtoReflect()); decoded > counted {
			t.Fatalf("decoded %d elements, counted %d", decoded, counted)
		}
	})
}
