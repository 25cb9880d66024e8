package view

import (
	"github.com/fxamacker/cbor/v2"

	"github.com/gridline/gridline/internal/model/reading"
)

// A Jump is the seconds that a log sealed at once, as it does after an outage, or with a new leader's first seal.
// If its members started from old copies, one of its jumps passes over all that they had lost.
type Jump struct {
	_             struct{} `cbor:",toarray"`
	From, Through reading.Second
	// Term is that of the seal. No entry of an earlier term is at index TermStart or after it.
	Term, TermStart uint64
	// Lost says that the log is known to have lost entries before the jump.
	Lost bool
}

// plainJump is a Jump without its methods.
type plainJump Jump

// MarshalCBOR writes a jump that is only its seconds as a Span, which is all that older snapshots have.
func (j Jump) MarshalCBOR() ([]byte, error) {
	if j == (Jump{From: j.From, Through: j.Through}) {
		return cbor.Marshal(Span{From: j.From, Through: j.Through})
	}
	return cbor.Marshal(plainJump(j))
}

// UnmarshalCBOR reads either form.
func (j *Jump) UnmarshalCBOR(b []byte) error {
	var span Span
	if cbor.Unmarshal(b, &span) == nil {
		*j = Jump{From: span.From, Through: span.Through}
		return nil
	}
	return cbor.Unmarshal(b, (*plainJump)(j))
}

// Has reports whether a second is in the jump.
func (j Jump) Has(s reading.Second) bool { return j.From <= s && s <= j.Through }

// Contradicted returns the place of the jump which shows that a log has lost a state that it once had, or -1.
// In that state it had committed an index with an entry of some term, which is 0 if unknown, and a second was its newest sealed.
func Contradicted(jumps []Jump, committed, term uint64, sealed reading.Second) int {
	for i, j := range jumps {
		passedOver := j.From <= sealed && sealed < j.Through
		// A copy may be so recent that it lacks no seal, but only entries.
		overwritten := j.From-1 <= sealed && sealed <= j.Through && term != 0 && term < j.Term && committed >= j.TermStart
		if passedOver || overwritten {
			return i
		}
	}
	return -1
}

// HasVoided reports whether a jump's seconds are void.
func (g Group) HasVoided(j Jump) bool { return g.IsVoid(j.From) && g.IsVoid(j.Through) }
