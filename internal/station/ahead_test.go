package station

import (
	"testing"
	"time"

	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
)

// drivePromptly starts traffic of which nothing is still on its way in the last round before a seal.
func (w *town) drivePromptly(hearer int) {
	w.Every(47*ms, func() {
		if !w.quiet {
			w.sites[hearer].offer(w.reading(0, w.Millis()), w.reading(9, w.Millis()))
		}
	})
}

func TestFramesDoNotWaitForDisksWhenReadingsArePrompt(t *testing.T) {
	w := newTown(t, 1)
	for _, s := range w.sites {
		s.WorkTime = 90 * ms
	}
	w.drivePromptly(3)
	w.Run(6 * time.Second)
	w.audit(founded, w.stop())
	w.mustHaveSavedAll()
	w.mustBePrompt(503 * ms)
	if w.sent["*wire.Confirm"] == 0 {
		t.Error("no draft was confirmed")
	}
}

func TestAReadingThatComesAfterTheDraftIsInTheFrame(t *testing.T) {
	for _, phase := range []time.Duration{300 * ms, 455 * ms, 490 * ms} {
		w := newTown(t, 1)
		w.drivePromptly(3)
		w.Run(2*time.Second + phase)
		own, forwarded := w.sites[0].offer(w.reading(0, w.Millis()-1000)), w.sites[0].offer(w.reading(9, w.Millis()-1000))
		w.Run(time.Second)
		expect(t, own, reading.Saved)
		expect(t, forwarded, reading.Saved)
		w.audit(founded, w.stop())
	}
}

// deposeAfterNotice replaces the leader of group 0 between a notice and its seal.
// The old one cannot know, and delivers its frame when the grace ends.
func (w *town) deposeAfterNotice() (old *site) {
	w.Run(2*time.Second + 280*ms)
	old = w.sites[0]
	old.cut = true
	for _, s := range w.sites[1:] {
		s.Do(func(now node.Now) { s.station.Lost(now, old.id.Name()) })
	}
	w.Run(120 * ms)
	if old.station.leaderOf(0) == nil || w.sites[1].station.leaderOf(0) == nil {
		w.t.Fatal("there are not two leaders")
	}
	return old
}

// With no readings saved, the ledger would lend from the noticed second on.
func TestASuccessorLendsNoSlotsOfANoticedSecond(t *testing.T) {
	w := newTown(t, 1)
	old := w.deposeAfterNotice()
	old.stale = true
	w.plan(0, view.Loan{To: 3, Slots: 0xffff})
	w.Run(2 * time.Second)
	old.cut = false
	w.audit(founded, w.stop())
}

func TestASuccessorSavesNoReadingIntoANoticedSecond(t *testing.T) {
	w := newTown(t, 1)
	w.drivePromptly(3)
	old := w.deposeAfterNotice()
	got := w.sites[1].offer(w.reading(0, w.Millis()-1000))
	w.Run(2 * time.Second)
	old.cut = false
	expect(t, got, reading.Late)
	w.audit(founded, w.stop())
}

func TestNoNoticeIsGivenWhileReadingsComeUpToTheSeal(t *testing.T) {
	w := newTown(t, 1)
	w.Every(20*ms, func() { w.sites[3].offer(w.reading(0, w.Millis()-400)) })
	w.Run(2*time.Second + 280*ms)
	w.sites[0].kill()
	w.Run(100 * ms)
	got := w.sites[1].offer(w.reading(0, w.Millis()-1000))
	w.Run(time.Second)
	expect(t, got, reading.Saved)
}
