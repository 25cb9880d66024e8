package station

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/lab/long"
	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
)

// expectHome requires each of a group's frames in [from, until) to say that its own station was silent, or that it was not.
func (c *cluster) expectHome(group city.StationID, silent bool, from, until reading.Second) {
	c.Helper()
	for second := from; second < until; second++ {
		if o, framed := c.frames[groupSecond{group, second}]; !framed || o.HomeSilent != silent {
			c.Fatalf("second %d of %d to %d should say that station %d is silent: %v; framed: %v", second, from, until, group, silent, framed)
		}
	}
}

func (c *cluster) awaitReplacement(id city.StationID) {
	c.Helper()
	c.await(time.Minute, "the replacement", func() bool { return !slices.Contains(c.row(id).Members, id) })
}

func TestAStationIsSilentUntilItIsBackOrForgotten(t *testing.T) {
	long.Only(t, "each case takes a minute")
	t.Parallel()
	stops := map[string]func(*testNode){"killed": (*testNode).kill, "cut off": func(s *testNode) { s.isolate() }, "paused": (*testNode).Pause}
	meanwhile := map[string]func(*cluster){
		"nothing happens": func(*cluster) {},
		"it is replaced":  func(c *cluster) { c.awaitReplacement(0) },
		"it is replaced, and the others restart": func(c *cluster) {
			c.awaitReplacement(0)
			for _, member := range []int{1, 2, 5} {
				c.Run(10 * sec)
				c.nodes[member].kill()
				c.Run(50 * ms)
				c.nodes[member].start()
			}
		},
	}
	ends := map[string]func(*cluster){
		"back": func(c *cluster) {
			c.nodes[0].kill()
			c.nodes[0].rejoin()
			c.nodes[0].start()
		},
		"forgotten": func(c *cluster) {
			c.nodes[0].kill()
			c.awaitReplacement(0)
			c.Run(10 * sec)
			c.ask(control.Request{Forget: &c.nodes[0].Name})
		},
	}
	for how, stop := range stops {
		for then, change := range meanwhile {
			for end, heal := range ends {
				t.Run(how+", "+then+", "+end, func(t *testing.T) {
					c := newRing(t, 1)
					c.Every(100*ms, func() { c.nodes[3].offer(c.lot(1, c.Millis())...) }) // Some senders reach a neighbour.
					c.Run(5*sec + 300*ms)
					began := c.Second()
					stop(c.nodes[0])
					c.Run(5 * sec)
					change(c)
					c.Run(10 * sec)
					ended := c.Second()
					heal(c)
					healed := c.Second()
					c.Run(10 * sec)
					c.fetch()
					c.expectHome(0, false, c.first+2, began-1)
					c.expectHome(0, true, began, ended)
					c.expectHome(0, false, healed+2, healed+8)
					c.expectHome(3, false, c.first+2, ended+8)
				})
			}
		}
	}
}

func TestNoSecondOfAStationsAbsenceIsMissedWhateverTheGrace(t *testing.T) {
	long.Only(t, "it tries many moments")
	t.Parallel()
	for _, graceMS := range []int{500, 3000, 8000} {
		for phase := time.Duration(0); phase < sec; phase += 190 * ms {
			c := newRing(t, uint64(phase), func(f *city.File) { f.GraceMS = graceMS })
			c.Run(12*sec + phase)
			died, open := c.Second(), c.city.Schedule.Open(c.Millis())
			c.nodes[0].kill()
			c.Run(20 * sec)
			c.expectHome(0, false, open-3, open)
			c.expectHome(0, true, open, died+10)
		}
	}
}

// Nobody else can know what a station has shed since its last round.
func TestEverySecondWhoseCountsDieWithAStationSaysSo(t *testing.T) {
	t.Parallel()
	deaths := map[string]func(*testNode){
		"killed":      (*testNode).kill,
		"powered off": (*testNode).powerOff,
		"restarted":   func(n *testNode) { n.kill(); n.start() },
	}
	for name, die := range deaths {
		for _, role := range []string{"home and writer", "home", "writer"} {
			for phase := 10 * ms; phase < sec; phase += long.Choose(450*ms, 90*ms) {
				t.Run(fmt.Sprint(role, " ", name, " ", phase), func(t *testing.T) {
					c := newRing(t, uint64(phase))
					victim := c.nodes[0]
					if role != "home and writer" {
						c.ask(control.Request{Drain: &victim.Name})
						c.Run(15 * sec)
					}
					if role == "writer" {
						victim = c.members(0)[0]
					}
					c.Run(3 * sec)
					c.runTo(phase)
					oldest, newest := c.city.Schedule.Open(c.Millis()), reading.SecondOf(c.Millis()+limits.MaxReadingAheadMS)
					for second := oldest; second <= newest; second++ {
						victim.Do(func(now node.Now) { victim.Shed(now, c.lot(1, second.Millis())) })
					}
					die(victim)
					if role == "home" && name == "powered off" { // A second that has ended may be sealed before anyone can tell.
						oldest = c.Second()
					}
					c.Run(10 * sec)
					for second := oldest; second <= newest; second++ {
						if c.missedBy(0, second) == 0 && !slices.Contains(c.silentIn(0, second), victim.ID) {
							t.Errorf("second %d of %d through %d shows nothing", second, oldest, newest)
						}
					}
				})
			}
		}
	}
}

func TestAStationIsSilentInTheEpochAfterAClose(t *testing.T) {
	t.Parallel()
	c := newRing(t, 1)
	c.Run(5 * sec)
	c.nodes[0].kill()
	c.nodes[1].kill()
	c.nodes[1].start()
	c.Run(2 * sec)
	first := c.awaitEpoch(0, 2)
	c.Run(20 * sec)
	back := c.Second()
	c.nodes[0].start()
	c.Run(15 * sec)
	c.expectHome(0, true, first, back)
	c.expectHome(0, false, back+2, back+12)
}

func TestAStationThatRunsWithoutASeatIsNotSilent(t *testing.T) {
	t.Parallel()
	c := newRing(t, 1)
	c.Run(5 * sec)
	c.ask(control.Request{Drain: &c.nodes[0].Name})
	c.Run(30 * sec)
	if c.nodes[0].findGroup(0).newestWriter() != nil {
		t.Fatal("it still writes")
	}
	c.expectHome(0, false, c.first+2, c.Second()-2)
}

// Nobody can tell senders that have left from those that are stranded, so neither is guessed at.
func TestAFallInTrafficBesideADeadStationLeavesAllObserved(t *testing.T) {
	t.Parallel()
	for _, dead := range [][]int{{0}, {1}, {4}, {4, 5}} { // the writer, the backup, and neither
		c := newRing(t, 1)
		c.Every(100*ms, func() {
			c.nodes[3].offer(c.lot(1, c.Millis())...)
			if c.nodes[dead[0]].Running() {
				c.nodes[dead[0]].offer(c.lot(20, c.Millis())...)
			}
		})
		c.Run(12 * sec)
		died := c.Second()
		for _, station := range dead {
			c.nodes[station].kill()
		}
		c.Run(15 * sec)
		if got := c.unobservedOf(0); got != nil {
			t.Errorf("stations %v died in %d, and %v are unobserved", dead, died, got)
		}
		c.expectHome(0, dead[0] == 0, died, died+12)
	}
}
