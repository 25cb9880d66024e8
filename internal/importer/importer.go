// Package importer makes bins of history from old readings, and sends them to a cluster.
//
// It counts with the code that the mergers use, so a query's area and filters mean exactly what they mean live. It holds
// the readings in memory, at about 40 bytes each, so they may come in any order and more than once.
//
// A bin without readings says that the road was empty, so what the files lack must not pass for that. A row that cannot be read,
// or that lacks a field by which a query filters, lowers the observed share of every bin in which it might have counted.
package importer

import (
	"context"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/track"
	"github.com/gridline/gridline/internal/quantile/pane"
	"github.com/gridline/gridline/internal/readfile"
)

const (
	// A pause in the readings means an empty road, unless it lasts so long. Then it means that nothing was recorded.
	longPauseMS = 24 * 3600 * 1000
	// requestBytes is about the size of each request.
	requestBytes = 8 << 20
)

// Why readings are left out.
const (
	TooOld      = "older than the cluster's history_days (times that are numbers count from 1970)"
	TooNew      = "in a bin that has not ended"
	OutsideSpan = "outside the span that was asked for"
	OutsideCity = "outside the city"
	Repeated    = "a repeat of another row's vehicle, time and position"
)

// An Importer collects readings for some queries.
type Importer struct {
	city            *city.City
	binMS           int64
	oldestMS, endMS int64 // of the bins that the cluster takes
	fromMS, toMS    int64 // of the bins that the readings are known to cover; 0 if not given
	queries         []*query
	builder         *pane.Builder
	needed          []bool // by cell

	mu                      sync.Mutex
	bins                    map[int64]*bin // by start; one with rows only in other places is there too
	usable, timeless        int            // rows in all bins; and unreadable ones without a time
	hasHeadings, hasClasses bool
	moves, turns            bool // some row has a speed, or a heading, other than 0

	rowless    int // how many of the bins to import have no row
	headings   track.Headings
	result     Result
	unobserved map[string]float64 // by query, in bins
}

// New returns an importer for some registered queries of a city.
func New(c *city.City, queries []api.Registered) (*Importer, error) {
	now, binMS := time.Now(), int64(c.HistoryBinS)*1000
	im := &Importer{
		city: c, binMS: binMS, oldestMS: now.AddDate(0, 0, -c.HistoryDays).Add(time.Hour).UnixMilli()/binMS*binMS + binMS, endMS: now.Add(-5*time.Second).UnixMilli() / binMS * binMS,
		builder: pane.NewBuilder(&c.Grid, runtime.GOMAXPROCS(0)), needed: make([]bool, c.Grid.Cells()), bins: map[int64]*bin{}, unobserved: map[string]float64{},
	}
	for i := range queries {
		q, err := newQuery(&queries[i], c)
		if err != nil {
			return nil, fmt.Errorf("query %q: %w", queries[i].ID, err)
		}
		for _, span := range q.compiled.Cover.Spans() {
			for cell := span.First; cell <= span.Last; cell++ {
				im.needed[cell] = true
			}
		}
		im.queries = append(im.queries, q)
	}
	return im, nil
}

// Cover says, before any Add, that the readings are all that there were in a span. Every bin of it is then imported, and no other.
// By default the bins run from the first reading to the last, without the pauses of a day or more. That a bin
// had no readings is then only a guess, so it replaces none that has some.
func (im *Importer) Cover(from, to time.Time) {
	im.fromMS = max(from.UnixMilli()+im.binMS-1, im.oldestMS) / im.binMS * im.binMS
	im.toMS = min(to.UnixMilli(), im.endMS) / im.binMS * im.binMS
}

// Exclude says why a reading cannot be imported, if it cannot. It is safe for concurrent use.
func (im *Importer) Exclude(r *reading.Reading) string {
	if reason := im.excludeTime(r.Time); reason != "" || im.city.Grid.Box.Contains(r.Position) {
		return reason
	}
	return OutsideCity
}

func (im *Importer) excludeTime(ms int64) string {
	switch {
	case ms < max(0, im.oldestMS):
		return TooOld
	case ms >= im.endMS:
		return TooNew
	case im.fromMS != 0 && (ms < im.fromMS || ms >= im.toMS):
		return OutsideSpan
	}
	return ""
}

// Add takes rows that Exclude has let pass, and those that are unreadable. It is safe for concurrent use.
func (im *Importer) Add(rows []readfile.Row) error {
	im.mu.Lock()
	defer im.mu.Unlock()
	for i := range rows {
		switch r := &rows[i]; {
		case !r.Unreadable:
			b := im.binAt(r.Time)
			im.usable, b.usable = im.usable+1, b.usable+1
			im.hasHeadings = im.hasHeadings || r.Attributes.Heading() != reading.NoHeading
			im.moves, im.turns = im.moves || r.Speed > 0, im.turns || r.Attributes.Heading() > track.North
			im.hasClasses = im.hasClasses || r.Attributes.Class() != reading.Other
			b.readings = im.appendIfNeeded(b.readings, r)
		case r.HasPosition && !im.city.Grid.Box.Contains(r.Position):
		case !r.HasTime:
			im.timeless++
		default:
			if im.addUnreadable(r, r.Time); r.OrTime != 0 {
				im.addUnreadable(r, r.OrTime)
			}
		}
	}
	return nil
}

func (im *Importer) addUnreadable(r *readfile.Row, ms int64) {
	if im.excludeTime(ms) != "" {
		return
	}
	if b := im.binAt(ms); r.HasPosition {
		b.unreadable = im.appendIfNeeded(b.unreadable, r)
	} else {
		b.unplaced++
	}
}

func (im *Importer) binAt(ms int64) *bin {
	start := ms / im.binMS * im.binMS
	b := im.bins[start]
	if b == nil {
		b = new(bin)
		im.bins[start] = b
	}
	return b
}

func (im *Importer) appendIfNeeded(held []reading.Reading, row *readfile.Row) []reading.Reading {
	if cell, _, _ := im.city.Grid.Locate(row.Position); !im.needed[cell] {
		return held
	}
	r := row.Reading
	if row.ClassUnknown {
		r.Attributes = reading.AttributesOf(r.Attributes.Heading(), unknownClass)
	}
	return append(held, r)
}

// Usable reports whether any row has been added that could be read.
func (im *Importer) Usable() bool { return im.usable > 0 }

// A Result is what has been imported so far.
type Result struct {
	Bins    int            `json:"bins"` // of each query, but for those that are Recorded
	Of      int            `json:"-"`    // how many there will be
	FromMS  int64          `json:"from_ms"`
	ToMS    int64          `json:"to_ms"`
	Counted map[string]int `json:"counted"` // readings, by query; only those that got some bin are there

	Repeats      int `json:"-"`
	KeptHeadings int `json:"kept_headings,omitempty"` // readings of standing vehicles that got one from the vehicle's earlier readings

	// By query.
	Observed map[string]float64 `json:"observed,omitempty"` // the mean over its bins, if that is below 1
	Recorded map[string]Unused  `json:"recorded,omitempty"` // what was not imported, because the cluster has recorded those bins itself

	// The queries that got nothing, because they filter by a field that no row has.
	LackHeadings []string `json:"lack_headings,omitempty"`
	LackClasses  []string `json:"lack_classes,omitempty"`
}

// Unused is some bins of a query, and the readings in them.
type Unused struct {
	Bins     int `json:"bins"`
	Readings int `json:"readings"`
}

// Send makes the bins and imports them, oldest first. It calls progress, if that is not nil, after each request.
func (im *Importer) Send(ctx context.Context, c *client.Client, progress func(Result)) (Result, error) {
	result := &im.result
	result.Counted, result.Observed, result.Recorded = map[string]int{}, map[string]float64{}, map[string]Unused{}
	if err := im.checkZeros(); err != nil {
		return *result, err
	}
	queries, starts := im.answerable(), im.starts()
	if len(queries) == 0 {
		return *result, nil
	}
	result.Of, im.rowless = len(starts), len(starts)-len(im.bins)
	var request []api.ImportedQuery
	bytes := 0
	for n, start := range starts {
		if bytes == 0 {
			request = make([]api.ImportedQuery, len(queries))
		}
		for i, b := range im.count(start, queries) {
			request[i] = api.ImportedQuery{Query: queries[i].id, FirstGeneration: queries[i].firstGeneration, Bins: append(request[i].Bins, b)}
			bytes += bytesOf(&b)
		}
		if bytes < requestBytes && n < len(starts)-1 {
			continue
		}
		if err := im.send(ctx, c, request); err != nil {
			return *result, err
		}
		result.Bins, result.FromMS, result.ToMS, bytes = n+1, starts[0], start+im.binMS, 0
		if progress != nil {
			progress(*result)
		}
	}
	for id, unobserved := range im.unobserved {
		result.Observed[id] = 1 - unobserved/float64(result.Bins-result.Recorded[id].Bins)
	}
	return *result, nil
}

// answerable returns the queries whose fields the files have, and notes the others.
func (im *Importer) answerable() (queries []*query) {
	for _, q := range im.queries {
		switch {
		case im.Usable() && q.needsHeading && !im.hasHeadings:
			im.result.LackHeadings = append(im.result.LackHeadings, q.id)
		case im.Usable() && q.needsClass && !im.hasClasses:
			im.result.LackClasses = append(im.result.LackClasses, q.id)
		default:
			queries = append(queries, q)
		}
	}
	return queries
}

// send divides the queries among requests, since even one bin of each may be too much for one.
func (im *Importer) send(ctx context.Context, c *client.Client, queries []api.ImportedQuery) error {
	for len(queries) > 0 {
		n := 0
		for bytes := 0; n < len(queries) && bytes < 2*requestBytes; n++ {
			bytes += len(queries[n].Query)
			for i := range queries[n].Bins {
				bytes += bytesOf(&queries[n].Bins[i])
			}
		}
		reply, err := c.Import(ctx, api.Import{Queries: queries[:n], KeepReadings: im.fromMS == 0})
		if err != nil {
			return err
		}
		for _, q := range queries[:n] {
			im.note(q, reply.Recorded[q.Query])
		}
		queries = queries[n:]
	}
	return nil
}

// note adds what became of a query's bins to the result. The starts of those that were recorded already are in order.
func (im *Importer) note(q api.ImportedQuery, recorded []int64) {
	for _, b := range q.Bins {
		readings := 0
		for _, n := range b.Counts {
			readings += int(n)
		}
		if _, unused := slices.BinarySearch(recorded, b.StartMS); unused {
			before := im.result.Recorded[q.Query]
			im.result.Recorded[q.Query] = Unused{before.Bins + 1, before.Readings + readings}
			continue
		}
		if im.result.Counted[q.Query] += readings; b.Observed != nil {
			im.unobserved[q.Query] += 1 - *b.Observed
		}
	}
}

func bytesOf(b *api.ImportedBin) int { return 90 + 8*len(b.Counts) }

// starts returns the bins to import, in order.
func (im *Importer) starts() (starts []int64) {
	for start := im.fromMS; start < im.toMS; start += im.binMS {
		starts = append(starts, start)
	}
	if im.fromMS != 0 {
		return starts
	}
	for _, start := range slices.Sorted(maps.Keys(im.bins)) {
		for len(starts) > 0 && starts[len(starts)-1]+im.binMS < start && start-starts[len(starts)-1] < longPauseMS {
			starts = append(starts, starts[len(starts)-1]+im.binMS)
		}
		starts = append(starts, start)
	}
	return starts
}
