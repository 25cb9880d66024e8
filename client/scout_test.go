package client

import (
	"net"
	"testing"
	"time"
)

// The first stations are down, so those that are avoided come from further down the list, where the scout is too.
func TestAScoutThatIsReplacedWhileAStationIsPickedIsNotPicked(t *testing.T) {
	now := time.Now()
	r := &route{Sender: &Sender{}}
	for i := range 3 * mostAvoided {
		l := &stationLink{dialling: true, failure: net.ErrClosed}
		if i >= mostAvoided {
			conn, _ := net.Pipe()
			l = &stationLink{stream: &Stream{conn: conn}, dialledAt: now, avoidUntil: now.Add(avoidSpan)}
		}
		r.links = append(r.links, l)
	}
	r.scout = scout{link: r.links[mostAvoided], since: now.Add(-scoutSpan), untried: []*stationLink{r.links[0]}}
	if l := r.pick(now, nil); l == nil || !l.isConnected() {
		t.Errorf("%+v was picked, though other stations are connected", l)
	}
}
