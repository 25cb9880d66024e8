package epoch

import (
	"slices"

	"github.com/gridline/gridline/internal/model/reading"
)

// This file preserves evidence while a close waits. That may take days, and the disks of the members that have replied may be replaced
// meanwhile. So the row remembers how far each of their logs went, and all the epoch's stations keep a copy of the newest log. A later log
// has everything that was acknowledged from an earlier one, so it can stand for any disk whose log went no further.

// A Witness is what the row remembers of a member's Evidence, whose fields these are.
type Witness struct {
	Heard    bool     `cbor:",omitempty"` // The rest is zero without this.
	Position Position `cbor:",omitzero"`
	Framed   Link     `cbor:",omitzero"`
	Bridged  Link     `cbor:",omitzero"`
}

// A Holder names a log by its position, and by the seat whose station has it.
type Holder struct {
	Seat     int
	Position Position
}

// Preserve sets Witnesses and Newest of a fenced epoch whose close has to wait, and says whether the row changed.
func (e *Epoch) Preserve(replies []Reply) (changed bool) {
	all, witnesses := e.testimonies(replies), make([]Witness, len(e.Members))
	copy(witnesses, e.Witnesses)
	for seat, t := range all {
		if !t.counts() {
			continue
		}
		w := &witnesses[seat]
		w.Heard = true
		if t.Position.Compare(w.Position) > 0 {
			w.Position = t.Position
		}
		if at := t.Framed.Second; at > w.Framed.Second && e.holds(at) && at == e.within(at) {
			w.Framed = t.Framed
		}
		if at := t.Bridged.Second; at > w.Bridged.Second && e.holds(at) && at == e.within(at) {
			w.Bridged = t.Bridged
		}
	}
	var newest Holder
	for seat, t := range all {
		if t.log != nil && t.log.Position.Compare(newest.Position) > 0 {
			newest = Holder{seat, t.log.Position}
		}
	}
	if c := e.Copy; c != nil && newest != e.Newest && newest.Position.Compare(c.Position) > 0 {
		// The stations will give up the chosen log for this newer log, so their reports that they have the chosen log no longer count.
		again := *c
		again.Attempt++
		e.Copy = &again
	}
	changed = newest != e.Newest || !slices.Equal(witnesses, e.Witnesses)
	e.Witnesses, e.Newest = witnesses, newest
	return changed
}

// Disbelieve drops what the row remembers of a seat, and says whether that changed the row.
func (e *Epoch) Disbelieve(seat int) (changed bool) {
	changed = seat < len(e.Witnesses) && e.Witnesses[seat].Heard
	if changed {
		e.Witnesses = slices.Clone(e.Witnesses)
		e.Witnesses[seat] = Witness{}
	}
	return changed
}

// Waits reports whether the epoch is not closed, and what is left of it is being preserved.
func (e *Epoch) Waits() bool { return e.Witnesses != nil }

// Awaits reports whether the close waits, and a seat's station has yet to reply.
func (e *Epoch) Awaits(seat int) bool { return seat < len(e.Excused) && e.Excused[seat] == 0 }

// AtRest reports whether the epoch gets no more frames: for good, because it is closed, or until a node returns, because its close waits.
func (e *Epoch) AtRest() bool { return e.Closed || e.Waits() }

// Framed returns the newest link of which a witness had the frame. Beyond the record that is only one station's word, so a close need not
// agree with it.
func (e *Epoch) Framed() (newest Link) {
	for _, w := range e.Witnesses {
		if w.Framed.Second > newest.Second {
			newest = w.Framed
		}
	}
	return newest
}

// LastFramed returns the newest second that is recorded, or of which a witness had the frame.
func (e *Epoch) LastFramed() reading.Second { return max(e.Record.Second, e.Framed().Second) }

// mayChoose reports whether a close can take the log that a seat's station has. Normally the log must be evidence. While the close waits,
// it may also be a preserved copy, unless that is damaged and so has no position.
func (e *Epoch) mayChoose(t testimony) bool {
	return t.log != nil && (t.log == t.Evidence && t.counts() || e.Waits() && t.log.Position != Position{})
}

// recall amends the testimonies with the row's Witnesses. A seat that once gave evidence, and has lost its disk since, counts again as
// having replied from that disk, provided that some station still has a log that goes as far.
func (e *Epoch) recall(all []testimony) {
	for seat, w := range e.Witnesses {
		standsIn := func(t testimony) bool { return e.mayChoose(t) && t.log.Position.Compare(w.Position) >= 0 }
		t, hadLog := &all[seat], w.Position != Position{}
		if !w.Heard || t.counts() || hadLog && !slices.ContainsFunc(all, standsIn) {
			continue
		}
		t.Evidence, t.disk, t.replied = new(Evidence), true, true
		if !hadLog && !e.mayChoose(*t) {
			t.log = t.Evidence // Perhaps no member logged anything.
		}
	}
}
