package station

import (
	"testing"

	"github.com/gridline/gridline/internal/lab/known"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
)

// expectSignOfLoss requires the first group's frame to tell a second from one of an empty road.
func (c *cluster) expectSignOfLoss(second reading.Second) {
	c.Helper()
	if f, framed := c.frames[groupSecond{0, second}]; framed && f.Missed() == 0 && !f.HomeSilent && len(f.Refused) == 0 {
		c.Errorf("second %d lacks its readings, and shows nothing of it", second)
	}
}

func TestSendersThatAFarStationStrandsAreNoEmptyRoad(t *testing.T) {
	t.Parallel()
	c := newRing(t, 1)
	far := c.nodes[4]
	c.Every(100*ms, func() {
		if far.Running() {
			far.offer(c.lot(20, c.Millis())...)
		}
	})
	c.Run(12 * sec)
	died := c.Second()
	far.kill()
	c.Run(15 * sec)
	c.expectSignOfLoss(died + 8)
}

func TestASecondWhoseShedCountDiesIsNotFullyObserved(t *testing.T) {
	t.Parallel()
	known.Bug(t, "counts-of-lost-readings-die-with-a-station")
	c := newRing(t, 1)
	c.Run(5 * sec)
	far, second := c.nodes[4], c.Second()
	far.Do(func(now node.Now) { far.Shed(now, c.lot(100, c.Millis())) })
	far.kill()
	far.start()
	c.Run(10 * sec)
	c.expectSignOfLoss(second)
}

func TestTheFirstSecondOfALateFeedIsNoEmptyRoad(t *testing.T) {
	t.Parallel()
	known.Bug(t, "a-late-feed-begins-as-an-empty-road")
	c := newRing(t, 1)
	c.Run(10 * sec)
	const lagMS = 4000
	first := reading.SecondOf(c.Millis() - lagMS)
	c.Every(100*ms, func() { c.nodes[0].offer(c.lot(20, c.Millis()-lagMS)...) })
	c.Run(10 * sec)
	c.expectSignOfLoss(first + 1)
}
