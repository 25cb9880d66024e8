package sim_test

import (
	"cmp"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/lab/sim"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

// A destination is cut off with half of the stations. All other nodes are put back to before the transfer, and the home's log is lost.
func TestADestinationThatAllOtherNodesHaveForgottenSavesNothingInANewLogsSeconds(t *testing.T) {
	t.Parallel()
	checkForgottenTransfer(t, 0)
}

func TestAForgottenDestinationGainsNothingByClocksThatAreAhead(t *testing.T) {
	t.Parallel()
	checkForgottenTransfer(t, 15*s)
}

func checkForgottenTransfer(t *testing.T, destinationsClock time.Duration) {
	hits := 0
	simulateAll(*firstSeed, seeds(12, 60), func(c *cluster) { c.forgetATransfer(destinationsClock) }, func(seed uint64, c *cluster) bool {
		hits += c.tally["new logs beside a forgotten destination"]
		if n := c.tally["saved in a new log's slots"]; n > 0 {
			t.Errorf("seed %d: %d readings are saved beyond the cut in slots that the new log owns", seed, n)
		}
		return true
	})
	if hits == 0 {
		t.Error("no seed led to a new log")
	}
}

func (c *cluster) forgetATransfer(destinationsClock time.Duration) {
	c.Every(trafficTick, c.drive)
	c.settle()
	stations := c.all(view.Station)
	if len(stations) != 2*city.GroupSize { // Each side needs half of the grantors.
		return
	}
	rows, putBack := maps.Clone(c.store.Rows), map[*machine]func(){}
	for _, m := range c.all(view.Station, view.Merger, view.Gateway) {
		disk := cmp.Or(m.disk, m.viewDisk)
		image := disk.Snapshot()
		putBack[m] = func() { disk.Rollback(image) }
	}
	overload(c, nil)
	hot := c.surges[0].cell
	if !c.await(15*s, func() bool { return len(c.view.Plan[hot].Transfers) > 0 }) {
		return
	}
	home, destination := c.view.Groups[c.city.Home(hot)], c.view.Groups[c.view.Plan[hot].Transfers[0].To]
	c.Run(3 * s)

	far := slices.DeleteFunc(stations, func(m *machine) bool { return !destination.MayVote(m.self.Station) })
	c.surges = nil
	var next view.Group
	c.Tap = func(_, _ string, m wire.Message) { // The nodes that are put back contradict what they have said, so the usual checks are off.
		updatesView(func(u *view.Update) bool {
			if row, changed := u.Groups.Put[c.city.Home(hot)]; changed && row.Epoch > next.Epoch {
				next = row
			}
			return false
		})(m)
	}
	if destinationsClock != 0 {
		for _, m := range far {
			m.Skew += destinationsClock
		}
		c.Run(4 * s) // for a lease by those clocks
	}
	c.Impair(sim.Around(names(far...)...), sim.Conditions{Cut: true})
	near := slices.DeleteFunc(slices.Clone(c.machines), func(m *machine) bool { return slices.Contains(far, m) })
	startAgain := c.powerOff(near...)
	c.store.Rows = rows
	for _, m := range near {
		if m.self.Role != view.Coordinator {
			putBack[m]()
		}
	}
	for _, id := range home.Members {
		c.machine(id.Name()).disk.Wipe()
	}
	startAgain()

	var saved []reading.Second
	c.Every(100*ms, func() {
		m, r := far[0], reading.Reading{Vehicle: c.Random.Uint64(), Time: c.Millis() + destinationsClock.Milliseconds(), Position: c.pointIn(hot)}
		m.Do(func(now node.Now) {
			m.station.Offer(now, []reading.Reading{r}, func(statuses []reading.Status) {
				if statuses[0] == reading.Saved {
					saved = append(saved, r.Second())
				}
			})
		})
	})
	c.Run(40 * s)
	if next.Epoch > home.Epoch && len(next.Destinations) == 0 {
		c.tally["new logs beside a forgotten destination"]++
		c.tally["saved in a new log's slots"] = len(slices.DeleteFunc(saved, func(second reading.Second) bool { return second < next.First }))
	}
}
