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

// A second is complete once every slot of its cells has been taken from some frame. But a few slots are in no frame, and queries would
// wait for them in vain. This file completes those that are known to hold no saved reading, by offering a made-up frame whose shares
// are empty. They count as unobserved. There are three cases:
//
//   - all of a group's slots, in a second for which the coordinators have recorded that the group has no frame (OfferClosed);
//   - the slots that a home has lent, if the borrower's one frame of that second lacks them (OfferUntaken);
//   - the slots of a shard that is moving between groups, if neither its old home nor its new one has it (Coverage.Homeless).

// FollowHomes is called when the view's homes of shards have changed. Each incomplete second then looks for its missing slots in the
// groups that the view now names: in the cache, and by a fetch if the second was being fetched already.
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

// OfferClosed is called when a group's entry in the view has changed. It completes the group's slots in those open seconds that the
// entry lists as having no frame.
func (t *Table) OfferClosed(now node.Now, group city.StationID) {
	for span := range t.config.View.Groups[group].Frameless {
		for s := max(span.From, t.newest-t.config.View.City.Schedule.Retention()); s <= min(span.Through, t.newest); s++ {
			for _, p := range t.bySecond[s] {
				t.offerIfClosed(now, p, group)
			}
		}
	}
}

// offerIfClosed completes a group's slots in one second, if the group is known to have saved nothing in it. A masked second is left
// incomplete, since that is what a mask orders.
func (t *Table) offerIfClosed(now node.Now, p *Second, group city.StationID) {
	if !t.config.Fetcher.IsEmpty(group, p.second) || t.config.View.Groups[group].Masks.Has(p.second) {
		return
	}
	t.offerEmpty(now, p, p.Coverage.Frameless(group))
}

// OfferUntaken completes the slots that were lent to a frame's group, but that the frame lacks: the borrower never took up the loan,
// so nothing was saved in them. The frame must have all its shares of the given cells, or slots with readings would count as empty.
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
