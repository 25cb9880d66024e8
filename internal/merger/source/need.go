package source

import (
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

// A need is one due second of a job, in one grace. It is a fetch.Request.
type need struct {
	job        *job
	due, delay reading.Second
	coverage   *coverage.Coverage

	taken   []takenShares
	silent  []city.StationID
	denials []denial
	notYet  bool // a station is going to make a frame of it
}

// takenShares are from one frame.
type takenShares struct {
	group       city.StationID
	observation *frame.Observation
	shares      []*frame.Share
}

// A denial is a station's word that it does not have a group's frame.
type denial struct {
	group   city.StationID
	station string
}

var unobserved = frame.Observation{Unobserved: true}

func (n *need) Second() reading.Second { return n.due }

func (n *need) Delay() reading.Second { return n.delay }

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

// With noOrders a station may compress frames, but leaves nothing out of them.
type noOrders struct{}

func (noOrders) Orders([]grid.Span) []byte { return nil }

func (n *need) Unmet(city.StationID) {}

func (n *need) Denied(group city.StationID, station string, notYet bool) {
	n.job.denied, n.notYet = true, n.notYet || notYet
	if d := (denial{group, station}); !slices.Contains(n.denials, d) {
		n.denials = append(n.denials, d)
	}
}

// take keeps those of a group's shares that are missing.
func (n *need) take(now node.Now, group city.StationID, o *frame.Observation, shares []frame.Share) {
	t := takenShares{group: group, observation: o}
	for i := range shares {
		if s := &shares[i]; n.coverage.Owns(group, s.Cell, s.Slots) && n.coverage.Take(s.Cell, s.Slots) == coverage.Taken {
			t.shares = append(t.shares, s)
		}
	}
	if len(t.shares) > 0 {
		n.taken = append(n.taken, t)
		n.progress(now)
	}
}

// takePart takes all the shares of a sketched part or none, because a pane cannot be split.
func (n *need) takePart(now node.Now, f *form.Frame, part *form.Part) {
	shares := f.Shares[part.First:part.End]
	switch {
	case part.Reduced() && (n.job.Book == nil || !n.job.Book.Accepts(part)):
	case part.Kind != form.Sketched:
		n.take(now, f.Group, &f.Observation, shares)
	case len(shares) > 0 && n.coverage.TakeAll(f.Group, shares):
		t := takenShares{group: f.Group, observation: &f.Observation}
		for i := range shares {
			t.shares = append(t.shares, &shares[i])
		}
		n.taken, n.job.sketched = append(n.taken, t), append(n.job.sketched, Sketched{f.Second, n.due, part})
		n.progress(now)
	}
}

func (n *need) progress(now node.Now) {
	if n.job.progressAt = now.Mono; n.coverage.Complete() {
		n.job.open--
	}
}
