package ledger

import (
	"errors"
	"slices"
	"sync"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/packed"
	"github.com/gridline/gridline/internal/model/reading"
)

// homes are the shards of which a group is the home in a second. They are immutable.
type homes struct {
	shards []city.ShardID // in order
	cells  []grid.Cell    // in order
	spans  frame.Spans    // the same cells, as ranges
	slots  slotTable      // all slots of each of those cells
}

// A homesCache has the last few sets of homes that a group has had, since each takes long to make. Readers in the background
// share it.
type homesCache struct {
	city *city.City

	mu      sync.Mutex
	recent  []*homes
	cellsOf map[city.ShardID][]grid.Cell
}

func (c *homesCache) of(shards []city.ShardID) *homes {
	const most = 8
	c.mu.Lock()
	defer c.mu.Unlock()
	if i := slices.IndexFunc(c.recent, func(h *homes) bool { return slices.Equal(h.shards, shards) }); i >= 0 {
		return c.recent[i]
	}
	h := &homes{shards: shards, slots: slotTable{}}
	for _, shard := range shards {
		if c.cellsOf == nil {
			c.cellsOf = map[city.ShardID][]grid.Cell{}
		}
		if _, known := c.cellsOf[shard]; !known {
			c.cellsOf[shard] = c.city.CellsOf(shard)
		}
		h.cells = append(h.cells, c.cellsOf[shard]...)
	}
	slices.Sort(h.cells)
	for _, cell := range h.cells {
		h.spans = h.spans.With(cell)
		block, place := packed.PlaceOf(&c.city.Grid, cell)
		if h.slots[block] == nil {
			h.slots[block] = new([packed.BlockCells]reading.Slots)
		}
		h.slots[block][place] = reading.AllSlots
	}
	c.recent = append(c.recent[max(0, len(c.recent)-most+1):], h)
	return h
}

// Shards returns, in order, the shards of which the group is the home in the second.
func (s *Second) Shards() []city.ShardID { return s.homes.shards }

// IsHome reports whether the group is the home of a cell of the grid in the second.
func (s *Second) IsHome(cell grid.Cell) bool {
	block, place := packed.PlaceOf(&s.group.city.Grid, cell)
	return s.homeSlotsIn(block)[place] != 0
}

// TakeShards logs that the group is the home of some more shards in the second. The caller must know that no other group is their
// home then. It leaves out shards that mayTake refuses.
func (s *Second) TakeShards(shards []city.ShardID, log Log) {
	entry := []byte{shardsEntry}
	for _, shard := range shards {
		if s.mayTake(shard) {
			entry = le.AppendUint32(entry, uint32(shard))
		}
	}
	if len(entry) > 1 && s.log(log, entry) {
		_ = s.replayShards(entry[1:]) // The shards have just been checked.
	}
}

// mayTake reports whether the group can become a shard's home in the second. It cannot if it is the home already, or if it has
// borrowed some of the shard's slots, which shows that the shard has another home.
func (s *Second) mayTake(shard city.ShardID) bool {
	c := s.group.city
	_, has := slices.BinarySearch(s.homes.shards, shard)
	return c.HasShard(shard) && !has && !slices.ContainsFunc(s.loans, func(loan frame.Transfer) bool { return c.Shard(loan.Cell) == shard })
}

func (s *Second) replayShards(ids []byte) error {
	shards := s.homes.shards
	for id := range slices.Chunk(ids, 4) {
		if len(id) < 4 || !s.mayTake(city.ShardID(le.Uint32(id))) {
			return errors.New("it has a shard that the group could not have taken")
		}
		shards = city.Union(shards, []city.ShardID{city.ShardID(le.Uint32(id))})
	}
	before := Second{homes: s.homes}
	s.homes, s.frame = s.group.known.of(shards), nil
	for block, slots := range s.changed {
		for place, all := range s.homeSlotsIn(block) {
			slots[place] |= all &^ before.homeSlotsIn(block)[place]
		}
	}
	return nil
}
