package ledger

import (
	"math/rand/v2"
	"testing"

	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/ownership"
	"github.com/gridline/gridline/internal/model/packed"
	"github.com/gridline/gridline/internal/model/reading"
)

func expect(t *testing.T, what string, got, want reading.Status) {
	t.Helper()
	if got != want {
		t.Fatalf("%s is %v, want %v", what, got, want)
	}
}

func TestAResendIsSavedOrLateWithinTheHorizonAndExpiredBeyondIt(t *testing.T) {
	w := newWorld(t)
	g, early, tardy := w.groups[0], w.reading(1, 0, founded, 10), w.reading(2, 0, founded, 10)
	expect(t, "a reading", g.offer(early), reading.Saved)
	for second := founded; second <= founded+5; second++ {
		g.seal(second)
		expect(t, "its resend", g.offer(early), reading.Saved)
		expect(t, "another", g.offer(tardy), reading.Late)
	}
	g.seal(founded + 7)
	expect(t, "an old resend", g.offer(early), reading.Expired)
	if len(g.sheets) > 0 {
		t.Error("readings are kept beyond the horizon")
	}
	w.mustBeWholeFrom(founded, founded+7)
}

func TestNothingIsSavedBeforeTheFirstSecond(t *testing.T) {
	w := newWorld(t)
	expect(t, "a reading from before the cluster", w.groups[0].offer(w.reading(1, 0, founded-1, 10)), reading.Late)
	expect(t, "a reading from before the epoch", w.replace(0, founded+3).offer(w.reading(1, 0, founded+2, 10)), reading.Expired)
}

func TestAGroupThatWasAddedLaterSendsOlderReadingsToTheirOwner(t *testing.T) {
	w := newWorld(t)
	added := w.newGroup(ownership.GroupEpoch{Group: 9, First: founded + 3})
	expect(t, "a reading from before the group", added.offer(w.reading(1, 0, founded+2, 10)), ownership.NotOwner)
}

func TestAGroupThatWasAddedLaterDoesNotPutOffANewEpochsBeginning(t *testing.T) {
	w := newWorld(t)
	successor := w.replace(0, founded+3)
	w.groups[3] = w.newGroup(ownership.GroupEpoch{Group: 3, First: founded + 9})
	if r := w.handOver(ownership.TransferOffer{From: successor.Self, To: w.groups[3].Self}); r == nil || r.Clear > founded+3 {
		t.Errorf("the receipt is %+v", r)
	}
}

func TestAnImpossibleSpeedIsNotSaved(t *testing.T) {
	w := newWorld(t)
	expect(t, "the reading", w.groups[0].offer(w.reading(1, 0, founded, reading.MaxSpeed+1)), reading.Invalid)
	w.mustBeWholeFrom(founded, founded)
}

func TestALoanBeginsAboveAllThatTheHomeHasAccepted(t *testing.T) {
	w := newWorld(t)
	home, borrower := w.groups[0], w.groups[3]
	before, after := w.reading(1, 0, founded+1, 10), w.reading(1, 0, founded+2, 10)
	home.offer(before)
	home.give(borrower, 0, reading.AllSlots)
	expect(t, "a later reading, at the home", home.offer(after), ownership.NotOwner)
	expect(t, "a later reading, before the adoption", borrower.offer(after), ownership.NotOwner)
	w.handOver(home.Offers()[0])
	expect(t, "a resend, at the borrower", borrower.offer(before), ownership.NotOwner)
	expect(t, "a resend, at the home", home.offer(before), reading.Saved)
	expect(t, "a later reading, at the borrower", borrower.offer(after), reading.Saved)
	w.mustBeWholeFrom(founded, founded+2)

	home.seal(founded + 3)
	f, _ := frame.Decode(home.frames[len(home.frames)-1])
	if want := (frame.Transfer{Cell: 0, Slots: reading.AllSlots, To: 3}); len(f.Transfers) != 1 || f.Transfers[0] != want {
		t.Errorf("the home's frame lists %+v, want %+v", f.Transfers, want)
	}
}

func TestAnIdleGiverKeepsTheSecondThatTheTakerIsAboutToSeal(t *testing.T) {
	w := newWorld(t)
	home, borrower := w.groups[0], w.groups[1]
	home.give(borrower, 0, reading.AllSlots)
	borrower.seal(founded)
	expect(t, "a reading, at the home that has lent", home.offer(w.reading(1, 0, founded, 10)), reading.Saved)
	w.handOver(home.Offers()[0])

	borrower.seal(founded + 2)
	borrower.give(home, 0, reading.AllSlots)
	home.seal(founded + 3)
	expect(t, "a reading, at the borrower that has given back", borrower.offer(w.reading(1, 0, founded+3, 10)), reading.Saved)
	w.handOver(borrower.Offers()[0])
	w.mustBeWholeFrom(founded, founded+4)
}

func TestAReadingThatCameBeforeASlowAdoptionIsLateAfterIt(t *testing.T) {
	w := newWorld(t)
	home, borrower, r := w.groups[0], w.groups[1], w.reading(1, 0, founded+1, 10)
	home.give(borrower, 0, reading.AllSlots)
	borrower.offer(w.reading(1, 8, founded+1, 10), r)
	borrower.seal(founded + 2)
	expect(t, "the reading, while nobody owns it", borrower.offer(r), ownership.NotOwner)
	w.handOver(home.Offers()[0])
	expect(t, "the reading", borrower.offer(r), reading.Late)
	w.mustBeWholeFrom(founded, founded+3)
}

func TestANewEpochLeavesToABorrowerTheSecondsThatItHasAlreadyUsed(t *testing.T) {
	w := newWorld(t)
	borrower := w.groups[1]
	w.groups[0].give(borrower, 0, reading.AllSlots)
	w.settle(founded)
	successor, r := w.replace(0, founded+1), w.reading(1, 0, founded+4, 10)
	expect(t, "a reading, at the borrower who has not heard", borrower.offer(r), reading.Saved)
	expect(t, "the reading, at the successor", successor.offer(r), ownership.NotOwner)
	successor.begin()
	expect(t, "the reading, once the successor has begun", successor.offer(r), reading.Expired)
	expect(t, "the next second's", successor.offer(w.reading(1, 0, founded+5, 10)), reading.Saved)
	w.mustBeWholeFrom(founded+5, founded+6)
}

func TestANewEpochAllowsForALoanThatWasGivenBackToTheLostOne(t *testing.T) {
	w := newWorld(t)
	lost, borrower := w.groups[0], w.groups[1]
	lost.give(borrower, 0, reading.AllSlots)
	w.settle(founded)
	w.replace(0, founded+1)
	borrower.offer(w.reading(1, 0, founded+3, 10))
	borrower.give(lost, 0, reading.AllSlots)
	borrower.seal(founded + 20) // by when it has forgotten the loan itself
	w.mustBeWholeFrom(founded+4, founded+20)
}

func TestARestoredLedgerSaysNothingOfSecondsThatWereOpenInItsSnapshot(t *testing.T) {
	w := newWorld(t)
	r := w.reading(1, 0, founded, 10)
	w.groups[0].offer(r)
	restored, err := Restore(w.groups[0].Config, w.groups[0].Snapshot())
	if err != nil {
		t.Fatal(err)
	}
	g := &group{Ledger: restored, world: w}
	g.seal(founded + 1)
	expect(t, "a resend", g.offer(r), reading.Expired)
	if f, _ := frame.Decode(g.frames[0]); len(g.frames) != 1 || f.Second != founded+1 {
		t.Errorf("%d frames, the first of second %d; want only second 1", len(g.frames), f.Second-founded)
	}
}

func TestASealAfterALongOutageMakesNoFramesBeyondRetention(t *testing.T) {
	g := newWorld(t).groups[0]
	g.seal(founded + 1_000_000)
	if want := g.City.RetentionS + 1; len(g.frames) != want {
		t.Errorf("%d frames, want %d", len(g.frames), want)
	}
}

func TestPackAgreesWithTheGrid(t *testing.T) {
	g, _ := grid.New(grid.Box{Min: grid.Point{X: -5e6, Y: -3e6}, Max: grid.Point{X: 4e6, Y: 2e6}}, 700)
	random := rand.New(rand.NewPCG(1, 2))
	for range 10_000 {
		r := reading.Reading{Position: grid.Point{X: random.Int32N(9e6+1) - 5e6, Y: random.Int32N(5e6+1) - 3e6}}
		want, x, y := g.Locate(r.Position)
		cell, block, record := packed.Pack(&g, &r, 0)
		wantBlock, place := packed.PlaceOf(&g, want)
		if cell != want || record.Cell(&g, block) != want || block != wantBlock || record.Place() != place ||
			uint16(record.Fields>>packed.XShift) != x || uint16(record.Fields>>packed.YShift) != y {
			t.Fatalf("%+v is packed as cell %d, block %d, %x", r.Position, cell, block, record.Fields)
		}
	}
}

func FuzzApply(f *testing.F) {
	w := newWorld(f)
	home, borrower := w.groups[0], w.groups[1]
	home.offer(w.reading(1, 0, founded, 10))
	home.give(borrower, 0, 0xff)
	borrower.give(home, 8, 0xff)
	w.settle(founded)
	for _, entry := range append(home.log, Begin{From: founded}.Entry()) {
		f.Add(entry)
	}
	f.Fuzz(func(t *testing.T, entry []byte) {
		g := w.newGroup(home.Self)
		g.Apply(home.log[1], g)
		if g.Apply(entry, g) == nil {
			g.Apply(SealEntry(founded+2), g)
		}
		for _, b := range g.frames {
			if _, err := frame.Decode(b); err != nil {
				t.Fatal(err)
			}
		}
	})
}

func FuzzRestore(f *testing.F) {
	w := newWorld(f)
	w.groups[0].give(w.groups[1], 0, 0xff)
	f.Add(w.groups[0].Snapshot())
	f.Fuzz(func(t *testing.T, snapshot []byte) {
		if restored, err := Restore(w.groups[0].Config, snapshot); err == nil {
			g := &group{Ledger: restored}
			g.Apply(SealEntry(founded+2), g)
			g.Offers()
		}
	})
}

// BenchmarkSecond applies and seals a second of an ordinary station's readings, and of a hot one's.
func BenchmarkSecond(b *testing.B) {
	for name, count := range map[string]int{"5000": 5000, "250000": 250_000} {
		b.Run(name, func(b *testing.B) {
			w, random := newWorld(b), rand.New(rand.NewPCG(1, 2))
			readings := make([]reading.Reading, count)
			for i := range readings {
				readings[i] = w.reading(random.Uint64(), grid.Cell(random.IntN(5)), founded, reading.Speed(random.IntN(3000)))
			}
			g, entry := w.groups[0], append(BatchesEntry(nil), parcelOf(&w.city.Grid, readings...)...)
			for second := founded; b.Loop(); second++ {
				le.PutUint64(entry[1:], uint64(second))
				g.Apply(entry, g)
				g.Apply(SealEntry(second), g)
				g.frames = g.frames[:0]
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*count), "ns/reading")
		})
	}
}
