package kafka

import (
	"context"
	"maps"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/lab/mockserver"
	"github.com/gridline/gridline/internal/load"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/schedule"
	"github.com/gridline/gridline/internal/model/track"
	"github.com/gridline/gridline/internal/platform/access"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/station/ingest"
)

// A busyStation sheds each vehicle's reading the first time that it is offered.
type busyStation struct {
	sync.Mutex
	seen       map[uint64]bool
	eastIsDown bool // the readings of the eastern group are then unknown
}

// The server sheds nothing in these tests.
func (*busyStation) Shed(node.Now, []reading.Reading) []reading.Status { panic("shed") }
func (*busyStation) MayDecode(int) bool                                { return true }
func (*busyStation) Decoded(int)                                       {}
func (*busyStation) Refused(node.Now, int, []reading.Reading)          {}
func (*busyStation) Invalid(int)                                       {}
func (*busyStation) Schedule() schedule.Schedule                       { return schedule.Schedule{} }
func (*busyStation) LiveFrom(node.Now) int64                           { return 0 }

func (s *busyStation) OfferWithProgress(_ node.Now, readings []reading.Reading, _ func(int), done func([]reading.Status)) {
	statuses := make([]reading.Status, len(readings))
	for i, r := range readings {
		if s.eastIsDown && r.Position.X > 0 {
			statuses[i] = reading.Unknown
		} else if !s.seen[r.Vehicle] {
			statuses[i] = reading.Shed
		}
		s.seen[r.Vehicle] = true
	}
	done(statuses)
}

func (station *busyStation) handler() http.Handler {
	mux := access.NewRouter(access.NewKeyring(access.DigestOf("secret")))
	mux.Keyring().ApplyView(nil)
	ingest.New(func(f func(node.Now)) {
		station.Lock()
		defer station.Unlock()
		f(node.Now{})
	}, station).Mount(mux)
	return mux
}

// stationsWith returns those of a city in which only the given station can be reached.
func stationsWith(t *testing.T, station *busyStation) *Stations {
	server := mockserver.Start(station.handler())
	t.Cleanup(server.Close)
	c, err := city.Parse([]byte(`{"bbox": [0, 0, 0.01, 0.01], "grace_ms": 60000, "resend_horizon_s": 120,
		"stations": [{"id": 0, "lon": 0, "lat": 0}, {"id": 1, "lon": 0.01, "lat": 0}, {"id": 2, "lon": 0, "lat": 0.01}]}`))
	if err != nil {
		t.Fatal(err)
	}
	s := &Stations{Leases: new(load.Leases), city: c, stopWatching: func() {}}
	if s.sender, err = client.NewSender([]string{server.URL}, client.SendOptions{Token: "secret", Grace: c.Schedule.First()}); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(s.Close)
	return s
}

// Otherwise one group that is down would stop the whole city's backlog, and send all its late feeds there.
func TestOnlyTheReadingsOfAGroupThatIsDownCountAsUnsettled(t *testing.T) {
	s := &Source{Stations: stationsWith(t, &busyStation{seen: map[uint64]bool{0: true}, eastIsDown: true}), Tally: NewTally()}
	t.Cleanup(s.settling.Wait)
	readings := slices.Repeat([]reading.Reading{{Time: time.Now().UnixMilli()}}, 100)
	readings[0].Position.X = s.Stations.city.Grid.Box.Max.X
	s.settle(t.Context(), &s.live, batch{readings: readings, ranges: []offsetRange{{s.ledgers.of(topicPartition{}).hold(kgo.EpochOffset{}), 1}}}, time.Hour, nil)
	for began := time.Now(); s.live.unsettled.Load() != 1; time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > 20*time.Second {
			t.Fatalf("%d readings are unsettled", s.live.unsettled.Load())
		}
	}
}

func TestASourceSaysThatItsIntervalsAreUnequalUnlessItThinsThem(t *testing.T) {
	for _, every := range []time.Duration{0, 30 * time.Second} {
		s := &Source{Stations: stationsWith(t, &busyStation{seen: map[uint64]bool{}}), Tally: NewTally(), Thinner: track.Thinner{Every: every}}
		var readings []reading.Reading
		for second := range int64(300) {
			at := time.Now().UnixMilli() - 1000*(300-second)
			readings = append(readings, reading.Reading{Vehicle: 99, Time: at}, reading.Reading{Vehicle: uint64(second % 30), Time: at})
		}
		s.settle(t.Context(), &s.live, batch{readings: readings, ranges: []offsetRange{{s.ledgers.of(topicPartition{}).hold(kgo.EpochOffset{}), 1}}}, 0, nil)
		t.Cleanup(s.settling.Wait)
		r := s.Tally.Take()
		if thinned := r.Outcomes[Thinned]; every == 0 && (thinned > 0 || r.Unequal == nil) || every > 0 && (thinned < 289 || thinned > 290 || r.Unequal != nil) {
			t.Errorf("with an interval of %v it left out %d, and says: %v", every, thinned, r.Unequal)
		}
	}
}

// After an outage the backlog comes all at once, so the stations shed much of it.
func TestAShedReadingIsSentAgainWhileItCanStillCount(t *testing.T) {
	s := stationsWith(t, &busyStation{seen: map[uint64]bool{}})
	now, tally := time.Now().UnixMilli(), NewTally()
	settled, err := s.send(t.Context(), []reading.Reading{{Vehicle: 1, Time: now}, {Vehicle: 2, Time: now - 70_000}}, tally, func(city.StationID, int) {})
	if got := tally.Take().Outcomes; err != nil || !settled || !maps.Equal(got, map[string]int64{"saved": 1, "shed": 1}) {
		t.Errorf("the outcomes are %v, and the error %v", got, err)
	}
}

func TestReadingsGoToAStationsNewAddress(t *testing.T) {
	station := &busyStation{seen: map[uint64]bool{0: true}}
	s, moved := stationsWith(t, &busyStation{seen: map[uint64]bool{}, eastIsDown: true}), mockserver.Start(station.handler())
	t.Cleanup(moved.Close)
	s.follow(api.City{Stations: []api.CityStation{{ID: 0}, {ID: 1, URL: moved.URL}, {ID: 2}}})
	r := reading.Reading{Time: time.Now().UnixMilli()}
	r.Position.X = s.city.Grid.Box.Max.X
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	if settled, err := s.send(ctx, []reading.Reading{r}, NewTally(), func(city.StationID, int) {}); !settled || err != nil {
		t.Errorf("the reading is not settled, and the error is %v", err)
	}
}

func TestAGroupThatStaysDownHoldsUpOnlyItsOwnBacklog(t *testing.T) {
	s := &Source{Stations: stationsWith(t, nil), Tally: NewTally()}
	r, began := idleReplayer(t, s), time.Now()
	r.unsettled.Add(maxReplaying)
	r.waiting.add(1, maxReplaying, began)
	later := began.Add(2 * settleWithin)
	if r.hasRoom(began) || !r.hasRoom(later) {
		t.Fatal("the backlog must wait for a group, but not for long")
	}
	l := s.ledgers.of(topicPartition{})
	fetch := func() batch {
		readings := []reading.Reading{{Vehicle: 0}, {Vehicle: 1}}
		readings[1].Position.X = s.Stations.city.Grid.Box.Max.X
		return batch{readings: readings, ranges: []offsetRange{{&hold{kgo.EpochOffset{Offset: 5}, l}, 7}}}
	}
	first, second := r.ownShare(fetch(), later), (&replayer{Source: s, task: readsStalled}).ownShare(fetch(), later)
	if len(first) != 1 || first[0].Vehicle != 0 || len(second) != 1 || second[0].Vehicle != 1 {
		t.Errorf("%v are sent at once, and %v later", first, second)
	}
	if settled, _ := l.settledUpTo(); settled.Offset != 5 || len(s.stalled.take()) != 1 {
		t.Errorf("the span is not kept, and offset %d would be committed", settled.Offset)
	}
}
