package station

import (
	"testing"
	"time"

	"github.com/gridline/gridline/internal/lab/sim"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

// loseThePairBesideACutOffSpare returns a second up to which group 0's spare has the frames. The record is later.
func (c *cluster) loseThePairBesideACutOffSpare(justBefore func(heal func())) (framed reading.Second) {
	spare := c.nodes[2]
	c.drive(c.stations(3)...)
	c.Run(20 * sec)
	framed = c.Second() - 3
	heal := c.Impair(func(from, to string) bool {
		return to == spare.Name && (from == c.nodes[0].Name || from == c.nodes[1].Name)
	}, sim.Conditions{Loses: 1})
	c.Run(7 * sec)
	justBefore(heal)
	c.nodes[0].powerOff()
	c.nodes[1].powerOff()
	c.stopped = true
	heal()
	c.Run(time.Minute)
	c.awaitAllHealthy(time.Minute)
	return framed
}

func TestTheFramesOfASpareThatWasCutOffReachTheNewMembersAfterBothOfAPairHaveDied(t *testing.T) {
	t.Parallel()
	for name, justBefore := range map[string]func(c *cluster, heal func()){
		"it stays cut off": func(*cluster, func()) {},
		"it gets one more frame": func(c *cluster, heal func()) {
			spare, id := c.nodes[2], c.row(0).Epochs[1].ID
			heal()
			c.Impair(func(from, _ string) bool { return from == spare.Name && c.nodes[0].Running() }, sim.Conditions{Loses: 1})
			before := spare.chains.Of(id).Newest()
			c.await(3*sec, "a frame", func() bool { return spare.chains.Of(id).Newest() != before })
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newRing(t, 1)
			framed := c.loseThePairBesideACutOffSpare(func(heal func()) { justBefore(c, heal) })
			c.auditSaved(0, framed)
			for _, id := range c.row(0).Members {
				c.nodes[id].startEmpty()
				c.awaitAllHealthy(time.Minute)
			}
			c.auditSaved(0, framed)
		})
	}
}

// forgeChain has a station replace its frame of one second of group 0, and make its digests fit.
func (n *testNode) forgeChain(forged frame.Frame) {
	n.Do(func(now node.Now) {
		e := n.cluster.row(0).Epochs[1]
		own := n.chains.Of(e.ID)
		span := own.Before(own.Newest(), chainReplyDigests)
		span.Digests[forged.Second-span.Base.Second-1], _ = frame.Digest(forged.Encode())
		link := span.Base
		for _, digest := range span.Digests {
			own.Add(link, digest)
			link = link.Next(digest)
		}
		n.frames.KeepOnly(0, forged.Second, nil)
		n.frames.Add(now, forged.Encode())
	})
}

func (n *testNode) holds(f frame.Frame) (held bool) {
	n.Do(func(node.Now) {
		read := n.frames.Read(wire.Series{Group: f.Group}, f.Second, f.Second)
		defer read.Finish()
		for _, b := range read.Run() {
			held = held || string(b) == string(f.Encode())
		}
	})
	return held
}

func TestWhatAStolenSpareHasClaimedOfRecordedSecondsDoesNotLast(t *testing.T) {
	t.Parallel()
	for _, until := range []string{"it is banned", "the pair returns"} {
		t.Run(until, func(t *testing.T) {
			t.Parallel()
			c := newRing(t, 1)
			thief, forged := c.nodes[2], frame.Frame{Second: c.first + 5}
			c.loseThePairBesideACutOffSpare(func(func()) { thief.forgeChain(forged) })
			var others []*testNode
			for _, id := range c.row(0).Members {
				if n := c.nodes[id]; n != thief {
					others = append(others, n)
				}
			}
			if !others[0].holds(forged) {
				t.Fatal("the frame has not been copied")
			}
			if until == "it is banned" {
				thief.Failed = func(error) {}
				c.ask(control.Request{Ban: &control.Ban{Node: thief.Name}})
			} else {
				c.nodes[0].start()
				c.nodes[1].start()
			}
			c.Run(40 * sec)
			for _, n := range others {
				if n.holds(forged) {
					t.Errorf("%s keeps it", n.Name)
				}
				n.kill()
				n.start()
				c.await(10*sec, "its start", func() bool { return n.view != nil })
				if n.holds(forged) {
					t.Errorf("%s has it again after a restart", n.Name)
				}
				c.Run(20 * sec)
				if has := n.frames.Has(wire.Series{}, forged.Second); has != (until == "the pair returns") {
					t.Errorf("%s has a frame of that second: %v", n.Name, has)
				}
			}
		})
	}
}

func TestABanDropsNoFrameThatAWitnessHadFromItsWriter(t *testing.T) {
	t.Parallel()
	c := newRing(t, 1)
	spare, second := c.nodes[2], c.first+5
	c.loseThePairBesideACutOffSpare(func(func()) {})
	spare.Do(func(node.Now) {
		spare.chains.Unverified(c.row(0).Epochs[1].ID, 0).Add(epoch.Link{Second: second - 1}, epoch.Hash{1})
	})
	for _, n := range c.nodes[3:] {
		n.kill()
	}
	c.ask(control.Request{Ban: &control.Ban{Node: c.nodes[0].Name}})
	c.Run(5 * sec)
	if !spare.frames.Has(wire.Series{}, second) {
		t.Error("the frame is gone")
	}
}

// keepsTheFramesOfASpareWithGaps has the spare hear its pair only now and then, while they never hear it. Then they die, and its disk is replaced.
func keepsTheFramesOfASpareWithGaps(t *testing.T, start time.Duration, gaps int) {
	c := newRing(t, 1)
	spare := c.nodes[2]
	ofPair := func(name string) bool { return name == c.nodes[0].Name || name == c.nodes[1].Name }
	c.drive(c.stations(3)...)
	c.Run(start)
	c.Impair(func(from, to string) bool { return from == spare.Name && ofPair(to) }, sim.Conditions{Loses: 1})
	for range gaps {
		heal := c.Impair(func(from, to string) bool { return to == spare.Name && ofPair(from) }, sim.Conditions{Loses: 1})
		c.Run(sec)
		heal()
		c.Run(2 * sec)
	}
	c.nodes[0].powerOff()
	c.nodes[1].powerOff()
	c.stopped = true
	var held []reading.Second
	for second := c.first; second < c.Second(); second++ {
		if spare.frames.Has(wire.Series{}, second) {
			held = append(held, second)
		}
	}
	c.Run(time.Minute)
	c.awaitAllHealthy(time.Minute)
	spare.startEmpty()
	c.awaitAllHealthy(time.Minute)
	for _, second := range held {
		if !spare.frames.Has(wire.Series{}, second) {
			t.Errorf("with gaps from %v on, the frame of second %d is lost; the record is %d", start, second-c.first, c.row(0).Epochs[1].Record.Second-c.first)
		}
	}
}

func TestTheFramesOfASpareAreCopiedWhereverItsGapIs(t *testing.T) {
	t.Parallel()
	for i := range time.Duration(epoch.RecordPeriod) {
		keepsTheFramesOfASpareWithGaps(t, 20*sec+i*sec, 1)
	}
}

func TestTheFramesBetweenASparesGapsAreCopied(t *testing.T) {
	t.Parallel()
	keepsTheFramesOfASpareWithGaps(t, 20*sec, 4)
}
