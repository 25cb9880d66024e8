package kafka

import (
	"sync"
	"time"

	"github.com/gridline/gridline/internal/model/city"
)

// waiting counts a reader's unsettled readings by their home. It is safe for concurrent use.
type waiting struct {
	mu     sync.Mutex
	byHome map[city.StationID]wait
}

type wait struct {
	readings int64
	since    time.Time // when the first was sent, or some were last settled
}

// add counts readings that have been sent or, with a negative number, readings that have been settled.
func (w *waiting) add(home city.StationID, readings int, now time.Time) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.byHome == nil {
		w.byHome = map[city.StationID]wait{}
	}
	at := w.byHome[home]
	if at.readings == 0 || readings < 0 {
		at.since = now
	}
	at.readings += int64(readings)
	w.byHome[home] = at
}

// stalled returns the homes that have settled nothing for settleWithin, and how many readings wait for them.
func (w *waiting) stalled(now time.Time) (homes map[city.StationID]bool, readings int64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	homes = map[city.StationID]bool{}
	for home, at := range w.byHome {
		if at.readings > 0 && now.Sub(at.since) > settleWithin {
			homes[home] = true
			readings += at.readings
		}
	}
	return homes, readings
}
