package station

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/station/rounds"
	"github.com/gridline/gridline/internal/station/router"
)

const ms = time.Millisecond

var everywhere = []int{0, 1, 2, 3, 4, 5, 6}

func expect(t *testing.T, got *[]reading.Status, want ...reading.Status) {
	t.Helper()
	if !slices.Equal(*got, want) {
		t.Fatalf("statuses are %v, want %v", *got, want)
	}
}

func TestReadingsReceivedAnywhereAreSavedOnceAndDeliveredJustAfterTheGrace(t *testing.T) {
	for _, delay := range []time.Duration{ms, 20 * ms} {
		w := newTestCluster(t, 1)
		w.Delay = delay
		w.drive(everywhere...)
		w.Run(10 * time.Second)
		w.audit(firstSecond, w.stop())
		w.mustHaveSavedAll()
		w.mustBePrompt(525*ms + 3*delay)
		if w.slowestAck > 500*ms+rounds.ForwardMargin+30*ms+4*delay { // 500 ms is a round, and 30 ms the wait for other groups
			t.Errorf("a batch was answered after %v", w.slowestAck)
		}
		for _, s := range w.nodes {
			held, batches := s.station.router.Held()
			if err := s.station.Healthy(node.Now{Wall: w.Millis()}); err != nil || held > 0 || batches > 0 {
				t.Errorf("station %d holds %d readings; health: %v", s.id, held, err)
			}
		}
	}
}

func TestReadingsThatComeAroundTheEndOfTheGraceDelayTheFrameByOneCommitAtMost(t *testing.T) {
	t.Parallel()
	for first := 450 * ms; first < 500*ms; first += 9 * ms {
		for second := 500 * ms; second < 530*ms; second += 9 * ms {
			w := newTestCluster(t, 1)
			w.Delay = 20 * ms
			offer := func(ago int64) {
				for cell := range grid.Cell(w.view.City.Grid.Cells()) {
					w.nodes[3].offer(w.reading(cell, w.Millis()-ago))
				}
			}
			w.Every(100*ms, func() { offer(0) })
			w.Run(3 * time.Second)
			for _, phase := range []time.Duration{first, second} {
				w.runTo(phase)
				offer(1000)
			}
			w.Run(time.Second)
			w.audit(firstSecond, w.Second()-2)
			w.mustBePrompt(525*ms + 3*w.Delay)
		}
	}
}

func TestEachReadingOfABatchGetsItsOwnStatus(t *testing.T) {
	w := newTestCluster(t, 1, func(f *city.File) { f.ResendHorizonS = 8 })
	w.Run(5 * time.Second)
	at := func(offset int64) reading.Reading { return w.reading(9, w.Millis()+offset) }
	outside, fast := at(0), at(0)
	outside.Position.Y = -1
	fast.Speed = reading.MaxSpeed + 1
	got := w.nodes[0].offer(at(0), at(-2000), at(-6000), at(-8001), at(5001), outside, fast, w.reading(9, math.MinInt64), w.reading(9, math.MaxInt64))
	w.Run(400 * ms)
	expect(t, got, reading.Saved, reading.Late, reading.Late, reading.Expired, reading.Early, reading.Invalid, reading.Invalid, reading.Expired, reading.Early)
}

func TestAReadingStampedAheadIsHeldUntilItsSecondBegins(t *testing.T) {
	w := newTestCluster(t, 1)
	got := w.nodes[0].offer(w.reading(0, w.Millis()+4500), w.reading(9, w.Millis()+5000))
	w.Run(4900 * ms)
	expect(t, got)
	w.Run(500 * ms)
	expect(t, got, reading.Saved, reading.Saved)
	w.audit(firstSecond, w.stop())
}

func TestAReadingThatReachesAnyStationJustBeforeTheSealIsSaved(t *testing.T) {
	w := newTestCluster(t, 1)
	w.Delay = 20 * ms
	w.Run(time.Second)
	for _, c := range []struct {
		phase time.Duration
		want  reading.Status
	}{{440 * ms, reading.Saved}, {470 * ms, reading.Saved}, {530 * ms, reading.Late}} {
		w.runTo(c.phase)
		got := w.nodes[0].offer(w.reading(0, w.Millis()-1000), w.reading(9, w.Millis()-1000))
		w.Run(400 * ms)
		expect(t, got, c.want, c.want)
	}
	w.audit(firstSecond, w.stop())
}

func TestTheSealIsARoundWhateverTheSettings(t *testing.T) {
	for _, c := range [][2]int{{50, 10}, {500, 1000}, {730, 300}, {3200, 250}} {
		w := newTestCluster(t, 1, func(f *city.File) { f.GraceMS, f.CommitMS = c[0], c[1] })
		w.drive(everywhere...)
		w.Run(3 * time.Second)
		w.audit(firstSecond, w.stop())
		w.mustBePrompt(time.Duration(c[0]+25) * ms)
	}
}

func TestARoundCostsOneMessageEachWayForEachPeer(t *testing.T) {
	w := newTestCluster(t, 1)
	// Nothing is resent: a resend into a sealed second is answered at once, in a message of its own.
	w.Every(47*ms, func() {
		var readings []reading.Reading
		for cell := range grid.Cell(w.view.City.Grid.Cells()) {
			readings = append(readings, w.reading(cell, w.Millis()))
		}
		w.nodes[0].offer(readings...)
	})
	w.Run(2 * time.Second)
	clear(w.sent)
	w.Run(time.Second)
	for _, kind := range []string{"*wire.Forward", "*wire.Acks"} {
		if n := w.sent[kind]; n != 2*(citySize-1) {
			t.Errorf("%d of %s in two rounds to %d peers", n, kind, citySize-1)
		}
	}
}

// A resend into a sealed second is answered at once, so each Forward that carries one may cost one more message.
// How many Forwards there are between the rounds depends on when the resends come, since each that comes after the close takes one.
func TestResendsCostAtMostOneMoreAcksMessageForEachForward(t *testing.T) {
	const seeds, inRounds, mostOnAverage = 20, 2 * (citySize - 1), 4 * (citySize - 1)
	total := 0
	for seed := range uint64(seeds) {
		w := newTestCluster(t, seed)
		w.drive(0)
		w.Run(2 * time.Second)
		clear(w.sent)
		w.lateRepeats = 0
		withResends, withFresh := 0, 0
		w.Tap = func(from, to string, m wire.Message) {
			w.tap(from, to, m)
			f, is := m.(*wire.Forward)
			if is && slices.ContainsFunc(f.Batches, w.isPastItsGrace) {
				withResends++
			}
			if is && (len(f.Batches) == 0 || slices.ContainsFunc(f.Batches, w.canWaitForARound)) {
				withFresh++
			}
		}
		w.Run(time.Second)
		forwards, acks := w.sent["*wire.Forward"], w.sent["*wire.Acks"]
		most := inRounds + (1+w.lateRepeats)*(citySize-1) // the one is at the close
		if total += forwards; forwards > most || withFresh != inRounds || acks < inRounds || acks > forwards+withResends {
			t.Errorf("seed %d: %d forwards, %d with fresh readings, %d with resends, and %d acks in two rounds and %d late repeats to %d peers",
				seed, forwards, withFresh, withResends, acks, w.lateRepeats, citySize-1)
		}
	}
	if total > seeds*mostOnAverage {
		t.Errorf("%d forwards in %d runs of two rounds to %d peers", total, seeds, citySize-1)
	}
}

// canWaitForARound reports whether a batch's second has yet to be closed.
func (w *testCluster) canWaitForARound(p wire.ForwardedBatch) bool {
	return !w.isClosing(p.Batch.Second())
}

// isClosing reports whether a second is closing or closed.
func (w *testCluster) isClosing(second reading.Second) bool {
	return (second+1).Millis()+int64(w.view.City.GraceMS)-rounds.CloseMargin.Milliseconds() <= w.Millis()
}

// isPastItsGrace reports whether a batch that is sent now is too late for its second.
func (w *testCluster) isPastItsGrace(p wire.ForwardedBatch) bool {
	return (p.Batch.Second()+1).Millis()+int64(w.view.City.GraceMS) <= w.Millis()
}

func TestAGroupInTroubleTakesBoundedRoomAndDelaysNoOther(t *testing.T) {
	w := newTestCluster(t, 1)
	w.nodes[1].isolated, w.nodes[2].isolated = true, true
	receiver := w.nodes[4]
	stuck := w.view.City.CellsOf(1)[0]
	flood := make([]reading.Reading, 1<<14)
	unknown := 0
	for i := range flood {
		flood[i] = w.reading(stuck, w.Millis())
	}
	const batches = 80
	for range batches {
		receiver.Do(func(now node.Now) {
			receiver.station.Offer(now, flood, func(statuses []reading.Status) {
				if !slices.ContainsFunc(statuses, func(s reading.Status) bool { return s != reading.Unknown && s != reading.Shed }) {
					unknown++
				}
			})
		})
	}
	if held, _ := receiver.station.router.Held(); held > router.MaxHeldPerGroup {
		t.Errorf("%d readings are held", held)
	}
	got := receiver.offer(w.reading(w.view.City.CellsOf(3)[0], w.Millis()))
	w.Run(300 * ms)
	expect(t, got, reading.Saved)
	w.Run(limits.RoutingTimeout)
	if held, _ := receiver.station.router.Held(); unknown != batches || held > 0 {
		t.Errorf("%d of %d batches are unknown or shed, and %d readings are held", unknown, batches, held)
	}
}

func TestAnOwnerThatIsOfferedTooMuchRefusesTheExcessAndStillSeals(t *testing.T) {
	w := newTestCluster(t, 1)
	hot := w.nodes[0]
	hot.SetUplink(1 << 20) // enough to replicate some 30,000 readings a second
	w.Run(time.Second)
	clear(w.completeAt)
	for range 160 {
		readings := make([]reading.Reading, 2000)
		for i := range readings {
			readings[i] = w.reading(0, w.Millis())
		}
		hot.offer(readings...)
		w.Run(25 * ms)
	}
	elsewhere := w.nodes[4].offer(w.reading(9, w.Millis()))
	w.audit(w.Second()+1, w.stop())
	expect(t, elsewhere, reading.Saved)
	w.mustBePrompt(2 * time.Second)
	if saved := w.told[reading.Saved]; saved < 100_000 || w.told[reading.Unknown] == 0 {
		t.Errorf("senders were told %v", w.told)
	}
	if l := hot.station.leaderOf(0); l == nil {
		t.Error("it has lost the lead")
	} else if backlog, inflight := l.proposer.Bytes(); backlog+inflight != 0 {
		t.Errorf("%d bytes wait, and %d are in flight", backlog, inflight)
	}
}

func TestAHeartbeatHasRatesByGroupAndByCell(t *testing.T) {
	w := newTestCluster(t, 1)
	w.Every(10*ms, func() { w.nodes[0].offer(w.reading(0, w.Millis()), w.reading(1, w.Millis()), w.reading(1, w.Millis())) })
	var r wire.Heartbeat
	for range 3 {
		w.Run(time.Second)
		w.nodes[0].Do(func(now node.Now) { w.nodes[0].station.FillHeartbeat(now, &r) })
	}
	want := []wire.CellLoad{{Cell: 0, Slots: reading.AllSlots, Readings: 100}, {Cell: 1, Slots: reading.AllSlots, Readings: 200}}
	if g := r.Station.Groups[0]; r.Station.Received != 300 || !g.Leading || g.Readings != 300 || !slices.Equal(g.Cells, want) {
		t.Errorf("the heartbeat has %+v", *r.Station)
	}
}
