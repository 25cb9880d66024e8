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
	"github.com/gridline/gridline/internal/platform/node"
)

// Offer lets each pending second take what it is missing from a frame.
func (t *Table) Offer(now node.Now, f *framecache.Frame) {
	for _, p := range t.bySecond[f.Second] {
		t.offer(now, p, f)
	}
}

func (t *Table) offerCached(now node.Now, p *Second, groups []city.StationID) {
	for _, group := range groups {
		for _, f := range t.config.Cache.Frames(p.second, group) {
			t.offer(now, p, f)
		}
	}
}

func (t *Table) offer(now node.Now, p *Second, f *framecache.Frame) {
	if len(p.Queries) == 0 || p.Coverage.Complete() {
		return
	}
	before := p.Data.Bytes
	took := t.takeShares(now, p, f)
	// Backfill takes only exact shares, because these were thinned for the queries that existed at the time.
	for _, thinned := range f.Thinned {
		if p.Priority == fetch.Live && t.take(now, p, f, thinned.Cell, thinned.Slots) {
			p.Data.Thinned = append(p.Data.Thinned, thinned)
			p.Data.Bytes += thinned.Whole.Size()
			took = true
		}
	}
	t.unbuilt += p.Data.Bytes - before
	t.finishOffer(now, p, f.Transfers, took)
}

// finishOffer marks a pending second dirty if it has learnt anything, and
// looks for the slots that a frame says were transferred to other groups.
func (t *Table) finishOffer(now node.Now, p *Second, transfers []frame.Transfer, took bool) {
	var destinations []city.StationID
	for _, transfer := range transfers {
		if p.Coverage.RecordTransfer(transfer) && !slices.Contains(destinations, transfer.To) {
			destinations = append(destinations, transfer.To)
		}
	}
	if took || len(destinations) > 0 {
		t.markDirty(now, p)
	}
	t.offerCached(now, p, destinations)
	if p.fetching {
		for _, group := range destinations {
			t.config.Fetcher.Ask(now, group, p.Priority, p)
		}
	}
}

// takeShares copies nothing: it keeps subslices of the frame's shares, and usually just one, of them all.
func (t *Table) takeShares(now node.Now, p *Second, f *framecache.Frame) (took bool) {
	start := 0
	for i := 0; i <= len(f.Shares); i++ {
		if i < len(f.Shares) && t.take(now, p, f, f.Shares[i].Cell, f.Shares[i].Slots) {
			p.Data.Bytes += f.Shares[i].Size()
			continue
		}
		if start < i {
			p.Data.Shares = append(p.Data.Shares, f.Shares[start:i])
			took = true
		}
		start = i + 1
	}
	return took
}

// take reports whether all the slots of a share were missing, so that its readings must be counted.
func (t *Table) take(now node.Now, p *Second, f *framecache.Frame, cell grid.Cell, slots reading.Slots) bool {
	result := p.Coverage.Take(cell, slots)
	if result == coverage.Overlaps {
		t.config.Overlap(now, f, cell)
	}
	if result == coverage.Taken && f.Unobserved {
		p.Coverage.MarkUnobserved(cell, slots)
	}
	return result == coverage.Taken
}
