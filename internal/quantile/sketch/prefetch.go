package sketch

import (
	"github.com/gridline/gridline/internal/quantile/prefetch"
)

// Prefetch asks for the start of the pane, which will soon be read.
func (p Pane) Prefetch() {
	if p.data != "" {
		prefetch.Start(p.bytes())
	}
}

// Prefetch asks for what says where the oldest and the newest panes are.
func (r *Series) Prefetch() {
	if n := len(r.chunks); n > 0 {
		prefetch.Line(&r.chunks[0])
		prefetch.Line(&r.chunks[n-1])
	}
}

// PrefetchEnds asks for the oldest pane, and the room after the newest.
func (r *Series) PrefetchEnds() {
	if n := len(r.chunks); n > 0 {
		first, last := &r.chunks[0], r.chunks[n-1].buffer
		prefetch.Start(first.buffer[first.head:])
		prefetch.Start(last[len(last)-1:])
	}
}

// Prefetch asks for the part of the window that every pane and every quantile touches.
func (w *Window) Prefetch() {
	switch {
	case w.small != nil:
		prefetch.Start(w.small)
	case w.medium != nil:
		prefetch.Start(w.medium)
	default:
		for i := 0; i < min(len(w.list), 1024); i += prefetch.Bytes / 2 {
			prefetch.Start(w.list[i:])
		}
	}
}
