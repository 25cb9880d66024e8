package httpapi

import (
	"context"
	"math"
	"net/http"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/gateway"
	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/table"
	"github.com/gridline/gridline/internal/platform/access"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/quantile/parallel"
	"github.com/gridline/gridline/internal/roads"
	"github.com/gridline/gridline/internal/roads/travel"
)

// bottleneckHandlers rank the bottlenecks of a network. They keep no events: how long one has lasted is found by looking back,
// so every gateway says the same, also just after it has started.
type bottleneckHandlers struct {
	backend *backend
	history *historyHandlers

	last recent[*gateway.Table, func() *slowTable] // so that requests which come together find one window's queues once
}

// slowTurns is a semaphore for the cores that look for slow segments. Half of the cores are left to live answers.
var slowTurns = make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/2))

// A slowTable is what one window has of queues. All requests share it.
type slowTable struct {
	lacking int
	queues  []travel.Queue
}

func (h *bottleneckHandlers) register(rs *routes) {
	register(rs, operation{
		route: "GET /v1/queries/{id}/bottlenecks", right: Read, compress: true, id: "bottlenecks", summary: "Rank the bottlenecks of a network",
		details: "They are those of the newest window. With from_ms and to_ms they are those of that period, in whole steps of about five minutes, added up by their heads. " +
			"A period may have 400 days, and 2^30 bins of segments: a month of 120,000 segments.",
		refusals: []int{http.StatusNotFound},
	}, h.list)
}

type bottleneckRequest struct {
	Named
	Selector string    `query:"selector" maxLength:"1000" doc:"Only of the segments whose labels match, such as road=~motorway|trunk."`
	BBox     []float64 `query:"bbox" minItems:"4" maxItems:"4" doc:"Only of the segments whose own box touches this one: west, south, east, north."`
	Search   string    `query:"search" maxLength:"200" doc:"Only of the segments whose name or id contains each of these words."`
	Limit    int       `query:"limit" minimum:"1" maximum:"1000" default:"20"`
	FromMS   int64     `query:"from_ms" minimum:"0" maximum:"7258118400000"`
	ToMS     int64     `query:"to_ms" minimum:"0" maximum:"7258118400000"`
	LocalHours
}

func (h *bottleneckHandlers) list(ctx context.Context, in *bottleneckRequest) (*reply[api.Bottlenecks], error) {
	choice, err := choiceOf("query.", in.BBox, in.Search)
	if err == nil {
		choice.Selector, err = selectorOf("query.selector", in.Selector, nil)
	}
	if err != nil {
		return nil, err
	}
	n, nowMS, err := h.backend.network(ctx, in.ID)
	list := api.Bottlenecks{Bottlenecks: []api.Bottleneck{}}
	switch ofHistory := in.FromMS != 0 || in.ToMS != 0; {
	case err != nil:
	case ofHistory && (in.FromMS == 0 || in.ToMS == 0), !ofHistory && in.LocalHours != LocalHours{}:
		err = invalid("query.from_ms", "history needs both from_ms and to_ms")
	case ofHistory:
		list, err = h.past(ctx, in, n, choice)
	case isCurrent(n, nowMS):
		list, err = h.newest(ctx, n, choice, in.Limit)
	}
	if err != nil {
		return nil, err
	}
	const perSegment = 500
	bytes := 0
	for _, b := range list.Bottlenecks {
		bytes += perSegment * len(b.Segments)
	}
	return &reply[api.Bottlenecks]{list}, reserve(ctx, bytes)
}

// shareOf returns part/whole to four decimals. It rounds down, so that the result is 1 only if nothing is missing.
func shareOf(part, whole int) float64 {
	if whole == 0 {
		return 1
	}
	return math.Floor(1e4*float64(part)/float64(whole)) / 1e4
}

func (h *bottleneckHandlers) newest(ctx context.Context, n *gateway.Network, choice gateway.Choice, limit int) (list api.Bottlenecks, _ error) {
	var segments []roads.Segment
	var found *slowTable
	access.PrincipalOf(ctx).RunExpensive(func() {
		segments = choice.Among(n.Query, n.Map)
		found = h.slowOf(n, segments)
	})
	sure := slices.DeleteFunc(slices.Clone(found.queues), func(q travel.Queue) bool { return !q.Sure })
	list = api.Bottlenecks{
		Bottlenecks: []api.Bottleneck{}, Total: len(sure), StartMS: n.Newest.Start().Millis(), EndMS: n.Newest.Answer.End.Millis(),
		Covered: shareOf(len(segments)-found.lacking, len(segments)),
	}
	sure = sure[:min(len(sure), limit)]
	on, vertices := n.Query.RoadsOf(n.Map), 0
	for i := range sure {
		vertices += on.VerticesOf(&sure[i])
	}
	if err := reserveLines(ctx, vertices); err != nil {
		return list, err
	}
	for i := range sure {
		list.Bottlenecks = append(list.Bottlenecks, on.Describe(&sure[i]))
	}
	return list, h.date(ctx, n, sure, list.Bottlenecks)
}

func reserveLines(ctx context.Context, vertices int) error {
	return meterFor(ctx, "query.limit", "the bottlenecks' lines").take(shownVertexBytes * vertices)
}

// slowOf finds the queues among some segments in the newest window. A request waits only for others that want the same.
func (h *bottleneckHandlers) slowOf(n *gateway.Network, segments []roads.Segment) *slowTable {
	find := sync.OnceValue(func() *slowTable { return findSlow(n, segments) })
	if len(segments) == n.Map.Segments() {
		h.last.put(n.Newest.Table, find)
		if first, kept := h.last.get(n.Newest.Table); kept {
			return first()
		}
	}
	return find()
}

func findSlow(n *gateway.Network, segments []roads.Segment) *slowTable {
	parts := slices.Collect(slices.Chunk(segments, 8*table.PieceSegments))
	slow, lacking := make([][]travel.Slow, len(parts)), make([]int, len(parts))
	parallel.For(cap(slowTurns), len(parts), func(i int) {
		slowTurns <- struct{}{}
		defer func() { <-slowTurns }()
		slow[i], lacking[i] = new(gateway.TrafficReader).Slow(&n.Newest, parts[i])
	})
	found := &slowTable{queues: n.Query.RoadsOf(n.Map).Queues(slices.Concat(slow...))}
	for _, count := range lacking {
		found.lacking += count
	}
	return found
}

// date gives the newest bottlenecks their starts, by the windows that the gateway keeps, and then by history.
func (h *bottleneckHandlers) date(ctx context.Context, n *gateway.Network, queues []travel.Queue, dated []api.Bottleneck) error {
	const apartS = 30
	windows, err := inspect(h.backend, func(node.Now) []gateway.Event { return h.backend.Earlier(n, limits.GatewayRetentionSeconds, apartS) })
	on, endMS := n.Query.RoadsOf(n.Map), n.Newest.Answer.End.Millis()
	var segments []roads.Segment
	for i, q := range queues {
		dated[i].StartMS, dated[i].AtLeast = endMS, true
		for _, s := range q.Segments {
			segments = append(segments, s.Segment)
		}
	}
	slices.Sort(segments)
	var reader gateway.TrafficReader
	access.PrincipalOf(ctx).RunExpensive(func() {
		for _, w := range windows {
			traffic := map[roads.Segment]travel.Traffic{}
			for _, s := range segments {
				traffic[s] = reader.Read(&w, s)
			}
			for i := range queues {
				on.LookBack(&dated[i], &queues[i], w.Answer.End.Millis(), func(s roads.Segment) travel.Traffic { return traffic[s] })
			}
		}
	})
	h.dateByHistory(ctx, n, queues, dated)
	for i := range dated {
		dated[i].DurationS = (endMS - dated[i].StartMS) / 1000
	}
	return err
}

// dateByHistory looks further back for the bottlenecks that may have begun earlier. If history is missing or slow, they stay so.
func (h *bottleneckHandlers) dateByHistory(ctx context.Context, n *gateway.Network, queues []travel.Queue, dated []api.Bottleneck) {
	const longestWait, furthestS = time.Second, 6 * 3600
	ctx, cancel := context.WithTimeout(ctx, longestWait)
	defer cancel()
	var places []gateway.Place
	placeOf := map[roads.Segment]int{}
	for i, q := range queues {
		for _, s := range q.Segments {
			if dated[i].AtLeast {
				placeOf[s.Segment], places = len(places), append(places, gateway.Place{Query: n.Query, Map: n.Map, Segment: s.Segment})
			}
		}
	}
	c, err := h.backend.city()
	if len(places) == 0 || n.Query.NoHistory || err != nil {
		return
	}
	endMS, stepS := n.Newest.Answer.End.Millis(), bottleneckStepS(c)
	r, err := LocalHours{}.request(n.Query.ID, endMS-1000*min(furthestS, stepS*int64(answersAtOnce/len(places))), endMS, stepS)
	if err != nil {
		return
	}
	r.found = map[string][]gateway.Place{n.Query.ID: places}
	events, err := h.history.answers(ctx, r)
	if err != nil {
		return
	}
	on, steps := n.Query.RoadsOf(n.Map), len(events)/len(places)
	for i := range queues {
		for step := steps - 1; step >= 0 && dated[i].AtLeast; step-- {
			on.LookBack(&dated[i], &queues[i], r.FromMS+1000*stepS*int64(step), func(s roads.Segment) travel.Traffic { return events[placeOf[s]*steps+step].Traffic() })
		}
	}
}

// bottleneckStepS returns the step in which history is searched for bottlenecks: the
// shortest part of a quarter hour that has whole bins and at least five minutes.
func bottleneckStepS(c *city.City) int64 {
	for _, stepS := range []int{300, 450} {
		if stepS%c.HistoryBinS == 0 {
			return int64(stepS)
		}
	}
	return travel.QuarterHourS
}
