package frame

import (
	"errors"
	"slices"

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

// AllShares yields the shares of punctual readings, and then those of delayed ones.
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

// An AgedShare is a fraction of the readings of the second that is so much older than the frame.
type AgedShare struct {
	_     struct{} `cbor:",toarray"`
	Age   uint16
	Share reading.Share
}

// A list of AgedShares is encoded as its length and then each one. All those take four bytes.
const agedShareSize = 4

func appendAgedShares(b []byte, list []AgedShare) []byte {
	b = le.AppendUint32(b, uint32(len(list)))
	for _, a := range list {
		b = le.AppendUint16(le.AppendUint16(b, a.Age), uint16(a.Share))
	}
	return b
}

// agedSharesSize returns the length of the encoding at the start of b, which may be longer than b.
func agedSharesSize(b []byte) int {
	if len(b) < agedShareSize {
		return agedShareSize
	}
	return agedShareSize * (1 + int(le.Uint32(b)))
}

func readAgedShares(rows []byte) (list []AgedShare, _ error) {
	for row := range slices.Chunk(rows, agedShareSize) {
		if badAge(le.Uint16(row)) || row[3] != 0 {
			return nil, errors.New("frame has shed readings of an age out of range")
		}
		list = append(list, AgedShare{Age: le.Uint16(row), Share: reading.Share(row[2])})
	}
	return list, nil
}
