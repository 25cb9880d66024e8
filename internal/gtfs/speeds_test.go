package gtfs

import (
	"fmt"
	"maps"
	"math"
	"testing"

	realtime "github.com/MobilityData/gtfs-realtime-bindings/golang/gtfs"

	"github.com/gridline/gridline/internal/model/reading"
)

// northbound is the report of a bus that has come so many metres, at a second after noon.
func northbound(id, second, metres int) *realtime.FeedEntity {
	return bus(fmt.Sprint(id), uint64(noon+second), float32(1+float64(metres)/111_320), nil)
}

// drive polls some feeds of twelve buses. It returns how many readings had each speed, in whole m/s, and why reports were skipped.
func (r *harness) drive(feeds int, report func(feed, id int) *realtime.FeedEntity) (speeds map[int]int, skipped map[string]int) {
	speeds, skipped = map[int]int{}, map[string]int{}
	for feed := range feeds {
		var entities []*realtime.FeedEntity
		for id := range 12 {
			if entity := report(feed, id); entity != nil {
				entities = append(entities, entity)
			}
		}
		poll, _ := r.poll(feedOf(entities...))
		for why, n := range poll.Skipped {
			skipped[why] += n
		}
	}
	for _, saved := range r.saved {
		speeds[int(math.Round(saved.Speed.MPS()))]++
	}
	return speeds, skipped
}

func TestNoSpeedIsMadeUpFromOldPositionsUnderNewTimes(t *testing.T) {
	for _, c := range []struct{ reportEvery, feedEvery, stagger int }{{3, 1, 0}, {3, 1, 1}, {8, 1, 0}, {15, 10, 0}, {15, 10, 4}, {30, 5, 7}, {20, 10, 5}} {
		r := newHarness(t)
		r.DeriveSpeed = true
		speeds, skipped := r.drive(40, func(feed, id int) *realtime.FeedEntity {
			now := feed * c.feedEvery
			return northbound(id, now, 10*((now+id*c.stagger)/c.reportEvery*c.reportEvery))
		})
		if delete(speeds, 10); len(speeds) > 0 || skipped[NoFixTime] == 0 {
			t.Errorf("%+v: buses at 10 m/s got the speeds %v, and %v were skipped", c, speeds, skipped)
		}
	}
}

func TestNoSpeedIsDerivedFromTheTimeOfTheFeed(t *testing.T) {
	r := newHarness(t)
	r.DeriveSpeed = true
	r.poll(feedOf(northbound(0, 0, 0)))
	if poll, _ := r.poll(feedOf(bus("0", 0, 1.001, nil))); len(r.saved) > 0 || poll.Skipped[NoFixTime] != 1 {
		t.Errorf("saved %+v, and skipped %v", r.saved, poll.Skipped)
	}
}

func TestDerivedSpeedsShowBusesThatCallAtStops(t *testing.T) {
	r := newHarness(t)
	r.DeriveSpeed = true
	// Each drives for 100 s and stands for 20, and reports every 10 s.
	speeds, skipped := r.drive(learningFeeds+24, func(feed, id int) *realtime.FeedEntity {
		return northbound(id, 10*feed, 1000*((feed+id)/12)+100*min((feed+id)%12, 10))
	})
	if want := map[int]int{0: 48, 10: 240}; !maps.Equal(speeds, want) {
		t.Errorf("got %v, want %v; %v were skipped", speeds, want, skipped)
	}
}

func TestDerivedSpeedsShowAJamInWhichNothingMoves(t *testing.T) {
	r := newHarness(t)
	r.DeriveSpeed = true
	if speeds, _ := r.drive(9, func(feed, id int) *realtime.FeedEntity { return northbound(id, 10*feed, 0) }); !maps.Equal(speeds, map[int]int{0: 24}) {
		t.Errorf("got %v", speeds)
	}
}

func TestAVehicleIsRememberedThoughAFeedLacksIt(t *testing.T) {
	r := newHarness(t)
	r.DeriveSpeed = true
	speeds, _ := r.drive(8, func(feed, id int) *realtime.FeedEntity {
		if id%2 != feed%2 {
			return nil
		}
		return northbound(id, feed, 10*feed)
	})
	if !maps.Equal(speeds, map[int]int{10: 36}) {
		t.Errorf("got %v", speeds)
	}
}

func TestBusesStandInAFeedThatLeavesOutASpeedOfZero(t *testing.T) {
	for _, none := range []*float32{nil, new(float32(-1)), new(float32(math.NaN()))} {
		speeds, _ := newHarness(t).drive(6, func(feed, id int) *realtime.FeedEntity {
			entity := northbound(id, feed, 0)
			if entity.Vehicle.Position.Speed = none; id < 4 {
				entity = northbound(id, feed, 10*feed)
				entity.Vehicle.Position.Speed = ten
			}
			return entity
		})
		if !maps.Equal(speeds, map[int]int{0: 40, 10: 24}) {
			t.Errorf("got %v", speeds)
		}
	}
}

func TestAFeedWithoutAnySpeedGivesNoStandstillsUnasked(t *testing.T) {
	speeds, skipped := newHarness(t).drive(8, func(feed, id int) *realtime.FeedEntity { return northbound(id, feed, id%2*10*feed) })
	if len(speeds) > 0 || !maps.Equal(skipped, map[string]int{NoSpeed: 96}) {
		t.Errorf("got %v, and skipped %v", speeds, skipped)
	}
}

func TestABusThatStandsKeepsItsBearing(t *testing.T) {
	r := newHarness(t)
	r.drive(6, func(feed, id int) *realtime.FeedEntity {
		entity := northbound(id, feed, 10*min(feed, 1))
		if entity.Vehicle.Position.Speed = new(float32(0)); feed < 2 {
			entity.Vehicle.Position.Speed, entity.Vehicle.Position.Bearing = ten, new(float32(5))
		}
		return entity
	})
	northwards := 0
	for _, saved := range r.saved {
		if reading.HeadingsOf(5, 5).Has(saved.Attributes.Heading()) {
			northwards++
		}
	}
	if northwards != 72 {
		t.Errorf("%d of 72 readings have the heading", northwards)
	}
}

// stating is the report of a bus that goes north at 10 m/s, in a feed that is rewritten every 10 s.
func stating(feed, id int, speed float32) *realtime.FeedEntity {
	entity := northbound(id, 10*feed, 100*feed)
	entity.Vehicle.Position.Speed = &speed
	return entity
}

func TestASpeedThatIsAlwaysZeroIsNoStandstill(t *testing.T) {
	all := func(feed, id int) *realtime.FeedEntity { return stating(feed, id, 0) }
	// The first reports cannot show it.
	if speeds, skipped := newHarness(t).drive(10, all); !maps.Equal(speeds, map[int]int{0: 24}) || skipped[NoSpeed] != 96 {
		t.Errorf("got %v, and %v were skipped", speeds, skipped)
	}
	r := newHarness(t)
	r.DeriveSpeed = true
	if speeds, _ := r.drive(10, all); !maps.Equal(speeds, map[int]int{0: 24, 10: 96}) {
		t.Errorf("derived %v", speeds)
	}
	// One bus has no speedometer, and another is at a stop whenever it reports again.
	speeds, _ := newHarness(t).drive(10, func(feed, id int) *realtime.FeedEntity {
		if id == 0 || id == 1 && feed > 0 {
			return stating(feed, id, 0)
		}
		return stating(feed, id, 10)
	})
	if want := map[int]int{0: vehicleDrives + 9, 10: 111 - vehicleDrives}; !maps.Equal(speeds, want) {
		t.Errorf("got %v, want %v", speeds, want)
	}
}

func TestSpeedsInAnotherUnitAreRefusedUntilTheRightOneIsStated(t *testing.T) {
	for _, c := range []struct {
		stated     float32
		mpsPerUnit float64
		want       map[int]int
	}{{36, 0, map[int]int{36: 24}}, {22, 0, map[int]int{22: 24}}, {14, 0, map[int]int{14: 120}}, {36, 1 / 3.6, map[int]int{10: 120}}, {36, 1, map[int]int{36: 24}}} {
		r := newHarness(t)
		r.MPSPerUnit = c.mpsPerUnit
		speeds, skipped := r.drive(10, func(feed, id int) *realtime.FeedEntity { return stating(feed, id, c.stated) })
		if !maps.Equal(speeds, c.want) || len(r.saved)+skipped[WrongUnit] != 120 {
			t.Errorf("%+v: got %v, and %v were skipped", c, speeds, skipped)
		}
	}
}
