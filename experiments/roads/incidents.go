package main

import (
	"fmt"
	"slices"

	"github.com/gridline/gridline/internal/roads"
	"github.com/gridline/gridline/internal/roads/travel"
)

// An alert is the beginning of a bottleneck.
type alert struct {
	second   int32
	segments []roads.Segment
}

// queuesAt returns those of the window that ends at a second.
func (n *network) queuesAt(readings record, end int32) []travel.Queue {
	var slow []travel.Slow
	for s := range roads.Segment(n.Segments()) {
		if t := readings.traffic(s, end-liveS, end); t.IsSlow(n.SlowMPS(s)) {
			slow = append(slow, travel.Slow{Segment: s, Traffic: t})
		}
	}
	return n.Queues(slow)
}

func (n *network) alerts(readings record) (alerts []alert) {
	var open []*travel.Event
	for end := int32(liveS); end <= duration; end += stepS {
		begun := n.Follow(open, n.queuesAt(readings, end), 1000*int64(end))
		open = append(slices.DeleteFunc(open, func(e *travel.Event) bool {
			return e.Joined || e.HasEnded(1000*int64(end)) && n.IsSeenToMove(e, func(s roads.Segment) travel.Traffic { return readings.traffic(s, end-liveS, end) })
		}), begun...)
		for _, e := range begun {
			a := alert{second: end}
			for _, s := range e.Queues[0].Segments {
				a.segments = append(a.segments, s.Segment)
			}
			alerts = append(alerts, a)
		}
	}
	return alerts
}

// isQueue reports whether all vehicles together, in the five minutes before an alert or around it, lost a minute each on its segments,
// or on a motorway drove at under 70% of the limit.
func (n *network) isQueue(truth record, a alert) bool {
	for _, end := range []int32{a.second, a.second + liveS/2} {
		lost := 0.0
		for _, s := range a.segments {
			t, free := truth.traffic(s, end-liveS, end), n.FreeFlowMPS(s)
			if t.State != travel.Measured {
				continue
			}
			lost += n.LengthM(s)/t.MeanMPS - n.LengthM(s)/free
			if lost >= 60 || n.Kind(s) == 0 && free >= 22 && t.MeanMPS < 0.7*free {
				return true
			}
		}
	}
	return false
}

// An incident is a blockage, and the segments up to a kilometre before it and the one after.
type incident struct {
	blockage
	segments []roads.Segment
	queues   bool // all vehicles together were slow there, for some five minutes
}

func (s *scene) incidents(n *network, truth record) (all []incident) {
	for _, b := range s.blockages {
		in := incident{blockage: b, segments: []roads.Segment{s.segmentOf(n, b)}}
		for i, p := range s.passes[1:] {
			if n.numbers[p.segment] == in.segments[0] && s.passes[i].leave == p.enter {
				in.segments = append(in.segments, n.numbers[s.passes[i].segment])
			}
		}
		slices.Sort(in.segments)
		in.segments = slices.Compact(in.segments)
		for end := b.From; end <= b.To; end += 60 {
			in.queues = in.queues || slices.ContainsFunc(in.segments, func(x roads.Segment) bool {
				t := truth.traffic(x, end-liveS, end)
				return t.State == travel.Measured && t.MeanMPS < 0.6*n.FreeFlowMPS(x) && n.FreeFlowMPS(x) >= n.FreeFlowMPS(s.segmentOf(n, b))
			})
		}
		all = append(all, in)
	}
	return all
}

func (in *incident) explains(a alert) bool {
	return in.From <= a.second && a.second <= in.To+2*liveS && slices.ContainsFunc(a.segments, func(s roads.Segment) bool { return slices.Contains(in.segments, s) })
}

// firstSlow returns when the first reading under 40% of the limit was taken at an incident, or 0.
func (in *incident) firstSlow(n *network, readings record) (first int32) {
	for _, s := range in.segments {
		for _, r := range readings[s] {
			if r.second >= in.From && r.second < in.To && r.speed.MPS() < 0.4*n.FreeFlowMPS(s) && (first == 0 || r.second < first) {
				first = r.second
			}
		}
	}
	return first
}

// A score counts the alerts of some runs.
type score struct {
	hours                                      float64
	waits                                      []float64 // from the first slow reading to the alert
	queues, missed, repeated, elsewhere, wrong int
}

func (sc *score) add(n *network, seconds int, incidents []incident, truth, readings record, alerts []alert) {
	sc.hours += float64(seconds) / 3600
	for _, in := range incidents {
		own := slices.DeleteFunc(slices.Clone(alerts), func(a alert) bool { return !in.explains(a) })
		alerts, sc.repeated = slices.DeleteFunc(alerts, in.explains), sc.repeated+max(len(own)-1, 0)
		if in.queues && len(own) == 0 {
			sc.queues, sc.missed = sc.queues+1, sc.missed+1
		} else if in.queues {
			sc.queues, sc.waits = sc.queues+1, append(sc.waits, float64(own[0].second-in.firstSlow(n, readings)))
		}
	}
	for _, a := range alerts {
		if sc.elsewhere++; !n.isQueue(truth, a) {
			sc.wrong++
		}
	}
}

func (sc *score) String() string {
	inTime := len(slices.DeleteFunc(slices.Clone(sc.waits), func(s float64) bool { return s > 120 }))
	return fmt.Sprintf("%d queues: %d within 120 s, %d missed, median %.0f s, p90 %.0f s, %d repeated; an hour elsewhere %.2f, of which false %.2f",
		sc.queues, inTime, sc.missed, quantile(sc.waits, 0.5), quantile(sc.waits, 0.9), sc.repeated, float64(sc.elsewhere)/sc.hours, float64(sc.wrong)/sc.hours)
}

// studyAlerts tries ten samples of each thin fleet.
func (s *scene) studyAlerts(fleets []string) {
	n, all := s.network(), s.reports(feed{accuracyM, 1, "frozen"})
	truth := n.record(all, true)
	incidents := s.incidents(n, truth)
	for _, name := range fleets {
		var sc score
		f := fleetOf(name)
		for f.seed = 0; f.seed < uint64(min(f.oneIn, 10)); f.seed++ {
			readings := n.record(f.sample(all), false)
			sc.add(n, duration-liveS, incidents, truth, readings, n.alerts(readings))
		}
		fmt.Println(s.name, name, &sc)
	}
}
