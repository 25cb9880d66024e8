package main

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/streets"
)

const bin, bins = 900, duration / 900

// An outcome is what a matcher made of a report. Its segment is numbered as truth.py does, or is -1.
type outcome struct {
	segment int32
	close   bool
}

// A judge compares outcomes with the same reports on their true segments.
// Errors are over the quarter hours of segments of 50 m or more, in which at least five vehicles passed, and over all those of the side streets.
type judge struct {
	scene   *scene
	reports []report
	cases   []int // segment*bins + bin
	truth   [][]reading.Speed
	bySpeed []int32
	abreast map[int32]bool // the segments of side streets that run the way of the nearest carriageway
}

func isSide(s api.Street) bool { return strings.HasPrefix(s.Properties.Name, "Side ") }

func newJudge(s *scene, f feed) *judge {
	j := &judge{scene: s, reports: s.reports(f), abreast: map[int32]bool{}}
	passed := make([]int, 2*len(s.streets.Features)*bins)
	for _, p := range s.passes {
		passed[int(p.segment)*bins+int(p.enter+p.leave)/2/bin]++
	}
	for c, n := range passed {
		if f := s.streets.Features[c/bins/2]; isSide(f) || n >= 5 && streets.Line(f.Geometry.Coordinates).Length() >= 50 {
			j.cases = append(j.cases, c)
		}
	}
	for i, side := range s.streets.Features {
		line, least, turn := streets.Line(side.Geometry.Coordinates), math.Inf(1), 0.0
		middle, _ := line.At(line.Length() / 2)
		for _, f := range s.streets.Features {
			if other := streets.Line(f.Geometry.Coordinates); f.Properties.Kind == "motorway" && other.DistanceTo(middle) < least {
				least, turn = other.DistanceTo(middle), streets.Turn(streets.Bearing(line[0], line.End()), streets.Bearing(other[0], other.End()))
			}
		}
		j.abreast[int32(2*i)], j.abreast[int32(2*i+1)] = isSide(side) && turn < 90, isSide(side) && turn >= 90
	}
	for i := range j.reports {
		j.bySpeed = append(j.bySpeed, int32(i))
	}
	slices.SortFunc(j.bySpeed, func(a, b int32) int { return int(j.reports[a].speed) - int(j.reports[b].speed) })
	j.truth = j.speeds(func(i int32) int32 { return j.reports[i].truth.segment })
	return j
}

// speeds has those of each segment and bin, in order.
func (j *judge) speeds(segmentOf func(report int32) int32) [][]reading.Speed {
	all := make([][]reading.Speed, 2*len(j.scene.streets.Features)*bins)
	for _, i := range j.bySpeed {
		if segment := segmentOf(i); segment >= 0 {
			c := segment*bins + j.reports[i].truth.second/bin
			all[c] = append(all[c], j.reports[i].speed)
		}
	}
	return all
}

// figures gives p85 by distance and the mean by time, in km/h.
func figures(sorted []reading.Speed) (p85, mean float64) {
	total, sum := 0, 0
	for _, v := range sorted {
		total += int(v)
	}
	for _, v := range sorted {
		if 100*sum < 85*total {
			p85 = 0.036 * float64(v)
		}
		sum += int(v)
	}
	return p85, 0.036 * float64(total) / float64(max(len(sorted), 1))
}

type average struct{ sum, n float64 }

func (a *average) add(v float64) { a.sum, a.n = a.sum+v, a.n+1 }

func (a *average) percent(is bool) {
	if a.n++; is {
		a.sum += 100
	}
}

func (a average) String() string {
	if a.n == 0 {
		return "    -"
	}
	return fmt.Sprintf("%5.2f", a.sum/a.n)
}

// verdict has, in percent or km/h: the readings on the right segment, the errors, the close calls among all readings and among the wrong ones,
// and for each side street the error of p85, and how many of the readings of speeders who go the motorway's way stay there or go to the motorway without a close call.
func (j *judge) verdict(outcomes []outcome) string {
	features := j.scene.streets.Features
	var right, close, closeOfWrong, p85, mean average
	sides := map[string]*struct{ p85, kept, silent average }{}
	var names []string
	for _, f := range features {
		if name := f.Properties.Name; isSide(f) && sides[name] == nil {
			sides[name], names = new(struct{ p85, kept, silent average }), append(names, name)
		}
	}
	for i, o := range outcomes {
		truth := j.reports[i].truth
		if truth.segment < 0 {
			continue
		}
		right.percent(o.segment == truth.segment)
		close.percent(o.close)
		if o.segment != truth.segment && o.segment >= 0 {
			closeOfWrong.percent(o.close)
		}
		if side := sides[features[truth.segment/2].Properties.Name]; truth.speeder != 0 && j.abreast[truth.segment] {
			side.kept.percent(o.segment >= 0 && sides[features[o.segment/2].Properties.Name] == side)
			side.silent.percent(o.segment >= 0 && features[o.segment/2].Properties.Kind == "motorway" && !o.close)
		}
	}
	got := j.speeds(func(i int32) int32 { return outcomes[i].segment })
	for _, c := range j.cases {
		if len(got[c]) == 0 || len(j.truth[c]) == 0 {
			continue
		}
		gotP85, gotMean := figures(got[c])
		wantP85, wantMean := figures(j.truth[c])
		p85.add(math.Abs(gotP85 - wantP85))
		mean.add(math.Abs(gotMean - wantMean))
		if side := sides[features[c/bins/2].Properties.Name]; side != nil {
			side.p85.add(math.Abs(gotP85 - wantP85))
		}
	}
	text := fmt.Sprintf("right %v p85 %v mean %v cases %v close %v of wrong %v", right, p85, mean, p85.n, close, closeOfWrong)
	for _, name := range slices.Sorted(slices.Values(names)) {
		text += fmt.Sprintf(" | %s: p85 %v kept %v silent %v", name, sides[name].p85, sides[name].kept, sides[name].silent)
	}
	return text
}
