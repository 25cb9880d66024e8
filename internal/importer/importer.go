// Package importer makes bins of history from old readings, and sends them to a cluster.
//
// It counts with the code that the mergers use, so a query's area and filters mean exactly what they mean live. It holds
// the readings in memory, at about 40 bytes each, so they may come in any order and more than once.
package importer

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/gateway/httpapi"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/quantile/area"
	"github.com/gridline/gridline/internal/quantile/pane"
	"github.com/gridline/gridline/internal/quantile/sketch"
)

const (
	// A pause in the readings means an empty road, unless it lasts so long. Then it means that nothing was recorded.
	longPauseMS = 24 * 3600 * 1000
	// requestBytes is about the size of each request.
	requestBytes = 8 << 20
)

// Why readings are left out.
const (
	TooOld      = "older than the cluster's history_days (times are Unix milliseconds)"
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
	registered      []api.Registered
	queries         []*pane.Query
	builder         *pane.Builder
	needed          []bool // by cell

	mu      sync.Mutex
	bins    map[int64][]reading.Reading // by start; a bin with readings only in other places is there too
	skipped map[string]int
}

// New returns an importer for some registered queries of a city.
func New(c *city.City, queries []api.Registered) (*Importer, error) {
	now, binMS := time.Now(), int64(c.HistoryBinS)*1000
	im := &Importer{
		city: c, binMS: binMS, oldestMS: now.AddDate(0, 0, -c.HistoryDays).Add(time.Hour).UnixMilli()/binMS*binMS + binMS, endMS: now.Add(-5*time.Second).UnixMilli() / binMS * binMS,
		registered: queries, builder: pane.NewBuilder(&c.Grid, runtime.GOMAXPROCS(0)), needed: make([]bool, c.Grid.Cells()),
		bins: map[int64][]reading.Reading{}, skipped: map[string]int{},
	}
	for _, r := range queries {
		q, err := httpapi.Compile(r.ID, r.Query, c)
		if err != nil {
			return nil, fmt.Errorf("query %q: %w", r.ID, err)
		}
		q.Epsilon, q.Weight = 0, reading.ByTime // the gateway weighs and rounds
		compiled := pane.Compile(&c.Grid, &q, nil)
		im.need(compiled.Cover)
		im.queries = append(im.queries, compiled)
	}
	return im, nil
}

func (im *Importer) need(cover *area.Cover) {
	for _, span := range cover.Spans() {
		for cell := span.First; cell <= span.Last; cell++ {
			im.needed[cell] = true
		}
	}
}

// Cover says, before any Add, that the readings are all that there were in a span. Every bin of it is then imported, and no other.
// By default the bins run from the first reading to the last, without the pauses of a day or more. That a bin
// had no readings is then only a guess, so it replaces none that has some.
func (im *Importer) Cover(from, to time.Time) {
	im.fromMS = max(from.UnixMilli()+im.binMS-1, im.oldestMS) / im.binMS * im.binMS
	im.toMS = min(to.UnixMilli(), im.endMS) / im.binMS * im.binMS
}

// Add takes some readings. It is safe for concurrent use.
func (im *Importer) Add(readings ...reading.Reading) {
	im.mu.Lock()
	defer im.mu.Unlock()
	for _, r := range readings {
		start := r.Time / im.binMS * im.binMS
		switch cell, _, _ := im.city.Grid.Locate(im.city.Grid.Box.Clamp(r.Position)); {
		case start < im.oldestMS:
			im.skipped[TooOld]++
		case start >= im.endMS:
			im.skipped[TooNew]++
		case im.fromMS != 0 && (start < im.fromMS || start >= im.toMS):
			im.skipped[OutsideSpan]++
		case !im.city.Grid.Box.Contains(r.Position):
			im.skipped[OutsideCity]++
		case im.needed[cell]:
			im.bins[start] = append(im.bins[start], r)
		case im.bins[start] == nil:
			im.bins[start] = []reading.Reading{}
		}
	}
}

// A Result is what has been imported so far.
type Result struct {
	Bins    int            `json:"bins"` // of each query
	Of      int            `json:"-"`    // how many there will be
	FromMS  int64          `json:"from_ms"`
	ToMS    int64          `json:"to_ms"`
	Counted map[string]int `json:"counted"` // readings, by query
	Skipped map[string]int `json:"skipped"` // readings, by reason
}

// Send makes the bins and imports them, oldest first. It calls progress, if that is not nil, after each request.
func (im *Importer) Send(ctx context.Context, c *client.Client, progress func(Result)) (Result, error) {
	starts := im.starts()
	result := Result{Of: len(starts), Counted: map[string]int{}, Skipped: im.skipped}
	var request api.Import
	bytes := 0
	for n, start := range starts {
		if bytes == 0 {
			request.Queries = make([]api.ImportedQuery, len(im.registered))
		}
		panes := im.builder.Panes(im.queries, im.shares(start))
		for i, q := range im.registered {
			b := countsOf(start, panes[i])
			request.Queries[i] = api.ImportedQuery{Query: q.ID, FirstGeneration: q.FirstGeneration, Bins: append(request.Queries[i].Bins, b)}
			result.Counted[q.ID] += int(panes[i].Count())
			bytes += bytesOf(&b)
		}
		if bytes < requestBytes && n < len(starts)-1 {
			continue
		}
		if err := im.send(ctx, c, request.Queries); err != nil {
			return result, err
		}
		result.Bins, result.FromMS, result.ToMS, bytes = n+1, starts[0], start+im.binMS, 0
		if progress != nil {
			progress(result)
		}
	}
	return result, nil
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
		if err := c.ImportHistory(ctx, api.Import{Queries: queries[:n], KeepReadings: im.fromMS == 0}); err != nil {
			return err
		}
		queries = queries[n:]
	}
	return nil
}

func bytesOf(b *api.ImportedBin) int { return 60 + 8*len(b.Counts) }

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

// shares returns the different readings of a bin by cell, and frees them.
func (im *Importer) shares(start int64) (shares []frame.Share) {
	all := im.bins[start]
	delete(im.bins, start)
	identity := func(a, b reading.Reading) int {
		return cmp.Or(cmp.Compare(a.Vehicle, b.Vehicle), cmp.Compare(a.Time, b.Time), cmp.Compare(a.Position.X, b.Position.X), cmp.Compare(a.Position.Y, b.Position.Y))
	}
	bySpeed := func(a, b reading.Reading) int {
		return cmp.Or(cmp.Compare(a.Speed, b.Speed), cmp.Compare(a.Attributes, b.Attributes))
	}
	slices.SortFunc(all, func(a, b reading.Reading) int { return cmp.Or(identity(a, b), bySpeed(a, b)) })
	different := slices.CompactFunc(all, func(a, b reading.Reading) bool { return identity(a, b) == 0 })
	if repeats := len(all) - len(different); repeats > 0 {
		im.skipped[Repeated] += repeats
	}
	slices.SortFunc(different, bySpeed)
	index := map[uint32]int{}
	for _, r := range different {
		cell, x, y := im.city.Grid.Locate(r.Position)
		if _, listed := index[uint32(cell)]; !listed {
			index[uint32(cell)] = len(shares)
			shares = append(shares, frame.Share{Cell: cell, Slots: reading.AllSlots})
		}
		s := &shares[index[uint32(cell)]]
		s.Speeds, s.X, s.Y, s.Attributes = append(s.Speeds, r.Speed), append(s.X, x), append(s.Y, y), append(s.Attributes, r.Attributes)
	}
	return shares
}

func countsOf(start int64, exact sketch.Pane) api.ImportedBin {
	b := api.ImportedBin{StartMS: start}
	for _, e := range exact.Entries() {
		b.SpeedsCMPS, b.Counts = append(b.SpeedsCMPS, uint16(e.Speed)), append(b.Counts, uint32(e.Weight))
	}
	return b
}
