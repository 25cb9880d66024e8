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

// An operator may take another station's disk away as soon as this station is healthy, counts as a copy, or is drained. Saying
// any of those too early could lose the last copy of some readings. All three are decided here, by one rule: a station is a copy
// only of what it has synced, and what it does not know to be on its disk counts as missing.
//
// A running epoch keeps its own seconds on two disks. So what matters is the older seconds, up to the end of the last epoch that
// counted on an earlier process of this station, whose disk may since have been emptied or put back from a copy.

// durable returns nil if the station's disk has all of the group's earlier seconds that it should have, and otherwise what it is
// waiting for. If the station is no longer a member, the present members must have those seconds instead.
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

// logIsNeeded reports whether the station has left the group and must not be removed yet, since its log has frames that are still
// to be made, or entries of seconds within the resend horizon. Logs are not copied to new members, so this one may be the only
// log that can tell whether a resent reading was saved.
func (g *group) logIsNeeded(now node.Now) bool {
	s := g.station
	return !slices.Contains(g.row().Members, s.ID) && (s.copied.HasAny(g.id) || slices.ContainsFunc(g.seats, func(seat *seat) bool {
		return seat.Mark() >= max(seat.Oldest(), s.horizon(now)) || seat.Epoch().Closed && !g.finished[seat.id.Number].closed
	}))
}

// seatedEarlierProcess reports whether an epoch names this station, but as it ran before a restart.
func (g *group) seatedEarlierProcess(e *epoch.Epoch) bool {
	seat := e.Seat(g.station.ID)
	return seat >= 0 && e.Members[seat] != g.station.host.Process()
}

// missed reports whether this process must copy an epoch's last seconds from the other members, since they may be on too few
// disks and its own log cannot be relied on for them. That is so if the epoch named an earlier process of the station. It is also
// so if the station is a member now, and the epoch was fenced without it or waits for its close.
func (g *group) missed(e *epoch.Epoch) bool {
	return g.seatedEarlierProcess(e) || e.Fenced && (e.Seat(g.station.ID) < 0 || e.Waits()) && slices.Contains(g.row().Members, g.station.ID)
}

// joinedUnfinished reports whether this process took an earlier process's seat when an epoch was resumed, and has yet to sync the
// frames that were sealed before then.
func (g *group) joinedUnfinished(e *epoch.Epoch) bool {
	return e.HasJoined(g.station.host.Process()) && g.finished[e.Number].firstTerm != e.FirstTerm()
}

// outlived returns the absent stations for which an epoch's close waits, if this very process was a member of the epoch. Such a
// process has lost nothing, so it can be healthy without comparing its frames with theirs.
func (g *group) outlived(e *epoch.Epoch) (absent []city.StationID) {
	for seat, p := range e.Members {
		if e.Awaits(seat) && slices.Contains(e.Members, g.station.host.Process()) {
			absent = append(absent, p.Station)
		}
	}
	return absent
}

// An extent is how far the frames of an epoch at rest, or of a resumed one, can be proved. If an epoch's extent changes, the
// station has to finish the epoch again.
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

// hasFinished reports whether the station has synced all the frames that it can make of an epoch, as the epoch's row stands now.
// The epoch must be at rest, or resumed.
func (s *Station) hasFinished(e *epoch.Epoch) bool {
	g := s.findGroup(e.Group)
	return g == nil || e.Members == nil || g.finished[e.Number] == extentOf(e) // A group's first epoch has no members, and no seconds.
}

// finishEpochs finishes the epochs that have come to rest. Once the stores have all of an epoch's frames that the log can give,
// it syncs them, and then has the stores compare their frames with the other members'.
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

// hasMadeAll reports whether the stores have every frame that the log can give of an epoch that has rested. It is false while the
// station still needs some of the epoch's digests, unless those are lost. It also starts to rebuild any frames that are missing.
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
