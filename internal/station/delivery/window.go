package delivery

import (
	"slices"
	"time"

	"github.com/gridline/gridline/internal/platform/node"
)

const (
	// A window is full while this many frames are unacknowledged. It is counted
	// in frames, because one group's are a thousand times as large as another's.
	windowFrames = 2
	// A window has run out while one of its frames has been unacknowledged for windowTime, since the link then has hardly room for a frame a second.
	windowTime = 750 * time.Millisecond
	// A window keeps running out once persistentAfter frames, speculative or final, have found it run out, with no pause of forgetAfter.
	persistentAfter = 2
	forgetAfter     = 2 * time.Second
)

// A window is what one group has on its way to one merger. It bounds the queue on any link between them.
type window struct {
	unacknowledged []sent // oldest first

	shortages int
	shortAt   time.Duration
}

type sent struct {
	number uint64
	at     time.Duration
}

func (w *window) hasRunOut(now node.Now) bool {
	return len(w.unacknowledged) > 0 && now.Mono-w.unacknowledged[0].at > windowTime
}

func (w *window) hasRoom(now node.Now) bool {
	return len(w.unacknowledged) < windowFrames && !w.hasRunOut(now)
}

func (w *window) acknowledge(number uint64) {
	w.unacknowledged = slices.DeleteFunc(w.unacknowledged, func(s sent) bool { return s.number <= number })
}

// noteShortage counts a frame that found the window run out, and reports whether that keeps happening.
func (w *window) noteShortage(now node.Now) bool {
	if now.Mono-w.shortAt > forgetAfter {
		w.shortages = 0
	}
	w.shortages++
	w.shortAt = now.Mono
	return w.shortages >= persistentAfter
}

// HeldUp says that the station has not run for some time. Acknowledgements may have waited in its sockets meanwhile, so that time
// does not count towards a window running out.
func (s *Sender) HeldUp(span time.Duration) {
	for _, g := range s.groups {
		for _, w := range g.windows {
			for i := range w.unacknowledged {
				w.unacknowledged[i].at += span
			}
		}
	}
}
