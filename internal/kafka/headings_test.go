package kafka

import (
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
)

var (
	east, west = reading.AttributesOf(91, reading.Car), reading.AttributesOf(271, reading.Car)
	// No reading from then on is near the end of its grace.
	tomorrow = time.Now().Add(24 * time.Hour).UnixMilli()
)

func drives(second int64, heading reading.Attributes) reading.Reading {
	return reading.Reading{Time: tomorrow + 1000*second, Speed: 300, Attributes: heading}
}

func stands(second int64) reading.Reading {
	return reading.Reading{Time: tomorrow + 1000*second, Attributes: reading.AttributesOf(reading.NoHeading, reading.Car)}
}

func (s *Source) batchOf(r *reader, readings ...reading.Reading) batch {
	b := batch{readings: readings, run: r.run}
	s.giveHeadings(r, &b)
	return b
}

func mustFaceEast(t *testing.T, readings []reading.Reading) {
	t.Helper()
	if len(readings) != 1 || readings[0].Attributes != east {
		t.Errorf("%+v are sent", readings)
	}
}

func TestAStandingVehicleHasTheSameHeadingWhenItIsReadAgain(t *testing.T) {
	s, gone := newSource(), drives(30, west)
	gone.Position = grid.Point{X: 20_000}
	s.batchOf(&s.live, drives(0, east), stands(1), stands(2), stands(3), gone)
	mustFaceEast(t, s.batchOf(&reader{run: s.tracks.NewRun()}, stands(2)).readings)
}

func TestAReadingFromAnotherTimeDoesNotTurnAStandingVehicle(t *testing.T) {
	for _, second := range []int64{-180, -15, 1e6} {
		s := newSource()
		s.batchOf(&s.live, drives(0, east), stands(1), drives(second, west))
		mustFaceEast(t, s.batchOf(&s.live, stands(2)).readings)
	}
}

func TestAStandingVehicleWaitsForTheMessagesThatWereJumpedOver(t *testing.T) {
	s := newSource()
	s.batchOf(&s.live, drives(0, west))
	s.backlog.addUnread(span{s.ledgers.of(topicPartition{}).hold(kgo.EpochOffset{}), 5})
	s.live.run = s.tracks.NewRun()
	b := s.batchOf(&s.live, stands(20), drives(21, west))
	if len(b.readings) != 1 || len(b.unsure) != 1 {
		t.Fatalf("%+v are sent at once", b.readings)
	}
	s.backlog.take()
	s.batchOf(&reader{run: s.tracks.NewRun()}, drives(10, east))
	s.backlog.noteRead(nil)
	ready, _ := s.awaitHeadings(t.Context(), &s.live, b.unsure, b.run)
	mustFaceEast(t, ready)
}

func TestASourceThatStartsLooksBackForTheHeadingOfAStandingVehicle(t *testing.T) {
	s := newSource(stands(300))
	b := s.read(t.Context(), lastMessage(40))
	if len(b.readings) > 0 {
		t.Fatalf("%+v are sent at once", b.readings)
	}
	s.past.needed.Store(true)
	s.past.readIfNeeded(func(map[*ledger]start) bool {
		s.tracks.Complete([]reading.Reading{drives(0, east), stands(100), stands(200)}, s.tracks.NewRun())
		return true
	})
	ready, _ := s.awaitHeadings(t.Context(), &s.live, b.unsure, b.run)
	mustFaceEast(t, ready)
}

func TestNoReadingWaitsForItsHeadingUntilItIsLate(t *testing.T) {
	s, due := newSource(stands(0)), reading.Reading{Time: time.Now().Add(-2 * time.Second).UnixMilli()}
	b := s.read(t.Context(), lastMessage(40))
	if ready, rest := s.awaitHeadings(t.Context(), &s.live, append(b.unsure, due), b.run); len(rest) != 1 || len(ready) != 1 || ready[0] != due {
		t.Errorf("%+v are sent, and %+v wait", ready, rest)
	}
}

func TestAVehicleThatIsSeenStandingAllAlongWaitsForNoBacklog(t *testing.T) {
	s := newSource()
	s.batchOf(&s.live, drives(0, east), stands(1))
	s.backlog.addUnread(span{s.ledgers.of(topicPartition{}).hold(kgo.EpochOffset{}), 5})
	s.live.run = s.tracks.NewRun()
	for second := int64(2); second < 10; second++ {
		mustFaceEast(t, s.batchOf(&s.live, stands(second)).readings)
	}
	if b := s.batchOf(&s.live, stands(30)); len(b.unsure) != 1 {
		t.Errorf("%+v are sent at once, though it may have turned since", b.readings)
	}
}

func TestASourceThatStartsHoldsUpOnlyReadingsWhoseHeadingIsInUnreadMessages(t *testing.T) {
	queued := stands(0)
	queued.Vehicle++
	b := newSource(queued, drives(0, east), stands(1)).read(t.Context(), lastMessage(40))
	if len(b.unsure) != 1 || b.unsure[0] != queued {
		t.Fatalf("%+v wait for the partition's past", b.unsure)
	}
	mustFaceEast(t, b.readings[1:])
}
