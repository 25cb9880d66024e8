package quorum

import (
	"slices"

	"github.com/gridline/gridline/internal/model/city"
)

// The witnesses change as stations come and go, by Raft's joint consensus. The log says who they are. The leader first writes a joint
// panel, under which a request needs most of the old witnesses and most of the new. It writes the new panel only when most of the old
// ones have recorded a position beyond the joint one. So two members whose log is too old to name the new witnesses learn that from the old.
//
// If most of the old ones are gone for good, it is enough that all three members have the joint panel, since then any two have it unless both
// disks are bad. Two such disks would ask stations that no longer reply. If it is the new ones that are gone, the change is taken back on the same terms.

// A Panel names the witnesses. The zero panel stands for the stations of the city file.
type Panel struct {
	Number   uint64   // orders the panels of one log
	Stations []string `json:",omitempty"` // sorted
	Next     []string `json:",omitempty"` // of a joint panel: those that are taking over
}

// Joint reports whether the witnesses are being changed.
func (p Panel) Joint() bool { return len(p.Next) > 0 }

// Equal reports whether two panels have the same witnesses.
func (p Panel) Equal(q Panel) bool {
	return slices.Equal(p.Stations, q.Stations) && slices.Equal(p.Next, q.Next)
}

// Most reports whether something is true of more than half of the witnesses, and of those that are taking over.
func (p Panel) Most(test func(station string) bool) bool {
	most := func(stations []string) bool {
		n := 0
		for _, name := range stations {
			if test(name) {
				n++
			}
		}
		return 2*n > len(stations)
	}
	return most(p.Stations) && (!p.Joint() || most(p.Next))
}

// A Roster has every station that the cluster lists, by name.
type Roster map[string]Standing

// A Standing is what the leader knows of a station.
type Standing struct {
	Alive   bool
	Leaving bool // it is being drained, or its work has gone to others
}

func (r Roster) alive(station string) bool { return r[station].Alive }

func (r Roster) lists(station string) bool {
	_, listed := r[station]
	return listed
}

// witnesses returns the stations that should be the witnesses. A silent one stays on if it is among those that may.
func (r Roster) witnesses(mayBeSilent []string) (stations []string) {
	for name, s := range r {
		if _, may := slices.BinarySearch(mayBeSilent, name); !s.Leaving && (s.Alive || may) {
			stations = append(stations, name)
		}
	}
	slices.Sort(stations)
	return stations
}

// NextPanel returns the panel that the leader should write now, if any. It is told whether an operator has said to do without the witnesses.
func (s *InSync) NextPanel(r Roster, waived bool) *Panel {
	p := s.Panel
	reaches := func(stations []string) bool { return Panel{Stations: stations}.Most(r.alive) }
	givenUp := func(stations []string) bool {
		return !reaches(stations) && s.allHavePanel && (waived || !Panel{Stations: stations}.Most(r.lists))
	}
	var next []string
	switch {
	case r == nil || s.panelIndex == 0:
	case p.Joint() && (s.Holds(s.panelIndex) || givenUp(p.Stations)):
		return &Panel{Number: p.Number + 1, Stations: p.Next}
	case p.Joint() && givenUp(p.Next):
		return &Panel{Number: p.Number + 1, Stations: p.Stations}
	case p.Joint():
	case reaches(p.Stations):
		next = r.witnesses(p.Stations)
	case givenUp(p.Stations):
		next = r.witnesses(nil)
	}
	if len(next) < city.GroupSize || slices.Equal(next, p.Stations) || !reaches(next) {
		return nil
	}
	return &Panel{Number: p.Number + 1, Stations: p.Stations, Next: next}
}

// UsePanel notes a panel that has been committed. It must be followed by a round, and then by Renew.
func (s *InSync) UsePanel(p Panel) {
	s.Panel, s.panelIndex, s.allHavePanel = p, 0, false
}
