// Package epochs decides which processes keep each group's readings, and for which seconds.
//
// Every second the Manager takes each group's rows through these steps, and at once when a heartbeat has news for them:
//
//   - it takes in what the members have reported (reports.go), and raises the record (progress.go);
//   - it freezes and fences an epoch that has stalled, opens the next, and closes the old one (recover.go), or gives it up (lost.go);
//   - it hands a running epoch over when other processes should have it (handover.go, seats.go);
//   - it takes the shards that are moving a step further, and retires a group that has long had none (moves.go, retire.go);
//   - it forgets the epochs that are older than the retention (rows.go).
//
// Safety rests on package epoch, which says where an epoch may start and what a closed one holds, and on two rules here: a grant
// comes only from committed rows, and an epoch is frozen at the newest ceilings (progress.go). All else is about time alone.
// A group's decisions use only its own stations' reports, so none waits for most of the city.
//
// # Words
//
// Besides the words of docs/replication.md, this package uses these:
//   - An epoch is pending until its first second is known. It is frozen while its ceilings are not raised, which can be undone.
//     It is fenced once its members are asked to stop for good, and closed once its last second is settled. A close may instead
//     resume it, with the stations' present processes.
//   - A group's seats are the three stations that keep its frames, and its usual members those that have the seats when all is
//     well. Its own station is its usual writer. A substitute has the seat of a usual member, and a guest is a member of an epoch
//     that has no seat.
//   - A station is heard while the process that holds its name is alive and has sent a status. It testifies when it reports its
//     log of a fenced epoch, which is its evidence.
//   - A station is benched, and gets no new seat, for a while after it has failed a pair.
//   - A stamp is a log's durable position, which a writer sends the mergers with each frame. It disproves a close that took an
//     older log.
//   - A grant is the reply to a station's heartbeat that raises its epochs' ceilings.
//   - An epoch's reach is the greatest age of a delayed reading that its writers may log.
//   - The stations' time is the time on which the stations' clocks agree. A leap is a sudden step ahead of a clock.
package epochs

import (
	"maps"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/coordinator/nodes"
	"github.com/gridline/gridline/internal/coordinator/state"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/clustertime"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

// A Manager decides the epochs of all groups, for one term of the leading coordinator.
type Manager struct {
	nodes.Cluster
	oldData
	committed *state.Progress
	inherited epoch.Ceilings // the ceilings at the term's start

	stations map[city.StationID]*station
	awaited  map[city.StationID]awaited
	seatsOf  map[city.StationID][]city.StationID   // by station: the groups in which it has had a seat in this term
	seen     map[string]map[epoch.ID]wire.SeenSeal // by merger: how far the epochs that are being closed had got
	mergers  map[city.StationID][]string           // by shard
	watches  map[epoch.ID]*watch                   // of the epochs that are not closed
	movedAt  map[city.StationID]time.Duration      // by group: when its seats last changed, for as long as its frames are being copied
	seatsDue map[city.StationID][]city.StationID   // by station: the groups that wait for it, as of the last tick (see noteSeatsDue)
	records  records
	moves
	news map[city.StationID]bool // the groups that should not wait for the next tick

	disproofs map[city.StationID][]epoch.Stamp // by group: the stamps that disprove a close, until the group is next decided
	masks     []control.Mask                   // the masks that the disproofs have led to

	machinesSeen []city.StationID // one live station of each of up to three machines, when seatsDue was worked out

	timeKnown   bool
	timeOffset  int64 // the stations' time minus the leader's monotonic clock, in milliseconds
	timeAt      time.Duration
	mostLeapt   bool  // at least half of the live stations ignore a leap
	noted       int64 // notedMillis, as of timeAt
	aged        int64 // the time by which epochs are forgotten, in Unix milliseconds
	lastTick    time.Duration
	ticks       int
	ceilingsDue time.Duration
	bannedAt    time.Duration // when a ban last changed
	seating     *seating      // made once in each tick, when it is first needed
}

// NewManager returns the manager for a new term. The manager keeps the pointer to the committed progress, and so sees later commits.
func NewManager(now node.Now, c nodes.Cluster, committed *state.Progress) *Manager {
	return &Manager{
		Cluster: c, oldData: newOldData(c.View), committed: committed, inherited: committed.Ceilings, records: loadRecords(now, committed), lastTick: now.Mono,
		stations: map[city.StationID]*station{}, seen: map[string]map[epoch.ID]wire.SeenSeal{},
		awaited: map[city.StationID]awaited{}, seatsOf: map[city.StationID][]city.StationID{},
		disproofs: map[city.StationID][]epoch.Stamp{},
		watches:   map[epoch.ID]*watch{}, news: map[city.StationID]bool{}, movedAt: map[city.StationID]time.Duration{},
	}
}

// Due reports whether there is something to decide that should not wait for a tick.
func (m *Manager) Due() bool { return m.timeKnown && len(m.news) > 0 }

// Decide adds the manager's decisions to b: for every group at a tick, and otherwise for the groups with news. Nothing may change b's groups afterwards.
func (m *Manager) Decide(now node.Now, b *state.Batch, tick bool) {
	if tick || !m.timeKnown {
		m.readTime(now)
	}
	if tick || m.seatsDue == nil {
		m.noteSeatsDue(now)
	}
	switch {
	case !m.timeKnown:
	case tick:
		m.tick(now, b)
	default:
		m.raiseCeilings(now, b)
		for _, id := range slices.Sorted(maps.Keys(m.news)) {
			m.decideGroup(now, b, id, 0)
		}
	}
	clear(m.news)
	if m.timeKnown {
		m.advanceMoves(now, b, tick)
	}
	m.noteBorrowers(b)
	m.deriveRows(b)
}

func (m *Manager) tick(now node.Now, b *state.Batch) {
	// Time in which the leader did not run says nothing about the groups.
	elapsed := min(now.Mono-m.lastTick, nodes.TickInterval*3/2)
	m.lastTick, m.ticks, m.seating = now.Mono, m.ticks+1, nil
	m.raiseCeilings(now, b)
	m.age(now, elapsed)
	m.judgeDisks(now)
	for _, member := range m.Registry.ByID {
		member.OutOfTouch = false
	}
	for _, id := range slices.Sorted(maps.Keys(m.View.Groups)) {
		m.decideGroup(now, b, id, elapsed)
	}
	m.forgetMoves(b)
	m.records.write(now, b)
}

// readTime notes the stations' time, or that it is not known. The time is never taken from the centre's clocks, since an epoch
// that is opened far ahead cannot be taken back.
func (m *Manager) readTime(now node.Now) {
	if m.timeAt != 0 && now.Mono-m.timeAt < nodes.TickInterval/10 {
		return
	}
	millis, known := m.StationTime(now)
	clocks := m.Registry.Clocks(now, slices.Collect(maps.Keys(m.Registry.ByID)))
	// Most stations are down, and the centre's clocks contradict the rest. Three stations that agree will then do.
	if !known && now.Mono-m.Registry.Started > stalledAfter {
		millis, known = agreedTime(clocks)
	}
	// One station may share its machine, and so its wrong clock, with most of the centre. So if other stations are heard, a new
	// time needs two stations' clocks, unless one of the tests below confirms it.
	if before := m.millis(now); known && (!m.timeKnown || !isNear(millis, before)) && countNear(clocks, millis) < min(2, len(clocks)) &&
		!m.isInherited(now, millis, clocks) && !m.isCarried(now, millis) && !m.isAloneInReach(now, millis, clocks) && (m.timeKnown || !m.Registry.TwoKernelsSay(now, millis)) {
		millis, known = before, m.timeKnown && countNear(clocks, before) > 0
	}
	m.timeKnown, m.timeOffset, m.timeAt = known, millis-now.Mono.Milliseconds(), now.Mono
	m.noted = m.notedMillis()
	leapt := 0
	for _, member := range m.Registry.ByID {
		leapt += count(member.Leap != 0 && member.Alive(now))
	}
	m.mostLeapt = 2*leapt >= len(clocks)
}

// isInherited reports whether a time that a new leader is offered fits the ceilings that the last leader set just before this
// term.
//
// No slower clock may fit them too, or this time could be ahead. And a station that shows this time must have been running since
// then: a machine without a clock battery starts at the time at which it stopped, however long ago that was.
func (m *Manager) isInherited(now node.Now, millis int64, clocks []int64) bool {
	fits := func(clock int64) bool {
		left := m.committed.Ceilings.Short.Millis() - (clock - (now.Mono - m.Registry.Started).Milliseconds())
		return 0 <= left && left <= epoch.ShortCeilingMS
	}
	if m.timeKnown || !fits(millis) || slices.ContainsFunc(clocks, func(clock int64) bool { return !isNear(clock, millis) && clock < millis && fits(clock) }) {
		return false
	}
	takesPart := func(r epoch.Report) bool { return r.First != 0 && r.Role != epoch.Stopped }
	for id := range m.stations {
		if s := m.heard(now, id); s != nil && isNear(now.Mono.Milliseconds()+m.Registry.ByID[id].ClockOffset, millis) && slices.ContainsFunc(s.Reports, takesPart) {
			return true
		}
	}
	return false
}

// isCarried reports whether a new leader's time agrees with the time of the last grant, as carried forward by every live station
// that had a grant. Stations carry that time by their monotonic clocks, so a wrong wall clock plays no part.
func (m *Manager) isCarried(now node.Now, millis int64) bool {
	var carried []int64
	for _, member := range m.Registry.ByID {
		if member.Alive(now) && member.GrantedOffset != 0 {
			carried = append(carried, now.Mono.Milliseconds()+member.GrantedOffset)
		}
	}
	return !m.timeKnown && len(carried) > 0 && countNear(carried, millis) == len(carried)
}

// isAloneInReach reports whether a time that a new leader is offered is the only possible one, since every clock that differs
// shows a time which the store proves to be past.
func (m *Manager) isAloneInReach(now node.Now, millis int64, clocks []int64) bool {
	isPast := func(clock int64) bool { return clock < m.storedMillis(now)-maxSkewMS }
	isRival := func(clock int64) bool { return !isNear(clock, millis) && !isPast(clock) }
	return !m.timeKnown && !isPast(millis) && slices.ContainsFunc(clocks, isPast) && !slices.ContainsFunc(clocks, isRival)
}

func countNear(clocks []int64, millis int64) (n int) {
	for _, clock := range clocks {
		n += count(isNear(clock, millis))
	}
	return n
}

// agreedTime returns the median of some clocks, if most of them and at least three say it.
func agreedTime(clocks []int64) (millis int64, agreed bool) {
	if len(clocks) == 0 {
		return 0, false
	}
	slices.Sort(clocks)
	millis, agreeing := clocks[len(clocks)/2], 0
	for _, clock := range clocks {
		agreeing += count(clustertime.Agree(clock, millis))
	}
	return millis, agreeing >= 3 && 2*agreeing > len(clocks)
}

// millis returns the stations' time.
func (m *Manager) millis(now node.Now) int64 { return now.Mono.Milliseconds() + m.timeOffset }

// surelyMillis returns the earlier of the stations' time and the leader's own. That time has come unless both are ahead.
func (m *Manager) surelyMillis(now node.Now) int64 { return min(m.millis(now), now.Wall) }

// A group is one group's row while it is being decided.
type group struct {
	*Manager
	now node.Now
	b   *state.Batch

	id      city.StationID
	row     view.Group // a copy whose epochs may be changed, and have their newest records
	replies []epoch.Reply
	changed bool             // the row must be written
	usual   []city.StationID // if set, the stations that become the group's usual members once they have taken its seats
}

// openGroup returns a group as it will be once b is committed.
func (m *Manager) openGroup(now node.Now, b *state.Batch, id city.StationID) *group {
	g := &group{Manager: m, now: now, b: b, id: id}
	g.row, _ = state.LookUp(m.View.Groups, &b.Groups, id)
	g.row.Epochs = slices.Clone(g.row.Epochs)
	for e := range g.unclosed {
		if r, has := m.records.of[e.ID]; has && r.Second > e.Record.Second {
			e.Record = r
		}
		g.replies = m.appendReplies(g.replies, now, e)
	}
	return g
}

// decideGroup takes a group through all steps. Elapsed is the time since the last tick, or 0 between ticks.
func (m *Manager) decideGroup(now node.Now, b *state.Batch, id city.StationID, elapsed time.Duration) {
	g := m.openGroup(now, b, id)
	if m.Upgrade.Decide(now.Mono, reading.SecondOf(m.millis(now)), id, &g.row) {
		state.Put(&b.Groups, id, g.row)
	}
	if len(g.row.Epochs) == 0 || len(g.row.Members) == 0 {
		return
	}
	g.takeReports()
	g.extendReach()
	g.stopStalled(elapsed)
	g.closeFenced()
	g.takeDisproofs()
	g.openNext()
	g.handOver()
	g.forgetOld()
	g.retire()
	if g.changed {
		state.Put(&b.Groups, id, g.row)
	}
}

// unclosed yields the epochs that are pending, open or in doubt, oldest first.
func (g *group) unclosed(yield func(*epoch.Epoch) bool) {
	for i := range g.row.Epochs {
		if e := &g.row.Epochs[i]; !e.Closed && !yield(e) {
			return
		}
	}
}

func (g *group) newest() *epoch.Epoch { return &g.row.Epochs[len(g.row.Epochs)-1] }

// add appends an epoch to the group's row. If first is 0, the epoch is pending until a hand-over gives it a first second.
func (g *group) add(members []epoch.Process, first reading.Second) {
	g.row.Epochs = append(g.row.Epochs, epoch.Epoch{
		ID: epoch.ID{Group: g.id, Number: g.newest().Number + 1}, Members: members, Together: g.seatsTogether(members), First: first,
		Shards:   city.ListShards(g.wantedShards(), g.id),
		GracesMS: []int{g.View.City.GraceMS}, LateS: g.View.City.Schedule.Late(), Version: epoch.VersionIn(g.View.Cluster.Version), Ceilings: g.ceilings(g.b), Reaches: g.newest().Reaches,
	})
	g.changed = true
}
