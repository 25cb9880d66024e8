package epoch

import (
	"cmp"
	"math"
	"slices"

	"github.com/gridline/gridline/internal/model/machine"
	"github.com/gridline/gridline/internal/model/reading"
)

// A Role is what a process does in an epoch.
type Role uint8

const (
	// Waiting means that the epoch has not begun here.
	Waiting Role = iota
	Writer
	Backup
	Spare
	// Proposer is a writer or backup that has left its term for good, and has asked the spare to form the next term with it.
	Proposer
	// Stopped is a process that has been fenced, or is not the process that the row names.
	Stopped
)

func (r Role) String() string {
	return [...]string{"waiting", "writer", "backup", "spare", "proposer", "stopped"}[min(r, Stopped)]
}

// A Position names the contents of a log: two logs of an epoch with the same position lead to the same frames.
type Position struct {
	Term  uint32
	Index uint64
}

// Compare orders positions. A later log has everything that was acknowledged from an earlier one.
func (p Position) Compare(q Position) int {
	return cmp.Or(cmp.Compare(p.Term, q.Term), cmp.Compare(p.Index, q.Index))
}

// A Status is a station's part of a heartbeat. It has a report for each epoch that names the station and is not closed.
type Status struct {
	Process Process
	Reports []Report       `cbor:",omitempty"`
	SyncMS  int64          `cbor:",omitempty"` // how long its syncs have lately taken. A spare makes none, so this may be old.
	Note    reading.Second `cbor:",omitempty"` // the newest in any of its logs, which shows how far the clocks have been
}

// A Report is what one process knows of one epoch.
type Report struct {
	ID
	Role   Role
	Term   uint32         `cbor:",omitempty"`
	First  reading.Second `cbor:",omitempty"`
	End    reading.Second `cbor:",omitempty"` // once a pair has synced it
	Sealed reading.Second `cbor:",omitempty"` // a spare's does not rise
	Mark   reading.Second `cbor:",omitempty"` // of a writer, as far as its pair has synced it
	Links  []Link         `cbor:",omitempty"` // at the last two multiples of RecordPeriod, and at the epoch's last second
	Reach  reading.Second `cbor:",omitempty"` // of a writer: the greatest age that it has lately wanted to log, if that is over FreeAge
	// HeldUp is, for a writer, the last of some seconds in doubt for lack of which it has lately left a delayed reading unknown.
	HeldUp reading.Second `cbor:",omitempty"`

	Evidence *Evidence `cbor:",omitempty"` // once the process has seen that the epoch is fenced
}

// Evidence is a process's reply to a fence. It describes the epoch's log: from memory if the process is the member, and otherwise from its
// disk.
type Evidence struct {
	Position   Position
	First, End reading.Second `cbor:",omitempty"`
	Mark, Note reading.Second `cbor:",omitempty"`
	Seen       Link           `cbor:",omitzero"` // the newest seal that it knows to be final
	Framed     Link           `cbor:",omitzero"` // the newest seal whose frame its station has made or been sent
	Bridged    Link           `cbor:",omitzero"` // if its station has missed some digests, the end of a chain that has zeros in their place

	Unsealed  reading.Second `cbor:",omitempty"` // no second from here on was sealed on this log, if it is not 0
	FirstTerm uint32         `cbor:",omitempty"` // the FirstTerm of the row that it answers

	Fate machine.Fate `cbor:",omitempty"` // of the member, if this is a later process

	Attempt uint32 `cbor:",omitempty"` // of the Copy whose log this station has synced
	Final   Link   `cbor:",omitzero"`  // the chain's head at that copy's last second, or zero if the log does not fit
}

// A Copy asks the stations of a fenced epoch to sync one log, and to report the head of its chain at the second Last. Attempt rises with
// each new request, so that a reply to an earlier one is not counted.
type Copy struct {
	Attempt  uint32
	From     int // the seat that has the log
	Position Position
	First    reading.Second
	Last     reading.Second
	Must     []Link `cbor:",omitempty"` // seals that the log has to lead to.

	Resumes bool           `cbor:",omitempty"` // the log's seconds after Last stay open
	Mark    reading.Second `cbor:",omitempty"` // the log's mark, if it resumes
	End     reading.Second `cbor:",omitempty"` // the log's End, if it resumes

	Unproven *Unproven `cbor:",omitempty"` // set if some pair has given no live evidence (unproven.go)
}

// A Reply is the latest report on an epoch from a station that is still heard.
type Reply struct {
	From Process
	Report
	KnownForMS int64 // for how long the coordinator has had evidence from this process, at least
}

// member returns the seat of the reply's process, or -1 if that is not a member.
func (e *Epoch) member(r *Reply) int {
	if seat := e.Seat(r.From.Station); r.ID == e.ID && seat >= 0 && e.Members[seat].Run == r.From.Run {
		return seat
	}
	return -1
}

// Advance updates the row from the reports of running members, and says whether that changed it. It sets First and End of a hand-over,
// raises the record to a link that two members report alike, and closes an epoch whose record has reached its end. The replies may be about
// any epochs. No second after long, the cluster's newest long ceiling, is believed.
func (e *Epoch) Advance(replies []Reply, long reading.Second) (changed bool) {
	if e.Closed {
		return false
	}
	first, end, record := e.First, e.End, e.Record
	seats := map[Link]uint{}
	for i := range replies {
		r := &replies[i]
		seat := e.member(r)
		if seat < 0 {
			continue
		}
		if e.First == 0 && r.First <= long+1 {
			e.First = r.First
		}
		if e.Ending && e.End == 0 && e.First != 0 && r.End >= max(e.First, record.Second+1) && r.End <= long+1 {
			e.End = r.End
		}
		for _, l := range r.Links {
			alike := seats[l]&^(1<<seat) != 0
			seats[l] |= 1 << seat
			if alike && l.Second > e.Record.Second && e.holds(l.Second) && l.Second <= long {
				e.Record = l
			}
		}
	}
	if e.End != 0 && e.First != 0 && max(e.Record.Second+1, e.First) == e.End {
		e.setClosed()
	}
	return e.First != first || e.End != end || e.Record != record || e.Closed
}

// holds reports whether the epoch is known to have begun, and a second lies between its First and its End.
func (e *Epoch) holds(s reading.Second) bool {
	return e.First != 0 && e.First <= s && (e.End == 0 || s < e.End)
}

// A testimony is what one seat's station has said to a fence.
type testimony struct {
	*Evidence       // nil unless the member has provably stopped
	live, disk bool // the evidence is the member's memory; or its disk, which may be old. With neither, it counts for nothing.
	replied    bool // some process has replied, if only on another machine
	knownForMS int64
	log        *Evidence // what that process has, even if it is no evidence
	besideNext bool      // it may not pair with the next seat
}

func (t testimony) counts() bool { return t.live || t.disk }

// testimonies returns, by seat, what the replies to the fence prove. A process that has seen the row and is not the member must have
// started after the member. Its reply is evidence only if it also shows that the member has ended, which could otherwise still be writing.
func (e *Epoch) testimonies(replies []Reply) []testimony {
	all := make([]testimony, len(e.Members))
	for _, r := range replies {
		seat := e.Seat(r.From.Station)
		if !e.Fenced || r.ID != e.ID || seat < 0 || !e.Answers(r.Evidence) {
			continue
		}
		if member := e.Members[seat]; r.From.Run == member.Run {
			all[seat] = testimony{Evidence: r.Evidence, live: true}
		} else if ended, disk := r.From.Succeeds(member, r.Evidence.Fate); ended && !all[seat].live {
			all[seat] = testimony{Evidence: r.Evidence, disk: disk}
		}
		if all[seat].Evidence == nil || all[seat].Evidence == r.Evidence {
			all[seat].log = r.Evidence
		}
		all[seat].replied = true
		if all[seat].Evidence == r.Evidence {
			all[seat].knownForMS = r.KnownForMS
		}
	}
	for seat := range all {
		all[seat].besideNext = !e.MayPair(seat, (seat+1)%len(all))
	}
	return all
}

// everyPair reports whether something holds for each pair that could have formed a term.
func everyPair(all []testimony, holds func(a, b testimony) bool) bool {
	for i, a := range all {
		if !a.besideNext && !holds(a, all[(i+1)%len(all)]) {
			return false
		}
	}
	return true
}

// stopped reports whether no term can go on, because each possible pair has a member that has provably stopped.
func stopped(all []testimony) bool {
	return everyPair(all, func(a, b testimony) bool { return a.Evidence != nil || b.Evidence != nil })
}

// whole reports whether the evidence has everything that any pair made durable, even if one disk is an old copy. For each pair, one
// member's memory is enough. Otherwise both stations must have replied, and at least one from the member's disk. That disk is believed even
// if the other station has lost its own or has moved to another machine, since the fault model allows only one bad disk.
func whole(all []testimony) bool {
	return everyPair(all, func(a, b testimony) bool {
		return a.live || b.live || a.replied && b.replied && (a.disk || b.disk)
	})
}

func anyStopped(all []testimony) bool {
	return slices.ContainsFunc(all, func(t testimony) bool { return t.Evidence != nil })
}

// stoppedForMS returns the least time for which any stopped member is known to have been stopped.
func stoppedForMS(all []testimony) int64 {
	least := int64(math.MaxInt32)
	for _, t := range all {
		if t.Evidence != nil {
			least = min(least, t.knownForMS)
		}
	}
	return least
}
