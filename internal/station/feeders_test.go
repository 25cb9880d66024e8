package station

import (
	"slices"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/lab/known"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/lease"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
)

func (c *cluster) silentIn(group city.StationID, second reading.Second) []city.StationID {
	f := c.frames[groupSecond{group, second}]
	return f.SilentIn(f.Group)
}

// expectNamed requires each of the first group's frames in [from, until) to call a feeder silent, or not to.
func (c *cluster) expectNamed(id city.StationID, silent bool, from, until reading.Second) {
	c.Helper()
	for second := from; second < until; second++ {
		if f, framed := c.frames[groupSecond{0, second}]; !framed || slices.Contains(f.Feeders.Silent, id) != silent {
			c.Fatalf("second %d of %d to %d names %v, and should say of %d: %v; framed: %v", second, from, until, f.Feeders.Silent, id, silent, framed)
		}
	}
}

// feedThrough has the first group fed by its own station, and by another while that runs.
func (c *cluster) feedThrough(far *testNode) {
	c.Every(100*ms, func() {
		for _, n := range []*testNode{c.nodes[0], far} {
			if n.Running() {
				n.offer(c.lot(1, c.Millis())...)
			}
		}
	})
}

func TestAFeederIsSilentUntilItIsBackOrForgottenWhoeverWrites(t *testing.T) {
	t.Parallel()
	restartAll := func(c *cluster) {
		members := c.members(0)
		for _, n := range members {
			n.kill()
		}
		for _, n := range members {
			n.start()
		}
	}
	faults := map[string]func(*cluster, *testNode){
		"it loses power":          func(_ *cluster, far *testNode) { far.powerOff() },
		"it dies with the writer": func(c *cluster, far *testNode) { far.kill(); c.nodes[0].kill() },
		"it dies with the group":  func(c *cluster, far *testNode) { far.kill(); restartAll(c) },
		"the group restarts later": func(c *cluster, far *testNode) {
			far.kill()
			c.Run(150 * sec)
			restartAll(c)
		},
	}
	ends := map[string]func(*cluster, *testNode){
		"back": func(_ *cluster, far *testNode) { far.rejoin(); far.start() },
		"forgotten": func(c *cluster, far *testNode) {
			c.Run(time.Minute)
			c.ask(control.Request{Forget: &far.Name})
		},
	}
	for how, fail := range faults {
		for end, heal := range ends {
			t.Run(how+", "+end, func(t *testing.T) {
				t.Parallel()
				c := newRing(t, 1)
				far := c.nodes[4]
				c.feedThrough(far)
				c.Run(45 * sec)
				c.expectNamed(far.ID, false, c.first+2, c.Second()-2)
				fail(c, far)
				c.Run(20 * sec)
				from := c.Second()
				c.Run(10 * sec)
				c.expectNamed(far.ID, true, from, c.Second()-2)
				heal(c, far)
				c.Run(10 * sec)
				c.expectNamed(far.ID, false, c.Second()-5, c.Second()-2)
			})
		}
	}
}

func TestAStationThatHasLongSentNothingIsNotMissed(t *testing.T) {
	t.Parallel()
	c := newRing(t, 1)
	c.Run(5 * sec)
	far := c.nodes[4]
	far.offer(c.lot(1, c.Millis())...)
	c.Run(130 * sec)
	far.kill()
	c.Run(10 * sec)
	c.expectNamed(far.ID, false, c.first+2, c.Second()-2)
}

// renew has a station take some parts' renewals for as long as a flag is set.
func (c *cluster) renew(at *testNode, running *bool, parts ...int) {
	c.Every(500*ms, func() {
		if *running {
			at.Do(func(now node.Now) { at.RenewLease(now, lease.Renewal{Source: "source-buses", Parts: parts, Of: 2}) })
		}
	})
}

func TestASourceIsSilentWhileAPartIsNotRenewedAndUntilItIsForgotten(t *testing.T) {
	t.Parallel()
	c := newRing(t, 1)
	expect := func(silent bool) {
		t.Helper()
		c.Run(6 * sec)
		from := c.Second()
		c.Run(10 * sec)
		c.expectNamed(-1, silent, from, c.Second()-2)
	}
	first, second := true, true
	c.renew(c.nodes[3], &first, 0)
	c.renew(c.nodes[4], &second, 1)
	c.Run(15 * sec)
	c.expectNamed(-1, false, c.first+2, c.Second()-2)
	second = false
	expect(true)
	second = true
	expect(false)
	first, second = false, false
	c.nodes[0].kill()
	expect(true)
	c.ask(control.Request{Forget: new("source-buses")})
	expect(false)
}

// Until its lease has lapsed, a dead source has sent just what one does whose producer has stopped, or whose roads are empty.
func TestADeadSourceIsNamedWithinFiveSecondsAndOneThatOnlyHasNoReadingsNever(t *testing.T) {
	t.Parallel()
	for _, survives := range []bool{false, true} {
		c, running := newRing(t, 1), true
		c.renew(c.nodes[4], &running, 0, 1)
		c.Run(10 * sec)
		stopped := c.Second()
		running = survives
		c.Run(20 * sec)
		c.expectNamed(-1, false, stopped-5, stopped+1)
		c.expectNamed(-1, !survives, stopped+5, stopped+18)
	}
}

// A feed may drop its late reports while the bridge is down, as it may at any other time. The outage's own seconds are named.
func TestASourceThatIsBackWithinAGraceIsNamedInTheSecondsOfItsOutage(t *testing.T) {
	t.Parallel()
	c, running := newRing(t, 1, withLate), true
	c.renew(c.nodes[4], &running, 0, 1)
	c.Run(60 * sec)
	died := c.Second()
	running = false
	c.Run(20 * sec)
	running = true
	c.Run(50 * sec)
	c.expectNamed(-1, false, died-10, died+1)
	c.expectNamed(-1, true, died+5, died+20)
	c.expectNamed(-1, false, died+23, died+60)
}

func TestADeadSourceIsNamedFromItsFirstSecondWithoutReadings(t *testing.T) {
	t.Parallel()
	known.Bug(t, "a-dead-source-looks-like-an-empty-road")
	c, running := newRing(t, 1), true
	c.renew(c.nodes[4], &running, 0, 1)
	c.Run(10 * sec)
	stopped := c.Second()
	running = false
	c.Run(10 * sec)
	c.expectNamed(-1, true, stopped+1, stopped+6)
}
