package station

import (
	"testing"
	"time"

	"github.com/gridline/gridline/internal/model/reading"
)

func TestOldResendsAreLookedUpOnDiskByAnyLeaderWhileLiveWorkGoesOn(t *testing.T) {
	w := newTestCluster(t, 1)
	var resends []reading.Reading
	var want []reading.Status
	for range 30 {
		saved, neverSent := w.reading(0, w.Millis()), w.reading(0, w.Millis())
		w.nodes[3].offer(saved)
		resends = append(resends, saved, neverSent)
		want = append(want, reading.Saved, reading.Late)
		w.Run(time.Second)
	}
	w.Run(2 * time.Second)
	for leader := range 2 {
		if l := w.nodes[leader].station.leaderOf(0); l == nil || l.ledger.Evicted(resends[0].Second()) == nil {
			t.Fatalf("station %d does not lead, or has an old second in memory", leader)
		}
		got := w.nodes[3].offer(resends...)
		live := w.nodes[3].offer(w.reading(0, w.Millis()))
		w.Run(400 * ms)
		expect(t, live, reading.Saved)
		w.Run(time.Second)
		expect(t, got, want...)
		w.nodes[leader].kill()
		w.Run(2 * time.Second)
	}
}
