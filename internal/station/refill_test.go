package station

import (
	"slices"
	"testing"

	"github.com/gridline/gridline/internal/lab/known"
	"github.com/gridline/gridline/internal/lab/memdisk"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/station/repeats"
)

func TestANewWriterDecodesNoMoreOfASurgeAtOnceThanItsBudgetAllows(t *testing.T) {
	t.Parallel()
	const memory, seconds, rate = 2 << 20, 24, 15_000
	c := prepareCluster(t, 1, []func(*city.File){func(f *city.File) { f.LateS = 120 }})
	c.indexMemory = memory
	c.run(1)
	members, taken := c.members(0), c.Millis()
	c.Run(3 * sec)
	var surge []reading.Reading
	for range seconds {
		for range rate {
			surge = append(surge, c.newVehicle(0, taken+int64(len(surge)%1000)))
		}
		members[2].offer(surge[len(surge)-rate:]...)
		c.Run(sec)
	}
	c.Run(2 * sec)
	members[0].kill()
	most := 0
	c.Every(ms, func() {
		for _, n := range members[1:] {
			if p := n.findGroup(0).past; p != nil {
				decoded := 0
				for _, second := range p.unindexed {
					decoded += len(slices.Concat(second.batches...))
				}
				most = max(most, decoded)
			}
		}
	})
	c.Run(2 * sec)
	c.await(60*sec, "telling a repeat", func() bool {
		got := members[2].offer(surge[0])
		c.await(9*sec, "an ack", func() bool { return *got != nil })
		return (*got)[0].Plain() == reading.Saved
	})
	if most == 0 || most > memory/2 {
		t.Errorf("it held %d bytes of decoded readings, with %d for its index", most, memory)
	}
}

func TestTheIndexesOfSeveralBusyGroupsShareOneBudget(t *testing.T) {
	t.Parallel()
	const memory = 12 << 20
	folder, _ := repeats.Open(memdisk.New(1), nil, 1)
	s := &Station{Config: Config{IndexMemory: memory}}
	for range 6 {
		s.groups = append(s.groups, &group{station: s})
	}
	written := s.groups[:3]
	for _, g := range written {
		g.past = &past{index: folder.New(nil)}
		for at := reading.Second(1); g.past.index.Bytes() < memory*7/8/len(written); at += 100 {
			g.past.index.Reserve(at, 10_000)
		}
	}
	for _, g := range written {
		for at := reading.Second(2); g.past.index.Bytes() < g.indexBudget(); at += 100 {
			g.past.index.Reserve(at, 10_000)
		}
	}
	total := 0
	for _, g := range written {
		total += min(g.past.index.Bytes(), g.indexBudget()) // Each moves the rest to the disk.
		if g.indexBudget() < memory/len(written) {
			t.Errorf("a group has only %d bytes", g.indexBudget())
		}
	}
	if total > memory {
		t.Errorf("together they keep %d bytes of %d", total, memory)
	}
}

func TestAClosedEpochKeepsNoEntriesInMemory(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	members, at, readings := c.members(0), c.Second(), c.someReadings(2)
	members[0].want(readings[:1], reading.Saved)
	c.powerCut()
	c.awaitHealth(20 * sec)
	c.Run(10 * sec)
	for _, n := range members {
		for seat := range n.seats {
			if seat.Epoch().Closed && seat.Entries(at) != nil {
				t.Errorf("%s has a second of epoch %v in memory", n.Name, seat.id)
			}
		}
	}
	members[0].want(readings, reading.Saved, reading.Late)
}

// newLateFeed returns a cluster whose first group has saved late readings for ten minutes, and the oldest of those.
func newLateFeed(t *testing.T) (*cluster, reading.Reading) {
	c := newCluster(t, 1, func(f *city.File) { f.LateS = 3600 })
	sender := c.others(c.members(0)...)[0]
	c.Run(3 * sec)
	oldest := c.newVehicle(0, c.Millis()-2500)
	sender.want([]reading.Reading{oldest}, savedDelayed)
	c.Every(sec, func() { sender.offer(c.newVehicle(0, c.Millis()-2500)) })
	c.Run(600 * sec)
	for _, n := range c.nodes {
		n.WorkTime = 70 * ms // for each read of arrivals, where a busy group's takes far longer
	}
	c.Run(5 * sec)
	sender.want([]reading.Reading{oldest}, savedDelayed)
	return c, oldest
}

func TestANewWriterTellsAnOldRepeatWithinTwoSeconds(t *testing.T) {
	t.Parallel()
	known.Bug(t, "a-change-of-writer-rebuilds-the-index")
	c, oldest := newLateFeed(t)
	sender := c.others(c.members(0)...)[0]
	c.members(0)[0].kill()
	c.Run(2 * sec)
	sender.want([]reading.Reading{c.newVehicle(0, c.Millis()-2500)}, savedDelayed)
	sender.want([]reading.Reading{oldest}, savedDelayed)
}

func TestTheLeadGoesBackOnlyToAStationThatCanTellOldRepeats(t *testing.T) {
	t.Parallel()
	known.Bug(t, "a-change-of-writer-rebuilds-the-index")
	c, oldest := newLateFeed(t)
	usual, sender := c.members(0)[0], c.others(c.members(0)...)[0]
	isTold := func() bool {
		got := sender.offer(oldest)
		c.await(9*sec, "an ack", func() bool { return *got != nil })
		return (*got)[0].Plain() == reading.Saved
	}
	usual.kill()
	c.Run(2 * sec)
	c.await(60*sec, "the stand-in's refill", isTold)
	usual.start()
	for began := c.Elapsed(); c.Elapsed() < began+60*sec; c.Run(250 * ms) {
		if !isTold() {
			t.Fatalf("%v after the start of %s, %s writes, and a saved reading is unknown again", c.Elapsed()-began, usual.Name, c.members(0)[0].Name)
		}
	}
}
