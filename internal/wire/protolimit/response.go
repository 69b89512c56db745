package protolimit

import (
	"net/http"

	"connectrpc.com/connect"
)

// LimitResponses stops reading each response of next just beyond maxSize bytes. It complements
// connect.WithReadMaxBytes(maxSize), which reads an oversized response to its end, and suits only unary calls.
func LimitResponses(next connect.HTTPClient, maxSize int64) connect.HTTPClient {
	return limitedClient{next, maxSize}
}

type limitedClient struct {
	next    connect.HTTPClient
	maxSize int64
}

func (c limitedClient) Do(request *http.Request) (*http.Response, error) {
	response, err := c.next.Do(request)
	if err == nil {
		response.Body = http.MaxBytesReader(nil, response.Body, c.maxSize+1) // The extra byte lets Connect report its own limit.
	}
	return response, err
}
