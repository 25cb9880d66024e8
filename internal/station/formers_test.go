package station

import (
	"slices"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

// A poll counts the members of group 0 by what they say of a frame, and of themselves.
type poll struct{ have, deny, copies int }

func (c *cluster) pollMembers(at reading.Second) (p poll) {
	const id = 1 << 40
	c.Tap = func(_, _ string, m wire.Message) {
		if reply, ok := m.(*wire.FetchReply); ok && reply.ID == id && !reply.NotYet {
			p.deny++
		}
	}
	for _, n := range c.members(0) {
		n.Do(func(now node.Now) {
			if n.frames.Has(wire.Series{}, at) {
				p.have++
			} else {
				n.Receive(now, mergerName, &wire.FetchRequest{ID: id, From: at, To: at})
			}
			if !n.findGroup(0).report(now).Copying {
				p.copies++
			}
		})
	}
	c.Run(sec)
	return p
}

// The deaths are so far apart that each epoch closes, and so close that no substitute has anybody to copy from.
func TestFramesAreNotGivenUpWhileMembersThatDiedInTurnMayHaveThem(t *testing.T) {
	t.Parallel()
	for name, fate := range map[string]struct {
		befall func(*cluster, *testNode)
		want   poll
	}{
		"they return":        {func(_ *cluster, n *testNode) { n.start() }, poll{have: 3, copies: 3}},
		"they return empty":  {func(_ *cluster, n *testNode) { n.disk.Wipe(); n.start() }, poll{deny: 3, copies: 3}},
		"they are forgotten": {func(c *cluster, n *testNode) { c.ask(control.Request{Forget: &n.Name}) }, poll{deny: 3, copies: 3}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newRing(t, 1, withLate, func(f *city.File) { f.ArchiveDays = 1 })
			at, old := c.Second(), c.members(0)
			c.nodes[0].want(c.someReadings(1), reading.Saved)
			c.Run(5 * sec)
			for _, n := range old {
				n.kill()
				c.Run(8 * sec)
			}
			c.Run(90 * sec)
			for range 4 {
				if p := c.pollMembers(at); p != (poll{}) {
					t.Fatalf("while they are away, the members say %+v", p)
				}
			}
			if awaited := c.members(0)[0].frames.AwaitedFormers(0); !slices.Contains(awaited, old[2].ID) {
				t.Errorf("a member names only %v", awaited)
			}
			for _, n := range old {
				fate.befall(c, n)
			}
			var p poll
			for range 180 {
				p = c.pollMembers(at)
				if fate.want.deny == 0 && p.deny == 3 {
					t.Fatalf("all members deny a frame that is on its way: %+v", p)
				}
			}
			if p != fate.want {
				t.Errorf("in the end they say %+v", p)
			}
			c.awaitHealth(30 * sec)
		})
	}
}

func TestFramesAreMadeOfSecondsThatWereInDoubtBeyondTheRetention(t *testing.T) {
	t.Parallel()
	c := newRing(t, 1, withLate, func(f *city.File) { f.ArchiveDays, f.RetentionS = 1, 20 })
	from, pair := c.Second(), c.stations(0, 1)
	c.Run(5 * sec)
	c.nodes[0].want(c.someReadings(1), reading.Saved)
	pair[0].kill()
	pair[1].kill()
	c.Run(100 * sec)
	to := c.Second()
	c.ask(control.Request{Drain: &pair[1].Name})
	c.Run(150 * sec)
	c.ask(control.Request{Forget: &pair[0].Name})
	pair[1].start()
	c.Run(60 * sec)
	for _, n := range c.members(0) {
		for at := from; at < to; at++ {
			if !c.row(0).IsEmpty(at) && !n.frames.Has(wire.Series{}, at) {
				t.Fatalf("%s lacks the frame of second %d", n.Name, at-from)
			}
		}
	}
}

func TestNoFormerMemberIsAwaitedForTheSecondsOfAStop(t *testing.T) {
	t.Parallel()
	c := newRing(t, 1, withLate, func(f *city.File) { f.ArchiveDays = 1 })
	for _, n := range c.nodes {
		n.kill()
	}
	c.Run(100 * sec)
	stopped := c.Second() - 10
	for _, n := range c.nodes {
		n.start()
	}
	c.awaitHealth(60 * sec)
	c.nodes[0].kill()
	c.Run(90 * sec)
	for _, n := range c.members(0) {
		if n.arrivals.Seek(wire.Series{Delay: wire.ArrivalsDelay}, stopped, stopped+40) {
			t.Errorf("%s awaits %v", n.Name, n.arrivals.AwaitedFormers(0))
		}
	}
}

// No chain proves a later frame, so one is taken only for a group that has epochs of 0.9.0.
func TestAFormerMemberCannotForgeALaterFrameAndIsListedInTheStatus(t *testing.T) {
	t.Parallel()
	c := newRing(t, 1, withLate)
	at, old := c.Second(), c.members(0)
	c.nodes[0].want(c.someReadings(1), reading.Saved)
	c.Run(45 * sec)
	for _, n := range old {
		n.kill()
		c.Run(8 * sec)
	}
	c.Run(30 * sec)
	thief, forged := old[2], frame.Frame{Second: at, Shares: []frame.Share{{Slots: reading.AllSlots, Speeds: []reading.Speed{777}, X: []uint16{0}, Y: []uint16{0}}}}
	forged.Delay = 40
	c.ask(control.Request{Drain: &thief.Name})
	thief.disk.Wipe()
	thief.start()
	c.Run(3 * sec)
	thief.Do(func(now node.Now) { thief.frames.Add(now, forged.Encode()) })
	c.Run(2 * time.Minute)
	for _, n := range old[:2] {
		c.ask(control.Request{Forget: &n.Name})
	}
	c.Run(2 * time.Minute)
	for _, n := range c.members(0) {
		if n.frames.Has(wire.Series{Delay: 40}, at+40) {
			t.Errorf("%s has the forged frame", n.Name)
		}
	}
	if former := c.status().Groups[0].Former; !slices.Contains(former, int32(thief.id)) {
		t.Errorf("the former members are %v, without %s", former, thief.Name)
	}
}

func TestABannedStationThatRunsOnIsNotListenedTo(t *testing.T) {
	t.Parallel()
	c := newRing(t, 1)
	c.Run(10 * sec)
	member, thief, replies := c.nodes[0], c.nodes[2], 0
	const id = 1 << 50
	earlier := c.Tap
	c.Tap = func(from, to string, m wire.Message) {
		if reply, is := m.(*wire.RepairReply); is && reply.ID == id {
			replies++
		}
		if earlier != nil {
			earlier(from, to, m)
		}
	}
	ask := func() {
		member.Do(func(now node.Now) {
			member.Receive(now, thief.Name, &wire.RepairRequest{ID: id, From: c.first, To: c.Second()})
		})
		c.Run(3 * sec)
	}
	ask()
	if replies != 1 {
		t.Fatalf("it got %d replies before the ban", replies)
	}
	thief.cutFromCoordinator() // or it would stop when it is told to
	c.ask(control.Request{Ban: &control.Ban{Node: thief.Name}})
	c.Run(3 * sec)
	ask()
	if replies != 1 {
		t.Error("it got a reply after the ban")
	}
}
