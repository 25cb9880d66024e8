package station

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/lab/sim"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/station/rounds"
)

func TestReadingsReceivedAnywhereAreSavedOnceAndDeliveredJustAfterTheGrace(t *testing.T) {
	t.Parallel()
	const hops = 3 // the seal's round trip, and the delivery
	for _, delay := range []time.Duration{ms, 20 * ms} {
		c := newRing(t, 1)
		c.Delay = delay
		c.drive(c.nodes...)
		c.Run(10 * sec)
		c.finish(525*ms + (hops+1)*delay)
		c.mustBePromptUnlessRepeatedAtTheClose(525*ms+hops*delay, delay)
		if c.slowestAck > 500*ms+rounds.ForwardMargin+30*ms+4*delay { // 500 ms is a round, and 30 ms the wait for other groups
			t.Errorf("a batch was answered after %v", c.slowestAck)
		}
		for _, s := range c.nodes {
			held, batches := s.router.Held()
			if err := s.health(); err != nil || held > 0 || batches > 0 {
				t.Errorf("station %d holds %d readings; health: %v", s.id, held, err)
			}
		}
	}
}

// A repeat that comes after the sweep needs a commit of its own, for which the seal waits.
func (c *cluster) mustBePromptUnlessRepeatedAtTheClose(within, extra time.Duration) {
	c.Helper()
	for at, when := range c.deliveredAt {
		end, limit := c.Elapsed()-time.Duration(c.Millis()-(at.second+1).Millis())*ms, within
		if slices.Contains(c.repeatedAtTheClose, at.second) {
			limit += extra
		}
		if at.second >= c.first && when-end > limit {
			c.Errorf("%+v was delivered after %v, want %v", at, when-end, limit)
		}
	}
}

func TestOnlyARepeatAtTheCloseDelaysAFrameOverSlowLinks(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		c := newRing(t, seed)
		c.Delay = 20 * ms
		c.drive(c.nodes...)
		c.Run(10 * sec)
		c.mustBePromptUnlessRepeatedAtTheClose(525*ms+3*c.Delay, c.Delay)
	}
}

func TestReadingsThatComeAroundTheEndOfTheGraceDelayTheFrameByOneCommitAtMost(t *testing.T) {
	t.Parallel()
	checkReadingsAroundTheEndOfTheGrace(t, 5) // a last commit, the seal, and the delivery
}

func checkReadingsAroundTheEndOfTheGrace(t *testing.T, hops time.Duration) {
	for first := 450 * ms; first < 500*ms; first += 9 * ms {
		for second := 500 * ms; second < 530*ms; second += 9 * ms {
			c := newRing(t, 1)
			c.Delay = 20 * ms
			offer := func(ago int64) {
				for cell := range grid.Cell(c.city.Grid.Cells()) {
					c.nodes[3].offer(c.newVehicle(cell, c.Millis()-ago))
				}
			}
			c.Every(100*ms, func() { offer(0) })
			c.Run(3 * sec)
			for _, phase := range []time.Duration{first, second} {
				c.runTo(phase)
				offer(1000)
			}
			c.Run(sec)
			c.audit(c.Second() - 2)
			c.mustHaveBeenPrompt(525*ms + hops*c.Delay)
		}
	}
}

func TestEachReadingOfABatchGetsItsOwnStatus(t *testing.T) {
	t.Parallel()
	c := newRing(t, 1, func(f *city.File) { f.ResendHorizonS = 8 })
	c.Run(5 * sec)
	at := func(offset int64) reading.Reading { return c.newVehicle(9, c.Millis()+offset) }
	outside, fast := at(0), at(0)
	outside.Position.Y = -1
	fast.Speed = reading.MaxSpeed + 1
	got := c.nodes[0].offer(at(0), at(-2000), at(-6000), at(-8501), at(5001), outside, fast, c.newVehicle(9, math.MinInt64), c.newVehicle(9, math.MaxInt64))
	c.Run(400 * ms)
	expect(t, got, reading.Saved, reading.Late, reading.Late, reading.Expired, reading.Early, reading.Invalid, reading.Invalid, reading.Expired, reading.Early)
}

func TestAReadingStampedAheadIsHeldUntilItsSecondBegins(t *testing.T) {
	t.Parallel()
	c := newRing(t, 1)
	got := c.nodes[0].offer(c.newVehicle(0, c.Millis()+4500), c.newVehicle(9, c.Millis()+5000))
	c.Run(4900 * ms)
	expect(t, got)
	c.Run(500 * ms)
	expect(t, got, reading.Saved, reading.Saved)
	c.audit(c.stop())
}

func TestAReadingThatReachesAnyStationJustBeforeTheSealIsSaved(t *testing.T) {
	t.Parallel()
	c := newRing(t, 1)
	c.Delay = 20 * ms
	c.Run(sec)
	for _, k := range []struct {
		phase time.Duration
		want  reading.Status
	}{{440 * ms, reading.Saved}, {470 * ms, reading.Saved}, {530 * ms, reading.Late}} {
		c.runTo(k.phase)
		got := c.nodes[0].offer(c.newVehicle(0, c.Millis()-1000), c.newVehicle(9, c.Millis()-1000))
		c.Run(400 * ms)
		expect(t, got, k.want, k.want)
	}
	c.audit(c.stop())
}

func TestAReadingThatReachesAnyStation150msBeforeItsSealIsSavedOverSlowLinks(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		c := newRing(t, seed)
		far := c.nodes[c.Random.IntN(citySize)]
		c.Impair(func(from, to string) bool { // to the one station with which it shares no group
			return from == far.Name && to == c.nodes[(far.id+3)%citySize].Name
		}, sim.Conditions{Delay: c.Between(60*ms, 140*ms)})
		for phase := 10 * ms; phase < 350*ms; phase += 30 * ms {
			c.runTo(phase + 9*ms)
			for _, n := range c.nodes {
				for cell := range grid.Cell(c.city.Grid.Cells()) {
					n.offer(c.newVehicle(cell, c.Millis()-1000))
				}
			}
			c.Run(600 * ms)
		}
		c.audit(c.stop())
		if c.told[reading.Saved] != len(c.statuses) {
			t.Errorf("seed %d: the statuses were %v", seed, c.told)
		}
	}
}

func TestTheSealIsARoundWhateverTheSettings(t *testing.T) {
	t.Parallel()
	for _, k := range [][2]int{{50, 10}, {500, 1000}, {730, 300}, {3200, 250}} {
		c := newRing(t, 1, func(f *city.File) { f.GraceMS, f.CommitMS = k[0], k[1] })
		c.drive(c.nodes...)
		c.Run(3 * sec)
		c.audit(c.stop())
		c.mustHaveBeenPrompt(time.Duration(k[0]+25) * ms)
	}
}

func TestARoundCostsOneMessageEachWayForEachPeer(t *testing.T) {
	t.Parallel()
	c := newRing(t, 1)
	// Nothing is resent: a resend into a sealed second is answered at once, in a message of its own.
	c.Every(47*ms, func() {
		var readings []reading.Reading
		for cell := range grid.Cell(c.city.Grid.Cells()) {
			readings = append(readings, c.newVehicle(cell, c.Millis()))
		}
		c.nodes[0].offer(readings...)
	})
	c.Run(2 * sec)
	sent := c.countMessages()
	c.Run(sec)
	for _, kind := range []string{"*wire.Forward", "*wire.Acks"} {
		if n := sent[kind]; n != 2*(citySize-1) {
			t.Errorf("%d of %s in two rounds to %d peers", n, kind, citySize-1)
		}
	}
}

// A resend into a sealed second is answered as soon as that second has been read, so each such second in a Forward may cost one more message.
// How many Forwards there are between the rounds depends on when the resends come, since each that comes after the close takes one.
func TestResendsCostAtMostOneMoreAcksMessageForEachSealedSecondOfAForward(t *testing.T) {
	t.Parallel()
	const seeds, inRounds, mostOnAverage = 100, 2 * (citySize - 1), 4 * (citySize - 1)
	total := 0
	for seed := range uint64(seeds) {
		c := newRing(t, seed)
		c.drive(c.stations(0)...)
		c.Run(2 * sec)
		c.lateRepeats = 0
		withResends, withFresh := 0, 0
		c.Tap = func(from, to string, m wire.Message) {
			f, is := m.(*wire.Forward)
			if is {
				withResends += c.sealedSecondsIn(f)
			}
			if is && (len(f.Batches) == 0 || slices.ContainsFunc(f.Batches, c.canWaitForARound)) {
				withFresh++
			}
		}
		sent := c.countMessages()
		c.Run(sec)
		forwards, acks := sent["*wire.Forward"], sent["*wire.Acks"]
		most := inRounds + (1+c.lateRepeats)*(citySize-1) // the one is at the sweep
		total += forwards
		if forwards > most || withFresh != inRounds || acks < inRounds || acks > forwards+withResends {
			t.Errorf("seed %d: %d forwards, %d with fresh readings, %d with resends, and %d acks in two rounds and %d late repeats to %d peers",
				seed, forwards, withFresh, withResends, acks, c.lateRepeats, citySize-1)
		}
	}
	if total > seeds*mostOnAverage {
		t.Errorf("%d forwards in %d runs of two rounds to %d peers", total, seeds, citySize-1)
	}
}

// canWaitForARound reports whether a batch's second has yet to be swept.
func (c *cluster) canWaitForARound(p wire.ForwardedBatch) bool {
	return !c.isClosing(p.Batch.Second())
}

// isClosing reports whether a second has been swept.
func (c *cluster) isClosing(second reading.Second) bool {
	return (second+1).Millis()+int64(c.city.GraceMS)-rounds.SweepMargin.Milliseconds() <= c.Millis()
}

func (c *cluster) sealedSecondsIn(f *wire.Forward) int {
	seconds := map[reading.Second]bool{}
	for _, b := range f.Batches {
		if c.isPastItsGrace(b) {
			seconds[b.Batch.Second()] = true
		}
	}
	return len(seconds)
}

// isPastItsGrace reports whether a batch that is sent now is too late for its second.
func (c *cluster) isPastItsGrace(p wire.ForwardedBatch) bool {
	return (p.Batch.Second()+1).Millis()+int64(c.city.GraceMS) <= c.Millis()
}

func TestASealThatFallsBehindCatchesUpWithoutWaitingForARound(t *testing.T) {
	t.Parallel()
	c := newRing(t, 1, func(f *city.File) { f.CommitMS = 1000 })
	c.Delay = 20 * ms // so the others' clocks seem a little short in every round
	for _, skew := range []time.Duration{-2 * sec, 0} {
		for _, s := range c.nodes {
			s.Skew = skew
		}
		c.Run(5 * sec)
	}
	c.first = c.Second() - 1
	c.Run(4 * sec)
	c.mustHaveBeenPrompt(700 * ms)
}

// countMessages counts those that arrive from now on, by type.
func (c *cluster) countMessages() map[string]int {
	counts, earlier := map[string]int{}, c.Tap
	c.Tap = func(from, to string, m wire.Message) {
		counts[fmt.Sprintf("%T", m)]++
		if earlier != nil {
			earlier(from, to, m)
		}
	}
	return counts
}

func TestAShortFirstGraceBeforeALaterOneCostsNoMoreRounds(t *testing.T) {
	t.Parallel()
	c := newRing(t, 1, func(f *city.File) { f.GraceMS, f.LaterGracesMS = 150, []int{1150} })
	c.Every(23*ms, func() {
		for cell := range grid.Cell(c.city.Grid.Cells()) {
			c.nodes[0].offer(c.newVehicle(cell, c.Millis()-c.Random.Int64N(300)))
		}
	})
	c.Run(2 * sec)
	sent := c.countMessages()
	c.Run(3 * sec)
	for _, kind := range []string{"*wire.Forward", "*wire.Acks"} {
		if n := sent[kind]; n != 6*(citySize-1) {
			t.Errorf("%d of %s in three seconds to %d peers", n, kind, citySize-1)
		}
	}
	if len(c.told) != 2 || c.told[reading.Saved] < 10*c.told[savedDelayed] || c.told[savedDelayed] == 0 {
		t.Errorf("the statuses were %v", c.told)
	}
	c.mustHaveBeenPrompt(175 * ms)
}
