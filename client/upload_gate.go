package client

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"sync"

	"github.com/tuvalo-exchange/tuvalo/network"
)

var errUploadWithheld = errors.New("the request's body was withheld")

// uploadGate decides whether a request's body may be sent when the transport first reads it, which is
// after the connection has been established. A dial can take any time.
type uploadGate struct {
	allowUpload  func() bool
	checkSecrecy secrecyCheck
	deciding     sync.Once
	isAllowed    bool
	isWithheld   bool
	// isolatedRound selects one of the roundTransports, unless it is 0.
	isolatedRound network.Round

	mutex sync.Mutex
	// conn is the request's latest connection. The transport may repeat a request on another one.
	conn    net.Conn
	uploads []*queuedUpload
	// recordEnd notes that the first of uploads has been written.
	recordEnd func()
}

type uploadGateKey struct{}

// attachTo returns a context whose request passes through g.
func (g *uploadGate) attachTo(ctx context.Context) context.Context {
	return httptrace.WithClientTrace(context.WithValue(ctx, uploadGateKey{}, g), &httptrace.ClientTrace{
		GotConn: func(info httptrace.GotConnInfo) {
			g.mutex.Lock()
			defer g.mutex.Unlock()
			g.conn = info.Conn
		},
		WroteRequest: func(httptrace.WroteRequestInfo) {
			g.mutex.Lock()
			defer g.mutex.Unlock()
			if g.recordEnd != nil {
				g.recordEnd()
			}
		},
	})
}

// startUpload precedes the first byte of each copy of the body, and reports whether that copy may be sent.
func (g *uploadGate) startUpload() bool {
	if !g.checkUpload() {
		return false
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	isRepeated := len(g.uploads) > 0
	if _, isExposed, _ := g.checkSecrecy(); isExposed {
		return false
	}
	if conn, isHTTP2 := unwrapConnection(g.conn); conn != nil {
		upload := watchUpload(conn, g.checkSecrecy)
		g.uploads, g.recordEnd = append(g.uploads, upload), nil
		// The HTTP/1.1 transport calls WroteRequest before it flushes its buffer.
		if isHTTP2 && !isRepeated {
			g.recordEnd = func() { upload.endOffset.Store(conn.writtenByteCount.Load()) }
		}
	}
	return true
}

// checkUploads makes the next check of each upload at once.
func (g *uploadGate) checkUploads() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for _, upload := range g.uploads {
		upload.resetIfExposed()
	}
}

// wasInterrupted reports whether the request's connection uses HTTP/2 and was reset because a round became due.
func (g *uploadGate) wasInterrupted() bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	conn, isHTTP2 := unwrapConnection(g.conn)
	return conn != nil && isHTTP2 && conn.wasReset.Load()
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
	// isAllowed calls startUpload once.
	isAllowed func() bool
}

func (b gatedBody) Read(buffer []byte) (int, error) {
	if !b.isAllowed() {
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
	request.Body = gatedBody{request.Body, sync.OnceValue(gate.startUpload)}
	if getBody := request.GetBody; getBody != nil {
		request.GetBody = func() (io.ReadCloser, error) {
			body, err := getBody()
			return gatedBody{body, sync.OnceValue(gate.startUpload)}, err
		}
	}
}
