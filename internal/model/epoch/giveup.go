package epoch

import (
	"slices"

	"github.com/gridline/gridline/internal/model/reading"
)

// This file gives up an epoch whose disks are lost, so that senders can get their resent readings saved.
//
// A resend cannot be looked up in seconds whose logs are lost. If it is saved again, no answer may count both copies. Yet the lost pair may
// have delivered its frames, and may even be running. So an epoch is given up only if it ends with a second that no pair can have used
// (LastUnused). That second never gets a frame, and without a close it is never known to be empty. Each answer that has the new copy needs
// that second too, and so is incomplete, whatever view its merger has.

// MayNeedGivingUp reports whether an epoch that is about to get its End should have LastUnused: the city takes late readings, the evidence
// is not whole, and fewer than two members have given any.
func (e *Epoch) MayNeedGivingUp(replies []Reply) bool {
	all := e.testimonies(replies)
	return e.LateS > 0 && !whole(all) && len(slices.DeleteFunc(all, func(t testimony) bool { return !t.counts() })) < Copies
}

// Abandon takes an operator's word that the disk of a seat's member will not return, and says whether that changed the row.
func (e *Epoch) Abandon(seat int) (changed bool) {
	if e.Closed || e.isAbandoned(seat) {
		return false
	}
	abandoned := make([]bool, len(e.Members))
	copy(abandoned, e.Abandoned)
	abandoned[seat], e.Abandoned = true, abandoned
	return true
}

func (e *Epoch) isAbandoned(seat int) bool { return seat < len(e.Abandoned) && e.Abandoned[seat] }

// NeedsWordOn reports whether the epoch cannot be given up until a seat is abandoned.
func (e *Epoch) NeedsWordOn(seat int) bool {
	return !e.isAbandoned(seat) && (seat >= len(e.Witnesses) || !e.Witnesses[seat].Heard)
}

// GiveUp sets GivenUp on each of a group's epochs that allows it, and says whether a row changed. A disk that is found can
// settle any other epoch. So it spares one whose readings are all too late to be resent by now, and one whose last second holds up no
// reading.
func GiveUp(epochs []Epoch, now reading.Second, holdsUp func(last reading.Second) bool) (changed bool) {
	for i := range epochs {
		e := &epochs[i]
		last := e.End - 1
		mayUseLast := func(o Epoch) bool {
			switch {
			case o.First > last || o.End != 0 && o.End <= last || o.End != e.End && o.Number > e.Number:
				return false
			case !slices.Equal(o.Homes(), e.Homes()): // The second may have another home.
				return true
			case o.Closed:
				return o.Record.Second >= last
			}
			return !o.mayBeGivenUp()
		}
		if !e.GivenUp && e.mayBeGivenUp() && last+e.LateS > now && holdsUp(last) && !slices.ContainsFunc(epochs, mayUseLast) {
			for j := range epochs {
				if o := &epochs[j]; !o.Closed && o.End == e.End {
					o.GivenUp, o.Copy, changed = true, nil, true
				}
			}
		}
	}
	return changed
}

// mayBeGivenUp reports whether the epoch is Lost and has LastUnused, and each seat has either been heard or, as at least one has, been
// abandoned.
func (e *Epoch) mayBeGivenUp() bool {
	for seat := range e.Members {
		if e.NeedsWordOn(seat) {
			return false
		}
	}
	return e.Lost && e.Abandoned != nil && e.LastUnused
}

// A Doubt is what a group's rows say about a second of arrival that only fenced epochs may have.
type Doubt struct {
	Through reading.Second // The same holds for the later seconds up to this one.
	Oldest  reading.Second // They have no readings of any second before this one.
	GivenUp bool           // No answer that needs Through is ever complete, and no station had a frame of these seconds.
}

// DoubtAt returns the Doubt about a second that only fenced epochs, all with the same End, may have. It reports false for any other second.
// epochs are as for Locate.
func DoubtAt(epochs []Epoch, s reading.Second) (d Doubt, ok bool) {
	if _, coverage := Locate(epochs, s); coverage != Unsettled {
		return Doubt{}, false
	}
	for i := range epochs {
		switch e := &epochs[i]; {
		case e.Closed || s < FirstUnrecorded(epochs[:i+1]) || e.End != 0 && s >= e.End:
		case !e.Fenced || e.End == 0 || ok && d.Through != e.End-1:
			return Doubt{}, false
		case ok:
			d.Oldest, d.GivenUp = min(d.Oldest, e.Oldest), d.GivenUp && e.GivenUp && s > e.LastFramed()
		default:
			d, ok = Doubt{e.End - 1, e.Oldest, e.GivenUp && s > e.LastFramed()}, true
		}
	}
	return d, ok
}

// FirstUnrecorded returns the first second that the last of a group's epochs may have beyond its record. A pending epoch follows the earlier ones.
func FirstUnrecorded(epochs []Epoch) (first reading.Second) {
	for i := range epochs {
		first = max(first, epochs[i].First, epochs[i].Record.Second+1)
	}
	return first
}
