package load

import (
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/lab/mockserver"
	"github.com/gridline/gridline/internal/load/traffic"
	"github.com/gridline/gridline/internal/model/batch"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
)

func smallCity(t testing.TB) *city.City {
	c, err := city.New(traffic.NewCity(4, 1))
	if err != nil {
		t.Fatal(err)
	}
	return c
}

// A fake is a cluster whose stations give whatever statuses a test chooses.
type fake struct {
	status func(station int, r client.Reading) client.ReadingStatus

	mu      sync.Mutex
	savedAt map[client.Reading]map[int]bool
	tooSoon int
}

func (f *fake) station(t *testing.T, station int) *httptest.Server {
	s := mockserver.Start(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		conn, _, _ := http.NewResponseController(w).Hijack()
		defer conn.Close()
		conn.Write([]byte("HTTP/1.1 101 Switching Protocols\r\n\r\n"))
		for in, more := []byte(nil), make([]byte, 1<<16); ; {
			if m, whole, _ := batch.NextBatch(in); whole {
				conn.Write(batch.WithAges.Append(nil, m.Number, f.statusesFor(station, m.Readings(nil))))
				in = in[m.Size():]
			} else if n, err := conn.Read(more); err == nil {
				in = append(in, more[:n]...)
			} else {
				return
			}
		}
	}))
	t.Cleanup(s.Close)
	return s
}

func (f *fake) statusesFor(station int, readings []client.Reading) (statuses []client.ReadingStatus) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, r := range readings {
		if r.Time > time.Now().UnixMilli() {
			f.tooSoon++
		}
		v := f.status(station, r)
		statuses = append(statuses, v)
		if v == client.Saved {
			if f.savedAt[r] == nil {
				f.savedAt[r] = map[int]bool{}
			}
			f.savedAt[r][station] = true
		}
	}
	return statuses
}

const rate = 3000

// run sends one second of traffic, with some stations down.
func (f *fake) run(t *testing.T, down ...int) Totals {
	t.Parallel()
	c := smallCity(t)
	f.savedAt = map[client.Reading]map[int]bool{}
	var servers []*httptest.Server
	var urls []string
	for i := range c.Stations {
		servers = append(servers, f.station(t, i))
		urls = append(urls, servers[i].URL)
	}
	for _, i := range down {
		servers[i].Close()
	}
	s := NewSender(NewTarget(c, urls), client.SendOptions{Timeout: time.Minute})
	defer s.Close()
	if err := s.Connect(t.Context(), nil); err != nil {
		t.Fatal(err)
	}
	first := reading.SecondOf(time.Now().UnixMilli()) + 1
	s.Run(t.Context(), Load{Source: Synthetic(traffic.New(c, rate, 1), new(Stadium).Surge), First: first, End: first + 1})
	return s.Totals()
}

func TestEveryReadingIsSentWhenDueAndAFewToTwoStations(t *testing.T) {
	f := &fake{status: func(int, client.Reading) client.ReadingStatus { return client.Saved }}
	totals, twice := f.run(t), 0
	for _, stations := range f.savedAt {
		twice += len(stations) - 1
	}
	if totals.Outcomes != (Outcomes{Readings: rate, Saved: rate}) || len(f.savedAt) != rate || totals.Acks.Summary().Count != rate {
		t.Errorf("%+v, of which %d arrived", totals.Outcomes, len(f.savedAt))
	}
	if twice < rate/300 || twice > rate/50 || f.tooSoon > 0 {
		t.Errorf("%d went to two stations, and %d were sent before their time", twice, f.tooSoon)
	}
}

func TestReadingsAreRetriedAtNeighboursUntilTheyHaveAFinalStatus(t *testing.T) {
	f := &fake{status: func(station int, r client.Reading) client.ReadingStatus {
		switch {
		case station != 3:
			return client.Unknown
		case r.Vehicle%4 == 0:
			return client.Late
		}
		return client.Saved
	}}
	totals := f.run(t, 0)
	saved := uint64(len(f.savedAt))
	if totals.Outcomes != (Outcomes{Readings: rate, Saved: saved, Late: rate - saved}) || totals.Resent == 0 || len(totals.Contradictions) > 0 {
		t.Errorf("%+v, but %d were saved", totals, saved)
	}
}

func TestTwoStationsThatDisagreeAreReported(t *testing.T) {
	f := &fake{status: func(station int, _ client.Reading) client.ReadingStatus {
		return []client.ReadingStatus{client.Saved, client.Late, client.Late, client.Saved}[station]
	}}
	if totals := f.run(t); len(totals.Contradictions) == 0 {
		t.Error("no reading was found to be both saved and late")
	}
}
