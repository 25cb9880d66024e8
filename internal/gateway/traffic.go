package gateway

import (
	"slices"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/roads"
	"github.com/gridline/gridline/internal/roads/travel"
)

// RoadsOf returns a map as a query's vehicles may drive it.
func (q *Query) RoadsOf(m *Map) travel.Roads { return travel.Roads{Map: m.Map, Classes: q.Classes} }

// Traffic returns what the answer of a segment shows, for travel times and bottlenecks.
func (e *Event) Traffic() (t travel.Traffic) {
	a := &e.Answer
	switch {
	case e.Gap != "" || !a.Complete():
		return travel.Traffic{State: travel.Unknown}
	case a.Status == answer.Withheld:
		t.State = travel.Withheld
	default:
		t = travel.TrafficOf(a, e.Evidence(), e.Query.Weight, e.Seconds())
	}
	if t.State == travel.Measured && e.Mixed() {
		t.State = travel.Mixed
	}
	if !a.LacksNothing() || e.lacksUnjudged() || e.limitChanged() || t.State != travel.Measured {
		var described api.Answer
		e.DescribeLacks(&described)
		t.Doubt = described.Doubt
	}
	return t
}

// A TrafficReader reads the traffic of single segments from events that have a Table.
type TrafficReader struct {
	rows RowReader
	row  Event
}

// Read is quickest for segments that lie close together.
func (r *TrafficReader) Read(whole *Event, s roads.Segment) travel.Traffic {
	r.rows.Read(whole, s, &r.row)
	return r.row.Traffic()
}

// MinObserved returns the observed share below which an answer that shows nothing amiss counts as missing data.
// It is half of the part of the window in which the cluster existed.
func MinObserved(shareBeforeCluster float64) float64 { return (1 - shareBeforeCluster) / 2 }

// Slow returns which of the given segments, which must be in order, may be part of a queue, and how many lack data.
func (r *TrafficReader) Slow(whole *Event, segments []roads.Segment) (slow []travel.Slow, lacking int) {
	on := whole.Query.RoadsOf(whole.Table.Map)
	least := MinObserved(whole.Query.ShareBeforeCluster(whole.Start(), whole.Answer.End))
	for _, s := range segments {
		r.rows.Read(whole, s, &r.row)
		a := &r.row.Answer
		if r.row.Gap != "" || !a.Complete() || a.Observed < least || a.Count == 0 && a.SilentStations > 0 {
			lacking++
		}
		if a.Count >= travel.LeastCount && travel.MeanByTime(a, whole.Query.Weight) < on.SlowMPS(s) {
			if t := r.row.Traffic(); t.IsSlow(on.SlowMPS(s)) {
				slow = append(slow, travel.Slow{Segment: s, Traffic: t})
			}
		}
	}
	return slow, lacking
}

// ReadRoute returns the traffic of each leg of a route in a window, with what some earlier windows add to it.
func ReadRoute(route travel.Route, newest *Event, earlier []Event) []travel.Traffic {
	traffic, order := make([]travel.Traffic, len(route)), make([]int, len(route))
	for leg := range order {
		order[leg] = leg
	}
	slices.SortFunc(order, func(a, b int) int { return int(route[a].Segment - route[b].Segment) })
	var r TrafficReader
	for i, window := range slices.Concat([]Event{*newest}, earlier) {
		for _, leg := range order {
			t := &traffic[leg]
			if i > 0 && !route[leg].Roads.NeedsRecent(route[leg].Segment, t) {
				continue
			}
			then := r.Read(&window, route[leg].Segment)
			if i == 0 {
				*t = then
			}
			a := &r.row.Answer
			m := travel.Moment{AgeS: int(newest.Answer.End-a.End) + a.Flow.After, MPS: a.Flow.Newest.MPS()}
			if last := len(t.Recent) - 1; then.State == travel.Measured && m.AgeS <= travel.RecentS && (last < 0 || m.AgeS > t.Recent[last].AgeS) {
				t.Recent = append(t.Recent, m)
			}
		}
	}
	return traffic
}

// Earlier returns windows of a network's query before its newest, the latest first. They reach back the given seconds,
// and are at least apart seconds from each other. Gaps, and windows on another map, are left out.
func (g *Gateway) Earlier(n *Network, seconds, apart reading.Second) (windows []Event) {
	r := g.byID[n.Query.ID]
	if r == nil || n.Newest.Query == nil || r.Key != n.Newest.Query.Key {
		return nil
	}
	step, newest := (apart+r.step()-1)/r.step()*r.step(), n.Newest.Answer.End
	for end := newest - step; end >= max(r.oldest, newest-seconds); end -= step {
		var e Event
		if r.settled(end) {
			r.read(end, &e)
		}
		if e.Table != nil && e.Table.Map == n.Map {
			windows = append(windows, e)
		}
	}
	return windows
}
