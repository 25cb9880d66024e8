package form

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/quantile/area"
	"github.com/gridline/gridline/internal/quantile/pane"
)

// This file divides a cell's readings into faces, and finds for each face a point that stands for all its readings. The point is the
// middle of a node in a k-d tree of the cell. A shallow node takes few bits to name, so the search goes from the root down.

// A node is a box in the k-d tree that halves a cell again and again, across x and y in turn. It stands for the point at its middle.
type node struct {
	x, y  uint16 // its south-west corner, in 65536ths of the cell
	depth uint8
}

// maxDepth is where each point of a cell has a node of its own.
const maxDepth = 32

// A cellSize is the width and the height of one cell.
type cellSize struct{ width, height uint64 }

func cellSizeOf(g *grid.Grid, cell grid.Cell) cellSize {
	box := g.Bounds(cell)
	return cellSize{uint64(box.Max.X-box.Min.X) + 1, uint64(box.Max.Y-box.Min.Y) + 1}
}

// leaf returns the node of greatest depth that stands for a point.
func (c cellSize) leaf(x, y uint16) node {
	return node{uint16((uint64(x)<<16 + 1<<15) / c.width), uint16((uint64(y)<<16 + 1<<15) / c.height), maxDepth}
}

func (c cellSize) middle(n node) (x, y uint16) {
	return uint16((2*uint64(n.x) + 1<<16>>((n.depth+1)/2)) * c.width >> 17), uint16((2*uint64(n.y) + 1<<16>>(n.depth/2)) * c.height >> 17)
}

func (n node) ancestor(depth uint8) node {
	return node{n.x &^ (0xffff >> ((depth + 1) / 2)), n.y &^ (0xffff >> (depth / 2)), depth}
}

func (n node) children() (low, high node) {
	low = node{n.x, n.y, n.depth + 1}
	high = low
	if n.depth%2 == 0 {
		high.x |= 0x8000 >> (n.depth / 2)
	} else {
		high.y |= 0x8000 >> (n.depth / 2)
	}
	return low, high
}

// preorder sorts a node before its descendants, and a low child's before a high child's.
func (n node) preorder() uint64 { return spread(n.x)<<9 | spread(n.y)<<8 | uint64(n.depth) }

// spread moves each bit to twice its place.
func spread(v uint16) uint64 {
	s := uint64(v)
	s = (s | s<<8) & 0x00ff00ff
	s = (s | s<<4) & 0x0f0f0f0f
	s = (s | s<<2) & 0x33333333
	return (s | s<<1) & 0x55555555
}

// A face is a set of a share's readings that no query can tell apart by position: they lie
// in the same clips, and each course asks for the same headings there.
type face struct {
	node    node // a node whose point lies in exactly the same clips
	found   bool
	count   uint32
	samples [3]node // the leaves of some of its readings
	number  uint32  // in the order of discovery

	signature    string
	needsCohorts bool
}

// A division is the faces of one share.
type division struct {
	faces  []face   // in preorder of their nodes
	labels []uint32 // for each reading, the index of its face
}

const (
	stepsPerLookUp    = 128      // of a cell in a cover
	maxSignatureBytes = 16 << 20 // of the points of one cell
)

// faces divides each of a batch's shares.
func (b *batch) faces(g *grid.Grid) []division {
	divisions := make([]division, len(b.shares))
	d := divider{bySignature: map[string]uint32{}, selection: area.Selection{Box: b.box}}
	for i := range b.shares {
		if s := &b.shares[i]; len(s.Speeds) > 0 && b.box.Spend(stepsPerLookUp*len(b.order.queries)) {
			d.clips = b.clips(i, d.clips[:0])
			d.bends = b.bends(i, d.bends[:0])
			divisions[i] = d.divide(s, cellSizeOf(g, s.Cell))
		}
	}
	if !b.box.Expired() {
		b.markCohorts(divisions)
	}
	return divisions
}

// markCohorts finds the faces that may be in a pane with so few readings that the pane keeps
// cohorts. A query's readings in this home are a lower bound on all its readings.
func (b *batch) markCohorts(divisions []division) {
	clips := make([]int, len(divisions)) // by share: the clips of the queries so far
	all := b.readings() <= pane.MostCohortedPerSecond
	for i := 0; all && i < len(divisions); i++ {
		for f := range divisions[i].faces {
			divisions[i].faces[f].needsCohorts = true
		}
	}
	var taken []*face
	for _, q := range b.order.queries {
		readings := uint32(0)
		taken = taken[:0]
		for i, cell := range b.cells {
			if len(divisions[i].faces) == 0 || !q.cover.Touches(cell) {
				continue
			}
			_, clipped := q.cover.ClipOf(cell)
			for f := range divisions[i].faces {
				if f := &divisions[i].faces[f]; !clipped || f.signature[clips[i]/8]>>(clips[i]%8)&1 != 0 {
					taken, readings = append(taken, f), readings+f.count
				}
			}
			clips[i] += index(clipped)
		}
		if readings <= pane.MostCohortedPerSecond || !q.filter.KeepsAll() || q.course != nil {
			for _, f := range taken {
				f.needsCohorts = true
			}
		}
	}
}

// bends appends the bends in the ith share's cell that are not straight.
func (b *batch) bends(i int, bends []bend) []bend {
	for _, q := range b.order.queries {
		if q.course == nil {
			continue
		}
		if in := q.course.In(b.cells[i]); in != nil && !in.Straight() {
			bends = append(bends, bend{q.course, in})
		}
	}
	return bends
}

type bend struct {
	course *area.Course
	in     *area.Bend
}

// A divider finds faces. A point's signature has a bit for each of the clips, which is set if the point lies in it,
// and then the headings that each of the bends asks for there.
type divider struct {
	clips       []area.Clip
	bends       []bend
	bySignature map[string]uint32 // the number of each face

	selection  area.Selection
	signatures []byte
	candidates []node
	x, y       []uint16
}

func (d *divider) divide(s *frame.Share, size cellSize) division {
	labels := make([]uint32, len(s.Speeds))
	if len(d.clips)+len(d.bends) == 0 {
		return division{[]face{{count: uint32(len(labels))}}, labels}
	}
	var faces []face
	clear(d.bySignature)
	if !d.sign(s.X, s.Y) {
		return division{}
	}
	for i := range labels {
		number, known := d.bySignature[string(d.signature(i))]
		if !known {
			number = uint32(len(faces))
			faces = append(faces, face{number: number, signature: string(d.signature(i))})
			d.bySignature[faces[number].signature] = number
		}
		f := &faces[number]
		if f.count < uint32(len(f.samples)) {
			f.samples[f.count] = size.leaf(s.X[i], s.Y[i])
		}
		f.count++
		labels[i] = number
	}
	d.findNodes(faces, size)

	slices.SortFunc(faces, func(a, b face) int { return cmp.Compare(a.node.preorder(), b.node.preorder()) })
	indexes := make([]uint32, len(faces))
	for i, f := range faces {
		indexes[f.number] = uint32(i)
	}
	for i, number := range labels {
		labels[i] = indexes[number]
	}
	return division{faces, labels}
}

// findNodes gives each face a shallow node. It tries the ancestors of the faces' samples, a few
// depths at a time. It always succeeds, because the last to be tried is a reading's own position.
func (d *divider) findNodes(faces []face, size cellSize) {
	var first uint8
	for _, last := range [...]uint8{5, 8, 11, 15, 21, maxDepth} {
		d.candidates = d.candidates[:0]
		for depth := first; depth <= last; depth++ {
			d.addCandidates(faces, depth)
		}
		if len(d.candidates) == 0 {
			return
		}
		first = last + 1
		d.x, d.y = d.x[:0], d.y[:0]
		for _, n := range d.candidates {
			x, y := size.middle(n)
			d.x, d.y = append(d.x, x), append(d.y, y)
		}
		if !d.sign(d.x, d.y) {
			return
		}
		for i, n := range d.candidates {
			if number, known := d.bySignature[string(d.signature(i))]; known && !faces[number].found {
				faces[number].node = n
				faces[number].found = true
			}
		}
	}
}

// addCandidates adds the ancestors, at one depth, of the samples of the faces that have no node yet. It leaves out most repeats.
func (d *divider) addCandidates(faces []face, depth uint8) {
	var recent [256]node
	for i := range faces {
		f := &faces[i]
		for j := 0; !f.found && j < min(int(f.count), len(f.samples)); j++ {
			n := f.samples[j].ancestor(depth)
			seen := &recent[(uint32(n.x)<<16|uint32(n.y))>>(16-(depth+1)/2)*0x9e3779b1>>24]
			if *seen != n || depth == 0 && len(d.candidates) == 0 {
				*seen = n
				d.candidates = append(d.candidates, n)
			}
		}
	}
}

func (d *divider) signatureSize() int { return (len(d.clips)+7)/8 + 4*len(d.bends) }

func (d *divider) signature(point int) []byte {
	return d.signatures[point*d.signatureSize():][:d.signatureSize()]
}

// sign works out the signatures of some points. It reports false if they would take too much time or memory.
func (d *divider) sign(x, y []uint16) bool {
	size, box := d.signatureSize(), d.selection.Box
	if size*len(x) > maxSignatureBytes {
		box.Expire()
		return false
	}
	d.signatures = slices.Grow(d.signatures[:0], size*len(x))[:size*len(x)]
	clear(d.signatures)
	for n, b := range d.bends {
		for i := 0; i < len(x) && box.Spend(b.in.Steps()); i++ {
			h := b.course.Headings(b.in, x[i], y[i])
			binary.LittleEndian.PutUint32(d.signatures[(i+1)*size-4*(n+1):], uint32(h.First)<<16|uint32(h.Last))
		}
	}
	for start := 0; start < len(x) && !box.Expired(); start += len(area.Ordinals) {
		n := min(len(x)-start, len(area.Ordinals))
		for _, clip := range d.clips {
			d.selection.Add(clip, area.Ordinals[:n], x[start:], y[start:])
		}
		clip := 0
		d.selection.Select(func(inside []reading.Speed) {
			column, bit := d.signatures[start*size+clip/8:], byte(1)<<(clip%8)
			for _, ordinal := range inside {
				column[int(ordinal-1)*size] |= bit
			}
			clip++
		})
	}
	return !box.Expired()
}
