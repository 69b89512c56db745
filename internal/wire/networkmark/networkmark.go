// Package networkmark keeps callers from believing a node of another network, which a reused address can lead to.
//
// Refusals and empty answers have no signature. So a node names its network in a header of each response, and a caller
// treats a response that names another network like a failed connection. One that names none is from a node of wire level 5.
// The mark guards against accidents, not against a node that lies. The TypeScript SDK has the same rule.
package networkmark

import (
	"fmt"
	"net/http"

	tuvalov1 "github.com/tuvalo-exchange/tuvalo/api/tuvalo/v1"
	"github.com/tuvalo-exchange/tuvalo/network"
)

// MarkResponses names networkID in every response of next.
func MarkResponses(networkID network.Hash, next http.Handler) http.Handler {
	value := networkID.String()
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set(tuvalov1.NetworkHeader, value)
		next.ServeHTTP(writer, request)
	})
}

// CheckResponse closes response and fails if it names another network than networkID, which is in hex.
func CheckResponse(networkID string, response *http.Response) error {
	actual := response.Header.Get(tuvalov1.NetworkHeader)
	if actual == "" || actual == networkID {
		return nil
	}
	response.Body.Close()
	return fmt.Errorf("the node belongs to network %.64s, but the network file defines %s", actual, networkID)
}

// Transport applies CheckResponse to the responses of an HTTP transport.
type Transport struct {
	*http.Transport
	// NetworkID is in hex.
	NetworkID string
}

// RoundTrip implements http.RoundTripper.
func (t Transport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := t.Transport.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	if err := CheckResponse(t.NetworkID, response); err != nil {
		return nil, err
	}
	return response, nil
}
