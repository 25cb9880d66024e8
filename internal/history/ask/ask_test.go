package ask

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/history"
	"github.com/gridline/gridline/internal/history/archive"
	"github.com/gridline/gridline/internal/lab/memfiles"
	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/past"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/schedule"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/quantile/area"
)

const (
	monday reading.Second = 1799020800
	bin    reading.Second = 900
)

// A saved reading is one of a world's.
type saved struct {
	reading.Reading
	arrival reading.Second
}

// A world is a cluster's past. The archive has the first six hours of it, and the mergers the rest.
type world struct {
	*Source
	t       *testing.T
	files   *memfiles.Store
	saved   []saved // in order of second of arrival
	notes   []past.Note
	offline bool // no merger replies
}

var stations = []city.Station{{ID: 0, Lon: 0.003, Lat: 0.005}, {ID: 1, Lon: 0.01, Lat: 0.005}, {ID: 2, Lon: 0.017, Lat: 0.005}}

func newWorld(t *testing.T, laterMS ...int) *world {
	w := &world{t: t, files: &memfiles.Store{}}
	file := city.File{BBox: []float64{0, 0, 0.02, 0.01}, CellM: 300, HistoryBinS: int(bin), LaterGracesMS: laterMS, Stations: stations}
	var v view.View
	w.must(v.Apply(&view.Update{Cluster: &view.Cluster{ID: "c", City: file, First: monday, Archive: view.Archive{Days: 30, Before: monday + 6*past.Hour}}}))
	w.Source = SourceOf(&v, w.files, slog.New(slog.DiscardHandler), (v.Cluster.Archive.Before + 2*bin + 5).Millis(), w)
	random := rand.New(rand.NewPCG(1, 2))
	for arrival := monday; arrival < w.Open; arrival += reading.Second(random.IntN(3)) {
		if second := arrival - w.drawAge(random); second >= monday {
			x := random.Int32N(200_001) >> random.IntN(3) // The west is the busier.
			attributes := reading.AttributesOf(reading.Heading(random.IntN(361)), reading.Class(random.IntN(3)))
			w.saved = append(w.saved, saved{reading.Reading{Time: second.Millis(), Position: grid.Point{X: x, Y: random.Int32N(100_001)}, Speed: reading.Speed(random.IntN(3000)), Attributes: attributes}, arrival})
		}
	}
	for from := monday; from < v.Cluster.Archive.Before; from += bin {
		for home := range city.StationID(3) {
			w.write(home, from)
		}
	}
	w.must(w.Archive.Compact(t.Context(), monday+4*past.Hour))
	return w
}

// drawAge returns 0, the greatest age, a small one or any.
func (w *world) drawAge(random *rand.Rand) reading.Second {
	late := w.Archive.City.Schedule.Late()
	drawn := reading.Second(random.Int64N(int64(late) + 1))
	return [...]reading.Second{0, late, drawn % 8, drawn}[random.IntN(4)]
}

func (w *world) must(err error) {
	w.t.Helper()
	if err != nil {
		w.t.Fatal(err)
	}
}

func (w *world) write(home city.StationID, from reading.Second) {
	w.must(w.Archive.Write(w.t.Context(), w.block(past.Extent{Home: home, From: from, To: from + bin})))
}

func (w *world) block(e past.Extent) *past.Block {
	c, rows := w.Archive.City, map[grid.Cell]past.Rows{}
	for _, r := range w.saved {
		if e.From <= r.arrival && r.arrival < e.To {
			if cell, x, y := c.Grid.Locate(r.Position); c.Shard(cell) == e.Home {
				rows[cell] = append(rows[cell], past.Row{X: x, Y: y, Speed: r.Speed, Attributes: r.Attributes, Arrival: uint16(r.arrival % past.Hour), Age: uint16(r.arrival - r.Second())})
			}
		}
	}
	b := &past.Block{Extent: e, Notes: w.notes, Later: c.Schedule.Later()}
	for _, cell := range slices.Sorted(maps.Keys(rows)) {
		b.Cells = append(b.Cells, past.Cell{Cell: cell, Rows: rows[cell]})
	}
	return b
}

// Block implements Mergers.
func (w *world) Block(_ context.Context, e past.Extent, _ []grid.Cell, bounds past.Bounds, _ int) *past.Block {
	e.To = min(e.To, e.From+700)
	if w.offline {
		return nil
	}
	b := w.block(e)
	for i, c := range b.Cells {
		b.Cells[i].Rows = bounds.Keep(c.Rows, w.Archive.City.Grid.Bounds(c.Cell).Min)
	}
	return b
}

// boxQuery is about the cars between two longitudes.
func boxQuery(west, east int32) *view.Query {
	q := &view.Query{ID: "q", Key: 5, Spec: view.Spec{Quantiles: []float64{0.85}, Filter: reading.Filter{MinSpeed: 100, Classes: reading.Classes(0).With(reading.Car)}}}
	q.Area = area.Area{{{{X: west, Y: 12_345}, {X: east, Y: 12_345}, {X: east, Y: 87_654}, {X: west, Y: 87_654}}}}
	return q
}

var wide, western = boxQuery(12_000, 190_000), boxQuery(1000, 40_000)

func (w *world) period(from, to reading.Second, r api.HistoryRequest) *history.Period {
	r.FromMS, r.ToMS = (monday + from).Millis(), (monday + to).Millis()
	p, err := history.NewPeriod(&r, int(bin))
	w.must(err)
	return p
}

func (w *world) ask(q Question) []Answer {
	answers, err := w.Answer(w.t.Context(), q, func(float64) {})
	w.must(err)
	if len(answers) != q.Period.Steps() {
		w.t.Fatalf("%d answers for %d steps", len(answers), q.Period.Steps())
	}
	return answers
}

// check holds a complete answer to the readings that its cut-off counts.
func (w *world) check(q *view.Query, p Period, step int, a *answer.Answer, cutoffMS int64) {
	w.t.Helper()
	var speeds []reading.Speed
	var unjudged reading.Unjudged
	from, to := p.Span(step)
	box := area.Bounds(q.Area)
	for _, r := range w.saved {
		heading, class := r.Attributes.Heading(), r.Attributes.Class()
		ruledOut := !q.Classes.Has(class) && class != reading.Other || !q.Headings.Has(heading) && heading != reading.NoHeading
		if r.Second() < from || r.Second() >= to || !box.Contains(r.Position) || r.Speed < q.MinSpeed || ruledOut {
			continue
		}
		if own, selected := p.StepOf(r.Second()); !selected || own != step {
			continue
		}
		if w.Archive.City.Schedule.SealTime(r.arrival) <= cutoffMS || r.Second() < w.Cluster.First {
			switch {
			case !q.Classes.Has(class):
				unjudged.Class++
			case !q.Headings.Has(heading):
				unjudged.Heading++
			default:
				speeds = append(speeds, r.Speed)
			}
		} else if !a.MayGrow {
			w.t.Fatalf("step %d is final before all its readings have arrived", step)
		}
	}
	slices.Sort(speeds)
	standing, _ := slices.BinarySearch(speeds, 1)
	if !a.Complete() || a.Count != uint64(len(speeds)) || a.Standing != uint64(standing) || a.Unjudged != unjudged || a.Count > 0 && a.Values[0].Speed != p85(speeds, q.Weight) {
		w.t.Fatalf("step %d has %d readings, and its answer is %+v", step, len(speeds), a)
	}
}

func p85(ascending []reading.Speed, by reading.Weight) reading.Speed {
	upTo, total := make([]int, len(ascending)), 0
	for i, speed := range ascending {
		if by == reading.ByTime {
			speed = 1
		}
		total += int(speed)
		upTo[i] = 100 * total
	}
	i, _ := slices.BinarySearch(upTo, 85*total)
	return ascending[i]
}

func (w *world) checkAll(q *view.Query, p Period) {
	w.t.Helper()
	for step, a := range w.ask(Question{Query: q, Period: p}) {
		w.check(q, p, step, &a.Answer, a.CutoffMS)
	}
}

func TestAnswersCountEachReadingOnceFromFilesPiecesAndMergers(t *testing.T) {
	for _, laterMS := range [][]int{nil, {5500, 3_700_500}} {
		w := newWorld(t, laterMS...)
		for _, r := range []api.HistoryRequest{{}, {StepS: int64(bin)}, {Hours: "8-10", TZ: "Asia/Kathmandu"}, {Days: "sun", TZ: "America/Sao_Paulo", StepS: 1800}, {GroupBy: api.ByHour}} {
			w.checkAll(wide, w.period(0, 26*bin, r))
		}
		w.checkAll(western, Window{w.Open - 3600, w.Open})
		northbound := *wide
		northbound.Headings = reading.HeadingsOf(-45, 45)
		w.checkAll(&northbound, Window{w.Open - 3600, w.Open})
	}
}

func statuses(answers []Answer) (text string) {
	for _, a := range answers {
		text += string("oewi"[a.Status])
	}
	return text
}

func TestWhatIsMissingOrMaskedMakesOnlyItsOwnAnswersIncomplete(t *testing.T) {
	const from = 4*past.Hour + bin
	oneSecond := view.Masks{Spans: []view.SecondRange{{From: monday + from + 7, Through: monday + from + 7}}}
	lose := func(w *world) {
		w.must(w.files.Remove(t.Context(), fmt.Sprintf("c/_archive/recent/s%d-%d_h2.parquet", monday+from, monday+from+bin)))
	}
	noted := func(w *world, kind past.Kind) {
		lose(w)
		w.notes = []past.Note{{From: monday + from, To: monday + from + 9, Fact: past.Fact{Kind: kind, Cell: w.Archive.City.CellsOf(2)[0], Part: 0.5, Group: 9}}}
		w.write(2, monday+from)
	}
	for name, spoil := range map[string]func(*world){
		"a lost file":       lose,
		"a lost frame":      func(w *world) { noted(w, past.Missing) },
		"a masked home":     func(w *world) { w.Masks[2] = oneSecond },
		"a masked borrower": func(w *world) { noted(w, past.Lent); w.Masks[9] = oneSecond },
	} {
		w := newWorld(t)
		p := w.period(from-bin, from+2*bin, api.HistoryRequest{StepS: int64(bin)})
		whole := w.ask(Question{Query: wide, Period: p})[1]
		spoil(w)
		w.checkAll(western, p)
		if answers := w.ask(Question{Query: wide, Period: p}); statuses(answers) != "oio" || answers[1].Covered <= 0.5 || answers[1].Covered >= 1 || len(answers[1].Missing) != 1 {
			t.Errorf("%s: %+v", name, answers)
		}
		if a := w.ask(Question{Query: wide, Period: p, Partial: true})[1]; a.Status != answer.OK || a.Count >= whole.Count || a.Observed > 0.8 || a.Observed < 0.5 {
			t.Errorf("%s: the partial answer is %+v", name, a)
		}
	}
}

func TestAPeriodBeforeTheClustersFirstBinOrInTheFutureIsIncomplete(t *testing.T) {
	w := newWorld(t)
	q := Question{Query: wide, Period: w.period(-6*past.Hour, 14*past.Hour, api.HistoryRequest{StepS: 4 * 3600})}
	if a := w.ask(q); statuses(a) != "iioii" || a[0].Covered != 0 || a[1].Covered != 0.5 || a[2].Observed != 1 || a[4].Covered != 0 {
		t.Errorf("%+v", a)
	}
	q.Partial = true
	if statuses(w.ask(q)) != "ioooi" || w.ask(q)[1].Observed != 0.5 {
		t.Errorf("partly: %+v", w.ask(q))
	}
	w.Cluster.First -= bin / 2
	for home := range city.StationID(3) {
		w.must(w.Archive.Write(t.Context(), &past.Block{Extent: past.Extent{Home: home, From: w.Cluster.First, To: monday}}))
	}
	for _, p := range []Period{w.period(-bin, 0, api.HistoryRequest{}), Window{w.Cluster.First - 1800, w.Cluster.First + 1800}} {
		w.Cluster.UnknownPast = false
		if a := w.ask(Question{Query: wide, Period: p}); !a[0].Complete() || a[0].Observed != 0.5 {
			t.Errorf("around the cluster's start: %+v", a)
		}
		w.Cluster.UnknownPast = true
		if a := w.ask(Question{Query: wide, Period: p}); a[0].Complete() {
			t.Errorf("after another cluster: %+v", a)
		}
	}
}

func TestACompactionDuringAQuestionChangesNothing(t *testing.T) {
	w := newWorld(t)
	var compacted atomic.Bool
	w.files.Before = func(call, name string) error {
		if call == "read" && strings.Contains(name, fmt.Sprint("recent/s", monday+5*past.Hour+bin)) && !compacted.Swap(true) {
			return w.Archive.Compact(t.Context(), w.Cluster.Archive.Before)
		}
		return nil
	}
	w.checkAll(wide, w.period(0, 26*bin, api.HistoryRequest{}))
	if !compacted.Load() {
		t.Error("there was no compaction")
	}
}

func TestAnAdoptedArchiveCountsTheDelayedReadingsOfItsOwnCluster(t *testing.T) {
	w := newWorld(t, 3_700_500)
	w.Cluster.First, w.Archive.City.Schedule = w.Cluster.Archive.Before, schedule.New(500, 60, 3600)
	w.checkAll(wide, w.period(0, 4*past.Hour, api.HistoryRequest{Hours: "1-2"}))
	end := w.Cluster.First - 3700 // The last readings of the seconds from here on were never archived.
	w.checkAll(wide, Window{end - 3600, end})
	if a := w.ask(Question{Query: wide, Period: Window{end - 9, end + 1}}); a[0].Complete() || a[0].Covered != 0.95 {
		t.Errorf("%+v", a)
	}
}

func TestABackfillWaitsForWhatMayStillComeAndAnotherGatewayGoesOnFromThere(t *testing.T) {
	w := newWorld(t, 5500, 1_000_500)
	q := *wide
	q.BackfillFrom, q.Created = monday+bin, w.Cluster.Archive.Before.Millis()
	kept := &history.History{Store: w.files, Cluster: "c", Log: w.Archive.Log}
	backfill := func(gateway string) (rows int) {
		for b, more := (Backfiller{Gateway: gateway}), true; more; {
			var err error
			more, err = b.Advance(t.Context(), w.Source, kept, []*view.Query{&q})
			w.must(err)
		}
		w.must(kept.Recorded(t.Context(), monday, w.Open, func(*history.Bin) { rows++ }))
		return rows
	}
	w.offline = true
	if rows := backfill("a"); rows != 23+22+21 {
		t.Errorf("%d rows without the mergers", rows)
	}
	w.offline = false
	if backfill("b") != 3*24-1 {
		t.Errorf("%d rows in all", backfill("b"))
	}
	p := w.period(bin, 25*bin, api.HistoryRequest{StepS: 3 * int64(bin)})
	p.CutOff(w.Archive.City.Schedule, (w.Open + 30).Millis())
	w.must(kept.Answer(t.Context(), []*view.Query{&q}, p, func(a *history.Answer) { w.check(&q, p, a.Step, &a.Answer, a.CutoffMS) }))
}

func TestABackfillIsMadeAgainInAStoreThatHasGoneBack(t *testing.T) {
	for _, noticedBy := range []string{"the clock", "another backfill"} {
		w := newWorld(t)
		first, second := *wide, *wide
		first.BackfillFrom, first.Created = monday, w.Cluster.Archive.Before.Millis()
		second.ID, second.Key, second.BackfillFrom, second.Created = "second", first.Key+1, monday, first.Created
		kept, b := &history.History{Store: w.files, Cluster: "c", Log: w.Archive.Log}, Backfiller{Gateway: "a"}
		backfill := func(queries ...*view.Query) (rows int) {
			for more := true; more; {
				var err error
				more, err = b.Advance(t.Context(), w.Source, kept, queries)
				w.must(err)
			}
			w.must(kept.Recorded(t.Context(), monday, w.Open, func(b *history.Bin) {
				if b.Generation == first.HistoryKey() {
					rows++
				}
			}))
			return rows
		}
		var written sync.Map
		w.files.Before = func(call, name string) error {
			if call == "write" {
				written.Store(name, nil)
			}
			return nil
		}
		queries := []*view.Query{&first, &second}
		all := backfill(&first)
		for name := range written.Range {
			w.must(w.files.Remove(t.Context(), name.(string)))
		}
		if noticedBy == "the clock" {
			b.checkedAt, queries = b.checkedAt-checkEvery, queries[:1]
		}
		if rows := backfill(queries...); rows != all || all == 0 {
			t.Errorf("%s: %d of %d rows are back", noticedBy, rows, all)
		}
	}
}

func TestManyQueriesShareOneBackfill(t *testing.T) {
	w := newWorld(t, 5500)
	var queries []*view.Query
	for i := range int32(12) { // The west has all of them, and the east so few that its readings are not sorted.
		q := boxQuery(1000*i, 60_000+12_000*i)
		q.ID, q.Key, q.BackfillFrom, q.Created = fmt.Sprint("q", i), uint64(1+i), monday, w.Cluster.Archive.Before.Millis()
		queries = append(queries, q)
	}
	kept := &history.History{Store: w.files, Cluster: "c", Log: w.Archive.Log}
	for b, more := (Backfiller{Gateway: "a"}), true; more; {
		var err error
		more, err = b.Advance(t.Context(), w.Source, kept, queries)
		w.must(err)
	}
	p := w.period(0, 24*bin, api.HistoryRequest{StepS: 6 * int64(bin)})
	p.CutOff(w.Archive.City.Schedule, w.Open.Millis())
	for _, q := range queries {
		w.must(kept.Answer(t.Context(), []*view.Query{q}, p, func(a *history.Answer) { w.check(q, p, a.Step, &a.Answer, a.CutoffMS) }))
	}
}

func TestARemovedJobIsCancelledAndFewFinishedOnesAreKept(t *testing.T) {
	var jobs Jobs[int]
	began := make(chan struct{})
	slow := jobs.Start(t.Context(), "", func(ctx context.Context, progress func(float64)) (int, error) {
		progress(0.25)
		close(began)
		<-ctx.Done()
		return 0, ctx.Err()
	})
	for i := range 2 * mostKept {
		if got, _, _ := jobs.Start(t.Context(), "", func(context.Context, func(float64)) (int, error) { return i, nil }).Wait(t.Context(), time.Hour); got != i {
			t.Fatalf("job %d gave %d", i, got)
		}
	}
	<-began
	if jobs.Find(slow.ID).Progress() != 0.25 || len(jobs.byID) != 1+mostKept {
		t.Errorf("the progress is %v, and %d jobs are kept", slow.Progress(), len(jobs.byID))
	}
	jobs.Remove(slow)
	if _, _, err := slow.Wait(t.Context(), time.Hour); !errors.Is(err, context.Canceled) || jobs.Find(slow.ID) != nil {
		t.Errorf("a removed job ends with %v", err)
	}
}

func TestBinsThatWereMissedForTheWholeRetentionAreMadeFromTheArchive(t *testing.T) {
	w := newWorld(t, 5500)
	q := *wide
	q.Created = monday.Millis()
	kept := &history.History{Store: w.files, Cluster: "c", Log: w.Archive.Log}
	early := *w.Source
	early.Cluster.Archive.Before = monday
	for range 2 { // The second time, nothing is missing.
		w.must(w.files.Remove(t.Context(), "c/_backfills/mended.json"))
		w.must(early.Mend(t.Context(), kept, nil, past.Hour))
		w.must(w.Mend(t.Context(), kept, []*view.Query{&q}, past.Hour))
		w.files.Before = func(_, name string) error {
			if strings.Contains(name, archive.Folder) {
				return errors.New("the archive is read again")
			}
			return nil
		}
	}
	p := w.period(bin, 19*bin, api.HistoryRequest{StepS: 3 * int64(bin)})
	p.CutOff(w.Archive.City.Schedule, w.Open.Millis())
	w.must(kept.Answer(t.Context(), []*view.Query{&q}, p, func(a *history.Answer) { w.check(&q, p, a.Step, &a.Answer, a.CutoffMS) }))
}

func TestABusyCellInsideAnAreaCountsTheSameFromItsSpeedsAlone(t *testing.T) {
	w := newWorld(t, 5500)
	random := rand.New(rand.NewPCG(3, 4))
	const from = 4 * past.Hour
	for range 40_000 {
		arrival := monday + from + reading.Second(random.Int64N(int64(4*bin)))
		r := reading.Reading{Time: (arrival - reading.Second(5*random.IntN(2))).Millis(), Position: grid.Point{X: 1000, Y: 1000}, Speed: reading.Speed(random.IntN(4) * random.IntN(300))}
		w.saved = append(w.saved, saved{r, arrival})
	}
	for i := range reading.Second(4) {
		w.write(0, monday+from+i*bin)
	}
	for _, filter := range []reading.Filter{{}, {MinSpeed: 100}, {Weight: reading.ByDistance}, wide.Filter} {
		q := &view.Query{Spec: view.Spec{Area: area.Area{{{{X: -9, Y: -9}, {X: 50_000, Y: -9}, {X: 50_000, Y: 50_000}, {X: -9, Y: 50_000}}}}, Quantiles: wide.Quantiles, Filter: filter}}
		w.checkAll(q, Window{monday + from, monday + from + 3*bin + 7})
		w.checkAll(q, w.period(from, from+4*bin, api.HistoryRequest{StepS: 2 * int64(bin)}))
	}
}
