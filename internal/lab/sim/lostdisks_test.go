package sim_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/lab/memdisk"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/station"
)

// expectsError reports whether the scenario justifies an error in a coordinator's log.
func (c *cluster) expectsError(message string) bool {
	if strings.HasPrefix(message, "cannot write history") || strings.HasPrefix(message, "cannot write the archive") || strings.HasPrefix(message, "the compactor cannot") {
		return c.tally["stores failed"] > 0
	}
	if strings.HasPrefix(message, "no station has some frames") {
		return c.tally["fault: frames are lost before they are archived"] > 0
	}
	if strings.HasPrefix(message, "masking seconds") {
		return c.disksLost && c.tally["fault: the disks of %v are put back from copies"] > 0
	}
	if message == "the store has gone back" {
		return c.tally["fault: the store loses its newest commits"] > 0
	}
	return false
}

// A diskLoss says what the nth member of a group finds on its disk, given an old copy and what was there.
type diskLoss func(n int, old, current memdisk.Image) memdisk.Image

var diskLosses = map[string]diskLoss{
	"all emptied":    func(int, memdisk.Image, memdisk.Image) memdisk.Image { return nil },
	"all old copies": func(_ int, old, _ memdisk.Image) memdisk.Image { return old },
	"two emptied and one old": func(n int, old, _ memdisk.Image) memdisk.Image {
		return []memdisk.Image{nil, nil, old}[n]
	},
	"logs deleted":   func(_ int, _, current memdisk.Image) memdisk.Image { return withoutFolder(current, station.LogFolder) },
	"frames deleted": func(_ int, _, current memdisk.Image) memdisk.Image { return withoutFolder(current, "frames") },
}

func withoutFolder(image memdisk.Image, folder string) memdisk.Image {
	maps.DeleteFunc(image, func(path string, _ map[string][]byte) bool { return strings.HasPrefix(path, folder) })
	return image
}

// loseDisks damages the disks of all the members of a group, often while slots are transferred, and sometimes in a
// power cut that takes every other node too. The past may then be incomplete, but no answer or ack wrong.
func (c *cluster) loseDisks(name string) {
	c.Run(2 * s)
	c.steady()
	var members []*machine
	var copies []memdisk.Image
	for _, id := range c.view.Groups[pick(c, c.city.Stations...).ID].Members {
		members = append(members, c.machine(id.Name()))
		copies = append(copies, c.machine(id.Name()).disk.Snapshot())
	}
	// An old copy is noticed once the coordinators have learnt of a later entry, and in a power cut once they have recorded one.
	victims := members
	age := c.Between(3*s, 12*s)
	if c.Chance(0.3) {
		victims = c.machines
		age = age + 10*s
	}
	c.Run(max(0, age-8*s))
	for range c.Random.IntN(3) {
		c.inject(overload, nil, c.Between(8*s, 20*s))
	}
	c.Run(min(age, 8*s))

	c.announce("the disks of %v: %s, and %d machines lose power", names(members...), name, len(victims))
	heal := c.powerOff(victims...)
	for n, m := range members {
		m.disk.Rollback(diskLosses[name](n, copies[n], m.disk.Snapshot()))
	}
	c.disksLost = true
	c.completeFrom = c.Second() + 1
	c.Run(c.Between(0, 4*s))
	heal()
	c.Run(s)
	c.steady()
}

// reported reports whether any node has logged a message.
func (c *cluster) reported(message string) bool {
	return slices.ContainsFunc(c.lines, func(line string) bool { return strings.Contains(line, message) })
}

func TestLosingAllOfAGroupsDisksGivesNoWrongAnswerOrAck(t *testing.T) {
	t.Parallel()
	for _, name := range slices.Sorted(maps.Keys(diskLosses)) {
		for i := range seeds(1, 8) {
			seed := *firstSeed + i
			t.Run(fmt.Sprint(name, "/", seed), func(t *testing.T) {
				t.Parallel()
				c := newCluster(seed)
				c.runScenario(func(c *cluster) { c.loseDisks(name) })
				if logKept := name == "frames deleted"; c.noticedLoss() == logKept {
					c.violation("the loss of a log is reported: %v", logKept)
				}
				if c.violated != "" {
					t.Errorf("%s\n%s", c.violated, strings.Join(c.lines, "\n"))
				}
			})
		}
	}
}

// findLostDisk empties the disks of a group, and starts its members so far apart that the next epoch may open before the
// loss is noticed. One disk is then put back, and the seconds that its archive holds must be answered again.
func (c *cluster) findLostDisk() {
	c.Run(2 * s)
	c.steady()
	c.Run(2 * s)
	archived := c.newestSealed()
	c.Run(21 * s)
	var members []*machine
	for _, id := range c.view.Groups[pick(c, c.city.Stations...).ID].Members {
		members = append(members, c.machine(id.Name()))
	}
	c.announce("the disks of %v are emptied", names(members...))
	c.powerOff(members...)
	finder := pick(c, members...)
	found := finder.disk.Snapshot()
	for _, m := range members {
		m.disk.Rollback(nil)
		c.later(c.Between(0, 8*s), func() { c.start(m) })
	}
	c.disksLost = true
	c.completeFrom = c.Second() + 1
	c.await(time.Minute, func() bool { return c.unhealed == 0 && finder.healthy() })

	c.announce("the disk of %s is found again", finder.Name)
	heal := c.powerOff(append(c.all(view.Merger), finder)...)
	finder.disk.Rollback(found)
	heal()
	c.Run(s)
	c.steady()
	q := c.create(api.Query{Area: everywhere, Quantiles: []float64{0.5}, WindowS: 1, RefreshS: 1, PatienceS: new(15.0)}, archived)
	c.Run(20 * s)
	for _, sub := range c.subscribers {
		if got := sub.got[q]; sub.subscribesTo(q) && (len(got) == 0 || got[0].Status == api.Incomplete || got[0].Status == api.Gap) {
			c.violation("a second that was found again is not answered: %+v", got)
		}
	}
}

func TestADiskThatIsFoundAfterAGroupsLossHasItsFramesServedAgain(t *testing.T) {
	t.Parallel()
	// Only about one seed in four starts the members far enough apart.
	checkSeeds(t, 48, func(c *cluster) {
		c.changeCity(keepAnHour)
		c.replaceAfter = time.Minute
		c.runScenario((*cluster).findLostDisk)
	}, []string{"coordinator: opening an epoch"})
}

func (c *cluster) emptyDisks(stations ...*machine) {
	heal := c.powerOff(stations...)
	for _, m := range stations {
		m.disk.Rollback(nil)
	}
	heal()
}

func TestNoAnswerIsWrongWhenTheOnlyTwoDisksWithSomeReadingsAreEmptied(t *testing.T) {
	checkCounts(t, 8, func(c *cluster) {
		c.settle()
		members := c.someMembers()
		startThird := c.powerOff(members[2])
		c.Run(3 * s)
		c.powerOff(c.all(view.Merger)...)()
		c.emptyDisks(members[:2]...)
		startThird()
		c.Run(20 * s)
	})
}

// foundAgain empties the folders of all machines but some, and has the operator say whether the new cluster is the city's first.
func (c *cluster) foundAgain(first bool, but ...*machine) {
	c.settle()
	c.Run(20 * s)
	c.Tap = nil // The new cluster contradicts the old one's frames.
	c.powerOff(c.machines...)
	c.store.Rows, c.firstCluster = map[string][]byte{}, first
	for _, m := range without(c.machines, but...) {
		m.cluster = ""
		if m.disk != nil {
			m.disk.Wipe()
		}
	}
	c.startAll(without(c.machines, but...))
}

func TestNoAnswerIsWrongWhenANewClusterFollowsOneThatWasLost(t *testing.T) {
	wronglyFirst := func(callsAfter time.Duration) func(*cluster) {
		return func(c *cluster) {
			kept := c.all(view.Merger)[0]
			kept.failing = true // It is refused.
			c.foundAgain(true, kept)
			c.Run(callsAfter)
			c.startAll([]*machine{kept})
			c.Run(30*s - callsAfter)
		}
	}
	checkCountsOfEach(t, 8, map[string]func(*cluster){
		"every disk is emptied":                                   func(c *cluster) { c.foundAgain(false); c.Run(20 * s) },
		"it is called the first, and an old merger calls at once": wronglyFirst(0),
		"it is called the first, and an old merger calls later":   wronglyFirst(20 * s),
	})
}
