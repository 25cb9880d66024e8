package sketch

import (
	"unsafe"

	"github.com/gridline/gridline/internal/quantile/prefetch"
)

// Prefetch asks for the start of the pane, which will soon be read.
func (p Pane) Prefetch() {
	if p.data != "" {
		prefetch.Start(p.bytes())
	}
}

// Prefetch asks for what says where each of the bundle's panes is.
func (b Bundle) Prefetch() { prefetch.Line(unsafe.StringData(b.data)) }

// Prefetch asks for the part of the window that every pane and every quantile touches.
func (w *Window) Prefetch() {
	switch {
	case w.small != nil:
		prefetch.Start(w.small)
	case w.medium != nil:
		prefetch.Start(w.medium)
	default:
		prefetch.Start(w.list)
	}
}
