package kafka

import (
	"maps"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/schedule"
	"github.com/gridline/gridline/internal/platform/access"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/station/ingest"
)

// A busyStation sheds each vehicle's reading the first time that it is offered.
type busyStation struct {
	sync.Mutex
	seen map[uint64]bool
}

// The server sheds nothing in these tests.
func (*busyStation) Shed(node.Now, []reading.Reading) []reading.Status { panic("shed") }
func (*busyStation) MayDecode(int) bool                                { return true }
func (*busyStation) Refused(node.Now, int)                             {}
func (*busyStation) Invalid(int)                                       {}
func (*busyStation) Schedule() schedule.Schedule                       { return schedule.Schedule{} }
func (*busyStation) LiveFrom(node.Now) int64                           { return 0 }

func (s *busyStation) OfferWithProgress(_ node.Now, readings []reading.Reading, _ func(int), done func([]reading.Status)) {
	statuses := make([]reading.Status, len(readings))
	for i, r := range readings {
		if !s.seen[r.Vehicle] {
			statuses[i] = reading.Shed
		}
		s.seen[r.Vehicle] = true
	}
	done(statuses)
}

// After an outage the backlog comes all at once, so the stations shed much of it.
func TestAShedReadingIsSentAgainWhileItCanStillCount(t *testing.T) {
	station := &busyStation{seen: map[uint64]bool{}}
	mux := access.NewRouter(access.NewKeyring(access.DigestOf("secret")))
	mux.Keyring().ApplyView(nil)
	ingest.New(func(f func(node.Now)) {
		station.Lock()
		defer station.Unlock()
		f(node.Now{})
	}, station).Mount(mux)
	server := httptest.NewServer(mux)
	defer server.Close()

	c, err := city.Parse([]byte(`{"bbox": [0, 0, 0.01, 0.01], "grace_ms": 60000, "resend_horizon_s": 120,
		"stations": [{"id": 0, "lon": 0, "lat": 0}, {"id": 1, "lon": 0.01, "lat": 0}, {"id": 2, "lon": 0, "lat": 0.01}]}`))
	if err != nil {
		t.Fatal(err)
	}
	s := &Stations{city: c, senders: map[city.StationID]*client.Sender{}, stopWatching: func() {}}
	defer s.Close()
	if s.senders[0], err = client.NewSender([]string{server.URL}, client.SendOptions{Token: "secret", Grace: c.Schedule.First()}); err != nil {
		t.Fatal(err)
	}
	now, tally := time.Now().UnixMilli(), NewTally()
	settled, err := s.send(t.Context(), []reading.Reading{{Vehicle: 1, Time: now}, {Vehicle: 2, Time: now - 70_000}}, tally)
	if got := tally.Take().Outcomes; err != nil || !settled || !maps.Equal(got, map[string]int64{"saved": 1, "shed": 1}) {
		t.Errorf("the outcomes are %v, and the error %v", got, err)
	}
}
