package bench

import (
	"cmp"
	"context"
	"fmt"
	"hash/maphash"
	"io"
	"slices"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/lab/audit"
	"github.com/gridline/gridline/internal/lab/nation"
	"github.com/gridline/gridline/internal/load/latency"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/roads"
)

const (
	networkName    = "land"
	networkQueries = 2
	sampledStreets = 300 // whose rows are all checked exactly
)

// A Table is how one window of a network query came. The times leave out the query's wait, and include the first grace.
type Table struct {
	Query        string         `json:"query"`
	EndS         int64          `json:"end_s"` // from the run's start
	FirstRow     latency.Millis `json:"first_row_ms"`
	LastRow      latency.Millis `json:"last_row_ms"` // endless unless all rows are complete
	CompleteRows int            `json:"complete_rows"`
}

func (t Table) print(w io.Writer) {
	fmt.Fprintf(w, "Table:     %s to second %d: %d complete rows, the first after %v and the last after %v\n", t.Query, t.EndS, t.CompleteRows, t.FirstRow, t.LastRow)
}

// A Row is an answer for a sampled street.
type Row struct {
	Query, Street int // their indexes
	Backward      bool
	Answer        api.Answer
}

func (p Profile) tableRefresh() int { return cmp.Or(p.Mix.Refresh, 60) }

// networkQuery returns the id of one of the network's queries, and what is asked. All its times are in proportion to its refresh.
func (p Profile) networkQuery(c *city.City, index int) (string, api.Query) {
	refresh := p.tableRefresh()
	q := api.Query{
		Network: networkName, Quantiles: []float64{0.5, 0.85}, Epsilon: *cmp.Or(p.Mix.Epsilon, new(0.01)),
		RefreshS: refresh, WindowS: [...]int{5, 15}[index] * refresh, GraceMS: c.GraceMS + 1000*[...]int{refresh / 2, 2 * refresh}[index],
		Measures: api.Measures{Weight: api.ByDistance, ThresholdsMPS: []float64{9}},
	}
	if p.NoHistory {
		q.History = new(false)
	}
	return fmt.Sprintf("roads-%ds", q.WindowS), q
}

// asAudited returns a network's query as one over the whole map, to be checked against the readings of a single segment.
func asAudited(asked api.Query, ack api.Registered) (*audit.Query, error) {
	box := nation.BBox()
	asked.Area = api.Box(box[0], box[1], box[2], box[3])
	return audit.NewQuery(asked, ack)
}

// A tableWatcher subscribes to one network query, and checks the form, order and presence of all its rows.
type tableWatcher struct {
	*audit.StreamChecker
	*segmentNames
	index  int
	times  audit.Times
	client *client.Client

	startMS, lastEndMS int64 // the windows that end after the first and up to the second are scored
	seen               Answers

	// Of the table that is coming:
	table Table
	endMS int64
	rows  int
	idSum uint64
	waits latency.Histogram // of its complete rows

}

// segmentNames is what a table's rows are compared with.
type segmentNames struct {
	segments int
	seed     maphash.Seed
	sum      uint64         // of the hashes of all their ids
	sampled  map[string]Row // without queries and answers
}

func (n *segmentNames) hash(id string) uint64 { return maphash.String(n.seed, id) }

func (p Profile) segmentNames(land *nation.Nation) (*segmentNames, error) {
	network, _, err := roads.NewMap(land.Streets, roads.Options{AccuracyM: nation.AccuracyM})
	if err != nil {
		return nil, err
	}
	streets := map[string]int{}
	for n := range sampledStreets {
		street := p.drawStreet(land, -1-n)
		streets[land.Streets[street].ID] = street
	}
	names := &segmentNames{segments: network.Segments(), seed: maphash.MakeSeed(), sampled: map[string]Row{}}
	for segment := range roads.Segment(network.Segments()) {
		names.sum += names.hash(network.ID(segment))
		id, backward := network.Street(segment)
		if street, drawn := streets[id]; drawn {
			names.sampled[network.ID(segment)] = Row{Street: street, Backward: backward}
		}
	}
	return names, nil
}

// registerNetwork puts the nation's map, and registers its queries.
func (a *queryLoad) registerNetwork(ctx context.Context) error {
	names, err := a.profile.segmentNames(a.model.land)
	if err != nil {
		return err
	}
	began := time.Now()
	streets := api.Streets{Type: "FeatureCollection", Features: a.model.land.Streets}
	if _, err := a.client(0).PutNetwork(ctx, networkName, api.NetworkMap{Streets: streets}); err != nil {
		return fmt.Errorf("putting the network: %w", err)
	}
	a.bulk.RegisterS = rounded(time.Since(began).Seconds())
	for index := range networkQueries {
		id, asked := a.profile.networkQuery(a.model.City, index)
		var ack api.Registered
		if err := retry(ctx, func() (err error) { ack, err = a.client(index).PutQuery(ctx, id, asked); return err }); err != nil {
			return fmt.Errorf("registering query %s: %w", id, err)
		}
		q, err := asAudited(asked, ack)
		if err != nil {
			return err
		}
		q.InColumns = true
		a.tables = append(a.tables, &tableWatcher{
			StreamChecker: q.CheckStream(0), segmentNames: names, index: index, times: timesOf(a.model.City), client: a.client(index), seen: newAnswers(0),
		})
	}
	return nil
}

// waitMS is what the query waits beyond the first grace.
func (w *tableWatcher) waitMS() int64 { return int64(w.Asked.GraceMS) - w.times.GraceMS }

// run takes the tables whose waits end during a run, until the last has come or has timed out. The error is a subscription's.
func (w *tableWatcher) run(ctx context.Context, start reading.Second, seconds int) error {
	endMS := (start + reading.Second(seconds)).Millis()
	w.startMS, w.lastEndMS = start.Millis(), endMS-w.waitMS()
	ctx, cancel := context.WithDeadline(ctx, time.UnixMilli(endMS).Add(answerTimeout))
	defer cancel()
	defer w.finish()
	var answers *client.Subscription
	err := retry(ctx, func() (err error) {
		answers, err = w.client.Watch(ctx, client.WatchOptions{Queries: []string{w.ID}, AfterMS: w.FirstEndMS - 1, Columns: true})
		return err
	})
	var batch []api.Answer
	for err == nil && w.NextEndMS <= w.lastEndMS {
		batch, err = answers.NextBatch(batch[:0])
		w.take(batch, time.Now())
	}
	return err
}

// take scores rows that the subscriber held at a time.
func (w *tableWatcher) take(batch []api.Answer, at time.Time) {
	wait := func(a *api.Answer) time.Duration { return at.Sub(time.UnixMilli(a.EndMS + w.waitMS())) }
	complete := 0 // of this batch's rows in the table that is coming
	for i := range batch {
		a := &batch[i]
		if w.rows == 0 {
			w.table, w.waits = Table{FirstRow: latency.Millis(max(0, wait(a).Milliseconds()))}, latency.Histogram{}
		}
		w.takeRow(a)
		if a.Status == api.OK || a.Status == api.Empty {
			complete++
		}
		ends := a.RowsLeft == nil || *a.RowsLeft == 0
		if complete > 0 && (ends || i == len(batch)-1) {
			w.waits.Add(wait(a), complete)
			w.table.LastRow = latency.Millis(max(0, wait(a).Milliseconds()))
			w.table.CompleteRows, complete = w.table.CompleteRows+complete, 0
		}
		if ends {
			w.endTable(a)
		}
	}
}

func (w *tableWatcher) takeRow(a *api.Answer) {
	if w.rows == 0 {
		w.endMS = a.EndMS
	}
	w.rows++
	w.idSum += w.hash(a.Segment)
	if a.EndMS != w.endMS {
		w.seen.Audit.Add(&audit.Violation{Kind: audit.Disorder, Query: w.ID, EndMS: a.EndMS, Detail: "has a row inside another window's table"})
	}
	w.seen.Audit.Add(cmp.Or(w.CheckForm(a), w.times.CheckCutoff(w.Query, a)))
	if row, drawn := w.sampled[a.Segment]; drawn && a.EndMS > w.startMS {
		row.Query, row.Answer = w.index, *a
		row.Answer.Values, row.Answer.Above = slices.Clone(a.Values), slices.Clone(a.Above)
		w.seen.Rows = append(w.seen.Rows, row)
	}
}

// endTable takes a table's last row, or a gap of all segments.
func (w *tableWatcher) endTable(a *api.Answer) {
	wholeGap := a.Status == api.Gap && a.Segment == ""
	if !wholeGap && (w.rows != w.segments || w.idSum != w.sum) {
		detail := fmt.Sprintf("has %d rows, which are not one for each of the %d segments", w.rows, w.segments)
		w.seen.Audit.Add(&audit.Violation{Kind: audit.Missing, Query: w.ID, EndMS: a.EndMS, Detail: detail})
	}
	due := w.NextEndMS
	w.seen.Audit.Add(w.Take(a))
	w.miss(due, a.EndMS-1)
	if a.EndMS >= due {
		w.score(a.EndMS, w.table, w.waits)
	}
	w.rows, w.idSum = 0, 0
}

// miss scores as never answered the windows from one end through a time.
func (w *tableWatcher) miss(fromMS, throughMS int64) {
	for end := fromMS; end <= throughMS; end += w.RefreshMS() {
		w.score(end, Table{FirstRow: latency.Endless}, nil)
	}
}

func (w *tableWatcher) score(endMS int64, t Table, waits latency.Histogram) {
	if endMS <= w.startMS || endMS > w.lastEndMS {
		return
	}
	t.Query, t.EndS = w.ID, (endMS-w.startMS)/1000
	w.seen.Roads.Merge(waits)
	if lacking := w.segments - t.CompleteRows; lacking > 0 {
		t.LastRow = latency.Endless
		w.seen.Roads.AddEndless(lacking)
	}
	w.seen.Tables = append(w.seen.Tables, t)
}

func (w *tableWatcher) finish() {
	w.seen.Audit.Add(w.Finish(w.lastEndMS))
	w.miss(w.NextEndMS, w.lastEndMS)
}
