package gtfs

import (
	"fmt"
	"maps"
	"math"
	"testing"
	"time"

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
		delete(speeds, 10)
		if len(speeds) > 0 || skipped[NoFixTime] == 0 {
			t.Errorf("%+v: buses at 10 m/s got the speeds %v, and %v were skipped", c, speeds, skipped)
		}
	}
}

func TestNoSpeedIsDerivedFromTheTimeOfTheFeed(t *testing.T) {
	r := newHarness(t)
	r.DeriveSpeed, r.FeedTime = true, true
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
			entity.Vehicle.Position.Speed = none
			if id < 4 {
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
		entity.Vehicle.Position.Speed = new(float32(0))
		if feed < 2 {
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
	if speeds, skipped := newHarness(t).drive(10, all); !maps.Equal(speeds, map[int]int{0: 36}) || skipped[NoSpeed] != 84 {
		t.Errorf("got %v, and %v were skipped", speeds, skipped)
	}
	r := newHarness(t)
	r.DeriveSpeed = true
	if speeds, _ := r.drive(10, all); !maps.Equal(speeds, map[int]int{0: 36, 10: 84}) {
		t.Errorf("derived %v", speeds)
	}
	// One bus has no speedometer, and another is at a stop whenever it reports again.
	speeds, _ := newHarness(t).drive(10, func(feed, id int) *realtime.FeedEntity {
		if id == 0 || id == 1 && feed > 0 {
			return stating(feed, id, 0)
		}
		return stating(feed, id, 10)
	})
	if want := map[int]int{0: vehicleLegs + 9, 10: 111 - vehicleLegs}; !maps.Equal(speeds, want) {
		t.Errorf("got %v, want %v", speeds, want)
	}
}

func TestAStatedZeroStandsHoweverThePositionWanders(t *testing.T) {
	for name, off := range map[string]func(feed int) int{
		"by 12 m all the time":    func(feed int) int { return feed % 2 * 24 },
		"by 70 m now and then":    func(feed int) int { return []int{0, 70, 0, 0, -70}[feed%5] },
		"by more each time":       func(feed int) int { return feed % 2 * 30 * feed },
		"by 500 m, and then more": func(feed int) int { return map[int]int{3: 500, 9: 900}[feed] },
	} {
		r := newHarness(t)
		r.DeriveSpeed = true
		speeds, _ := r.drive(40, func(feed, id int) *realtime.FeedEntity {
			entity := northbound(id, (2+id%2*28)*feed, off(feed))
			entity.Vehicle.Position.Speed = new(float32(0))
			return entity
		})
		if !maps.Equal(speeds, map[int]int{0: 480}) {
			t.Errorf("%s: got %v", name, speeds)
		}
	}
}

func TestNoSpeedIsDerivedFromAJump(t *testing.T) {
	for _, c := range []struct{ every, jump int }{{1, 30}, {2, 40}, {5, 80}, {5, 500}, {5, -180}, {10, 200}, {30, 600}, {30, 5000}} {
		for _, lasts := range []int{1, 2, 100} { // reports
			r := newHarness(t)
			r.DeriveSpeed = true
			speeds, skipped := r.drive(12, func(feed, id int) *realtime.FeedEntity {
				if 4 <= feed && feed < 4+lasts {
					return northbound(id, c.every*feed, 10*c.every*feed+c.jump)
				}
				return northbound(id, c.every*feed, 10*c.every*feed)
			})
			if len(speeds) != 1 || speeds[10] < 7*12 || skipped[Jump] == 0 {
				t.Errorf("%+v, for %d reports: buses at 10 m/s got %v, and %v were skipped", c, lasts, speeds, skipped)
			}
		}
	}
}

func TestADerivedSpeedFollowsATrueAndSuddenChange(t *testing.T) {
	r := newHarness(t)
	r.DeriveSpeed = true
	speeds, _ := r.drive(12, func(feed, id int) *realtime.FeedEntity { return northbound(id, 30*feed, 90*feed+750*max(feed-4, 0)) })
	if !maps.Equal(speeds, map[int]int{3: 4 * 12, 28: 5 * 12}) {
		t.Errorf("got %v", speeds)
	}
}

func TestABusThatStandsGetsNoSpeedFromItsWanderingPosition(t *testing.T) {
	r := newHarness(t)
	r.DeriveSpeed = true
	r.drive(60, func(feed, id int) *realtime.FeedEntity { return northbound(id, 2*feed, feed%2*8) })
	for _, saved := range r.saved {
		if saved.Time > (noon+20)*1000 && saved.Speed.MPS() > 0.5 {
			t.Fatalf("got %+v", saved)
		}
	}
}

func TestAStrayFirstFixDoesNotHideThatASpeedIsAlwaysZero(t *testing.T) {
	speeds, _ := newHarness(t).drive(12, func(feed, id int) *realtime.FeedEntity {
		if id > 0 {
			return stating(feed, id, 10)
		} else if feed == 0 {
			return bus("0", noon, 2, new(float32(0)))
		}
		return stating(feed, id, 0)
	})
	if speeds[0] != 1+vehicleLegs {
		t.Errorf("got %v", speeds)
	}
}

func TestABridgeIsNotAtWorkIfItsVehiclesReportTooSeldomForASpeed(t *testing.T) {
	r := newHarness(t)
	r.DeriveSpeed = true
	if _, skipped := r.drive(3, func(feed, id int) *realtime.FeedEntity { return northbound(id, 180*feed, 1800*feed) }); skipped[TooSeldom] != 24 || r.AtWork(time.Now()) {
		t.Errorf("%v were skipped, and it is at work: %v", skipped, r.AtWork(time.Now()))
	}
}

func TestABusWhosePositionFreezesAtSpeedGetsNoStandstill(t *testing.T) {
	for name, unknown := range map[string]*float32{"left out": nil, "-1": new(float32(-1))} {
		speeds, skipped := newHarness(t).drive(10, func(feed, id int) *realtime.FeedEntity {
			if id > 0 || feed <= 3 || feed > 7 {
				return stating(feed, id, 10)
			}
			inTunnel := northbound(id, 10*feed, 300)
			inTunnel.Vehicle.Position.Speed = unknown
			return inTunnel
		})
		if !maps.Equal(speeds, map[int]int{10: 116}) || skipped[NoFixTime] != 4 {
			t.Errorf("with a speed that is %s: got %v, and %v were skipped", name, speeds, skipped)
		}
	}
}
