package station

import (
	"fmt"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/lab/long"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
)

// A changeOfWriter gives group 0 to another writer, and perhaps back. The counts of the seconds that are open when a writer dies,
// or in which there is none, need not be exact.
type changeOfWriter struct {
	cause func(*cluster)
	loses time.Duration
}

var changesOfWriter = map[string]changeOfWriter{
	"a drained writer":  {func(c *cluster) { c.ask(control.Request{Drain: &c.members(0)[0].Name}) }, 0},
	"a restarted spare": {func(c *cluster) { n := c.members(0)[2]; n.kill(); n.start() }, 0},
	"a restarted writer": {func(c *cluster) {
		n := c.members(0)[0]
		n.kill()
		c.After(3*sec, n.start)
	}, sec},
	"a paused writer": {func(c *cluster) {
		n := c.members(0)[0]
		n.Pause()
		c.After(2*sec, n.Resume)
	}, sec},
	"a close": {func(c *cluster) {
		pair := c.members(0)[:2]
		pair[0].kill()
		pair[1].kill()
		pair[1].start()
		c.After(12*sec, pair[0].start)
	}, 14 * sec},
}

// throughChangesOfWriter has a router that is no member of group 0 feed it every 100 ms, and then checks each second that must be exact.
func throughChangesOfWriter(t *testing.T, begin func(*testing.T, *cluster, *testNode) (feed func(), check func(reading.Second))) {
	for name, change := range changesOfWriter {
		for seed := range long.Choose[uint64](2, 24) {
			t.Run(fmt.Sprint(name, " ", seed), func(t *testing.T) {
				t.Parallel()
				c := newCluster(t, seed, func(f *city.File) { f.GraceMS = []int{500, 500, 6000}[seed%3] })
				router := c.others(c.members(0)...)[0]
				feed, check := begin(t, c, router)
				c.Every(100*ms, feed)
				if seed%2 == 1 {
					c.Every(100*ms, func() { router.offer(c.reading(0, c.Millis())) })
				}
				c.Run(3*sec + c.Between(0, sec))
				from, through := c.Second()-1-reading.Second(c.city.GraceMS/1000), reading.SecondOf(c.Millis()+change.loses.Milliseconds())+1
				change.cause(c)
				c.Run(40 * sec)
				for second := c.first + 1; second < c.Second()-8; second++ {
					if change.loses == 0 || second < from || second > through {
						check(second)
					}
				}
			})
		}
	}
}

func TestAChangeOfWriterLosesOnlyTheRefusalsThatDieWithOne(t *testing.T) {
	throughChangesOfWriter(t, func(t *testing.T, c *cluster, router *testNode) (func(), func(reading.Second)) {
		feed := func() { router.offer(c.reading(0, c.Millis()-time.Hour.Milliseconds())) }
		var last reading.Second
		owed := 0 // Those that miss their second's frame go in the next.
		return feed, func(second reading.Second) {
			before := owed
			owed += 10
			for _, r := range c.frames[groupSecond{0, second}].Refused {
				owed -= int(r.Readings)
			}
			if second != last+1 { // It may have some of a second that was not checked.
				before, owed = 0, max(owed-before, 0)
			}
			last = second
			if owed < 0 || owed > 0 && before > 0 {
				t.Fatalf("through second %d, frames lack %d of the 10 refusals a second", second-c.first, owed)
			}
		}
	})
}

func TestAChangeOfWriterChangesNoCountOfShedReadings(t *testing.T) {
	throughChangesOfWriter(t, func(t *testing.T, c *cluster, router *testNode) (func(), func(reading.Second)) {
		feed := func() {
			router.Do(func(now node.Now) { router.Shed(now, []reading.Reading{c.reading(0, c.Millis())}) })
		}
		return feed, func(second reading.Second) {
			f, shed := c.frames[groupSecond{0, second}], uint32(0)
			for _, r := range f.Refused {
				if r.IsShed() {
					shed += r.Readings
				}
			}
			if shed != 10 || f.Shed != 0 {
				t.Errorf("in second %d, 10 readings were shed, and the frame counts %d, and a share of %v", second-c.first, shed, f.Shed)
			}
		}
	})
}
