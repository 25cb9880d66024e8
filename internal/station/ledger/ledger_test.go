package ledger

import (
	"math/rand/v2"
	"slices"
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
	w := newHarness(t)
	g := w.groups[0]
	onTime, late := w.reading(1, 0, firstSecond, 10), w.reading(2, 0, firstSecond, 10)
	expect(t, "a reading", g.offer(onTime), reading.Saved)
	for second := firstSecond; second <= firstSecond+5; second++ {
		g.seal(second)
		expect(t, "its resend", g.offer(onTime), reading.Saved)
		expect(t, "another", g.offer(late), reading.Late)
	}
	g.seal(firstSecond + 7)
	expect(t, "an old resend", g.offer(onTime), reading.Expired)
	if len(g.saved) > 0 {
		t.Error("readings are kept beyond the horizon")
	}
	w.mustBeCompleteFrom(firstSecond, firstSecond+7)
}

func TestASealedSecondLeavesMemoryAndIsLookedUpInTheLog(t *testing.T) {
	w := newHarness(t)
	home, g := w.groups[0], w.groups[1]
	second := firstSecond + 1
	refused, saved := w.reading(1, 0, second, 10), w.reading(2, 0, second, 10)
	expect(t, "a reading that comes before its slot", g.offer(refused), ownership.NotOwner)
	home.release(g, 0, reading.AllSlots)
	w.deliverOffer(home.Offers()[0])
	expect(t, "one that comes after", g.offer(saved), reading.Saved)
	g.seal(second + 1)
	if _, ok := g.Lookup(batchOf(&w.city.Grid, saved)); ok || g.saved[second].readings.Len() != 0 {
		t.Fatal("the second is still in memory")
	}
	expect(t, "the resend of the saved one", g.offer(saved), reading.Saved)
	expect(t, "the resend of the refused one, which is in the log too", g.offer(refused), reading.Late)
	for through := second + 2; through < second+12; through++ {
		g.offer(w.reading(2, 0, through, 10))
		g.seal(through)
	}
	if !g.Evicted(second + 10) {
		t.Error("sealed seconds stay in memory long after the last lookup")
	}
}

func TestASecondWithNothingSavedNeedsNoEntriesThatMayBeCompacted(t *testing.T) {
	w := newHarness(t)
	g := w.groups[1]
	refused := w.reading(1, 0, firstSecond+1, 10)
	expect(t, "a reading of another group", g.offer(refused), ownership.NotOwner)
	g.seal(firstSecond + 3)
	if _, ok := g.Lookup(batchOf(&w.city.Grid, refused)); !ok {
		t.Error("the lookup needs a search")
	}
}

func TestNothingIsSavedBeforeTheFirstSecond(t *testing.T) {
	w := newHarness(t)
	expect(t, "a reading from before the cluster", w.groups[0].offer(w.reading(1, 0, firstSecond-1, 10)), reading.Late)
	expect(t, "a reading from before the epoch", w.replace(0, firstSecond+3).offer(w.reading(1, 0, firstSecond+2, 10)), reading.Expired)
}

func TestAGroupThatWasAddedLaterSendsOlderReadingsToTheirOwner(t *testing.T) {
	w := newHarness(t)
	added := w.newGroup(ownership.GroupEpoch{Group: 9, First: firstSecond + 3})
	expect(t, "a reading from before the group", added.offer(w.reading(1, 0, firstSecond+2, 10)), ownership.NotOwner)
}

func TestAGroupThatWasAddedLaterDoesNotDelayANewEpochsBeginning(t *testing.T) {
	w := newHarness(t)
	successor := w.replace(0, firstSecond+3)
	w.groups[3] = w.newGroup(ownership.GroupEpoch{Group: 3, First: firstSecond + 9})
	if r := w.deliverOffer(ownership.TransferOffer{From: successor.Self, To: w.groups[3].Self}); r == nil || r.Clear > firstSecond+3 {
		t.Errorf("the ack is %+v", r)
	}
}

func TestAnImpossibleSpeedIsNotSaved(t *testing.T) {
	w := newHarness(t)
	expect(t, "the reading", w.groups[0].offer(w.reading(1, 0, firstSecond, reading.MaxSpeed+1)), reading.Invalid)
	w.mustBeCompleteFrom(firstSecond, firstSecond)
}

func TestATransferBeginsAfterAllThatTheHomeHasAccepted(t *testing.T) {
	w := newHarness(t)
	home, destination := w.groups[0], w.groups[3]
	before, after := w.reading(1, 0, firstSecond+1, 10), w.reading(1, 0, firstSecond+2, 10)
	home.offer(before)
	home.release(destination, 0, reading.AllSlots)
	expect(t, "a later reading, at the home", home.offer(after), ownership.NotOwner)
	expect(t, "a later reading, before the adoption", destination.offer(after), ownership.NotOwner)
	w.deliverOffer(home.Offers()[0])
	expect(t, "a resend, at the destination", destination.offer(before), ownership.NotOwner)
	expect(t, "a resend, at the home", home.offer(before), reading.Saved)
	expect(t, "a later reading, at the destination", destination.offer(after), reading.Saved)
	w.mustBeCompleteFrom(firstSecond, firstSecond+2)

	home.seal(firstSecond + 3)
	f, _ := frame.Decode(home.frames[len(home.frames)-1])
	if want := (frame.Transfer{Cell: 0, Slots: reading.AllSlots, To: 3}); len(f.Transfers) != 1 || f.Transfers[0] != want {
		t.Errorf("the home's frame lists %+v, want %+v", f.Transfers, want)
	}
}

func TestAnIdleSourceKeepsTheSecondThatTheDestinationIsAboutToSeal(t *testing.T) {
	w := newHarness(t)
	home, destination := w.groups[0], w.groups[1]
	home.release(destination, 0, reading.AllSlots)
	destination.seal(firstSecond)
	expect(t, "a reading, at the home that has transferred out", home.offer(w.reading(1, 0, firstSecond, 10)), reading.Saved)
	w.deliverOffer(home.Offers()[0])

	destination.seal(firstSecond + 2)
	destination.release(home, 0, reading.AllSlots)
	home.seal(firstSecond + 3)
	expect(t, "a reading, at the destination that has transferred back", destination.offer(w.reading(1, 0, firstSecond+3, 10)), reading.Saved)
	w.deliverOffer(destination.Offers()[0])
	w.mustBeCompleteFrom(firstSecond, firstSecond+4)
}

func TestAReadingThatCameBeforeASlowAdoptionIsLateAfterIt(t *testing.T) {
	w := newHarness(t)
	home, destination := w.groups[0], w.groups[1]
	r := w.reading(1, 0, firstSecond+1, 10)
	home.release(destination, 0, reading.AllSlots)
	destination.offer(w.reading(1, 8, firstSecond+1, 10), r)
	destination.seal(firstSecond + 2)
	expect(t, "the reading, while nobody owns it", destination.offer(r), ownership.NotOwner)
	w.deliverOffer(home.Offers()[0])
	expect(t, "the reading", destination.offer(r), reading.Late)
	w.mustBeCompleteFrom(firstSecond, firstSecond+3)
}

func TestANewEpochLeavesToADestinationTheSecondsThatItHasAlreadyUsed(t *testing.T) {
	w := newHarness(t)
	destination := w.groups[1]
	w.groups[0].release(destination, 0, reading.AllSlots)
	w.finishTransfers(firstSecond)
	successor := w.replace(0, firstSecond+1)
	r := w.reading(1, 0, firstSecond+4, 10)
	expect(t, "a reading, at the destination that has not learnt of the new epoch", destination.offer(r), reading.Saved)
	expect(t, "the reading, at the successor", successor.offer(r), ownership.NotOwner)
	successor.begin()
	expect(t, "the reading, once the successor has begun", successor.offer(r), reading.Expired)
	expect(t, "the next second's", successor.offer(w.reading(1, 0, firstSecond+5, 10)), reading.Saved)
	w.mustBeCompleteFrom(firstSecond+5, firstSecond+6)
}

func TestANewEpochAllowsForSlotsThatWereTransferredBackToTheLostOne(t *testing.T) {
	w := newHarness(t)
	lost, destination := w.groups[0], w.groups[1]
	lost.release(destination, 0, reading.AllSlots)
	w.finishTransfers(firstSecond)
	w.replace(0, firstSecond+1)
	destination.offer(w.reading(1, 0, firstSecond+3, 10))
	destination.release(lost, 0, reading.AllSlots)
	destination.seal(firstSecond + 20) // by when it has forgotten the transfer itself
	w.mustBeCompleteFrom(firstSecond+4, firstSecond+20)
}

func TestARestoredLedgerSaysNothingOfSecondsThatWereOpenInItsSnapshot(t *testing.T) {
	w := newHarness(t)
	r := w.reading(1, 0, firstSecond, 10)
	w.groups[0].offer(r)
	restored, err := Restore(w.groups[0].Config, w.groups[0].Snapshot())
	if err != nil {
		t.Fatal(err)
	}
	g := &group{Ledger: restored, harness: w, encoder: packed.NewEncoder(&w.city.Grid, 0)}
	g.seal(firstSecond + 1)
	expect(t, "a resend", g.offer(r), reading.Expired)
	if f, _ := frame.Decode(g.frames[0]); len(g.frames) != 1 || f.Second != firstSecond+1 {
		t.Errorf("%d frames, the first of second %d; want only second 1", len(g.frames), f.Second-firstSecond)
	}
}

func TestASealThatLeapsOverTheRetentionMakesFramesOfWhatWasSaved(t *testing.T) {
	w := newHarness(t)
	g := w.groups[0]
	expect(t, "a reading", g.offer(w.reading(1, 0, firstSecond, 10)), reading.Saved)
	g.seal(firstSecond + reading.Second(10*g.City.RetentionS))
	f, err := frame.Decode(g.frames[0])
	if err != nil || f.Second != firstSecond || len(f.Shares[0].Speeds) != 1 {
		t.Errorf("the first frame is of second %d and lacks the reading; %v", f.Second, err)
	}
}

func TestASealAfterALongOutageMakesNoFramesBeyondRetention(t *testing.T) {
	g := newHarness(t).groups[0]
	g.seal(firstSecond + 1_000_000)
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
	w := newHarness(f)
	home, destination := w.groups[0], w.groups[1]
	home.offer(w.reading(1, 0, firstSecond, 10))
	home.release(destination, 0, 0xff)
	destination.release(home, 8, 0xff)
	w.finishTransfers(firstSecond)
	for _, entry := range append(home.log, Begin{From: firstSecond}.Entry()) {
		f.Add(entry)
	}
	f.Fuzz(func(t *testing.T, entry []byte) {
		g := w.newGroup(home.Self)
		g.log = [][]byte{home.log[1], entry}
		g.Apply(0, home.log[1], g)
		refusal := g.Check(slices.Values([][]byte{}), [][]byte{entry})
		if err := g.Apply(1, entry, g); err == nil {
			g.Apply(0, SealEntry(firstSecond+2), g)
		} else if refusal == nil {
			t.Fatalf("it has passed the check: %v", err)
		}
		for _, b := range g.frames {
			if _, err := frame.Decode(b); err != nil {
				t.Fatal(err)
			}
		}
	})
}

func FuzzRestore(f *testing.F) {
	w := newHarness(f)
	w.groups[0].release(w.groups[1], 0, 0xff)
	f.Add(w.groups[0].Snapshot())
	f.Fuzz(func(t *testing.T, snapshot []byte) {
		if restored, err := Restore(w.groups[0].Config, snapshot); err == nil {
			g := &group{Ledger: restored}
			g.Apply(0, SealEntry(firstSecond+2), g)
			g.Offers()
		}
	})
}

// BenchmarkSecond compresses, applies and seals a second of an ordinary station's readings, and of a hot one's.
func BenchmarkSecond(b *testing.B) {
	for name, count := range map[string]int{"5000": 5000, "250000": 250_000} {
		b.Run(name, func(b *testing.B) {
			w := newHarness(b)
			random := rand.New(rand.NewPCG(1, 2))
			readings := make([]reading.Reading, count)
			for i := range readings {
				readings[i] = w.reading(random.Uint64(), grid.Cell(random.IntN(5)), firstSecond, reading.Speed(random.IntN(3000)))
			}
			g := w.groups[0]
			batch := batchOf(&w.city.Grid, readings...)
			for second := firstSecond; b.Loop(); second++ {
				le.PutUint64(batch, uint64(second))
				entry, _ := BatchesEntry(g.encoder, nil, batch)
				g.Apply(0, entry, g)
				g.Apply(0, SealEntry(second), g)
				g.frames = g.frames[:0]
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*count), "ns/reading")
		})
	}
}

func TestOneSearchServesManySecondsAndIgnoresCopiesThatCameAfterTheirSeal(t *testing.T) {
	w := newHarness(t)
	g := w.groups[0]
	w.city.ResendHorizonS = 60
	var batches []packed.Batch
	for second := firstSecond; second < firstSecond+20; second++ {
		saved, late := w.reading(1, 0, second, 10), w.reading(2, 0, second, 10)
		g.offer(saved)
		g.seal(second)
		g.offer(late)
		batches = append(batches, batchOf(&w.city.Grid, saved, late))
	}
	g.seal(firstSecond + 21)
	for _, b := range batches {
		if beginsDictionary := b.Second()%3 == 1 || b.Second() == firstSecond; g.Evicted(b.Second()) != beginsDictionary {
			t.Fatalf("second %d needs a search: %v", b.Second()-firstSecond, !beginsDictionary)
		} else if beginsDictionary {
			g.load(b.Second())
		}
		statuses, _ := g.Lookup(b)
		expect(t, "the saved reading", statuses[0], reading.Saved)
		expect(t, "the late one", statuses[1], reading.Late)
	}
}
