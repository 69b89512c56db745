package node_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tuvalo-exchange/tuvalo/internal/node/transport"
	"github.com/tuvalo-exchange/tuvalo/internal/wire/credential"
)

// fuzzTimeout ends the calls that wait for a future round.
const fuzzTimeout = 20 * time.Millisecond

// FuzzPeerHandlers sends a keyper's messages and calls of every kind to a real node of each role, which must keep running.
func FuzzPeerHandlers(f *testing.F) {
	n := startNetwork(f)
	for kind := range transport.Kind(128) {
		f.Add(uint8(kind), []byte{})
		f.Add(uint8(kind), []byte{8, 1, 16, 1})
		f.Add(uint8(kind), []byte{10, 10, 1, 2, 0, 0, 0, 0, 0, 0, 0, 1})
	}
	f.Fuzz(func(t *testing.T, kind uint8, payload []byte) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		for _, server := range n.servers {
			identity := server.Identity
			_, err := n.peer.Mesh.Call(ctx, identity, transport.Kind(kind), payload)
			if errors.Is(err, context.DeadlineExceeded) {
				t.Fatalf("%s does not answer: %v", server.Name, err)
			}
			if _, wasSent := errors.AsType[transport.RemoteError](err); wasSent {
				n.peer.Mesh.Send(identity, transport.Kind(kind), payload)
			}
		}
	})
}

// FuzzPublicHandlers sends a body to every public call and a path to every role, with the exchange's token.
// The server resets the connection if a handler panics.
func FuzzPublicHandlers(f *testing.F) {
	n, procedures := startNetwork(f), listProcedures()
	token, err := credential.IssueToken(n.ExchangeKey, n.peer.Chain.ID, 24*time.Hour)
	require.NoError(f, err)
	for index := range procedures {
		f.Add(uint8(index), []byte{8, 2}, "drand/rounds/2/chain")
		f.Add(uint8(index), []byte{10, 1, 1}, "drand/chains")
	}
	f.Fuzz(func(t *testing.T, selector uint8, body []byte, path string) {
		procedure, contentType := procedures[int(selector)%len(procedures)], "application/proto"
		if procedure.IsStreamingServer() {
			body, contentType = append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(body))), body...), "application/connect+proto"
		}
		send := func(method, url string, body []byte) {
			ctx, cancel := context.WithTimeout(t.Context(), fuzzTimeout)
			defer cancel()
			request, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
			if err != nil || len(url) > 1024 {
				return
			}
			request.Header = http.Header{"Content-Type": {contentType}, "Authorization": {"Bearer " + token}}
			response, err := http.DefaultTransport.RoundTrip(request)
			if err == nil {
				_, err = io.Copy(io.Discard, response.Body)
				response.Body.Close()
			}
			if err != nil && ctx.Err() == nil {
				t.Fatalf("%s %s: %v", method, url, err)
			}
		}
		for _, server := range n.servers {
			send(http.MethodPost, server.URL+formatPath(procedure), body)
			send(http.MethodGet, server.URL+"/"+path, nil)
		}
	})
}
