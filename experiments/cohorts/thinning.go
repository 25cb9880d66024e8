package main

import (
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/track"
)

// judgeThinning has slow vehicles report every second and the others every 30 s, and compares each segment's hourly p85 with that of all vehicles.
// The slow ones never exceed a lorry's top speed, so the test is for the motorway's scenes.
func (s *scene) judgeThinning(all feed) {
	var meter track.Meter
	thinner := track.Thinner{Every: 30 * time.Second}
	sent, thinned, equal := make(feed, len(all)), make(feed, len(all)), s.sample(1, 1, 30, 30)
	rng := rand.New(rand.NewPCG(1, 2))
	top := map[int32]float32{}
	for _, r := range s.rows {
		top[r.vehicle] = max(top[r.vehicle], r.speed)
	}
	var phase int32
	for i, r := range s.rows {
		if i == 0 || r.vehicle != s.rows[i-1].vehicle {
			phase = rng.Int32N(30)
		}
		if top[r.vehicle] > 24.51 && r.second%30 != phase || r.segment < 0 || r.second >= 60*minutes {
			continue
		}
		speed, _ := reading.SpeedOf(float64(r.speed))
		one := []reading.Reading{{Vehicle: uint64(r.vehicle), Time: 1000 * int64(r.second)}}
		add := func(f feed) {
			f[r.segment][r.second/60] = append(f[r.segment][r.second/60], report{one[0].Vehicle, speed})
		}
		add(sent)
		if meter.Note(one); len(thinner.Keep(one, 0, 0)) > 0 {
			add(thinned)
		}
	}
	fmt.Printf("slow vehicles at 1 s and others at 30 s: %v\n", meter.Unequal())
	for i, f := range []feed{sent, thinned, equal} {
		var bias, absolute, n float64
		for segment := range all {
			for hour := 0; hour < minutes; hour += 60 {
				truth, a := answerOf(all[segment][hour:hour+60], reading.ByTime, 0, false), answerOf(equal[segment][hour:hour+60], reading.ByTime, 0, false)
				if got := answerOf(f[segment][hour:hour+60], reading.ByTime, 0, false); a.Count >= 30 && got.Count > 0 {
					off := 3.6 * (got.Values[2].Speed.MPS() - truth.Values[2].Speed.MPS())
					bias, absolute, n = bias+off, absolute+math.Abs(off), n+1
				}
			}
		}
		fmt.Printf("  %-12s p85 of %.0f hours is off by %+.1f km/h, or %.1f without the sign\n", []string{"as sent", "thinned", "all at 30 s"}[i], n, bias/n, absolute/n)
	}
}
