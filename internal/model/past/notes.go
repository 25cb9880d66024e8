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

// A Note states a fact about each second of arrival from From up to To.
type Note struct {
	From reading.Second `cbor:"1,keyasint"`
	To   reading.Second `cbor:"2,keyasint"`
	Fact
}

// A Fact is what a block's rows do not tell about one cell's readings of one age, or of a range of ages.
type Fact struct {
	Kind  Kind           `cbor:"3,keyasint"`
	Cell  grid.Cell      `cbor:"4,keyasint"` // or AllCells
	Age   reading.Second `cbor:"5,keyasint,omitempty"`
	Part  float64        `cbor:"6,keyasint,omitempty"` // of the cell's traffic, from 0 to 1
	Group city.StationID `cbor:"7,keyasint,omitempty"`

	// As in a frame.Refusal.
	Class    reading.Class `cbor:"8,keyasint,omitempty"`
	Readings uint32        `cbor:"9,keyasint,omitempty"`
	Saved    uint32        `cbor:"10,keyasint,omitempty"`

	MaxAge reading.Second `cbor:"11,keyasint,omitempty"` // unless 0, the fact holds for each age from Age, which is not 0, through this
}

// Ages returns the least and the greatest age for which the fact holds.
func (f *Fact) Ages() (least, greatest reading.Second) { return f.Age, max(f.Age, f.MaxAge) }

// OfDelayed returns the fact with the range of ages that a second of arrival accepts for delayed readings. It reports false if that second
// accepts none.
func (f Fact) OfDelayed(times *schedule.Schedule, arrival reading.Second) (Fact, bool) {
	f.Age, f.MaxAge = 1, arrival-times.OldestTaken(arrival)
	return f, f.MaxAge > 0
}

// AllCells stands for each cell of a block's home.
const AllCells grid.Cell = math.MaxUint32

// A Kind is a kind of fact. The numbers are stored, so they never change.
type Kind uint8

const (
	Missing    Kind = 1 // what Group saved of Part is out of reach
	Unobserved Kind = 2 // Part had no writer, or was shed
	Silent     Kind = 3 // the home station was out of touch
	Refused    Kind = 4 // Readings readings of a Class were turned away, as in a frame.Refusal
	Lent       Kind = 5 // Part was saved by Group. No note is needed for the group that is named after the home.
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

// Add states a fact about one second of arrival.
func (n *Notebook) Add(arrival reading.Second, f Fact) {
	if i, ok := n.last[f]; ok && n.Notes[i].To == arrival {
		n.Notes[i].To++
		return
	}
	if n.last == nil {
		n.last = map[Fact]int{}
	}
	n.last[f] = len(n.Notes)
	n.Notes = append(n.Notes, Note{arrival, arrival + 1, f})
}

// OutOfReach returns a block whose readings are all missing, so that whatever is counted from it is incomplete.
func OutOfReach(e Extent, times schedule.Schedule) *Block {
	return &Block{Extent: e, Notes: Throughout(e, times, Missing)}
}

// Throughout returns notes of one kind about the home's own group, in all cells and ages of an extent.
func Throughout(e Extent, times schedule.Schedule, kind Kind) (notes []Note) {
	if e.From >= e.To {
		return nil
	}
	punctual := Fact{Kind: kind, Cell: AllCells, Part: 1, Group: e.Home}
	notes = append(notes, Note{e.From, e.To, punctual})
	for arrival := e.From; arrival < e.To && times.Late() > 0; arrival++ {
		if delayed, taken := punctual.OfDelayed(&times, arrival); taken {
			notes = extend(notes, arrival, delayed)
		}
	}
	return notes
}

// extend states a fact about one second of arrival, in the last note if that can have it.
func extend(notes []Note, arrival reading.Second, f Fact) []Note {
	if n := len(notes); n > 0 && notes[n-1].To == arrival && notes[n-1].Fact == f {
		notes[n-1].To++
		return notes
	}
	return append(notes, Note{arrival, arrival + 1, f})
}

// AppendAbout appends notes that say what this one says about the readings whose own seconds lie in a span.
func (n Note) AppendAbout(notes []Note, seconds view.SecondRange) []Note {
	least, greatest := n.Ages()
	from, to := max(n.From, seconds.From+least), min(n.To, seconds.Through+1+greatest)
	if least == greatest && from < to {
		return append(notes, Note{from, to, n.Fact})
	}
	for arrival := from; arrival < to; arrival++ {
		n.Age, n.MaxAge = max(least, arrival-seconds.Through), min(greatest, arrival-seconds.From)
		notes = extend(notes, arrival, n.Fact)
	}
	return notes
}

// Unwatched returns the block of a time in which no reading could be saved.
func Unwatched(e Extent) *Block {
	return &Block{Extent: e, Notes: []Note{{e.From, e.To, Fact{Kind: Unobserved, Cell: AllCells, Part: 1}}}}
}
