package source

import (
	"cmp"
	"slices"

	"github.com/gridline/gridline/internal/merger/coverage"
	"github.com/gridline/gridline/internal/merger/fetch"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/quantile/form"
)

// A need is one second of arrival of a job. It is a fetch.Request.
type need struct {
	job      *job
	arrival  reading.Second
	coverage *coverage.Coverage

	taken         []takenShares
	home          *frame.Frame   // nil until a frame of the home has come
	delayed       []*frame.Share // from that frame, or from others with further cells
	denials       []denial
	oldestMissing reading.Second // the missing frames have no readings of any earlier second
	notYet        bool           // a station is going to make a frame of it
}

// takenShares are from one frame.
type takenShares struct {
	frame  *frame.Frame
	shares []*frame.Share
}

// A denial is a station's word that it does not have a group's frame.
type denial struct {
	group   city.StationID
	station string
}

func (n *need) Second() reading.Second { return n.arrival }

func (n *need) MissingFrom(group city.StationID) []grid.Cell {
	if n.job.ended {
		return nil
	}
	return n.coverage.MissingFrom(group)
}

func (n *need) Book() (_ fetch.Book, pushdown bool) {
	if n.job.Book == nil {
		return noOrders{}, false
	}
	return n.job.Book, false
}

// noOrders is the fetch.Book of a job that needs every reading. A station may then compress frames, but leaves nothing out of them.
type noOrders struct{}

func (noOrders) Orders([]grid.CellRange) []byte { return nil }

func (n *need) Unmet(city.StationID) {}

func (n *need) Denied(group city.StationID, station string, notYet bool) {
	n.job.denied, n.notYet = true, n.notYet || notYet
	if d := (denial{group, station}); !slices.Contains(n.denials, d) {
		n.denials = append(n.denials, d)
	}
}

// takeFromHome keeps the delayed readings of a home's frame. It must come before take, since it goes by the cells that still lack slots.
// No cell is complete without a frame of its home, and a frame that has a cell has all of its delayed readings.
func (n *need) takeFromHome(f *frame.Frame) {
	n.home = f
	had := n.delayed // in order of cell
	for i := range f.Delayed {
		s := &f.Delayed[i]
		if _, taken := slices.BinarySearchFunc(had, s, byCell); !taken && n.coverage.Needs(s.Cell) {
			n.delayed = append(n.delayed, s)
		}
	}
	if len(had) > 0 {
		slices.SortFunc(n.delayed, byCell)
	}
}

func byCell(a, b *frame.Share) int { return cmp.Compare(a.Cell, b.Cell) }

func (n *need) takePlain(now node.Now, f *frame.Frame) {
	taken, rest, took := n.coverage.TakeWhole(f)
	if took {
		n.keep(now, f, taken)
	}
	n.take(now, f, rest)
}

// keep takes note of shares that the coverage has taken.
func (n *need) keep(now node.Now, f *frame.Frame, shares []frame.Share) {
	t := takenShares{frame: f}
	for i := range shares {
		t.shares = append(t.shares, &shares[i])
	}
	n.taken = append(n.taken, t)
	n.progress(now)
}

// take keeps the frame's shares that are still missing.
func (n *need) take(now node.Now, f *frame.Frame, shares []frame.Share) {
	t := takenShares{frame: f}
	for i := range shares {
		if s := &shares[i]; n.coverage.Owns(f, s.Cell, s.Slots) && n.coverage.Take(s.Cell, s.Slots) == coverage.Taken {
			t.shares = append(t.shares, s)
		}
	}
	if len(t.shares) > 0 {
		n.taken = append(n.taken, t)
		n.progress(now)
	}
}

// takeEmpty takes a frame that stands in for slots in which nothing can have been saved.
func (n *need) takeEmpty(now node.Now, f frame.Frame) {
	if len(f.Shares) > 0 {
		n.take(now, new(f), f.Shares)
	}
}

// takePart takes all the shares of a sketched part or none, because a pane cannot be split.
func (n *need) takePart(now node.Now, f *form.Frame, part *form.Part) {
	shares := f.Shares[part.First:part.End]
	switch {
	case part.Reduced() && (n.job.Book == nil || !n.job.Book.Accepts(part)):
	case part.Kind != form.Sketched:
		n.take(now, &f.Frame, shares)
	case len(shares) > 0 && n.coverage.TakeAll(&f.Frame, shares):
		n.job.sketched = append(n.job.sketched, Sketched{f.Second, part})
		n.keep(now, &f.Frame, shares)
	}
}

func (n *need) progress(now node.Now) {
	n.job.progressAt = now.Mono
	if n.coverage.Complete() {
		n.job.open--
	}
}
