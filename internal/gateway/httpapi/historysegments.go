package httpapi

import (
	"context"
	"net/http"
	"slices"

	"github.com/gridline/gridline/internal/gateway"
	"github.com/gridline/gridline/internal/history"
	"github.com/gridline/gridline/internal/history/networkfiles"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/roads"
)

// A segment keeps its history across the versions of its network for as long as it keeps its id.

// versionsSearched is how many of the newest versions are looked at for a segment that is named, before those that the period's bins have.
// So a segment that has just gone gets incomplete answers for the time since, and not a refusal.
const versionsSearched = 4

// placesOf returns what a request for history is about, in the order of its reply.
func (h *historyHandlers) placesOf(ctx context.Context, r *historyRequest, queries []gateway.Query) (places []gateway.Place, _ error) {
	networks, err := h.backend.networks()
	if err != nil {
		return nil, err
	}
	has := make([]bool, len(r.Segments))
	for i := range queries {
		q := &queries[i]
		versions := networks[q.Network].Versions
		// A deleted query never had the later maps, which may even be of another owner's network with that name.
		if later := slices.IndexFunc(versions, func(v view.NetworkVersion) bool { return v.CreatedMS > r.deletedMS }); r.deletedMS != 0 && later > 0 {
			versions = versions[:later]
		}
		var segments []gateway.Place
		switch {
		case q.Network == "":
			segments = []gateway.Place{{}}
		case r.found != nil:
			segments = r.found[q.ID]
		case len(versions) == 0:
			err = refuse(http.StatusNotFound, r.fields.queries, "the cluster no longer has network %q; put its map again", q.Network)
		case len(r.Segments) > 0:
			segments, err = h.namedSegments(ctx, r, q, versions, has)
		default:
			var m *gateway.Map
			if m, err = h.mapOf(ctx, versions[len(versions)-1].Version); err == nil {
				for _, s := range r.choice.Among(q, m) {
					segments = append(segments, gateway.Place{Map: m, Segment: s})
				}
			}
		}
		if err != nil {
			return nil, err
		}
		for _, p := range segments {
			p.Query = q
			places = append(places, p)
		}
	}
	if i := slices.Index(has, false); i >= 0 {
		return nil, unknownSegment(r.fields.segments, r.Segments[i])
	}
	return places, nil
}

// namedSegments returns the request's named segments that a query's network has, has lately had, or had in the period, and marks them in has.
func (h *historyHandlers) namedSegments(ctx context.Context, r *historyRequest, q *gateway.Query, versions []view.NetworkVersion, has []bool) ([]gateway.Place, error) {
	places, lacking := make([]gateway.Place, len(r.Segments)), slices.Clone(r.Segments)
	var searched []string
	var lost error // of a map that may have the segments which are not found
	for _, v := range slices.Backward(versions[max(0, len(versions)-versionsSearched):]) {
		searched = append(searched, v.Version)
	}
	for n, recent := 0, len(searched); len(lacking) > 0; n++ {
		if n == recent {
			older, err := readStore(ctx, h, func(ctx context.Context, kept *history.History) ([]string, error) {
				return h.versionsOfBins(ctx, kept, q, reading.SecondOf(r.FromMS), reading.SecondOf(r.ToMS))
			})
			if err != nil {
				return nil, err
			}
			searched = append(searched, slices.DeleteFunc(older, func(version string) bool { return slices.Contains(searched, version) })...)
		}
		if n == len(searched) && lost != nil {
			return nil, lost
		} else if n == len(searched) {
			break
		}
		m, bytes, err := h.loadMap(ctx, searched[n], lacking)
		if err == nil {
			err = reserve(ctx, bytes)
		}
		if networkfiles.IsLost(err) {
			lost = err
		} else if err != nil {
			return nil, err
		}
		if m == nil {
			continue
		}
		choice := r.choice
		choice.IDs = r.Segments
		chosen := choice.Among(q, m)
		for i, id := range r.Segments {
			if s, found := m.Find(id); found && places[i].Query == nil {
				places[i], has[i] = gateway.Place{Query: q, Segment: s}, true
				if _, isChosen := slices.BinarySearch(chosen, s); isChosen {
					places[i].Map = m
				}
			}
		}
		choice.IDs = lacking
		lacking = choice.Lost(m.Map)
	}
	return slices.DeleteFunc(places, func(p gateway.Place) bool { return p.Map == nil }), nil
}

// readPlaces returns the answers of all steps of each place in turn.
func (h *historyHandlers) readPlaces(ctx context.Context, kept *history.History, places []gateway.Place, period *history.Period) (historyEvents, error) {
	events := make(historyEvents, len(places)*period.Steps())
	var whole []*view.Query
	var wholeAt []int
	for first, end := 0, 0; first < len(places); first = end {
		for end < len(places) && places[end].Query == places[first].Query {
			end++
		}
		if places[first].Map == nil {
			whole, wholeAt = append(whole, &places[first].Query.Query), append(wholeAt, first)
		} else if err := h.readSegments(ctx, kept, places[first:end], period, events[first*period.Steps():end*period.Steps()]); err != nil {
			return nil, err
		}
	}
	if len(whole) == 0 {
		return events, nil
	}
	return events, kept.Answer(ctx, whole, period, func(a *history.Answer) {
		events[wholeAt[a.Query]*period.Steps()+a.Step] = historyEvent(places[wholeAt[a.Query]].Query, period, a)
	})
}

// readSegments fills in the answers of some segments of one query. Each step is judged by the limit that the segment had then.
func (h *historyHandlers) readSegments(ctx context.Context, kept *history.History, places []gateway.Place, period *history.Period, events historyEvents) error {
	steps, past := period.Steps(), &pastLimits{historyHandlers: h, places: places, others: map[string][]gateway.Place{}, numbers: map[string][]int32{}}
	versions, err := answerSegments(ctx, kept, places, period, func(version string) ([]int32, error) { return past.numbersIn(ctx, version) },
		func(place, step int, e gateway.Event) { events[place*steps+step] = e })
	if err != nil {
		return err
	}
	ofStep, err := past.versionsOfSteps(ctx, kept, period, versions, events)
	if err != nil {
		return err
	}
	for version, others := range past.others {
		isLatest := func(versions []string) bool { return len(versions) > 0 && versions[0] == version }
		var some []gateway.Place
		var at []int
		for i, p := range others {
			if p.Map != nil {
				some, at = append(some, p), append(at, i)
			}
		}
		if len(some) == 0 || !slices.ContainsFunc(ofStep, isLatest) {
			continue
		}
		_, err := answerSegments(ctx, kept, some, period, func(version string) ([]int32, error) { return past.numbersOfSome(ctx, version, at) },
			func(place, step int, e gateway.Event) {
				if isLatest(ofStep[step]) {
					events[at[place]*steps+step] = e
				}
			})
		if err != nil {
			return err
		}
	}
	for i := range events {
		events[i].Step.Version, events[i].Step.LimitChanged = versions[i%steps], past.differ(i/steps, ofStep[i%steps])
	}
	return nil
}

// answerSegments judges some segments of one query by their own maps. It returns the version of each step, as History.AnswerSegments does.
func answerSegments(
	ctx context.Context, kept *history.History, places []gateway.Place, period *history.Period, numbers history.SegmentNumbers, emit func(place, step int, e gateway.Event),
) ([]string, error) {
	q, asks, limits := places[0].Query, make([]history.SegmentAsk, len(places)), make([][1]reading.Speed, len(places))
	for i, p := range places {
		asks[i].Thresholds = p.Thresholds(&limits[i])
	}
	return kept.AnswerSegments(ctx, &q.Query, asks, numbers, period, func(a *history.Answer) {
		e := historyEvent(q, period, a)
		e.Row = gateway.Row{Map: places[a.Query].Map, Segment: places[a.Query].Segment, PastLimit: places[a.Query].PastLimit, Left: gateway.NotInStream, CloseCalls: a.CloseCalls}
		emit(a.Query, a.Step, e)
	})
}

// numbersIn returns the number of each of some segments in a version, or -1. It is called in a turn at the store.
func (h *historyHandlers) numbersIn(ctx context.Context, version string, places []gateway.Place) ([]int32, error) {
	numbers, _, err := h.findIn(ctx, version, places)
	return numbers, err
}

// findIn is numbersIn, and also returns the version's map if some of the segments are of another and it could be read.
func (h *historyHandlers) findIn(ctx context.Context, version string, places []gateway.Place) (numbers []int32, m *roads.Map, err error) {
	for _, p := range places {
		if p.Map.Version() == version {
			numbers = append(numbers, int32(p.Segment))
			continue
		}
		if m == nil {
			if loaded, _ := inspect(h.backend, func(node.Now) *gateway.Map { return h.backend.Map(version) }); loaded != nil {
				m = loaded.Map
			} else if m, err = h.maps.Read(ctx, version); networkfiles.IsLost(err) { // It costs only its own bins.
				h.Log.Error("the store of history lacks a map, so the bins that were matched to it are incomplete", "error", err)
				return slices.Repeat([]int32{-1}, len(places)), nil, nil
			} else if err != nil {
				return nil, nil, err
			}
		}
		s, found := m.Find(p.SegmentID())
		if !found {
			s = -1
		}
		numbers = append(numbers, int32(s))
	}
	return numbers, m, nil
}
