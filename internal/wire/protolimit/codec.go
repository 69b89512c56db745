package protolimit

import (
	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
)

// codec replaces one of Connect's own codecs, which have no element limit.
type codec struct {
	name          string
	marshalAppend func([]byte, proto.Message) ([]byte, error)
	unmarshal     func([]byte, proto.Message) error
}

func (c *codec) Name() string                        { return c.name }
func (c *codec) Marshal(message any) ([]byte, error) { return c.MarshalAppend(nil, message) }

// MarshalAppend lets Connect reuse its buffers.
func (c *codec) MarshalAppend(buffer []byte, message any) ([]byte, error) {
	return c.marshalAppend(buffer, message.(proto.Message))
}

func (c *codec) Unmarshal(data []byte, message any) error {
	return c.unmarshal(data, message.(proto.Message))
}

// ClientOption makes a Connect client apply the element limit to responses.
var ClientOption = NewClientOption(Unmarshal)

// NewClientOption is ClientOption for a decoder that wraps Unmarshal.
func NewClientOption(unmarshal func([]byte, proto.Message) error) connect.Option {
	return connect.WithCodec(&codec{"proto", proto.MarshalOptions{}.MarshalAppend, unmarshal})
}

// HandlerOption makes a Connect handler apply the element limit to requests.
var HandlerOption = newHandlerOption(unmarshalJSON)

// StrictHandlerOption is HandlerOption, but refuses unknown JSON fields. A change with a misspelt field must not seem to succeed.
var StrictHandlerOption = newHandlerOption(func(data []byte, message proto.Message) error {
	if err := unmarshalJSON(data, message); err != nil {
		return err
	}
	return protojson.Unmarshal(data, message)
})

func newHandlerOption(unmarshal func([]byte, proto.Message) error) connect.HandlerOption {
	return connect.WithHandlerOptions(
		ClientOption,
		connect.WithCodec(&codec{"json", protojson.MarshalOptions{}.MarshalAppend, unmarshal}),
		connect.WithCodec(&codec{"json; charset=utf-8", protojson.MarshalOptions{}.MarshalAppend, unmarshal}),
	)
}
