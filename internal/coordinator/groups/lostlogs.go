package groups

import (
	"maps"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/coordinator/state"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/trust"
	"github.com/gridline/gridline/internal/platform/wire"
)

// If all members of a group lose their disks, they look like a new group. If all are restored from old copies, they look
// like survivors of a power cut. Either way they would seal the lost seconds as empty, and only an outside record can reveal
// it. So the coordinators store each log's commit index in the view. A member that cannot find the log up to that index
// stays in recovery and reports the log as lost, and the group gets a new epoch.
//
// The index is recorded before a log may save anything, whenever a member
// starts, and periodically, for the case that the coordinators go down with the members.

// All commit indexes are recorded every recordEvery. Many nodes are sent each, which all at once could fill a narrow
// link for seconds. So in a city of over twice groupsPerTurn, so many groups take their turn at half that interval.
const (
	recordEvery   = 10 * time.Second
	groupsPerTurn = 33
)

func recordingTurns(groups int) (turns int, interval time.Duration) {
	if groups > 2*groupsPerTurn {
		return groups / groupsPerTurn, recordEvery / 2
	}
	return 1, recordEvery
}

// commitIndexes tracks the highest commit index reported for each log, and writes it to the view.
type commitIndexes struct {
	view       *view.View
	highest    map[control.GroupRef]progress
	newLogs    []city.StationID // they cannot save readings until their indexes are written
	nextTurnAt time.Duration
	turn       int // how many there have been; the first is of all groups
}

// progress is how far a log had got at one moment.
type progress struct {
	committed, term uint64
	sealed          reading.Second
}

// record takes the commit index from a station's report.
func (c *commitIndexes) record(g *wire.GroupLoad) {
	ref := control.GroupRef{Group: g.Group, Epoch: g.Epoch}
	if row, exists := c.view.Groups[g.Group]; exists && row.Epoch == g.Epoch && g.Committed > c.highest[ref].committed {
		if view.Contradicted(g.Jumps, row.Committed, row.Term, row.Sealed) >= 0 {
			return // The record must stay until voidLostSeconds has seen it.
		}
		c.highest[ref] = progress{g.Committed, g.Term, g.Sealed}
		if row.Bootstrapping {
			c.newLogs = append(c.newLogs, g.Group)
		}
	}
}

// write adds the indexes that are due to b. A group's index is written together with the registration of any of its members.
// A station cannot start before it sees its registration, so it always sees that index too.
func (c *commitIndexes) write(now node.Now, b *state.Batch) {
	groups := c.view.Groups
	periodic := now.Mono >= c.nextTurnAt
	turns, interval := recordingTurns(len(groups))
	registering := map[city.StationID]bool{}
	for _, n := range b.Nodes.Put {
		if n.Role == view.Station {
			registering[n.Station] = true
		}
	}
	registers := func(station city.StationID) bool { return registering[station] }
	due := c.newLogs
	if periodic || len(registering) > 0 {
		due = slices.Collect(maps.Keys(groups))
	}
	for _, id := range due {
		row, exists := state.LookUp(groups, &b.Groups, id)
		inTurn := periodic && (c.turn == 0 || int(id)%turns == c.turn%turns)
		if !exists || !inTurn && !row.Bootstrapping && !slices.ContainsFunc(row.Members, registers) {
			continue
		}
		if p := c.highest[control.GroupRef{Group: id, Epoch: row.Epoch}]; p.committed > row.Committed {
			row.Committed, row.Term, row.Sealed = p.committed, p.term, max(row.Sealed, p.sealed)
			row.Bootstrapping = false
			state.Put(&b.Groups, id, row)
		}
	}
	c.newLogs = nil
	if periodic {
		c.nextTurnAt = now.Mono + interval
		c.turn++
	}
}

// replaceLostLogs starts a new epoch for each group whose log most members report as lost. Those members stay in recovery
// and do not vote, so the old epoch can commit nothing more. But former members, and the earlier processes of those that were started
// elsewhere, may still be running it. It is then given up as if by an operator, so that the new log waits for their leases to end.
func (gm *Manager) replaceLostLogs(now node.Now, b *state.Batch) {
	if !gm.Registry.AnyLogInTrouble(now) {
		return
	}
	for _, id := range slices.Sorted(maps.Keys(gm.View.Groups)) {
		g := gm.row(b, id)
		if g.GivenUp || !gm.isLost(now, id, g, g) {
			continue
		}
		if _, leader := gm.Registry.GroupLeader(now, id); leader != nil || !gm.mayBegin(now, id, g.Members) {
			continue
		}
		gm.Log.Error("saved readings are lost, so the group begins a new log", "group", id, "members", g.Members, "epoch", g.Epoch)
		if len(with(g.Unfenced, slices.Concat(g.Rebooted, g.Leaving)...)) > 1 {
			gm.markGivenUp(now, b, id, g)
			continue
		}
		state.Put(&b.Groups, id, gm.afterLoss(now, id, g, g.Members))
	}
}

// voidLostSeconds notices a loss after the fact, when members have started from old copies and nobody has told them so in time. They sealed
// all the seconds since the copies at once, as after an outage. Either that jump contradicts the record, or a witness has since shown them the loss.
//
// The log is then stopped for a successor, because it may have forgotten slot transfers too.
func (gm *Manager) voidLostSeconds(now node.Now, b *state.Batch) {
	if !gm.Registry.AnyLogInTrouble(now) {
		return
	}
	for _, id := range slices.Sorted(maps.Keys(gm.View.Groups)) {
		g := gm.row(b, id)
		contradicting := func(jump view.Jump) bool {
			return view.Contradicted([]view.Jump{jump}, g.Committed, g.Term, g.Sealed) >= 0
		}
		if jump, r := gm.mostReportJump(now, id, g, contradicting); r != nil {
			g.Committed, g.Term, g.Sealed, g.Stopping = r.Committed, 0, jump.Through, true
			delete(gm.indexes.highest, control.GroupRef{Group: id, Epoch: g.Epoch})
			g = gm.withVoid(id, g, jump)
			state.Put(&b.Groups, id, g)
		}
		shown := func(jump view.Jump) bool { return jump.Lost && !g.HasVoided(jump) }
		for log := range g.Logs {
			if jump, r := gm.mostReportJump(now, id, log, shown); r != nil {
				g.Stopping = g.Stopping || log.Epoch == g.Epoch
				g = gm.withVoid(id, g, jump)
				state.Put(&b.Groups, id, g)
			}
		}
	}
}

// maxLoneJumps is how many jumps a row may have for one member's report to add another. They fill a tenth of the largest row.
const maxLoneJumps = 16384

// keepJumps adds to the rows that b writes the jumps which most members doubt. No row is written for them alone.
// A jump leaves a row only when no witness can have an untested note of it.
func (gm *Manager) keepJumps(now node.Now, b *state.Batch) {
	for id, g := range b.Groups.Put {
		if extra := len(g.Jumps) - view.KeptJumps; extra > 0 && gm.allWitnessesHeard(now, id, g) {
			g.Jumps = g.Jumps[extra:]
		}
		for log := range gm.View.Groups[id].Logs {
			for _, r := range gm.Registry.Reports(now, id, log) {
				for _, jump := range r.Doubted[:min(len(r.Doubted), view.KeptJumps)] {
					// One member's word is enough for the record, and so for a jump which that passes, if no other can second it.
					passed := log.Epoch == g.Epoch && gm.firstUnrecorded(log) <= jump.From && jump.Through <= g.Sealed && len(g.Jumps) < maxLoneJumps
					alone := r.Voting && !gm.Registry.MostReport(now, id, log, func(r *wire.GroupLoad) bool { return r.Voting })
					if passed && alone || gm.Registry.MostReport(now, id, log, func(r *wire.GroupLoad) bool { return slices.Contains(r.Doubted, jump) }) {
						g.Jumps = g.WithJumps(view.LogJump{Epoch: log.Epoch, Jump: jump})
					}
				}
			}
		}
		b.Groups.Put[id] = g
	}
}

// firstUnrecorded returns the first second of a log that its row does not say was sealed. A new log's record is one member's word, or none.
func (gm *Manager) firstUnrecorded(log view.Group) reading.Second {
	return max(log.Sealed+1, log.First, gm.View.Cluster.First)
}

// allWitnessesHeard reports whether the leader of each of a group's logs has tested all their notes.
// They must be in touch with the coordinators too, since they test their notes of dropped logs themselves.
func (gm *Manager) allWitnessesHeard(now node.Now, id city.StationID, g view.Group) bool {
	for log := range g.Logs {
		if !slices.ContainsFunc(gm.Registry.Reports(now, id, log), func(r *wire.GroupLoad) bool { return r.Leading && len(r.Unsettled) == 0 }) {
			return false
		}
	}
	return !slices.ContainsFunc(node.CommitWitnesses(gm.View, id), func(name string) bool { return !gm.Registry.ByName[name].Alive(now) })
}

// unsavedJumps returns those that a lost log has made since it was last recorded, up to its last second.
// They came with the newest seal that a member has reported. That is one station's word, so it counts for no earlier seconds.
func (gm *Manager) unsavedJumps(id city.StationID, g view.Group, last reading.Second) (jumps []view.LogJump) {
	seen := gm.seals[id]
	if g.Sealed == 0 || !seen.holdsFor(g) {
		return nil
	}
	for _, jump := range seen.jumps {
		jump.From, jump.Through, jump.Lost = max(jump.From, gm.firstUnrecorded(g)), min(jump.Through, last), false
		if jump.From <= jump.Through {
			jumps = append(jumps, view.LogJump{Epoch: g.Epoch, Jump: jump})
		}
	}
	return jumps
}

// NoteLosses takes the notes in a witness's heartbeat, which show that logs had lost entries before they were dropped.
func (gm *Manager) NoteLosses(notary trust.Notary, witness string, notes []wire.CommitNote) {
	for _, n := range notes {
		isOfLog := func(other wire.CommitNote) bool { return other.Group == n.Group && other.Epoch == n.Epoch }
		_, found := gm.View.Groups[n.Group].DroppedLoss(n.Epoch, n.Committed, n.Term, n.Sealed)
		if found && !slices.ContainsFunc(gm.losses, isOfLog) && !node.Invented(notary, gm.View, witness, n) {
			gm.losses = append(gm.losses, n)
		}
	}
}

func (gm *Manager) voidDroppedLosses(b *state.Batch) {
	for _, n := range gm.losses {
		g := gm.row(b, n.Group)
		if jump, found := g.DroppedLoss(n.Epoch, n.Committed, n.Term, n.Sealed); found {
			state.Put(&b.Groups, n.Group, gm.withVoid(n.Group, g, jump))
		}
	}
	gm.losses = nil
}

// mostReportJump returns a jump that passes a test, with its report, if most members report one that passes and has all its seconds.
// So a stolen member cannot stretch a jump that another has reported. Of the members' first such jumps it is the longest.
func (gm *Manager) mostReportJump(now node.Now, id city.StationID, log view.Group, test func(view.Jump) bool) (jump view.Jump, report *wire.GroupLoad) {
	for _, r := range gm.Registry.Reports(now, id, log) {
		i := slices.IndexFunc(r.Jumps, test)
		if i < 0 || r.Jumps[i].From > r.Jumps[i].Through {
			continue
		}
		first := r.Jumps[i]
		covers := func(other view.Jump) bool { return other.Has(first.From) && other.Has(first.Through) && test(other) }
		longest := report == nil || first.Through-first.From >= jump.Through-jump.From
		if longest && gm.Registry.MostReport(now, id, log, func(r *wire.GroupLoad) bool { return slices.ContainsFunc(r.Jumps, covers) }) {
			jump, report = first, r
		}
	}
	return jump, report
}

// withVoid returns a row in which a jump's seconds are void, and the later ones that the log may have had readings of. The
// jump lags by the grace, which may be longer than the time for which the members are known to have waited before they started.
func (gm *Manager) withVoid(id city.StationID, g view.Group, jump view.Jump) view.Group {
	open := max(0, reading.SecondOf(int64(gm.City.GraceMS))+1+epochLead)
	lost := view.Span{From: control.DoubtedFrom(jump), Through: jump.Through + open}
	gm.Log.Error("saved readings are lost, so the group begins a new log, and the seconds that it sealed again are void",
		"group", id, "from", lost.From, "through", lost.Through)
	g.Void = append(slices.Clip(g.Void), lost)
	g.LostAt = max(g.LostAt, lost.Through+1)
	return g
}

// LostLogs counts the groups whose log was given up so recently that a window may still need the old one.
func (gm *Manager) LostLogs(now node.Now) (n int) {
	for _, g := range gm.View.Groups {
		if g.LostAt != 0 && g.LostAt > gm.Clock.Second(now)-reading.Second(gm.City.RetentionS) {
			n++
		}
	}
	return n
}
