package epoch

import (
	"slices"

	"github.com/gridline/gridline/internal/model/reading"
)

// A close without live evidence asks the mergers how far they have seen the log go, but does not wait for ever, since a merger may be dead.
// Yet the disks may be old copies, and the absent merger the only node that knows. So the row remembers where the chosen log ended. A
// merger that has seen it go further says so whenever it returns, and the seconds that may lack readings are then masked.

// An Unproven is a log that a close has taken from disks alone.
type Unproven struct {
	_         struct{} `cbor:",toarray"`
	FirstTerm uint32   // of the members that were fenced
	Position  Position
	From      reading.Second // the first second that was not known to be sealed
	Disproved bool           // It was an old copy, and its seconds have been masked.
}

// Lacks reports whether p, a position that was durable, newly shows the log to be an old copy. A position from after a resumption shows
// nothing.
func (u Unproven) Lacks(p Position) bool {
	return !u.Disproved && p.Term/termSpan <= u.FirstTerm/termSpan && p.Compare(u.Position) > 0
}

// SharesMembers reports whether two stamps are of one epoch, with no resumption between them.
func (s Stamp) SharesMembers(t Stamp) bool {
	return s.Number == t.Number && s.Term/termSpan == t.Term/termSpan
}

// IsDisprovedBy reports whether a position that was durable shows that a close has lost entries, which the row does not say yet.
func (e *Epoch) IsDisprovedBy(p Position) bool {
	return slices.ContainsFunc(e.Unproven, func(u Unproven) bool { return u.Lacks(p) })
}

// Disprove marks the Unproven log that lacks p, and returns the seconds that may therefore lack saved readings. IsDisprovedBy(p) must hold.
// from is 0 if the epoch has no first second. now is the stations' time in Unix milliseconds.
func (e *Epoch) Disprove(p Position, now int64) (from, through reading.Second) {
	e.Unproven = slices.Clone(e.Unproven)
	u := &e.Unproven[slices.IndexFunc(e.Unproven, func(u Unproven) bool { return u.Lacks(p) })]
	u.Disproved = true
	if e.End != 0 { // The next epoch was opened by the copy's mark, up to a grace in the past.
		now = min(now, e.SealTime(e.End))
	}
	return u.From, max(e.End-1, reading.SecondOf(now+clockLeadMS))
}

// unproven describes a log that was chosen from disks alone.
func (e *Epoch) unproven(c *Copy) *Unproven {
	u := &Unproven{FirstTerm: e.FirstTerm(), Position: c.Position, From: c.First}
	for _, l := range c.Must {
		u.From = max(u.From, l.Second+1)
	}
	return u
}

// take adds the chosen log to the row's Unproven, if it is from disks alone. It is called when a close ends.
func (e *Epoch) take(c *Copy) {
	if c.Unproven != nil {
		e.Unproven = append(slices.Clip(e.Unproven), *c.Unproven)
	}
}
