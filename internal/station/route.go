package station

import (
	"maps"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/model/packed"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/station/acks"
	"github.com/gridline/gridline/internal/station/router"
)

// A router knows one writer for each group, and nothing of epochs. Around a hand-over that writer gets some batches of
// the other epoch, and for a while after a switch it is asked about seconds that its log lacks. It passes those on to the
// members of the epoch that holds their second, and the ack goes straight to the router.

// receiveForward takes a router's batches, and sends back the batches of groups that the station does not write.
func (s *Station) receiveForward(now node.Now, sender string, f *wire.Forward) {
	for _, b := range f.Batches {
		from := acks.Origin{Router: sender, ID: b.ID, Lent: b.Lent, Through: b.Through}
		switch g := s.findGroup(b.Group); {
		case g.newestWriter() == nil:
			s.replies.Return(from)
		case b.Batch.Check() != nil:
			s.replies.Unknown(from)
		case !g.take(now, from, b.Batch):
			s.passOn(now, &wire.Lookup{Router: sender, Batch: b, Untried: g.takers(now, b.Batch)})
		}
	}
	if s.isOutOfRoom() { // A router that sheds everything sends only counts. Without a reply it would soon try again.
		s.replies.Empty(sender)
	}
	s.noteCounts(now, sender, f.Counts)
	s.noteSupplier(now, sender, f)
	for _, id := range f.Seeking {
		if g := s.findGroup(id); g != nil {
			g.askedForWriter(now, sender)
		}
	}
}

// route takes a batch or a count that another station has passed on.
func (s *Station) route(now node.Now, m *wire.Lookup) {
	b, g := m.Batch.Batch, s.findGroup(m.Batch.Group)
	switch {
	case b == nil:
		if !s.takeCounts(now, m.Router, m.Counts) {
			s.passOn(now, m)
		}
	case b.Check() != nil:
	case g == nil || !g.take(now, acks.Origin{Router: m.Router, ID: m.Batch.ID, Lent: m.Batch.Lent, Through: m.Batch.Through}, b):
		s.passOn(now, m)
	case g.writerOf(b.Second()) != nil && g.writerOf(s.schedule.Second(now)) != nil:
		g.announce(m.Router)
	}
}

// passOn sends a batch or a count to the first of its untried stations that can be reached.
func (s *Station) passOn(now node.Now, m *wire.Lookup) {
	for i, id := range m.Untried {
		next := wire.Lookup{Router: m.Router, Batch: m.Batch, Counts: m.Counts, Untried: m.Untried[i+1:]}
		if id != s.ID && s.Env.Queued(id.Name()) < limits.ForwardQueueBytes && s.Env.Send(id.Name(), &next) {
			return
		}
	}
	// No station could be reached. If the second is over, the batch is unknown. An open second may be about to get a writer, so
	// there is no reply, and the router sends the batch again.
	if b := m.Batch.Batch; b != nil && b.Second() <= s.schedule.Sealable(s.schedule.Clock(now)) {
		s.replies.Unknown(acks.Origin{Router: m.Router, ID: m.Batch.ID})
	}
}

// take handles a checked batch: it queues the batch to be saved, judged or looked up, or replies at once. It reports false if
// this station can do none of those, and the caller must pass the batch on.
func (g *group) take(now node.Now, from acks.Origin, b packed.Batch) bool {
	s, second := g.station, b.Second()
	w := g.writerOf(second)
	if !from.Lent || !b.Delayed() {
		g.noteFed(now, from.Router, b)
	}
	if from.Router != s.name {
		s.noteForwarded(now, b)
	}
	if b.Delayed() {
		return g.takeDelayed(now, from, b)
	}
	if w != nil && w.admit(now, from, b) {
		return true
	}
	late, known := g.lateOf(second)
	if !known { // The second's epoch may be forgotten by now. None has a longer late_s than the city had then.
		late = s.view.City.Schedule.LateOf(second)
	}
	switch {
	case second+late < s.horizon(now) && s.knowsTime(now) && (s.router.KnowsLate(second) || known && second <= g.newestOver()):
		s.replies.Statuses(from, slices.Repeat([]reading.Status{reading.Expired}, b.Len()), nil)
	case !known:
		return false
	case g.row().Inherits(second) && second >= s.view.Cluster.First:
		return g.lookUpInherited(now, from, b)
	case late > 0:
		isOver := w != nil || second <= s.schedule.Sealable(s.schedule.Clock(now)) || g.hasNoEpoch(second)
		return isOver && g.takeDelayed(now, from, b)
	case w != nil && second > w.finished:
		g.lookups.Add(now, from, b)
	case !g.canLookUp(second) && !g.hasNoEpoch(second):
		return false
	case w == nil && second > s.schedule.Sealable(s.schedule.Clock(now)): // The close of an epoch has settled the second before its grace ended, so its sender must not be told that it is late.
		s.replies.Unknown(from)
	case g.canLookUp(second):
		g.lookups.Add(now, from, b)
	default:
		s.replies.Statuses(from, g.withoutEpoch(second).Lookup(b), nil)
	}
	return true
}

// horizon returns the oldest second whose readings can be looked up, unless it has a late_s. It is a little older
// than senders are promised, so that a resend does not expire on its way.
func (s *Station) horizon(now node.Now) reading.Second {
	return s.schedule.Sealable(s.schedule.Clock(now)) - reading.Second(s.view.City.ResendHorizonS) - 1
}

// noteForwarded tells admission control of readings that another station has received.
// The clock says which are old. A writer whose seal is late would otherwise take a backlog for a surge, and shed live readings.
func (s *Station) noteForwarded(now node.Now, b packed.Batch) {
	switch {
	case b.Delayed():
		s.admission.NoteDelayed(b.Len())
	case b.Second() >= s.schedule.Sealable(s.schedule.Clock(now)):
		s.admission.NoteOffered(b.Len(), 0)
	default:
		s.admission.NoteOffered(0, b.Len())
	}
}

// hasNoEpoch reports whether the group is known to have saved, lent and taken nothing in a second.
func (g *group) hasNoEpoch(second reading.Second) bool {
	_, coverage := epoch.Locate(g.row().Epochs, second)
	return coverage == epoch.Empty || second < g.station.view.Cluster.First
}

// takers returns the other stations that may take a batch, the likeliest first.
func (g *group) takers(now node.Now, b packed.Batch) []city.StationID {
	open := g.station.view.City.Schedule.Open(g.station.schedule.Clock(now))
	if late, _ := g.lateOf(b.Second()); !b.Delayed() && (late == 0 || b.Second() >= open) {
		return g.holders(now, b.Second())
	}
	return append(g.holders(now, open), g.holders(now, open+1)...) // The first may be closed meanwhile.
}

// holders returns the stations that may write a second, or have it in their logs, the likeliest first. The list may include this
// station.
func (g *group) holders(now node.Now, second reading.Second) (stations []city.StationID) {
	if g.row().Inherits(second) {
		voters := g.row().Inherited.OldVoters()
		turn := int(now.Mono/time.Second) % len(voters)
		return slices.Concat(voters[turn:], voters[:turn])
	}
	epochs := g.row().Epochs
	for _, e := range slices.Backward(epochs) {
		first, end, writer := e.First, e.End, city.StationID(-1)
		if m := g.station.host.Member(e.ID); m != nil && m.Role() != epoch.Stopped && m.Role() != epoch.Waiting {
			first, end = max(first, m.First()), max(end, m.End())
			writer = m.Writer()
		}
		if second < first || end != 0 && second >= end || e.Closed && second > e.Record.Second {
			continue
		}
		// A silent station would swallow every batch. So for a second that is long sealed, each station is asked in turn.
		turn := 0
		if second < g.station.schedule.Sealable(g.station.schedule.Clock(now)) {
			turn = int(now.Mono / time.Second)
		} else if writer >= 0 {
			stations = append(stations, writer)
		}
		var left []city.StationID
		for i := range e.Members {
			switch id := e.Members[(i+turn)%len(e.Members)].Station; {
			case slices.Contains(stations, id):
			case epochs[len(epochs)-1].Seat(id) < 0:
				left = append(left, id)
			default:
				stations = append(stations, id)
			}
		}
		// A station that the group has gone on without is most likely away, so it comes last. It is not asked at all about a second
		// that is in doubt, since that would hold up the sender's other readings until the router gave up.
		if !e.Fenced || second <= e.Record.Second {
			stations = append(stations, left...)
		}
	}
	return stations
}

// askedForWriter tells a router who the group's writer is, if this station knows. It also remembers the router for a while, and
// tells it if this station becomes the writer, since asking again and again would add to an overload.
func (g *group) askedForWriter(now node.Now, asker string) {
	if g.newestWriter() != nil {
		g.announce(asker)
	} else if seat := g.sitting(); seat != nil && seat.Writer() != g.station.ID { // The router's view may be too old to list the writer.
		g.station.replies.Announce(asker, wire.Leader{Group: g.id, Station: seat.Writer()})
	}
	g.watchers[asker] = now.Mono + router.WatchLease
}

func (g *group) announce(router string) {
	g.station.replies.Announce(router, wire.Leader{Group: g.id, Station: g.station.ID})
}

// announceToAll tells the station's own router, and the routers that have asked, that the station has become the group's writer.
func (g *group) announceToAll(now node.Now) {
	g.station.router.SetLeader(now, g.id, g.station.name)
	for _, watcher := range slices.Sorted(maps.Keys(g.watchers)) {
		if now.Mono < g.watchers[watcher] {
			g.announce(watcher)
		}
	}
	clear(g.watchers)
}
