package gateway

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/ended"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/quantile/area"
)

// testStart is the cluster's time when a harness starts. Tests count seconds from it.
const testStart reading.Second = 1_800_000_000

// A harness is one gateway and two scripted mergers. The gateway's wall clock is an hour ahead.
type harness struct {
	node.Env
	t         testing.TB
	g         *Gateway
	view      view.View
	now       time.Duration
	startedAt time.Duration
	a, b      *merger
	asked     []request
	keys      uint64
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
	slow    bool // it ignores replay requests
}

func newHarness(t testing.TB, graceMS int) *harness {
	h := &harness{t: t, a: &merger{name: "a", run: 1}, b: &merger{name: "b", run: 2}}
	h.g = New(h)
	u := &view.Update{Cluster: &view.Cluster{City: city.File{
		BBox: []float64{0, 0, 0.1, 0.1}, Stations: []city.Station{{ID: 0}, {ID: 1}, {ID: 2}}, GraceMS: graceMS,
	}}}
	u.Nodes.Put = map[string]view.Node{"a": {Role: view.Merger}, "b": {Role: view.Merger}}
	u.Layouts.Put = map[int64]view.Layout{1: {Territories: []view.Territory{{Homes: []city.StationID{0, 1, 2}, Mergers: []string{"a", "b"}}}}}
	h.applyView(u)
	h.until(0.1)
	return h
}

func (h *harness) clock() node.Now {
	return node.Now{Wall: testStart.Millis() + (h.now + time.Hour).Milliseconds(), Mono: h.now - h.startedAt}
}

func (h *harness) applyView(u *view.Update) {
	u.Since = h.view.Revision
	u.Revision = h.view.Revision + 1
	for _, id := range slices.Concat(u.Queries.Drop, slices.Sorted(maps.Keys(u.Queries.Put))) {
		h.noteEnd(u, h.view.Queries[id], u.Queries.Put[id])
	}
	if err := h.view.Apply(u); err != nil {
		h.t.Fatal(err)
	}
	h.g.ApplyView(h.clock(), &h.view, u)
}

// noteEnd adds the record that the coordinators write when a query, if there is one, gives way to another or to nil.
func (h *harness) noteEnd(u *view.Update, q, next *view.Query) {
	if q == nil || !q.LeavesStreams(next) {
		return
	}
	e := ended.Of(q, next, testStart+reading.Second(h.now/time.Second), area.Digest(q.Area), area.Bounds(q.Area))
	key := fmt.Sprintf("%s%09d", ended.RecordPrefix, h.view.Revision+1)
	u.Records.Put = map[string][]byte{key: e.Append(u.Records.Put[key])}
}

// restart puts a fresh gateway in the old one's place.
func (h *harness) restart() {
	h.g = New(h)
	h.startedAt = h.now
	h.asked = nil
	h.g.ApplyView(h.clock(), &h.view, h.view.Snapshot())
}

func (h *harness) newQuery(id string, first, refresh int) view.Query {
	h.keys++
	return view.Query{
		ID: id, Key: h.keys, Created: testStart.Millis() + h.now.Milliseconds(), FirstEnd: testStart + reading.Second(first),
		Spec: view.Spec{Area: [][][]grid.Point{{{{}, {X: 9}, {Y: 9}}}}, Quantiles: []float64{0.5, 0.85}, Window: 10, Refresh: refresh, Epsilon: 0.01, Patience: 5000},
	}
}

func (h *harness) put(queries ...view.Query) {
	u := &view.Update{}
	u.Queries.Put = map[string]*view.Query{}
	for _, q := range queries {
		u.Queries.Put[q.ID] = &q
	}
	h.applyView(u)
}

func (h *harness) add(id string, first, refresh int) view.Query {
	q := h.newQuery(id, first, refresh)
	h.put(q)
	return q
}

func (h *harness) drop(id string) {
	h.applyView(&view.Update{Queries: view.Changes[string, *view.Query]{Drop: []string{id}}})
}

func (h *harness) Send(to string, m wire.Message) bool {
	h.asked = append(h.asked, request{map[string]*merger{"a": h.a, "b": h.b}[to], m})
	return true
}

// until runs the gateway to a time, in steps of 100 ms, each of which is one round trip.
func (h *harness) until(seconds float64) {
	for h.now.Milliseconds() < int64(seconds*1000+0.5) {
		h.now += 100 * time.Millisecond
		h.g.Advance(h.clock())
		asked := h.asked
		h.asked = nil
		for _, q := range asked {
			h.serve(q.to, q.m)
		}
	}
}

func (h *harness) serve(m *merger, request wire.Message) {
	switch request := request.(type) {
	case *wire.SubscribeAnswers:
		h.deliver(m, new(h.batch(m, nil)))
	case *wire.ReplayRequest:
		if !m.slow && request.Run == m.run {
			from := max(request.From, request.To-min(request.To, 49))
			h.deliver(m, &wire.ReplayReply{Batches: m.batches[from-1 : request.To]})
		}
	case *wire.CellSpeedsRequest:
		h.deliver(m, &wire.CellSpeedsReply{ID: request.ID, Cells: []grid.Cell{7}, Counts: []uint32{3}, Medians: []reading.Speed{100}})
	}
}

func (h *harness) deliver(m *merger, message wire.Message) {
	if !m.cut {
		h.g.Receive(h.clock(), m.name, message)
	}
}

func (h *harness) batch(m *merger, answers []byte) wire.Answers {
	newest := reading.SecondOf(testStart.Millis()+h.now.Milliseconds()-int64(h.view.City.GraceMS)) - 1
	return wire.Answers{Run: m.run, Number: uint64(len(m.batches)), Oldest: 1, Newest: newest, Answers: answers}
}

func (h *harness) send(m *merger, answers ...answer.Answer) {
	var encoded []byte
	for _, a := range answers {
		encoded = a.Append(encoded)
	}
	b := h.batch(m, encoded)
	b.Number++
	m.batches = append(m.batches, b)
	h.deliver(m, &b)
}

// answer has both mergers answer the queries' windows that end from one second to another, each when it is due.
func (h *harness) answer(from, to int, queries ...view.Query) {
	for end := from; end <= to; end++ {
		h.until(float64(end) + float64(h.view.City.GraceMS+100)/1000)
		for _, q := range queries {
			if since := testStart + reading.Second(end) - q.FirstEnd; since >= 0 && int(since)%q.Refresh == 0 {
				h.send(h.a, completeAnswer(q, end))
				h.send(h.b, completeAnswer(q, end))
			}
		}
	}
}

func completeAnswer(q view.Query, end int) answer.Answer {
	return answer.Answer{
		Query: q.Key, End: testStart + reading.Second(end), Count: uint64(1000 + end), Error: 0.004217391304347826,
		Values: []answer.Value{{Speed: 1388, Low: 1380, High: 1401}, {Speed: 2205, Low: 2200, High: reading.MaxSpeed}},
	}
}

func incompleteAnswer(q view.Query, end int, covered float64, missing ...city.StationID) answer.Answer {
	return answer.Answer{Query: q.Key, End: testStart + reading.Second(end), Status: answer.Incomplete, Covered: covered, Missing: missing}
}

func (h *harness) subscribe(sub Subscription) *Subscriber {
	s, err := h.g.Subscribe(h.clock(), sub)
	if err != nil {
		h.t.Fatal(err)
	}
	return s
}

func drain(s *Subscriber) (all []Event) {
	for {
		events := make([]Event, 7)
		n := s.Read(events)
		all = append(all, events[:n]...)
		if n < len(events) {
			return all
		}
	}
}

// expect reads all there is, as runs such as "q ok 1-3, q gap 4-5". Each query's events are put together.
func (h *harness) expect(s *Subscriber, want string) {
	h.t.Helper()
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
		run := fmt.Sprintf("%s %s %d", e.Query.ID, e.Status(), first-testStart)
		if last := events[i].Answer.End; last != first {
			run += fmt.Sprint("-", last-testStart)
		}
		runs = append(runs, run)
	}
	if got := strings.Join(runs, ", "); got != want {
		h.t.Fatalf("at %v read %q, want %q", h.now, got, want)
	}
}

func firstOf(e *Event) reading.Second {
	if e.Gap != "" {
		return e.GapFrom
	}
	return e.Answer.End
}
