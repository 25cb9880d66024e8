package httpapi

import (
	"testing"

	"github.com/gridline/gridline/internal/gateway"
)

func TestAFeedThatIsHandedOneAnswerIsWokenForTheNext(t *testing.T) {
	r := newHarness(t, 1)
	r.add("q")
	r.request("GET", "/v1/queries", "") // waits until the gateway has seen it
	f, err := r.gateways[0].subscribe(gateway.Subscription{Queries: []string{"q"}})
	r.must(err)
	filled := f.whileWaiting(func() {
		r.send(r.ok("q", 1, 100))
		r.send(r.ok("q", 2, 100))
		<-f.wake
	})
	if !filled || len(f.wake) != 1 {
		t.Fatalf("filled: %v, with %d wake-ups left", filled, len(f.wake))
	}
	for end := testStart + 1; end <= testStart+2; end++ {
		if events, err := f.read(); err != nil || len(events) != 1 || events[0].Answer.End != end {
			t.Fatalf("read %+v, %v", events, err)
		}
	}
}
