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
// Every list that can be longer holds hashes, keys or signatures of at least 32 bytes, or messages
// of a few numbers. Those are small in memory too, and numericPerElement of them count as one.
const (
	baseElementCount  = 2048
	bytesPerElement   = 24
	numericPerElement = 4
)

// maxDepth exceeds the nesting of every real message. A recursive schema would otherwise let the sender choose the size of the stack.
const maxDepth = 32

func checkElementCount(count, size int) error {
	if limit := baseElementCount + size/bytesPerElement; count > limit {
		return fmt.Errorf("message of %d bytes has %d list elements, limit %d", size, count, limit)
	}
	return nil
}

func isNumeric(descriptor protoreflect.MessageDescriptor) bool {
	for fields, index := descriptor.Fields(), 0; index < fields.Len(); index++ {
		field := fields.Get(index)
		if field.IsList() || field.Message() != nil || field.Kind() == protoreflect.BytesKind || field.Kind() == protoreflect.StringKind {
			return false
		}
	}
	return true
}

// countElements counts the elements of repeated fields and maps at every depth, of which numericCount have only numbers.
// It stops at a syntax error or beyond maxDepth, where the decoder stops too.
func countElements(data []byte, descriptor protoreflect.MessageDescriptor, depth int) (count, numericCount int) {
	for fields := descriptor.Fields(); len(data) > 0 && depth <= maxDepth; {
		number, wireType, tagSize := protowire.ConsumeTag(data)
		if tagSize < 0 {
			break
		}
		valueSize := protowire.ConsumeFieldValue(number, wireType, data[tagSize:])
		if valueSize < 0 {
			break
		}
		if field := fields.ByNumber(number); field != nil && wireType == protowire.BytesType {
			if field.Cardinality() == protoreflect.Repeated {
				count++
			}
			if field.IsList() && field.Message() != nil && isNumeric(field.Message()) {
				numericCount++
			} else if field.Message() != nil {
				nested, _ := protowire.ConsumeBytes(data[tagSize:])
				nestedCount, nestedNumericCount := countElements(nested, field.Message(), depth+1)
				count, numericCount = count+nestedCount, numericCount+nestedNumericCount
			}
		}
		data = data[tagSize+valueSize:]
	}
	return count, numericCount
}

// Unmarshal is proto.Unmarshal with the element limit. It drops unknown fields.
func Unmarshal(data []byte, message proto.Message) error {
	if len(data) > 2*baseElementCount {
		count, numericCount := countElements(data, message.ProtoReflect().Descriptor(), 0)
		if err := checkElementCount(count-numericCount+numericCount/numericPerElement, len(data)); err != nil {
			return err
		}
	}
	return proto.UnmarshalOptions{DiscardUnknown: true, RecursionLimit: maxDepth}.Unmarshal(data, message)
}

// unmarshalJSON counts commas, since one precedes every element but a list's first.
func unmarshalJSON(data []byte, message proto.Message) error {
	if err := checkElementCount(bytes.Count(data, []byte{','}), len(data)); err != nil {
		return err
	}
	return protojson.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(data, message)
}
