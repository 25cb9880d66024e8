package httpapi

import (
	"context"
	"slices"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/gateway"
	"github.com/gridline/gridline/internal/history"
	"github.com/gridline/gridline/internal/history/networkfiles"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/roads"
)

// Whatever reads the past judges it by the map that its bins were matched to, and not by today's.

// mapsOfBins is History.MapsOfBins, and is called in a turn at the store.
func (h *historyHandlers) mapsOfBins(ctx context.Context, kept *history.History, q *gateway.Query, from, to reading.Second) ([]history.MapSpan, error) {
	_, c, err := h.Open()
	if err != nil {
		return nil, err
	}
	return kept.MapsOfBins(ctx, &q.Query, from, to, reading.Second(c.HistoryBinS))
}

// versionsOfBins returns each version of mapsOfBins once, the latest first.
func (h *historyHandlers) versionsOfBins(ctx context.Context, kept *history.History, q *gateway.Query, from, to reading.Second) (versions []string, _ error) {
	spans, err := h.mapsOfBins(ctx, kept, q, from, to)
	for _, span := range slices.Backward(spans) {
		if !slices.Contains(versions, span.Version) {
			versions = append(versions, span.Version)
		}
	}
	return versions, err
}

// eachMap divides a checked request by the maps with which its steps begin, and visits the parts in order.
// A period without bins, or whose map is lost, is visited with the fallback. A long period may have more maps than the gateway has
// memory for, so the visitor may keep only one of the earlier ones.
func (h *historyHandlers) eachMap(ctx context.Context, q *gateway.Query, whole api.HistoryRequest, fallback *gateway.Map, visit func(api.HistoryRequest, *gateway.Map) error) error {
	spans, err := readStore(ctx, h, func(ctx context.Context, kept *history.History) ([]history.MapSpan, error) {
		return h.mapsOfBins(ctx, kept, q, reading.SecondOf(whole.FromMS), reading.SecondOf(whole.ToMS))
	})
	if err != nil {
		return err
	} else if len(spans) == 0 {
		return visit(whole, fallback)
	}
	part, reserved := whole, 0
	for i, span := range spans {
		part.ToMS = whole.ToMS
		if stepMS := 1000 * whole.StepS; i+1 < len(spans) && stepMS > 0 {
			part.ToMS = min(whole.FromMS+(spans[i+1].From.Millis()-whole.FromMS+stepMS-1)/stepMS*stepMS, whole.ToMS)
		}
		if part.FromMS == part.ToMS {
			continue
		}
		m, bytes := fallback, 0
		if span.Version != fallback.Version() {
			m, bytes, err = h.loadMap(ctx, span.Version, nil)
		}
		if networkfiles.IsLost(err) {
			m, err = fallback, nil
		}
		if err == nil && 2*bytes > reserved {
			err, reserved = reserve(ctx, 2*bytes-reserved), 2*bytes
		}
		if err == nil {
			err = visit(part, m)
		}
		if err != nil {
			return err
		}
		part.FromMS = part.ToMS
	}
	return nil
}

// pastLimits finds which of some segments had another limit in the versions that their bins have. It is used in one turn at the store.
type pastLimits struct {
	*historyHandlers
	places  []gateway.Place
	others  map[string][]gateway.Place // by version: each place with its limit of that time, or zero if its own map has that. Nil if all are zero.
	numbers map[string][]int32         // by version
}

// numbersIn is that of historyHandlers, and also notes the version's limits.
func (l *pastLimits) numbersIn(ctx context.Context, version string) ([]int32, error) {
	if numbers := l.numbers[version]; numbers != nil {
		return numbers, nil
	}
	numbers, m, err := l.findIn(ctx, version, l.places)
	var others []gateway.Place
	for i := 0; m != nil && err == nil && i < len(l.places); i++ {
		p, s := l.places[i], roads.Segment(numbers[i])
		if s < 0 || m.Limit(s, p.Query.Classes) == p.Map.Limit(p.Segment, p.Query.Classes) {
			continue
		}
		if others == nil {
			others = make([]gateway.Place, len(l.places))
		}
		p.PastLimit = new(m.Limit(s, p.Query.Classes))
		others[i] = p
	}
	l.others[version], l.numbers[version] = others, numbers
	return numbers, err
}

// numbersOfSome is numbersIn for the places at some indexes.
func (l *pastLimits) numbersOfSome(ctx context.Context, version string, at []int) (some []int32, _ error) {
	all, err := l.numbersIn(ctx, version)
	for i := 0; err == nil && i < len(at); i++ {
		some = append(some, all[at[i]])
	}
	return some, err
}

// versionsOfSteps returns the versions of each step, the latest first, and notes their limits. It takes the steps' only versions, where
// they have one, and the answers of all steps of each place in turn.
func (l *pastLimits) versionsOfSteps(ctx context.Context, kept *history.History, period *history.Period, only []string, events historyEvents) (ofStep [][]string, err error) {
	ofStep = make([][]string, len(only))
	ofSpan := map[reading.Second][]string{} // Steps that are hours of the day all have one span.
	for step, version := range only {
		start, end := period.Span(step)
		hasReadings := false
		for i := step; version == "" && i < len(events) && !hasReadings; i += len(only) {
			hasReadings = events[i].Answer.Count > 0
		}
		if hasReadings && ofSpan[start] == nil {
			ofSpan[start], err = l.versionsOfBins(ctx, kept, l.places[0].Query, start, end)
		}
		if version != "" {
			ofStep[step] = only[step : step+1]
		} else if hasReadings {
			ofStep[step] = ofSpan[start]
		}
		for _, version := range ofStep[step] {
			if _, noted := l.others[version]; !noted && err == nil {
				_, err = l.numbersIn(ctx, version)
			}
		}
		if err != nil {
			return nil, err
		}
	}
	return ofStep, nil
}

// differ reports whether a place has more than one limit in some versions.
func (l *pastLimits) differ(place int, versions []string) bool {
	limitIn := func(version string) float64 {
		if others := l.others[version]; others != nil && others[place].Map != nil {
			return others[place].LimitMPS()
		}
		return l.places[place].LimitMPS()
	}
	return len(versions) > 1 && slices.ContainsFunc(versions[1:], func(version string) bool { return limitIn(version) != limitIn(versions[0]) })
}
