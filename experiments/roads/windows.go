package main

import (
	"math/rand/v2"
	"slices"

	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/roads"
	"github.com/gridline/gridline/internal/roads/travel"
)

// The answers of a network's query are made here without a cluster, so that a rule can be tried on four hours in a second.
const (
	stepS     = 10
	accuracyM = 8
	liveS     = 300 // a longer window stands for a step of history
)

// A fleet is the vehicles that report: one in so many, each at its own interval of least to most seconds.
type fleet struct {
	oneIn, least, most int32
	seed               uint64
}

// sample returns the reports that a fleet sends, out of one for each vehicle and second.
func (f fleet) sample(all []report) (sent []report) {
	var reports bool
	var interval, phase int32
	for i, r := range all {
		if i == 0 || r.truth.vehicle != all[i-1].truth.vehicle {
			own := rand.New(rand.NewPCG(f.seed, uint64(r.truth.vehicle)))
			reports, interval = own.Int32N(f.oneIn) == 0, f.least+own.Int32N(f.most-f.least+1)
			phase = own.Int32N(interval)
		}
		if reports && r.truth.second%interval == phase {
			sent = append(sent, r)
		}
	}
	return sent
}

// A network is a scene's map, and the product's number for each of truth.py's segments.
type network struct {
	travel.Roads
	matcher *roads.Network
	numbers []roads.Segment
}

func (s *scene) network() *network {
	m, matcher, err := roads.NewMap(s.streets.Features, roads.Options{AccuracyM: accuracyM})
	check(err)
	n, places := &network{travel.Roads{Map: m}, matcher, make([]roads.Segment, 2*len(s.streets.Features))}, map[string]int{}
	for i, f := range s.streets.Features {
		places[f.ID] = i
	}
	for segment := range roads.Segment(m.Segments()) {
		if id, backward := m.Street(segment); backward {
			n.numbers[2*places[id]+1] = segment
		} else {
			n.numbers[2*places[id]] = segment
		}
	}
	return n
}

type counted struct {
	second int32
	speed  reading.Speed
	cohort reading.Cohort
	close  bool
}

// A record is the readings of each segment, in order of time.
type record [][]counted

// record matches some reports, or else gives them to their true segments.
func (n *network) record(reports []report, truly bool) record {
	all := make(record, n.Segments())
	for _, r := range reports {
		m := n.matcher.Match(r.at, r.speed, r.heading)
		segment, matched := m.Segment()
		if truly {
			segment, matched = n.numbers[max(r.truth.segment, 0)], r.truth.segment >= 0
		}
		if matched {
			all[segment] = append(all[segment], counted{r.truth.second, r.speed, reading.CohortOf(uint64(r.truth.vehicle)), m.CloseCall() && !truly})
		}
	}
	for _, own := range all {
		slices.SortFunc(own, func(a, b counted) int { return int(a.second - b.second) })
	}
	return all
}

// traffic is that of the window from one second to before another.
func (all record) traffic(s roads.Segment, from, to int32) travel.Traffic {
	index := func(second int32) int {
		i, _ := slices.BinarySearchFunc(all[s], second, func(c counted, second int32) int { return int(c.second - second) })
		return i
	}
	readings := all[s][index(from):index(to)]
	if len(readings) == 0 {
		return travel.Traffic{State: travel.Empty}
	}
	a := answer.Answer{Count: uint64(len(readings))}
	var cohorts reading.Cohorts
	var steps []answer.StepSample
	closeCalls := 0
	for _, r := range readings {
		cohorts.Note(r.cohort, r.speed)
		if start := reading.Second(r.second / stepS * stepS); len(steps) == 0 || steps[len(steps)-1].Start != start {
			steps = append(steps, answer.StepSample{Start: start})
		}
		steps[len(steps)-1].Add(answer.Sample{Count: 1, Sum: 10 * uint64(r.speed)})
		if r.speed == 0 {
			a.Standing++
		}
		if r.close {
			closeCalls++
		}
	}
	newest, seconds := steps[len(steps)-1], int(to-from)
	a.Mean = answer.Mean(10 * cohorts.Total().Sum / a.Count)
	a.Flow = answer.Flow{
		Fleet: answer.FleetOf(&cohorts, a.Count, a.Mean, reading.ByTime), Newest: answer.Mean(newest.Sum / newest.Count),
		Before: int(steps[0].Start) - int(from), After: int(to) - int(newest.Start) - stepS,
	}
	if a.NeedsStop(seconds) {
		a.Flow.Stop = answer.FindStop(steps, stepS, a.Flow.Fleet.Excess)
	}
	t := travel.TrafficOf(&a, a.Evidence(seconds), reading.ByTime, seconds)
	if 3*closeCalls > 2*len(readings) {
		t.State = travel.Mixed
	}
	for _, step := range slices.Backward(steps) {
		if age := int(to) - int(step.Start) - stepS; age <= travel.RecentS && seconds <= liveS {
			t.Recent = append(t.Recent, travel.Moment{AgeS: age, MPS: answer.Mean(step.Sum / step.Count).MPS()})
		}
	}
	return t
}
