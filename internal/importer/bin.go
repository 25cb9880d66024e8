package importer

import (
	"cmp"
	"slices"

	"github.com/gridline/gridline/internal/history"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/quantile/pane"
	"github.com/gridline/gridline/internal/quantile/sketch"
)

// unknownClass stands in a held reading for an Other that may be any class. It takes the one code that classes leave free.
const unknownClass = reading.Class(1<<reading.ClassBits - 1)

// held is the rows of one bin, as they were read.
type held struct {
	readings   []reading.Reading
	unreadable []reading.Reading // only their position and class are known

	usable, unplaced int // rows; and unreadable ones without a position
}

func (h *held) rows() int {
	if h == nil {
		return 0
	}
	return h.usable
}

// A bin is the rows of some minutes, without repeats.
type bin struct {
	start                int64
	noRows               bool
	readings, unreadable []reading.Reading
	fingerprints         fingerprints
	repeats              int
	observed             float64 // by all queries
}

func (im *Importer) load(start int64) *bin {
	h := im.bins[start]
	b := &bin{start: start, noRows: h == nil, observed: im.observedAnywhere(h)}
	if h != nil {
		h.readings = different(h.readings)
		b.readings, b.unreadable, b.repeats = h.readings, h.unreadable, h.usable-len(h.readings)
		b.fingerprints = fingerprintsOf(b.readings, start)
	}
	return b
}

// completeHeadings takes the bins in order.
func (im *Importer) completeHeadings(b *bin) {
	if slices.ContainsFunc(im.queries, func(q *query) bool { return q.needsHeading }) {
		im.headings.Expire(b.start)
		for i := range b.readings {
			if im.headings.Complete(&b.readings[i]) {
				im.result.KeptHeadings++
			}
		}
	}
}

func (b *bin) readingsWithout(known fingerprints) []reading.Reading {
	return slices.DeleteFunc(slices.Clone(b.readings), func(r reading.Reading) bool {
		_, found := slices.BinarySearch(known, fingerprintOf(&r, b.start))
		return found
	})
}

// count returns what each query makes of some of a bin's readings.
func (im *Importer) count(b *bin, readings []reading.Reading) []history.Bin {
	near := slices.DeleteFunc(slices.Clone(readings), func(r reading.Reading) bool {
		cell, _, _ := im.city.Grid.Locate(r.Position)
		return !im.needed[cell]
	})
	panes := im.panes(im.queries, (*query).exact, near)
	counted := make([]history.Bin, len(im.queries))
	for i, share := range im.observedIn(&bin{readings: near, unreadable: b.unreadable}, im.queries) {
		counted[i].Fill(sketch.Merge(im.queries[i].row.Epsilon, panes[i]))
		counted[i].Observed = share * b.observed
	}
	return counted
}

// observedAnywhere allows for the unreadable rows that could belong to any query: those without a position, and those without a time.
func (im *Importer) observedAnywhere(b *held) float64 {
	share := shareOf(im.usable, im.usable+im.timeless)
	if b == nil {
		// Each row without a time may have been the only one of a bin that has none.
		return min(share, 1-min(1, float64(im.timeless)/float64(im.rowless)))
	}
	return share * shareOf(b.usable, b.usable+b.unplaced)
}

// observedIn returns, for each query, the share of the rows in its area and classes of which it could tell whether they count.
func (im *Importer) observedIn(b *bin, queries []*query) []float64 {
	var headless, unclassed []reading.Reading
	anyNeedsHeading, anyNeedsClass := false, false
	for _, q := range queries {
		anyNeedsHeading, anyNeedsClass = anyNeedsHeading || q.needsHeading, anyNeedsClass || q.needsClass
	}
	for _, r := range b.readings {
		if anyNeedsHeading && r.Attributes.Heading() == reading.NoHeading {
			headless = append(headless, r)
		}
	}
	for _, rows := range [][]reading.Reading{b.readings, b.unreadable} {
		for _, r := range rows {
			if anyNeedsClass && r.Attributes.Class() == unknownClass {
				unclassed = append(unclassed, r)
			}
		}
	}
	shares := slices.Repeat([]float64{1}, len(queries))
	if len(headless)+len(unclassed)+len(b.unreadable) == 0 {
		return shares
	}
	read, unread := im.panes(queries, (*query).anyHeading, b.readings), im.panes(queries, (*query).anyHeading, b.unreadable)
	noHeading, noClass := im.panes(queries, (*query).anyHeading, headless), im.panes(queries, (*query).anyVehicle, unclassed)
	for i, q := range queries {
		clear, all := read[i].Count(), read[i].Count()+unread[i].Count()
		if q.needsHeading {
			clear -= noHeading[i].Count()
		}
		if q.needsClass {
			all += noClass[i].Count()
		}
		shares[i] = shareOf(int(clear), int(all))
	}
	return shares
}

func shareOf(part, whole int) float64 {
	if whole == 0 {
		return 1
	}
	return float64(part) / float64(whole)
}

// different drops the repeats among some readings, and leaves each vehicle's in order of time. Of two copies it keeps the one that says more.
func different(all []reading.Reading) []reading.Reading {
	identity := func(a, b reading.Reading) int {
		if a.Vehicle != b.Vehicle {
			return cmp.Compare(a.Vehicle, b.Vehicle)
		}
		return cmp.Or(cmp.Compare(a.Time, b.Time), cmp.Compare(a.Position.X, b.Position.X), cmp.Compare(a.Position.Y, b.Position.Y))
	}
	lacks := func(r reading.Reading) (n int) {
		for _, lacking := range []bool{r.Attributes.Heading() == reading.NoHeading, r.Attributes.Class() == unknownClass, r.Attributes.Class() == reading.Other} {
			if lacking {
				n++
			}
		}
		return n
	}
	slices.SortFunc(all, func(a, b reading.Reading) int {
		if order := identity(a, b); order != 0 {
			return order
		}
		return cmp.Or(cmp.Compare(lacks(a), lacks(b)), cmp.Compare(a.Speed, b.Speed), cmp.Compare(a.Attributes, b.Attributes))
	})
	return slices.CompactFunc(all, func(a, b reading.Reading) bool { return identity(a, b) == 0 })
}

// panes counts some readings for one form of each query. It changes their order.
func (im *Importer) panes(queries []*query, form func(*query) *pane.Query, readings []reading.Reading) []sketch.Pane {
	if len(readings) == 0 {
		return make([]sketch.Pane, len(queries))
	}
	slices.SortFunc(readings, func(a, b reading.Reading) int {
		return cmp.Or(cmp.Compare(a.Speed, b.Speed), cmp.Compare(a.Attributes, b.Attributes))
	})
	var shares []frame.Share
	index := map[uint32]int{}
	for _, r := range readings {
		cell, x, y := im.city.Grid.Locate(r.Position)
		if _, listed := index[uint32(cell)]; !listed {
			index[uint32(cell)] = len(shares)
			shares = append(shares, frame.Share{Cell: cell, Slots: reading.AllSlots})
		}
		if r.Attributes.Class() == unknownClass {
			r.Attributes = reading.AttributesOf(r.Attributes.Heading(), reading.Other)
		}
		s := &shares[index[uint32(cell)]]
		s.Speeds, s.X, s.Y, s.Attributes = append(s.Speeds, r.Speed), append(s.X, x), append(s.Y, y), append(s.Attributes, r.Attributes)
	}
	forms := make([]*pane.Query, len(queries))
	for i, q := range queries {
		forms[i] = form(q)
	}
	return im.builder.Panes(forms, shares)
}
