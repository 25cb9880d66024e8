package station

import (
	"slices"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
)

func surgeOnSmallDisks(t *testing.T, small ...int) (c *cluster, shed int) {
	c = newRing(t, 1, func(f *city.File) { f.RetentionS = 100 })
	return c, c.surgeOnSmallDisks(small...)
}

// surgeOnSmallDisks sends group 0 more readings in a minute than some of its members' disks can hold, and counts those that were shed.
func (c *cluster) surgeOnSmallDisks(small ...int) (shed int) {
	for _, n := range c.stations(small...) {
		n.disk.SetCapacity(8 << 20)
	}
	var replies []*[]reading.Status
	for range 120 {
		replies = append(replies, c.nodes[3].offer(c.lot(7000, c.Millis())...))
		c.Run(500 * ms)
	}
	c.Run(10 * sec)
	for _, statuses := range replies {
		shed += len(slices.DeleteFunc(*statuses, func(s reading.Status) bool { return s != reading.Shed }))
	}
	return shed
}

func TestStationsShedBeforeAllOfAGroupsDisksAreFullAndSaveAgainAfterwards(t *testing.T) {
	t.Parallel()
	c, shed := surgeOnSmallDisks(t, 0, 1, 2, 3, 4, 5)
	if shed == 0 || c.row(0).Epochs[len(c.row(0).Epochs)-1].Number > 1 {
		t.Errorf("%d readings were shed, and the group's row is %+v", shed, c.row(0))
	}
	c.Run(2 * time.Minute)
	c.nodes[3].wantSaved(c.lot(700, c.Millis()))
}

func TestOneDiskThatFillsShedsNoReading(t *testing.T) {
	t.Parallel()
	if _, shed := surgeOnSmallDisks(t, 0); shed > 0 {
		t.Errorf("%d readings were shed", shed)
	}
}

func TestStationsShedBeforeTheirDisksAreFullWhileNoCoordinatorLeads(t *testing.T) {
	t.Parallel()
	c := newRing(t, 1, func(f *city.File) { f.RetentionS = 100 })
	c.Host(coordinatorName).Kill()
	if shed := c.surgeOnSmallDisks(0, 1, 2, 3, 4, 5); shed == 0 {
		t.Error("no reading was shed")
	}
	for _, n := range c.nodes {
		if err := n.diskError(); err != nil {
			t.Errorf("%s: %v", n.Name, err)
		}
	}
	c.startCoordinator()
	c.Run(2 * time.Minute)
	c.nodes[3].wantSaved(c.lot(700, c.Millis()))
}

func TestOneDiskThatFillsShedsNoReadingWhileNoCoordinatorLeads(t *testing.T) {
	t.Parallel()
	c := newRing(t, 1, func(f *city.File) { f.RetentionS = 100 })
	c.Host(coordinatorName).Kill()
	if shed := c.surgeOnSmallDisks(2); shed > 0 {
		t.Errorf("%d readings were shed", shed)
	}
}
