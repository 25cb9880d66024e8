package station

import (
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

// maxHeldSheds bounds those that wait for room in the log, and maxLots is more than a router makes of one second.
const maxHeldSheds, maxLots = 1 << 14, 32

// A heldShed is yet to be logged.
type heldShed struct{ wire.DelayedShed }

// noteDelayedShed takes a router's lots.
func (w *writer) noteDelayedShed(now node.Now, shed wire.DelayedShed) {
	if n := len(shed.Lots); 0 < n && n <= maxLots && len(w.sheds) < maxHeldSheds && shed.Second <= w.station.schedule.Second(now) {
		w.sheds = append(w.sheds, heldShed{shed})
	}
}

// logDelayedSheds logs those whose seconds can still take readings.
func (w *writer) logDelayedSheds() {
	second := w.second(w.arrival(true))
	if len(w.sheds) == 0 || second == nil || w.group.past == nil {
		return
	}
	var shares []frame.AgedShare
	for _, shed := range w.sheds {
		var cells []frame.Refusal
		for _, lot := range shed.Lots {
			cells = append(cells, lot.Cells...)
		}
		if age := second.At - shed.Second; age > 0 && age <= w.seat.Epoch().LateS {
			shares = append(shares, frame.AgedShare{Age: uint16(age), Refused: frame.AddUp(cells)})
		}
	}
	if len(shares) == 0 || second.NoteShed(shares, w.append) {
		w.sheds = nil
	}
}
