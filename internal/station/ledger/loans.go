package ledger

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/packed"
	"github.com/gridline/gridline/internal/model/reading"
)

// A loan gives some slots of a cell to another group for one second, and is never taken back. The home logs it while
// the second has no readings, and tells the borrower once both its disks have it. The borrower then logs that it has taken
// the slots, unless it has sealed that second. So a slot has one owner, or none if the borrower never took it.

// A loan's row is its cell u32, its borrower u32 and its slots u64, little-endian.
const loanRowSize = 16

var le = binary.LittleEndian

// AddLoans logs loans of home cells to other groups, and loans of other groups' cells to this group. It leaves
// out the slots that cannot be lent or are already taken, and reports whether it has logged any.
func (s *Second) AddLoans(loans []frame.Transfer, log Log) bool {
	trial := Second{At: s.At, group: s.group, homes: s.homes, loans: slices.Clone(s.loans), readings: s.readings}
	entry := []byte{loansEntry}
	for _, loan := range loans {
		loan.Slots &= trial.available(loan)
		if loan.Slots != 0 {
			trial.list(loan)
			entry = appendLoans(entry, loan)
		}
	}
	return len(entry) > 1 && s.log(log, entry) && s.replayLoans(entry[1:]) == nil
}

func appendLoans(rows []byte, loans ...frame.Transfer) []byte {
	for _, loan := range loans {
		rows = le.AppendUint64(le.AppendUint32(le.AppendUint32(rows, uint32(loan.Cell)), uint32(loan.To)), uint64(loan.Slots))
	}
	return rows
}

// available returns the slots that a loan may still have: those that no other loan of the cell has. There are none unless the
// loan is of a home cell to another group, or of another group's cell to this one. And a second that has readings can lend
// nothing more, since they may be in those slots.
func (s *Second) available(loan frame.Transfer) reading.Slots {
	c := s.group.city
	if int(loan.Cell) >= c.Grid.Cells() {
		return 0
	}
	if lends := s.IsHome(loan.Cell); lends == (loan.To == s.group.id) || lends && s.Len() > 0 {
		return 0
	}
	free := reading.AllSlots
	for _, other := range s.loans {
		if other.Cell == loan.Cell {
			free &^= other.Slots
		}
	}
	return free
}

func (s *Second) replayLoans(rows []byte) error {
	for row := range slices.Chunk(rows, loanRowSize) {
		if len(row) < loanRowSize {
			return errors.New("it is cut short")
		}
		loan := frame.Transfer{Cell: grid.Cell(le.Uint32(row)), To: city.StationID(le.Uint32(row[4:])), Slots: reading.Slots(le.Uint64(row[8:]))}
		if loan.Slots == 0 || loan.Slots&^s.available(loan) != 0 {
			return errors.New("it has a loan that the group could not have made")
		}
		s.list(loan)
		block, place := packed.PlaceOf(&s.group.city.Grid, loan.Cell)
		if s.changed == nil {
			s.changed = slotTable{}
		}
		if s.changed[block] == nil {
			s.changed[block] = new(*s.slotsIn(block))
		}
		s.changed[block][place] ^= loan.Slots
	}
	s.frame = nil
	return nil
}

// list adds a loan to the second's list, joined with any loan of the same cell to the same group.
func (s *Second) list(loan frame.Transfer) {
	at, found := slices.BinarySearchFunc(s.loans, loan, func(a, b frame.Transfer) int {
		return cmp.Or(cmp.Compare(a.Cell, b.Cell), cmp.Compare(a.To, b.To))
	})
	if found {
		s.loans[at].Slots |= loan.Slots
	} else {
		s.loans = slices.Insert(s.loans, at, loan)
	}
}

// Lent returns the loans of the group's home cells, in order of cell.
func (s *Second) Lent() (lent []frame.Transfer) {
	for _, loan := range s.loans {
		if loan.To != s.group.id {
			lent = append(lent, loan)
		}
	}
	return lent
}

// Cells returns, in order, the home cells and the cells in which the group has borrowed slots. The caller must not change them.
func (s *Second) Cells() []grid.Cell {
	cells := slices.Clip(s.homes.cells)
	for _, loan := range s.loans {
		if loan.To == s.group.id {
			at, _ := slices.BinarySearch(cells, loan.Cell)
			cells = slices.Insert(cells, at, loan.Cell)
		}
	}
	return cells
}

// Owned returns the slots of a cell that are the group's.
func (s *Second) Owned(cell grid.Cell) reading.Slots {
	block, place := packed.PlaceOf(&s.group.city.Grid, cell)
	return s.slotsIn(block)[place]
}

// A Holding names the slots that a group has in one second.
type Holding struct {
	shards []city.ShardID
	loans  []frame.Transfer
}

// NoteHolding sets h to the second's, and reports whether that has changed it.
func (s *Second) NoteHolding(h *Holding) (changed bool) {
	changed = !slices.Equal(h.shards, s.homes.shards) || !slices.Equal(h.loans, s.loans)
	if changed {
		*h = Holding{s.homes.shards, slices.Clone(s.loans)}
	}
	return changed
}
