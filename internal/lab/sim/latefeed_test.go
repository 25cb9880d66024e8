package sim_test

import (
	"context"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/gateway"
	"github.com/gridline/gridline/internal/gateway/httpapi"
	"github.com/gridline/gridline/internal/history"
	"github.com/gridline/gridline/internal/history/ask"
	"github.com/gridline/gridline/internal/history/networkfiles"
	"github.com/gridline/gridline/internal/lab/audit"
	"github.com/gridline/gridline/internal/lab/sim"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/model/grid"
	sources "github.com/gridline/gridline/internal/model/lease"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/roads"
	"github.com/gridline/gridline/internal/streets"
)

// A lateRoad is one street, whose even feed is always late and sends nothing twice. One query waits for the feed in a box round the
// street, and another on a network that has only that street.
type lateRoad struct {
	*road
	place        grid.Point
	box, segment *query
	through      *machine // the station that the feed uses
	sourceRuns   bool
}

const lateRoadDelay, lateRoadWait, lateRoadLateS = 12 * s, 16, 20

func (c *cluster) lateRoad() *lateRoad {
	c.changeCity(func(f *city.File) { f.RetentionS, f.ArchiveDays = 3600, 1 })
	c.useLate(lateRoadLateS)
	c.useStore()
	c.record.Times = audit.TimesOf(c.city.GraceMS, lateRoadLateS)
	r := &lateRoad{road: c.roadOfASmallCity(), sourceRuns: true}
	cell := c.city.Grid.Bounds(0)
	r.place, r.through = grid.Point{X: (cell.Min.X + cell.Max.X) / 2, Y: (cell.Min.Y + cell.Max.Y) / 2}, r.home
	r.area.GraceMS, r.area.WindowS = c.city.GraceMS+1000*lateRoadWait, 2
	r.area.PatienceS = new(60.0) // It outlasts the seconds in doubt, so that the windows have figures to check.
	r.box = c.create(r.area, 0)
	r.putStreet()
	c.Run(2 * time.Duration(binS) * s)
	c.Every(250*ms, r.offer)
	c.Every(sources.RenewEvery, func() {
		if m := r.through; r.sourceRuns && m.Running() {
			m.Do(func(now node.Now) { m.station.RenewLease(now, sources.Whole("source-feed")) })
		}
	})
	return r
}

func (r *lateRoad) putStreet() {
	ends := grid.Box{Min: grid.Point{X: r.place.X - 1000, Y: r.place.Y}, Max: grid.Point{X: r.place.X + 1000, Y: r.place.Y}}.Degrees()
	line := streets.Line{{ends[0], ends[1]}, {ends[2], ends[3]}}
	street := api.Street{ID: "street", Geometry: api.StreetLine{Coordinates: line}, Properties: api.StreetProperties{Kind: streets.Kinds[0], OneWay: true}}
	m, _, err := roads.NewMap([]api.Street{street}, roads.Options{AccuracyM: roadAccuracyM})
	must(err)
	must(networkfiles.Write(context.Background(), r.files, m))
	r.tables = map[roadStream][]takenTable{}
	put := &control.NetworkPut{Name: "roads", Version: view.NetworkVersion{Version: m.Version(), Segments: m.Segments(), AccuracyM: roadAccuracyM}}
	r.call(control.Request{PutNetwork: put}, func(*control.Reply) {
		asked := r.area
		asked.Area, asked.Epsilon = everywhere, 0.01
		q, askedAt := r.newQuery("roads", asked, 0), r.Millis()
		q.row.Network, q.row.Request = "roads", []byte(q.row.ID)
		r.segment, r.roadQueries = q, []*query{q}
		r.call(control.Request{PutQueries: []view.Query{q.row}}, func(reply *control.Reply) { r.acknowledge(q, reply.Puts[0], askedAt) })
	})
}

func (r *lateRoad) offer() {
	one := reading.Reading{Vehicle: r.Random.Uint64(), Time: r.Millis() - lateRoadDelay.Milliseconds(), Position: r.place, Speed: 1000}
	r.record.Sending(one, r.Millis())
	if m := r.through; r.sourceRuns && m.Running() {
		m.Do(func(now node.Now) { m.station.Offer(now, []reading.Reading{one}, func([]reading.Status) {}) })
	}
}

// answersAbout returns every kind of answer about the street in some whole bins, whose late_s is over.
func (r *lateRoad) answersAbout(from, to reading.Second) map[string][]api.Answer {
	request := api.HistoryRequest{FromMS: from.Millis(), ToMS: to.Millis(), StepS: int64(binS)}
	var questions []*query
	for end := from + binS; end <= to; end += binS {
		asked := r.area
		asked.WindowS, asked.GraceMS = int(binS), r.city.GraceMS+1000*lateRoadLateS
		questions = append(questions, r.create(asked, end))
	}
	r.await(3*binLimit, func() bool { return r.view.Cluster.Archive.Before >= to+lateRoadLateS+binS })
	r.Run(binLimit)

	all := map[string][]api.Answer{"history": r.historyOf(r.box, request)}
	keep := func(kind string, a api.Answer) {
		if from.Millis() <= a.StartMS && a.EndMS <= to.Millis() {
			all[kind] = append(all[kind], a)
		}
	}
	for _, q := range questions {
		keep("a question", q.last)
	}
	for _, a := range r.subscribers[0].got[r.box] {
		keep("a live answer", a)
	}
	for _, t := range r.tables[roadStream{r.subscribers[0], r.segment}] {
		keep("a live segment", t.rows[0])
	}
	period, err := history.NewPeriod(&request, int(binS))
	must(err)
	source := ask.SourceOf(&r.view, r.files, slog.New(slog.DiscardHandler), r.view.City.Schedule.Cutoff(to, lateRoadLateS), noMergers{})
	found, err := source.Answer(context.Background(), ask.Question{Query: &r.box.row, Period: period}, func(float64) {})
	must(err)
	for step, a := range found {
		keep("the archive", httpapi.HistoryAnswer(&gateway.Query{Query: r.box.row}, period, &history.Answer{Answer: a.Answer, Step: step, CutoffMS: a.CutoffMS}))
	}
	period.CutOff(r.view.City.Schedule, r.Millis())
	only := func(string) ([]int32, error) { return []int32{0}, nil }
	_, err = r.history().AnswerSegments(context.Background(), &r.segment.row, make([]history.SegmentAsk, 1), only, period, func(a *history.Answer) {
		keep("a segment's history", httpapi.HistoryAnswer(&gateway.Query{Query: r.segment.row}, period, a))
	})
	must(err)
	if len(all) != 6 {
		r.violation("there are only %d kinds of answer", len(all))
	}
	return all
}

// The readings that a fault keeps from being saved are of the seconds before it, which are sealed by then.
func TestNoAnswerCallsTheSecondsThatALateFeedHasLostAnEmptyRoad(t *testing.T) {
	t.Parallel()
	stations := func(r *lateRoad) func() { return r.powerOff(r.all(view.Station)...) }
	// The writer is drained, and the stations lose power when the next epoch is so old.
	inHandOver := func(age time.Duration) func(*lateRoad) func() {
		return func(r *lateRoad) func() {
			newest := func() epoch.Epoch {
				epochs := r.view.Groups[r.home.self.Station].Epochs
				return epochs[len(epochs)-1]
			}
			before := newest().Number
			r.through = r.members()[2]
			r.call(control.Request{Drain: &r.home.Name}, func(*control.Reply) {})
			r.await(30*s, func() bool { return newest().Number > before && newest().First != 0 })
			r.Run(time.Duration(newest().First.Millis()-r.Millis())*ms + age)
			return stations(r)
		}
	}
	for name, fault := range map[string]struct {
		begin func(*lateRoad) (end func())
		lasts time.Duration
	}{
		"the stations are off just before a hand-over":     {inHandOver(-300 * ms), 30 * s},
		"the stations are off in an epoch's first second":  {inHandOver(700 * ms), 30 * s},
		"the stations are off in an epoch's second second": {inHandOver(1700 * ms), 30 * s},
		"the stations are off for a moment":                {stations, 3 * s},
		"the stations are off for beyond late_s":           {stations, 45 * s},
		"everything is off":                                {func(r *lateRoad) func() { return r.powerOff(r.machines...) }, 30 * s},
		"two members are off":                              {func(r *lateRoad) func() { return r.powerOff(r.members()[1:]...) }, 30 * s},
		"the feed's station is off":                        {func(r *lateRoad) func() { return r.powerOff(r.through) }, 30 * s},
		"the feed's station is cut off":                    {func(r *lateRoad) func() { return r.Impair(sim.Around(r.through.Name), sim.Conditions{Cut: true}) }, 30 * s},
		"the source is dead": {func(r *lateRoad) func() {
			r.sourceRuns = false
			return func() { r.sourceRuns = true }
		}, 30 * s},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			checkOneSeed(t, func(c *cluster) {
				r := c.lateRoad()
				from := c.Second() / binS * binS
				c.Run(60*s + c.Between(0, 5*s))
				began, end := c.Second(), fault.begin(r)
				struck := c.Second() // later than began if the fault waits for a hand-over
				var noticedMS int64
				if !r.sourceRuns { // The answers that are cut off before its lease lapses are an open bug, which internal/station shows.
					noticedMS = c.Millis() + 5000 + int64(c.city.GraceMS)
				}
				c.Run(fault.lasts)
				end()
				c.Run(60 * s)
				for kind, answers := range r.answersAbout(from, c.Second()/binS*binS-lateRoadLateS) {
					lost := 0
					for _, a := range answers {
						if wrong := c.record.CheckObserved(r.box.acked, &a); wrong != nil && a.CutoffMS >= noticedMS {
							c.violation("%s that ends at %.0f %s", kind, at(a.EndMS), wrong.Detail)
						}
						if a.EndMS <= (began-lateRoadLateS-1).Millis()-int64(c.city.GraceMS) && (a.Count == 0 || a.InDoubt()) {
							c.violation("%s that was final before the fault is %+v", kind, a)
						}
						if a.Status != api.Gap && a.Status != api.Incomplete && a.StartMS < struck.Millis() && a.Count < 4*uint64(a.EndMS-a.StartMS)/1000 {
							lost++
						}
					}
					if isLive := strings.HasPrefix(kind, "a live"); lost == 0 && !(isLive && name == "everything is off") { // Without mergers, those are gaps.
						c.violation("%s lacks no reading from before the fault", kind)
					}
				}
			})
		})
	}
}
