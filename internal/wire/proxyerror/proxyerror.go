// Package proxyerror tells a node's HTTP errors from those that a proxy has written in its place.
//
// A proxy's error page can have any status and any body, also exactly those of a Connect error. So a node marks each
// of its responses with a header, and an unmarked error says nothing about the request: callers treat it like a failed
// connection. The mark guards against accidents, not against a proxy that lies. The TypeScript SDK has the same rule.
package proxyerror

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"

	"connectrpc.com/connect"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1/tuvalov1connect"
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
// send makes any further request to the same node.
func FilterResponse(request *http.Request, response *http.Response, send func(*http.Request) (*http.Response, error)) (*http.Response, error) {
	if response.StatusCode == http.StatusOK {
		return response, nil
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(io.LimitReader(response.Body, maxErrorSize)) // A truncated body is no Connect error.
	// An overload or an outage ends no call, and must not cause further requests.
	isTransient := response.StatusCode == http.StatusTooManyRequests || response.StatusCode == http.StatusServiceUnavailable
	if isFromNode := isMarked(response) || resemblesUnmarkedNode(response.Header, body) && (isTransient || isNodeUnmarked(request, send)); !isFromNode {
		return nil, &Error{Status: response.StatusCode, Body: body}
	}
	response.Body = io.NopCloser(bytes.NewReader(body))
	return response, nil
}

func isMarked(response *http.Response) bool { return response.Header.Get(tuvalov1.NodeHeader) != "" }

// isNodeUnmarked reports whether the node of request returns its status without the mark, as one of wire level 4 does.
func isNodeUnmarked(request *http.Request, send func(*http.Request) (*http.Response, error)) bool {
	probe, err := http.NewRequestWithContext(request.Context(), http.MethodPost, request.URL.JoinPath("../..", tuvalov1connect.NodeServiceGetStatusProcedure).String(), nil)
	if err != nil {
		return false
	}
	probe.Header.Set("Content-Type", "application/proto")
	response, err := send(probe)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	return response.StatusCode == http.StatusOK && !isMarked(response)
}

// resemblesUnmarkedNode recognizes an error of a node of wire level 4, which has a Connect code and "Vary: Origin".
func resemblesUnmarkedNode(header http.Header, body []byte) bool {
	var failure struct{ Code connect.Code }
	return strings.Contains(strings.Join(header.Values("Vary"), ","), "Origin") && json.Unmarshal(body, &failure) == nil &&
		failure.Code >= connect.CodeCanceled && failure.Code <= connect.CodeUnauthenticated
}

// Client applies FilterResponse to the responses of an HTTP client.
type Client struct{ Next connect.HTTPClient }

// Do implements connect.HTTPClient.
func (c Client) Do(request *http.Request) (*http.Response, error) {
	response, err := c.Next.Do(request)
	if err != nil {
		return nil, err
	}
	return FilterResponse(request, response, c.Next.Do)
}
