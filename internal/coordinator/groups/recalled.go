package groups

import (
	"maps"
	"reflect"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"github.com/gridline/gridline/internal/coordinator/nodes"
	"github.com/gridline/gridline/internal/coordinator/state"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
)

// When the store has lost commits, most of what they said is simply undone. But a group's row describes logs on the stations' disks,
// which cannot be undone. So the leader takes those rows back from the nodes' views before it replaces them.

// Proofs says what the coordinators' signatures show of a recalled row.
type Proofs interface {
	Signed(id city.StationID, row view.Group) bool
	MayBeUnsigned(id city.StationID) bool
	ProvesLoss(id city.StationID, row view.Group) bool
}

// NoteRecalled takes the rows that a node has sent. Those of a station need a second station's word, unless it is believed alone.
func (gm *Manager) NoteRecalled(now node.Now, from *nodes.Member, revision int64, rows map[city.StationID]view.Group, proofs Proofs) {
	if from.Role == view.Station {
		for id, row := range rows {
			if believed, ok := gm.believedAlone(now, from.Station, id, row, proofs); ok {
				rows[id] = believed
				continue
			}
			var ok bool
			if rows[id], ok = gm.seconded(from.Station, id, row); !ok {
				delete(rows, id)
			}
		}
	}
	gm.recalled = append(gm.recalled, rows)
	gm.recalledAt[from.Name] = revision
}

// believedAlone returns what is believed of a row on the word of one station, which may have been stolen. The group must be one of its own.
// It may have come back to one that it had left, but its row must then prove that the store has lost something.
//
// Nearly any part of a row can make history void: false members, for one, are a majority for a false jump. So all of it must be signed.
// A thief can still repeat an older row of the group, but so does an honest station that has been away.
func (gm *Manager) believedAlone(now node.Now, station, id city.StationID, row view.Group, proofs Proofs) (_ view.Group, ok bool) {
	stored := gm.View.Groups[id]
	own := id == station || slices.Contains(stored.Stations(), station)
	left := len(stored.Members) > 0 && !stored.MayVote(station)
	if !own || left && !proofs.ProvesLoss(id, row) || !gm.plausible(now, stored, row) {
		return row, false
	}
	if row.Sealed > max(reading.SecondOf(now.Wall), gm.Clock.Second(now))+maxLoneLead { // as for a report, since no signature covers it
		row.Term, row.Sealed = 0, 0
	}
	if proofs.Signed(id, row) {
		return row, true
	}
	row.Jumps = jumpsThatFit(stored, row.Jumps)
	return row, proofs.MayBeUnsigned(id) && sizeOfLists(stored)+sizeOfLists(row) <= maxUnsignedBytes
}

// NoteRecalledDestinations takes the destinations of any rows that prove them, even from one station.
// It may be the last that knows of a transfer, for which the home's next log must wait.
func (gm *Manager) NoteRecalledDestinations(rows map[city.StationID]view.Group, proves func(city.StationID, view.Group) bool) {
	extended := map[city.StationID]view.Group{}
	for id, row := range rows {
		stored, known := gm.View.Groups[id]
		lost := without(row.Destinations, func(to city.StationID) bool {
			_, exists := gm.View.Groups[to]
			return !exists || slices.Contains(stored.Destinations, to)
		})
		if known && len(lost) > 0 && proves(id, row) {
			stored.Destinations = with(stored.Destinations, lost...)
			extended[id] = stored
		}
	}
	gm.recalled = append(gm.recalled, extended)
}

// plausible reports whether a lost commit could have changed a stored row to another.
func (gm *Manager) plausible(now node.Now, stored, row view.Group) bool {
	const ahead = 3600
	return len(row.Members) >= len(stored.Members) && row.First <= reading.SecondOf(now.Wall)+ahead &&
		int64(row.Epoch) <= max(int64(stored.Epoch), int64(row.First-gm.View.Cluster.First))+ahead
}

// These are how large one station's unsigned row may make the stored one.
const (
	maxUnsignedJumps = 1024
	maxUnsignedBytes = 64 << 10 // of all else
)

// jumpsThatFit returns the first of the jumps that a row lacks, as many as an unsigned one may add. None that it has makes room for them.
func jumpsThatFit(stored view.Group, jumps []view.LogJump) []view.LogJump {
	lacking := without(jumps, stored.Keeps)
	return lacking[:min(len(lacking), max(0, maxUnsignedJumps-len(stored.Jumps)))]
}

// sizeOfLists returns the bytes of a row without its jumps.
func sizeOfLists(g view.Group) int {
	g.Jumps = nil
	encoded, _ := cbor.Marshal(g.WithoutProgress())
	return len(encoded)
}

// seconded returns a row if another station has sent the same, with the lesser of their commit indexes. Otherwise it is kept until one does.
func (gm *Manager) seconded(station, id city.StationID, row view.Group) (_ view.Group, ok bool) {
	if gm.unseconded[id] == nil {
		if _, known := gm.View.Groups[id]; !known && len(gm.unseconded) > 2*len(gm.City.Stations) {
			return row, false // or one station could invent groups without end
		}
		gm.unseconded[id] = map[city.StationID]view.Group{}
	}
	gm.unseconded[id][station] = row
	for _, other := range slices.Sorted(maps.Keys(gm.unseconded[id])) {
		said := gm.unseconded[id][other]
		committed, sealed := min(said.Committed, row.Committed), min(said.Sealed, row.Sealed)
		jumps := without(row.Jumps, func(j view.LogJump) bool { return !slices.Contains(said.Jumps, j) })
		said.Jumps, said.RowSignature = row.Jumps, row.RowSignature
		said.Committed, said.Term, said.Sealed, said.Signature = row.Committed, row.Term, row.Sealed, row.Signature
		if other != station && reflect.DeepEqual(said, row) {
			row.Committed, row.Term, row.Sealed, row.Jumps = committed, 0, sealed, jumps
			return row, true
		}
	}
	return row, false
}

// HasRecalled reports whether a node has sent the rows of its view at a revision.
func (gm *Manager) HasRecalled(name string, revision int64) bool {
	return gm.recalledAt[name] == revision
}

// Recalling reports whether any such rows are yet to be restored. No view may be replaced meanwhile.
func (gm *Manager) Recalling() bool { return len(gm.recalled) > 0 }

// RestoreRecalled adds to b the logs that appear in the rows which nodes have sent, and are missing from the store.
func (gm *Manager) RestoreRecalled(now node.Now, b *state.Batch) {
	for _, rows := range gm.recalled {
		for _, id := range slices.Sorted(maps.Keys(rows)) {
			stored := gm.row(b, id)
			if g := mergeRows(stored, rows[id]); !reflect.DeepEqual(g, stored) {
				state.Put(&b.Groups, id, g)
				gm.NoteFence(now, b)
			}
		}
	}
	gm.recalled = nil
}

// mergeRows combines a stored row with one from a node's view, which may be older or newer.
func mergeRows(g, recalled view.Group) view.Group {
	destinations := with(g.Destinations, recalled.Destinations...)
	formers := with(g.Formers, recalled.Formers...)
	// A station may have come back in a commit that was lost. A departure that the rows do not share is dated anew.
	departures := without(g.Departures, func(d view.Departure) bool { return !slices.Contains(recalled.Departures, d) })
	jumps := g.WithJumps(recalled.Jumps...)
	vouched := mergeVouched(g.Vouched, recalled.Vouched...)
	void := append(slices.Clip(g.Void), without(recalled.Void, func(s view.Span) bool { return slices.Contains(g.Void, s) })...)
	switch {
	case len(g.Members) == 0 || recalled.Epoch > g.Epoch:
		g = recalled
	case recalled.Epoch == g.Epoch && recalled.First == g.First:
		mayVote := with(g.Leaving, slices.Concat(recalled.Members, recalled.Leaving)...)
		g.Leaving = without(mayVote, func(s city.StationID) bool { return slices.Contains(g.Members, s) })
		g.Unfenced = with(g.Unfenced, recalled.Unfenced...)
		g.Rebooted = with(g.Rebooted, recalled.Rebooted...)
		g.Emptied = with(g.Emptied, recalled.Emptied...)
		g.Moved = with(g.Moved, recalled.Moved...)
		g.Unconfirmed = with(g.Unconfirmed, recalled.Unconfirmed...)
		g.RebootedGrantors = with(g.RebootedGrantors, recalled.RebootedGrantors...)
		if recalled.Committed > g.Committed {
			g.Committed, g.Term = recalled.Committed, recalled.Term
		}
		g.Sealed = max(g.Sealed, recalled.Sealed)
		g.Bootstrapping = g.Bootstrapping && recalled.Bootstrapping
		g.Stopping = g.Stopping || recalled.Stopping
		g.GivenUp = g.GivenUp || recalled.GivenUp
		g.Predecessors = without(g.Predecessors, func(p view.Group) bool { return recalled.HasDropped(p.Epoch) })
	default:
		// A predecessor that was given a second, later successor would seal the first one's seconds as empty.
		g.Predecessors = without(g.Predecessors, func(p view.Group) bool {
			overlaps := p.Epoch < recalled.Epoch && p.End > recalled.First
			if overlaps {
				g.LostAt = max(g.LostAt, p.End)
			}
			return overlaps
		})
	}
	if len(destinations) > 0 { // They may have been lost for a while, and so be older than a predecessor's end.
		g.Predecessors = slices.Clone(g.Predecessors)
		for i := range g.Predecessors {
			g.Predecessors[i].NoDestinations = false
		}
	}
	g.Destinations, g.Formers, g.Departures = destinations, formers, departures
	g.Vouched, g.Void, g.Jumps = vouched, void, jumps
	g.LostAt = max(g.LostAt, recalled.LostAt)
	return g
}

// with and without leave their arguments as they are, since rows share memory.

func with(a []city.StationID, more ...city.StationID) []city.StationID {
	for _, s := range more {
		if !slices.Contains(a, s) {
			a = append(slices.Clip(a), s)
		}
	}
	return a
}

func without[T any](all []T, unwanted func(T) bool) (rest []T) {
	for _, x := range all {
		if !unwanted(x) {
			rest = append(rest, x)
		}
	}
	return rest
}
