package gateway

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

// epoch is the cluster's time when a rig starts. Tests name seconds from it.
const epoch reading.Second = 1_800_000_000

// A rig is one gateway and two scripted mergers. The gateway's wall clock is an hour ahead.
type rig struct {
	node.Env
	t     testing.TB
	g     *Gateway
	view  view.View
	now   time.Duration
	born  time.Duration
	a, b  *merger
	asked []request
	keys  uint64
}

type request struct {
	to *merger
	m  wire.Message
}

type merger struct {
	name    string
	run     uint64
	batches []wire.Answers
	cut     bool // nothing passes, either way
	slow    bool // it ignores recalls
}

func newRig(t testing.TB, graceMS int) *rig {
	r := &rig{t: t, a: &merger{name: "a", run: 1}, b: &merger{name: "b", run: 2}}
	r.g = New(r)
	u := &view.Update{Cluster: &view.Cluster{City: city.File{
		BBox: []float64{0, 0, 0.1, 0.1}, Stations: []city.Station{{ID: 0}, {ID: 1}, {ID: 2}}, GraceMS: graceMS,
	}}}
	u.Nodes.Put = map[string]view.Node{"a": {Role: view.Merger}, "b": {Role: view.Merger}}
	u.Layouts.Put = map[int64]view.Layout{1: {Territories: []view.Territory{{Homes: []city.StationID{0, 1, 2}, Mergers: []string{"a", "b"}}}}}
	r.see(u)
	r.until(0.1)
	return r
}

func (r *rig) clock() node.Now {
	return node.Now{Wall: epoch.Millis() + (r.now + time.Hour).Milliseconds(), Mono: r.now - r.born}
}

func (r *rig) see(u *view.Update) {
	u.Since, u.Revision = r.view.Revision, r.view.Revision+1
	if err := r.view.Apply(u); err != nil {
		r.t.Fatal(err)
	}
	r.g.ApplyView(r.clock(), &r.view, u)
}

// restart puts a fresh gateway in the old one's place.
func (r *rig) restart() {
	r.g, r.born, r.asked = New(r), r.now, nil
	r.g.ApplyView(r.clock(), &r.view, r.view.Snapshot())
}

func (r *rig) draft(id string, first, refresh int) view.Query {
	r.keys++
	return view.Query{
		ID: id, Key: r.keys, Area: [][][]grid.Point{{{{}, {X: 9}, {Y: 9}}}}, Quantiles: []float64{0.5, 0.85}, Window: 10, Refresh: refresh,
		Epsilon: 0.01, Patience: 5000, Created: epoch.Millis() + r.now.Milliseconds(), FirstEnd: epoch + reading.Second(first),
	}
}

func (r *rig) put(queries ...view.Query) {
	u := &view.Update{}
	u.Queries.Put = map[string]view.Query{}
	for _, q := range queries {
		u.Queries.Put[q.ID] = q
	}
	r.see(u)
}

func (r *rig) add(id string, first, refresh int) view.Query {
	q := r.draft(id, first, refresh)
	r.put(q)
	return q
}

func (r *rig) drop(id string) {
	r.see(&view.Update{Queries: view.Changes[string, view.Query]{Drop: []string{id}}})
}

func (r *rig) Send(to string, m wire.Message) bool {
	r.asked = append(r.asked, request{map[string]*merger{"a": r.a, "b": r.b}[to], m})
	return true
}

// until runs the gateway to a time, in steps of 100 ms, each of which is one round trip.
func (r *rig) until(seconds float64) {
	for r.now.Milliseconds() < int64(seconds*1000+0.5) {
		r.now += 100 * time.Millisecond
		r.g.Advance(r.clock())
		asked := r.asked
		r.asked = nil
		for _, q := range asked {
			r.serve(q.to, q.m)
		}
	}
}

func (r *rig) serve(m *merger, request wire.Message) {
	switch request := request.(type) {
	case *wire.SubscribeAnswers:
		r.deliver(m, new(r.batch(m, nil)))
	case *wire.ReplayRequest:
		if !m.slow && request.Run == m.run {
			from := max(request.From, request.To-min(request.To, 49))
			r.deliver(m, &wire.ReplayReply{Batches: m.batches[from-1 : request.To]})
		}
	case *wire.CellSpeedsRequest:
		r.deliver(m, &wire.CellSpeedsReply{ID: request.ID, Cells: []grid.Cell{7}, Counts: []uint32{3}, Medians: []reading.Speed{100}})
	}
}

func (r *rig) deliver(m *merger, message wire.Message) {
	if !m.cut {
		r.g.Receive(r.clock(), m.name, message)
	}
}

func (r *rig) batch(m *merger, answers []byte) wire.Answers {
	newest := reading.SecondOf(epoch.Millis()+r.now.Milliseconds()-int64(r.view.City.GraceMS)) - 1
	return wire.Answers{Run: m.run, Number: uint64(len(m.batches)), Oldest: 1, Newest: newest, Answers: answers}
}

func (r *rig) say(m *merger, answers ...answer.Answer) {
	var encoded []byte
	for _, a := range answers {
		encoded = a.Append(encoded)
	}
	b := r.batch(m, encoded)
	b.Number++
	m.batches = append(m.batches, b)
	r.deliver(m, &b)
}

// answer has both mergers answer the queries' windows that end from one second to another, each when it is due.
func (r *rig) answer(from, to int, queries ...view.Query) {
	for end := from; end <= to; end++ {
		r.until(float64(end) + float64(r.view.City.GraceMS+100)/1000)
		for _, q := range queries {
			if since := epoch + reading.Second(end) - q.FirstEnd; since >= 0 && int(since)%q.Refresh == 0 {
				r.say(r.a, whole(q, end))
				r.say(r.b, whole(q, end))
			}
		}
	}
}

func whole(q view.Query, end int) answer.Answer {
	return answer.Answer{
		Query: q.Key, End: epoch + reading.Second(end), Count: uint64(1000 + end), Error: 0.004217391304347826,
		Values: []answer.Value{{Speed: 1388, Low: 1380, High: 1401}, {Speed: 2205, Low: 2200, High: reading.MaxSpeed}},
	}
}

func partial(q view.Query, end int, covered float64, missing ...city.StationID) answer.Answer {
	return answer.Answer{Query: q.Key, End: epoch + reading.Second(end), Status: answer.Incomplete, Covered: covered, Missing: missing}
}

func (r *rig) subscribe(wants Subscription) *Subscriber {
	s, err := r.g.Subscribe(r.clock(), wants)
	if err != nil {
		r.t.Fatal(err)
	}
	return s
}

func drain(s *Subscriber) (all []Event) {
	for {
		events := make([]Event, 7)
		n := s.Read(events)
		if all = append(all, events[:n]...); n < len(events) {
			return all
		}
	}
}

// expect reads all there is, as runs such as "q ok 1-3, q gap 4-5". Each query's events are put together.
func (r *rig) expect(s *Subscriber, want string) {
	r.t.Helper()
	events := drain(s)
	slices.SortStableFunc(events, func(a, b Event) int { return strings.Compare(a.Query.ID, b.Query.ID) })
	var runs []string
	for i := 0; i < len(events); i++ {
		e := &events[i]
		first := firstOf(e)
		for i+1 < len(events) && events[i+1].Query == e.Query && events[i+1].Status() == e.Status() &&
			firstOf(&events[i+1]) == events[i].Answer.End+reading.Second(e.Query.Refresh) {
			i++
		}
		run := fmt.Sprintf("%s %s %d", e.Query.ID, e.Status(), first-epoch)
		if last := events[i].Answer.End; last != first {
			run += fmt.Sprint("-", last-epoch)
		}
		runs = append(runs, run)
	}
	if got := strings.Join(runs, ", "); got != want {
		r.t.Fatalf("at %v read %q, want %q", r.now, got, want)
	}
}

func firstOf(e *Event) reading.Second {
	if e.Gap != "" {
		return e.GapFrom
	}
	return e.Answer.End
}
