package replica

import (
	"testing"
	"time"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/platform/node"
)

func TestFormerPeersDoNotHoldBackTheClockOfAStationThatWasSuspended(t *testing.T) {
	var h Host
	hear := func(now node.Now, peers ...city.StationID) {
		for _, id := range peers {
			p := h.peer(id)
			p.heardAt = now.Mono
			p.clock.Sample(now.Mono, now.Wall)
		}
	}
	hear(node.Now{Wall: 1_000_000}, 1, 2, 3, 4, 5, 6)
	now := node.Now{Wall: 1_065_000, Mono: 5 * time.Second}
	if hear(now, 1, 2); h.Clock(now) != now.Wall {
		t.Errorf("the clock is %d ms behind", now.Wall-h.Clock(now))
	}
}

func TestAWrongClockIsStillOutvotedWhileOnePeerIsAway(t *testing.T) {
	for _, skew := range []time.Duration{time.Hour, -time.Hour} {
		c := running(t, 3)
		c.stations[0].skew = skew
		c.run(sec)
		c.stations[2].kill()
		c.run(20 * sec)
		for _, s := range c.stations[:2] {
			if off := s.host.Clock(s.clocks()) - c.stations[1].clocks().Wall; off < -2 || off > 0 {
				t.Errorf("station 0 is off by %v, and the cluster's time at station %d by %d ms", skew, s.id, off)
			}
		}
	}
}
