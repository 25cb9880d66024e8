package epochs

import (
	"cmp"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/coordinator/plan"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/model/machine"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/clustertime"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

// A station is the last status of the process that holds a station's name.
type station struct {
	epoch.Status
	bench bench

	testifiedAt map[epoch.ID]time.Duration // by epoch: when this process first gave evidence on it
	since       time.Duration              // when this process was first heard in this term
	newestNote  reading.Second             // the newest note that any of the station's processes has reported in this term

	revision int64 // of its view
	// unaware says that the station has lost a seat as dead, and that its view has not changed since. It then gets no seat. A
	// station that can send but not receive would otherwise be tried again and again.
	unaware bool
}

// RecordStation takes the status in a heartbeat from the process that holds a station's name.
// The station may have been stolen, so only one report is kept on each epoch that names it, and none on any other.
func (m *Manager) RecordStation(now node.Now, id city.StationID, run uint64, revision int64, status *epoch.Status) {
	if status == nil || status.Process.Station != id || status.Process.Run != run {
		return
	}
	s := m.stations[id]
	if s == nil {
		s = &station{}
		m.stations[id] = s
	}
	switch {
	case s.Process == status.Process:
	case s.Process.Run == run: // A process cannot change its machine or its folder. A stolen station that claimed to could cause one hand-over after another.
		return
	default:
		s.testifiedAt, s.since = nil, now.Mono
		for _, group := range m.seatsOf[id] {
			m.news[group] = true
		}
	}
	s.unaware, s.revision = s.unaware && s.revision == revision && s.Process == status.Process, revision
	next := station{Status: *status}
	next.Reports = nil
	for _, r := range status.Reports {
		e := m.committedEpoch(r.ID)
		if e == nil || e.Closed || e.Seat(id) < 0 || len(r.Links) > maxLinks || next.report(r.ID) != nil {
			continue
		}
		if isNews(e, &r, s.report(r.ID)) {
			m.news[r.Group] = true
		}
		if r.Evidence != nil {
			if next.testifiedAt == nil {
				next.testifiedAt = map[epoch.ID]time.Duration{}
			}
			next.testifiedAt[r.ID] = cmp.Or(s.testifiedAt[r.ID], now.Mono)
			if fateIn(&r) != fateIn(s.report(r.ID)) { // The member's process may have run until now, so the evidence counts as new.
				next.testifiedAt[r.ID] = now.Mono
			}
		}
		next.Reports = append(next.Reports, r)
	}
	s.Status, s.testifiedAt, s.newestNote = next.Status, next.testifiedAt, max(s.newestNote, status.Note)
}

// maxLinks is more than a true report has.
const maxLinks = 8

// isNews reports whether a station's report, which follows an earlier one or nil, lets a hand-over or a close take its next step.
func isNews(e *epoch.Epoch, r, earlier *epoch.Report) bool {
	if r.Evidence != nil {
		return earlier == nil || earlier.Evidence == nil || *earlier.Evidence != *r.Evidence
	}
	return earlier != nil && (r.Reach > earlier.Reach && r.Reach > e.ReachAt(r.Mark) || r.HeldUp != earlier.HeldUp && r.HeldUp != 0 ||
		e.First == 0 && r.First != earlier.First || e.End == 0 && r.End != earlier.End)
}

func (s *station) report(id epoch.ID) *epoch.Report {
	if i := slices.IndexFunc(s.Reports, func(r epoch.Report) bool { return r.ID == id }); i >= 0 {
		return &s.Reports[i]
	}
	return nil
}

// fateIn returns what a report, which may be nil, says has become of the member's process.
func fateIn(r *epoch.Report) machine.Fate {
	if r == nil || r.Evidence == nil {
		return machine.MayRun
	}
	return r.Evidence.Fate
}

// heard returns a station's status, or nil unless the process that holds its name is alive and has sent one.
func (m *Manager) heard(now node.Now, id city.StationID) *station {
	member, s := m.Registry.ByID[id], m.stations[id]
	if member == nil || s == nil || !member.Alive(now) || member.Banned || s.Process.Run != member.Run {
		return nil
	}
	return s
}

func (m *Manager) appendReplies(replies []epoch.Reply, now node.Now, e *epoch.Epoch) []epoch.Reply {
	for _, p := range e.Members {
		if s := m.heard(now, p.Station); s != nil {
			if r := s.report(e.ID); r != nil {
				replies = append(replies, epoch.Reply{From: s.Process, Report: *r, KnownForMS: (now.Mono - cmp.Or(s.testifiedAt[e.ID], now.Mono)).Milliseconds()})
			}
		}
	}
	return replies
}

// RecordMerger takes from a merger's heartbeat how far it has seen each epoch get that is being closed.
func (m *Manager) RecordMerger(name string, seals []wire.SeenSeal) {
	seen := make(map[epoch.ID]wire.SeenSeal, len(seals))
	for _, s := range seals {
		id := epoch.ID{Group: s.Group, Number: s.Stamp.Number}
		if _, known := m.seen[name][id]; !known && m.committedEpoch(id) != nil {
			m.news[s.Group] = true
		}
		seen[id] = s
	}
	m.seen[name] = seen
}

// hearMergers writes into a fenced epoch's row how far any merger has seen the epoch get, since mergers forget when they
// restart. It returns the group's own mergers that have yet to report. A dead merger is not waited for once another has
// replied. Until then nobody could answer from the closed epoch, so the wait delays no answer.
func (g *group) hearMergers(e *epoch.Epoch) (awaited []string) {
	w := g.watch(e.ID)
	for _, seen := range g.seen {
		seal := seen[e.ID]
		if position := seal.Stamp.Position(); position.Compare(e.Durable) > 0 {
			e.Durable, g.changed = position, true
		}
		g.noteReached(w, e.SealTime(seal.Second))
	}
	var away []string
	anyReplied := false
	for _, name := range g.mergersOf(e) {
		_, replied := g.seen[name][e.ID]
		switch member := g.Registry.ByName[name]; {
		case replied:
			anyReplied = true
		case member == nil:
		case g.Registry.Health(g.now, member) == plan.Dead:
			away = append(away, name)
		default:
			awaited = append(awaited, name)
		}
	}
	if !anyReplied {
		return append(awaited, away...)
	}
	return awaited
}

// mergersOf returns the mergers of the shards that an epoch may have had.
func (g *group) mergersOf(e *epoch.Epoch) (names []string) {
	for _, shard := range slices.Concat(e.Homes(), g.given[g.id]) {
		for _, name := range g.mergers[shard] {
			if !slices.Contains(names, name) {
				names = append(names, name)
			}
		}
	}
	return names
}

// noteReached takes a time that the clocks are known to have shown, and keeps it if it is ahead of the stations' time.
func (g *group) noteReached(w *watch, millis int64) {
	if g.isAhead(millis) {
		w.clocksReached = max(w.clocksReached, millis)
	}
}

func (g *group) isAhead(millis int64) bool {
	return millis > g.millis(g.now) && !clustertime.Agree(millis, g.millis(g.now))
}

// notedMillis returns a time that the clocks have shown, going by the notes of half the stations, since fewer may be stolen or
// have had wrong clocks. It counts the stations that this term has heard, so it can fall as more return. Groups write notes when
// they go on without the coordinators, which is just when the store does not know how far they got.
func (m *Manager) notedMillis() int64 {
	var notes []reading.Second
	for id, s := range m.stations {
		if member := m.Registry.ByID[id]; member != nil && !member.Banned {
			notes = append(notes, min(s.newestNote, m.committed.Ceilings.Long))
		}
	}
	slices.Sort(notes)
	if len(notes) == 0 {
		return 0
	}
	return max(0, notes[len(notes)/2]).Millis() - epoch.MarkLeadMS
}

// takeReports raises the records, and notes where a hand-over has happened.
func (g *group) takeReports() {
	// A row's seconds cannot be taken back, so a report of one that is far ahead waits until it is near. A ban may drop it meanwhile.
	near := min(g.committed.Ceilings.Long, reading.SecondOf(g.millis(g.now)+2*epoch.MaxLeadMS))
	for i := range g.row.Epochs {
		e := &g.row.Epochs[i]
		if e.Closed {
			continue
		}
		first, end := e.First, e.End
		g.joinAtHandOver(i)
		e.Advance(g.replies, near)
		g.joinAtHandOver(i)
		g.changed = g.changed || e.First != first || e.End != end || e.Closed
		g.noteRecord(e)
	}
}

// joinAtHandOver copies the second of a hand-over between its two rows, since the members of either may be the first to report it.
func (g *group) joinAtHandOver(i int) {
	if i == 0 {
		return
	}
	old, next := &g.row.Epochs[i-1], &g.row.Epochs[i]
	switch {
	case !old.Ending:
	case next.First == 0 && !next.Fenced && old.End != 0:
		next.First = old.End
	case old.End == 0 && next.First > max(old.Record.Second, old.First-1):
		old.End, g.changed = next.First, true
	}
}
