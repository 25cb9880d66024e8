package station

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/lab/sim"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
)

// starve has a host take each station's core away for about off, after about on, for 40 s. Each gets 2,000 readings a second, of which
// a tenth are its neighbour's. It returns the share of each status, and how long after their seconds the frames came, in order.
func starve(t testing.TB, seed uint64, off, on time.Duration) (shares map[reading.Status]float64, delays []time.Duration) {
	const perTick, seconds = 100, 40
	c := newCluster(t, seed)
	shares = map[reading.Status]float64{}
	from := c.Second() + 10
	for _, n := range c.nodes {
		var socket []reading.Reading
		c.Every(loadTick, func() {
			for i := 0; i < perTick && c.Second() < from+seconds; i++ {
				socket = append(socket, c.newVehicle(c.city.CellsOf((n.id + city.StationID(i%10/9)) % citySize)[0], c.Millis()))
			}
		})
		n.Collect = func(now node.Now) {
			for readings := range slices.Chunk(socket, perTick) {
				n.Offer(now, readings, func(statuses []reading.Status) {
					for _, status := range statuses {
						if readings[0].Second() >= from {
							shares[status] += 1.0 / float64(citySize*seconds*perTick*sec/loadTick)
						}
					}
				})
			}
			socket = nil
		}
		if seed%2 == 0 { // A virtual machine counts the time that it loses as busy, and a stopped process leaves its core idle.
			n.admission.IdleTime = func() time.Duration { return 0 }
		}
	}
	c.Run(10 * sec)
	about := func(d time.Duration) time.Duration { return time.Duration(min(c.Random.ExpFloat64(), 5) * float64(d)) }
	for _, n := range c.nodes {
		var pause func()
		pause = func() {
			if !c.stopped {
				n.Pause()
				c.After(about(off), func() { n.Resume(); c.After(about(on), pause) })
			}
		}
		c.After(about(on), pause)
	}
	c.Run(seconds * sec)
	c.stop()
	for at, when := range c.deliveredAt {
		if from <= at.second && at.second < from+seconds {
			delays = append(delays, when-time.Duration(at.second+1-sim.StartTime)*sec)
		}
	}
	slices.Sort(delays)
	return shares, delays
}

func BenchmarkAStarvedHost(b *testing.B) {
	const seeds = 10
	for _, p := range []struct{ off, on time.Duration }{{80 * ms, 200 * ms}, {100 * ms, 80 * ms}, {200 * ms, 250 * ms}, {300 * ms, 3 * sec}} {
		b.Run(fmt.Sprintf("%v after %v", p.off, p.on), func(b *testing.B) {
			var late, shed float64
			var all []time.Duration
			for seed := range uint64(seeds) {
				shares, delays := starve(b, seed, p.off, p.on)
				late, shed, all = late+shares[reading.Late], shed+shares[reading.Shed], append(all, delays...)
			}
			slices.Sort(all)
			b.ReportMetric(100*late/seeds, "%late")
			b.ReportMetric(100*shed/seeds, "%shed")
			b.ReportMetric(float64(all[len(all)*99/100].Milliseconds()), "p99-ms")
		})
	}
}

func TestAHomeThatPausesAcrossASealLosesNoReadingThoughAnotherWrites(t *testing.T) {
	c := newCluster(t, 1)
	home := c.nodes[0]
	c.Every(loadTick, func() {
		if !c.stopped {
			home.offer(c.newVehicles(5)...)
		}
	})
	for range 3 { // The first costs it the lead.
		c.Run(2 * sec)
		c.runTo(100 * ms)
		home.Pause()
		c.After(800*ms, home.Resume)
	}
	if home.findGroup(0).writerOf(c.Second()) != nil {
		t.Fatal("the home writes")
	}
	c.finish(1100 * ms)
}

func TestAHomeThatStaysSilentIsWaitedForOnce(t *testing.T) {
	c := newCluster(t, 1)
	c.drive(c.others(c.nodes[0])...)
	c.Run(2*sec + 100*ms)
	c.nodes[0].powerOff()
	c.first = c.Second()
	c.Run(10 * sec)
	c.mustBePrompt(c.stop(), 530*ms)
}
