package merger

import (
	"fmt"

	"github.com/gridline/gridline/internal/merger/outbox"
	"github.com/gridline/gridline/internal/merger/pending"
	"github.com/gridline/gridline/internal/merger/query"
	"github.com/gridline/gridline/internal/model/view"
)

// memoryShares divide a merger's memory limit. Together they take under two thirds of it, and the rest is for garbage.
// Queries may borrow some of that after a start, and while two layouts run.
type memoryShares struct{ frames, answers, unbuilt, queries, loan int }

func (c *Config) memoryShares() memoryShares {
	const base = 48 << 20 // the program, the grid and the connections
	limit := c.MemoryLimit
	s := memoryShares{frames: min(c.HistoryBytes, limit/5), answers: min(outbox.MostBytes, limit/10), unbuilt: min(pending.MostUnbuilt, limit/20)}
	s.queries = max(limit/100*65-s.frames-s.answers-s.unbuilt-base, limit/10)
	s.loan = min(limit/10, s.queries/3)
	return s
}

// checkGrid refuses a city whose cells alone would take more than the memory that the shares leave.
func (c *Config) checkGrid(cells int) error {
	const perCell = 500 // each builder has two tiles for every cell of the city
	if needed := 3 * cells * perCell; needed > c.MemoryLimit {
		return fmt.Errorf("a city of %d cells needs mergers of at least %d MB, and this one has %d; raise --memory-mb, or the city's cell_m", cells, needed>>20+1, c.MemoryLimit>>20)
	}
	return nil
}

// deletedRows is the bytes that the rows of deleted queries take, with a recorder's outline of each.
type deletedRows struct {
	byID  map[string]int
	bytes int
}

func (r *deletedRows) apply(changes view.Changes[string, view.Deleted]) {
	if r.byID == nil {
		r.byID = map[string]int{}
	}
	for _, id := range changes.Drop {
		r.bytes -= r.byID[id]
		delete(r.byID, id)
	}
	for id, d := range changes.Put {
		bytes := d.Bytes() + query.EmptySize
		r.bytes, r.byID[id] = r.bytes+bytes-r.byID[id], bytes
	}
}

// setAside tells the budget how much of the queries' memory is used by no single query: the deleted queries' definitions, and the
// stores of delayed readings.
func (m *Merger) setAside() {
	bytes := m.deleted.bytes
	for _, e := range m.engines {
		bytes += e.opening.store.Size()
	}
	m.budget.SetAside(bytes)
}
