// Cohorts measures verdicts and sampling intervals on thin feeds, against all the vehicles of a scene that roads/truth.py has made.
//
//	go run ./cohorts FOLDER...
package main

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"unsafe"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/quantile/sketch"
)

const minutes = 4 * 60

// A row is as truth.py writes it.
type row struct {
	vehicle, second      int32
	x, y, speed, heading float32
	segment, speeder     int32
}

type report struct {
	vehicle uint64
	speed   reading.Speed
}

// A feed has a segment's reports by minute.
type feed [][minutes][]report

type scene struct {
	name   string
	rows   []row
	limits []float64 // by segment
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func load(dir string) *scene {
	b := must(os.ReadFile(dir + "/tracks.bin"))
	s := &scene{name: filepath.Base(dir), rows: unsafe.Slice((*row)(unsafe.Pointer(&b[0])), len(b)/int(unsafe.Sizeof(row{})))}
	var streets api.Streets
	must(0, json.Unmarshal(must(os.ReadFile(dir+"/city.streets.geojson")), &streets))
	for _, f := range streets.Features {
		s.limits = append(s.limits, f.Properties.LimitMPS, f.Properties.LimitMPS)
	}
	return s
}

// sample has a share of the vehicles report, each at an interval from a range.
func (s *scene) sample(seed uint64, share float64, shortest, longest int32) feed {
	f, rng := make(feed, len(s.limits)), rand.New(rand.NewPCG(seed, 1))
	var id uint64
	var reports bool
	var interval, phase int32
	for i, r := range s.rows {
		if i == 0 || r.vehicle != s.rows[i-1].vehicle {
			id, reports, interval = rng.Uint64(), rng.Float64() < share, shortest+rng.Int32N(longest-shortest+1)
			phase = rng.Int32N(interval)
		}
		if reports && r.second%interval == phase && r.segment >= 0 && r.second < 60*minutes {
			speed, _ := reading.SpeedOf(float64(r.speed))
			if speed < 10 {
				speed = 0
			}
			f[r.segment][r.second/60] = append(f[r.segment][r.second/60], report{id, speed})
		}
	}
	return f
}

var (
	quantiles = []float64{0.15, 0.5, 0.85, 0.95}
	builder   = sketch.NewBuilder()
)

// answerOf answers a window as a merger with steps of a minute does.
func answerOf(steps [][]report, weight reading.Weight, threshold reading.Speed, withCohorts bool) (a answer.Answer) {
	var w sketch.Window
	var samples []answer.StepSample
	for i, reports := range steps {
		var cohorts reading.Cohorts
		speeds := make([]reading.Speed, len(reports))
		for j, r := range reports {
			if speeds[j] = r.speed; withCohorts {
				cohorts.Note(reading.CohortOf(r.vehicle), r.speed)
			}
		}
		builder.AddUnsorted(speeds)
		round := builder.Pane
		if weight == reading.ByDistance {
			round = builder.PaneByDistance
		}
		if p := round(0).With(reading.Unjudged{}, &cohorts); p.Count() > 0 {
			w.Add(p)
			samples = append(samples, answer.StepSample{Start: reading.Second(60 * i), Sample: p.Totals().Sample(weight)})
		}
	}
	spec := view.Spec{Quantiles: quantiles, Thresholds: []reading.Speed{threshold}}
	spec.Weight = weight
	if w.Answer(&spec, &a); a.Count > 0 {
		a.Flow.Before, a.Flow.After = int(samples[0].Start), 60*len(steps)-60-int(samples[len(samples)-1].Start)
		if a.NeedsStop(60 * len(steps)) {
			a.Flow.Stop = answer.FindStop(samples, 60, a.Flow.Fleet.Excess)
		}
	}
	return a
}

func main() {
	for _, dir := range os.Args[1:] {
		s := load(dir)
		all := s.sample(0, 1, 1, 1)
		fmt.Printf("\n%s\n", s.name)
		s.judgeVerdicts(all)
		s.judgeIntervals(all)
		s.judgeThinning(all)
	}
}
