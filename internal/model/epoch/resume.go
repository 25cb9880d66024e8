package epoch

import (
	"cmp"
	"math"
	"slices"

	"github.com/gridline/gridline/internal/model/reading"
)

// With a long first grace, a fenced epoch has many seconds for which readings are still to come. So its close seals only those that a pair
// may have sealed, and the epoch is then resumed: the two stations that have synced the chosen log form a new pair, and write
// its remaining seconds, as after a hand-over. No earlier pair can go on, and the chosen log has all that any has acknowledged.
// So this is a switch that the coordinators make, and epochs still share no second.

const (
	// termSpan is how many term numbers one set of members may use. Each resumption begins the next such span, so its terms exceed all earlier
	// ones.
	termSpan = 1 << 20
	// An epoch is resumed only if its grace is at least longGraceMS, and the grace of its last second has worthMS still to run. A shorter
	// grace would be over before the group could save again.
	longGraceMS, worthMS = 1500, 1000
	// MaxBehindMS is how far behind the clocks a pair is left to catch up with its seals.
	MaxBehindMS = 120_000
)

// A Resumption is the term with which a fenced epoch has gone on.
type Resumption struct {
	Term           uint32
	Writer, Backup int      // seats
	Position       Position // of the log that they have taken up
	Sealed         Link     // how far that was sealed as it stood
	Joined         []bool   // by seat: the member is not the process with which the epoch began
}

// FirstTerm is the term with which the epoch's present members began.
func (e *Epoch) FirstTerm() uint32 {
	if e.Resumed == nil {
		return 0
	}
	return e.Resumed.Term
}

// HasTerm reports whether a term can be one of the row's present members, or an earlier one.
func (e *Epoch) HasTerm(term uint32) bool { return term/termSpan <= e.FirstTerm()/termSpan }

// HasJoined reports whether a process is a member that has taken the place of an earlier one.
func (e *Epoch) HasJoined(p Process) bool {
	seat := slices.Index(e.Members, p)
	return seat >= 0 && e.Resumed != nil && e.Resumed.Joined[seat]
}

// HasRested reports whether the epoch is at rest, or has been resumed. Its frames up to there can then all be made.
func (e *Epoch) HasRested() bool { return e.AtRest() || e.Resumed != nil }

// Answers reports whether some evidence, which may be nil, replies to the row's present fence, and not to a fence from before a resumption.
func (e *Epoch) Answers(ev *Evidence) bool { return ev != nil && ev.FirstTerm == e.FirstTerm() }

// leaveOpen decides whether the close is to resume the epoch. If the log's later seconds are worth resuming, it sets c.Resumes, and has the
// copy end with the last second that may have been sealed. Otherwise it leaves c as it is.
func (e *Epoch) leaveOpen(c *Copy, log *Evidence, replies []Reply, now int64) {
	sealed, last := max(log.Unsealed, c.First)-1, c.Last
	for _, l := range c.Must {
		sealed = max(sealed, l.Second)
	}
	if log.End == 0 { // The seconds up to the next epoch can then be this one's too.
		last = max(last, e.End-1)
	}
	givenUp := func(r Reply) bool { return r.ID == e.ID && r.From.Run == 0 }
	isNew := func(r Reply) bool { return r.ID == e.ID && e.Answers(r.Evidence) && e.member(&r) < 0 }
	switch {
	case log.Unsealed == 0 || log.First == 0 || log.Mark != c.Last || sealed >= last || e.FirstTerm() > math.MaxUint32-2*termSpan:
	case e.GracesMS[0] < longGraceMS || e.SealTime(last) < now+worthMS || e.SealTime(sealed) < now-MaxBehindMS:
	case log.Mark > reading.SecondOf(now+clockLeadMS): // The clocks have gone back, and the next epoch is far off.
	case slices.ContainsFunc(replies, givenUp):
	case e.Resumed != nil && e.Resumed.Sealed.Second == sealed && !slices.ContainsFunc(replies, isNew): // These members have tried in vain.
	default:
		c.Last, c.Resumes, c.Mark, c.End = sealed, true, log.Mark, log.End
	}
}

// resume lifts the fence. The processes that have replied become the members, and the two holders of the chosen log become the new pair.
func (e *Epoch) resume(replies []Reply, holders [Copies]Process, sealed Link) {
	c, members := e.Copy, slices.Clone(e.Members)
	r := &Resumption{Term: e.FirstTerm() + termSpan, Position: c.Position, Sealed: sealed, Joined: make([]bool, len(members))}
	for _, reply := range replies {
		if seat := e.Seat(reply.From.Station); reply.ID == e.ID && seat >= 0 && reply.From.Run != 0 && e.Answers(reply.Evidence) {
			members[seat] = reply.From
		}
	}
	first, second := e.Seat(holders[0].Station), e.Seat(holders[1].Station)
	members[first], members[second] = holders[0], holders[1]
	r.Writer, r.Backup = min(first, second), max(first, second)
	for seat, p := range members {
		r.Joined[seat] = p != e.Members[seat] || e.HasJoined(p)
	}
	e.First = c.First
	if sealed.Second >= c.First {
		e.Record = sealed
	}
	e.Ending = c.End != 0
	if e.Ending {
		e.End = min(cmp.Or(e.End, c.End), c.End)
	}
	e.Members, e.Resumed, e.Frozen, e.Fenced, e.Lost = members, r, false, false, false
	e.LastUnused, e.Oldest, e.Abandoned = false, 0, nil
	e.Copy, e.Excused, e.Witnesses, e.Newest = nil, nil, nil, Holder{}
}
