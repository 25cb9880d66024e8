package station

import (
	"testing"
	"time"

	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/station/admission"
	"github.com/gridline/gridline/internal/station/rounds"
	"github.com/gridline/gridline/internal/station/router"
)

func TestAStationPastALimitRefusesSealedSecondsFirstAndRecoversByItself(t *testing.T) {
	for name, use := range map[string]func(*node.Usage) *time.Duration{
		"CPU":    func(s *node.Usage) *time.Duration { return &s.CPU },
		"uplink": func(s *node.Usage) *time.Duration { return &s.Uplink },
	} {
		var spent node.Usage
		s := &Station{
			admission: admission.Controller{Usage: func(node.Now) node.Usage { return spent }},
			schedule:  rounds.New(node.Now{Wall: firstSecond.Millis()}, &view.View{City: &city.City{File: city.File{GraceMS: 500, CommitMS: 250}}}, 0),
		}
		now := node.Now{}
		// work runs at a fraction of the limit, in one burst each round, and returns when sealed seconds and the present one were first refused.
		work := func(fraction float64, span time.Duration) (past, present time.Duration) {
			const round = 250 * time.Millisecond
			for began := now.Mono; now.Mono < began+span; {
				busy := time.Duration(fraction * float64(round))
				*use(&spent) += busy
				now.Mono += min(busy, round)
				from := s.admitsFrom(now)
				if past == 0 && from > 0 {
					past = now.Mono
				}
				if present == 0 && from > s.schedule.Second(now)+reading.Second(limits.MaxReadingAheadMS/1000) {
					present = now.Mono
				}
				now.Mono += round - min(busy, round)
				s.admission.Level(now)
			}
			return past, present
		}
		if _, present := work(0.8, time.Minute); present != 0 {
			t.Errorf("%s: refused at the planner's upper threshold", name)
		}
		if past, present := work(map[string]float64{"CPU": 1, "uplink": 1.2}[name], time.Minute); past == 0 || present <= past {
			t.Errorf("%s: the past was refused at %v and the present at %v", name, past, present)
		}
		if waits := s.Backpressure(now) > 0; waits != (name == "CPU") {
			t.Errorf("%s: senders are left waiting: %v", name, waits)
		}
		work(0.1, 2*time.Second)
		if past, _ := work(0.5, time.Minute); past != 0 || s.Backpressure(now) > 0 {
			t.Errorf("%s: still refusing after the overload", name)
		}
	}
}

func TestOnlyASteepRiseCausesAnEarlyHeartbeat(t *testing.T) {
	half := node.Now{Mono: time.Second / 2}
	for _, c := range []struct {
		before, received, notAdmitted int
		now                           node.Now
		want                          bool
	}{
		{5000, 25_000, 0, half, true},
		{5000, 25_000, 0, node.Now{Mono: time.Second / 4}, false},
		{5000, 25_000, 20_000, half, false},
		{50, 2500, 0, half, false},
		{200_000, 125_000, 0, half, false},
	} {
		l := load{rates: wire.StationLoad{Received: c.before}}
		if l.risesSteeply(c.now, router.Counts{Received: c.received, NotAdmitted: c.notAdmitted}) != c.want {
			t.Errorf("%+v", c)
		}
	}
}
