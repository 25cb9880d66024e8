package httpapi

import (
	"cmp"
	"context"
	"sync"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/gateway"
	"github.com/gridline/gridline/internal/history"
	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/roads/travel"
)

const (
	// screenedAtOnce is how many bins of segments are screened in one turn at the store. Each takes a byte.
	screenedAtOnce = 16 << 20
	// mostScreened in one request take a minute or two.
	mostScreened = 1 << 30
)

// past ranks the bottlenecks of a period, on the network's newest map.
func (h *bottleneckHandlers) past(ctx context.Context, in *bottleneckRequest, n *gateway.Network, choice gateway.Choice) (list api.Bottlenecks, _ error) {
	c, err := h.backend.city()
	if err != nil {
		return list, err
	}
	stepS := bottleneckStepS(c)
	r, err := in.request(in.ID, in.FromMS, in.ToMS, stepS)
	if err != nil {
		return list, err
	}
	queries, periodOf, err := h.history.prepare(ctx, r)
	if err != nil {
		return list, err
	}
	q, m := &queries[0], cmp.Or(n.NextMap, n.Map)
	ranking, segments := travel.Ranking{Roads: q.RoadsOf(m)}, choice.Among(q, m)
	if bins := int64(len(segments)) * ((r.ToMS - r.FromMS) / 1000 / int64(c.HistoryBinS)); bins > mostScreened {
		return list, invalid("query.from_ms", "the %d segments have %d bins in that period, and the most is %d; give a shorter period, a bbox or a selector", len(segments), bins, mostScreened)
	}
	places, below := make([]gateway.Place, len(segments)), make([]answer.Mean, len(segments))
	for i, s := range segments {
		places[i], below[i] = gateway.Place{Query: q, Map: m, Segment: s}, answer.Mean(1000*ranking.Roads.SlowMPS(s)+1)
	}
	var stored, selected int
	search := slowSearch{historyHandlers: h.history, query: q, places: places, below: below, numbers: map[string][]int32{}}
	for part := range partsOf(r.HistoryRequest, min(max(screenedAtOnce/max(len(places), 1)/(int(stepS)/c.HistoryBinS), 1), history.MaxSteps)) {
		period, err := periodOf(&part)
		if err != nil {
			return list, err
		}
		found, err := readStore(ctx, h.history, func(ctx context.Context, kept *history.History) (slowSteps, error) {
			return search.read(ctx, kept, period)
		})
		if err != nil {
			return list, err
		}
		stored, selected = stored+found.stored, selected+found.selected
		for step, slow := range found.byStep {
			start, end := period.Span(step)
			travel.SortSlow(slow)
			ranking.Add(slow, start.Millis(), end.Millis())
		}
	}
	list = api.Bottlenecks{StartMS: r.FromMS, EndMS: r.ToMS, Covered: shareOf(stored, selected)}
	list.Bottlenecks, list.Total = ranking.Worst(in.Limit)
	return list, nil
}

// slowSteps are the slow segments in each step of a period, and how many of the selected bins are stored.
type slowSteps struct {
	byStep           [][]travel.Slow
	stored, selected int
}

// A slowSearch is what all parts of one period share.
type slowSearch struct {
	*historyHandlers
	query  *gateway.Query
	places []gateway.Place
	below  []answer.Mean

	mu      sync.Mutex
	numbers map[string][]int32 // of the places, by the version of the map, which may take seconds to read
}

func (s *slowSearch) numbersOf(ctx context.Context, version string) (_ []int32, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.numbers[version] == nil {
		s.numbers[version], err = s.numbersIn(ctx, version, s.places)
	}
	return s.numbers[version], err
}

func (s *slowSearch) read(ctx context.Context, kept *history.History, period *history.Period) (found slowSteps, _ error) {
	q := s.query
	screening, err := kept.ScreenSlow(ctx, &q.Query, s.below, travel.LeastCount, func(version string) ([]int32, error) { return s.numbersOf(ctx, version) }, period)
	if err != nil {
		return found, err
	}
	var suspects []int
	var asks []history.SegmentAsk
	for i, steps := range screening.Steps {
		if len(steps) > 0 {
			suspects, asks = append(suspects, i), append(asks, history.SegmentAsk{Steps: steps})
		}
	}
	found = slowSteps{make([][]travel.Slow, period.Steps()), screening.Stored, screening.Selected}
	theirNumbers := func(version string) (numbers []int32, _ error) {
		all, err := s.numbersOf(ctx, version)
		for i := 0; err == nil && i < len(suspects); i++ {
			numbers = append(numbers, all[suspects[i]])
		}
		return numbers, err
	}
	var mu sync.Mutex
	_, err = kept.AnswerSegments(ctx, &q.Query, asks, theirNumbers, period, func(a *history.Answer) {
		p, e := s.places[suspects[a.Query]], historyEvent(q, period, a)
		e.Row = gateway.Row{Map: p.Map, Segment: p.Segment, CloseCalls: a.CloseCalls}
		t := e.Traffic()
		mu.Lock()
		defer mu.Unlock()
		if t.IsSlow(q.RoadsOf(p.Map).SlowMPS(p.Segment)) {
			found.byStep[a.Step] = append(found.byStep[a.Step], travel.Slow{Segment: p.Segment, Traffic: t})
		} else if t.State == travel.Unknown { // Some of the segment's bins are stored, but a bin lacks its late readings, or the step lacks other bins.
			found.stored--
		}
	})
	return found, err
}
