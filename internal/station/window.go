package station

import "time"

// A window limits the bytes that a leader has proposed and not yet seen committed.
//
// A seal cannot overtake what is before it in the log. So when more is offered than the group's
// links, disks or cores can take, the excess must wait outside the log, where it can be turned
// away. The window shrinks to what is committed in about targetDelay, and grows when commits are quick.
type window struct {
	size   int
	flying int
}

// A flight is one entry's bytes, and all the bytes that it had to wait for, its own among them.
type flight struct{ own, all int }

const (
	targetDelay = 200 * time.Millisecond
	leastWindow = 64 << 10
	mostWindow  = 8 << 20
)

func newWindow() window { return window{size: mostWindow / 8} }

func (w *window) open() bool { return w.flying < w.size }

func (w *window) depart(bytes int) flight {
	w.flying += bytes
	return flight{bytes, w.flying}
}

func (w *window) arrive(f flight, took time.Duration) {
	w.flying -= f.own
	switch {
	case took < targetDelay/2:
		w.size = min(w.size+f.own, mostWindow)
	case took > targetDelay && f.all > leastWindow: // less than that is not why it was slow
		w.size = max(min(w.size, int(int64(f.all)*int64(targetDelay)/int64(took))), leastWindow)
	}
}
