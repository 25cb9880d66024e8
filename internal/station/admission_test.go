package station

import (
	"testing"
	"time"

	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
)

func TestAStationPastALimitRefusesThePastFirstAndRecoversByItself(t *testing.T) {
	for name, use := range map[string]func(*node.Usage) *time.Duration{
		"CPU":    func(s *node.Usage) *time.Duration { return &s.CPU },
		"uplink": func(s *node.Usage) *time.Duration { return &s.Uplink },
	} {
		var spent node.Usage
		s := &Station{Config: Config{Usage: func(node.Now) node.Usage { return spent }}, rounds: rounds{grace: 500, zero: founded.Millis()}}
		now := node.Now{}
		// work runs at a part of the limit, in one burst each round, and returns when the past and the present were first refused.
		work := func(part float64, span time.Duration) (past, present time.Duration) {
			const round = 250 * time.Millisecond
			for began := now.Mono; now.Mono < began+span; {
				busy := time.Duration(part * float64(round))
				*use(&spent) += busy
				now.Mono += min(busy, round)
				from := s.admitsFrom(now)
				if past == 0 && from > 0 {
					past = now.Mono
				}
				if present == 0 && from > s.second(now)+reading.Second(maxAhead/1000) {
					present = now.Mono
				}
				now.Mono += round - min(busy, round)
				s.strain(now)
			}
			return past, present
		}
		if _, present := work(0.8, time.Minute); present != 0 {
			t.Errorf("%s: refused at the planner's high mark", name)
		}
		if past, present := work(map[string]float64{"CPU": 1, "uplink": 1.2}[name], time.Minute); past == 0 || present <= past {
			t.Errorf("%s: the past was refused at %v and the present at %v", name, past, present)
		}
		if rests := s.Backpressure(now) > 0; rests != (name == "CPU") {
			t.Errorf("%s: senders are left waiting: %v", name, rests)
		}
		work(0.1, 2*time.Second)
		if past, _ := work(0.5, time.Minute); past != 0 || s.Backpressure(now) > 0 {
			t.Errorf("%s: still refusing after the overload", name)
		}
	}
}

func TestOnlyASteepRiseIsReportedOutOfTurn(t *testing.T) {
	half := node.Now{Mono: time.Second / 2}
	for _, c := range []struct {
		before, heard, unheard int
		now                    node.Now
		want                   bool
	}{
		{5000, 25_000, 0, half, true},
		{5000, 25_000, 0, node.Now{Mono: time.Second / 4}, false},
		{5000, 25_000, 20_000, half, false},
		{50, 2500, 0, half, false},
		{200_000, 125_000, 0, half, false},
	} {
		l := load{heard: c.heard, unheard: c.unheard}
		if l.rates.Received = c.before; l.soars(c.now) != c.want {
			t.Errorf("%+v", c)
		}
	}
}
