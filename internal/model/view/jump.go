package view

import (
	"cmp"
	"slices"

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

// KeptJumps is how many of a group's newest jumps are kept however old they are, since history outlasts the retention.
// Its row keeps more while a witness is silent.
const KeptJumps = 32

// A LogJump is a jump of one of a group's logs.
type LogJump struct {
	_     struct{} `cbor:",toarray"`
	Epoch uint32
	Jump  Jump
}

// isSame leaves out the term's start, which a member that began with a snapshot knows less well.
func (j LogJump) isSame(other LogJump) bool {
	return j.Epoch == other.Epoch && j.Jump.Through == other.Jump.Through
}

// WithJumps returns the row's jumps and some more, oldest first.
func (g Group) WithJumps(more ...LogJump) []LogJump {
	jumps := slices.Clone(g.Jumps)
	for _, j := range more {
		if !slices.ContainsFunc(jumps, j.isSame) {
			jumps = append(jumps, j)
		}
	}
	slices.SortStableFunc(jumps, func(a, b LogJump) int { return cmp.Compare(a.Jump.Through, b.Jump.Through) })
	return jumps
}

// Keeps reports whether the row has a jump.
func (g Group) Keeps(j LogJump) bool { return slices.ContainsFunc(g.Jumps, j.isSame) }

// Lacks reports whether the row would keep a jump that it does not have.
func (g Group) Lacks(j LogJump) bool {
	return !g.Keeps(j) && (len(g.Jumps) < KeptJumps || j.Jump.Through > g.Jumps[0].Jump.Through)
}

// DroppedLoss is Contradicted for a log that has been dropped, and so has no members left to ask. It passes over jumps that are void.
func (g Group) DroppedLoss(epoch uint32, committed, term uint64, sealed reading.Second) (_ Jump, found bool) {
	for _, j := range g.Jumps {
		if j.Epoch == epoch && Contradicted([]Jump{j.Jump}, committed, term, sealed) >= 0 && g.HasDropped(epoch) && !g.HasVoided(j.Jump) {
			return j.Jump, true
		}
	}
	return Jump{}, false
}
