package peerpb

import "google.golang.org/protobuf/proto"

// MustMarshal encodes a message that has no strings and no required fields, which cannot fail.
func MustMarshal(message proto.Message) []byte {
	data, err := proto.Marshal(message)
	if err != nil {
		panic(err)
	}
	return data
}
