package station

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/lab/long"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

// lastUnsaved has every station that runs offer group 0 a reading five times a second. It returns when the newest that was not saved was sent.
func (c *cluster) lastUnsaved(senders []*testNode) *time.Duration {
	last := new(time.Duration)
	c.Every(200*ms, func() {
		for _, n := range senders {
			sent, got := c.Elapsed(), n.offer(c.reading(0, c.Millis()))
			c.After(3*sec, func() {
				if !slices.Equal(*got, []reading.Status{reading.Saved}) {
					*last = max(*last, sent)
				}
			})
		}
	})
	return last
}

func TestSavingResumesWithinFifteenSecondsOfARestartBesideADeadMember(t *testing.T) {
	for seed := range long.Choose[uint64](3, 120) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, seed)
			members := c.members(0)
			unsaved := c.lastUnsaved(c.others(members...))
			c.Random.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
			away, restarted := members[0], members[1]
			old := restarted.disk.Snapshot()
			c.Run(c.Between(sec, 4*sec))
			[]func(){away.kill, away.powerOff, away.Pause}[c.Random.IntN(3)]()
			c.Run(c.Between(0, 14*sec))
			[]func(){restarted.kill, restarted.powerOff}[c.Random.IntN(2)]()
			[]func(){func() {}, restarted.disk.Wipe, func() { restarted.disk.Rollback(old) }}[seed%3]()
			c.Run(c.Between(0, 3*sec))
			restarted.start()
			began := c.Elapsed()
			c.Run(40 * sec)
			if *unsaved-began > 15*sec {
				t.Errorf("a reading was not saved %v after the restart", *unsaved-began)
			}
		})
	}
}

func TestRoutersFindAWriterThatHasNoSeat(t *testing.T) {
	c := newCluster(t, 1)
	seats := c.members(0)
	seats[2].kill()
	c.Run(8 * sec)
	guest := c.members(0)[2]
	unsaved := c.lastUnsaved(c.others(append(seats, guest)...))
	for _, n := range seats[:2] {
		n.Pause()
		c.After(1500*ms, n.Resume)
		c.Run(2 * sec)
	}
	if guest.findGroup(0).newestWriter() == nil {
		t.Fatal("the guest does not write")
	}
	began := c.Elapsed()
	c.Run(10 * sec)
	if *unsaved > began {
		t.Errorf("a reading was not saved %v after the guest began to write", *unsaved-began)
	}
}

func TestAResendIsSettledAfterAllMembersAreEmptiedInTurn(t *testing.T) {
	for seed := range long.Choose[uint64](2, 24) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, seed)
			members := c.members(0)
			sender := c.others(members...)[0]
			c.drive(sender)
			c.Run(c.Between(0, 20*sec))
			c.Random.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
			var readings []reading.Reading
			var want []reading.Status
			for _, n := range members {
				readings = append(readings, c.reading(0, c.Millis()), c.reading(0, c.Millis()+1))
				want = append(want, reading.Saved, reading.Late)
				sender.want(readings[len(readings)-2:][:1], reading.Saved)
				c.Run(time.Duration(seed%3) * 6 * sec)
				n.kill()
				n.disk.Wipe()
				n.start()
				c.await(20*sec, "its health", func() bool { return n.health() == nil })
			}
			members[seed%3].kill() // The others must still have a copy.
			c.Run(2 * sec)
			sender.want(readings, want...)
		})
	}
}

func TestAfterAPowerCutALongGraceDelaysNoHealthAndStillSavesTheOutage(t *testing.T) {
	c := newCluster(t, 1, func(f *city.File) { f.GraceMS = 40_000 })
	c.drive(c.nodes...)
	c.Run(3 * sec)
	for _, n := range c.nodes {
		n.powerOff()
	}
	c.Run(5 * sec) // to a second after the mark
	taken := []reading.Reading{c.reading(0, c.Millis())}
	c.Run(10 * sec)
	for _, n := range c.nodes {
		n.start()
	}
	c.awaitHealth(15 * sec)
	c.nodes[1].want(taken, reading.Saved)
	c.await(25*sec, "the first second's frame", func() bool { return c.deliveredAt[groupSecond{0, c.first}] != 0 })
	c.fetch()
	if !c.frames[groupSecond{0, c.first}].Unobserved {
		t.Error("a second whose grace was interrupted counts as observed")
	}
}

func TestAStationThatHasLostItsSeatsIsHealthyOnlyOnceItsLastEpochsAreClosed(t *testing.T) {
	c := newCluster(t, 1, func(f *city.File) { f.GraceMS = 40_000 })
	n := c.members(0)[1]
	n.kill()
	c.ask(control.Request{Drain: &n.Name})
	c.await(30*sec, "a substitute", func() bool { return !slices.Contains(c.row(0).Members, n.id) })
	n.start()
	c.await(60*sec, "its health", func() bool { return n.health() == nil })
	if !c.row(0).Epochs[1].Closed {
		t.Error("it is healthy while the loss of one more member would stop an epoch")
	}
}

func TestAFrameCanBeFetchedAsSoonAsItIsDelivered(t *testing.T) {
	c := newCluster(t, 1)
	c.runTo(520 * ms)
	n, at := c.nodes[0], groupSecond{0, c.Second() - 1}
	c.fetched[n.Name] = map[groupSecond]bool{}
	n.Do(func(now node.Now) { n.Receive(now, mergerName, &wire.FetchRequest{From: at.second, To: at.second}) })
	c.Run(20 * ms)
	if c.deliveredAt[at] == 0 || !c.fetched[n.Name][at] {
		t.Errorf("it was delivered at %v, and fetched: %v", c.deliveredAt[at], c.fetched[n.Name][at])
	}
}

func TestAnEmptiedStationThatHasLostItsSeatsBecomesHealthy(t *testing.T) {
	c := newCluster(t, 1)
	n := c.members(0)[1]
	c.drive(c.others(n)...)
	n.kill()
	n.disk.Wipe()
	c.ask(control.Request{Drain: &n.Name})
	c.Run(15 * sec)
	n.start()
	c.awaitHealth(10 * sec)
}

func TestAStationIsNotHealthyWhileItsGroupHasNoSpareForWantOfIt(t *testing.T) {
	c := newCluster(t, 1)
	members := c.members(0)
	for _, n := range c.others(members...) {
		n.kill()
	}
	hasNoSpare := func() bool {
		return slices.ContainsFunc(c.row(0).Epochs, func(e epoch.Epoch) bool { return !e.Closed && len(e.Members) == 2 })
	}
	members[2].Pause()
	c.await(30*sec, "an epoch of two", hasNoSpare)
	members[2].Resume()
	c.Run(sec)
	c.await(60*sec, "its health", func() bool { return members[2].health() == nil })
	if hasNoSpare() {
		t.Error("it is healthy while the loss of another member would stop the group")
	}
}

func TestTheFirstResendIsSettledThoughTheWritersLogLacksPartOfItsSecond(t *testing.T) {
	c := newCluster(t, 1)
	home, sender := c.nodes[0], c.others(c.members(0)...)[0]
	c.drive(sender)
	c.Run(2*sec + 400*ms)
	readings := []reading.Reading{c.reading(0, c.Millis())}
	home.Pause()
	sender.want(readings, reading.Saved)
	home.Resume()
	c.Run(20 * sec)
	if home.findGroup(0).newestWriter() == nil {
		t.Fatal("the home does not write again")
	}
	sender.want(readings, reading.Saved)
}

func TestANewMemberHasTheFramesBeforeTheOldEpochIsClosed(t *testing.T) {
	c := newCluster(t, 1, func(f *city.File) { f.GraceMS = 3000 })
	before := c.members(0)
	c.ask(control.Request{Drain: &before[2].Name})
	c.await(5*sec, "a substitute", func() bool { return !slices.Contains(c.members(0), before[2]) })
	joined := slices.DeleteFunc(c.members(0), func(n *testNode) bool { return slices.Contains(before, n) })[0]
	c.Run(4 * sec)
	if joined.frames.GroupRestored(0) != nil {
		t.Error("it is still copying")
	}
}
