package station

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/lab/sim"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/wire"
)

// Station 0 is paired with stations 1 and 5, which may share a machine.
func (c *cluster) skewPartnersOfTheFirst(skew time.Duration) {
	c.nodes[1].Skew, c.nodes[5].Skew = skew, skew
	for range 100 {
		c.nodes[0].offer(c.reading(0, c.Millis()), c.reading(9, c.Millis()))
		c.Run(100 * ms)
	}
	c.Run(10 * sec)
}

func TestWrongClocksInTwoOfAStationsGroupsDoNotOutvoteItsRightOne(t *testing.T) {
	t.Parallel()
	for _, skew := range []time.Duration{time.Hour, -time.Hour} {
		c := newRing(t, 1)
		c.skewPartnersOfTheFirst(skew)
		c.mustHaveSavedAll()
	}
}

func TestAStationThatIsOutvotedWithoutCoordinatorsCallsNoRecentReadingExpired(t *testing.T) {
	t.Parallel()
	c := newRing(t, 1)
	saved := c.someReadings(1)
	c.nodes[0].want(saved, reading.Saved)
	c.Run(5 * sec)
	c.Host(coordinatorName).Kill()
	c.Run(5 * sec)
	c.Every(100*ms, func() { c.nodes[0].offer(saved...) })
	c.skewPartnersOfTheFirst(time.Hour)
	if c.told[reading.Expired] > 0 {
		t.Errorf("senders were told %v", c.told)
	}
}

func TestAWriterThatIsCutOffFromOnlyTheCoordinatorsCostsNoReading(t *testing.T) {
	t.Parallel()
	c := newRing(t, 1)
	c.drive(c.nodes[1:]...)
	heal := c.Impair(sim.Across(c.nodes[0].Name, coordinatorName), sim.Conditions{Cut: true})
	c.Run(50 * sec)
	heal()
	c.Run(20 * sec)
	last := c.stop()
	c.mustHaveSavedAll()
	c.mustBePrompt(last, sec)
}

func TestKeptReadingsDoNotWaitBehindThoseOfSecondsInDoubt(t *testing.T) {
	t.Parallel()
	c := newRing(t, 1, func(f *city.File) { f.LateS = 300 })
	sender, doubtful := c.nodes[5], c.someReadings(300)
	c.nodes[0].powerOff()
	c.nodes[1].powerOff()
	unknown := slices.Repeat([]reading.Status{reading.Unknown}, len(doubtful))
	sender.want(doubtful, unknown...)
	c.Run(30 * sec)
	sender.isolate()
	sender.want(c.someReadings(len(doubtful)), unknown...)
	sender.rejoin()
	c.Run(30 * sec)
	if sender.router.Kept() != len(doubtful) {
		t.Errorf("it keeps %d readings, and only %d are of a second in doubt", sender.router.Kept(), len(doubtful))
	}
}

func TestAHomeThatReturnsLeadsOnlyOnceItHasTheArrivals(t *testing.T) {
	t.Parallel()
	for _, away := range []time.Duration{sec, 40 * sec} {
		t.Run(fmt.Sprint(away), func(t *testing.T) {
			c := newRing(t, 1, func(f *city.File) { f.LateS = 300 })
			home, sender, delayed := c.nodes[0], c.nodes[3], c.someReadings(1)
			c.Run(70 * sec)
			home.kill()
			home.disk.Wipe()
			c.Run(away)
			c.Tap = func(_, to string, m wire.Message) { // The copy takes long.
				if reply, is := m.(*wire.RepairReply); is && to == home.Name {
					reply.ID = 0
				}
			}
			home.start()
			c.Run(40 * sec)
			sender.want(delayed, savedDelayed)
			c.Tap = nil
			c.await(time.Minute, "its lead", func() bool { return home.writes(0) })
		})
	}
}

func TestAReadingThatComesBeforeTheSweepIsSavedWhileLoansChange(t *testing.T) {
	t.Parallel()
	c := newRing(t, 1)
	c.Delay = 15 * ms
	for second := range 40 {
		c.runTo(300 * ms)
		c.nodes[2].offer(c.reading(0, c.Millis()-400))
		c.Run(400 * ms)
		switch second % 12 {
		case 0:
			c.lend(0, view.Transfer{To: 3, Slots: reading.AllSlots})
		case 4:
			c.lend(0, view.Transfer{To: 4, Slots: reading.AllSlots})
		case 8:
			c.lend(0)
		}
	}
	c.Run(3 * sec)
	c.mustHaveSavedAll()
}
