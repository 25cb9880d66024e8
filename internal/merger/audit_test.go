package merger

import (
	"math"
	"slices"
	"sort"
	"time"

	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/wire"
)

// audit plays the gateway, and checks each answer against the saved readings.
type audit struct {
	records map[uint64]*record
	others  []wire.Message // replies that are not batches
	checked int
	short   bool // the mergers may lack room for some queries
}

// A record is every answer that was received for one query.
type record struct {
	view.Query
	received   []received
	usage      wire.QueryUsage // the newest
	inside     map[reading.Second][]reading.Speed
	insideLate map[reading.Second][]lateReading
	sifted     map[reading.Second]int // how many of a second's delayed readings have been looked at
	weights    map[grid.Cell]float64  // of the cells that it touches
	homes      map[city.StationID]bool
}

type received struct {
	answer.Answer
	from *host
	late time.Duration // since the window's end, plus its query's delay
	turn int           // how many answers of any query came before it
}

func (w *harness) watch(q view.Query) *record {
	if w.records == nil {
		w.records = map[uint64]*record{}
	}
	w.records[q.Key] = &record{Query: q, inside: map[reading.Second][]reading.Speed{}, insideLate: map[reading.Second][]lateReading{}, sifted: map[reading.Second]int{}}
	return w.records[q.Key]
}

func (w *harness) gatewayReceives(from *host, m wire.Message) {
	if piece, ok := m.(*wire.TablePiece); ok {
		w.tables.receive(from, piece)
		return
	}
	if u, ok := m.(*wire.QueryUsages); ok {
		for _, usage := range u.Queries {
			w.records[usage.Key].usage = usage
		}
		return
	}
	batch, ok := m.(*wire.Answers)
	if !ok {
		if s, ok := m.(*wire.CellSpeedsReply); ok {
			m = new(*s)
		}
		w.others = append(w.others, m)
		return
	}
	w.trace.Write(batch.Answers)
	var p answer.Packed
	for rest := batch.Answers; len(rest) > 0; {
		h := received{from: from, turn: w.checked}
		var err error
		if rest, err = p.Next(rest); err == nil {
			err = p.Unpack(&h.Answer)
		}
		if err != nil {
			w.t.Fatal(err)
		}
		h.late = w.now - time.Duration(h.End+w.records[h.Query].Delay-origin)*time.Second
		r := w.records[h.Query]
		w.check(r, h)
		r.received = append(r.received, h)
	}
}

func (w *harness) check(r *record, h received) {
	w.checked++
	fail := func(why string, args ...any) {
		w.t.Helper()
		w.t.Fatalf("at %v, %s said %+v of %s (window %d): "+why, append([]any{w.now, h.from.name, h.Answer, r.ID, r.Window}, args...)...)
	}
	if h.End < r.FirstEnd || int(h.End-r.FirstEnd)%r.Refresh != 0 || r.Once && h.End != r.FirstEnd || h.late < 0 {
		fail("no such window has ended")
	}
	if h.Status == answer.Skipped {
		if h.Shortage == answer.NoShortage || !w.short {
			fail("there is room for it")
		}
		return
	}
	if h.Status == answer.Incomplete {
		start := h.End - reading.Second(r.Window)
		canFill := (!w.view.Cluster.UnknownPast || start >= origin) && start >= w.view.Cluster.MovedBy()
		if !(h.Covered >= 0 && h.Covered < 1) || len(h.Missing) == 0 || canFill && h.late < time.Duration(r.Patience)*time.Millisecond {
			fail("not a proper incomplete answer")
		}
		return
	}
	speeds := w.exactSpeeds(r, h.End-reading.Second(r.Window), h.End, w.cutoffMS(r, h.End))
	// A merger that has yet to hear of a raise of late_s may call a window final, if the groups that it needs had not taken that up either.
	if w.mayGrow(h.End, w.cutoffMS(r, h.End)) != h.MayGrow &&
		(h.MayGrow || len(h.from.updates) == 0 || len(w.exactSpeeds(r, h.End-reading.Second(r.Window), h.End, math.MaxInt64)) > len(speeds)) {
		fail("it is wrong about being final")
	}
	checkComplete(r, &h.Answer, speeds, fail)
	if want := w.flow(r, &h.Answer, speeds, 1); h.Flow != want && h.Flow != w.flow(r, &h.Answer, speeds, r.Step(reading.Second(w.view.City.HistoryBinS))) {
		fail("its flow is %+v", want)
	}
	if want, refused, silent := w.observed(r, h.End-reading.Second(r.Window), h.End, w.cutoffMS(r, h.End), uint64(len(speeds))); math.Abs(h.Observed-want) > 2e-6 || want == 1 && h.Observed != 1 || h.Refused != refused || h.SilentStations != silent {
		fail("%v was observed, with %d readings refused and %d stations silent", want, refused, silent)
	}
}

// checkComplete checks an answer against its speeds, which are in order.
func checkComplete(r *record, h *answer.Answer, speeds []reading.Speed, fail func(string, ...any)) {
	n := uint64(len(speeds))
	if standing, _ := slices.BinarySearch(speeds, 1); h.Status != answer.Withheld && h.Standing != uint64(standing) {
		fail("%d readings stand still", standing)
	}
	before := make([]float64, n+1) // the weight of the readings before each
	for i, speed := range speeds {
		before[i+1] = before[i] + 1
		if r.Weight == reading.ByDistance {
			before[i+1] = before[i] + float64(speed)
		}
	}
	want, weight := answer.OK, before[n]
	if n > 0 && n < r.MinCount {
		want = answer.Withheld
	} else if weight == 0 {
		want = answer.Empty
	}
	if h.Status != want || want == answer.OK && (h.Count != n || h.Error > r.Epsilon || len(h.Values) != len(r.Quantiles)) {
		fail("there are %d readings", n)
	}
	for i, v := range h.Values {
		q := r.Quantiles[i]
		below := before[sort.Search(len(speeds), func(i int) bool { return speeds[i] >= v.Speed })] / weight
		upto := before[sort.Search(len(speeds), func(i int) bool { return speeds[i] > v.Speed })] / weight
		exact := speeds[sort.SearchFloat64s(before[1:], max(1, math.Ceil(q*weight)))]
		if max(below-q, q-upto) > h.Error || exact < v.Low || exact > v.High {
			fail("quantile %v is %d", q, exact)
		}
	}
}

func (r *record) counts(saved reading.Reading) bool {
	return saved.Speed >= r.MinSpeed && inConvex(r.Area[0][0], saved.Position)
}

// exactSpeeds returns, in order, the speeds of some seconds that count at a cut-off.
func (w *harness) exactSpeeds(r *record, start, end reading.Second, cutoffMS int64) (speeds []reading.Speed) {
	for s := max(origin, start); s < end; s++ {
		inside, known := r.inside[s]
		if !known {
			for _, saved := range w.saved[s] {
				if r.counts(saved) {
					inside = append(inside, saved.Speed)
				}
			}
			r.inside[s] = inside
		}
		for ; r.sifted[s] < len(w.late[s]); r.sifted[s]++ {
			if l := w.late[s][r.sifted[s]]; r.counts(l.Reading) {
				r.insideLate[s] = append(r.insideLate[s], l)
			}
		}
		speeds = append(speeds, inside...)
		for _, l := range r.insideLate[s] {
			if l.countedFromMS <= cutoffMS {
				speeds = append(speeds, l.Speed)
			}
		}
	}
	slices.Sort(speeds)
	return speeds
}

func inConvex(ring []grid.Point, p grid.Point) bool {
	var left, right bool
	for i, a := range ring {
		b := ring[(i+1)%len(ring)]
		side := int64(b.X-a.X)*int64(p.Y-a.Y) - int64(b.Y-a.Y)*int64(p.X-a.X)
		left = left || side > 0
		right = right || side < 0
	}
	return !left || !right
}

// rectangle is in thousandths of a degree. The city is 12 by 12, and each station has 4 by 4.
func rectangle(west, south, east, north float64) [][][]grid.Point {
	at := func(x, y float64) grid.Point { return grid.Point{X: int32(x * 1e4), Y: int32(y * 1e4)} }
	return [][][]grid.Point{{{at(west, south), at(east, south), at(east, north), at(west, north)}}}
}

var (
	everywhere = rectangle(-1, -1, 13, 13)
	southWest  = rectangle(0.3, 0.3, 3.3, 3.3)   // station 0 alone
	northEast  = rectangle(8.9, 8.9, 11.3, 11.3) // station 8 alone
)

// best returns the first complete answer for a window, or else the first incomplete one.
func (r *record) best(end reading.Second) (best *received) {
	for i := range r.received {
		if h := &r.received[i]; h.End == end && (best == nil || !best.Complete() && h.Complete()) {
			best = h
		}
	}
	return best
}

// wantComplete requires a complete answer, no later than given, for each window that ends from one time to another.
func (w *harness) wantComplete(r *record, from, to int, within time.Duration) {
	w.t.Helper()
	for end := r.FirstEnd; end <= origin+reading.Second(to) && (!r.Once || end == r.FirstEnd); end += reading.Second(r.Refresh) {
		switch h := r.best(end); {
		case end < origin+reading.Second(from):
		case h == nil:
			w.t.Fatalf("%s has no answer for the window that ends at %d", r.ID, end-origin)
		case !h.Complete() || h.late > within:
			w.t.Fatalf("%s (window %d), for the window that ends at %d: %+v after %v", r.ID, r.Window, end-origin, h.Answer, h.late)
		}
	}
}

// wantInOrder requires each run to have answered consecutive windows, once each.
func (w *harness) wantInOrder(r *record) {
	w.t.Helper()
	last := map[*host]reading.Second{}
	for _, h := range r.received {
		if before, ok := last[h.from]; ok && h.End != before+reading.Second(r.Refresh) {
			w.t.Fatalf("%s answered %s at %d after %d", h.from.name, r.ID, h.End-origin, before-origin)
		}
		last[h.from] = h.End
	}
}
