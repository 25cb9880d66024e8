package state

import (
	"cmp"
	"fmt"
	"maps"
	"reflect"
	"slices"

	"github.com/gridline/gridline/internal/coordinator/etcd"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/model/view"
)

// Each restart adds an epoch to a group, so a group's epochs may not fit in one row of the store. Closed epochs therefore get
// rows of their own, and are then said to be on the group's shelf.
//
// A commit may be written only in part, so the group's row alone says which epochs count. That row keeps the first epoch, the
// last, and each that is not closed or that the commit changes. A shelved epoch counts if it lies between the first and the last,
// and the group's row does not have it. Its row is written before the group's, and deleted only after the group's.

// EpochPrefix begins the key of each such row.
const EpochPrefix = "epoch/"

// A shelf has the numbers of a group's epochs that have rows of their own. The value is false for a row that does not count,
// which a partly written commit has left behind.
type shelf map[uint32]bool

func epochKey(group city.StationID, number uint32) string {
	return fmt.Sprintf("%s%d/%d", EpochPrefix, group, number)
}

func byNumber(e epoch.Epoch, number uint32) int { return cmp.Compare(e.Number, number) }

// unshelve puts the epochs that have been loaded back into their groups.
func (s *State) unshelve(found *loaded) {
	s.shelves = map[city.StationID]shelf{}
	counted := map[city.StationID][]epoch.Epoch{}
	for _, e := range found.epochs {
		kept := found.Groups.Put[e.Group].Epochs
		i, inRow := slices.BinarySearchFunc(kept, e.Number, byNumber)
		counts := !inRow && 0 < i && i < len(kept)
		if s.shelves[e.Group] == nil {
			s.shelves[e.Group] = shelf{}
		}
		s.shelves[e.Group][e.Number] = counts
		if counts {
			counted[e.Group] = append(counted[e.Group], e)
		}
	}
	for id, epochs := range counted {
		g := found.Groups.Put[id]
		g.Epochs = append(epochs, g.Epochs...)
		slices.SortFunc(g.Epochs, func(a, b epoch.Epoch) int { return byNumber(a, b.Number) })
		found.Groups.Put[id] = g
	}
}

// groupRows returns the rows that store a group, in the order in which they must be written, and notes what is on its shelf
// afterwards. value is nil if the group is dropped.
func (b *Batch) groupRows(key string, value any) (rows []etcd.Row) {
	id := ParseKey[city.StationID](key)
	committed, before, after := b.base.View.Groups[id].Epochs, b.base.shelves[id], shelf{}
	if g, put := value.(view.Group); put {
		all := g.Epochs
		g.Epochs = nil
		for i := range all {
			e := &all[i]
			at, known := slices.BinarySearchFunc(committed, e.Number, byNumber)
			if i == 0 || i == len(all)-1 || !e.Closed || e.Group != id || !known || !reflect.DeepEqual(e, &committed[at]) {
				g.Epochs = append(g.Epochs, *e)
			} else {
				after[e.Number] = true
				if !before[e.Number] {
					rows = append(rows, encodeRow(epochKey(id, e.Number), b.Revision, e))
				}
			}
		}
		value = g
	}
	rows = append(rows, encodeRow(rowKey(GroupTopic, key), b.Revision, value))
	for _, number := range slices.Sorted(maps.Keys(before)) {
		if !after[number] {
			rows = append(rows, etcd.Row{Key: epochKey(id, number)})
		}
	}
	b.shelves[id] = after
	return rows
}
