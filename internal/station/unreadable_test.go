package station

import (
	"slices"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/lab/known"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/reading"
)

// In these tests reads fail for a while, as on shared storage, and no byte on any disk is wrong.

func (c *cluster) wantFrame(at reading.Second) {
	c.Helper()
	for _, n := range c.members(0) {
		if len(slices.Collect(n.storedFrames(at, at))) == 0 {
			c.Errorf("%s lacks the frame", n.Name)
		}
	}
}

func TestFilesThatCannotBeReadAtAStartAreKept(t *testing.T) {
	t.Parallel()
	for _, folder := range []string{"frames/", "digests/"} {
		t.Run(folder, func(t *testing.T) {
			t.Parallel()
			c := newRing(t, 1)
			at := c.Second()
			c.Run(3 * time.Minute)
			for _, n := range c.nodes {
				n.Failed = func(error) {}
				n.disk.FailReads(folder)
			}
			c.powerCut()
			c.Run(40 * sec)
			for _, n := range c.nodes {
				n.disk.FailReads()
			}
			c.powerCut()
			c.awaitHealth(30 * sec)
			c.wantFrame(at)
			c.members(0)[0].startEmpty()
			c.awaitHealth(30 * sec)
			for _, n := range c.members(0) {
				if _, known := n.digestOf(n.findGroup(0).epochAt(at), at); !known {
					t.Errorf("%s lacks the digest", n.Name)
				}
			}
		})
	}
}

func TestFramesThatOnceCouldNotBeReadAreCopiedBeforeTheirStationsAreDrained(t *testing.T) {
	t.Parallel()
	for name, failFor := range map[string]time.Duration{"before the drains": 0, "during the drains": 3 * time.Minute} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newRing(t, 1, func(f *city.File) { f.ResendHorizonS = 10 })
			c.Run(5 * time.Minute)
			old, at, lastSecond := c.members(0), c.first+100, c.Second()
			for _, n := range old {
				n.disk.FailReads("frames/")
				if read := slices.Collect(n.storedFrames(c.first, lastSecond-60)); read != nil {
					t.Fatalf("%s reads %d frames", n.Name, len(read))
				}
				c.After(failFor+sec, func() { n.disk.FailReads() })
			}
			c.Run(2 * sec)
			for _, n := range old {
				c.ask(control.Request{Drain: &n.Name})
			}
			c.await(10*time.Minute, "the drains", func() bool {
				return !slices.ContainsFunc(old, func(n *testNode) bool { return !c.state.View.Nodes[n.Name].Drained })
			})
			c.wantFrame(at)
		})
	}
}

func TestFramesAreMadeOfALogThatCouldNotBeReadForAWhile(t *testing.T) {
	t.Parallel()
	c := newRing(t, 1)
	at := c.Second()
	c.nodes[0].want(c.someReadings(1), reading.Saved)
	c.Run(30 * sec)
	for _, n := range c.nodes {
		n.powerOff()
		image := n.disk.Snapshot()
		delete(image, "frames/")
		n.disk.Rollback(image)
		n.start()
		n.disk.FailReads(LogFolder + "/")
	}
	c.Run(10 * sec)
	for _, n := range c.nodes {
		n.disk.FailReads()
	}
	c.awaitHealth(30 * sec)
	c.wantFrame(at)
}

// Digests are read only at a start, so this is a disk on which only some old files can never be read again.
func TestAStationWithABadSectorStartsAndCatchesUp(t *testing.T) {
	t.Parallel()
	known.Bug(t, "a-bad-sector-keeps-a-station-from-starting")
	c := newRing(t, 1)
	c.Run(time.Minute)
	n := c.members(0)[0]
	n.Failed = func(err error) { t.Errorf("the station has stopped: %v", err) }
	n.disk.FailReads("digests/")
	n.kill()
	n.start()
	c.awaitHealth(30 * sec)
}
