package gtfs

import (
	"testing"

	realtime "github.com/MobilityData/gtfs-realtime-bindings/golang/gtfs"
)

func TestAStatedUnitThatTheWaysContradictIsRefused(t *testing.T) {
	for _, trusted := range []bool{false, true} {
		r := newHarness(t)
		r.MPSPerUnit, r.TrustSpeeds = 1, trusted
		speeds, skipped := r.drive(10, func(feed, id int) *realtime.FeedEntity { return stating(feed, id, 36) })
		if skipped[WrongUnit] == 0 != trusted || r.AtWork() != trusted {
			t.Errorf("trusted: %v; buses at 10 m/s that state 36 got %v, and the bridge is at work: %v", trusted, speeds, r.AtWork())
		}
	}
}

func TestTheFirstReportsOfAStandardFeedAreSentAtOnce(t *testing.T) {
	r := newHarness(t)
	if poll, _ := r.poll(feedOf(stating(0, 0, 10))); len(r.saved) != 1 {
		t.Errorf("%+v", poll)
	}
}

func TestABridgeIsAtWorkOnlyWhileItCanReadItsFeed(t *testing.T) {
	r := newHarness(t)
	if r.AtWork() {
		t.Error("it has fetched nothing yet")
	}
	if r.poll(feedOf(stating(0, 0, 10))); !r.AtWork() {
		t.Error("it has read the feed")
	}
	r.URL = "nowhere:"
	if _, err := r.Poll(t.Context()); err == nil || r.AtWork() {
		t.Errorf("the feed is gone, and the poll ended with %v", err)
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
