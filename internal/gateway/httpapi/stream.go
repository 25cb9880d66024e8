package httpapi

import (
	"context"
	"net/http"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/gateway"
)

// stallLimit is how long a subscriber may read nothing. It is well beyond the answers kept, so that it can see its gap.
const stallLimit = 20 * time.Minute

// maxText is more than the text of a full read of ordinary answers.
const maxText = 128 << 10

// A stream writes a feed as server-sent events.
type stream struct {
	*feed
	w       http.ResponseWriter
	control *http.ResponseController
	single  bool // it has one query, so each event's id can be exact
	text    []byte
}

func (s *stream) begin() error {
	h := s.w.Header()
	h.Set("Content-Type", "text/event-stream")
	h.Set("Cache-Control", "no-store")
	h.Set("X-Accel-Buffering", "no") // or nginx holds events back
	h.Set(api.StartHeader, string(s.offset.Append(nil)))
	s.w.WriteHeader(http.StatusOK)
	return s.control.Flush()
}

func (s *stream) run(ctx context.Context, keepAlive time.Duration) {
	idleTimer := time.NewTimer(keepAlive)
	defer idleTimer.Stop()
	for checked := false; ; {
		events, err := s.read()
		if err != nil || len(events) > 0 && s.send(events) != nil {
			return
		}
		if len(events) > 0 {
			idleTimer.Reset(keepAlive)
			checked = false
		}
		switch {
		case s.full(events):
			continue
		case s.ended && (checked || s.backend.catchUp(ctx) != nil):
			return
		case s.ended: // the view may have been between a query's deletion and its return
			checked = true
			continue
		case len(events) == 0 && s.control.Flush() != nil:
			return
		}
		if !s.idle(ctx, idleTimer, keepAlive) {
			return
		}
	}
}

// idle waits for more to read, and meanwhile shows the subscriber and any proxy that the stream is alive.
func (s *stream) idle(ctx context.Context, idleTimer *time.Timer, keepAlive time.Duration) bool {
	for {
		select {
		case <-s.wake:
			return true
		case <-ctx.Done():
			return false
		case <-idleTimer.C:
			if idleTimer.Reset(keepAlive); s.write(s.comment(nil), true) != nil {
				return false
			}
		}
	}
}

// isolated reports whether another gateway may serve the subscriber better.
func (s *stream) isolated() bool { return s.backend.Isolated() || s.stuck.Load() }

// comment appends a keep-alive comment, which also warns the subscriber if this gateway is isolated.
func (s *stream) comment(text []byte) []byte {
	if s.isolated() {
		return append(text, api.IsolatedComment+"\n\n"...)
	}
	return append(text, ":\n\n"...)
}

// send writes the events of one read. Long ones take several writes, since the text is held for as long as the subscriber stalls.
func (s *stream) send(events []gateway.Event) error {
	var room [96]byte
	id := s.offset.Append(room[:0])
	text := s.text[:0]
	if s.isolated() {
		text = s.comment(text)
	}
	for i := range events {
		if len(text) >= maxText {
			if err := s.write(text, false); err != nil {
				return err
			}
			text = text[:0]
		}
		if s.single {
			id = gateway.Offset{Position: events[i].Position()}.Append(room[:0])
		}
		text = append(append(append(text, "id: "...), id...), "\ndata: "...)
		text = append(events[i].AppendJSON(text), "\n\n"...)
	}
	s.text = text
	return s.write(text, !s.full(events))
}

func (s *stream) write(text []byte, flush bool) error {
	_ = s.control.SetWriteDeadline(time.Now().Add(stallLimit)) // a writer without deadlines just has none
	if _, err := s.w.Write(text); err != nil || !flush {
		return err
	}
	return s.control.Flush()
}
