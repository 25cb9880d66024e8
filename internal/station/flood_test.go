package station

import (
	"cmp"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/lab/long"
	"github.com/gridline/gridline/internal/lab/sim"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/access"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/station/ingest"
)

// A jsonSender posts to a real ingest server, one request at a time, and the simulated core is charged for each byte that the server reads.
// The server's goroutine runs only while the simulation waits for it.
type jsonSender struct {
	*Station
	to      *testNode
	routes  *access.Router
	work    func(time.Duration, func())
	calls   chan func(node.Now) // what the server has for the station, or nil when it has replied without asking
	called  chan struct{}
	waiting bool
}

func newJSONSender(to *testNode, name string) *jsonSender {
	s := &jsonSender{
		Station: to.Station, to: to, routes: access.NewRouter(access.NewKeyring("")), work: to.cluster.neighbour(name), called: make(chan struct{}),
	}
	ingest.New(func(f func(node.Now)) { s.calls <- f; <-s.called }, s).Mount(s.routes)
	return s
}

func (s *jsonSender) OfferWithProgress(now node.Now, readings []reading.Reading, progress func(int), done func([]reading.Status)) {
	s.Station.OfferWithProgress(now, readings, progress, func(statuses []reading.Status) { s.waiting = false; done(statuses) })
}

func (s *jsonSender) Refused(now node.Now, readings int, like []reading.Reading) {
	s.waiting = false
	s.Station.Refused(now, readings, like)
}

func (s *jsonSender) post(count int, perByte time.Duration) {
	if s.waiting {
		return
	}
	readings := make([]string, count)
	for i := range readings {
		r := s.to.cluster.newVehicle(s.to.view.City.CellsOf(s.to.id)[0], s.to.cluster.Millis())
		s.to.cluster.statuses[r] = reading.Unknown
		readings[i] = fmt.Sprintf(`{"vehicle": "%d", "time_ms": %d, "lon": %de-7, "lat": %de-7, "speed_mps": %de-2}`, r.Vehicle, r.Time, r.Position.X, r.Position.Y, r.Speed)
	}
	body := strings.NewReader(`{"readings": [` + strings.Join(readings, ",") + `]}`)
	calls := make(chan func(node.Now), 1)
	s.waiting, s.calls = true, calls
	go func() {
		s.routes.ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/v1/readings", body))
		close(calls)
	}()
	call := <-calls
	s.work(perByte*time.Duration(int(body.Size())-body.Len()), func() {
		s.waiting = call != nil
		if s.waiting {
			s.to.Do(func(now node.Now) { call(now); s.called <- struct{}{} })
		}
	})
}

func TestAFloodOfJSONDelaysNoFrame(t *testing.T) {
	long.Only(t, "it simulates a minute of load")
	t.Parallel()
	// flood returns the longest wait for a frame, once the stations have had time to shed.
	flood := func(perByte time.Duration) (longest time.Duration) {
		l := newSharedLoad(t, 1)
		l.Run(6 * sec)
		for i := range 200 {
			s := newJSONSender(l.nodes[i%citySize], fmt.Sprint("decoder-", i))
			l.After(time.Duration(i)*5*ms, func() {
				l.Every(sec, func() {
					if !l.stopped {
						s.post(200, perByte)
					}
				})
			})
		}
		from := l.Second() + 7
		l.Run(15 * sec)
		for second, last := from, l.stop(); second < last; second++ {
			when := cmp.Or(l.deliveredAt[groupSecond{0, second}], l.Elapsed())
			longest = max(longest, when-time.Duration(second+1-sim.StartTime)*sec)
		}
		return longest
	}
	// At this price, to decode a reading costs about as much as to save it.
	if waited := flood(500 * time.Nanosecond); waited > 2*sec {
		t.Errorf("a frame came after %v, and would after %v if decoding cost nothing", waited, flood(0))
	}
}
