package station

import (
	"slices"
	"time"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/station/ledger"
	"github.com/gridline/gridline/internal/station/observed"
)

// This file logs what a writer knows of the traffic that its frames do not show (package observed). The writer logs its tracker's
// notes in the seconds that they are about, so that a frame which is rebuilt from the log says the same. It then logs that it has
// attended the second, which means that the notes are complete. A second that lacks that entry is unobserved: the epoch was
// closed before a writer had seen it through.
//
// A reading may be stamped with a second beyond the mark, which cannot have entries yet. A note about such a second is meanwhile
// carried, that is logged, in the mark's second, where the next writer finds it.

// A pair is not working if a seal is this many milliseconds overdue.
const sealOverdueMS = 500

// observing is what a writer knows of the traffic that its frames will not show.
type observing struct {
	tracker *observed.Tracker
	notes   []heldNote

	recallAt time.Duration  // when to look for feeders in the group's last frames again, or 0
	lagNoted reading.Second // the newest second that has the note of the group's lag, or needs none
}

// A heldNote has been taken from the tracker, and is not yet logged in the seconds that it is about. It is carried once it has
// been logged in an earlier second.
type heldNote struct {
	observed.Note
	carried bool
}

func (w *writer) startObserving(now node.Now) {
	s := w.station
	w.tracker = observed.New(now, observed.Config{
		Home: w.seat.homeStation(), Shards: w.shards, Self: s.ID, Env: s.Env, View: s.view, Schedule: s.schedule, Centre: &s.centre,
		LookUp: s.router.LookUp, HearsLeader: s.hearsLeader, MayHaveSlept: s.host.MayHaveSlept, FirstSealAt: w.firstSealAt,
	})
	w.recallFeeders()
	w.recallAt = now.Mono + recallAgainAfter
	w.lagNoted = w.seat.Closed() + 1
	wasFenced := func(e epoch.Epoch) bool { return e.Number == w.seat.id.Number-1 && e.Fenced }
	if w.term == 0 && !slices.ContainsFunc(w.group.row().Epochs, wasFenced) { // The writer that has handed over could not log in this epoch.
		w.lagNoted--
	}
	if replaced, _ := w.seat.Replaced(); w.seat.HasSwitched() {
		e := w.seat.Epoch()
		w.tracker.NoteReplaced(now, replaced, e.Members[e.Seat(replaced)].Run)
	} else if w.term > 0 {
		w.tracker.NoteStop(now)
	}
}

// takeUpNotes keeps the notes that an earlier writer has carried. That writer may also have logged them in their own seconds.
// They then count twice, which can only understate how much was observed.
func (w *writer) takeUpNotes(carried observed.Notes) {
	for _, n := range carried {
		n.Through = min(n.Through, w.seat.Mark()+observed.MaxAhead)
		if n.From <= n.Through {
			w.notes = append(w.notes, heldNote{n, true})
		}
	}
}

// noteCounts takes a router's counts of the readings that it has shed or refused, or passes them on.
func (s *Station) noteCounts(now node.Now, router string, counts wire.Counts) {
	route := func(g *group, second reading.Second, one wire.Counts) {
		if !s.takeCounts(now, router, one) {
			s.passOn(now, &wire.Lookup{Router: router, Counts: one, Untried: g.holders(now, second)})
		}
	}
	find := func(id city.StationID) *group {
		g := s.findGroup(id)
		if g.newestWriter() == nil {
			s.replies.NotLed(router, id)
		}
		return g
	}
	for _, count := range counts.ShedCounts {
		if g := find(count.Group); g != nil {
			route(g, count.Second, wire.Counts{ShedCounts: []wire.ShedCount{count}})
		}
	}
	for _, count := range counts.RefusedCounts {
		if g := find(count.Group); g != nil {
			count.Second = g.secondForRefusals(now, count.Second)
			route(g, count.Second, wire.Counts{RefusedCounts: []wire.RefusedCount{count}})
		}
	}
	for _, shed := range counts.DelayedSheds {
		if g := find(shed.Group); g != nil {
			route(g, s.schedule.Second(now), wire.Counts{DelayedSheds: []wire.DelayedShed{shed}})
		}
	}
	for _, note := range counts.LeftNotes {
		if g := s.findGroup(note.Group); g != nil {
			route(g, note.Second, wire.Counts{LeftNotes: []wire.LeftNote{note}})
		}
	}
}

// secondForRefusals returns the second in which a router's count of refused readings is logged. That is the router's own second,
// moved if need be to one that can still have a writer, since the router's clock may be wrong.
func (g *group) secondForRefusals(now node.Now, second reading.Second) reading.Second {
	schedule := g.station.schedule
	second = max(min(second, schedule.Second(now)), schedule.Sealable(schedule.Clock(now))+1)
	for _, e := range g.row().Epochs {
		if e.Fenced {
			second = max(second, e.End)
		}
	}
	return second
}

// takeCounts gives a router's count to the writer of its second. It reports false if this station is not that writer.
func (s *Station) takeCounts(now node.Now, router string, counts wire.Counts) (taken bool) {
	for _, count := range counts.ShedCounts {
		if w := s.findGroup(count.Group).writerOf(count.Second); w != nil {
			w.tracker.NoteFed(now, router)
			if more := w.tracker.NoteShedTotal(now, router, count); s.hasAskedToShed(now, router) {
				s.admission.NoteOffered(more, 0)
			}
			taken = true
		}
	}
	for _, count := range counts.RefusedCounts {
		if w := s.findGroup(count.Group).writerOf(count.Second); w != nil {
			w.tracker.NoteFed(now, router)
			w.tracker.NoteRefused(now, count.Second, count.Cells)
			taken = true
		}
	}
	for _, shed := range counts.DelayedSheds {
		if g := s.findGroup(shed.Group); g != nil && g.arrivalWriter(false) != nil {
			g.noteFed(now, router, nil)
			g.arrivalWriter(false).noteDelayedShed(now, shed)
			for i := 0; i < len(shed.Lots) && s.hasAskedToShed(now, router); i++ {
				s.admission.NoteDelayed(int(shed.Lots[i].Readings))
			}
			taken = true
		}
	}
	for _, note := range counts.LeftNotes {
		if w := s.findGroup(note.Group).writerOf(note.Second); w != nil {
			w.tracker.NoteLeft(now, note)
			taken = true
		}
	}
	return taken
}

// passOnNotes is called when a writer has stopped. It sends the next writer the refusals and lots that this one could not log,
// and, if the epoch is over, its notes about the seconds after the epoch's end.
func (w *writer) passOnNotes(now node.Now) {
	var counts wire.Counts
	notes := w.tracker.TakeAll()
	for _, n := range w.notes {
		notes = append(notes, n.Note)
	}
	for _, n := range notes {
		if len(n.Refused) > 0 {
			counts.RefusedCounts = append(counts.RefusedCounts, wire.RefusedCount{Group: w.group.id, Second: n.From, Cells: n.Refused})
		} else if w.seat.isOver() && !n.Unobserved { // After a switch, the next writer has the log.
			for at := max(n.From, w.seat.End()); at <= min(n.Through, w.seat.End()+observed.MaxAhead); at++ {
				counts.LeftNotes = append(counts.LeftNotes, wire.LeftNote{Group: w.group.id, Second: at, Shed: n.Shed, ShedIn: n.ShedIn, Silent: n.HomeSilent, Feeders: n.Feeders})
			}
		}
	}
	counts.DelayedSheds, w.sheds = w.sheds, nil
	w.station.noteCounts(now, w.station.name, counts)
}

// observeRound logs the notes with a round's batches. While the pair works, it also attends the next second to be sealed once that has ended or
// gets no further round, so that its seal waits for no disk.
func (w *writer) observeRound(now node.Now) {
	schedule := w.station.schedule
	working := w.seat.Writing() && w.seat.Sealed() >= schedule.Sealable(schedule.Clock(now)-sealOverdueMS)
	w.tracker.NoteRound(now, working)
	w.home.NoteRound(now)
	if w.recallAt != 0 && now.Mono >= w.recallAt {
		w.recallAt = 0
		w.recallFeeders()
	}
	through := min(schedule.Second(now)-1, schedule.Sealing())
	if schedule.HadLastRound(through + 1) {
		through++
	}
	if !working {
		through = w.seat.Closed()
	}
	w.observe(now, through)
}

// observe logs all that is known of the seconds up to through, and attends them. It reports false if the log has too little room,
// and the seconds must then not be sealed.
func (w *writer) observe(now node.Now, through reading.Second) bool {
	sealed := w.seat.Closed()
	progress := observed.Progress{First: w.seat.First(), Sealed: sealed, Closed: sealed, Announced: max(w.speculated, w.closed)}
	if w.term > 0 { // Having no seal yet shows no outage, if another writer has begun the epoch.
		progress.First--
	}
	if w.seat.Epoch().Version >= epoch.Lagged {
		progress.MaxLag = sealed + 1 - w.station.view.City.Schedule.OldestTaken(sealed+1)
		progress.Lag = min(w.group.lag.At(sealed+1), progress.MaxLag)
	}
	w.tracker.NoteClosing(now, w.station.schedule.Clock(now), progress)
	w.tracker.Offer(progress, through, func(n observed.Note) bool {
		w.notes = append(w.notes, heldNote{Note: n})
		return true
	})
	withinMark := func(n heldNote) bool { return n.From <= w.seat.Mark() }
	for i := slices.IndexFunc(w.notes, withinMark); i >= 0; i = slices.IndexFunc(w.notes, withinMark) {
		n := &w.notes[i]
		if second := w.second(n.From); second != nil && n.From > sealed {
			if !second.Note(n.Note, w.appendForSeal) {
				return false
			}
			n.Lag = 0 // The further seconds' late readings are of seconds that are marked now.
		}
		n.From++
		if n.From > n.Through {
			w.notes = slices.Delete(w.notes, i, i+1)
		}
	}
	for i := range w.notes {
		if n, second := &w.notes[i], w.second(w.seat.Mark()); !n.carried && len(n.Refused) == 0 && second != nil {
			n.carried = second.Carry(n.Note, w.appendForSeal)
		}
	}
	if !w.noteFirstLag(progress.Lag) {
		return false
	}
	for at := sealed + 1; at <= min(through, w.seat.Mark()); at++ {
		if second := w.second(at); second != nil && !(w.noteLag(second, progress.Lag) && second.Attend(w.appendForSeal)) {
			return false
		}
	}
	return true
}

// noteFirstLag logs the group's lag in the second with which the epoch takes over from another, as early as it can. The writer that hands
// over attends its last second without waiting for that, and cannot log in this epoch. It reports false if the log has no room.
func (w *writer) noteFirstLag(lag reading.Second) bool {
	first := w.seat.Closed() + 1
	if w.lagNoted >= first || lag == 0 {
		return true
	}
	second := w.second(first)
	if second == nil {
		return true
	}
	if !second.Note(observed.Note{Lag: lag}, w.appendForSeal) {
		return false
	}
	w.lagNoted = first
	return true
}

// noteLag is called before a second is attended. It logs the group's lag in the next second, which is then the first that an outage
// can leave unobserved. It reports false if the log has no room.
func (w *writer) noteLag(attending *ledger.Second, lag reading.Second) bool {
	for ; w.lagNoted <= attending.At; w.lagNoted++ {
		second, n := w.second(w.lagNoted+1), observed.Note{Lag: lag}
		if lag == 0 || second != attending && attending.HadNoWriter() { // An outage has marked the earlier seconds already.
			continue
		}
		if w.lagNoted == w.seat.Mark() && w.seat.End() == 0 { // The group has stopped at its mark, and no later second may get a frame.
			second, n.Unobserved = attending, true
		}
		if second != nil && !second.Note(n, w.appendForSeal) {
			return false
		}
	}
	return true
}
