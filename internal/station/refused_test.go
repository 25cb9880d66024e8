package station

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/lab/long"
	"github.com/gridline/gridline/internal/lab/sim"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
)

// refusedBySecond adds up the refusals of all frames.
func (c *cluster) refusedBySecond() (bySecond map[reading.Second]int, total int) {
	bySecond = map[reading.Second]int{}
	for at, o := range c.frames {
		for _, r := range o.Refused {
			bySecond[at.second] += int(r.Readings)
			total += int(r.Readings)
		}
	}
	return bySecond, total
}

// mistimed offers readings, and counts those that are refused by the second in which their sender is told.
func (s *testNode) mistimed(told map[reading.Second]int, readings ...reading.Reading) {
	s.Do(func(now node.Now) {
		s.Offer(now, readings, func(statuses []reading.Status) {
			for _, status := range statuses {
				if status != reading.Late && status != reading.Early && status != reading.Expired {
					s.cluster.Fatalf("a reading is %v", status)
				}
				told[s.cluster.Second()]++
			}
		})
	})
}

func TestEveryRefusedReadingCountsInTheSecondInWhichItsSenderIsTold(t *testing.T) {
	long.Only(t, "each feed runs for minutes")
	t.Parallel()
	const second, hour = sec, time.Hour
	type feed struct {
		every time.Duration
		sizes []int           // in turn
		ages  []time.Duration // likewise
	}
	for name, f := range map[string]feed{
		"steady":                   {second, []int{50}, []time.Duration{3 * second}},
		"one vehicle":              {second, []int{1}, []time.Duration{3 * second}},
		"wavering in size":         {second, []int{12, 8, 5, 10}, []time.Duration{3 * second}},
		"with a varying delay":     {125 * ms, []int{100}, []time.Duration{5 * second, 59 * second, 31 * second, 7 * second, 44 * second}},
		"polled":                   {5 * second, []int{50}, []time.Duration{8 * second}},
		"polled every few minutes": {130 * second, []int{1, 50}, []time.Duration{8 * second}},
		"falling ever further":     {5 * second, []int{50}, []time.Duration{2 * second, 5 * second, 8 * second, 11 * second}},
		"just beyond the horizon":  {2 * second, []int{50}, []time.Duration{65 * second}},
		"expired":                  {second, []int{50}, []time.Duration{hour}},
		"early":                    {second, []int{50}, []time.Duration{-hour}},
	} {
		for _, receiver := range []int{0, 1, 3} { // the writer, the backup, and neither
			c := newRing(t, 1)
			c.Run(70 * second)
			told := map[reading.Second]int{}
			for i := range int(max(15*second/f.every, 2)) {
				c.nodes[receiver].mistimed(told, c.lot(f.sizes[i%len(f.sizes)], c.Millis()-f.ages[i%len(f.ages)].Milliseconds())...)
				c.Run(f.every)
			}
			c.Run(4 * second)
			c.fetch() // which fails if two members' frames differ
			if got, _ := c.refusedBySecond(); len(told) == 0 || !maps.Equal(got, told) {
				t.Errorf("%s, through station %d: senders were told of %v, and frames say %v", name, receiver, told, got)
			}
			c.mustHaveObservedAll()
		}
	}
}

func TestRefusalsAreByCellAndClassBesideWhatWasSaved(t *testing.T) {
	t.Parallel()
	c := newRing(t, 1)
	c.Run(5 * sec)
	c.runTo(100 * ms)
	cells, second := c.city.CellsOf(0), c.Second()
	var readings []reading.Reading
	add := func(n, cell int, class reading.Class, age int64) {
		for range n {
			r := c.newVehicle(cells[cell], c.Millis()-age)
			r.Attributes = reading.AttributesOf(90, class)
			readings = append(readings, r)
		}
	}
	add(100, 0, reading.Car, 0)
	add(7, 0, reading.Car, 3000)
	add(30, 0, reading.Bus, 3000)
	add(4, 1, reading.Bus, -60_000)
	add(2, 1, reading.Bus, 0)
	c.nodes[3].offer(readings...)
	c.Run(4 * sec)
	want := []frame.Refusal{
		{Cell: cells[0], Class: reading.Car, Readings: 7, Saved: 100}, {Cell: cells[0], Class: reading.Bus, Readings: 30},
		{Cell: cells[1], Class: reading.Bus, Readings: 4, Saved: 2},
	}
	if got := c.frames[groupSecond{0, second}].Refused; !slices.Equal(got, want) {
		t.Errorf("got %+v, want %+v", got, want)
	}
}

func TestRefusalsFollowSlotsThatAreLent(t *testing.T) {
	t.Parallel()
	for _, slots := range []reading.Slots{0xffff, reading.AllSlots} {
		c := newRing(t, 1)
		c.lend(c.city.CellsOf(0)[0], view.Transfer{To: 3, Slots: slots})
		c.Run(8 * sec)
		c.nodes[4].offer(c.lot(200, c.Millis()-3000)...)
		c.Run(4 * sec)
		if _, total := c.refusedBySecond(); total != 200 {
			t.Errorf("with slots %x transferred, %d of 200 are counted", slots, total)
		}
	}
}

func TestAChangeOfWriterLosesAtMostASecondOfRefusalsAndCountsNoneTwice(t *testing.T) {
	t.Parallel()
	for _, age := range []time.Duration{8 * sec, time.Hour} {
		for phase := time.Duration(0); phase < sec; phase += 230 * ms {
			c := newRing(t, uint64(phase))
			c.Run(10*sec + phase)
			for i := range 80 {
				if i == 30 {
					c.nodes[0].kill()
				}
				c.nodes[3].offer(c.lot(5, c.Millis()-age.Milliseconds())...)
				c.Run(100 * ms)
			}
			c.Run(4 * sec)
			told := c.told[reading.Late] + c.told[reading.Expired]
			if _, total := c.refusedBySecond(); told < 350 || total > told || total < told-50 {
				t.Errorf("%v old, at %v: senders were told of %d, and frames say %d", age, phase, told, total)
			}
		}
	}
}

func TestALateFeedDelaysNoFrame(t *testing.T) {
	t.Parallel()
	c := newRing(t, 1)
	c.Run(5 * sec)
	began := c.Second()
	c.Every(30*ms, func() { c.nodes[3].offer(c.lot(5, c.Millis()-time.Hour.Milliseconds())...) })
	c.Run(12 * sec)
	for second := began; second < began+10; second++ {
		sealAt := time.Duration(second+1-sim.StartTime)*sec + 500*ms
		if late := c.deliveredAt[groupSecond{0, second}] - sealAt; late < 0 || late > 3*ms {
			t.Errorf("second %d is sent %v after its grace", second-began, late)
		}
	}
}
