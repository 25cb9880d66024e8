package station

import (
	"fmt"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/lab/sim"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

// drivePromptly starts traffic of which nothing is still on its way in the last round before a seal.
func (w *testCluster) drivePromptly(receiver int) {
	w.Every(47*ms, func() {
		if !w.stopped {
			w.nodes[receiver].offer(w.reading(0, w.Millis()), w.reading(9, w.Millis()))
		}
	})
}

func TestFramesDoNotWaitForDisksWhenReadingsArePrompt(t *testing.T) {
	w := newTestCluster(t, 1)
	for _, s := range w.nodes {
		s.WorkTime = 90 * ms
	}
	w.drivePromptly(3)
	w.Run(6 * time.Second)
	w.audit(firstSecond, w.stop())
	w.mustHaveSavedAll()
	w.mustBePrompt(503 * ms)
	if w.sent["*wire.ConfirmFrame"] == 0 {
		t.Error("no speculative frame was confirmed")
	}
}

func TestFramesDoNotWaitForDisksWhenOneFollowerFallsSilent(t *testing.T) {
	for _, silent := range []string{"station-1", "station-2"} {
		w := newTestCluster(t, 1)
		for _, s := range w.nodes {
			s.WorkTime = 90 * ms
		}
		w.drivePromptly(3)
		w.Run(2*time.Second + 440*ms)
		w.Impair(sim.Across("station-0", silent), sim.Conditions{Loses: 1})
		w.Run(63 * ms)
		if delivered := w.nodes[0].station.leaderOf(0).speculation.delivered; delivered != w.Second()-1 {
			t.Errorf("with %s silent, the frame was not delivered when the grace ended", silent)
		}
	}
}

func TestFramesDoNotWaitForTheSealsCommitWhenSomeReadingsAreSlow(t *testing.T) {
	w := newTestCluster(t, 1)
	for _, s := range w.nodes {
		s.WorkTime = 20 * ms
	}
	w.Every(20*ms, func() {
		if !w.stopped {
			w.nodes[3].offer(w.reading(0, max(firstSecond.Millis(), w.Millis()-440)))
		}
	})
	w.Run(6 * time.Second)
	w.audit(firstSecond, w.stop())
	w.mustHaveSavedAll()
	w.mustBePrompt(505 * ms)
}

func TestAReadingThatComesAfterTheSpeculativeFrameIsInTheFrame(t *testing.T) {
	for _, phase := range []time.Duration{300 * ms, 455 * ms, 490 * ms} {
		w := newTestCluster(t, 1)
		w.drivePromptly(3)
		w.Run(2*time.Second + phase)
		own, forwarded := w.nodes[0].offer(w.reading(0, w.Millis()-1000)), w.nodes[0].offer(w.reading(9, w.Millis()-1000))
		w.Run(time.Second)
		expect(t, own, reading.Saved)
		expect(t, forwarded, reading.Saved)
		w.audit(firstSecond, w.stop())
	}
}

// depose replaces the leader of group 0 within its grace, at an offset into a second. The old one cannot know.
func (w *testCluster) depose(phase time.Duration) (old *testNode) {
	w.Run(2*time.Second + phase)
	old = w.nodes[0]
	old.isolated = true
	for _, s := range w.nodes[1:] {
		s.Do(func(now node.Now) { s.station.Lost(now, old.id.Name()) })
	}
	w.Run(25 * ms)
	if old.station.leaderOf(0) == nil || w.nodes[1].station.leaderOf(0) == nil {
		w.t.Fatal("there are not two leaders")
	}
	return old
}

// The seal intent is committed 250 ms into a second, and pinned at 450 ms.
// A leader that is deposed after that delivers its frame when the grace ends.
const afterIntent, afterPin = 280 * ms, 460 * ms

func TestASuccessorTransfersNoSlotsOfAFrameThatWasDelivered(t *testing.T) {
	for _, phase := range []time.Duration{afterIntent, afterPin} {
		w := newTestCluster(t, 1)
		old := w.depose(phase)
		old.stale = true
		w.plan(0, view.Transfer{To: 3, Slots: 0xffff})
		w.Run(2 * time.Second)
		old.isolated = false
		w.audit(firstSecond, w.stop())
	}
}

// The offer is held up until the seal intent is pinned. The slots must then come in a further frame, which is unobserved.
func TestASuccessorAdoptsNoSlotsIntoAFrameThatWasDelivered(t *testing.T) {
	w := newTestCluster(t, 1)
	source, successor := w.nodes[3], w.nodes[1]
	cell := w.view.City.CellsOf(source.id)[0]
	heal := w.Impair(func(from, to string) bool {
		return from == source.id.Name() && to != merger && w.node(to).id < source.id
	}, sim.Conditions{Loses: 1})
	w.plan(cell, view.Transfer{To: 0, Slots: 0xffff})
	old := w.depose(afterPin)
	pinned := w.Second() - 1
	offer := &wire.TransferRequest{Offer: source.station.leaderOf(source.id).ledger.Offers()[0], Revision: w.view.Revision}
	successor.Do(func(now node.Now) { successor.station.Receive(now, source.id.Name(), offer) })
	heal()
	w.Run(2 * time.Second)
	old.isolated = false
	w.audit(firstSecond, w.stop())
	if !w.unobserved[cellSecond{cell, pinned}] {
		t.Error("the successor put the slots in the frame of the pinned second")
	}
}

func TestASuccessorSavesNoReadingIntoAFrameThatWasDelivered(t *testing.T) {
	w := newTestCluster(t, 1)
	w.drivePromptly(3)
	old := w.depose(afterPin)
	got := w.nodes[1].offer(w.reading(0, w.Millis()-1000))
	w.Run(2 * time.Second)
	old.isolated = false
	expect(t, got, reading.Late)
	w.audit(firstSecond, w.stop())
}

// The voter alone has the pin, since the successor did not receive the old leader's last heartbeat.
func TestASuccessorLearnsOfAPinFromItsVoter(t *testing.T) {
	w := newTestCluster(t, 1)
	w.drivePromptly(3)
	w.After(2*time.Second+afterIntent, func() { w.Impair(sim.Across("station-0", "station-1"), sim.Conditions{Loses: 1}) })
	w.depose(afterPin)
	got := w.nodes[1].offer(w.reading(0, w.Millis()-1000))
	w.Run(2 * time.Second)
	expect(t, got, reading.Late)
}

func TestMembersThatRestartLoseNoPin(t *testing.T) {
	for _, c := range []struct {
		restarted    []int
		pinned, want bool
	}{
		{restarted: []int{2}, pinned: true, want: true},
		{restarted: []int{2}, pinned: false, want: false},
		{restarted: []int{0, 2}, pinned: true, want: true},
	} {
		w := newTestCluster(t, 1)
		w.Run(4*time.Second + 800*ms) // just after a commit, and long before the leader's own next pin
		leader := w.nodes[0].station.memberOf(0)
		index := leader.checkpoints.applied
		w.Impair(sim.Across("station-0", "station-1"), sim.Conditions{Loses: 1})
		w.Run(10 * ms)
		if c.pinned {
			w.nodes[0].Do(func(now node.Now) { leader.log.Pin(now) })
		}
		w.Run(10 * ms)
		for _, i := range c.restarted {
			w.nodes[i].kill()
			w.nodes[i].start()
		}
		w.Run(400 * ms)
		if got := w.nodes[2].station.memberOf(0).log.MayBePinned(index); got != c.want {
			t.Errorf("%+v: the entry may be pinned: %v", c, got)
		}
	}
}

func TestAChangeOfLeaderAfterTheSealIntentMakesNoReadingLate(t *testing.T) {
	losses := map[string]func(*testCluster, time.Duration){
		"deposed": func(w *testCluster, phase time.Duration) { w.depose(phase) },
		"killed":  func(w *testCluster, phase time.Duration) { w.Run(2*time.Second + phase); w.nodes[0].kill() },
		"silent":  func(w *testCluster, phase time.Duration) { w.Run(2*time.Second + phase); w.nodes[0].isolated = true },
	}
	for name, lose := range losses {
		for _, phase := range []time.Duration{afterIntent, 350 * ms, 440 * ms} {
			t.Run(fmt.Sprint(name, " at ", phase), func(t *testing.T) {
				w := newTestCluster(t, 1)
				w.drivePromptly(3)
				lose(w, phase)
				atMember, elsewhere := w.nodes[1].offer(w.reading(0, w.Millis()-1000)), w.nodes[3].offer(w.reading(0, w.Millis()-1000))
				w.Run(2 * time.Second)
				w.nodes[0].isolated = false
				expect(t, atMember, reading.Saved)
				expect(t, elsewhere, reading.Saved)
				w.audit(firstSecond, w.stop())
			})
		}
	}
}

func TestFramesDoNotWaitForDisksOverSlowLinks(t *testing.T) {
	w := newTestCluster(t, 1)
	for _, s := range w.nodes {
		s.WorkTime = 60 * ms
	}
	w.Impair(sim.Everywhere, sim.Conditions{Delay: 30 * ms})
	w.Run(6 * time.Second)
	w.mustBePrompt(563 * ms) // the followers' clocks are known 30 ms late, and the merger is 30 ms away
}

func TestAChangeOfLeaderBeforeThePinLosesNoSlowReading(t *testing.T) {
	w := newTestCluster(t, 1)
	w.Every(20*ms, func() { w.nodes[3].offer(w.reading(0, w.Millis()-400)) })
	w.Run(2*time.Second + 280*ms)
	w.nodes[0].kill()
	w.Run(100 * ms)
	got := w.nodes[1].offer(w.reading(0, w.Millis()-1000))
	w.Run(time.Second)
	expect(t, got, reading.Saved)
}

// A group with no readings has touched no second, and could transfer its slots from one that is about to be sealed.
func TestASlotTransferJustBeforeTheSealMakesNoReadingLate(t *testing.T) {
	w := newTestCluster(t, 1)
	w.Impair(sim.Everywhere, sim.Conditions{Delay: 10 * ms})
	w.Run(2*time.Second + 420*ms)
	w.plan(0, view.Transfer{To: 3, Slots: reading.AllSlots})
	w.Run(25 * ms)
	got := w.nodes[0].offer(w.reading(0, w.Millis()-1000))
	w.Run(2 * time.Second)
	expect(t, got, reading.Saved)
	w.audit(firstSecond, w.stop())
}
