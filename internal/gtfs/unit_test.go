package gtfs

import (
	"bytes"
	"maps"
	"math"
	"testing"
	"time"

	realtime "github.com/MobilityData/gtfs-realtime-bindings/golang/gtfs"
)

func TestWithoutAUnitNothingIsSentAndTheSpeedsAreMeasured(t *testing.T) {
	for _, derive := range []bool{false, true} {
		r := newHarness(t)
		r.MPSPerUnit, r.DeriveSpeed = 0, derive
		r.drive(3, func(feed, id int) *realtime.FeedEntity { return stating(feed, id, 36) })
		if m := r.Measurement(); len(r.saved) > 0 || r.AtWork(time.Now()) || !m.IsTelling() || math.Abs(m.Ratio-3.6) > 0.01 {
			t.Errorf("it has saved %d readings, and measured %+v", len(r.saved), m)
		}
	}
}

func TestTheFirstReportsOfAStandardFeedAreSentAtOnce(t *testing.T) {
	r := newHarness(t)
	if poll, _ := r.poll(feedOf(stating(0, 0, 10))); len(r.saved) != 1 || !r.AtWork(time.Now()) {
		t.Errorf("%+v", poll)
	}
}

// Buses at 10 m/s that state 36 begin with the same bytes as trains at 36 m/s, whose reports have to be saved.
func TestAFalselyStatedUnitIsBelievedOnlyUntilTheWaysContradictIt(t *testing.T) {
	fleet := func(mps int) func(feed, id int) *realtime.FeedEntity {
		return func(feed, id int) *realtime.FeedEntity {
			entity := northbound(id, 10*feed, 10*mps*feed)
			entity.Vehicle.Position.Speed = new(float32(36))
			return entity
		}
	}
	if !bytes.Equal(feedOf(fleet(10)(0, 0)), feedOf(fleet(36)(0, 0))) {
		t.Fatal("the first feeds differ")
	}
	if speeds, skipped := newHarness(t).drive(10, fleet(36)); speeds[36] != 120 {
		t.Errorf("the trains got %v, and %v were skipped", speeds, skipped)
	}
	r := newHarness(t)
	if speeds, skipped := r.drive(10, fleet(10)); speeds[36] != 24 || skipped[WrongUnit] != 96 || r.AtWork(time.Now()) {
		t.Errorf("the buses got %v, and %v were skipped", speeds, skipped)
	}
	r = newHarness(t)
	r.TrustSpeeds = true
	if speeds, _ := r.drive(10, fleet(10)); speeds[36] != 120 || !r.AtWork(time.Now()) {
		t.Errorf("trusted, the buses got %v", speeds)
	}
}

func TestAPollSaysOnceSinceWhenAWrongUnitWasSaved(t *testing.T) {
	r, since := newHarness(t), []int64{}
	for feed := range 20 {
		buses := []*realtime.FeedEntity{stating(feed, 0, 10)}
		if feed >= 5 {
			buses = append(buses, stating(feed, 1, 36))
		}
		if poll, _ := r.poll(feedOf(buses...)); poll.WrongSinceMS > 0 {
			since = append(since, poll.WrongSinceMS)
		}
	}
	if len(since) != 1 || since[0] != (noon+50)*1000 {
		t.Errorf("the polls say %v", since)
	}
}

func TestSpeedsAreTakenInTheStatedUnit(t *testing.T) {
	for _, c := range []struct {
		stated     float32
		mpsPerUnit float64
		want       map[int]int
	}{{36, 1 / 3.6, map[int]int{10: 120}}, {13, 1, map[int]int{13: 120}}, {22, 1, map[int]int{22: 24}}, {10, 1 / 3.6, map[int]int{3: 24}}} {
		r := newHarness(t)
		r.MPSPerUnit = c.mpsPerUnit
		speeds, skipped := r.drive(10, func(feed, id int) *realtime.FeedEntity { return stating(feed, id, c.stated) })
		if !maps.Equal(speeds, c.want) || len(r.saved)+skipped[WrongUnit] != 120 {
			t.Errorf("%+v: got %v, and %v were skipped", c, speeds, skipped)
		}
	}
}

func TestAPartOfAFleetInAnotherUnitIsSkippedAndTheRestIsNot(t *testing.T) {
	for _, wrong := range []int{1, 4, 10} {
		r := newHarness(t)
		speeds, skipped := r.drive(20, func(feed, id int) *realtime.FeedEntity {
			if id < wrong {
				return stating(feed, id, 36)
			}
			return stating(feed, id, 10)
		})
		if speeds[10] != 20*(12-wrong) || speeds[36] > 6*wrong {
			t.Errorf("with %d of 12 in km/h, the speeds are %v, and %v were skipped", wrong, speeds, skipped)
		}
	}
}

func TestABridgeIsAtWorkOnlyWhileItCanReadItsFeed(t *testing.T) {
	r := newHarness(t)
	if r.AtWork(time.Now()) {
		t.Error("it has fetched nothing yet")
	}
	r.poll(feedOf(stating(0, 0, 10)))
	if !r.AtWork(time.Now()) {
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
