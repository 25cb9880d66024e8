package station

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/lab/long"
	"github.com/gridline/gridline/internal/lab/sim"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/station/router"
)

func TestAHeartbeatHasRatesByGroupAndByCell(t *testing.T) {
	t.Parallel()
	c := newRing(t, 1)
	c.Every(10*ms, func() {
		c.nodes[0].offer(c.newVehicle(0, c.Millis()), c.newVehicle(1, c.Millis()), c.newVehicle(1, c.Millis()))
	})
	c.nodes[0].reportsNothing = true // or the spans would not be whole rounds
	var r wire.Heartbeat
	for range 3 {
		c.Run(sec)
		c.nodes[0].Do(func(now node.Now) { c.nodes[0].Station.FillHeartbeat(now, &r) })
	}
	want := []wire.CellLoad{{Cell: 0, Slots: reading.AllSlots, Readings: 100}, {Cell: 1, Slots: reading.AllSlots, Readings: 200}}
	if g := r.Station.Groups[0]; r.Station.Received != 300 || !g.Leading || g.Readings != 300 || !slices.Equal(g.Cells, want) {
		t.Errorf("the heartbeat has %+v", *r.Station)
	}
}

func TestOnlyASteepRiseCausesAnEarlyHeartbeat(t *testing.T) {
	t.Parallel()
	half := node.Now{Mono: sec / 2}
	for _, k := range []struct {
		before, received, notAdmitted int
		now                           node.Now
		want                          bool
	}{
		{5000, 25_000, 0, half, true},
		{5000, 25_000, 0, node.Now{Mono: sec / 4}, false},
		{5000, 25_000, 20_000, half, false},
		{50, 2500, 0, half, false},
		{200_000, 125_000, 0, half, false},
	} {
		l := load{rates: wire.StationLoad{Received: k.before}}
		if l.risesSteeply(k.now, router.Counts{Received: k.received, NotAdmitted: k.notAdmitted}) != k.want {
			t.Errorf("%+v", k)
		}
	}
}

func TestFramesThatNoMemberHasAreCountedAsMissing(t *testing.T) {
	t.Parallel()
	for _, harmed := range []int{city.GroupSize - 1, city.GroupSize} {
		c := newRing(t, 1, func(f *city.File) { f.ResendHorizonS = 8 })
		c.Run(40 * sec)
		for _, s := range c.nodes[:harmed] {
			s.kill()
			image := s.disk.Snapshot()
			maps.DeleteFunc(image, func(path string, _ map[string][]byte) bool { return strings.HasPrefix(path, "frames") })
			s.disk.Rollback(image)
			s.start()
		}
		c.Run(30 * sec)
		if missing := c.nodes[0].metrics.Archive.Missing; (missing > 0) != (harmed == city.GroupSize) {
			t.Errorf("%d members have lost their frames, and %d seconds are said to be missing", harmed, missing)
		}
	}
}

// An operator stops the next station as soon as the last one is healthy.
func TestAStationThatLostItsSeatWhileDownIsHealthyOnlyOnceItsGroupCanLoseAnother(t *testing.T) {
	long.Only(t, "each case takes a minute")
	t.Parallel()
	for _, downFor := range []time.Duration{2 * sec, 19 * sec, 22 * sec, 24 * sec, 30 * sec} { // It is replaced after 20 s.
		t.Run(fmt.Sprint(downFor), func(t *testing.T) {
			c := newRing(t, 1)
			c.drive(c.stations(3, 4, 5)...)
			c.Run(2 * sec)
			c.nodes[0].kill()
			c.Run(downFor)
			// The other two are slow to hear of a third member.
			c.After(10*sec, c.Impair(func(from, to string) bool {
				return from == coordinatorName && (to == c.nodes[1].Name || to == c.nodes[2].Name)
			}, sim.Conditions{Delay: sec}))
			c.nodes[0].start()
			c.await(40*sec, "its health", func() bool { return c.nodes[0].health() == nil })
			c.nodes[1].kill()
			c.Run(3 * sec)
			c.audit(c.stop())
			c.mustHaveSavedAll()
		})
	}
}

func TestAMemberStaysHealthyWhileItGivesUpItsSeat(t *testing.T) {
	t.Parallel()
	c := newRing(t, 1)
	c.drive(c.nodes...)
	c.Run(5 * sec)
	c.ask(control.Request{Drain: &c.nodes[2].Name})
	for range 1000 {
		c.Run(10 * ms)
		if c.nodes[2].health() != nil {
			t.Fatal(c.nodes[2].health())
		}
	}
	if c.nodes[2].votes(0) {
		t.Error("it still has its seat")
	}
}

func TestAStationIsUnhealthyWhileGroupsWaitForItsMachine(t *testing.T) {
	t.Parallel()
	n := newRing(t, 1).nodes[0]
	n.Do(func(now node.Now) { n.Receive(now, coordinatorName, &wire.Grant{SeatsDue: 2}) })
	if err := n.health(); err == nil || !strings.Contains(err.Error(), "fewer than three machines") {
		t.Errorf("its health is %v", err)
	}
}
