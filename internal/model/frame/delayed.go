package frame

import (
	"errors"
	"slices"

	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/schedule"
)

// Late returns by how many seconds a reading of the frame's own second may be late, and still be saved by its group.
func (f *Frame) Late() reading.Second {
	if len(f.Later) == 0 {
		return 0
	}
	return slices.Max(f.Later)
}

// AllShares yields the shares of punctual readings, and then the shares of delayed readings.
func (f *Frame) AllShares(yield func(*Share) bool) {
	for _, shares := range [...][]Share{f.Shares, f.Delayed} {
		for i := range shares {
			if !yield(&shares[i]) {
				return
			}
		}
	}
}

func badAge(age uint16) bool { return age == 0 || reading.Second(age) > schedule.MaxDelay }

// An AgedShare says what was shed, in the frame's second, of the delayed readings that were Age seconds old. Its Share is a fraction, and
// not a frame's Share.
type AgedShare struct {
	Age     uint16
	Share   reading.Share // of all of the group's, as Observation.Shed
	Refused []Refusal     // further ones, in order of cell and class. Each has the ShedMark.

	Younger bool // it holds for each age from 1 through Age, and has no Refused
	Silent  bool // the frame's silent feeders may have had such readings; only with Younger
}

// RefusedIn returns the refusals of one cell.
func (a *AgedShare) RefusedIn(cell grid.Cell) []Refusal { return refusedIn(a.Refused, cell) }

// A list of AgedShares is encoded as the number of words that follow, and for each one two words, and then the rows of its refusals.
// The first word has its age, its share and its flags, and the second the number of its rows.
const agedShareSize = 4

const (
	youngerFlag = 1 << iota
	silentFlag
)

func (a *AgedShare) flags() (flags byte) {
	if a.Younger {
		flags |= youngerFlag
	}
	if a.Silent {
		flags |= silentFlag
	}
	return flags
}

func appendAgedShares(b []byte, list []AgedShare) []byte {
	start := len(b)
	b = le.AppendUint32(b, 0)
	for _, a := range list {
		b = le.AppendUint32(append(le.AppendUint16(b, a.Age), byte(a.Share), a.flags()), uint32(len(a.Refused)))
		for _, r := range a.Refused {
			b = r.appendRow(b)
		}
	}
	le.PutUint32(b[start:], uint32((len(b)-start)/agedShareSize-1))
	return b
}

// agedSharesSize returns the length of the encoding at the start of b, which may be longer than b.
func agedSharesSize(b []byte) int {
	if len(b) < agedShareSize {
		return agedShareSize
	}
	return agedShareSize * (1 + int(le.Uint32(b)))
}

func readAgedShares(b []byte) (list []AgedShare, _ error) {
	for len(b) > 0 {
		if len(b) < 2*agedShareSize || (len(b)-2*agedShareSize)/rowSize < int(le.Uint32(b[agedShareSize:])) {
			return nil, errTruncated
		}
		a := AgedShare{Age: le.Uint16(b), Share: reading.Share(b[2]), Younger: b[3]&youngerFlag != 0, Silent: b[3] == youngerFlag|silentFlag}
		if badAge(a.Age) || b[3] != a.flags() || a.Younger && le.Uint32(b[agedShareSize:]) > 0 {
			return nil, errors.New("frame has shed readings of an age out of range")
		}
		end := 2*agedShareSize + rowSize*int(le.Uint32(b[agedShareSize:]))
		refused, err := readRefusals(b[2*agedShareSize : end])
		if err != nil {
			return nil, err
		}
		a.Refused = refused
		list, b = append(list, a), b[end:]
	}
	return list, nil
}
