package client

import (
	"net/http"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/lab/mockserver"
)

// A station reads a busy stream once in each commit_ms, so a ping can take that and a round trip, however wide the uplink is.
func TestAWaitForAStationsRoundIsNotTakenForANarrowUplink(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ roundTrip, commit time.Duration }{
		"far away":         {600 * time.Millisecond, 500 * time.Millisecond},
		"with slow rounds": {0, time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			station := mockserver.Start(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				time.Sleep(c.roundTrip)
				w.WriteHeader(http.StatusSwitchingProtocols)
				if conn, _, err := http.NewResponseController(w).Hijack(); err == nil {
					defer conn.Close()
					<-t.Context().Done()
				}
			}))
			defer station.Close()
			s, err := NewSender([]string{station.URL}, SendOptions{Grace: c.commit})
			if err != nil {
				t.Fatal(err)
			}
			defer s.Close()
			if err := s.Connect(t.Context()); err != nil {
				t.Fatal(err)
			}
			s.lock()
			defer s.unlock()
			u := s.own.uplinkOf(s.own.links[0])
			s.own.fit(u, firstOnTheWay, c.roundTrip+c.commit)
			if u.limit <= firstOnTheWay {
				t.Errorf("the limit has gone from %d to %d", firstOnTheWay, u.limit)
			}
		})
	}
}
