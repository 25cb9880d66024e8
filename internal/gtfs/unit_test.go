package gtfs

import (
	"maps"
	"testing"
	"time"

	realtime "github.com/MobilityData/gtfs-realtime-bindings/golang/gtfs"
)

// withLongGrace returns a bridge, and reports of an hour ago that it may hold.
func withLongGrace(t *testing.T) (*harness, func(feed, id int, speed float32) *realtime.FeedEntity) {
	r, began := newHarness(t), time.Now().Add(-time.Hour).Unix()
	r.MayHold = func() time.Duration { return 2 * time.Hour }
	return r, func(feed, id int, speed float32) *realtime.FeedEntity {
		entity := stating(feed, id, speed)
		*entity.Vehicle.Timestamp += uint64(began - noon)
		return entity
	}
}

func TestTheFirstReportsWaitUntilTheirUnitShows(t *testing.T) {
	for stated, want := range map[float32]map[int]int{36: {}, 22: {}, 10: {10: 36}} {
		r, report := withLongGrace(t)
		speeds, skipped := r.drive(3, func(feed, id int) *realtime.FeedEntity { return report(feed, id, stated) })
		if !maps.Equal(speeds, want) || len(r.saved)+skipped[WrongUnit] != 36 {
			t.Errorf("buses at 10 m/s that state %v got %v, and %v were skipped", stated, speeds, skipped)
		}
	}
}

func TestNoReportWaitsForItsUnitUntilItIsLate(t *testing.T) {
	r, report := withLongGrace(t)
	feed := feedOf(report(0, 0, 10))
	if poll, _ := r.poll(feed); poll.Held != 1 {
		t.Errorf("at first: %+v", poll)
	}
	r.MayHold = func() time.Duration { return time.Minute }
	if poll, _ := r.poll(feed); poll.Held != 0 || len(r.saved) != 1 {
		t.Errorf("near the end of its grace: %+v", poll)
	}
}

func TestNoReportWaitsForAUnitThatIsStated(t *testing.T) {
	r, report := withLongGrace(t)
	r.MPSPerUnit = 1
	if poll, _ := r.poll(feedOf(report(0, 0, 10))); len(r.saved) != 1 {
		t.Errorf("%+v", poll)
	}
}

func TestABridgeThatStopsSendsWhatItHolds(t *testing.T) {
	r, report := withLongGrace(t)
	if poll, _ := r.poll(feedOf(report(0, 0, 10))); poll.Held != 1 {
		t.Fatalf("at first: %+v", poll)
	}
	if err := r.Flush(t.Context()); err != nil || len(r.saved) != 1 {
		t.Errorf("saved %+v, with error %v", r.saved, err)
	}
}
