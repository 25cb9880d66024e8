package httpapi

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gridline/gridline/internal/gateway"
	"github.com/gridline/gridline/internal/gateway/alert"
	"github.com/gridline/gridline/internal/gateway/alert/ruler"
	"github.com/gridline/gridline/internal/gateway/alert/webhook"
	"github.com/gridline/gridline/internal/history/store"
	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/access"
	"github.com/gridline/gridline/internal/platform/disk"
	"github.com/gridline/gridline/internal/platform/node"
)

// A rulerHost runs a gateway's ruler on the real clock and network, and is its ruler.Env.
// Its lock is taken before the node's, so nothing inside backend.do may use it.
type rulerHost struct {
	ctx        context.Context
	backend    *backend
	webhooks   webhook.Allowlist
	started    time.Time
	wake       chan struct{}
	keyring    atomic.Pointer[access.Keyring] // nil until the API is mounted
	advancedAt atomic.Int64                   // in nanoseconds since started

	mu    sync.Mutex
	ruler *ruler.Ruler
}

func newRulerHost(ctx context.Context, b *backend, o Options, history *historyHandlers) *rulerHost {
	h := &rulerHost{ctx: ctx, backend: b, webhooks: o.Webhooks, started: time.Now(), wake: make(chan struct{}, 1)}
	config := ruler.Config{
		Gateway: o.Name, Log: o.Log, Store: o.History, LongOutbox: o.longOutbox,
		MatchesOf: h.matchesOf,
		Usual: func(r *alert.Rule, hour time.Time) (map[string]float64, error) {
			return history.usualSpeeds(h.onBehalfOf(r.Owner), &r.Rule, hour)
		},
		Ask:   h.askAgain,
		Reach: func(url string) error { return o.Webhooks.Reach(ctx, url) },
	}
	if o.Dir != "" {
		config.Shelf = shelf{store.Folder(filepath.Join(o.Dir, "outbox"))}
	}
	h.ruler = ruler.New(config, h)
	return h
}

// A shelf is a folder that leaves some room on its disk, which the stations' logs may share.
type shelf struct{ store.Folder }

func (s shelf) Write(ctx context.Context, name string, data []byte) error {
	if disk.NearlyFullAt(filepath.Dir(string(s.Folder))) {
		return errors.New("it is nearly full")
	}
	return s.Folder.Write(ctx, name, data)
}

// askAgain is a ruler.Asker. The question keeps the query's wait for late readings, so it counts what the lost answer did.
func (h *rulerHost) askAgain(of *gateway.Query, end reading.Second) (answer.Answer, error) {
	c, err := h.backend.city()
	if err != nil {
		return answer.Answer{}, err
	}
	q := view.Query{ID: "ask-" + rand.Text(), Spec: of.Spec, FirstEnd: end, Memory: of.Memory, Request: of.Request}
	q.Once, q.Refresh, q.Patience, q.BackfillFrom = true, 1, 1000*questionPatienceS, 0
	q.Kept = gateway.MemoryFor(&q, c.Schedule)
	defer func() { go h.backend.deleteQuestion(h.ctx, q.ID) }()
	e, err := h.backend.askOnce(h.ctx, &q, c)
	if err == nil && e.Gap != "" {
		err = errors.New(string(e.Gap))
	}
	return e.Answer, err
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
		h.do(func(now node.Now) {
			timer.Reset(h.ruler.Advance(now))
			h.advancedAt.Store(int64(time.Since(h.started)))
		})
	}
}

// stalledAfter is far longer than the ruler sleeps, or takes for the largest table.
const stalledAfter = 30 * time.Second

// idle returns for how long the ruler has not finished a step. It takes no lock, so it answers while the ruler hangs.
func (h *rulerHost) idle() time.Duration {
	return time.Since(h.started) - time.Duration(h.advancedAt.Load())
}

// stalled returns an error if the ruler has stopped advancing.
func (h *rulerHost) stalled() error {
	if idle := h.idle(); idle > stalledAfter {
		return fmt.Errorf("this gateway has judged no alert rule for %v", idle.Round(time.Second))
	}
	return nil
}

// lag returns how far the rules are behind their answers, in whole seconds.
func (h *rulerHost) lag() time.Duration {
	const sleep = time.Second
	return max(h.ruler.Lag(), h.idle()-sleep).Truncate(time.Second)
}

func (h *rulerHost) matchesOf(owner string) int {
	if keyring := h.keyring.Load(); keyring != nil {
		return keyring.MostFollowed(owner)
	}
	return 0
}

// onBehalfOf returns the context in which history is read for a rule, whose webhook may be told no more than its owner.
func (h *rulerHost) onBehalfOf(owner string) context.Context {
	if keyring := h.keyring.Load(); owner == "" || keyring != nil && keyring.Administers(owner) {
		return access.OnOwnBehalf(h.ctx)
	}
	return access.OnBehalfOfReader(h.ctx)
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
