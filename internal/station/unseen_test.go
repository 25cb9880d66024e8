package station

import (
	"slices"
	"testing"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/observation"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
)

// expectSignOfLoss requires the first group's frame to tell a second from one of an empty road.
func (c *cluster) expectSignOfLoss(second reading.Second) {
	c.Helper()
	if f, framed := c.frames[groupSecond{0, second}]; framed && f.Missed() == 0 && len(f.SilentIn(f.Group)) == 0 && len(f.Refused) == 0 {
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
	c := newRing(t, 1)
	c.Run(5 * sec)
	far, second := c.nodes[4], c.Second()
	far.Do(func(now node.Now) { far.Shed(now, c.lot(100, c.Millis())) })
	far.kill()
	far.start()
	c.Run(10 * sec)
	c.expectSignOfLoss(second)
}

func TestAllThatAFarStationShedsBeforeItDiesIsCounted(t *testing.T) {
	t.Parallel()
	c := newRing(t, 1)
	c.Run(5 * sec)
	far, second := c.nodes[4], c.Second()
	c.nodes[0].offer(c.lot(100, c.Millis())...)
	for _, n := range []int{1, 99} {
		c.Run(ms)
		far.Do(func(now node.Now) { far.Shed(now, c.lot(n, second.Millis())) })
	}
	far.kill()
	far.start()
	c.Run(10 * sec)
	if got := c.missedBy(0, second); got < 0.5 && len(c.silentIn(0, second)) == 0 {
		t.Errorf("half were shed, and the frame says %v", got)
	}
}

func TestStrandedBusesBesideOtherTrafficAreNoEmptyRoad(t *testing.T) {
	t.Parallel()
	c := newRing(t, 1)
	far := c.nodes[4]
	c.Every(100*ms, func() {
		c.nodes[0].offer(c.lot(1, c.Millis())...)
		if far.Running() {
			bus := c.lot(1, c.Millis())[0]
			bus.Attributes = reading.AttributesOf(reading.NoHeading, reading.Bus)
			far.offer(bus)
		}
	})
	c.Run(12 * sec)
	died := c.Second()
	far.kill()
	c.Run(15 * sec)
	c.expectSignOfLoss(died + 8)
}

// A frame does not say where in its cell a refused reading lay. So observed is a floor and refused_share a ceiling, even for a street that had them all.
func TestABurstOfRefusalsIsAReasonOfItsOwnAndItsFiguresHoldForAnyStreetOfItsCell(t *testing.T) {
	t.Parallel()
	c := newRing(t, 1)
	c.Run(5 * sec)
	first := c.Second()
	c.Every(100*ms, func() { c.nodes[0].offer(c.lot(10, c.Millis())...) })
	c.Run(10 * sec)
	c.nodes[0].offer(c.lot(300, c.Millis()-4000)...)
	c.Run(15 * sec)
	for _, seconds := range []reading.Second{12, 20} {
		var facts observation.Facts
		for second := first; second < first+seconds; second++ {
			for _, r := range c.frames[groupSecond{0, second}].Refused {
				facts.Refusals.Add(observation.Refusals{Refused: uint64(r.Readings), Saved: uint64(r.Saved)})
			}
		}
		inCell := 100 * uint64(seconds)
		for count, want := range map[uint64]float64{10: 0.25, inCell: 1} { // a quiet street, and the whole cell
			a := answer.Answer{Count: count}
			facts.Describe(&a, float64(seconds), count)
			public := api.Answer{Status: api.OK, Count: count, Observed: a.Observed, Refused: a.Refused, RefusedShare: a.RefusedShare()}
			if a.Observed != want || a.Refused != 300 || a.RefusedShare() < 300/float64(300+count) || !slices.Equal(public.FindDoubt(api.WholeWindow), []string{api.DoubtRefused}) {
				t.Errorf("the cell saved 100 readings a second and refused 300, and %d of %d s give %+v", count, seconds, public)
			}
		}
	}
}

// No node can tell the feed from an empty road any sooner.
func TestALateFeedShowsFromItsFirstArrival(t *testing.T) {
	t.Parallel()
	const lagMS = 4000
	for _, readings := range []int{0, 20} {
		c := newRing(t, 1)
		c.Run(10 * sec)
		c.runTo(0)
		arrival := c.Second()
		c.Every(100*ms, func() { c.nodes[0].offer(c.lot(readings, c.Millis()-lagMS)...) })
		c.Run(10 * sec)
		for second := arrival - lagMS/1000; second < arrival+8; second++ {
			f, framed := c.frames[groupSecond{0, second}]
			if want := readings > 0 && second >= arrival; !framed || f.Missed() > 0 || f.HomeSilent || len(f.Refused) > 0 != want {
				t.Errorf("with %d readings at a time, second %d has %+v", readings, second-arrival, f.Refused)
			}
		}
	}
}
