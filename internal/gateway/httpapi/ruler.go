package httpapi

import (
	"context"
	"sync"
	"time"

	"github.com/gridline/gridline/internal/gateway"
	"github.com/gridline/gridline/internal/gateway/alert/ruler"
	"github.com/gridline/gridline/internal/gateway/alert/webhook"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/platform/node"
)

// A rulerHost runs a gateway's ruler on the real clock and network, and is its ruler.Env.
// Its lock is taken before the node's, so nothing inside backend.do may use it.
type rulerHost struct {
	ctx      context.Context
	backend  *backend
	webhooks webhook.Allowlist
	started  time.Time
	wake     chan struct{}

	mu    sync.Mutex
	ruler *ruler.Ruler
}

func newRulerHost(ctx context.Context, b *backend, o Options, usual ruler.UsualReader) *rulerHost {
	h := &rulerHost{ctx: ctx, backend: b, webhooks: o.Webhooks, started: time.Now(), wake: make(chan struct{}, 1)}
	h.ruler = ruler.New(ruler.Config{Gateway: o.Name, Log: o.Log, Store: o.History, Usual: usual, LongOutbox: o.longOutbox}, h)
	return h
}

func (h *rulerHost) do(f func(node.Now)) {
	h.mu.Lock()
	defer h.mu.Unlock()
	f(node.Now{Wall: time.Now().UnixMilli(), Mono: time.Since(h.started)})
}

// inspect calls f with a ruler that has the rules of the gateway's present view.
func (h *rulerHost) inspect(f func(*ruler.Ruler)) {
	h.do(func(now node.Now) {
		h.ruler.CatchUp(now)
		f(h.ruler)
	})
	h.Wake()
}

func (h *rulerHost) run() {
	timer := time.NewTimer(0)
	for {
		select {
		case <-timer.C:
		case <-h.wake:
		case <-h.ctx.Done():
			return
		}
		h.do(func(now node.Now) { timer.Reset(h.ruler.Advance(now)) })
	}
}

func (h *rulerHost) Gateway(f func(node.Now, *gateway.Gateway)) {
	h.backend.host.Do(func(now node.Now) { f(now, h.backend.Gateway) })
}

func (h *rulerHost) Wake() {
	select {
	case h.wake <- struct{}{}:
	default:
	}
}

func (h *rulerHost) Background(work func(), then func(node.Now)) {
	go func() {
		work()
		if h.ctx.Err() == nil {
			h.do(then)
			h.Wake()
		}
	}()
}

func (h *rulerHost) Call(request *control.Request, then func(node.Now, error)) {
	var err error
	h.Background(func() {
		_, err = h.backend.control.Call(h.ctx, request)
		if err != nil {
			time.Sleep(100 * time.Millisecond) // A leader may refuse at once, and the ruler asks again at once.
		}
	}, func(now node.Now) { then(now, err) })
}

func (h *rulerHost) Post(url string, body []byte, then func(node.Now, error)) {
	var err error
	h.Background(func() { err = h.webhooks.Post(h.ctx, url, body) }, func(now node.Now) { then(now, err) })
}
