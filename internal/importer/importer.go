// Package importer makes bins of history from old readings, and sends them to a cluster.
//
// It counts with the code that the mergers use, so a query's area and filters mean exactly what they mean live. The rows
// wait in a temporary file, by bin, so they may come in any order and more than once.
//
// A bin without readings says that the road was empty, so what the files lack must not pass for that. A row that cannot be read,
// or that lacks a field by which a query filters, lowers the observed share of every bin in which it might have counted.
//
// The store keeps a fingerprint of each imported reading. So files may overlap, or come twice, and each reading still counts once.
//
// The package's own words:
//   - A report is a vehicle and a time. Two rows are of the same report even if their positions or speeds differ.
//   - A target is one destination of the readings: the ordinary queries together, one query on a road network, or the archive.
//   - A part is what one import gave to one bin. A bin's manifest lists its parts, so that a later import can keep or replace each.
//   - A note is a blob in the store, which holds the fingerprints and rows of parts.
//   - The body is the time that the files are taken to cover. Strays are the few rows before or after it, as from a wrong clock.
//   - A fragment is a bin that is known to lack some readings of its time.
//   - A kinship says whether an earlier import was of the same vehicles as the files.
package importer

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/track"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/readfile"
)

// Why readings are left out.
const (
	TooOld      = "older than the cluster's history_days (times that are numbers count from 1970)"
	TooNew      = "in a bin that has not ended"
	OutsideSpan = "outside the span that was asked for"
	OutsideCity = "outside the city"
	Repeated    = "a repeat of another row's vehicle, time and position"
	Conflicting = Repeated + ", but with another speed; the one that says more counts, or else the slower"
)

// An Importer collects readings for some queries.
type Importer struct {
	Additional  bool           // the files are further readings, so an earlier import may have others of the same time
	TrustSpeeds bool           // even if the vehicles' ways suggest another unit
	ThinTo      time.Duration  // unless 0, a vehicle keeps one row in each such interval
	Zone        *time.Location // of days and messages

	id              uint64
	city            *city.City
	binMS           int64
	oldestMS, endMS int64 // of the bins that the cluster takes
	fromMS, toMS    int64 // of the bins that the readings are known to cover; 0 if not given
	queries         []*view.Query
	archive         Archive // nil if the readings do not go there

	oldestBinMS, oldestArchivedMS int64 // that the queries take, and the archive

	mu               sync.Mutex
	spool            spool
	bins             map[int64]*held // by start
	first, last      reading.Second  // of the usable rows
	usable, timeless int             // rows in all bins; and unreadable ones without a time
	hasClasses       bool
	hasTags          bool
	mayLackHeading   bool // some row may get one from the vehicle's earlier rows
	variety

	files map[string]*file // by path

	kinships map[uint64]kinship // of the earlier imports, by their ids
	unlike   map[uint64]bool    // the earlier imports from which the files differ by more than unreadable rows

	bodyFromMS, bodyLastMS int64 // the first and last bin that do not have only strays

	rowless  int // how many of the bins to import have no row
	headings track.Filler
	result   Result
}

// New returns an importer for some registered queries of a city.
func New(c *city.City, queries []api.Registered) (*Importer, error) {
	now, binMS := time.Now(), int64(c.HistoryBinS)*1000
	oldestMS := oldestOf(now, c.HistoryDays, binMS)
	im := &Importer{
		city: c, binMS: binMS, oldestMS: oldestMS, oldestBinMS: oldestMS, endMS: now.Add(-5*time.Second).UnixMilli() / binMS * binMS,
		spool: spool{most: mostInMemory}, bins: map[int64]*held{}, files: map[string]*file{}, kinships: map[uint64]kinship{}, unlike: map[uint64]bool{},
		Zone: time.UTC, id: rand.Uint64(), first: math.MaxInt64, result: newResult(),
	}
	for i := range queries {
		q, err := newQuery(&queries[i], c)
		if err != nil {
			return nil, fmt.Errorf("query %q: %w", queries[i].ID, err)
		}
		im.queries = append(im.queries, q)
	}
	return im, nil
}

// oldestOf returns the first bin that will not expire during an import.
func oldestOf(now time.Time, days int, binMS int64) int64 {
	return now.AddDate(0, 0, -days).Add(time.Hour).UnixMilli()/binMS*binMS + binMS
}

// Cover says, before any file is read, that the readings are all that there were in a span. Every bin of it is then imported, and no other, and
// they replace all earlier imports. Otherwise it is only a guess that a bin without rows had no readings, so it replaces nothing.
func (im *Importer) Cover(from, to time.Time) {
	im.fromMS = max(from.UnixMilli()+im.binMS-1, im.oldestMS) / im.binMS * im.binMS
	im.toMS = min(to.UnixMilli(), im.endMS) / im.binMS * im.binMS
}

// covers reports whether Cover was called, so that the files replace all earlier imports in their span.
func (im *Importer) covers() bool { return im.fromMS != 0 }

// Sink returns the sink into which package readfile is to read the files. The caller may set its Progress.
func (im *Importer) Sink() readfile.Sink {
	return readfile.Sink{Exclude: im.exclude, Take: im.add, Watch: im.watch}
}

// exclude says why a reading cannot be imported, if it cannot. It is safe for concurrent use.
func (im *Importer) exclude(r *reading.Reading) string {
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
	case im.covers() && (ms < im.fromMS || ms >= im.toMS):
		return OutsideSpan
	}
	return ""
}

// add takes the rows that exclude has let pass, and the unreadable rows. It is safe for concurrent use.
func (im *Importer) add(rows []readfile.Row) error {
	im.mu.Lock()
	defer im.mu.Unlock()
	var b *held
	var start int64
	for i := range rows {
		switch r := &rows[i]; {
		case !r.Unreadable:
			if b == nil || r.Time < start || r.Time >= start+im.binMS { // rows mostly come in order
				b, start = im.binAt(r.Time), r.Time/im.binMS*im.binMS
			}
			im.usable++
			im.note(&r.Reading)
			im.mayLackHeading = im.mayLackHeading || track.MayChange(&r.Reading)
			im.hasClasses = im.hasClasses || r.Attributes.Class() != reading.Other
			im.hasTags = im.hasTags || r.Tag != reading.NoTag
			im.first, im.last = min(im.first, r.Second()), max(im.last, r.Second())
			im.spool.add(&b.readings, readingOf(r))
		case r.HasPosition && !im.city.Grid.Box.Contains(r.Position):
		case !r.HasTime:
			im.timeless++
		default:
			im.addUnreadable(r, r.Time)
			if r.OrTime != 0 {
				im.addUnreadable(r, r.OrTime)
			}
		}
	}
	return im.spool.saveIfFull()
}

// addUnreadable notes an unreadable row in the bin of a time that it may have had, to lower that bin's observed share.
func (im *Importer) addUnreadable(r *readfile.Row, ms int64) {
	if im.excludeTime(ms) != "" {
		return
	}
	b, report := im.binAt(ms), reading.Reading{Vehicle: r.Vehicle, Time: ms}
	b.unreadSum += fingerprintOf(&report, ms/im.binMS*im.binMS).reportHash()
	if r.HasPosition {
		im.spool.add(&b.unreadable, readingOf(r))
	} else {
		b.unplaced++
	}
}

func (im *Importer) binAt(ms int64) *held {
	start := ms / im.binMS * im.binMS
	b := im.bins[start]
	if b == nil {
		b = new(held)
		im.bins[start] = b
	}
	return b
}

func readingOf(row *readfile.Row) reading.Reading {
	r := row.Reading
	if row.ClassUnknown {
		r.Attributes = reading.AttributesOf(r.Attributes.Heading(), unknownClass)
	}
	return r
}

// Usable reports whether any row has been added that could be read.
func (im *Importer) Usable() bool { return im.usable > 0 }

// answerable returns the queries that get the readings, and lists the others in the result. A query that filters by a field which the files
// lack gets nothing, unless it has an earlier import of their time. That must be replaced or put in doubt, as the other queries' is.
func (im *Importer) answerable(ctx context.Context, to Cluster) (queries []*view.Query, _ error) {
	listOf := func(q *view.Query) *[]string {
		switch {
		case !im.Usable():
		case needsHeading(q) && !im.hasHeadings:
			return &im.result.LackHeadings
		case needsClass(q) && !im.hasClasses:
			return &im.result.LackClasses
		case q.NeedsTag() && !im.hasTags:
			return &im.result.LackTags
		}
		return nil
	}
	lacking := slices.DeleteFunc(slices.Clone(im.queries), func(q *view.Query) bool { return listOf(q) == nil })
	imported := map[*view.Query]bool{}
	for _, day := range byDay(im.starts()) {
		if err := im.findImported(ctx, to, lacking, day, imported); err != nil {
			return nil, err
		}
		lacking = slices.DeleteFunc(lacking, func(q *view.Query) bool { return imported[q] })
	}
	for _, q := range im.queries {
		if list := listOf(q); list == nil || imported[q] {
			queries = append(queries, q)
		} else {
			*list = append(*list, q.ID)
		}
	}
	return queries, nil
}

// findImported marks the queries that have an earlier import in some bins of one day. A reply does not say which query has one, so it halves
// the queries until that is clear. A query on a network must be asked about alone.
func (im *Importer) findImported(ctx context.Context, to Cluster, queries []*view.Query, starts []int64, imported map[*view.Query]bool) error {
	if len(queries) == 1 || len(queries) > 1 && len(queries) <= queriesAtOnce && !slices.ContainsFunc(queries, func(q *view.Query) bool { return q.Network != "" }) {
		request := api.ManifestRequest{FromMS: starts[0], ToMS: starts[len(starts)-1] + im.binMS}
		for _, q := range queries {
			request.Queries = append(request.Queries, api.BatchQuery{ID: q.ID, FirstGeneration: q.Key})
		}
		earlier, err := to.Manifests(ctx, request)
		if err != nil || len(earlier) == 0 {
			return err
		}
	}
	if half := len(queries) / 2; half > 0 {
		return errors.Join(im.findImported(ctx, to, queries[:half], starts, imported), im.findImported(ctx, to, queries[half:], starts, imported))
	}
	for _, q := range queries {
		imported[q] = true
	}
	return nil
}
