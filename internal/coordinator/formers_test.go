package coordinator

import (
	"slices"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/coordinator/state"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

func TestADepartureKeepsItsDateUnlessTheStationMayHaveComeBack(t *testing.T) {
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
	recall := func(row view.Group) {
		w.Run(recallGap)
		w.forge(5, wire.Heartbeat{SavedRevision: w.view().Revision + 1000, Groups: map[city.StationID]view.Group{5: row}})
	}
	row := w.view().Groups[5]
	row.Committed += 1000
	recall(row)
	if got, _ := w.view().Groups[5].LastSecondOf(name); got != date {
		t.Errorf("the date has moved by %d s", got-date)
	}
	row.Departures = []view.Departure{{Station: row.Departures[0].Station, Last: date + 5}}
	recall(row)
	if got, _ := w.view().Groups[5].LastSecondOf(name); got < date+5 {
		t.Errorf("a lost commit had it leave 5 s later, but the date has moved by %d s", got-date)
	}
	w.leader.ask(control.Request{Undrain: &name})
	w.Run(time.Minute)
	if _, left := w.view().Groups[5].LastSecondOf(name); left {
		t.Errorf("after its return the row is %+v", w.view().Groups[5])
	}
}

func TestTheWatchersOfARowFromBeforeRowsWereSignedCountAsFormerMembers(t *testing.T) {
	for _, signature := range [][]byte{nil, []byte("signed")} {
		w := partialCluster(t)
		l := w.leader.coordinator.leader
		b, row := l.state.NewBatch(), w.view().Groups[0]
		row.Watchers, row.Signature = []city.StationID{89}, signature
		w.view().Groups[0] = row
		state.Put(&b.Groups, 0, row)
		w.leader.Do(func(now node.Now) { l.groups.Finish(now, b, true) })
		if got := b.Groups.Put[0].Formers; slices.Contains(got, 89) != (signature == nil) {
			t.Errorf("with the signature %q, the former members are %v", signature, got)
		}
	}
}
