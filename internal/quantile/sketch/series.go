package sketch

import (
	"encoding/binary"
	"iter"
	"math"
	"slices"
	"sort"
	"unsafe"

	"github.com/gridline/gridline/internal/model/reading"
)

// A Series is a pane for each second. Empty ones take no room, and the zero Series has only those.
//
// Small panes are packed into chunks, so that they need no pointer each, and the garbage collector has few objects to find.
// It is quick to add a pane at either end of a chunk, and to forget the oldest.
type Series struct {
	chunks []chunk        // in order, and none empty
	end    reading.Second // no pane is of this second or a later one
	bytes  int            // of the chunks' buffers
	panes  int32

	hadBlank bool // some pane has had only unjudged readings, so Extent must look at the panes' counts
}

// A chunk is the panes of some seconds, in order. No byte of it is written twice, so the panes that it returns need not be copies.
type chunk struct {
	buffer []byte // from head on, its records
	first  reading.Second
	head   uint16
	last   uint8 // the last second, less the first
	kind   chunkKind
}

type chunkKind uint8

const (
	lone       chunkKind = iota // the buffer is one pane's own memory, without a header
	appending                   // its free bytes are at the end
	prepending                  // they are before head
)

const (
	recordHeader = 3 // the low byte of the second, and the pane's size
	mostPacked   = 320
	// A chunk has room for this many bytes, or panes, if they are all like its first.
	chunkBytes, chunkPanes = 1280, 32
)

func (c *chunk) end() reading.Second { return c.first + reading.Second(c.last) + 1 }

// record returns the second and the pane of the record at an offset, and the offset of the next record.
func (c *chunk) record(at int) (reading.Second, Pane, int) {
	if c.kind == lone {
		return c.first, paneAt(c.buffer), len(c.buffer)
	}
	end := at + recordHeader + int(binary.LittleEndian.Uint16(c.buffer[at+1:]))
	return c.first + reading.Second(c.buffer[at]-byte(c.first)), paneAt(c.buffer[at+recordHeader : end]), end
}

func (c *chunk) write(at int, s reading.Second, p Pane) {
	c.buffer[at] = byte(s)
	binary.LittleEndian.PutUint16(c.buffer[at+1:], uint16(p.Size()))
	copy(c.buffer[at+recordHeader:], p.data)
}

// put adds a pane at the chunk's open end, and reports whether it belongs there and fits.
func (c *chunk) put(s reading.Second, p Pane) bool {
	switch size, at := recordHeader+p.Size(), len(c.buffer); {
	case c.kind == appending && s >= c.end() && s-c.first <= math.MaxUint8 && at+size <= cap(c.buffer):
		c.buffer, c.last = c.buffer[:at+size], uint8(s-c.first)
		c.write(at, s, p)
	case c.kind == prepending && s < c.first && c.end()-1-s <= math.MaxUint8 && size <= int(c.head):
		c.first, c.last, c.head = s, uint8(c.end()-1-s), c.head-uint16(size)
		c.write(int(c.head), s, p)
	default:
		return false
	}
	return true
}

// Packable reports whether the pane is small enough for Series.Set to copy it into a chunk, if packing is allowed. Otherwise the
// series keeps the pane's own memory.
func (p Pane) Packable() bool { return p.Size() <= mostPacked }

func newChunk(s reading.Second, p Pane, kind chunkKind) chunk {
	if kind == lone || !p.Packable() {
		return chunk{buffer: p.bytes(), first: s}
	}
	size := recordHeader + p.Size()
	c := chunk{buffer: slices.Grow([]byte(nil), min(chunkBytes, chunkPanes*size))[:size], first: s, kind: kind}
	if kind == prepending {
		c.buffer, c.head = c.buffer[:cap(c.buffer)], uint16(cap(c.buffer)-size)
	}
	c.write(int(c.head), s, p)
	return c
}

// End returns a second from which on all panes are empty.
func (r *Series) End() reading.Second { return r.end }

// Len is the number of panes that are not empty.
func (r *Series) Len() int { return int(r.panes) }

// Size returns the bytes of the series' own list, and the bytes of its panes.
func (r *Series) Size() (list, panes int) {
	return cap(r.chunks) * int(unsafe.Sizeof(chunk{})), r.bytes
}

// Spare is how many of the panes' bytes are room for more, at the two ends.
func (r *Series) Spare() int {
	if len(r.chunks) == 0 {
		return 0
	}
	last := r.chunks[len(r.chunks)-1].buffer
	return int(r.chunks[0].head) + cap(last) - len(last)
}

// find returns the index of the first chunk that ends after a second.
func (r *Series) find(s reading.Second) int {
	switch {
	case s >= r.end || len(r.chunks) == 0:
		return len(r.chunks)
	case s < r.chunks[0].end():
		return 0
	}
	return sort.Search(len(r.chunks), func(i int) bool { return s < r.chunks[i].end() })
}

// At returns the pane of a second.
func (r *Series) At(s reading.Second) Pane {
	for _, p := range r.Between(s, s+1) {
		return p
	}
	return Pane{}
}

// Between yields the seconds of a range whose panes are not empty, and those panes.
func (r *Series) Between(from, to reading.Second) iter.Seq2[reading.Second, Pane] {
	return func(yield func(reading.Second, Pane) bool) {
		for i := r.find(from); i < len(r.chunks) && r.chunks[i].first < to; i++ {
			c := &r.chunks[i]
			for at := int(c.head); at < len(c.buffer); {
				s, p, next := c.record(at)
				at = next
				if s >= to || s >= from && !yield(s, p) || s+1 == to {
					return
				}
			}
		}
	}
}

// Extent returns the first and the last second of a range whose panes have readings.
func (r *Series) Extent(from, to reading.Second) (first, last reading.Second, found bool) {
	for s, p := range r.Between(from, to) {
		if !r.hadBlank || p.Count() > 0 {
			first, found = s, true
			break
		}
	}
	if !found {
		return 0, 0, false
	}
	i := r.find(to)
	if !r.hadBlank && (i == len(r.chunks) || r.chunks[i].first >= to) {
		return first, r.chunks[i-1].end() - 1, true
	}
	last = first
	for i = min(i, len(r.chunks)-1); last == first && i >= 0 && r.chunks[i].end() > first; i-- {
		for s, p := range r.Between(max(first, r.chunks[i].first), min(to, r.chunks[i].end())) {
			if p.Count() > 0 {
				last = s
			}
		}
	}
	return first, last, true
}

// Set replaces the pane of a second. Unless packing is allowed, the series shares the pane's memory.
func (r *Series) Set(s reading.Second, p Pane, packing bool) {
	r.hadBlank = r.hadBlank || p.hasPrefix() && p.Count() == 0
	i := r.find(s)
	if i < len(r.chunks) && r.chunks[i].first <= s {
		r.rewrite(i, s, p, packing)
		return
	}
	if p.Size() == 0 {
		return
	}
	r.panes++
	r.end = max(r.end, s+1)
	kind := lone
	switch {
	case !packing:
	case i > 0 && r.chunks[i-1].put(s, p), i < len(r.chunks) && r.chunks[i].put(s, p):
		return
	case r.growsBackwards(i, s):
		kind = prepending
	default:
		kind = appending
	}
	r.chunks = slices.Insert(r.chunks, i, newChunk(s, p, kind))
	r.bytes += cap(r.chunks[i].buffer)
}

// growsBackwards guesses, for a second that lies before the ith chunk, whether the next to be set will be an earlier one.
func (r *Series) growsBackwards(i int, s reading.Second) bool {
	if i == len(r.chunks) {
		return false
	}
	gap := r.chunks[i].first - s
	return gap <= chunkPanes && (i == 0 || gap <= s-r.chunks[i-1].end())
}

// rewrite is Set for a second within the ith chunk, which it makes anew.
func (r *Series) rewrite(i int, s reading.Second, p Pane, packing bool) {
	c := r.chunks[i]
	old, fresh := Series{chunks: []chunk{c}, end: c.end()}, Series{chunks: make([]chunk, 0, 2)}
	for second, pane := range old.Between(c.first, s) {
		fresh.Set(second, pane, true)
	}
	fresh.Set(s, p, packing)
	for second, pane := range old.Between(s+1, c.end()) {
		fresh.Set(second, pane, true)
	}
	r.panes += int32(min(p.Size(), 1) - min(old.At(s).Size(), 1))
	r.bytes += fresh.bytes - cap(c.buffer)
	r.chunks = slices.Replace(r.chunks, i, i+1, fresh.chunks...)
}

// Forget empties the seconds before one.
func (r *Series) Forget(before reading.Second) {
	for len(r.chunks) > 0 && r.chunks[0].first < before {
		c := &r.chunks[0]
		r.panes--
		if c.last > 0 {
			_, _, next := c.record(int(c.head))
			s, _, _ := c.record(next)
			c.first, c.last, c.head, c.kind = s, uint8(c.end()-1-s), uint16(next), appending
			continue
		}
		const short = 64 // a list that is quicker to move than to allocate again
		r.bytes -= cap(c.buffer)
		if len(r.chunks) <= short {
			r.chunks = slices.Delete(r.chunks, 0, 1)
		} else {
			*c, r.chunks = chunk{}, r.chunks[1:]
		}
	}
}

// Trim gives back the room of a list that has once been far longer than the usual number of panes, as in a catch-up.
func (r *Series) Trim(usual int) {
	if cap(r.chunks) >= 2*usual && len(r.chunks) <= usual {
		r.chunks = append([]chunk(nil), r.chunks...)
	}
}
