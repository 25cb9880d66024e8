package main

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/roads/travel"
)

// A drivenRoute is whole segments that many vehicles drove in a row, and when each entered and left them.
type drivenRoute struct {
	segments []int32
	trips    [][2]float64
}

// drivenRoutes returns up to 20 of the most driven, of 800 m or a little more, that share at most half their segments with any before.
func (s *scene) drivenRoutes(n *network) (chosen []*drivenRoute) {
	all := map[string]*drivenRoute{}
	for i, first := range s.passes {
		var segments []int32
		metres := 0.0
		for k := i; metres < 800 && k < len(s.passes) && s.passes[k].vehicle == first.vehicle && (k == i || s.passes[k].enter == s.passes[k-1].leave); k++ {
			segments, metres = append(segments, s.passes[k].segment), metres+n.LengthM(n.numbers[s.passes[k].segment])
		}
		if key := fmt.Sprint(segments); metres >= 800 {
			all[key] = cmp.Or(all[key], &drivenRoute{segments: segments})
			all[key].trips = append(all[key].trips, [2]float64{float64(first.enter), float64(s.passes[i+len(segments)-1].leave)})
		}
	}
	byTrips := func(a, b *drivenRoute) int {
		return cmp.Or(len(b.trips)-len(a.trips), slices.Compare(a.segments, b.segments))
	}
	for _, r := range slices.SortedFunc(maps.Values(all), byTrips) {
		overlaps := func(c *drivenRoute) bool {
			return 2*len(slices.DeleteFunc(slices.Clone(r.segments), func(x int32) bool { return !slices.Contains(c.segments, x) })) > len(r.segments)
		}
		if len(r.trips) >= 100 && len(chosen) < 20 && !slices.ContainsFunc(chosen, overlaps) {
			chosen = append(chosen, r)
		}
	}
	return chosen
}

// meanTime is that of the trips of which some moment lies in a span: 0 is their start, and 0.5 their middle. It is NaN with fewer than three.
func (r *drivenRoute) meanTime(from, to int32, moment float64) float64 {
	var sum, n float64
	for _, t := range r.trips {
		if at := t[0] + moment*(t[1]-t[0]); float64(from) <= at && at < float64(to) {
			sum, n = sum+t[1]-t[0], n+1
		}
	}
	if n < 3 {
		return math.NaN()
	}
	return sum / n
}

func quantile(values []float64, q float64) float64 {
	if len(values) == 0 {
		return math.NaN()
	}
	return slices.Sorted(slices.Values(values))[int(q*float64(len(values)-1)+0.5)]
}

// An estimator gives a route's travel time in the window from one second to before another.
type estimator func(r *drivenRoute, from, to int32) api.TravelTime

func (n *network) estimator(readings record) estimator {
	return func(r *drivenRoute, from, to int32) api.TravelTime {
		var route travel.Route
		for _, s := range r.segments {
			route = append(route, n.WholeLeg(n.numbers[s]))
		}
		return route.Time(func(leg int) travel.Traffic { return readings.traffic(route[leg].Segment, from, to) })
	}
}

// judgeTravel compares estimates with the mean time of the vehicles that drove the whole route, in windows of so many seconds that do not overlap.
func judgeTravel(routes []*drivenRoute, estimate estimator, window int32) string {
	var signed, errors []float64
	cases, reasons := 0, map[string]int{}
	for _, r := range routes {
		for from := int32(0); from < duration; from += window {
			if truth := r.meanTime(from, from+window, 0.5); !math.IsNaN(truth) {
				cases++
				if t := estimate(r, from, from+window); t.EstimateS == nil {
					reasons[t.Reason]++
				} else {
					off := 100 * (*t.EstimateS/truth - 1)
					signed, errors = append(signed, off), append(errors, math.Abs(off))
				}
			}
		}
	}
	return fmt.Sprintf("%d routes, %d cases, %.0f%% answered; error %.1f%% (p90 %.0f, p99 %.0f), bias %+.1f; %v", len(routes), cases,
		100*float64(len(errors))/float64(cases), quantile(errors, 0.5), quantile(errors, 0.9), quantile(errors, 0.99), quantile(signed, 0.5), reasons)
}

// timeFrom is how long a vehicle takes that sets out at some second, if it takes as long for each segment as the one that entered nearest in time.
func timeFrom(r *drivenRoute, second float64, passes map[int32][]pass) float64 {
	now := second
	for _, s := range r.segments {
		p := slices.MinFunc(passes[s], func(a, b pass) int {
			return cmp.Compare(math.Abs(float64(a.enter)-now), math.Abs(float64(b.enter)-now))
		})
		now += float64(p.leave - p.enter)
	}
	return now - second
}

// judgeBlocked compares the estimate in each minute of a blockage, and of the window after it, with the time of a vehicle that sets out then.
func (s *scene) judgeBlocked(n *network, routes []*drivenRoute, estimate estimator) string {
	passes := map[int32][]pass{}
	for _, p := range s.passes {
		passes[p.segment] = append(passes[p.segment], p)
	}
	var during, after struct{ None, Low, Near, High int }
	for _, b := range s.blockages {
		blocked := s.segmentOf(n, b)
		for _, r := range routes {
			if !slices.ContainsFunc(r.segments, func(x int32) bool { return n.numbers[x] == blocked }) {
				continue
			}
			for end := b.From + 60; end <= b.To+liveS; end += 60 {
				counts := &during
				if end >= b.To {
					counts = &after
				}
				switch t, truth := estimate(r, end-liveS, end), timeFrom(r, float64(end), passes); {
				case t.EstimateS == nil:
					counts.None++
				case *t.EstimateS < truth/1.5:
					counts.Low++
				case *t.EstimateS > truth*1.5:
					counts.High++
				default:
					counts.Near++
				}
			}
		}
	}
	return fmt.Sprintf("during %+v, after %+v", during, after)
}
