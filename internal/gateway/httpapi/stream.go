package httpapi

import (
	"cmp"
	"context"
	"net/http"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/gateway"
	"github.com/gridline/gridline/internal/model/columns"
)

// stallLimit is how long a subscriber may read nothing. It is well beyond the answers kept, so that it can see its gap.
const stallLimit = 20 * time.Minute

// A stream writes a feed to its subscriber.
type stream struct {
	*feed
	format    format
	w         http.ResponseWriter
	control   *http.ResponseController
	keepAlive time.Duration
	pause     time.Duration // the last that was announced
}

// A format is a way to write a stream.
type format interface {
	// begin is called before the headers are sent.
	begin() error
	// send takes the events of one read. It may keep some back only while more are to follow at once.
	send(events []gateway.Event, more bool) error
	// showLife writes something that has no answers. Like send, it warns the subscriber if this gateway is isolated.
	showLife() error
	// gather waits for more answers, if many are coming and they cost less together.
	gather()
}

func newStream(f *feed, w http.ResponseWriter, r *api.WatchRequest) *stream {
	s := &stream{feed: f, w: w, control: http.NewResponseController(w)}
	s.keepAlive = time.Duration(max(minKeepAliveMS, cmp.Or(r.KeepAliveMS, defaultKeepAliveMS))) * time.Millisecond
	if r.Format == api.ArrowFormat {
		s.format = &columnFormat{stream: s, batches: columns.NewWriter(s)}
		f.rows.Bulk = rowsPerBatch
	} else {
		s.format = &eventFormat{stream: s, single: len(r.Queries) == 1}
		if r.Pauses && len(r.Queries) > 0 && len(r.Queries) <= maxPaced {
			f.pacer = new(pacer)
		}
	}
	return s
}

func (s *stream) begin() error {
	h := s.w.Header()
	h.Set("Cache-Control", "no-store")
	h.Set("X-Accel-Buffering", "no") // or nginx holds events back
	h.Set(api.StartHeader, string(s.offset.Append(nil)))
	return cmp.Or(s.format.begin(), s.control.Flush())
}

func (s *stream) run(ctx context.Context) {
	idleTimer := time.NewTimer(s.keepAlive)
	defer idleTimer.Stop()
	for checked := false; ; {
		events, err := s.read()
		if err != nil || s.format.send(events, s.more) != nil {
			return
		}
		if len(events) > 0 {
			idleTimer.Reset(s.pause + s.keepAlive)
			checked = false
		}
		switch {
		case s.more:
			continue
		case s.control.Flush() != nil:
			return
		case s.ended && (checked || s.backend.catchUp(ctx) != nil):
			return
		case s.ended: // the view may have been between a query's deletion and its return
			checked = true
			continue
		}
		s.format.gather()
		if !s.idle(ctx, idleTimer) {
			return
		}
	}
}

// idle waits for more to read, and meanwhile shows the subscriber and any proxy that the stream is alive.
func (s *stream) idle(ctx context.Context, idleTimer *time.Timer) bool {
	for {
		var woken bool
		filled := s.whileWaiting(func() {
			select {
			case _, woken = <-s.wake:
			case <-ctx.Done():
			case <-idleTimer.C:
			}
		})
		if filled || woken || ctx.Err() != nil {
			return ctx.Err() == nil
		}
		if cmp.Or(s.format.showLife(), s.control.Flush()) != nil {
			return false
		}
		idleTimer.Reset(s.pause + s.keepAlive)
	}
}

// isolated reports whether another gateway may serve the subscriber better.
func (s *stream) isolated() bool { return s.backend.Isolated() || s.stuck.Load() }

func (s *stream) Write(b []byte) (int, error) {
	_ = s.control.SetWriteDeadline(time.Now().Add(stallLimit)) // a writer without deadlines just has none
	return s.w.Write(b)
}
