package kafka

import (
	"testing"
	"time"

	"github.com/gridline/gridline/internal/lab/known"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/schedule"
	"github.com/gridline/gridline/internal/model/track"
)

var (
	east, west = reading.AttributesOf(91, reading.Car), reading.AttributesOf(271, reading.Car)
	beganMS    = time.Now().UnixMilli()
)

func drives(second int64, heading reading.Attributes) reading.Reading {
	return reading.Reading{Time: beganMS + 1000*second, Speed: 300, Attributes: heading}
}

func stands(second int64) reading.Reading {
	return reading.Reading{Time: beganMS + 1000*second, Attributes: reading.AttributesOf(reading.NoHeading, reading.Car)}
}

// lastOf returns the attributes with which a reader sends the last of some readings.
func (s *Source) lastOf(r *reader, readings ...reading.Reading) reading.Attributes {
	s.fillHeadings(r, batch{readings: readings})
	return readings[len(readings)-1].Attributes
}

func backlogReader() *reader { return &reader{headings: new(track.Filler)} }

func TestAStandingVehicleHasTheSameHeadingWhenItIsReadAgain(t *testing.T) {
	s, gone := newSource(), drives(30, west)
	gone.Position = grid.Point{X: 20_000}
	s.lastOf(&s.live, drives(0, east), stands(1), stands(2), stands(3))
	if got := s.lastOf(backlogReader(), stands(2)); got != east {
		t.Errorf("while it stands, it gets %v", got)
	}
	s.lastOf(&s.live, gone)
	if got := s.lastOf(backlogReader(), drives(0, east), stands(2)); got != east {
		t.Errorf("once it has gone, it gets %v", got)
	}
	if got := s.lastOf(backlogReader(), stands(2)); got == west {
		t.Error("it gets the heading that it had later")
	}
}

func TestAReadingFromAnotherTimeDoesNotTurnAStandingVehicle(t *testing.T) {
	for _, second := range []int64{-180, -15, 1e6} {
		s := newSource()
		if got := s.lastOf(&s.live, drives(0, east), stands(1), drives(second, west), stands(2)); got != east {
			t.Errorf("after one of second %d, it gets %v", second, got)
		}
	}
}

func TestTheBacklogGetsAStandingVehiclesHeadingEvenIfItIsReadBeforeTheLiveMessages(t *testing.T) {
	s := newSource()
	s.lastOf(&s.live, drives(0, east), stands(1))
	if got := s.lastOf(backlogReader(), stands(2), stands(3)); got != east {
		t.Errorf("it gets %v", got)
	}
}

func TestTheLiveReaderLearnsTheHeadingOfAStandingVehicleFromTheBacklog(t *testing.T) {
	s := newSource()
	s.lastOf(&s.live, stands(20))
	s.lastOf(backlogReader(), drives(10, east), stands(11))
	if got := s.lastOf(&s.live, stands(21)); got != east {
		t.Errorf("it gets %v", got)
	}
}

func TestAVehiclesReadingsInSeveralPartitionsAreFollowedInOrderOfTime(t *testing.T) {
	s, b := newSource(), batch{readings: []reading.Reading{stands(1), drives(0, east)}, ranges: make([]offsetRange, 2)}
	s.fillHeadings(&s.live, b)
	if b.readings[0].Attributes != east || b.readings[1].Attributes != east {
		t.Errorf("%+v are sent", b.readings)
	}
}

func TestASourceThatStartsHoldsUpNoLiveReading(t *testing.T) {
	if b := newSource(stands(60)).read(t.Context(), lastMessage(40)); len(b.readings) != 1 {
		t.Errorf("%+v are sent at once", b.readings)
	}
}

func TestALookBackLeavesOutThePartitionsThatWouldKeepItWaiting(t *testing.T) {
	// All three begin at offset 0, and the last has no leader.
	ends := map[topicPartition]int64{{"readings", 0}: 0, {"readings", 1}: 9, {"readings", 2}: 9}
	dropUnreadable(t.Context(), threePartitions{}, ends, time.Minute)
	if len(ends) != 1 || ends[topicPartition{"readings", 1}] != 9 {
		t.Errorf("it reads before %v", ends)
	}
}

func TestASourceThatThinsHasTimeToLookBackInACityWithoutLateReadings(t *testing.T) {
	s := newSource()
	s.Stations.city.Schedule, s.Thinner.Every = schedule.New(500, 0, 0), 30*time.Second
	if got := s.takeOverPatience(); got != longestLookBack {
		t.Errorf("it has %v", got)
	}
}

func TestAVehicleHasItsHeadingInAPartitionThatWasJustTakenOver(t *testing.T) {
	known.Bug(t, "partitions-that-are-read-out-of-step-lose-headings")
	at := func(second int32) reading.Reading { // eastwards at about 22 m/s
		r := stands(int64(second))
		r.Position.X, r.Speed = 2000*second, 2200
		return r
	}
	s := newSource()
	if got := s.lastOf(&s.live, at(0), at(2), at(4), at(6)); got.Heading() == reading.NoHeading {
		t.Skip("the source's own partition gives no heading")
	}
	if got := s.lastOf(&s.live, at(1), at(3)); got.Heading() == reading.NoHeading {
		t.Error("a reading in the dead source's partition has no heading")
	}
}
