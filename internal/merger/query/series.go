package query

import (
	"iter"
	"unsafe"

	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/quantile/sketch"
)

// A series is a pane for each second from some second on. The zero series has only empty ones.
//
// The seconds are kept in chunks. A chunk is open while panes are put into it, and is bundled when another is opened.
type series struct {
	first  reading.Second // of the first chunk
	chunks []chunk

	open, panes, bytes int // totals: of open chunks, of panes that are not empty, and of their memory
}

const chunkSeconds = sketch.BundleLength

// A chunk is either open or a bundle.
type chunk struct {
	open   *[chunkSeconds]sketch.Pane
	bundle sketch.Bundle
}

func (c *chunk) at(i int) sketch.Pane {
	if c.open != nil {
		return c.open[i]
	}
	return c.bundle.At(i)
}

// unbundle opens the chunk, in an array that it may overwrite.
func (c *chunk) unbundle(panes *[chunkSeconds]sketch.Pane) {
	for i := range panes {
		panes[i] = c.bundle.At(i)
	}
	*c = chunk{open: panes}
}

func (r *series) end() reading.Second { return r.first + reading.Second(len(r.chunks)*chunkSeconds) }

// at returns the pane of a second that has not been forgotten.
func (r *series) at(s reading.Second) sketch.Pane {
	if s < r.first || s >= r.end() {
		return sketch.Pane{}
	}
	return r.chunks[(s-r.first)/chunkSeconds].at(int(s-r.first) % chunkSeconds)
}

// between yields the seconds of a range whose panes are not empty, and those panes.
func (r *series) between(from, to reading.Second) iter.Seq2[reading.Second, sketch.Pane] {
	return func(yield func(reading.Second, sketch.Pane) bool) {
		for s := max(from, r.first); s < min(to, r.end()); s++ {
			if p := r.at(s); p.Size() > 0 && !yield(s, p) {
				return
			}
		}
	}
}

// set replaces the pane of a second from first on. Unless bundling is allowed, every chunk that it opens stays open.
func (r *series) set(s reading.Second, p sketch.Pane, bundling bool) {
	i := int(s-r.first) / chunkSeconds
	if i >= len(r.chunks) {
		r.chunks = append(r.chunks, make([]chunk, i+1-len(r.chunks))...)
	}
	if c := &r.chunks[i]; c.open == nil {
		var spare *[chunkSeconds]sketch.Pane
		if bundling {
			spare = r.bundleOlder()
		}
		if spare == nil {
			spare = new([chunkSeconds]sketch.Pane)
		}
		r.open++
		r.bytes -= c.bundle.Overhead()
		c.unbundle(spare)
	}
	r.put(&r.chunks[i].open[int(s-r.first)%chunkSeconds], p)
}

// bundleOlder bundles all chunks but the newest, and returns an array that this has freed, if there is one.
func (r *series) bundleOlder() (spare *[chunkSeconds]sketch.Pane) {
	for i := range r.chunks[:len(r.chunks)-1] {
		if c := &r.chunks[i]; c.open != nil {
			spare = c.open
			*c = chunk{bundle: sketch.NewBundle(c.open)}
			r.open--
			r.bytes += c.bundle.Overhead()
		}
	}
	return spare
}

// forget frees what it can of the seconds before one.
func (r *series) forget(before reading.Second) {
	if before <= r.first {
		return
	}
	whole := (before - r.first) / chunkSeconds
	r.first += whole * chunkSeconds
	gone := r.chunks[:min(int(whole), len(r.chunks))]
	for i := range gone {
		r.drop(&gone[i])
	}
	r.chunks = r.chunks[len(gone):]
	if len(r.chunks) > 0 && r.chunks[0].open != nil {
		for i := range before - r.first {
			r.put(&r.chunks[0].open[i], sketch.Pane{})
		}
	}
}

// size returns the bytes of the series' own lists and of its panes, and the number of those that are not empty.
func (r *series) size() (lists, bytes, panes int) {
	return cap(r.chunks)*int(unsafe.Sizeof(chunk{})) + r.open*int(unsafe.Sizeof(*chunk{}.open)), r.bytes, r.panes
}

// drop empties a chunk.
func (r *series) drop(c *chunk) {
	if c.open != nil {
		r.open--
	}
	r.bytes -= c.bundle.Overhead()
	for i := range chunkSeconds {
		r.tallyPane(c.at(i), -1)
	}
	*c = chunk{}
}

// tallyPane adds a pane to the totals, or with a sign of -1 takes it out.
func (r *series) tallyPane(p sketch.Pane, sign int) {
	r.bytes += sign * p.Size()
	r.panes += sign * min(p.Size(), 1)
}

// put replaces a pane of an open chunk.
func (r *series) put(at *sketch.Pane, p sketch.Pane) {
	r.tallyPane(*at, -1)
	r.tallyPane(p, 1)
	*at = p
}
