package form

import (
	"cmp"
	"slices"
	"sort"

	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/quantile/rangecode"
)

// A compact share is encoded as three things: the k-d tree of its faces' nodes, with each face's count; its sorted speeds; and the
// face of each moving reading. The stopped readings are what is then left of each face's count, so they cost nothing more.

// faceModels are the range coder's adaptive models for a tree of faces. Most have one model for each depth.
type faceModels struct {
	occupied     rangecode.Bit
	needsCohorts [2]rangecode.Bit // by whether the face before does
	isFace       [maxDepth + 1]rangecode.Bit
	hasLow       [maxDepth][2]rangecode.Bit // by whether the node is a face
	hasHigh      [maxDepth][2]rangecode.Bit
	count        [maxDepth/2 + 1]rangecode.Number
}

func index(b bool) int {
	if b {
		return 1
	}
	return 0
}

func (e *encoder) compact(b *batch, divisions []division) {
	withAttributes := slices.ContainsFunc(b.order.queries, func(q *query) bool { return q.filter.ReadsAttributes() || q.course != nil })
	withTags := slices.ContainsFunc(b.order.queries, func(q *query) bool { return q.filter.NeedsTag() })
	for i, d := range divisions {
		s := &b.shares[i]
		if !e.Bit(&e.faces.occupied, len(s.Speeds) > 0) {
			continue
		}
		e.tree(node{}, d.faces)
		stopped := e.speeds(s.Speeds)
		u := newUrn(d.faces)
		for _, label := range d.labels[stopped:] {
			if len(d.faces) > 1 {
				e.Interval(u.before(label), u.counts[label], u.total)
				u.remove(label)
			}
		}
		e.attributes(stoppedByFace(s.Attributes, d.labels[:stopped]), withAttributes, d.faces, stoppedByFace(d.labels, d.labels[:stopped]))
		if withTags {
			e.tags(stoppedByFace(s.Tags, d.labels[:stopped]))
		} else {
			e.tags(nil)
		}
	}
}

// stoppedByFace returns a column with the stopped readings in the order in which they are unpacked.
func stoppedByFace[T any](column []T, labels []uint32) []T {
	if len(column) == 0 {
		return nil
	}
	order := make([]int, len(labels))
	for i := range order {
		order[i] = i
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(labels[a], labels[b]) })
	sorted := slices.Clone(column)
	for i, from := range order {
		sorted[i] = column[from]
	}
	return sorted
}

// tree encodes faces, of which there must be at least one, whose nodes are n or below n.
func (e *encoder) tree(n node, faces []face) {
	m := &e.faces
	isFace := e.Bit(&m.isFace[n.depth], faces[0].node == n)
	if isFace {
		e.Number(&m.count[n.depth/2], uint64(faces[0].count-1))
		faces = faces[1:]
	}
	if n.depth == maxDepth {
		return
	}
	low, high := n.children()
	split := sort.Search(len(faces), func(i int) bool { return faces[i].node.preorder() >= high.preorder() })
	hasLow := e.Bit(&m.hasLow[n.depth][index(isFace)], split > 0)
	if hasLow {
		e.tree(low, faces[:split])
	}
	if !isFace && !hasLow || e.Bit(&m.hasHigh[n.depth][index(isFace)], split < len(faces)) {
		e.tree(high, faces[split:])
	}
}

func (d *decoder) tree(n node, faces []face) []face {
	m := &d.faces
	isFace := d.Bit(&m.isFace[n.depth])
	if isFace {
		faces = append(faces, face{node: n, count: uint32(d.length(&m.count[n.depth/2]) + 1)})
	}
	d.budget -= index(isFace)
	d.failed = d.failed || d.budget < 0 || n.depth == maxDepth && !isFace
	if n.depth == maxDepth || !d.ok() {
		return faces
	}
	low, high := n.children()
	hasLow := d.Bit(&m.hasLow[n.depth][index(isFace)])
	if hasLow {
		faces = d.tree(low, faces)
	}
	if d.ok() && (!isFace && !hasLow || d.Bit(&m.hasHigh[n.depth][index(isFace)])) {
		faces = d.tree(high, faces)
	}
	return faces
}

func (d *decoder) compact(shares []frame.Share) {
	var faces []face
	for i := 0; i < len(shares) && d.ok(); i++ {
		if d.Bit(&d.faces.occupied) {
			faces = d.tree(node{}, faces[:0])
			if d.ok() {
				d.compactShare(&shares[i], faces)
			}
		}
	}
}

func (d *decoder) compactShare(s *frame.Share, faces []face) {
	size := cellSizeOf(&d.city.Grid, s.Cell)
	u := newUrn(faces)
	stopped := d.speeds(s, int(u.total))
	var label uint32
	labels := make([]uint32, len(s.Speeds))
	for i := stopped; i < len(s.Speeds); i++ {
		if len(faces) > 1 {
			d.Interval(u.total, func(outcome uint32) (first, count uint32) {
				label, first = u.find(outcome)
				return first, u.counts[label]
			})
		}
		u.remove(label)
		labels[i] = label
		s.X[i], s.Y[i] = size.middle(faces[label].node)
	}
	next := 0
	for label, left := range u.counts {
		x, y := size.middle(faces[label].node)
		for range left {
			s.X[next], s.Y[next], labels[next] = x, y, uint32(label)
			next++
		}
	}
	d.attributes(s, faces, labels)
	d.tags(s)
}
