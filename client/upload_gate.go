package client

import (
	"context"
	"errors"
	"io"
	"net/http"
	"sync"
)

var errUploadWithheld = errors.New("the request's body was withheld")

// uploadGate decides whether a request's body may be sent when the transport first reads it, which is
// after the connection has been established. A dial can take any time.
type uploadGate struct {
	allowUpload func() bool
	deciding    sync.Once
	isAllowed   bool
	isWithheld  bool
}

type uploadGateKey struct{}

// attachTo returns a context whose request passes through g.
func (g *uploadGate) attachTo(ctx context.Context) context.Context {
	return context.WithValue(ctx, uploadGateKey{}, g)
}

func (g *uploadGate) checkUpload() bool {
	g.deciding.Do(func() {
		g.isAllowed = g.allowUpload()
		g.isWithheld = !g.isAllowed
	})
	return g.isAllowed
}

// finishRequest fixes isAllowed and isWithheld. A transport may still read the body after its call has returned.
func (g *uploadGate) finishRequest() { g.deciding.Do(func() {}) }

type gatedBody struct {
	io.ReadCloser
	gate *uploadGate
}

func (b gatedBody) Read(buffer []byte) (int, error) {
	if !b.gate.checkUpload() {
		return 0, errUploadWithheld
	}
	return b.ReadCloser.Read(buffer)
}

// applyUploadGate wraps the body of request, which it modifies, if its context has a gate.
func applyUploadGate(request *http.Request) {
	gate, hasGate := request.Context().Value(uploadGateKey{}).(*uploadGate)
	if !hasGate || request.Body == nil {
		return
	}
	request.Body = gatedBody{request.Body, gate}
	if getBody := request.GetBody; getBody != nil {
		request.GetBody = func() (io.ReadCloser, error) {
			body, err := getBody()
			return gatedBody{body, gate}, err
		}
	}
}
