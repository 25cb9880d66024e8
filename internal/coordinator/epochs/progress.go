package epochs

import (
	"cmp"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/coordinator/state"
	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

// This file keeps what is committed every few seconds: the cluster's ceilings, and each epoch's record.

const (
	// Ticks are a little over a second apart, so a period is taken as over slightly early.
	ceilingPeriod = epoch.CeilingPeriodMS*time.Millisecond - 100*time.Millisecond
	recordPeriod  = epoch.RecordPeriod*time.Second - 100*time.Millisecond
	// A running epoch's stored record can be this old: a period until it is reported, and another until it is written.
	storedRecordLagMS = 2*epoch.RecordPeriod*1000 + 3000
	// groupsPerShard is how many groups' records share a row of the store. In this file a shard is such a row, and not a set of
	// cells.
	groupsPerShard = 256
)

// raiseCeilings adds new ceilings for the whole cluster to b, once in a ceilingPeriod. They never fall.
func (m *Manager) raiseCeilings(now node.Now, b *state.Batch) {
	if now.Mono < m.ceilingsDue {
		return
	}
	m.ceilingsDue = now.Mono + ceilingPeriod
	short := reading.SecondOf(m.millis(now) + epoch.ShortCeilingMS)
	long := reading.SecondOf(m.millis(now)) + m.View.City.Autonomy()
	b.Progress.Ceilings = higher(m.committed.Ceilings, epoch.Ceilings{Short: short, Long: max(short, long)})
}

// LastRan returns about when the cluster last ran before this term, or 0 if nothing tells. After an upgrade from Raft logs, it
// reports false until those have told when they stopped.
func (m *Manager) LastRan() (reading.Second, bool) {
	if stop, known := m.Upgrade.Stop(); stop != 0 || !known {
		return stop, known
	}
	return max(0, m.inherited.Short-epoch.ShortCeilingMS/1000), true
}

// maxUnseenOutageMS is how far behind the centre's clocks a time may be, and still pass for the present.
const maxUnseenOutageMS = 60_000

// ReachedMillis returns a time that has surely come, for a leader that hears no station. It returns 0 while the stations may yet
// be heard. The time leaves out any period without a leader, and recent says that by the centre's clocks this period was short.
func (m *Manager) ReachedMillis(now node.Now) (millis int64, recent bool) {
	if m.inherited.Short == 0 || now.Mono-m.Registry.Started <= limits.NodeTimeout {
		return 0, false
	}
	millis, centre := m.storedMillis(now), m.Registry.CentreTime(now)
	return min(millis, centre), max(centre-millis, millis-centre) <= maxUnseenOutageMS
}

// storedMillis returns the time at which the last leader set the ceilings, plus the length of this term.
func (m *Manager) storedMillis(now node.Now) int64 {
	return m.inherited.Short.Millis() - epoch.ShortCeilingMS + (now.Mono - m.Registry.Started).Milliseconds()
}

// ceilings returns the cluster's ceilings, as they will be once b is committed.
func (m *Manager) ceilings(b *state.Batch) epoch.Ceilings {
	return higher(m.committed.Ceilings, b.Progress.Ceilings)
}

func higher(a, b epoch.Ceilings) epoch.Ceilings {
	return epoch.Ceilings{Short: max(a.Short, b.Short), Long: max(a.Long, b.Long)}
}

// Grant returns the reply to a station's heartbeat: the committed ceilings, for those of its epochs that are not frozen, and the
// stations' time. It returns nil until that time is known.
//
// A grant needs no proof that this coordinator still leads. Its ceilings are committed, so a later leader freezes an epoch at
// ceilings that are at least as high.
func (m *Manager) Grant(now node.Now, id city.StationID) *wire.Grant {
	s := m.stations[id]
	if s == nil || !m.timeKnown {
		return nil
	}
	grant := epoch.Grant{Ceilings: m.committed.Ceilings, Time: m.millis(now)}
	if member := m.Registry.ByID[id]; member != nil {
		grant.Leapt = member.Leap != 0
	}
	for _, r := range s.Reports {
		if e := m.committedEpoch(r.ID); e != nil && !e.Frozen && !e.Closed && slices.Contains(e.Members, s.Process) {
			grant.Epochs = append(grant.Epochs, r.ID)
		}
	}
	return &wire.Grant{Grant: grant, LaterGraces: len(m.View.City.Schedule.Later()), SeatsDue: m.seatsDueTo(now, id), Shed: m.mustShed(id)}
}

// mustShed reports whether a station's disk is about to fill together with that of another member of one of its groups.
// One full disk costs no reading, since the other two members go on. Two would stop the group for good.
func (m *Manager) mustShed(id city.StationID) bool {
	isShort := func(id city.StationID) bool {
		member := m.Registry.ByID[id]
		return member != nil && member.Load != nil && member.Load.ShortOfRoom
	}
	return isShort(id) && slices.ContainsFunc(m.seatsOf[id], func(group city.StationID) bool {
		members := m.View.Groups[group].Members
		return slices.Contains(members, id) && slices.ContainsFunc(members, func(other city.StationID) bool { return other != id && isShort(other) })
	})
}

func (m *Manager) committedEpoch(id epoch.ID) *epoch.Epoch {
	epochs := m.View.Groups[id.Group].Epochs
	if i, found := slices.BinarySearchFunc(epochs, id.Number, func(e epoch.Epoch, n uint32) int { return cmp.Compare(e.Number, n) }); found {
		return &epochs[i]
	}
	return nil
}

// records are the newest records of the epochs that are not closed. A closed epoch's is in its row.
type records struct {
	of map[epoch.ID]epoch.Link
	// zero is, by group, the earliest time in Unix milliseconds at which the leader's monotonic clock can have begun, as the
	// group's record shows. See millis.
	zero    map[city.StationID]int64
	changed map[int]bool // the rows of the store that have to be written
	due     time.Duration
}

func shardOf(id epoch.ID) int { return int(id.Group) / groupsPerShard }

// loadRecords takes up the stored records. The ceilings are stored more often, so they tell how far the clocks had got since.
func loadRecords(now node.Now, committed *state.Progress) records {
	r := records{of: map[epoch.ID]epoch.Link{}, zero: map[city.StationID]int64{}, changed: map[int]bool{}}
	ceilingsSetAt := committed.Ceilings.Short.Millis() - epoch.ShortCeilingMS
	for _, shard := range committed.Records {
		for _, record := range shard {
			r.of[record.Epoch] = record.Link
			recorded := record.Link.Second.Millis()
			r.zero[record.Epoch.Group] = max(r.zero[record.Epoch.Group], max(recorded, min(recorded+storedRecordLagMS, ceilingsSetAt))-now.Mono.Milliseconds())
		}
	}
	return r
}

// noteRecord keeps an epoch's newest record, to be written with the others. For a closed epoch it drops the record, which is now
// in the row.
func (g *group) noteRecord(e *epoch.Epoch) {
	if r := &g.records; e.Closed {
		g.release(e.ID)
	} else if e.Record.Second > r.of[e.ID].Second {
		r.of[e.ID], r.changed[shardOf(e.ID)] = e.Record, true
		// The record was sealed a grace after its second, which matters if the grace is long.
		r.zero[e.Group] = (e.Record.Second + reading.Second(e.GracesMS[0]/1000)).Millis() - g.now.Mono.Milliseconds()
		g.watch(e.ID).recorded = true
	}
}

// release drops all that is kept beside an epoch's row.
func (m *Manager) release(id epoch.ID) {
	delete(m.watches, id)
	if _, has := m.records.of[id]; has {
		delete(m.records.of, id)
		m.records.changed[shardOf(id)] = true
	}
}

// millis returns a time that a group's clocks have reached: that of its record, plus the time since the record was made. No wall
// clock is involved, so it holds even if those have been set back.
func (r *records) millis(now node.Now, group city.StationID) int64 {
	return now.Mono.Milliseconds() + r.zero[group]
}

// write adds the shards that have changed to b, once a period.
func (r *records) write(now node.Now, b *state.Batch) {
	if now.Mono < r.due || len(r.changed) == 0 {
		return
	}
	r.due = now.Mono + recordPeriod
	shards := map[int][]state.Record{}
	for shard := range r.changed {
		shards[shard] = []state.Record{}
	}
	for id, link := range r.of {
		if shard := shardOf(id); r.changed[shard] {
			shards[shard] = append(shards[shard], state.Record{Epoch: id, Link: link})
		}
	}
	for _, shard := range shards {
		slices.SortFunc(shard, func(a, b state.Record) int {
			return cmp.Or(cmp.Compare(a.Epoch.Group, b.Epoch.Group), cmp.Compare(a.Epoch.Number, b.Epoch.Number))
		})
	}
	b.Progress.Records = shards
	clear(r.changed)
}
