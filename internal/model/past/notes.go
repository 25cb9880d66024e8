package past

import (
	"math"
	"slices"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/schedule"
	"github.com/gridline/gridline/internal/model/view"
)

// A Note states a fact about each due second from From up to To.
type Note struct {
	From reading.Second `cbor:"1,keyasint"`
	To   reading.Second `cbor:"2,keyasint"`
	Fact
}

// A Fact is what a block's rows do not tell about one cell in one grace.
type Fact struct {
	Kind  Kind           `cbor:"3,keyasint"`
	Cell  grid.Cell      `cbor:"4,keyasint"` // or AllCells
	Delay reading.Second `cbor:"5,keyasint,omitempty"`
	Part  float64        `cbor:"6,keyasint,omitempty"` // of the cell's traffic, from 0 to 1
	Group city.StationID `cbor:"7,keyasint,omitempty"`

	// As in a frame.Refusal.
	Class    reading.Class `cbor:"8,keyasint,omitempty"`
	Readings uint32        `cbor:"9,keyasint,omitempty"`
	Saved    uint32        `cbor:"10,keyasint,omitempty"`
}

// AllCells stands for each cell of a block's home.
const AllCells grid.Cell = math.MaxUint32

// A Kind is a kind of fact. The numbers are stored, so they never change.
type Kind uint8

const (
	Missing    Kind = 1 // what Group saved of Part is out of reach
	Unobserved Kind = 2 // Part had no writer, or was shed
	Silent     Kind = 3 // the home station was out of touch
	Refused    Kind = 4 // so many Readings of a Class were turned away for their time
	Lent       Kind = 5 // Part was saved by Group. That goes without saying of the home.
	Headless   Kind = 6 // Part was imported without a heading
	Unclassed  Kind = 7 // Part was imported without a class

	FeederSilent Kind = 8 // Group is another station, or a source, that fed the home and was out of touch
)

// Complete reports whether nothing is missing from the block.
func (b *Block) Complete() bool {
	return !slices.ContainsFunc(b.Notes, func(n Note) bool { return n.Kind == Missing })
}

// A Notebook makes one note of the same fact in consecutive seconds. The zero Notebook is empty.
type Notebook struct {
	Notes []Note
	last  map[Fact]int // into Notes
}

// Add states a fact about one due second.
func (n *Notebook) Add(due reading.Second, f Fact) {
	if i, ok := n.last[f]; ok && n.Notes[i].To == due {
		n.Notes[i].To++
		return
	}
	if n.last == nil {
		n.last = map[Fact]int{}
	}
	n.last[f] = len(n.Notes)
	n.Notes = append(n.Notes, Note{due, due + 1, f})
}

// OutOfReach returns a block of which everything is missing.
func OutOfReach(e Extent, times schedule.Schedule) *Block {
	return &Block{Extent: e, Notes: Throughout(e, times, Missing)}
}

// Throughout returns notes of one kind about the home's own group, in all cells and graces of an extent.
func Throughout(e Extent, times schedule.Schedule, kind Kind) (notes []Note) {
	for _, g := range times.All() {
		if from := max(e.From, g.Due(g.From)); from < e.To {
			notes = append(notes, Note{from, e.To, Fact{Kind: kind, Cell: AllCells, Delay: g.Delay, Part: 1, Group: e.Home}})
		}
	}
	return notes
}

// Unwatched returns the block of a time in which no reading could be saved.
func Unwatched(e Extent) *Block {
	return &Block{Extent: e, Notes: []Note{{e.From, e.To, Fact{Kind: Unobserved, Cell: AllCells, Part: 1}}}}
}

// Masked returns a block without rows that says what masks take from the groups that some notes say have saved readings.
// Masks can be undone, so they are applied when blocks are counted, and never stored in them.
func Masked(e Extent, notes []Note, masks map[city.StationID]view.Masks) *Block {
	b := &Block{Extent: e}
	for _, n := range notes {
		if n.Kind != Lent {
			continue
		}
		n.Kind = Missing
		for _, span := range masks[n.Group].Spans {
			if from, to := max(n.From, span.From+n.Delay), min(n.To, span.Through+1+n.Delay); from < to {
				b.Notes = append(b.Notes, Note{from, to, n.Fact})
			}
		}
	}
	return b
}
