package pending

import (
	"slices"

	"github.com/gridline/gridline/internal/merger/framecache"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/quantile/form"
)

// Some slots are in no frame, and are known to hold no saved reading. They count as empty and unobserved:
//
//   - all of a group's slots, in a second that the coordinators have closed without a frame;
//   - the slots that a home has lent, if the borrower's one frame of that second lacks them;
//   - the slots of a moving shard, if neither its old home nor its new one has it.

// FollowHomes asks the groups that the view now names for what is missing.
func (t *Table) FollowHomes(now node.Now) {
	for _, p := range t.open {
		for _, s := range p.Seconds {
			if s.Coverage.Complete() {
				continue
			}
			asked := s.Coverage.Sources()
			s.Coverage.Follow(t.config.View.Homes)
			t.offerCached(now, s, s.Coverage.Sources())
			for _, group := range s.Coverage.Sources() {
				if s.fetching && !slices.Contains(asked, group) {
					t.config.Fetcher.Ask(now, group, p.Priority, s)
				}
			}
		}
	}
}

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
	if !t.config.Fetcher.IsEmpty(group, p.second) || t.config.View.Groups[group].Masks.Has(p.second) {
		return
	}
	t.offerEmpty(now, p, p.Coverage.Frameless(group))
}

// OfferUntaken gives the pending seconds the lent slots that a borrower's frame lacks. The frame must have all its shares of the given cells.
func (t *Table) OfferUntaken(now node.Now, f *form.Frame, cells []grid.CellRange) {
	for _, p := range t.bySecond[f.Second] {
		t.offerEmpty(now, p, p.Coverage.Untaken(&f.Frame, cells))
	}
}

// offerEmpty offers a frame of shares without readings.
func (t *Table) offerEmpty(now node.Now, p *Second, empty frame.Frame) {
	if len(empty.Shares) > 0 {
		t.offer(now, p, &framecache.Frame{Frame: &form.Frame{Frame: empty}})
	}
}
