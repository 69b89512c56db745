// Package peerpb holds the protobuf messages that nodes send to each other or
// store, generated from api/tuvalo/peer. They are not part of the public API.
package peerpb
