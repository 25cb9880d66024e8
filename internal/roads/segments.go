package roads

import (
	"slices"
	"sort"
	"strings"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/streets"
)

// A Segment is one direction of a street, as a number from 0. The number holds within one version of a network, and the id beyond it.
type Segment int32

var compassPoints = []string{"northbound", "eastbound", "southbound", "westbound"}

// names has the segments' ids, without a pointer for the garbage collector to follow for each.
type names struct {
	text    string    // the streets' ids, in order
	offsets []uint32  // where each begins in text, and the end
	firsts  []Segment // each street's forward segment
	compass []uint8   // by segment, in compassPoints
}

func newNames(byID []*api.Street) names {
	ids := textsOf(len(byID), func(i int) string { return byID[i].ID })
	n := names{text: ids.Text, offsets: ids.Offsets, firsts: make([]Segment, 0, len(byID))}
	for _, s := range byID {
		n.addStreet(pointOf(s.Geometry.Coordinates[0]), pointOf(streets.Line(s.Geometry.Coordinates).End()), s.Properties.OneWay)
	}
	return n
}

// addStreet numbers the segments of the next street.
func (n *names) addStreet(start, end grid.Point, oneWay bool) {
	var ends [2]streets.Point
	ends[0][0], ends[0][1] = start.Degrees()
	ends[1][0], ends[1][1] = end.Degrees()
	ahead := uint8(slices.Index(compassPoints, streets.Line(ends[:]).Compass()))
	n.firsts, n.compass = append(n.firsts, Segment(len(n.compass))), append(n.compass, ahead)
	if !oneWay {
		n.compass = append(n.compass, (ahead+2)%4)
	}
}

func (n *names) streetID(street int) string { return n.text[n.offsets[street]:n.offsets[street+1]] }

// Segments is how many segments there are.
func (n *names) Segments() int { return len(n.compass) }

// Street returns the id of a segment's street, and whether the segment runs against its line.
func (n *names) Street(s Segment) (id string, backward bool) {
	street, forward := slices.BinarySearch(n.firsts, s)
	if forward {
		return n.streetID(street), false
	}
	return n.streetID(street - 1), true
}

// ID is the street's id and the way that the segment goes, such as "main-street-0a1b2c3d4e-northbound". It is also the id of the streets.Stretch.
func (n *names) ID(s Segment) string {
	street, _ := n.Street(s)
	return street + "-" + compassPoints[n.compass[s]]
}

// Find returns the segment that has an id.
func (n *names) Find(id string) (Segment, bool) {
	wanted := id[:max(strings.LastIndexByte(id, '-'), 0)]
	street, found := sort.Find(len(n.firsts), func(i int) int { return strings.Compare(wanted, n.streetID(i)) })
	if !found {
		return 0, false
	}
	for s := n.firsts[street]; s <= n.firsts[street]+1 && int(s) < n.Segments(); s++ {
		if n.ID(s) == id {
			return s, true
		}
	}
	return 0, false
}
