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

// Each restart adds an epoch to a group, so its epochs may not fit one row of the store. The closed ones get rows of their own.
//
// A commit may be written only in part, so the group's row alone says what counts. It keeps the first epoch, the last, and each that
// the commit changes. Any other between those is on the shelf: its row is written before the group's, and deleted only after it.

// EpochPrefix begins the key of each such row.
const EpochPrefix = "epoch/"

// A shelf has the numbers of a group's epochs that have rows. They are false for a row that a torn commit has left behind.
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

// groupRows returns the rows that store a group, in order, and notes what is on its shelf afterwards. Value is nil if it is dropped.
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
