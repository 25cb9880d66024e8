package epochs

import (
	"slices"
	"time"

	"github.com/gridline/gridline/internal/coordinator/plan"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/model/reading"
)

// This file moves a running group to other processes: after a restart, for a drain, to a substitute and back, and to make its
// usual writer the writer again.

// copyingWait is how long a move that is not urgent waits for a member that stays to have all of the group's frames.
const copyingWait = time.Minute

// Each epoch stays in the group's row for the retention, so a station in a crash loop could make the row grow without bound. Once
// the row names over manyProcesses of a station's processes, a further one causes no hand-over until it has run for provenAfter.
const manyProcesses, provenAfter = 64, 45 * time.Second

// handOver starts a hand-over if the running epoch does not have the processes or the settings that it should. It asks that epoch
// to end, and adds the next as pending.
func (g *group) handOver() {
	e := g.newest()
	if e.Closed || e.Frozen || e.First == 0 {
		return
	}
	if previous := &g.row.Epochs[max(0, len(g.row.Epochs)-2)]; previous != e && !previous.Closed && !previous.Fenced && previous.Resumed == nil {
		// There is one hand-over at a time. But an epoch that was resumed is not waited for, since that would keep a restarted
		// member unhealthy for two graces.
		return
	}
	if w := g.watch(e.ID); max(w.mark, w.sealed) < e.First || w.stalledFor > stalledAfter/2 {
		return
	}
	if g.row.Retired {
		g.changed, e.Ending = g.changed || !e.Ending, true
		return
	}
	seats, members := g.choose()
	if members == nil || g.expectsStatus(seats) || g.now.Mono-g.Registry.Started < stalledAfter && len(members) < len(e.Members) {
		return
	}
	reason := g.reasonToHandOver(e, members)
	g.take(seats)
	if reason != "" {
		g.countGuests(members)
		g.Log.Info("handing over an epoch", "group", g.id, "epoch", e.Number, "members", stationsOf(members), "reason", reason)
		e.Ending = true
		g.add(members, 0)
	}
}

// reasonToHandOver returns why an epoch should be handed over to the given members, for the log, or "" if it should go on.
func (g *group) reasonToHandOver(e *epoch.Epoch, members []epoch.Process) string {
	for _, p := range members {
		switch {
		case slices.Contains(e.Members, p):
		case g.mayDieAgain(p.Station):
		case e.Seat(p.Station) < 0:
			return p.Station.Name() + " joins"
		default:
			return p.Station.Name() + " has restarted"
		}
	}
	for _, p := range e.Members {
		if !slices.Contains(stationsOf(members), p.Station) && g.health(p.Station) == plan.Dead {
			return p.Station.Name() + " leaves"
		}
	}
	if e.Late() < g.View.City.Schedule.Late() {
		return "the city has a longer late_s"
	}
	if e.Version < epoch.VersionIn(g.View.Cluster.Version) {
		return "an upgrade has changed the frames"
	}
	if !slices.Equal(g.wantedShards(), g.shardsOf(e)) {
		return "its shards change"
	}
	if term, _ := g.pairOf(e); term > g.watch(e.ID).term { // The member that this term has left out is yet to be benched, and may be dead.
		return ""
	}
	if writer, known := g.writer(e); known && writer != members[0].Station && g.isFresh(members[0].Station) && !g.mayDieAgain(members[0].Station) {
		return members[0].Station.Name() + " takes the lead"
	}
	if _, pair := g.pairOf(e); len(pair) == epoch.Copies && g.together(pair[0].From, pair[1].From) && !g.together(members[0], members[1]) &&
		g.isFresh(members[0].Station) && g.isFresh(members[1].Station) && g.steady(members[1].Station) {
		return "its pair is on one machine"
	}
	for r := range g.fromMembers(e) {
		if r.Role == epoch.Backup && g.delaysItsPairs(r.From.Station) && r.From != members[1] && g.steady(members[1].Station) {
			return r.From.Station.Name() + " has a slow disk"
		}
	}
	return ""
}

// mayDieAgain reports whether a station that is heard has restarted many times, and has only just done so again.
func (g *group) mayDieAgain(id city.StationID) bool {
	if g.now.Mono-g.stations[id].since >= provenAfter {
		return false
	}
	runs := map[uint64]bool{}
	for _, e := range g.row.Epochs {
		if seat := e.Seat(id); seat >= 0 {
			runs[e.Members[seat].Run] = true
		}
	}
	return len(runs) > manyProcesses
}

// writer returns the station that writes in the newest term that a member has reported.
func (g *group) writer(e *epoch.Epoch) (id city.StationID, known bool) {
	_, pair := g.pairOf(e)
	for _, r := range pair {
		if r.Role == epoch.Writer {
			return r.From.Station, true
		}
	}
	return 0, false
}

// choose returns the stations that should have the group's seats, and the processes of its next epoch: writer, backup and spare.
// members is nil if no two stations run that may form a pair.
//
// In place of a seated station that is away, the epoch gets a guest, if any other station may join. A guest has no seat, and so
// does not copy the group's older frames.
func (g *group) choose() (seats []city.StationID, members []epoch.Process) {
	seats = g.wantedSeats()
	earlier := stationsOf(g.newest().Members)
	present := addWhile(nil, seats, g.isHeard)
	if len(present) < city.GroupSize {
		s := g.seatingAt(g.now)
		stays := func(id city.StationID) bool { return g.isHeard(id) && !g.Registry.ByID[id].Draining }
		present = s.available.Fill(s.addApart(present, earlier, g.steady))
		present = s.anyone.Fill(s.addApart(present, earlier, stays))
	}
	for _, id := range addWhile(nil, present, g.isHeard) { // The seating dates from the last tick, and may name a station that is no longer heard.
		members = append(members, g.processOf(id))
	}
	if !g.hasPair(stationsOf(members), seats) {
		return seats, nil
	}
	writer, running := g.writer(g.newest())
	rank := func(p epoch.Process) int {
		switch {
		case g.delaysItsPairs(p.Station):
			return 8
		case running && p.Station == writer && p.Station == g.own():
			return 0
		case !g.steady(p.Station) && !(running && p.Station == writer):
			return 7
		case p.Station == g.own() && !g.lacksArrivals(p.Station):
			return 1
		case running && p.Station == writer && slices.Contains(seats, writer):
			return 2
		case slices.Contains(seats, p.Station) && !g.lacksArrivals(p.Station):
			return 3
		case p.Station == g.own():
			return 4
		case slices.Contains(seats, p.Station):
			return 5
		}
		return 6
	}
	slices.SortStableFunc(members, func(a, b epoch.Process) int { return rank(a) - rank(b) })
	if slices.Equal(g.seatsTogether(members), []int{0, 1}) {
		members[1], members[2] = members[2], members[1]
	}
	return seats, members
}

// seatsTogether returns the two members that share a machine, if a third has another.
func (g *group) seatsTogether(members []epoch.Process) []int {
	for b := range members {
		for a := range b {
			if g.together(members[a], members[b]) && !g.Topology.OnOneMachine(stationsOf(members)) {
				return []int{a, b}
			}
		}
	}
	return nil
}

func (g *group) together(a, b epoch.Process) bool {
	return g.Topology.SharesMachine(a.Station, []city.StationID{b.Station})
}

// lacksArrivals reports whether a station may not have all that a writer needs in order to take delayed readings.
func (g *group) lacksArrivals(id city.StationID) bool {
	r := g.Registry.Report(g.now, id, g.id)
	return len(g.View.City.Schedule.Later()) > 0 && (r == nil || r.Copying || !slices.Contains(g.row.Members, id))
}

// mayMove reports whether a station that is not dead may give up its seat now. Mergers fetch frames from the stations with seats,
// so one of those that stay should have all the frames. That is waited for only until the epoch has run for copyingWait.
func (g *group) mayMove(seats []city.StationID, leaving city.StationID) bool {
	e := g.newest()
	if e.Closed || e.Frozen {
		return false
	}
	hasFrames := func(id city.StationID) bool {
		r := g.Registry.Report(g.now, id, g.id)
		return id != leaving && r != nil && !r.Copying && slices.Contains(e.Members, g.processOf(id))
	}
	waited := reading.SecondOf(g.millis(g.now)-copyingWait.Milliseconds()) > e.First
	return slices.ContainsFunc(seats, hasFrames) || waited && len(seats) == len(g.row.Members) // After the wait, only one seat moves at a time.
}

// countGuests counts an epoch's guests as if they had seats, so that one station does not become every group's guest.
func (g *group) countGuests(members []epoch.Process) {
	for _, p := range members {
		if !slices.Contains(g.row.Members, p.Station) {
			g.seatingAt(g.now).count(nil, []city.StationID{p.Station})
		}
	}
}

func (g *group) processOf(id city.StationID) epoch.Process {
	if s := g.heard(g.now, id); s != nil {
		return s.Process
	}
	return epoch.Process{}
}

func stationsOf(members []epoch.Process) (stations []city.StationID) {
	for _, p := range members {
		stations = append(stations, p.Station)
	}
	return stations
}
