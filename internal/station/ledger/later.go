package ledger

import (
	"cmp"
	"slices"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/ownership"
	"github.com/gridline/gridline/internal/model/packed"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/highwater"
	"github.com/gridline/gridline/internal/station/saved"
)

// A delayed reading belongs to the group that had its slot in the reading's own second: the home, or the borrower that the home's
// frame names. A borrower may have sealed that second without hearing of the loan. It saves the slot's delayed readings
// all the same, on the home's word, since the home will not. Its later frames have them in shares of their own, which a merger
// takes only if the home's frame agrees.

// An Owner is the slots that a group had in a second that is over. It is immutable, and seconds with the same loans can share one.
type Owner struct{ loans *Second }

// NoLoans returns the owner of a second without loans.
func (g *Group) NoLoans() Owner { return Owner{g.Open(0)} }

// OwnerIn returns the owner of a second, given its arrivals.
func (g *Group) OwnerIn(a *Arrivals) (Owner, error) {
	o := g.NoLoans()
	for _, entry := range a.Entries {
		if entry[0] != loansEntry {
			continue
		}
		if err := o.loans.replayLoans(entry[1:]); err != nil {
			return o, err
		}
	}
	return o, nil
}

// OwnerInFrame returns the owner of a second, given its first frame.
func (g *Group) OwnerInFrame(f *frame.Frame) (Owner, error) {
	loans := appendLoans(nil, f.Transfers...)
	for _, s := range f.Shares {
		if _, isHome := slices.BinarySearch(g.home, s.Cell); !isHome {
			loans = appendLoans(loans, frame.Transfer{Cell: s.Cell, Slots: s.Slots, To: g.id})
		}
	}
	o := g.NoLoans()
	return o, o.loans.replayLoans(loans)
}

// Equal reports whether two owners have the same loans.
func (o Owner) Equal(other Owner) bool { return slices.Equal(o.loans.loans, other.loans.loans) }

// At returns a second with the owner's loans, and no readings.
func (o Owner) At(at reading.Second) *Second {
	return &Second{At: at, group: o.loans.group, loans: o.loans.loans, changed: o.loans.changed}
}

// AppendLent appends the loans that the group had made of one of its cells, as transfers of a second.
func (o Owner) AppendLent(transfers []ownership.Transfer, cell grid.Cell, at reading.Second) []ownership.Transfer {
	for _, loan := range o.loans.loans {
		if loan.Cell == cell && loan.To != o.loans.group.id {
			transfers = append(transfers, ownership.Transfer{Cell: cell, Slots: loan.Slots, To: loan.To, From: at, Until: at + 1})
		}
	}
	return transfers
}

// A Screen is an owner's slots in one block.
type Screen struct {
	group *Group
	block packed.Block
	slots *[packed.BlockCells]reading.Slots
}

// In returns the screen of a block.
func (o Owner) In(block packed.Block) Screen {
	return Screen{o.loans.group, block, o.loans.slotsIn(block)}
}

// Status returns reading.Saved if the group may save a delayed reading. Lent is the home's word that the group had its slot.
func (s Screen) Status(r packed.Record, lent bool) reading.Status {
	switch {
	case !r.Valid():
		return reading.Invalid
	case s.slots[r.Place()]&reading.SlotOf(r.Vehicle) != 0, lent && s.group.mayBorrow(s.block, r.Place()):
		return reading.Saved
	}
	return ownership.NotOwner
}

// mayBorrow reports whether a place is a cell of another home.
func (g *Group) mayBorrow(block packed.Block, place uint8) bool {
	cell := block.Cell(&g.city.Grid, int(place))
	if int(cell) >= g.city.Grid.Cells() {
		return false
	}
	trueBlock, truePlace := packed.PlaceOf(&g.city.Grid, cell)
	return trueBlock == block && truePlace == place && g.city.Shard(cell) != g.id
}

// A Past is what a group has saved for one second, up to the end of some grace or later. Its methods can run in the background.
type Past struct {
	At       reading.Second
	Owner    Owner
	Graces   []reading.Second // the delays of its later graces
	Punctual []packed.Batch   // Frame needs them only if the grace has readings.
	Delayed  Rows
}

// Frame returns the encoded frame of a later grace: the readings that came in it, but for those of which a copy came sooner.
// It names the sources that were silent when the grace ended, since they may have held some.
func (p *Past) Frame(delay reading.Second, silent ...city.StationID) []byte {
	s := p.Owner.At(p.At)
	f := frame.Frame{Group: s.group.id, Second: p.At, Graces: frame.Graces{Delay: delay}}
	pooled := sortings.Get()
	memory := &pooled.Memory
	defer func() { sortings.Put(pooled, len(memory.order)*rowSize, cap(memory.order)*rowSize) }()
	owned, untaken := p.savedIn(delay, memory)
	f.Shed, f.Feeders.Silent = p.shedIn(delay), silent
	mayLack := f.Shed > 0 || len(silent) > 0
	if len(owned)+len(untaken)+len(s.loans) > 0 || mayLack {
		after := p.before(delay)
		builder, other := saved.NewBuilder(), saved.NewBuilder()
		defer builder.Release()
		defer other.Release()
		fill := func(b *saved.Builder, shares []frame.Share, batches []packed.Batch) int {
			readings := readingsOf(batches)
			readings.Earlier = func(block packed.Block, drop func(packed.Record)) { p.eachUpTo(after, block, drop) }
			return b.Fill(shares, readings, &s.group.city.Grid, s.group.salt)
		}
		shares, further := s.shares(), sharesFor(untaken, &s.group.city.Grid)
		if fill(builder, shares, owned)+fill(other, further, untaken)+len(s.loans) > 0 || mayLack {
			f.Shares, f.Transfers = append(shares, further...), s.Lent()
			slices.SortStableFunc(f.Shares, func(a, b frame.Share) int { return cmp.Compare(a.Cell, b.Cell) })
			return f.Encode()
		}
	}
	f.Quiet = true
	return f.Encode()
}

// before returns the delay of the second's grace before one. If it lacks that one, it returns the delay itself, so nothing is between.
func (p *Past) before(delay reading.Second) reading.Second {
	switch i := slices.Index(p.Graces, delay); i {
	case -1:
		return delay
	case 0:
		return 0
	default:
		return p.Graces[i-1]
	}
}

// MayHave reports whether a grace can have readings, if none came more than some seconds after its own.
func (p *Past) MayHave(delay, longestLag reading.Second) bool {
	return p.before(delay) < min(delay, longestLag)
}

// savedIn returns the readings that came in a grace, in the order of their arrival: those of the slots that the group owned, and those
// of loans that it had not taken. A log that is not honest may have others, which are left out.
func (p *Past) savedIn(delay reading.Second, m *sorting) (owned, untaken []packed.Batch) {
	order := m.order[:0] // each row's lag, and its offset
	after := p.before(delay)
	for at := 0; at < len(p.Delayed); at += rowSize {
		if lag := p.Delayed[at:].lag(); after < lag && lag <= delay && !p.Delayed[at:].isLot() {
			order = append(order, uint64(lag)<<48|uint64(at))
		}
	}
	slices.Sort(order)
	var screen Screen
	for _, key := range order {
		row := p.Delayed[key%(1<<48):]
		if screen.slots == nil || screen.block != row.block() {
			screen = p.Owner.In(row.block())
		}
		if r := row.record(); screen.Status(r, false) == reading.Saved {
			m.owned.add(p.At, screen.block, r)
		} else if screen.Status(r, true) == reading.Saved {
			m.untaken.add(p.At, screen.block, r)
		}
	}
	m.order = order
	return m.owned.take(), m.untaken.take()
}

// sorting is the memory of savedIn.
type sorting struct {
	order          []uint64
	owned, untaken byBlock
}

var sortings highwater.Pool[sorting]

// byBlock fills a batch for each block.
type byBlock struct {
	blocks  []packed.Block
	fillers []packed.Filler // Those beyond the blocks' have only their memory.
}

func (all *byBlock) add(at reading.Second, block packed.Block, r packed.Record) {
	i := slices.Index(all.blocks, block)
	if i < 0 {
		if i, all.blocks = len(all.blocks), append(all.blocks, block); i == len(all.fillers) {
			all.fillers = append(all.fillers, packed.NewBatch(nil, at, block).Fill())
		}
		all.fillers[i] = packed.NewBatch(all.fillers[i].Batch(), at, block).Fill()
	}
	all.fillers[i].Add(r, 0)
}

// take returns the batches, which are valid until the next add.
func (all *byBlock) take() (batches []packed.Batch) {
	for i := range all.blocks {
		batches = append(batches, all.fillers[i].Batch())
	}
	all.blocks = all.blocks[:0]
	return batches
}

func readingsOf(batches []packed.Batch) (readings saved.Readings) {
	for _, b := range batches {
		readings.Add(b, nil)
	}
	return readings
}

// sharesFor returns shares with just the slots of some readings.
func sharesFor(batches []packed.Batch, g *grid.Grid) (shares []frame.Share) {
	for _, b := range batches {
		for i := range b.Len() {
			cell := b.At(i).Cell(g, b.Block())
			at, found := slices.BinarySearchFunc(shares, cell, func(s frame.Share, cell grid.Cell) int { return cmp.Compare(s.Cell, cell) })
			if !found {
				shares = slices.Insert(shares, at, frame.Share{Cell: cell})
			}
			shares[at].Slots |= reading.SlotOf(b.At(i).Vehicle)
		}
	}
	return shares
}

// eachUpTo passes on a block's readings that came at most so many seconds after their own.
func (p *Past) eachUpTo(lag reading.Second, block packed.Block, take func(packed.Record)) {
	for _, b := range p.Punctual {
		if b.Block() == block {
			for r := range b.All() {
				take(r)
			}
		}
	}
	for rows := p.Delayed; len(rows) > 0; rows = rows[rowSize:] {
		if rows.lag() <= lag && rows.block() == block && !rows.isLot() {
			take(rows.record())
		}
	}
}

// A Final second is one whose last grace is over.
type Final struct {
	*Second
	Owner  Owner
	Graces []reading.Second
	later  []saved.Readings // by grace
}

// Final returns the second, given all that came up to the end of its last grace. It keeps none of the past's memory.
func (p *Past) Final() *Final {
	f := &Final{Second: p.Owner.At(p.At), Owner: p.Owner, Graces: p.Graces}
	for _, b := range p.Punctual {
		f.readings.Add(slices.Clone(b), nil)
	}
	for _, delay := range p.Graces {
		f.later = append(f.later, readingsOf(slices.Concat(p.savedIn(delay, new(sorting)))))
	}
	return f
}

// Lookup returns the status of each reading in a checked batch. A later grace is given by its place in Graces.
func (f *Final) Lookup(b packed.Batch) []reading.Status {
	statuses := f.Second.Lookup(b)
	for grace, readings := range f.later {
		isSaved := readings.In(b.Block(), f.group.salt)
		for i, status := range statuses {
			if status.Plain() != reading.Saved && status != reading.Invalid && isSaved(b.At(i)) {
				statuses[i] = reading.SavedLater(grace)
			}
		}
	}
	return statuses
}

// Len returns the number of readings, repeats included.
func (f *Final) Len() int {
	n := f.Second.Len()
	for _, readings := range f.later {
		n += readings.Len()
	}
	return n
}
