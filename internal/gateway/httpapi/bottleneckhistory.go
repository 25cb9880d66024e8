package httpapi

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"unsafe"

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
	// slowBytes is what a segment takes for each step in which it may be slow, in lists that grow.
	slowBytes = 2 * int(unsafe.Sizeof(travel.Slow{}))
)

// past ranks the bottlenecks of a period, each on the map of its time.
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
	var ranking travel.Ranking
	var stored, selected int
	err = h.history.eachMap(ctx, &queries[0], r.HistoryRequest, cmp.Or(n.NextMap, n.Map), func(part api.HistoryRequest, m *gateway.Map) error {
		search := newSlowSearch(h.history, &queries[0], m, choice)
		if bins := int64(len(search.places)) * ((r.ToMS - r.FromMS) / 1000 / int64(c.HistoryBinS)); bins > mostScreened {
			return invalid("query.from_ms", "the %d segments have %d bins in that period, and the most is %d; give a shorter period, a bbox or a selector", len(search.places), bins, mostScreened)
		}
		ranking.Roads = queries[0].RoadsOf(m)
		err := search.rank(ctx, &ranking, part, c.HistoryBinS, periodOf)
		stored, selected = stored+search.stored, selected+search.selected
		return err
	})
	if err == nil {
		err = reserveLines(ctx, ranking.Vertices(in.Limit))
	}
	if err != nil {
		return list, err
	}
	list = api.Bottlenecks{StartMS: r.FromMS, EndMS: r.ToMS, Covered: shareOf(stored, selected)}
	list.Bottlenecks, list.Total = ranking.Worst(in.Limit)
	list.Unjudged = ranking.Unjudged
	return list, nil
}

const quarterMS = 1000 * travel.QuarterHourS

// wholeQuarters returns a request for the quarter hours that lie within another's period. There may be none.
func wholeQuarters(r api.HistoryRequest) api.HistoryRequest {
	r.FromMS, r.ToMS, r.StepS = (r.FromMS+quarterMS-1)/quarterMS*quarterMS, r.ToMS/quarterMS*quarterMS, travel.QuarterHourS
	return r
}

// slowSteps are the slow segments in each step and each whole quarter hour of a period, and how many of the selected bins are stored.
type slowSteps struct {
	byStep, byQuarter [][]travel.Slow
	stored, selected  int
	bytes             int // at most
}

// A slowSearch finds the slow segments of one map.
type slowSearch struct {
	*historyHandlers
	query  *gateway.Query
	places []gateway.Place
	below  []answer.Mean

	stored, selected int // bins, so far
	reserved         int // bytes, for the largest part so far

	mu      sync.Mutex
	numbers map[string][]int32 // of the places, by the version of the map, which may take seconds to read
}

func newSlowSearch(h *historyHandlers, q *gateway.Query, m *gateway.Map, choice gateway.Choice) *slowSearch {
	s := &slowSearch{historyHandlers: h, query: q, numbers: map[string][]int32{}}
	for _, segment := range choice.Among(q, m) {
		s.places, s.below = append(s.places, gateway.Place{Query: q, Map: m, Segment: segment}), append(s.below, answer.Mean(1000*q.RoadsOf(m).SlowMPS(segment)+1))
	}
	return s
}

// rank adds the steps of a request to a ranking.
func (s *slowSearch) rank(ctx context.Context, ranking *travel.Ranking, r api.HistoryRequest, binS int, periodOf func(*api.HistoryRequest) (*history.Period, error)) error {
	inQuarter := int(travel.QuarterHourS / r.StepS)
	for part := range partsOf(r, inQuarter*min(max(screenedAtOnce/max(len(s.places), 1)/(travel.QuarterHourS/binS), 1), history.MaxSteps/inQuarter)) {
		if err := s.rankPart(ctx, ranking, part, periodOf); err != nil {
			return err
		}
	}
	return nil
}

// rankPart adds the steps that can be screened at once. If too many of them are slow for the memory, it takes each half by itself.
func (s *slowSearch) rankPart(ctx context.Context, ranking *travel.Ranking, part api.HistoryRequest, periodOf func(*api.HistoryRequest) (*history.Period, error)) error {
	period, err := periodOf(&part)
	var quarters *history.Period
	whole, inQuarter := wholeQuarters(part), int(travel.QuarterHourS/part.StepS)
	if err == nil && whole.FromMS < whole.ToMS {
		quarters, err = periodOf(&whole)
	}
	if err != nil {
		return err
	}
	found, err := readStore(ctx, s.historyHandlers, func(ctx context.Context, kept *history.History) (slowSteps, error) {
		return s.read(ctx, kept, period, quarters)
	})
	if errors.Is(err, history.ErrTooLarge) {
		first, second := part, part
		first.ToMS = max((part.FromMS+part.ToMS)/2/quarterMS, part.FromMS/quarterMS+1) * quarterMS
		second.FromMS = first.ToMS
		if second.FromMS >= part.ToMS {
			return invalid("query.bbox", "so many segments are slow that %v; give a bbox or a selector", history.ErrTooLarge)
		} else if err := s.rankPart(ctx, ranking, first, periodOf); err != nil {
			return err
		}
		return s.rankPart(ctx, ranking, second, periodOf)
	}
	if err == nil && found.bytes > s.reserved { // They outlast the turn at the store.
		err, s.reserved = reserve(ctx, found.bytes-s.reserved), found.bytes
	}
	if err != nil {
		return err
	}
	s.stored, s.selected = s.stored+found.stored, s.selected+found.selected
	for step := 0; step < len(found.byStep); {
		start, end := period.Span(step)
		if whole.FromMS <= start.Millis() && start.Millis() < whole.ToMS {
			ranking.AddQuarter(found.byQuarter[(start.Millis()-whole.FromMS)/quarterMS], found.byStep[step:step+inQuarter], start.Millis())
			step += inQuarter
		} else {
			ranking.Add(found.byStep[step], start.Millis(), end.Millis())
			step++
		}
	}
	return nil
}

func (s *slowSearch) numbersOf(ctx context.Context, version string) (_ []int32, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.numbers[version] == nil {
		s.numbers[version], err = s.numbersIn(ctx, version, s.places)
	}
	return s.numbers[version], err
}

// read takes nil for quarters if the period has no whole quarter hour.
func (s *slowSearch) read(ctx context.Context, kept *history.History, period, quarters *history.Period) (found slowSteps, _ error) {
	screening, err := kept.ScreenSlow(ctx, &s.query.Query, s.below, travel.LeastCount, func(version string) ([]int32, error) { return s.numbersOf(ctx, version) }, period)
	if err != nil {
		return found, err
	}
	var suspectQuarters [][]int32
	if quarters != nil {
		suspectQuarters = screening.StepsOf(quarters)
	}
	bytes := 0
	for _, steps := range slices.Concat(screening.Steps, suspectQuarters) {
		bytes += slowBytes * len(steps)
	}
	if kept.MaxBytes > 0 && bytes > kept.MaxBytes/2 { // The rest is for reading them.
		return found, history.ErrTooLarge
	}
	byStep, unknown, err := s.confirm(ctx, kept, period, screening.Steps)
	found = slowSteps{byStep: byStep, stored: screening.Stored - unknown, selected: screening.Selected, bytes: bytes}
	if err == nil && quarters != nil {
		found.byQuarter, _, err = s.confirm(ctx, kept, quarters, suspectQuarters)
	}
	return found, err
}

// confirm reads each place's suspect steps. It returns the slow segments of each step in order, and how many answers lack data.
func (s *slowSearch) confirm(ctx context.Context, kept *history.History, period *history.Period, suspectSteps [][]int32) (byStep [][]travel.Slow, unknown int, _ error) {
	q := s.query
	var suspects []int
	var asks []history.SegmentAsk
	for i, steps := range suspectSteps {
		if len(steps) > 0 {
			suspects, asks = append(suspects, i), append(asks, history.SegmentAsk{Steps: steps})
		}
	}
	byStep = make([][]travel.Slow, period.Steps())
	theirNumbers := func(version string) (numbers []int32, _ error) {
		all, err := s.numbersOf(ctx, version)
		for i := 0; err == nil && i < len(suspects); i++ {
			numbers = append(numbers, all[suspects[i]])
		}
		return numbers, err
	}
	var mu sync.Mutex
	_, err := kept.AnswerSegments(ctx, &q.Query, asks, theirNumbers, period, func(a *history.Answer) {
		p, e := s.places[suspects[a.Query]], historyEvent(q, period, a)
		e.Row = gateway.Row{Map: p.Map, Segment: p.Segment, CloseCalls: a.CloseCalls}
		t := e.Traffic()
		mu.Lock()
		defer mu.Unlock()
		if t.IsSlow(q.RoadsOf(p.Map).SlowMPS(p.Segment)) {
			byStep[a.Step] = append(byStep[a.Step], travel.Slow{Segment: p.Segment, Traffic: t})
		} else if t.State == travel.Unknown { // Some of the segment's bins are stored, but a bin lacks its late readings, or the step lacks other bins.
			unknown++
		}
	})
	for _, slow := range byStep {
		travel.SortSlow(slow)
	}
	return byStep, unknown, err
}
