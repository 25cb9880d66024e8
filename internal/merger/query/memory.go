package query

import "unsafe"

// Memory is what a query holds at a merger, in bytes.
type Memory struct {
	Fixed   int // whatever the window's length: the area, as given and as compiled, and the sum of the panes
	Lists   int // that hold the panes
	Panes   int
	Seconds int // how many seconds with readings those panes hold
}

// Memory returns what the query holds now. Mergers keep within their limit by it, so it must leave out nothing large.
func (q *State) Memory() Memory {
	const perVertex, overhead = 8, 600
	m := Memory{Fixed: overhead + int(unsafe.Sizeof(*q)) + q.Compiled.Size() + q.sum.Size()}
	for _, part := range q.Area {
		for _, ring := range part {
			m.Fixed += perVertex * len(ring)
		}
	}
	for _, p := range q.bins.panes[:min(len(q.bins.panes), 1)] { // the sum; the few after it are mostly in the window too
		m.Fixed += p.Size()
	}
	for i := range q.Parts {
		lists, bytes, seconds := q.Parts[i].panes.size()
		m.Lists += lists
		m.Panes += q.pool.shareOf(bytes)
		m.Seconds = max(m.Seconds, seconds)
	}
	return m
}
