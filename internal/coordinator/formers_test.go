package coordinator

import (
	"testing"
	"time"

	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/platform/wire"
)

func TestADepartureKeepsItsDateUntilTheStationComesBack(t *testing.T) {
	w := bootstrappedCluster(t, 6)
	for _, h := range w.hosts {
		if h.role != nil {
			h.role.editLoad = func(load *wire.GroupLoad) { load.Involved = load.Members }
		}
	}
	name := w.view().Groups[5].Members[2].Name()
	w.leader.ask(control.Request{Drain: &name})
	w.Run(20 * time.Second)
	date, left := w.view().Groups[5].LastSecondOf(name)
	if !left || date < w.Second()-20 {
		t.Fatalf("at %d the row is %+v", w.Second(), w.view().Groups[5])
	}
	row := w.view().Groups[5]
	row.Committed += 1000
	w.Run(3 * time.Second)
	w.writeRow(5, row)
	if got, _ := w.view().Groups[5].LastSecondOf(name); got != date {
		t.Errorf("the date has moved by %d s", got-date)
	}
	w.leader.ask(control.Request{Undrain: &name})
	w.Run(time.Minute)
	if _, left := w.view().Groups[5].LastSecondOf(name); left {
		t.Errorf("after its return the row is %+v", w.view().Groups[5])
	}
}
