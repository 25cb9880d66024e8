// Package ladder opens what 0.9.0 stored in a city with later graces.
//
// 0.9.0 kept a ladder of graces. A delayed reading counted when the first grace that it had met was due, and a group made a
// later frame for each second and grace. Today a second's one frame has all that arrived in it. So each old reading is given
// a second of arrival: its due second, or the first second of its group's first new epoch if that is sooner. The cut-offs that
// history and the archive have stored are then still true.
//
//   - On a station, a [Maker] makes the later frames that were not made before the stop, from the arrivals that it kept.
//   - On a merger, a [Proxy] fetches the later frames, and gives the merger ordinary frames that have their readings.
//
// Both have nothing to do once the old epochs have left the view. journal/opening-later-graces.md has the alternatives.
//
// The package uses these words:
//
//   - An old epoch is one that 0.9.0 or an earlier release began, and an old reading is one that such an epoch saved.
//   - A reading's own second is that of its timestamp. A grace's delay is by how many seconds it ends after the first grace.
//   - A reading's due second is its own second plus the delay of the grace in which it was saved.
//   - A second's first frame has its punctual readings. Each later frame has its readings of one later grace.
package ladder

import (
	"slices"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/ownership"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/schedule"
	"github.com/gridline/gridline/internal/model/view"
)

// Graces returns the later graces of the old epochs in a view. All groups get the longest list that any epoch has, because a group that had
// not yet taken up a grace may have lent slots to a group that had.
func Graces(v *view.View) []schedule.Grace {
	var longest []reading.Second
	for _, g := range v.Groups {
		for i := range g.Epochs {
			if e := &g.Epochs[i]; len(e.GracesMS) > 1+len(longest) { // No grace was ever removed.
				longest = e.LaterDelays()
			}
		}
	}
	return slices.DeleteFunc(slices.Clone(v.City.Schedule.Later()), func(g schedule.Grace) bool { return !slices.Contains(longest, g.Delay) })
}

// A Group describes the seconds of one group's old epochs, and maps their readings to seconds of arrival.
type Group struct {
	graces []schedule.Grace
	row    view.Group

	last   reading.Second // the newest second that an old epoch is known to have sealed
	closed bool           // all old epochs are closed, so last is final
	next   reading.Second // the first second of the first new epoch, or 0 if the view has none
}

// Of returns a group's old seconds, given the view's Graces. It reports false if there are none.
func Of(v *view.View, graces []schedule.Grace, id city.StationID) (_ Group, ok bool) {
	if len(graces) == 0 {
		return Group{}, false
	}
	g := Group{graces: graces, row: v.Groups[id], closed: true}
	for i := range g.row.Epochs {
		switch e := &g.row.Epochs[i]; {
		case e.Members == nil:
		case e.Version == 0:
			g.last, g.closed, ok = max(g.last, e.Record.Second), g.closed && e.Closed, true
		case g.next == 0:
			g.next = e.First
		}
	}
	if !ok {
		return Group{}, false
	}
	return g, true
}

// Peer returns another group's old seconds, or the zero Group if the view has none.
func (g Group) Peer(v *view.View, id city.StationID) Group {
	peer, _ := Of(v, g.graces, id)
	return peer
}

// Covers reports whether old readings may arrive in a second.
func (g Group) Covers(arrival reading.Second) bool { return g.next == 0 || arrival <= g.next }

// End returns the second after the last in which an old epoch may have logged a reading. It is 0 for the zero Group.
func (g Group) End() reading.Second {
	if g.next == 0 && g.graces != nil {
		return ownership.Forever
	}
	return g.next
}

// Arrival returns the second of arrival of an old reading, given its own second and the second in which g logged it. home is the home of
// the reading's cell, or the zero Group for g itself. The reading counts in the home's frames, so the limit is the home's first new epoch,
// which may have begun in another second than a borrower's. known is false while the result depends on an epoch that the view lacks.
func (g Group) Arrival(home Group, own, logged reading.Second) (arrival reading.Second, known bool) {
	if home.graces == nil {
		home = g
	}
	due := own + g.graceOf(own, logged)
	return min(due, home.End()), home.next != 0 || due <= home.last+1
}

// Delays returns the delay of each later grace.
func (g Group) Delays() (delays []reading.Second) {
	for _, grace := range g.graces {
		delays = append(delays, grace.Delay)
	}
	return delays
}

// graceOf returns the delay of the grace in which a reading was saved, given its own second and the second in which it was logged. The
// epoch of the own second decides which graces there were.
func (g Group) graceOf(own, logged reading.Second) reading.Second {
	if logged <= own {
		return 0
	}
	for _, grace := range g.graces {
		if logged <= own+grace.Delay && g.has(own, grace) {
			return grace.Delay
		}
	}
	return logged - own
}

// has reports whether a later grace applied to a second. That goes by the second's epoch or, between epochs, by the one before.
func (g Group) has(own reading.Second, grace schedule.Grace) bool {
	for _, e := range slices.Backward(g.row.Epochs) {
		if e.First != 0 && e.First <= own { // A group's first epoch has no members, and lists no graces.
			return grace.From <= own && (slices.Contains(e.LaterDelays(), grace.Delay) || e.Members == nil && grace.From <= e.First)
		}
	}
	return grace.From <= own
}

// A later names a later frame.
type later struct {
	group      city.StationID
	own, delay reading.Second
}

// mayHaveReadings reports false for a later frame that needs neither to be made nor to be fetched.
func (g Group) mayHaveReadings(own reading.Second, grace schedule.Grace) bool {
	return own >= max(grace.From, g.row.First) && own <= g.last && !g.row.Inherits(own) && !g.row.IsEmptyThroughout(own, own+grace.Delay)
}

// arrivingIn returns a home's later frames whose readings arrive in a second. It reports false while they are not known.
func (g Group) arrivingIn(id city.StationID, arrival reading.Second) (frames []later, known bool) {
	if arrival > g.last && (!g.closed || g.next == 0 && !g.row.IsEmpty(arrival)) {
		return nil, false
	}
	for _, grace := range g.graces {
		last := arrival - grace.Delay
		if arrival == g.next {
			last = g.last
		}
		for own := arrival - grace.Delay; own <= last; own++ {
			if g.mayHaveReadings(own, grace) {
				frames = append(frames, later{id, own, grace.Delay})
			}
		}
	}
	return frames, true
}
