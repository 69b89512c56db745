// Package proxyerror tells a node's HTTP errors from those that a proxy has written in its place.
//
// A proxy's error page can have any status and any body, also exactly those of a Connect error. So a node marks each
// of its responses with a header, and an unmarked error says nothing about the request: callers treat it like a failed
// connection. The mark guards against accidents, not against a proxy that lies. The TypeScript SDK has the same rule.
package proxyerror

import (
	"bytes"
	"fmt"
	"io"
	"net/http"

	"connectrpc.com/connect"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
)

const maxErrorSize = 64 << 10

// Error is an HTTP error that no node has written.
type Error struct {
	Status int
	Body   []byte
}

func (e *Error) Error() string {
	return fmt.Sprintf("HTTP %d without the header %s, probably from a proxy: %.200q", e.Status, tuvalov1.NodeHeader, bytes.TrimSpace(e.Body))
}

// MarkResponses marks every response of next as a node's.
func MarkResponses(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set(tuvalov1.NodeHeader, "true")
		next.ServeHTTP(writer, request)
	})
}

// FilterResponse returns response if it is a success or a node's error. Otherwise it closes it and returns an *Error.
// A proxy's page with the status 200 needs no filter, because Connect refuses its content type.
func FilterResponse(response *http.Response) (*http.Response, error) {
	if response.StatusCode == http.StatusOK {
		return response, nil
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(io.LimitReader(response.Body, maxErrorSize)) // A truncated body is no Connect error.
	if response.Header.Get(tuvalov1.NodeHeader) == "" {
		return nil, &Error{Status: response.StatusCode, Body: body}
	}
	response.Body = io.NopCloser(bytes.NewReader(body))
	return response, nil
}

// Client applies FilterResponse to the responses of an HTTP client.
type Client struct{ Next connect.HTTPClient }

// Do implements connect.HTTPClient.
func (c Client) Do(request *http.Request) (*http.Response, error) {
	response, err := c.Next.Do(request)
	if err != nil {
		return nil, err
	}
	return FilterResponse(response)
}
