package packed

import (
	"cmp"
	"slices"

	"github.com/gridline/gridline/internal/model/frame"
)

// Witnesses is how many of its readings a ShedLot names.
const Witnesses = 4

// A ShedLot counts delayed readings of one second that were shed, and names a few of them.
//
// Shedding is also how a backlog is slowed down, and its sender then offers the same readings again, at any station. Answers should not
// call those readings lost. To name them all would cost nearly as much as to save them, so a lot is taken as saved once the readings that
// it names are.
type ShedLot struct {
	_        struct{} `cbor:",toarray"`
	Readings uint32
	Cells    []frame.Refusal    // where they lay, in order
	Least    [Witnesses]Witness // the readings with the least hashes, so that neither their order nor the sender chooses them
}

// A Witness is the identity of a reading within its second.
type Witness struct {
	_               struct{} `cbor:",toarray"`
	Block           Block
	Vehicle, Fields uint64 // as in a Record, without the speed
}

// Record returns a record that is the Same as the reading.
func (w Witness) Record() Record { return Record{Vehicle: w.Vehicle, Fields: w.Fields} }

func (w Witness) fingerprint() uint64 {
	const odd = 0x9e3779b97f4a7c15
	hash := w.Vehicle * odd
	hash = (hash ^ hash>>32 ^ w.Fields) * odd
	return (hash ^ hash>>29) * odd
}

// Named returns the readings that the lot names.
func (l *ShedLot) Named() []Witness { return l.Least[:min(l.Readings, Witnesses)] }

// Add counts one more reading.
func (l *ShedLot) Add(block Block, r Record) {
	w := Witness{Block: block, Vehicle: r.Vehicle, Fields: r.Fields &^ speedMask}
	if i, _ := slices.BinarySearchFunc(l.Named(), w.fingerprint(), func(w Witness, f uint64) int { return cmp.Compare(w.fingerprint(), f) }); i < Witnesses {
		copy(l.Least[i+1:], l.Least[i:])
		l.Least[i] = w
	}
	l.Readings++
}
