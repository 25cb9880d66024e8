package gtfs

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"net/http"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	realtime "github.com/MobilityData/gtfs-realtime-bindings/golang/gtfs"
	"google.golang.org/protobuf/proto"

	"github.com/gridline/gridline/internal/lab/mockserver"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
)

const noon = 1767268800

func bus(id string, at uint64, lat float32, speed *float32) *realtime.FeedEntity {
	return &realtime.FeedEntity{Id: new("entity"), Vehicle: &realtime.VehiclePosition{
		Vehicle: &realtime.VehicleDescriptor{Id: &id}, Timestamp: &at,
		Position: &realtime.Position{Longitude: new(float32(-3)), Latitude: &lat, Speed: speed},
	}}
}

func feedOf(entities ...*realtime.FeedEntity) []byte {
	b, _ := proto.MarshalOptions{AllowPartial: true}.Marshal(&realtime.FeedMessage{
		Header: &realtime.FeedHeader{GtfsRealtimeVersion: new("2.0"), Timestamp: new(uint64(noon + 5))}, Entity: entities,
	})
	return b
}

// A harness is a bridge between a feed that the test writes and a cluster that saves all, unless it is down.
type harness struct {
	Bridge
	feeds chan []byte
	down  bool
	saved []reading.Reading
}

func newHarness(t *testing.T) *harness {
	r := &harness{feeds: make(chan []byte, 1)}
	server := mockserver.Start(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		var feed []byte
		select {
		case feed = <-r.feeds:
		case <-t.Context().Done(): // A last poll that was slow has begun the next fetch.
			return
		}
		etag := fmt.Sprintf(`"%x"`, feed)
		w.Header().Set("ETag", etag)
		if request.Header.Get("If-None-Match") == etag {
			w.WriteHeader(http.StatusNotModified)
		}
		w.Write(feed)
	}))
	t.Cleanup(server.Close)
	r.Bridge = Bridge{URL: server.URL, Fleet: "metro", MPSPerUnit: 1, Send: func(_ context.Context, readings []reading.Reading) ([]reading.Status, error) {
		if r.down {
			return slices.Repeat([]reading.Status{reading.Unknown}, len(readings)), errors.New("down")
		}
		r.saved = append(r.saved, readings...)
		return make([]reading.Status, len(readings)), nil
	}}
	return r
}

func (r *harness) poll(feed []byte) (Poll, error) {
	r.feeds <- feed
	return r.Poll(context.Background())
}

var ten = new(float32(10))

func TestEachReportIsSentOnceWithItsOwnTime(t *testing.T) {
	r := newHarness(t)
	r.FeedTime = true
	r.poll(feedOf(bus("a", noon, 53.5, ten), bus("b", 0, 53.25, ten)))
	second := feedOf(bus("a", noon+1, 53.5, ten), bus("b", 0, 53.25, ten), bus("a", noon+1, 53.5, ten))
	r.poll(second)
	unchanged, err := r.poll(second)
	a, b := reading.VehicleID("metro/a"), reading.VehicleID("metro/b")
	want := []reading.Reading{
		{Vehicle: a, Time: noon * 1000, Position: grid.Point{X: -3e7, Y: 53.5e7}, Speed: 1000},
		{Vehicle: b, Time: (noon + 5) * 1000, Position: grid.Point{X: -3e7, Y: 53.25e7}, Speed: 1000},
		{Vehicle: a, Time: (noon + 1) * 1000, Position: grid.Point{X: -3e7, Y: 53.5e7}, Speed: 1000},
	}
	if !slices.Equal(r.saved, want) || unchanged.Vehicles != 0 || err != nil {
		t.Errorf("saved %+v; then %+v, %v", r.saved, unchanged, err)
	}
}

func TestABridgeSaysThatItsIntervalsAreUnequalUnlessItThinsThem(t *testing.T) {
	for _, every := range []time.Duration{0, 30 * time.Second} {
		r := newHarness(t)
		r.TrustSpeeds, r.Thinner.Every = true, every
		var last Poll
		thinned := 0
		for second := range uint64(300) {
			last, _ = r.poll(feedOf(bus("often", noon+second, 53, ten), bus(fmt.Sprint(second%30), noon+second, 53.1, ten)))
			thinned += last.Skipped[Thinned]
		}
		if len(r.saved)+thinned != 600 || every == 0 && (thinned > 0 || last.Unequal == nil || last.Unequal.EveryS != 30) || every > 0 && (len(r.saved) > 311 || len(r.saved) < 310 || last.Unequal != nil) {
			t.Errorf("with an interval of %v it sent %d, left out %d, and says: %v", every, len(r.saved), thinned, last.Unequal)
		}
	}
}

func TestABearingBecomesTheHeading(t *testing.T) {
	r := newHarness(t)
	r.Class = reading.Tram
	buses := []*realtime.FeedEntity{bus("a", noon, 53, ten), bus("b", noon, 53, ten), bus("c", noon, 53, ten), bus("d", noon, 53, ten)}
	for i, bearing := range []float32{87.5, 1, -1} {
		buses[i].Vehicle.Position.Bearing = &bearing
	}
	r.poll(feedOf(buses...))
	for i, want := range []reading.Heading{89, 2, reading.NoHeading, reading.NoHeading} {
		if got := r.saved[i].Attributes; got != reading.AttributesOf(want, reading.Tram) {
			t.Errorf("report %d has the heading %d and is a %v", i, got.Heading(), got.Class())
		}
	}
}

func TestBadReportsAreCountedAndTheRestAreSent(t *testing.T) {
	lost := bus("d", noon, 0, ten)
	lost.Vehicle.Position = nil
	poll, err := newHarness(t).poll(feedOf(bus("a", noon, 53, nil), bus("b", noon, 53, new(float32(math.Inf(1)))),
		bus("c", noon*10, 53, ten), lost, &realtime.FeedEntity{}, bus("e", noon, 53, ten)))
	if err != nil || poll.Statuses["saved"] != 1 || !maps.Equal(poll.Skipped, map[string]int{NoSpeedYet: 1, BadSpeed: 1, NoTime: 1, NoPosition: 1}) {
		t.Errorf("%+v, %v", poll, err)
	}
}

func TestAMissingSpeedIsDerivedOnRequest(t *testing.T) {
	r := newHarness(t)
	r.DeriveSpeed = true
	r.poll(feedOf(bus("a", noon, 53, nil)))
	r.poll(feedOf(bus("a", noon+10, 53+1.0/1024, nil))) // 108.7 m
	r.poll(feedOf(bus("a", noon+1000, 53, nil)))
	if len(r.saved) != 1 || r.saved[0].Speed != 1087 {
		t.Errorf("saved %+v", r.saved)
	}
}

func TestReadingsUnacknowledgedInAnOutageAreSentAgain(t *testing.T) {
	r := newHarness(t)
	r.down = true
	if _, err := r.poll(feedOf(bus("a", noon, 53, ten))); err == nil {
		t.Error("no error")
	}
	r.down = false
	r.poll(feedOf(bus("a", noon+1, 53, ten)))
	if len(r.saved) != 2 {
		t.Errorf("saved %+v", r.saved)
	}
}

func TestAPageThatIsNoFeedIsNamed(t *testing.T) {
	if _, err := newHarness(t).poll([]byte("<html>Please log in</html>")); err == nil || !strings.Contains(err.Error(), "<html>") {
		t.Error(err)
	}
}

func FuzzAnyFeedGivesOnlyReadingsInRange(f *testing.F) {
	f.Add(feedOf(bus("a", noon, 53, ten), bus("a", noon+9, 53.001, nil)))
	f.Fuzz(func(t *testing.T, body []byte) {
		feed, err := decode(body)
		if err != nil {
			return
		}
		for _, r := range (&Bridge{DeriveSpeed: true}).newReadings(feed, &Poll{Skipped: map[string]int{}}) {
			if r.Speed > reading.MaxSpeed || r.Time <= 0 {
				t.Fatalf("%+v", r)
			}
		}
	})
}

// unnamedBus has no id of its own, in a feed that numbers its entities afresh each time.
func unnamedBus(place int, at uint64, lat float32, speed *float32) *realtime.FeedEntity {
	entity := bus("", at, lat, speed)
	entity.Id = new(fmt.Sprint(place))
	entity.Vehicle.Vehicle.Label = new("line 5")
	return entity
}

func TestAReportWithoutAVehicleIDIsOneReadingWhereverTheFeedListsIt(t *testing.T) {
	r := newHarness(t)
	r.poll(feedOf(unnamedBus(0, noon, 53, ten), unnamedBus(1, noon, 53.01, ten)))
	r.poll(feedOf(unnamedBus(0, noon, 53.01, ten), unnamedBus(1, noon, 53, ten)))
	if len(r.saved) != 2 {
		t.Errorf("two reports became %+v", r.saved)
	}
}

func TestNoSpeedIsDerivedForAVehicleThatCannotBeFollowed(t *testing.T) {
	r := newHarness(t)
	r.DeriveSpeed = true
	r.poll(feedOf(unnamedBus(0, noon, 53, nil), unnamedBus(1, noon, 53.01, nil)))
	poll, _ := r.poll(feedOf(unnamedBus(0, noon+30, 53.01, nil), unnamedBus(1, noon+30, 53, nil)))
	if len(r.saved) > 0 || poll.Skipped[NoID] != 2 {
		t.Errorf("two buses that stand became %+v, and %v were skipped", r.saved, poll.Skipped)
	}
}

func TestAFeedOfEmptyEntitiesTakesLittleMemory(t *testing.T) {
	const entities = 1 << 20
	feed := append(feedOf(bus("a", noon, 53, ten)), strings.Repeat("\x12\x00", entities)...)
	server := mockserver.Start(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.Write(feed) }))
	defer server.Close()
	r := newHarness(t)
	r.URL = server.URL
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, err := r.Poll(t.Context())
	runtime.ReadMemStats(&after)
	if each := (after.TotalAlloc - before.TotalAlloc) / entities; err != nil || len(r.saved) != 1 || each > 32 {
		t.Errorf("each entity took %d bytes; %d readings were saved, with error %v", each, len(r.saved), err)
	}
}

func TestATimeInASmallerUnitIsUnderstood(t *testing.T) {
	r := newHarness(t)
	r.poll(feedOf(bus("a", noon*1e3+250, 53, ten), bus("b", noon*1e6+250e3, 53, ten), bus("c", noon*1e9+250e6, 53, ten)))
	if len(r.saved) != 3 || slices.ContainsFunc(r.saved, func(r reading.Reading) bool { return r.Time != noon*1000+250 }) {
		t.Errorf("saved %+v", r.saved)
	}
}

func TestAFeedOfTripUpdatesIsNotTakenForAFleetAtRest(t *testing.T) {
	if poll, err := newHarness(t).poll(feedOf(&realtime.FeedEntity{TripUpdate: new(realtime.TripUpdate)})); err != nil || poll.Skipped[NoVehicle] != 1 {
		t.Errorf("%+v, %v", poll, err)
	}
}

func TestUnsettledReadingsAreSentWhileTheFeedIsLeftAloneOrHangs(t *testing.T) {
	hangs := serve(t, func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() })
	for name, wait := range map[string]func(context.Context, *Bridge){
		"is left alone": func(ctx context.Context, b *Bridge) { b.Pause(ctx, time.Hour) },
		"hangs":         func(ctx context.Context, b *Bridge) { b.URL = hangs; b.Poll(ctx) },
	} {
		r := newHarness(t)
		r.down = true
		r.poll(feedOf(bus("a", noon, 53.5, ten)))
		ctx, cancel := context.WithTimeout(t.Context(), fetchTimeout-time.Second)
		sentInTime := 0
		r.Send = func(_ context.Context, readings []reading.Reading) ([]reading.Status, error) {
			if ctx.Err() == nil {
				sentInTime += len(readings)
			}
			cancel()
			return make([]reading.Status, len(readings)), nil
		}
		wait(ctx, &r.Bridge)
		if sentInTime != 1 || len(r.unacked) > 0 {
			t.Errorf("while the feed %s, %d readings are sent, and %d stay unsettled", name, sentInTime, len(r.unacked))
		}
		cancel()
	}
}

func TestTheFeedIsFetchedOnTimeWhileAPollWaitsForStatuses(t *testing.T) {
	var fetches atomic.Int32
	again, answered := make(chan struct{}), make(chan struct{})
	b := Bridge{MPSPerUnit: 1, Wait: time.Millisecond, URL: serve(t, func(w http.ResponseWriter, _ *http.Request) {
		if fetches.Add(1) == 2 {
			close(again)
		}
		w.Write(feedOf(bus("a", noon, 53.5, ten)))
	})}
	b.Send = func(context.Context, []reading.Reading) ([]reading.Status, error) {
		defer close(answered)
		select {
		case <-again:
		case <-time.After(fetchTimeout):
			t.Error("the next fetch waits for the statuses")
		}
		return []reading.Status{reading.Saved}, nil
	}
	if _, err := b.Poll(t.Context()); err != nil || b.next == nil {
		t.Fatalf("the fetch is not kept for the next poll, and the error is %v", err)
	}
	<-answered // The end of the test would cancel a fetch that is on its way.
}

func TestStraysDoNotKeepABridgeFromWorkBetweenTheReportsOfTheOthers(t *testing.T) {
	r := newHarness(t)
	for i := range uint64(20) {
		speed := ten
		if i > 2 { // It has given readings, and then goes wrong.
			speed = new(float32(6553.5))
		}
		r.poll(feedOf(bus("a", noon, 53, ten), bus("b", noon, 53, ten), bus("stray", noon+i, 53, speed)))
		if !r.AtWork(time.Now()) {
			t.Fatalf("it is not at work after %d reports of one stray", i+1)
		}
	}
}

func TestABridgeIsNotAtWorkWhileItSkipsOverATenthOfItsVehicles(t *testing.T) {
	r := newHarness(t)
	for poll, faulty := range []int{0, 2, 3, 18, 0} {
		var buses []*realtime.FeedEntity
		for id := range 20 {
			switch at := uint64(noon + poll); {
			case id < faulty:
				buses = append(buses, bus(fmt.Sprint(id), at, 53, new(float32(6553.5))))
			case id == 19: // It is parked, and leaves out its speed.
				buses = append(buses, bus(fmt.Sprint(id), at, 53, nil))
			default:
				buses = append(buses, bus(fmt.Sprint(id), at, 53, ten))
			}
		}
		r.poll(feedOf(buses...))
		if r.AtWork(time.Now()) != (faulty <= 2) {
			t.Errorf("with %d of 20 skipped, it is at work: %v", faulty, r.AtWork(time.Now()))
		}
	}
}

func TestABridgeIsNotAtWorkWhileItSkipsAllReports(t *testing.T) {
	r := newHarness(t)
	for _, unusable := range []*realtime.FeedEntity{bus("a", 0, 53, ten), bus("a", noon, 53, nil)} {
		r.poll(feedOf(unusable))
		if r.AtWork(time.Now()) {
			t.Errorf("it is at work with only %v", unusable)
		}
	}
	r.poll(feedOf(bus("a", noon+1, 53, ten)))
	if !r.AtWork(time.Now()) {
		t.Error("the feed has speeds again")
	}
}

func TestAReportGetsTheFeedsTimeOnlyOnRequest(t *testing.T) {
	r := newHarness(t)
	if poll, _ := r.poll(feedOf(bus("a", 0, 53, ten))); len(r.saved) > 0 || poll.Skipped[NoTime] != 1 {
		t.Errorf("saved %+v, and skipped %v", r.saved, poll.Skipped)
	}
}

func TestAnEntityWithAVehiclesIDAndAnotherTimeIsSentOnceAndHidesNothing(t *testing.T) {
	for _, apart := range []int{-600, -30, 200_000_000} {
		r := newHarness(t)
		r.DeriveSpeed = true
		speeds, _ := r.drive(8, func(feed, id int) *realtime.FeedEntity {
			if id == 0 {
				return northbound(0, 5*feed, 50*feed)
			} else if id > 1 {
				return nil
			}
			return bus("0", uint64(noon+apart), 2, new(float32(0)))
		})
		if !maps.Equal(speeds, map[int]int{0: 1, 10: 7}) {
			t.Errorf("beside a report that is %d s apart, the speeds are %v", apart, speeds)
		}
	}
}

func TestParkedVehiclesDoNotHideThatTheOthersAreSkipped(t *testing.T) {
	r := newHarness(t)
	for poll, speed := range []float32{10, 6553.5, 10} {
		var buses []*realtime.FeedEntity
		for id := range 100 {
			if at := uint64(noon + poll); id < 5 {
				buses = append(buses, bus(fmt.Sprint(id), at, 53+float32(poll)/10_000, &speed))
			} else {
				buses = append(buses, bus(fmt.Sprint(id), at, 53, new(float32(0))))
			}
		}
		r.poll(feedOf(buses...))
		if r.AtWork(time.Now()) != (speed == 10) {
			t.Errorf("while those that drive state %v, it is at work: %v", speed, r.AtWork(time.Now()))
		}
	}
}
