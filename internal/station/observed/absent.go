package observed

import (
	"maps"
	"math"
	"slices"

	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/station/ledger"
)

// When a station has crashed, or stays silent, its senders normally move to another and lose nothing. Some may be able to reach no other.
// Only the group's traffic tells which it is. So what that lacks of the traffic before counts as lost, if it is more than chance
// would explain, until the station is back or the traffic is.
//
// Traffic may also have fallen for good just then, and the station may be lost for good. So once the coordinators
// have given its seats to others, only a group that still gets no readings at all is unobserved.

const (
	// Chance explains a fall of so many times the range of the last seconds' traffic. Steady senders leave it little room.
	chanceRanges = 3
	// It never explains more than so many times the square root of the traffic. Readings come in batches, so they vary by more than that root.
	chanceRoots = 8
)

// An absence is that of a station which had readings for the group, or may have had.
type absence struct {
	from reading.Second // the first that it may have cost readings
	// The seconds up to this one cannot show that its senders have moved: they have some of its own readings, or an estimate of those.
	unclearThrough reading.Second

	usual, margin uint32 // as in ledger.Expected
	idle          bool   // it is not known to have had readings just before, and so matters only until it is replaced
	unseated      bool   // the directory says that it has left its own group
}

// chanceLimit returns the most that a second may lack by chance if it is to have any readings.
func (a absence) chanceLimit() uint32 { return min(a.margin, a.usual-1) }

// newAbsence returns one that is judged by a log's last seconds. Its usual traffic is 0 if the group is known never to have had any.
func newAbsence(l *ledger.Ledger, from, unclearThrough reading.Second) absence {
	a := absence{from: from, unclearThrough: unclearThrough}
	if a.usual, a.margin = usualAndMargin(l.Usual()); a.usual == 0 && (l.HasSavedAny() || l.Self.Epoch > 0) {
		a.usual, a.idle = 1, true
	}
	return a
}

func (t *Tracker) noteAbsent(name string, from, unclearThrough reading.Second) {
	a, known := t.absent[name]
	if !known {
		if a = newAbsence(t.ledger, from, unclearThrough); a.usual == 0 {
			return
		}
	}
	a.unclearThrough = unclearThrough
	t.absent[name] = a
}

// Forget is called when a station has left the cluster for good.
func (t *Tracker) Forget(name string) {
	delete(t.routers, name)
	t.endAbsence(name)
}

// usualAndMargin returns the least traffic of some seconds, but at least 1 if they had any, and by how much a later one may have less by chance.
func usualAndMargin(seconds [ledger.UsualSeconds]ledger.Traffic) (usual, margin uint32) {
	least, most := seconds[0].Estimated, uint32(0)
	for _, s := range seconds {
		if s.Second != 0 {
			least, most = min(least, s.Estimated), max(most, s.Estimated)
		}
	}
	chance := chanceRoots * math.Sqrt(float64(least))
	if allKnown := seconds[len(seconds)-1].Second != 0; allKnown {
		chance = min(chance, chanceRanges*float64(most-least))
	}
	return max(least, min(most, 1)), max(uint32(chance), least/10, 1)
}

// lacks reports whether a second has too few readings to show that an absence cost none.
func (t *Tracker) lacks(second reading.Second, a absence) bool {
	return t.ledger.FallsShort(ledger.Expected{Second: second, Readings: a.usual, Margin: a.chanceLimit()})
}

func (t *Tracker) trafficIsBack(a absence) bool {
	last := t.ledger.Usual()[0]
	return last.Second > a.unclearThrough && last.Counted >= a.usual-a.chanceLimit()
}

// expectedOfAbsent returns how many readings a second should have, if no sender was stranded by a station that is absent.
func (t *Tracker) expectedOfAbsent(second reading.Second) ledger.Expected {
	expected := ledger.Expected{Second: second}
	for _, name := range slices.Sorted(maps.Keys(t.absent)) {
		a := t.absent[name]
		long := second > a.from+maxHeldUp
		if long && t.isReplaced(name) {
			a.margin = a.usual - 1
		}
		if a.idle && t.isReplaced(name) || t.trafficIsBack(a) {
			t.endAbsence(name)
			continue
		}
		if long { // Chance may leave a road without any readings, but hardly for so long.
			a.margin = a.chanceLimit()
		}
		if second >= a.from && a.usual > a.margin && a.usual-a.margin > expected.Readings-expected.Margin {
			expected.Readings, expected.Margin = a.usual, a.margin
		}
	}
	return expected
}
