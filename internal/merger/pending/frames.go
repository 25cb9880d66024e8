package pending

import (
	"slices"

	"github.com/gridline/gridline/internal/merger/coverage"
	"github.com/gridline/gridline/internal/merger/fetch"
	"github.com/gridline/gridline/internal/merger/framecache"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/trace"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/quantile/form"
	"github.com/gridline/gridline/internal/quantile/pane"
)

// This file takes data from frames into the open seconds. Each second's Coverage records which slots have been taken, and a share's
// readings are kept only if all its slots were still missing. That is what makes a repeated frame harmless.

// Offer lets each pending second take what it is missing from a frame.
func (t *Table) Offer(now node.Now, f *framecache.Frame) {
	for _, p := range t.bySecond[f.Second] {
		t.offer(now, p, f)
	}
}

// offerCached offers a second the frames of some groups that the merger has already. It returns about how many shares it has looked
// at, as a measure of the work.
func (t *Table) offerCached(now node.Now, p *Second, groups []city.StationID) (shares int) {
	for _, group := range groups {
		for _, f := range append(t.config.Cache.FramesOf(p.second, group, p.missing(group)), t.config.Recent.Frames(p.second, group)...) {
			t.offer(now, p, f)
			shares += len(f.Shares) + len(f.Delayed)
		}
		t.offerIfClosed(now, p, group)
	}
	return shares
}

// missing returns the cells that a past second lacks of a group, or nil if it may lack all.
func (p *Second) missing(group city.StationID) []grid.CellRange {
	if p.span.Priority == fetch.Live || p.span.onlyDelayed {
		return nil
	}
	return fetch.SpansOf(slices.Clone(p.Coverage.MissingFrom(group)))
}

func (t *Table) offer(now node.Now, p *Second, f *framecache.Frame) {
	if !p.span.wanted() || p.Coverage.Complete() {
		return
	}
	p.Coverage.ObserveHome(&f.Frame.Frame)
	before := p.span.Data.Bytes
	p.takeDelayed(f)
	took := len(f.Parts) == 0 && t.takePlain(now, p, f)
	for i := range f.Parts {
		took = t.takePart(now, p, f, &f.Parts[i]) || took
	}
	if took && p.span.Priority == fetch.Live {
		p.span.Last = trace.Arrival{Wall: now.Wall, From: t.config.View.Groups[f.Group].UsualWriter(f.Group).Name(), Holdup: f.Holdup}
	}
	if p.span.Cadence == 1 {
		t.unbuilt += p.span.Data.Bytes - before
	}
	t.finishOffer(now, p, f, took)
	t.offerEmpty(now, p, p.Coverage.Homeless(&f.Frame.Frame))
}

func (t *Table) takePlain(now node.Now, p *Second, f *framecache.Frame) bool {
	taken, rest, took := p.Coverage.TakeWhole(&f.Frame.Frame)
	p.keep(f, taken)
	return t.takeShares(now, p, f, rest) || took
}

// takePart takes what a second is missing from one part of a packed frame, and reports whether it took anything.
//
// A reduced part was packed for certain queries, and is taken only if all the span's queries can use it. The exception is a live
// delivery, which suits all but the newest queries. Those find out when the span is built, and fetch the second again.
func (t *Table) takePart(now node.Now, p *Second, f *framecache.Frame, part *form.Part) (took bool) {
	shares := f.Shares[part.First:part.End]
	switch {
	case !part.Reduced() || p.span.onlyDelayed:
		return t.takeShares(now, p, f, shares)
	case !(f.Delivered && p.span.Priority == fetch.Live) && !p.span.book.Accepts(part):
	case part.Kind == form.Sketched:
		took = t.takeSketched(p, f, shares)
	default:
		took = t.takeShares(now, p, f, shares)
	}
	if took {
		p.span.Data.Reduced = append(p.span.Data.Reduced, part)
		p.span.Data.Bytes += part.Size()
	}
	return took
}

// takeSketched takes all the shares or none, because a pane cannot be split.
func (t *Table) takeSketched(p *Second, f *framecache.Frame, shares []frame.Share) bool {
	if !p.Coverage.TakeAll(&f.Frame.Frame, shares) {
		return false
	}
	p.keep(f, shares)
	return true
}

// keep adds shares to the span's data. The caller has already recorded their slots as taken.
func (s *Second) keep(f *framecache.Frame, shares []frame.Share) {
	for i := range shares {
		s.Coverage.ObserveShare(&f.Frame.Frame, shares[i].Cell, shares[i].Slots)
	}
	s.span.Data.add(shares)
}

// add keeps some shares. If most are empty it copies the others, so that memory follows the readings.
func (d *Data) add(shares []frame.Share) {
	used := 0
	for i := range shares {
		if len(shares[i].Speeds) > 0 {
			used, d.Bytes = used+1, d.Bytes+shares[i].Memory()
		}
	}
	if 2*used < len(shares) {
		copied := make([]frame.Share, 0, used)
		for i := range shares {
			if len(shares[i].Speeds) > 0 {
				copied = append(copied, shares[i])
			}
		}
		shares = copied
	}
	if used > 0 {
		d.Shares = append(d.Shares, shares)
	}
}

// finishOffer marks a pending second dirty if it has learnt anything, and
// looks for the slots that a frame says were transferred to other groups.
func (t *Table) finishOffer(now node.Now, p *Second, f *framecache.Frame, took bool) {
	var destinations []city.StationID
	for _, transfer := range f.Transfers {
		if p.Coverage.IsHome(&f.Frame.Frame, transfer.Cell) && p.Coverage.RecordTransfer(transfer) && !slices.Contains(destinations, transfer.To) {
			destinations = append(destinations, transfer.To)
		}
	}
	if took || len(destinations) > 0 {
		t.markDirty(now, p.span)
	}
	t.offerCached(now, p, destinations)
	if p.fetching {
		for _, group := range destinations {
			t.config.Fetcher.Ask(now, group, p.span.Priority, p)
		}
	}
}

// takeShares keeps the shares that the second still needs, as runs of adjacent shares. Usually one run has them all.
func (t *Table) takeShares(now node.Now, p *Second, f *framecache.Frame, shares []frame.Share) (took bool) {
	if p.Coverage.TakeHomes(&f.Frame.Frame, shares) {
		p.keep(f, shares)
		return true
	}
	start := 0
	for i := 0; i <= len(shares); i++ {
		if i < len(shares) && t.take(now, p, f, shares[i].Cell, shares[i].Slots) {
			continue
		}
		if start < i {
			p.span.Data.add(shares[start:i])
			took = true
		}
		start = i + 1
	}
	return took
}

// take reports whether all the slots of a share were missing, so that its readings must be counted.
func (t *Table) take(now node.Now, p *Second, f *framecache.Frame, cell grid.Cell, slots reading.Slots) bool {
	if !p.Coverage.Owns(&f.Frame.Frame, cell, slots) {
		if p.Coverage.Check(cell, slots) == coverage.Overlaps {
			t.config.Overlap(now, f, cell)
		}
		return false
	}
	result := p.Coverage.Take(cell, slots)
	if result == coverage.Overlaps {
		t.config.Overlap(now, f, cell)
	}
	if result == coverage.Taken {
		p.Coverage.ObserveShare(&f.Frame.Frame, cell, slots)
	}
	return result == coverage.Taken
}

// takeDelayed keeps those of a frame's delayed readings that the second has not taken yet. It does not make the span dirty: the shares
// or the transfers of the same cells do that, once they can be used.
func (s *Second) takeDelayed(f *framecache.Frame) {
	shares, data := s.Coverage.TakeDelayed(&f.Frame.Frame), &s.span.Data
	if len(shares) > 0 {
		data.Delayed = append(data.Delayed, pane.Delayed{Arrival: s.second, Shares: shares})
	}
	for i := range shares {
		data.Bytes += shares[i].Memory()
	}
}
