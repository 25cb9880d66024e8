package epoch

import (
	"slices"

	"github.com/gridline/gridline/internal/model/reading"
)

// A Stamp goes with each frame that a writer delivers. It says how far the log was on both disks by then.
type Stamp struct {
	_      struct{} `cbor:",toarray"`
	Number uint32   // of the epoch; 0 in a stamp that says nothing
	Term   uint32
	Index  uint64
}

// A Wait says why an epoch is still in doubt. It is empty once the epoch is closed.
type Wait string

const (
	ForFence    Wait = "too few members have stopped"
	ForEvidence Wait = "a member that may have saved more has not replied with its log"
	ForMergers  Wait = "a merger has not said what it has seen"
	ForCopy     Wait = "the last entries are being copied to a second disk"
	ForNewerLog Wait = "the members' logs lack seconds that were sealed"
	ForNothing  Wait = "an operator has given it up"
)

// Close takes the next step in closing a fenced epoch. It returns whether the row changed, and what the close waits for, if anything.
//
// Once the evidence is whole, Close chooses the newest log and names it in Copy. Once two stations have synced that log and agree on its
// frames, a later call either closes the epoch, by setting First, Record and Closed, or resumes it (resume.go).
//
// now is the stations' time in Unix milliseconds, and decides only between closing and resuming. mergersHeard says that each merger of the
// group is forgotten or has replied since the fence, and that Durable includes the replies. That matters only if some pair has no live
// evidence: a merger may then be the only node that can show the disks to be old copies.
func (e *Epoch) Close(replies []Reply, mergersHeard bool, now int64) (changed bool, wait Wait) {
	if e.Closed {
		return false, ""
	} else if e.GivenUp {
		return false, ForNothing
	}
	all := e.testimonies(replies)
	e.recall(all)
	// A log that was chosen on whole evidence stays the right choice, whatever is heard later. But if its last marks were not durable, the
	// next epoch may since have been opened at those seconds. The log is then chosen again, with a lower last second.
	if c := e.Copy; c != nil && c.Last == e.within(c.Last) && c.Mark == e.within(c.Mark) && !(c.Resumes && e.HasOneMachineLeft(replies)) {
		switch final, holders, ok := e.copied(replies); {
		case ok && c.Resumes && e.End == 0 && c.End == 0: // The next epoch is about to open.
			return false, ForCopy
		case ok && c.Resumes && c.Last >= c.First && now < e.SealTime(c.Last): // Its writer would call readings late too soon.
			return false, ForCopy
		case ok && c.Resumes:
			e.take(c)
			e.resume(replies, holders, final)
			return true, ""
		case ok:
			e.take(c)
			e.First, e.Record = c.First, final
			e.setClosed()
			return true, ""
		}
		if t := all[c.From]; e.mayChoose(t) && t.log.Position == c.Position && (t.log.Attempt != c.Attempt || t.log.Final != Link{}) {
			return false, ForCopy
		}
	}
	certain := everyPair(all, func(a, b testimony) bool { return a.live || b.live })
	switch {
	case !stopped(all):
		return false, ForFence
	case !whole(all):
		return false, ForEvidence
	case !certain && !mergersHeard:
		return false, ForMergers
	}
	c := e.choose(all)
	if slices.ContainsFunc(c.Must, func(l Link) bool { return l.Second > c.Last }) || !certain && c.Position.Compare(e.Durable) < 0 {
		return false, ForNewerLog
	}
	if !certain {
		c.Unproven = e.unproven(c)
	}
	if c.First == 0 || c.Last < c.First {
		e.take(c)
		e.setClosed()
		return true, ""
	}
	e.leaveOpen(c, all[c.From].log, replies, now)
	if old := e.Copy; old != nil {
		if old.From == c.From && old.Position == c.Position && old.Last == c.Last && old.Mark == c.Mark && slices.Equal(old.Must, c.Must) {
			return false, ForNewerLog
		}
		c.Attempt = old.Attempt
	}
	c.Attempt++
	e.Copy = c
	return true, ForCopy
}

func (e *Epoch) setClosed() {
	e.Closed, e.Copy, e.Excused, e.Witnesses, e.Newest = true, nil, nil, nil, Holder{}
}

// within caps a log's mark at the last second that the epoch can have used, going by its End and its long ceiling.
func (e *Epoch) within(mark reading.Second) reading.Second {
	if e.End != 0 {
		mark = min(mark, e.End-1)
	}
	return min(mark, e.Ceilings.Long)
}

// choose returns a Copy of the newest log that the stations have, as that log stands. Must gets the seals that the record and the members
// know to be final. They are a second line of defence: the newest log can lack one only if several disks are old copies.
func (e *Epoch) choose(all []testimony) *Copy {
	from := -1
	for seat, t := range all {
		if e.mayChoose(t) && (from < 0 || t.log.Position.Compare(all[from].log.Position) > 0) {
			from = seat
		}
	}
	best := all[from].log
	c := &Copy{From: from, Position: best.Position, First: max(best.First, e.First), Last: e.within(best.Mark)}
	must := []Link{e.Record}
	for _, t := range all {
		if t.counts() {
			must = append(must, t.Seen)
		}
	}
	for _, l := range must {
		ended := best.End != 0 && l.Second >= best.End || e.End != 0 && l.Second >= e.End
		if c.First != 0 && l.Second >= c.First && !ended && !slices.Contains(c.Must, l) {
			c.Must = append(c.Must, l)
		}
	}
	return c
}

// copied reports whether two processes have synced the chosen log and agree on its last link, and returns that link and the processes. Any
// disk will do as the second, even one that is no evidence. The two must be able to form a pair, unless an operator has given up so many
// stations that there will be no such two. If only one station is left, it is returned twice.
func (e *Epoch) copied(replies []Reply) (Link, [Copies]Process, bool) {
	holders, anyTwo := map[Link][]Process{}, e.HasOneMachineLeft(replies)
	for _, r := range replies {
		seat, ev := e.Seat(r.From.Station), r.Evidence
		if r.ID != e.ID || seat < 0 || !e.Answers(ev) || ev.Attempt != e.Copy.Attempt || ev.Final.Second != e.Copy.Last {
			continue
		}
		if e.isLastLeft(seat, replies) {
			return ev.Final, [...]Process{r.From, r.From}, true
		}
		for _, other := range slices.Backward(holders[ev.Final]) {
			if at := e.Seat(other.Station); e.MayPair(at, seat) || anyTwo && at != seat {
				return ev.Final, [...]Process{other, r.From}, true
			}
		}
		holders[ev.Final] = append(holders[ev.Final], r.From)
	}
	return Link{}, [Copies]Process{}, false
}

// HasOneMachineLeft reports whether an operator has given up so many of the epoch's stations that no two of the rest may form a pair.
func (e *Epoch) HasOneMachineLeft(replies []Reply) bool {
	return !e.HasPair(func(seat int) bool { return !e.isGivenUp(seat, replies) })
}

// isLastLeft reports whether an operator has given up the stations of all other seats.
func (e *Epoch) isLastLeft(seat int, replies []Reply) bool {
	for other := range e.Members {
		if e.isGivenUp(other, replies) == (other == seat) {
			return false
		}
	}
	return true
}

// isGivenUp reports whether an operator has given up a seat's station, by forgetting or banning it. The coordinator says so with a reply in
// that station's name, whose Run is 0.
func (e *Epoch) isGivenUp(seat int, replies []Reply) bool {
	return slices.ContainsFunc(replies, func(r Reply) bool { return r.ID == e.ID && r.From.Run == 0 && e.Seat(r.From.Station) == seat })
}

// Position returns the position that a stamp gives.
func (s Stamp) Position() Position { return Position{s.Term, s.Index} }

// Excuses reports whether a process need not wait for the epoch's close.
func (e *Epoch) Excuses(p Process) bool {
	seat := e.Seat(p.Station)
	return 0 <= seat && seat < len(e.Excused) && e.Excused[seat] == p.Run
}
