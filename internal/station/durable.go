package station

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
)

// An operator takes the next disk away once a station is healthy, counts as a copy, or is drained. All three are decided here, by one rule:
// a station is a copy only of what it has synced, and what it does not know to be there counts as missing.
//
// A running epoch keeps its own seconds on two disks. So what matters is the past, up to the end of the last epoch
// that counted on an earlier process of this station, whose disk may since have been emptied or put back from a copy.

// durable returns nil if the disk has all of the group's past that it should. If the station has no seat, the stations with seats must have that past.
func (g *group) durable(now node.Now) error {
	s := g.station
	for i, epochs := 0, g.row().Epochs; i < len(epochs); i++ {
		e := &epochs[i]
		if g.seatedEarlierProcess(e) && !e.Closed && !e.Excuses(s.host.Process()) {
			return fmt.Errorf("group %d: epoch %d, in which this station's earlier process had a seat, is not closed", g.id, e.Number)
		}
		if m := s.host.Member(e.ID); m != nil && !m.Preserves() {
			return fmt.Errorf("group %d: copying the log of epoch %d, whose last seconds are in doubt", g.id, e.Number)
		}
		if e.AtRest() && g.missed(e) && !s.hasFinished(e) || g.joinedUnfinished(e) {
			return fmt.Errorf("group %d: saving the last frames and digests of epoch %d", g.id, e.Number)
		}
	}
	return cmp.Or(s.diskError(), g.logsRestored(now), s.old.Ready(g.id), s.frames.GroupRestored(g.id), s.arrivals.GroupRestored(g.id))
}

func (s *Station) diskError() error {
	if err := s.host.DiskError(); err != nil {
		return fmt.Errorf("the log cannot be written: %w", err)
	}
	if err := cmp.Or(s.chains.DiskError(), s.frames.DiskError(), s.arrivals.DiskError()); err != nil {
		return fmt.Errorf("frames cannot be written: %w", err)
	}
	return nil
}

// logIsNeeded reports whether the station has left the group, and has frames yet to make, or entries of seconds within the resend horizon.
// Logs are not copied to new members, so it may be the only one that can tell whether a reading was saved.
func (g *group) logIsNeeded(now node.Now) bool {
	s := g.station
	return !slices.Contains(g.row().Members, s.ID) && (s.copied.HasAny(g.id) || slices.ContainsFunc(g.seats, func(seat *seat) bool {
		return seat.Mark() >= max(seat.Oldest(), s.horizon(now)) || seat.Epoch().Closed && !g.finished[seat.id.Number].closed
	}))
}

func (g *group) seatedEarlierProcess(e *epoch.Epoch) bool {
	seat := e.Seat(g.station.ID)
	return seat >= 0 && e.Members[seat] != g.station.host.Process()
}

// missed reports whether an epoch's last seconds may be on too few disks, and this process cannot count on its own log for them.
func (g *group) missed(e *epoch.Epoch) bool {
	return g.seatedEarlierProcess(e) || e.Fenced && (e.Seat(g.station.ID) < 0 || e.Waits()) && slices.Contains(g.row().Members, g.station.ID)
}

// joinedUnfinished reports whether the process has taken an earlier one's place in an epoch, and has yet to sync what was sealed until then.
func (g *group) joinedUnfinished(e *epoch.Epoch) bool {
	return e.HasJoined(g.station.host.Process()) && g.finished[e.Number].firstTerm != e.FirstTerm()
}

// outlived returns the stations that a close waits for, if this process was the epoch's member. It has lost nothing, so it need not wait for them too.
func (g *group) outlived(e *epoch.Epoch) (absent []city.StationID) {
	for seat, p := range e.Members {
		if e.Awaits(seat) && slices.Contains(e.Members, g.station.host.Process()) {
			absent = append(absent, p.Station)
		}
	}
	return absent
}

// An extent is how far the frames of an epoch that has rested can be proved.
type extent struct {
	closed, waits  bool
	record, framed reading.Second
	firstTerm      uint32
}

func (x extent) last() reading.Second { return max(x.record, x.framed) }

func extentOf(e *epoch.Epoch) extent {
	if !e.AtRest() && e.Resumed != nil {
		return resumedExtent(e)
	}
	return extent{e.Closed, e.Waits(), e.Record.Second, e.Framed().Second, e.FirstTerm()}
}

func resumedExtent(e *epoch.Epoch) extent {
	return extent{record: e.Resumed.Sealed.Second, firstTerm: e.FirstTerm()}
}

// hasFinished is for an epoch that has rested.
func (s *Station) hasFinished(e *epoch.Epoch) bool {
	g := s.findGroup(e.Group)
	return g == nil || e.Members == nil || g.finished[e.Number] == extentOf(e) // A group's first epoch has no members, and no seconds.
}

// finishEpochs syncs the stores once they have the last frames of an epoch that has come to rest, and then has them compared with the members'.
func (g *group) finishEpochs() {
	made := map[uint32]extent{}
	for i, epochs := 0, g.row().Epochs; i < len(epochs); i++ {
		if e := &epochs[i]; e.HasRested() && !g.station.hasFinished(e) && !g.finishing && g.hasMadeAll(e) {
			made[e.Number] = extentOf(e)
		}
	}
	if len(made) == 0 {
		return
	}
	s := g.station
	g.finishing = true
	s.sync(func(_ node.Now, err error) {
		g.finishing = false
		if err != nil {
			return
		}
		finished := map[uint32]extent{}
		for _, e := range g.row().Epochs {
			reached, isNew := made[e.Number]
			finished[e.Number] = cmp.Or(reached, g.finished[e.Number])
			if isNew && (g.missed(&e) || g.joinedUnfinished(&e)) {
				s.frames.CompareAgain(g.id, g.outlived(&e))
				s.arrivals.CompareAgain(g.id, g.outlived(&e))
			}
		}
		g.finished = finished
		g.advertise()
		s.frames.Hurry()
		s.arrivals.Hurry()
	})
}

// hasMadeAll reports whether the stores have all that the log can give of an epoch that has rested, and a member has its digests.
func (g *group) hasMadeAll(e *epoch.Epoch) bool {
	needsDigests := slices.Contains(g.row().Members, g.station.ID) && len(g.station.wanted(e)) > 0
	for _, seat := range g.seats {
		if seat.id != e.ID {
			continue
		}
		seat.rebuild()
		if seat.rebuilding || seat.writer != nil && e.AtRest() {
			return false
		}
		needsDigests = needsDigests || seat.framed < min(seat.Mark(), extentOf(e).record) && len(g.station.wanted(e)) > 0
	}
	return !needsDigests || g.digestsAreLost()
}
