package form

import (
	"slices"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/quantile/sketch"
)

// A Frame is a frame as a merger has it. It is immutable.
type Frame struct {
	frame.Frame        // if it was packed, its shares are in order of home, and then of cell
	Encoded     []byte // what its columns point into, unless With has made it
	Parts       []Part // none if it was plain
}

// A Part says what became of one home's shares in a packed frame.
type Part struct {
	Home       city.StationID
	First, End int // its shares are Shares[First:End]
	Kind       Kind

	Ordered bool // the station had an order for the home, of which it knew this much:
	Demand

	// A Sketched part stands for the readings of these panes, and for any that its shares hold as well.
	Panes     []sketch.Pane // one for each of the keys
	Whole     sketch.Pane   // of all the readings, unless Strictest is NoBound
	Summaries []Summary     // one for each share, in a live frame
}

// A Kind is how much of its readings a part has kept.
type Kind uint8

const (
	Empty    Kind = iota // it has no readings
	Exact                // everything
	Compact              // the speeds, and enough of the rest to tell which of the listed queries each is in
	Sketched             // only panes

	kinds = 4
)

// A Summary is what the map shows of a share.
type Summary struct {
	Count  uint32
	Median reading.Speed
}

// Reduced reports whether there are queries that cannot use the part.
func (p *Part) Reduced() bool { return p.Kind == Compact || p.Kind == Sketched }

// Use reports whether a query can use the part, and returns the pane that the query must count besides the part's shares. That pane is
// empty unless the part is Sketched. needsAll says that the query counts all of the home's readings, and so need not be listed.
func (p *Part) Use(key uint64, epsilon float64, needsAll bool) (_ sketch.Pane, ok bool) {
	if needsAll {
		return p.Whole, p.Kind != Sketched || p.Strictest < NoBound && p.Whole.Within(epsilon)
	}
	i, listed := slices.BinarySearch(p.Keys, key)
	if !listed || p.Kind != Sketched {
		return sketch.Pane{}, listed || !p.Reduced()
	}
	return p.Panes[i], p.Panes[i].Within(epsilon)
}

// Size is about the memory that the part takes.
func (p *Part) Size() int {
	size := 8*len(p.Keys) + 16*len(p.Panes) + 8*len(p.Summaries) + p.Whole.Size()
	for _, pane := range p.Panes {
		size += pane.Size()
	}
	return size
}

// Summaries yields each share, with the summary of the readings that it stands for and does not hold, if there is one.
func (f *Frame) Summaries(yield func(*frame.Share, Summary) bool) {
	parts := f.Parts
	for i := range f.Shares {
		for len(parts) > 0 && parts[0].End <= i {
			parts = parts[1:]
		}
		var summary Summary
		if len(parts) > 0 && parts[0].Summaries != nil {
			summary = parts[0].Summaries[i-parts[0].First]
		}
		if !yield(&f.Shares[i], summary) {
			return
		}
	}
}

// flatten moves the frame's columns into one slice.
func (f *Frame) flatten() {
	f.Encoded = f.Encode()
	f.Frame = frame.Reopen(f.Encoded)
}
