package transport

import (
	"context"

	"github.com/tuvalo-exchange/tuvalo/network"
)

// GetHandler returns what Handle has set for kind, or nil, so that the caller can wrap it.
func (m *Mesh) GetHandler(kind Kind) func(from network.Identity, payload []byte) {
	if handler := m.messageHandlers[kind].Load(); handler != nil {
		return *handler
	}
	return nil
}

// GetCallHandler is GetHandler for HandleCall.
func (m *Mesh) GetCallHandler(kind Kind) func(ctx context.Context, from network.Identity, request []byte) ([]byte, error) {
	if handler := m.callHandlers[kind].Load(); handler != nil {
		return *handler
	}
	return nil
}
