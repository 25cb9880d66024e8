package epochs

import (
	"maps"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/coordinator/nodes"
	"github.com/gridline/gridline/internal/coordinator/plan"
	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
)

// This file decides which three stations have a group's seats. A station that gets a seat must copy the group's frames. So a
// station that is away keeps its seat until --replace-after, unless the group cannot go on without a substitute.
//
// Stations on one machine may have one disk. So a station joins a group that already has a member on its machine only if no other
// machine runs, and those two then never form a pair. In a cluster of several machines, a group waits while just one of them
// runs.

// NewGroup returns the row of a group that has had no epoch, and has no readings before a second.
func NewGroup(id city.StationID, seats []city.StationID, first reading.Second) view.Group {
	return view.Group{
		Members: seats, InitialMembers: slices.Clone(seats), First: first,
		Epochs: []epoch.Epoch{{ID: epoch.ID{Group: id}, First: first, Closed: true}},
	}
}

// A seating is the stations that can take new seats in one tick.
type seating struct {
	available *plan.Seating
	anyone    *plan.Seating // all stations that run, since even one that is slow or failing is better than one that is away
	// moves is how many more groups may change seats where that is not urgent. Each change starts a copy of the group's frames.
	moves int
}

func (m *Manager) seatingAt(now node.Now) *seating {
	if m.seating != nil {
		return m.seating
	}
	var available, anyone []city.StationID
	for id := range m.Registry.ByID {
		if m.runs(now, id) {
			anyone = append(anyone, id)
		}
		if m.isAvailable(now, id) && !m.stations[id].bench.slowDisk {
			available = append(available, id)
		}
	}
	m.seating = &seating{m.Topology.NewSeating(available), m.Topology.NewSeating(anyone), 16 + len(m.View.Groups)/20 - m.countCopies(now)}
	if s := m.seating; m.hasSeveralMachines() {
		s.available.Running, s.anyone.Running = s.anyone, s.anyone
	}
	for _, g := range m.View.Groups {
		m.seating.count(nil, g.Members)
		m.seating.count(nil, g.Leaving)
	}
	return m.seating
}

// runs reports whether a station may be given a seat for want of a better station. It must have been alive for a while: after
// a change of leader or a partition, the first stations to be heard must not be taken for the only ones.
func (m *Manager) runs(now node.Now, id city.StationID) bool {
	member := m.Registry.ByID[id]
	return m.heard(now, id) != nil && !member.Draining && now.Mono-member.AliveSince > stalledAfter
}

// hasSeveralMachines reports whether a pair could be on two machines. One that is down counts, until its stations are drained or forgotten.
func (m *Manager) hasSeveralMachines() bool {
	return len(m.oneOfEachMachine(func(*nodes.Member) bool { return true })) >= epoch.Copies
}

// copyCountsFor bounds the time for which one group's copy of frames keeps others from starting, since it may be waiting for a
// station that is away.
const copyCountsFor = 2 * time.Minute

// countCopies returns in how many groups a station that has been given a seat is still copying the frames.
// After a district's outage nearly every group needs a copy, and all at once they would take the links and cores that live readings need.
func (m *Manager) countCopies(now node.Now) int {
	maps.DeleteFunc(m.movedAt, func(group city.StationID, at time.Duration) bool {
		copies := func(id city.StationID) bool {
			r := m.Registry.Report(now, id, group)
			return m.heard(now, id) != nil && (r == nil || r.Copying)
		}
		return now.Mono-at > copyCountsFor || !slices.ContainsFunc(m.View.Groups[group].Members, copies)
	})
	return len(m.movedAt)
}

func (s *seating) count(before, after []city.StationID) {
	s.available.Count(before, after)
	s.anyone.Count(before, after)
}

// addWhile appends the candidates in from that pass the test, until the list has three stations.
func addWhile(stations, from []city.StationID, test func(city.StationID) bool) []city.StationID {
	for _, id := range from {
		if len(stations) < city.GroupSize && !slices.Contains(stations, id) && test(id) {
			stations = append(stations, id)
		}
	}
	return stations
}

// addApart is like addWhile, but adds only stations whose machines allow them to join those in the list.
func (s *seating) addApart(stations, from []city.StationID, test func(city.StationID) bool) []city.StationID {
	// The list is tried twice, since a station that was passed over may join once one of another machine has.
	for _, id := range slices.Concat(from, from) {
		if s.anyone.Allows(id, stations) {
			stations = addWhile(stations, []city.StationID{id}, test)
		}
	}
	return stations
}

// own returns the station that usually writes the group.
func (g *group) own() city.StationID { return g.row.UsualWriter(g.id) }

func (g *group) isHeard(id city.StationID) bool { return g.heard(g.now, id) != nil }

// isFresh reports whether a station is heard, and has not missed a heartbeat.
func (g *group) isFresh(id city.StationID) bool {
	return g.isHeard(id) && g.now.Mono-g.Registry.ByID[id].LastSeen <= limits.MaxHeartbeatInterval*3/2
}

// isAvailable reports whether a station may be given a new seat.
func (m *Manager) isAvailable(now node.Now, id city.StationID) bool {
	s := m.heard(now, id)
	return s != nil && !s.unaware && now.Mono >= s.bench.until && !m.hasWrongClock(id) && m.Registry.Health(now, m.Registry.ByID[id]) == plan.Alive
}

// maxSkewMS is how far a station's clock may be off. It allows for a slow link, whose delay looks the same.
const maxSkewMS = 3000

func isNear(a, b int64) bool { return max(a-b, b-a) <= maxSkewMS }

// hasWrongClock reports whether a station's clock is too far from the stations' time. A leap that the station ignores counts too,
// since a restart would forget that it is false, unless half the stations have one.
func (m *Manager) hasWrongClock(id city.StationID) bool {
	member := m.Registry.ByID[id]
	return !isNear(member.ClockOffset, m.timeOffset) || member.Leap != 0 && !m.mostLeapt
}

// steady reports whether a station is a good choice for a writer or a backup: it is heard, and not benched, troubled or draining.
// A wrong clock rules it out only if another member's is wrong too. One wrong clock is put right by the other members', but two
// would outvote the third.
func (g *group) steady(id city.StationID) bool {
	s, member := g.heard(g.now, id), g.Registry.ByID[id]
	if s == nil || g.now.Mono < s.bench.until || member.Troubled() || member.Draining {
		return false
	}
	isWrongToo := func(other city.StationID) bool { return other != id && g.isHeard(other) && g.hasWrongClock(other) }
	return !g.hasWrongClock(id) || !slices.ContainsFunc(g.row.Members, isWrongToo)
}

func (g *group) health(id city.StationID) plan.Health {
	if member := g.Registry.ByID[id]; member != nil {
		return g.Registry.Health(g.now, member)
	}
	return plan.Dead
}

// wantedSeats returns the stations that should have the group's seats. It makes one kind of change at a time, the most urgent
// first: it replaces dead stations, then a draining one, then gives seats back to usual members, and last spreads the seats over
// machines and zones.
func (g *group) wantedSeats() []city.StationID {
	isDead := func(id city.StationID) bool { return g.health(id) == plan.Dead }
	if slices.ContainsFunc(g.row.Members, isDead) && g.canWait() && g.seatingAt(g.now).moves <= 0 {
		return g.row.Members
	}
	seats := g.substitute(g.row.Members, isDead)
	if e := g.newest(); e.Closed || e.Frozen {
		if !g.hasPair(addWhile(nil, seats, g.steady), seats) && !g.expectsStatus(seats) {
			seats = g.substitute(seats, func(id city.StationID) bool { return !g.steady(id) && id != g.own() || g.heard(g.now, id) == nil })
		}
		return seats
	}
	if g.hasNewcomer(seats) {
		return seats
	}
	seats = g.row.Members
	for _, id := range seats {
		if g.health(id) == plan.Draining && g.mayMove(seats, id) && g.seatingAt(g.now).moves > 0 {
			return g.substitute(seats, func(other city.StationID) bool { return other == id })
		}
	}
	if next := g.goHome(seats); !slices.Equal(next, seats) {
		return next
	}
	return g.spread(seats)
}

// hasPair reports whether two of some stations may save for a group. They must be on different machines, unless the cluster has
// only one, or the group's seats are all on one and have yet to be moved apart.
func (g *group) hasPair(stations, seats []city.StationID) bool {
	return len(stations) >= epoch.Copies && (!g.Topology.OnOneMachine(stations) || g.Topology.OnOneMachine(seats) || !g.hasSeveralMachines())
}

// Each group's spread over machines is checked once in spreadTicks ticks, since on a single machine every group would need it at every tick.
const spreadTicks = 8

// spread moves one seat away from a machine or a zone that has another of the group's seats, if a better station has become
// available since the seats were given.
func (g *group) spread(seats []city.StationID) []city.StationID {
	isAway := func(id city.StationID) bool { return !g.isHeard(id) }
	if (g.ticks+int(g.id))%spreadTicks != 0 || slices.ContainsFunc(seats, isAway) || !g.canWait() {
		return seats
	}
	s := g.seatingAt(g.now)
	for i, id := range slices.Backward(seats) {
		if id == g.own() || s.moves <= 0 || !g.mayMove(seats, id) {
			continue
		}
		if better, ok := s.available.FurtherApart(seats, i); ok {
			next := append(slices.Delete(slices.Clone(seats), i, i+1), better)
			if slices.Contains(g.row.InitialMembers, id) { // The usual members change too, or goHome would give the seat back.
				g.usual = slices.Clone(next)
			}
			return next
		}
	}
	return seats
}

// noteSeatsDue works out, for each station, the groups that need it in order to be on three machines again. A group counts until
// its last epoch on fewer machines has ended. The station is not healthy meanwhile, or an operator would go on to stop the next
// machine, which has two of that group's members.
func (m *Manager) noteSeatsDue(now node.Now) {
	due, others := map[city.StationID][]city.StationID{}, m.oneOfEachMachine(func(member *nodes.Member) bool { return member.Alive(now) })
	for group, row := range m.View.Groups {
		if row.Retired {
			continue
		}
		isNeeded := func(id city.StationID) bool {
			return m.Topology.WouldSpread(id, row.Members) || slices.ContainsFunc(row.Epochs, func(e epoch.Epoch) bool {
				return !e.Closed && !e.Fenced && m.Topology.WouldSpread(id, stationsOf(e.Members))
			})
		}
		told := false
		for _, id := range addWhile([]city.StationID{row.UsualWriter(group)}, row.InitialMembers, func(city.StationID) bool { return true }) {
			unaware := slices.Contains(m.seatsDue[id], group) && slices.Contains(row.Members, id) && m.Registry.Report(now, id, group) == nil
			if member := m.Registry.ByID[id]; member != nil && !member.Draining && (isNeeded(id) || unaware) {
				due[id], told = append(due[id], group), told || member.Alive(now)
			}
		}
		// If no usual member is waiting, a station of another machine must. The usual member may be gone, or the group may never
		// have had one there.
		if at := slices.IndexFunc(others, isNeeded); at >= 0 && !told {
			due[others[at]] = append(due[others[at]], group)
		}
	}
	m.seatsDue, m.machinesSeen = due, others
}

// seatsDueTo returns how many groups wait for a station. If the station is the first to be heard of a second or third machine,
// that is worked out at once, and not at the next tick.
func (m *Manager) seatsDueTo(now node.Now, id city.StationID) int {
	if len(m.machinesSeen) < city.GroupSize && !m.Topology.SharesMachine(id, m.machinesSeen) {
		m.noteSeatsDue(now)
	}
	return len(m.seatsDue[id])
}

// oneOfEachMachine returns up to three stations that pass the test, each on a different machine. So if a
// group's members share a machine, the result includes a machine without any member, if there is one.
func (m *Manager) oneOfEachMachine(test func(*nodes.Member) bool) (stations []city.StationID) {
	machines := map[string]bool{}
	for _, member := range m.Registry.All {
		works := member.Role == view.Station && test(member) && !member.Draining && !member.Banned
		if works && !machines[member.Machine] {
			stations, machines[member.Machine] = append(stations, member.Station), true
		}
		if len(stations) == city.GroupSize {
			break
		}
	}
	return stations
}

// canWait reports whether replacing one of the group's stations is not urgent: the group runs, no member is banned, and two
// members have all its frames.
func (g *group) canWait() bool {
	holders := 0
	for _, id := range g.row.Members {
		if member := g.Registry.ByID[id]; member != nil && member.Banned {
			return false
		}
		r := g.Registry.Report(g.now, id, g.id)
		holders += count(r != nil && !r.Copying)
	}
	return holders >= epoch.Copies && !g.newest().Closed && !g.newest().Frozen
}

// An awaited is a process that has sent heartbeats, but no status yet.
type awaited struct {
	run   uint64
	since time.Duration
}

// expectsStatus reports whether one of some stations has only just started, so that it is about to be heard.
func (g *group) expectsStatus(seats []city.StationID) (expects bool) {
	for _, id := range seats {
		member := g.Registry.ByID[id]
		if member == nil || !member.Alive(g.now) || g.heard(g.now, id) != nil {
			continue
		}
		if g.awaited[id].run != member.Run {
			g.awaited[id] = awaited{member.Run, g.now.Mono}
		}
		expects = expects || g.now.Mono-g.awaited[id].since < limits.NodeTimeout
	}
	return expects
}

// substitute replaces the unwanted stations, as far as others are available. Usual members come first, or the seat would soon move again.
func (g *group) substitute(seats []city.StationID, unwanted func(city.StationID) bool) []city.StationID {
	if !slices.ContainsFunc(seats, unwanted) {
		return seats
	}
	s := g.seatingAt(g.now)
	isBack := func(id city.StationID) bool {
		return !slices.Contains(seats, id) && g.isAvailable(g.now, id) && !g.stations[id].bench.slowDisk
	}
	next := s.addApart(slices.DeleteFunc(slices.Clone(seats), unwanted), append([]city.StationID{g.own()}, g.row.InitialMembers...), isBack)
	next = s.addApart(s.available.Fill(next), seats, g.isHeard)
	next = s.addApart(next, seats, func(id city.StationID) bool { return g.health(id) != plan.Dead })
	always := func(city.StationID) bool { return true }
	return addWhile(s.addApart(s.anyone.Fill(next), seats, always), seats, always) // The outer addWhile keeps seats that already share a machine.
}

// goHome gives substitutes' seats back to the group's own station, and to its other usual
// members. As many seats move at once as still leaves one member that has the frames.
func (g *group) goHome(seats []city.StationID) []city.StationID {
	usual := func(id city.StationID) bool { return id == g.own() || slices.Contains(g.row.InitialMembers, id) }
	staying, back := slices.Clone(seats), []city.StationID{}
	for _, id := range append([]city.StationID{g.own()}, g.row.InitialMembers...) {
		isWanted := g.isAvailable(g.now, id) || g.runs(g.now, id) && g.Topology.WouldSpread(id, seats)
		if slices.Contains(seats, id) || slices.Contains(back, id) || !isWanted {
			continue
		}
		// Take the seat of a substitute that is away, or else of any substitute. The group's own station may take any seat.
		at := slices.IndexFunc(staying, func(other city.StationID) bool { return !usual(other) && g.heard(g.now, other) == nil })
		if at < 0 {
			at = slices.IndexFunc(staying, func(other city.StationID) bool { return !usual(other) && g.mayMove(staying, other) })
		}
		if id == g.own() && !slices.ContainsFunc(staying, func(other city.StationID) bool { return !usual(other) }) {
			at = len(staying) - 1
		}
		// If the station would be the second on its machine, it must take the seat of the first.
		s := g.seatingAt(g.now)
		isBeside := func(other city.StationID) bool { return !s.anyone.Allows(id, []city.StationID{other}) }
		if first := slices.IndexFunc(staying, isBeside); first >= 0 {
			at = slices.IndexFunc(staying, func(other city.StationID) bool { return isBeside(other) && !usual(other) })
			if at < 0 && id == g.own() {
				at = first
			}
		}
		if at >= 0 && s.anyone.Allows(id, back) && g.mayMove(staying, staying[at]) && s.moves > 0 {
			staying, back = slices.Delete(staying, at, at+1), append(back, id)
		}
	}
	return append(staying, back...)
}

func (g *group) hasNewcomer(seats []city.StationID) bool {
	return slices.ContainsFunc(seats, func(id city.StationID) bool { return !slices.Contains(g.row.Members, id) })
}

// take gives the group's seats to some stations, with its own station first. It does nothing unless one of them is new.
func (g *group) take(seats []city.StationID) {
	if !g.hasNewcomer(seats) {
		return
	}
	seats = slices.Clone(seats)
	slices.SortStableFunc(seats, func(a, b city.StationID) int { return count(b == g.own()) - count(a == g.own()) })
	s := g.seatingAt(g.now)
	s.count(g.row.Members, seats)
	s.moves--
	g.movedAt[g.id] = g.now.Mono
	for _, id := range g.row.Members {
		if left := g.stations[id]; left != nil && !slices.Contains(seats, id) && g.health(id) == plan.Dead {
			left.unaware = true
		}
	}
	g.Log.Info("changing a group", "group", g.id, "members", seats, "before", g.row.Members)
	g.row.Members, g.changed = seats, true
	if g.usual != nil {
		slices.SortStableFunc(g.usual, func(a, b city.StationID) int { return count(b == g.own()) - count(a == g.own()) })
		g.row.InitialMembers = g.usual
	}
}
