package httpapi

import "testing"

func TestAGatewayTakesNoTimeFromALeaderThatNoStationBacks(t *testing.T) {
	r := newHarness(t, 0)
	r.batches = nil
	b := r.start().backend
	b.askTime(t.Context())
	if b.do(b.Ready) == nil {
		t.Error("it took the time of the centre's clocks")
	}
	r.mu.Lock()
	r.stationTimeMS = testStart.Millis()
	r.mu.Unlock()
	b.askTime(t.Context())
	r.must(b.do(b.Ready))
}
