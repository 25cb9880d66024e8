package query

import (
	"encoding/binary"
	"fmt"

	"github.com/cespare/xxhash/v2"

	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
)

// RemakeKey returns the key of the remake of some of a query's seconds. It is the same at every merger, and above those of all other queries.
func RemakeKey(of uint64, from, to reading.Second) uint64 {
	le := binary.LittleEndian
	return 1<<63 | xxhash.Sum64(le.AppendUint64(le.AppendUint64(le.AppendUint64(make([]byte, 0, 24), of), uint64(from)), uint64(to)))
}

// NewRemake returns a one-off query that counts again what was due in some whole bins of a standing query. It is admitted and removed
// like a client's query, but has an id that no client can use.
func (t *Table) NewRemake(of *State, from, to reading.Second) *State {
	q := of.blank()
	q.Remake = &Remake{Of: of.Key, ID: of.ID, Length: t.binLength()}
	offsets := q.times.BinOffsets(q.Remake.Length)
	for due := from; due < to; due += q.Remake.Length {
		for _, offset := range offsets {
			if row := (Row{due - offset, due}); q.HasRow(row, q.Remake.Length) {
				q.Remake.Left = append(q.Remake.Left, row)
			}
		}
	}
	q.Changed = &view.Change{FirstKey: of.FirstKey()}
	q.Key = RemakeKey(of.Key, from, to)
	q.ID = fmt.Sprint("\x00", q.Key)
	q.Once, q.Window, q.FirstEnd = true, int(to-from), to
	q.Delay, q.binLead = 0, 0
	q.Compiled = new(*of.Compiled)
	q.Compiled.Key = q.Key
	t.keys[q.ID] = q.Key
	return q
}

func (t *Table) binLength() reading.Second { return reading.Second(t.layout.City.HistoryBinS) }

// Building reports whether some second of a remake, within a range, has not been looked at yet.
// One that is not building only waits for stations, and costs no work.
func (q *State) Building(from, to reading.Second) bool { return q.hasUnknown(from, to) }
