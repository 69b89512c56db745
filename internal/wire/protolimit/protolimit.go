// Package protolimit decodes protobuf messages from untrusted senders.
//
// An empty element of a repeated field takes 2 bytes on the wire and over 100 in
// memory, so a size limit alone does not bound a decoder. This package refuses a
// message with more elements than its size could hold if they had real contents.
package protolimit

import (
	"bytes"
	"fmt"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// A message may have baseElementCount elements, and one more per bytesPerElement.
// Every list that can be longer holds hashes, keys or signatures of at least 32 bytes.
const (
	baseElementCount = 2048
	bytesPerElement  = 24
)

func checkElementCount(count, size int) error {
	if limit := baseElementCount + size/bytesPerElement; count > limit {
		return fmt.Errorf("message of %d bytes has %d list elements, limit %d", size, count, limit)
	}
	return nil
}

// countElements counts the elements of repeated fields at every depth. It stops at
// a syntax error, where the decoder stops too. No schema of this module is recursive.
func countElements(data []byte, descriptor protoreflect.MessageDescriptor) (count int) {
	for fields := descriptor.Fields(); len(data) > 0; {
		number, wireType, tagSize := protowire.ConsumeTag(data)
		if tagSize < 0 {
			break
		}
		valueSize := protowire.ConsumeFieldValue(number, wireType, data[tagSize:])
		if valueSize < 0 {
			break
		}
		if field := fields.ByNumber(number); field != nil && wireType == protowire.BytesType {
			if field.IsList() {
				count++
			}
			if field.Message() != nil {
				nested, _ := protowire.ConsumeBytes(data[tagSize:])
				count += countElements(nested, field.Message())
			}
		}
		data = data[tagSize+valueSize:]
	}
	return count
}

// Unmarshal is proto.Unmarshal with the element limit. It drops unknown fields.
func Unmarshal(data []byte, message proto.Message) error {
	if len(data) > 2*baseElementCount {
		if err := checkElementCount(countElements(data, message.ProtoReflect().Descriptor()), len(data)); err != nil {
			return err
		}
	}
	return proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(data, message)
}

// unmarshalJSON counts commas, since one precedes every element but a list's first.
func unmarshalJSON(data []byte, message proto.Message) error {
	if err := checkElementCount(bytes.Count(data, []byte{','}), len(data)); err != nil {
		return err
	}
	return protojson.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(data, message)
}
