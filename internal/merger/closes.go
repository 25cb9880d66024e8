package merger

import (
	"maps"
	"slices"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

// The coordinators may have to close an epoch from disks alone, which could be old copies. A second of which a merger has had the frame
// was sealed, so a log that ends before it is not whole. This file is the merger's part in that.

// keptRuns is how many runs of seconds are remembered of each group. Each outage begins a new one.
const keptRuns = 8

// seenSeals is the seconds of which a merger has had a group's final frame.
type seenSeals struct {
	runs    map[city.StationID][]view.Span // in order, with gaps between them
	closing map[city.StationID]bool        // the groups with an epoch that the coordinators are closing
}

func newSeenSeals() seenSeals {
	return seenSeals{map[city.StationID][]view.Span{}, map[city.StationID]bool{}}
}

func (s seenSeals) add(group city.StationID, second reading.Second) {
	runs := s.runs[group]
	i := len(runs)
	for i > 0 && runs[i-1].From > second {
		i--
	}
	if i > 0 && second <= runs[i-1].Through+1 {
		runs[i-1].Through = max(runs[i-1].Through, second)
		return
	}
	runs = slices.Insert(runs, i, view.Span{From: second, Through: second})
	s.runs[group] = runs[max(0, len(runs)-keptRuns):]
}

// newestBefore returns 0 if no second before end was seen. With an end of 0 there is no bound.
func (s seenSeals) newestBefore(group city.StationID, end reading.Second) reading.Second {
	for _, run := range slices.Backward(s.runs[group]) {
		if end == 0 {
			return run.Through
		} else if run.From < end {
			return min(run.Through, end-1)
		}
	}
	return 0
}

// applyEpochs counts the seconds that have been closed without frames, and notes which epochs are being closed.
func (m *Merger) applyEpochs(now node.Now, groups map[city.StationID]view.Group) {
	for _, id := range slices.Sorted(maps.Keys(groups)) {
		delete(m.seals.closing, id)
		for range groups[id].Closing {
			m.seals.closing[id] = true
		}
		for _, e := range m.engines {
			e.pending.OfferClosed(now, id)
		}
	}
}

// reportSeals tells the coordinators how far each epoch that they are closing is known to have got.
func (m *Merger) reportSeals() (seen []wire.SeenSeal) {
	for _, id := range slices.Sorted(maps.Keys(m.seals.closing)) {
		if !slices.ContainsFunc(m.engines, func(e *engine) bool { return e.territory.IsHome(id) }) {
			continue
		}
		for e := range m.view.Groups[id].Closing {
			seen = append(seen, wire.SeenSeal{Group: id, Epoch: e.Number, Second: m.seals.newestBefore(id, e.End)})
		}
	}
	return seen
}

// offerUntaken counts the lent slots that the frames of a reply lack. Under Raft a further frame may have those.
func (m *Merger) offerUntaken(now node.Now, a *arrival, reply *wire.FetchReply) {
	group, cells := m.fetcher.Asked(a.from, reply)
	for _, f := range a.frames {
		if f.Group == group && len(cells) > 0 && m.view.City.Paired() && !m.view.Groups[group].Disputed(f.Second) {
			for _, e := range m.engines {
				e.pending.OfferUntaken(now, f, cells)
			}
		}
	}
}
