package station

import (
	"slices"

	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

// maxHeldSheds bounds those that wait for room in the log, and maxLots is more than a router makes of one second.
const maxHeldSheds, maxLots = 1 << 14, 32

// A heldShed is yet to be logged, in the second of arrival that its readings would have had.
type heldShed struct {
	wire.DelayedShed
	arrival reading.Second
}

// noteDelayedShed takes a router's lots.
func (w *writer) noteDelayedShed(now node.Now, shed wire.DelayedShed) {
	if n := len(shed.Lots); 0 < n && n <= maxLots && len(w.sheds) < maxHeldSheds && shed.Second <= w.station.schedule.Second(now) {
		w.sheds = append(w.sheds, heldShed{shed, max(w.closed, shed.Second) + 1})
	}
}

// logDelayedSheds logs those for which there is room, and drops those whose last grace is over.
func (w *writer) logDelayedSheds() {
	w.sheds = slices.DeleteFunc(w.sheds, func(shed heldShed) bool {
		arrival := max(shed.arrival, w.seat.Closed()+1)
		if shed.Second < arrival-w.station.view.City.Schedule.Last().Delay {
			return true
		}
		second := w.second(arrival)
		return second != nil && second.NoteShed(shed.Second, shed.Lots, w.append)
	})
}
