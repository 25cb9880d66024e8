package epochs

import (
	"slices"
	"time"

	"github.com/gridline/gridline/internal/coordinator/plan"
	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/model/reading"
)

// This file ends the epochs in which no pair can go on. Fencing a healthy one loses nothing, but stops its group for some seconds.

const (
	// An epoch is fenced when it has made no progress for stalledAfter, while one of its stations
	// was heard. That is long enough for the other stations to find a new leader.
	stalledAfter = limits.CoordinatorTimeout + 300*time.Millisecond
	// lastPairAfter applies instead if one member's process has been replaced, and just one member is heard. The heard member is
	// in any pair that is left, so it would report progress.
	lastPairAfter = stalledAfter / 2
	// slowAfter applies instead while two members are heard, since they may only be slow.
	slowAfter = 8 * time.Second
	// A writer that has not ended its epoch this long after it was asked to does not hear the coordinators, or does not obey them.
	endingWithin = 30 * time.Second
	// An epoch whose seals are this far behind the clocks, as after a leap, is fenced. It would otherwise make a frame of each
	// second that it has missed.
	maxBehind = epoch.MaxBehindMS * time.Millisecond
	// An epoch is opened noticeMS before it starts, which lets its members hear of it, and no
	// sooner: until then, a member that returns can bring the start nearer.
	noticeMS = 2000
	// Once the mergers have vouched for the members' disks, the next epoch starts sooner. So the leader waits mergersWait for the mergers.
	mergersWait = 2 * time.Second
)

// A watch is what the leader has seen in this term of an epoch that is not closed.
type watch struct {
	since time.Duration // when this leader first looked for the members' reports

	sealed, mark reading.Second // the highest that members have reported
	term         uint32         // the newest term whose writer and backup are both known
	stalledFor   time.Duration
	endingFor    time.Duration
	evidenceAt   time.Duration // when the first evidence came, or 0
	wait         epoch.Wait    // why it is not closed, once it is fenced

	mergersDue bool // a merger may be about to report what it has seen
	recorded   bool // its record has risen, so the leader's monotonic clock bounds its time
	// clocksReached is a time that the clocks have shown, by mergers' seals or by the ceilings, and that was ahead of the
	// stations' time. It is 0 unless the clocks have been set back.
	clocksReached int64
	notesAhead    bool // the stations' notes have also shown a time that is ahead of the stations' time
}

func (m *Manager) watch(id epoch.ID) *watch {
	if m.watches[id] == nil {
		m.watches[id] = &watch{}
	}
	return m.watches[id]
}

// A census counts an epoch's seats by what is known of them.
type census struct {
	heard    int // seats whose stations are heard, with any process
	fresh    int // heard seats that have missed no heartbeat
	running  int // seats whose member process is heard
	possible int // seats whose member process is not known to have been replaced
	banned   int

	pairRuns, pairPossible bool // two of the running members may form a pair; two of the possible members may
}

func (g *group) census(e *epoch.Epoch) (c census) {
	var runs, possible [city.GroupSize]bool
	for seat, p := range e.Members {
		member := g.Registry.ByID[p.Station]
		heard, listed := g.heard(g.now, p.Station) != nil, member != nil && member.Run == p.Run
		runs[seat], possible[seat] = heard && listed, listed
		c.heard += count(heard)
		c.fresh += count(g.isFresh(p.Station))
		c.running += count(heard && listed)
		c.possible += count(listed)
		c.banned += count(member != nil && member.Banned)
	}
	c.pairRuns, c.pairPossible = e.HasPair(func(seat int) bool { return runs[seat] }), e.HasPair(func(seat int) bool { return possible[seat] })
	return c
}

func count(is bool) int {
	if is {
		return 1
	}
	return 0
}

// stopStalled freezes the epochs whose stations are all silent, so that their ceilings run out, and fences those that have stalled.
func (g *group) stopStalled(elapsed time.Duration) {
	var previous *epoch.Epoch
	for e := range g.unclosed {
		if !e.Fenced {
			g.judge(e, previous, elapsed)
		}
		previous = e
	}
}

// judge decides whether an epoch that is not fenced should be fenced, frozen, or thawed again. previous is the unclosed epoch
// before it, or nil.
func (g *group) judge(e, previous *epoch.Epoch, elapsed time.Duration) {
	c, w := g.census(e), g.watch(e.ID)
	progressed := g.noteProgress(e, w)
	due := e.First.Millis()
	if e.End != 0 { // Its mark has stopped, and its seals may not have begun.
		due = e.SealTime(e.First)
	}
	waitsItsTurn := e.First == 0 && previous != nil && previous.End == 0 || g.millis(g.now) < due
	if c.fresh == 0 { // Silence is no sign of a stall. It may be the leader that is cut off.
		elapsed = 0
	}
	w.stalledFor += elapsed
	if progressed || waitsItsTurn || c.heard == 0 {
		w.stalledFor = 0
	}
	w.endingFor += elapsed
	if !e.Ending || e.End != 0 || !c.pairRuns {
		w.endingFor = 0
	}
	switch {
	case c.banned > 0:
		g.fence(e, "a member is banned")
	case e.First == 0 && previous != nil && previous.Fenced:
		g.fence(e, "the epoch that was to hand over to it is fenced")
	case !c.pairPossible && c.heard > 0:
		g.fence(e, "too few of its processes are left")
	case w.stalledFor >= slowAfter || w.stalledFor >= stalledAfter && !c.pairRuns:
		g.fence(e, "it has stalled")
	case w.stalledFor >= lastPairAfter && c.running == 1 && c.possible < len(e.Members):
		g.fence(e, "its last possible pair has stalled")
	case g.isFarBehind(e):
		g.fence(e, "it is far behind the clocks")
	case w.endingFor >= endingWithin:
		g.fence(e, "its writer does not hand it over")
	case e.End != 0 && c.heard == 0 && g.isLeftBehind(e):
		g.fence(e, "its members were lost before it was closed")
	case e.End != 0:
	case e.First == 0 && previous != nil && previous.Frozen && previous.End == 0: // A pending epoch is frozen with the one before, or its rising ceiling would keep the group from ever going on.
		g.freeze(e)
	case !e.Frozen && c.heard == 0 && g.now.Mono-g.Registry.Started > stalledAfter:
		g.freeze(e)
	case e.Frozen && c.pairRuns:
		e.Frozen, g.changed = false, true
	}
}

// isLeftBehind reports whether a later epoch has begun, and all members of this one are dead. Unfenced, it would count as running for ever.
func (g *group) isLeftBehind(e *epoch.Epoch) bool {
	return g.newest() != e && g.newest().First != 0 && !slices.ContainsFunc(e.Members, func(p epoch.Process) bool { return g.health(p.Station) != plan.Dead })
}

// isFarBehind reports whether an epoch's seals are more than maxBehind overdue. It goes by a writer and its backup alone, since
// what any other member has sealed may be from long ago.
func (g *group) isFarBehind(e *epoch.Epoch) bool {
	_, pair := g.pairOf(e)
	return len(pair) == epoch.Copies && g.surelyMillis(g.now)-e.SealTime(max(pair[0].Sealed, pair[1].Sealed, e.First)) > maxBehind.Milliseconds()
}

// pairOf returns the newest term that a member has reported, and the replies of its writer and backup, as far as they are heard.
func (g *group) pairOf(e *epoch.Epoch) (term uint32, pair []*epoch.Reply) {
	for r := range g.fromMembers(e) {
		if r.Term > term {
			term, pair = r.Term, nil
		}
		if r.Term == term && (r.Role == epoch.Writer || r.Role == epoch.Backup) {
			pair = append(pair, r)
		}
	}
	return term, pair
}

// noteProgress reports whether a member has got further than any had before.
func (g *group) noteProgress(e *epoch.Epoch, w *watch) (progressed bool) {
	g.noteSwitches(e, w)
	limit := reading.SecondOf(g.millis(g.now) + limits.MaxReadingAheadMS + epoch.MaxLeadMS) // Reports are capped, or one false report would hide all later progress.
	for r := range g.fromMembers(e) {
		if sealed, mark := min(r.Sealed, limit), min(r.Mark, limit); sealed > w.sealed || mark > w.mark {
			w.sealed, w.mark, progressed = max(w.sealed, sealed), max(w.mark, mark), true
		}
	}
	return progressed
}

// fromMembers yields the replies of an epoch's own processes.
func (g *group) fromMembers(e *epoch.Epoch) func(func(*epoch.Reply) bool) {
	return func(yield func(*epoch.Reply) bool) {
		for i := range g.replies {
			if r := &g.replies[i]; r.ID == e.ID && slices.Contains(e.Members, r.From) && !yield(r) {
				return
			}
		}
	}
}

// freeze stops an epoch's grants. The row gets the cluster's newest ceilings, which are at least as high as any that the epoch
// was granted.
func (g *group) freeze(e *epoch.Epoch) {
	if !e.Frozen {
		e.Frozen, e.Ceilings, g.changed = true, higher(e.Ceilings, g.ceilings(g.b)), true
	}
}

func (g *group) fence(e *epoch.Epoch, reason string) {
	g.Log.Warn("fencing an epoch", "group", g.id, "epoch", e.Number, "reason", reason)
	g.freeze(e)
	e.Fenced, g.changed = true, true
	if w := g.watch(e.ID); w.sealed < e.First && w.stalledFor >= slowAfter {
		// The members run, yet the epoch never began: they cannot reach each other, or their clocks or disks are bad. So other stations get the next epoch.
		for _, p := range e.Members[1:] {
			g.strike(g.now, p.Station)
		}
	}
}

// closeFenced takes the next step in closing each fenced epoch.
func (g *group) closeFenced() {
	for e := range g.row.Closing {
		w := g.watch(e.ID)
		if w.evidenceAt == 0 && g.testified(e) > 0 {
			w.evidenceAt = g.now.Mono
		}
		awaited := g.hearMergers(e)
		w.mergersDue = len(awaited) > 0 && g.now.Mono-w.evidenceAt < mergersWait
		g.disbelieveBanned(e)
		changed, wait := e.Close(append(g.givenUp(e), g.replies...), len(awaited) == 0, g.millis(g.now))
		g.maskIfDisproved(e, e.Durable) // A merger may have spoken while the log was being copied.
		g.changed, w.wait = g.changed || changed, wait
		if !e.Fenced {
			g.noteResumed(e)
			continue
		}
		g.excuse(e, wait, awaited)
		g.noteRecord(e)
		if e.Closed {
			g.Log.Info("closed an epoch", "group", g.id, "epoch", e.Number, "last", e.Record.Second)
		}
		g.noteLost(e, wait)
	}
	g.narrowDoubt()
}

// noteResumed is called when a close has resumed an epoch. It forgets all that was reported about the fence, which must not count
// if the epoch is fenced again.
func (g *group) noteResumed(e *epoch.Epoch) {
	g.Log.Info("resumed an epoch", "group", g.id, "epoch", e.Number, "sealed", e.Resumed.Sealed.Second, "end", e.End)
	delete(g.watches, e.ID)
	for _, seen := range g.seen {
		delete(seen, e.ID)
	}
	g.noteRecord(e)
}

// givenUp makes up a reply for each of an epoch's stations that an operator has forgotten or banned. The reply says that the
// station's disk is lost, and no more: it is what an empty station on another machine would say. It does not show that the member
// has stopped.
func (g *group) givenUp(e *epoch.Epoch) (replies []epoch.Reply) {
	for _, p := range e.Members {
		if member := g.Registry.ByID[p.Station]; member == nil || member.Banned {
			replies = append(replies, epoch.Reply{From: epoch.Process{Station: p.Station}, Report: epoch.Report{ID: e.ID, Evidence: &epoch.Evidence{FirstTerm: e.FirstTerm()}}})
		}
	}
	return replies
}

// excuse is for a close that is not about to end, as when it waits for a station that is away. It notes in the row that the
// stations which have testified need not wait for the close to be healthy, and asks them to copy the newest log that is left. It
// takes that back once the close can go on.
func (g *group) excuse(e *epoch.Epoch, wait epoch.Wait, mergers []string) {
	isAway := func(name string) bool { return !g.Registry.ByName[name].Alive(g.now) }
	var excused []uint64
	switch {
	case e.Closed || wait == epoch.ForCopy && g.canCopy(e):
		e.Newest = epoch.Holder{} // Newest is set only while some station is excused.
	case wait == epoch.ForMergers && !slices.ContainsFunc(mergers, isAway), g.testified(e) == 0, g.now.Mono-g.watch(e.ID).evidenceAt < mergersWait:
		return
	default:
		g.changed = e.Preserve(g.replies) || g.changed
		excused = make([]uint64, len(e.Members))
		copy(excused, e.Excused)
		for _, r := range g.replies {
			if seat := e.Seat(r.From.Station); r.ID == e.ID && seat >= 0 && e.Answers(r.Evidence) {
				excused[seat] = r.From.Run
			}
		}
	}
	if !slices.Equal(excused, e.Excused) {
		e.Excused, g.changed = excused, true
	}
}

// openNext gives a group whose newest epoch is stopped another one, as soon as a second is known that no earlier one can have used.
func (g *group) openNext() {
	if e := g.newest(); !e.Closed && !e.Frozen {
		return
	}
	now := g.membersMillis()
	first, ok := epoch.Open(g.row.Epochs, g.replies, now, g.View.City.GraceMS)
	for e := range g.row.Closing {
		first = max(first, g.pastHiddenMarks(e, now))
	}
	var unused reading.Second
	for e := range g.unclosed {
		if e.End == 0 && e.MayNeedGivingUp(g.replies) {
			unused = 1
		}
	}
	if first > reading.SecondOf(now+noticeMS) {
		g.lowerCeilings(first)
		return
	}
	if !ok || g.doubtsDisks() && g.evidenceIsNew() {
		return
	}
	if g.doubtsDisks() {
		first = reading.SecondOf(now+epoch.MaxLeadMS) + 2
	}
	first += unused
	seats, members := g.choose()
	if !g.row.Retired && (members == nil || g.expectsStatus(seats)) {
		return
	}
	for i := range g.row.Epochs {
		if e := &g.row.Epochs[i]; e.End == 0 {
			e.End, e.LastUnused, g.changed = first, unused > 0, true
			if !e.Closed && !e.Fenced {
				g.fence(e, "its ceiling has run out")
			}
		}
	}
	if g.row.Retired {
		return
	}
	g.take(seats)
	g.countGuests(members)
	g.add(members, first)
	if e := g.newest(); e.Number > 1 {
		g.Log.Info("opening an epoch", "group", g.id, "epoch", e.Number, "first", first, "members", stationsOf(members))
	}
}

// membersMillis returns how far the members' clocks may have got. That is the stations' time, or the time by the group's record
// if the clocks have since been set back. With whole evidence all marks are known, so the stations' time will do, and a step back
// is not waited out twice.
func (g *group) membersMillis() int64 {
	for e := range g.unclosed {
		if e.End == 0 && g.watch(e.ID).wait != epoch.ForCopy {
			return max(g.millis(g.now), g.records.millis(g.now, g.id))
		}
	}
	return g.millis(g.now)
}

// pastHiddenMarks returns a second after any mark that a bad disk of a fenced epoch may have lost. The next epoch must not open
// sooner, or two epochs could share a second. epoch.Open bounds such a mark by the clocks, so the result is 0 unless they may
// have been set back. now is as for epoch.Open.
func (g *group) pastHiddenMarks(e *epoch.Epoch, now int64) (past reading.Second) {
	if e.End != 0 {
		return 0
	}
	if !isNear(now, g.millis(g.now)) { // The clocks have gone back.
		past = e.Ceilings.Short + 1
	}
	w := g.watch(e.ID)
	if w.wait == epoch.ForCopy || w.wait == epoch.ForMergers { // The evidence is whole.
		return past
	}
	if !w.recorded { // This term has seen no record rise, so the clocks may have been set back before it began.
		past = max(past, min(e.Ceilings.Short, g.inherited.Short)+1)
		g.noteReached(w, g.inherited.Short.Millis()-epoch.ShortCeilingMS+epoch.CeilingPeriodMS)
		w.notesAhead = w.notesAhead || g.isAhead(g.noted)
	}
	reached := w.clocksReached
	if w.notesAhead {
		reached = max(reached, g.noted)
	}
	if reached > 0 && g.census(e).banned == 0 {
		past = max(past, min(e.Ceilings.Long, reading.SecondOf(reached+epoch.MaxLeadMS)+1)+1)
	}
	return past
}

// lowerCeilings writes into the fenced epochs' rows that they cannot have reached the second past. A member's evidence has just
// shown that, and the member may be lost too before the next epoch can open there.
func (g *group) lowerCeilings(past reading.Second) {
	for e := range g.row.Closing {
		if long := max(e.Ceilings.Short, past-1); e.End == 0 && long < e.Ceilings.Long && !g.watch(e.ID).mergersDue {
			e.Ceilings.Long, g.changed = long, true
		}
	}
}

// doubtsDisks reports whether the mergers may show, or have shown, that the marks in an open epoch's evidence are from old copies.
func (g *group) doubtsDisks() bool {
	for e := range g.row.Closing {
		if wait := g.watch(e.ID).wait; e.End == 0 && (wait == epoch.ForMergers || wait == epoch.ForNewerLog) {
			return true
		}
	}
	return false
}

// evidenceIsNew reports whether the first evidence on some epoch has only just come.
func (g *group) evidenceIsNew() bool {
	for e := range g.row.Closing {
		if at := g.watch(e.ID).evidenceAt; e.End == 0 && at != 0 && g.now.Mono-at < mergersWait {
			return true
		}
	}
	return false
}

// canCopy reports whether two stations that count as two disks have given evidence on an epoch.
func (g *group) canCopy(e *epoch.Epoch) bool {
	testifies := func(seat int) bool { return g.hasTestified(e, e.Members[seat].Station) }
	return e.HasPair(testifies) || g.testified(e) >= epoch.Copies && e.HasOneMachineLeft(g.givenUp(e))
}

func (g *group) hasTestified(e *epoch.Epoch, id city.StationID) bool {
	return slices.ContainsFunc(g.replies, func(r epoch.Reply) bool { return r.ID == e.ID && r.From.Station == id && e.Answers(r.Evidence) })
}

// testified counts the stations that have given evidence on an epoch.
func (g *group) testified(e *epoch.Epoch) (n int) {
	for _, r := range g.replies {
		n += count(r.ID == e.ID && e.Answers(r.Evidence))
	}
	return n
}
