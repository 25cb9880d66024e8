package pending

import (
	"cmp"
	"slices"

	"github.com/gridline/gridline/internal/merger/framecache"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/quantile/form"
)

// Some slots are in no frame, and are known to hold no saved reading. They count as empty and unobserved:
//
//   - all of a group's, in a second that the coordinators have closed without a frame, but only in its first grace;
//   - those that a home has lent, if the borrower's one frame of that second lacks them.

// OfferClosed gives the pending seconds what a group's row says is empty.
func (t *Table) OfferClosed(now node.Now, group city.StationID) {
	for span := range t.config.View.Groups[group].Frameless {
		for s := max(span.From, t.newest-t.config.View.City.Schedule.Retention()); s <= min(span.Through, t.newest); s++ {
			for _, p := range t.bySecond[s] {
				t.offerIfClosed(now, p, group)
			}
		}
	}
}

func (t *Table) offerIfClosed(now node.Now, p *Second, group city.StationID) {
	if row := t.config.View.Groups[group]; p.Delay() > 0 || !row.IsEmpty(p.second) || row.Masks.Has(p.second) {
		return
	}
	t.offerEmpty(now, p, group, func(cell grid.Cell) reading.Slots {
		if t.isHome(group, cell) {
			return reading.AllSlots
		}
		return p.Coverage.Transferred(cell, group)
	})
}

// OfferUntaken gives the pending seconds the lent slots that a borrower's frame lacks. The frame must have all its shares of the given cells.
func (t *Table) OfferUntaken(now node.Now, f *form.Frame, cells []grid.Span) {
	if !t.config.View.Groups[f.Group].ShowsAllLoans(&f.Frame) {
		return
	}
	for _, p := range t.bySecond[f.Due()] {
		if p.Delay() != f.Delay {
			continue
		}
		t.offerEmpty(now, p, f.Group, func(cell grid.Cell) reading.Slots {
			if t.isHome(f.Group, cell) || !contains(cells, cell) {
				return 0
			}
			lacking := p.Coverage.Transferred(cell, f.Group)
			for i := range f.Shares {
				if f.Shares[i].Cell == cell {
					lacking &^= f.Shares[i].Slots
				}
			}
			return lacking
		})
	}
}

// offerEmpty offers a frame without readings, which has some slots of each cell that is missing from a group.
func (t *Table) offerEmpty(now node.Now, p *Second, group city.StationID, slotsOf func(grid.Cell) reading.Slots) {
	f := frame.Frame{Group: group, Second: p.second - p.Delay(), Graces: frame.Graces{Delay: p.Delay()}, Observation: frame.Observation{Unobserved: true}}
	for _, cell := range p.MissingFrom(group) {
		if slots := slotsOf(cell); slots != 0 {
			f.Shares = append(f.Shares, frame.Share{Cell: cell, Slots: slots})
		}
	}
	if len(f.Shares) > 0 {
		slices.SortFunc(f.Shares, func(a, b frame.Share) int { return cmp.Compare(a.Cell, b.Cell) })
		t.offer(now, p, &framecache.Frame{Frame: &form.Frame{Frame: f}})
	}
}

func contains(spans []grid.Span, cell grid.Cell) bool {
	return slices.ContainsFunc(spans, func(s grid.Span) bool { return s.First <= cell && cell <= s.Last })
}
