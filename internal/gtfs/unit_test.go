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

func TestAStatedUnitThatTheWaysContradictIsRefused(t *testing.T) {
	for _, trusted := range []bool{false, true} {
		r := newHarness(t)
		r.MPSPerUnit, r.TrustSpeeds = 1, trusted
		speeds, skipped := r.drive(10, func(feed, id int) *realtime.FeedEntity { return stating(feed, id, 36) })
		if skipped[WrongUnit] == 0 != trusted || r.AtWork(time.Now()) != trusted {
			t.Errorf("trusted: %v; buses at 10 m/s that state 36 got %v, and the bridge is at work: %v", trusted, speeds, r.AtWork(time.Now()))
		}
	}
}

func TestABridgeIsAtWorkOnlyWhileItCanReadItsFeed(t *testing.T) {
	r := newHarness(t)
	if r.AtWork(time.Now()) {
		t.Error("it has fetched nothing yet")
	}
	if r.poll(feedOf(stating(0, 0, 10))); !r.AtWork(time.Now()) {
		t.Error("it has read the feed")
	}
	r.URL = "nowhere:"
	if _, err := r.Poll(t.Context()); err == nil || r.AtWork(time.Now()) {
		t.Errorf("the feed is gone, and the poll ended with %v", err)
	}
}

func TestABridgeWhoseNextPollIsOverdueIsNotAtWork(t *testing.T) {
	r := newHarness(t)
	r.Wait = time.Minute
	r.poll(feedOf(stating(0, 0, 10)))
	if due := time.Now().Add(r.Wait); !r.AtWork(due) || r.AtWork(due.Add(hungFetch)) {
		t.Errorf("at work when the poll is due: %v, and later: %v", r.AtWork(due), r.AtWork(due.Add(hungFetch)))
	}
}

func TestBusesThatStopAndLeaveOutTheirZerosAreNotRefused(t *testing.T) {
	_, skipped := newHarness(t).drive(12, func(feed, id int) *realtime.FeedEntity {
		entity := northbound(id, 60*feed, 300*feed)
		if (feed+id)%3 == 0 { // They drive for a third of the time.
			entity.Vehicle.Position.Speed = new(float32(15))
		}
		return entity
	})
	if skipped[WrongUnit] > 0 {
		t.Errorf("%v were skipped", skipped)
	}
}

func TestABridgeIsNotAtWorkWhileItHoldsReports(t *testing.T) {
	r, report := withLongGrace(t)
	if r.poll(feedOf(report(0, 0, 10))); r.AtWork(time.Now()) {
		t.Error("no answer has its report")
	}
	if r.poll(feedOf(report(1, 0, 10))); !r.AtWork(time.Now()) || len(r.saved) != 2 {
		t.Errorf("after the next, it has saved %+v", r.saved)
	}
}
