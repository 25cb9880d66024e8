package alert

import (
	"context"
	"io"
	"net/http"
	"net/http/httptrace"
	"os"
	"sync"
	"sync/atomic"
	"time"
)

// A receiver that is paused reads what has lain in its sockets afterwards, in any order, even if the sender has given up.
// A resolution among that would end a later jam (late.go). So its body is sent only once the receiver asks for it, and only if that is soon.

const (
	// askedWithin is how soon. If it takes longer, the resolution is looked at afresh.
	askedWithin = time.Second
	// After so many tries in vain, a resolution goes at once: the receiver is always slow, or has been replaced by one that never asks.
	maxVainTries = 10
	// unaskedWait is how long any other body waits to be asked for.
	unaskedWait = 100 * time.Millisecond
)

// A handshake is what is known of how a receiver takes "Expect: 100-continue".
type handshake struct {
	asks    bool // it did when it last took a post
	refuses bool // it has answered 417, so it gets the header no more
	vain    int  // the tries since then
}

// A heldBody gives nothing until the receiver has asked for it.
type heldBody struct {
	io.ReadCloser
	ctx   context.Context
	asked chan struct{}
	late  atomic.Bool // that took too long
}

func (b *heldBody) Read(to []byte) (int, error) {
	select {
	case <-b.asked:
	case <-b.ctx.Done():
		return 0, b.ctx.Err()
	}
	if b.late.Load() {
		return 0, errPutOff
	}
	return b.ReadCloser.Read(to)
}

// do makes a request. If that resolves anything, it returns errPutOff in place of sending its body late.
func (h *handshake) do(client *http.Client, request *http.Request, resolves bool) (*http.Response, error) {
	if h.refuses {
		return client.Do(request)
	}
	began, body := time.Now(), &heldBody{ReadCloser: request.Body, ctx: request.Context(), asked: make(chan struct{})}
	request = request.WithContext(httptrace.WithClientTrace(body.ctx, &httptrace.ClientTrace{Got100Continue: sync.OnceFunc(func() {
		body.late.Store(time.Since(began) > askedWithin)
		close(body.asked)
	})}))
	request.Header.Set("Expect", "100-continue")
	held := resolves && h.asks && h.vain < maxVainTries
	if held {
		request.Body, request.GetBody = body, nil
	}
	response, err := client.Do(request)
	if err != nil {
		if held && (body.late.Load() || os.IsTimeout(err)) {
			h.vain++
		}
		if held && body.late.Load() {
			err = errPutOff
		}
		return nil, err
	}
	if h.refuses = response.StatusCode == http.StatusExpectationFailed; response.StatusCode < 300 {
		select {
		case <-body.asked:
			h.asks = true
		default:
			h.asks = false
		}
		h.vain = 0
	}
	return response, nil
}
