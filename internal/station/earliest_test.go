package station

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/lab/long"
	"github.com/gridline/gridline/internal/lab/sim"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
)

// sendCopiesAfterAcks sends group 0 delayed readings, each with a speed of its own. Soon after one is saved, every station is sent
// a copy with another speed. It returns the speeds that were saved first, by second.
func (c *cluster) sendCopiesAfterAcks() map[reading.Second][]reading.Speed {
	saved, speed := map[reading.Second][]reading.Speed{}, reading.Speed(0)
	c.Every(40*ms, func() {
		if c.stopped {
			return
		}
		r, n := c.newVehicle(0, c.Millis()-4000), c.nodes[c.Random.IntN(citySize)]
		speed++
		r.Speed = speed
		n.Do(func(now node.Now) {
			n.Offer(now, []reading.Reading{r}, func(statuses []reading.Status) {
				if statuses[0].Age() > 0 {
					saved[r.Second()], r.Speed = append(saved[r.Second()], r.Speed), 0
					for _, n := range c.nodes {
						c.After(c.Between(0, 300*ms), func() { n.offer(r) })
					}
				}
			})
		})
	})
	return saved
}

func TestACopyThatIsSentAfterTheAckNeverReplacesADelayedReading(t *testing.T) {
	for name, fault := range map[string]func(*cluster){
		"a hand-over from a writer that lags": func(c *cluster) {
			old := c.nodes[0]
			c.drive(c.nodes[3:]...) // So some routers move on to the next writer, and others stay.
			c.ask(control.Request{Drain: &old.Name})
			c.Run(c.Between(2*sec, 3*sec))
			old.Do(func(now node.Now) { old.findGroup(0).newestWriter().firstSealAt = now.Mono + 4*sec })
		},
		"a switch before the backup has taken a seal": func(c *cluster) {
			c.Run(2 * sec)
			c.runTo(c.Between(900*ms, sec-ms))
			c.nodes[0].Do(func(node.Now) { c.nodes[0].findGroup(0).newestWriter().closed++ }) // as with a clock that is a little fast
			c.Run(150 * ms)
			c.nodes[0].kill()
		},
	} {
		for seed := range long.Choose[uint64](3, 20) {
			t.Run(fmt.Sprint(name, " ", seed), func(t *testing.T) {
				t.Parallel()
				c := newCluster(t, seed, func(f *city.File) { f.LateS, f.CommitMS = 10, 50 })
				c.Run(5 * sec)
				saved := c.sendCopiesAfterAcks()
				fault(c)
				c.Run(5 * sec)
				c.stop()
				for at, speeds := range saved {
					got := c.members(0)[0].delayedSpeeds(at)
					if slices.Contains(got, 0) || slices.ContainsFunc(speeds, func(s reading.Speed) bool { return !slices.Contains(got, s) }) {
						t.Errorf("in second %d, %v were saved first, and the frame has %v", at-c.first, speeds, got)
					}
				}
			})
		}
	}
}

// A cut has a group's pair on one side, with slow clocks and late seals. The coordinator is on the other, and opens the next epoch.
func TestAWriterThatRunsOnBeyondACutNeverReplacesADelayedReading(t *testing.T) {
	t.Parallel()
	c := newRing(t, 1, func(f *city.File) { f.LateS = 90 })
	c.Run(2 * sec)
	first := c.newVehicle(0, c.Millis())
	second := first
	first.Speed, second.Speed = 1, 2
	c.Run(12 * sec)
	beyond := func(name string) bool { return name == c.nodes[0].Name || name == c.nodes[1].Name }
	heal := c.Impair(func(from, to string) bool { return beyond(from) != beyond(to) }, sim.Conditions{Cut: true})
	c.nodes[0].Skew, c.nodes[1].Skew = -20*sec, -20*sec
	opened := c.awaitEpoch(0, 2)
	c.Run(time.Duration(opened+3-c.Second()) * sec)

	var saved []reading.Speed
	send := func(n *testNode, r reading.Reading) {
		n.Do(func(now node.Now) {
			n.Offer(now, []reading.Reading{r}, func(statuses []reading.Status) {
				if statuses[0].Plain() == reading.Saved {
					saved = append(saved, r.Speed)
				}
			})
		})
		c.Run(3 * sec)
	}
	send(c.nodes[3], first)
	send(c.nodes[0], second)
	if !slices.Contains(saved, second.Speed) {
		t.Fatal("the old writer has stopped")
	}
	c.nodes[3].want([]reading.Reading{c.newVehicle(0, opened.Millis())}, savedDelayed) // The old writer cannot take this one.
	heal()
	c.nodes[0].Skew, c.nodes[1].Skew = 0, 0
	c.Run(20 * sec)
	send(c.nodes[3], first)
	if !slices.Contains(saved, first.Speed) {
		t.Error("after the close, the reading is still not saved")
	}
	c.Run(time.Duration(first.Second()+95-c.Second()) * sec)
	c.wantDelayed(first.Second(), saved[0])
}
