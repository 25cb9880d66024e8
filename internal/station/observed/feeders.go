package observed

import (
	"maps"
	"slices"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/ownership"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/station/ledger"
)

// A group's feeders are the stations that have had readings for it. The log names them, so that a new leader knows whom to miss.
// One leaves the list when its absence has ended without it: the traffic is back, or it has been replaced or forgotten.
//
// In a large city a feeder may lie beyond the leader's view. The directory then tells its address, and whether it has been replaced.

// proposeFeeders logs the list if it has changed. No seal waits for that.
// It has the leader's own station in any case, so it waits until the group may have had readings.
func (t *Tracker) proposeFeeders(propose func(entry []byte, oldest reading.Second) bool) {
	if t.feedersChanged && (t.ledger.HasSavedAny() || t.ledger.Self.Epoch > 0) {
		t.feedersChanged = !propose(ledger.Feeders(stationsNamed(slices.Collect(maps.Keys(t.promptAt)))).Entry(), ownership.Forever)
	}
}

func (t *Tracker) endAbsence(name string) {
	if _, hasFed := t.promptAt[name]; hasFed {
		t.feedersChanged = true
	}
	delete(t.promptAt, name)
	delete(t.fedIn, name)
	delete(t.absent, name)
}

// ToLookUp returns the absent stations of which the view does not tell enough. The directory lists each with its own group.
// One that a whole view lacks may have been forgotten while nobody led, or be newer than the view.
func (t *Tracker) ToLookUp() []city.StationID {
	return stationsNamed(slices.DeleteFunc(slices.Collect(maps.Keys(t.absent)), func(name string) bool {
		_, joined := t.view.Nodes[name]
		return joined && t.knowsSeatsOf(name) || t.hasSeat(name)
	}))
}

// NoteDirectory takes a reply to any lookup. A station that it lacks need not be forgotten: the sender may have missed or lost its first join.
// One that has had readings since it was forgotten has come back, whether or not the coordinators know that. It counts as replaced.
func (t *Tracker) NoteDirectory(from string, d view.Directory) {
	for id, members := range d.Members {
		a, absent := t.absent[id.Name()]
		if !absent || t.hasSeat(id.Name()) {
			continue
		}
		_, joined := d.Nodes[id.Name()]
		forgotten := t.view.Nodes[from].Role == view.Coordinator && d.Forgotten[id] > 0
		if forgotten && d.Forgotten[id] > t.fedIn[id.Name()] {
			t.Forget(id.Name())
		} else if joined || forgotten {
			a.unseated = !slices.Contains(members, id)
			t.absent[id.Name()] = a
		}
	}
}

// isReplaced reports whether the coordinators have given an absent station's seats to others.
func (t *Tracker) isReplaced(name string) bool {
	return !t.hasSeat(name) && (t.knowsSeatsOf(name) || t.absent[name].unseated)
}

// knowsSeatsOf reports whether the view would show a station's seats. A whole one that lacks its group may be older than they are.
func (t *Tracker) knowsSeatsOf(name string) bool {
	id, _ := city.StationNamed(name)
	_, listed := t.view.Groups[id]
	return listed && !t.view.Partial()
}

// hasSeat reports whether a station is a member of any group in the view.
func (t *Tracker) hasSeat(name string) bool {
	for _, g := range t.view.Groups {
		if slices.ContainsFunc(g.Members, func(id city.StationID) bool { return id.Name() == name }) {
			return true
		}
	}
	return false
}

// stationsNamed returns their ids in order.
func stationsNamed(names []string) (ids []city.StationID) {
	for _, name := range names {
		if id, ok := city.StationNamed(name); ok {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	return ids
}
