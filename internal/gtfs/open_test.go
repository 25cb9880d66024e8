package gtfs

import (
	"testing"

	realtime "github.com/MobilityData/gtfs-realtime-bindings/golang/gtfs"

	"github.com/gridline/gridline/internal/lab/known"
)

func TestNoReportIsSavedInAWrongUnit(t *testing.T) {
	known.Bug(t, "a-feeds-first-polls-had-the-wrong-unit")
	r, report := withLongGrace(t)
	r.MPSPerUnit = 1
	if speeds, _ := r.drive(10, func(feed, id int) *realtime.FeedEntity { return report(feed, id, 36) }); len(speeds) > 0 {
		t.Errorf("buses at 10 m/s that state 36 got %v", speeds)
	}
}

func TestTheFirstReportsOfAStandardFeedAreSentAtOnce(t *testing.T) {
	known.Bug(t, "a-bridge-that-starts-holds-good-reports")
	r, report := withLongGrace(t)
	if poll, _ := r.poll(feedOf(report(0, 0, 10))); len(r.saved) != 1 {
		t.Errorf("%+v", poll)
	}
}
