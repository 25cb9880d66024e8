package replica

import (
	"cmp"
	"fmt"
	"iter"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/disk"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/trust"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/station/replica/wal"
)

// never is later than any deadline.
const never = time.Duration(1 << 62)

// Config is what a Host needs.
type Config struct {
	Self city.StationID
	Env  node.Env
	Disk disk.Folder // for the host alone
	Run  uint64      // random, not 0, and different each time that the station starts
	Log  *slog.Logger

	// Notary, if set, signs this station's runs, and what peers say of others' is then believed only with a signature.
	Notary trust.Notary

	// Site stands for the machine and the folder. ReplacedSite, if set, returns that of the process from which this one took its name, or 0.
	Site         uint64
	ReplacedSite func() uint64

	// MustReport, if set, reports whether a superseded station is to go on waiting for the coordinators.
	MustReport func(mayHaveForked bool) bool

	// Witnesses, if set, names the nodes outside a group that may remember how far its log was committed.
	Witnesses func(group city.StationID) []string

	// NewestSecond, if set, returns the newest second that a log has used, by what its machine has applied and by some entries that it may not have.
	NewestSecond func(group city.StationID, epoch uint32, entries [][]byte) reading.Second

	// LastSaved, if set, returns the newest term with readings of a log that is some entries after a snapshot, or after its machine's state if that is nil.
	LastSaved func(group city.StationID, epoch uint32, base *wire.Snapshot, entries iter.Seq2[wire.Position, []byte]) view.SavedTerm

	// Join makes the machine of a group that the station is found to be a member of.
	Join func(now node.Now, g *Group) StateMachine
}

// A Host is one station's member of each of its groups. It is a node.Logic.
type Host struct {
	Config
	random *rand.Rand
	view   *view.View

	groups        []*Group // in order of id and epoch
	groupsChanged bool     // a group may have to be joined or left
	peers         []*peer
	sent          uint64 // messages, in this run
	fence         fence
	store         store
	stalls        stallDetector
	stopped       bool

	emptied  bool // the disk held no run of this station
	restored bool // it held RestoredFile
	vouched  bool // it held MovedFile

}

// Open reads the disk. Groups are joined from the first ApplyView on.
func Open(c Config) (*Host, error) {
	log, records, err := wal.Open(c.Disk, c.Self, c.Run)
	if err != nil {
		return nil, fmt.Errorf("reading the write-ahead log: %w", err)
	}
	c.Log = cmp.Or(c.Log, slog.New(slog.DiscardHandler))
	h := &Host{Config: c, random: rand.New(rand.NewPCG(c.Run, uint64(c.Self)))}
	h.store = store{env: c.Env, wal: log, runs: h.knownRuns, signed: h.knownSignatures, fail: h.stop}
	for _, r := range records {
		h.store.copies = append(h.store.copies, copyFrom(r))
	}
	h.loadRuns(log.Runs())
	names, err := c.Disk.List()
	if err != nil {
		return nil, fmt.Errorf("listing the write-ahead log: %w", err)
	}
	h.emptied, h.restored = h.fence.run == 0, slices.Contains(names, RestoredFile)
	h.vouched = slices.Contains(names, city.MovedFile)
	return h, nil
}

// Close releases the files. No background work may be running.
func (h *Host) Close() error { return h.store.wal.Close() }

// member returns nil unless the station is in that epoch of the group.
func (h *Host) member(id city.StationID, epoch uint32) *Group {
	for _, g := range h.groups {
		if g.ID == id && g.Epoch == epoch {
			return g
		}
	}
	return nil
}

// Healthy returns nil when the station votes in each of its groups and each has a leader.
func (h *Host) Healthy(now node.Now) error {
	if h.Superseded() {
		return h.fence.superseded
	}
	if h.view == nil {
		return fmt.Errorf("station %d does not know its groups yet", h.Self)
	}
	for _, g := range h.groups {
		if err := g.healthy(now); err != nil {
			return fmt.Errorf("group %d: %w", g.ID, err)
		}
	}
	return nil
}

// Votes reports whether the station has caught up with a group's current log, and votes in it.
func (h *Host) Votes(group city.StationID) bool {
	g := h.member(group, h.view.Groups[group].Epoch)
	return g != nil && g.raft.node != nil && !g.log.stop.suspended() && g.raft.voting()
}

// Outdates reports whether the disk holds a log of a later epoch than v knows of, which can happen if v is from a
// deposed coordinator. Such a view must not be applied, because a state machine is set up from the view's
// description of its epoch.
func (h *Host) Outdates(v *view.View) bool {
	return slices.ContainsFunc(h.store.copies, func(c *logCopy) bool {
		row, listed := v.Groups[c.group]
		return c.exists() && (!listed || row.Epoch < c.epoch)
	})
}

// LastUsedSecond says how far the station's copy of a log had got while it knew of no end. That is remembered when the log is dropped.
func (h *Host) LastUsedSecond(group city.StationID, epoch uint32) reading.Second {
	c := h.store.copy(group, epoch)
	if c == nil {
		return 0
	}
	if !c.exists() || c.stop.end != 0 || h.NewestSecond == nil {
		return c.lastUsed
	}
	// Its members have stopped a predecessor, but a leader that was cut off alone may have added entries of any later second.
	// Those count only if the committed ones come so near the end that the last round, whose commit may not be on disk, can have passed it.
	const lastRound = 3
	row := h.view.Groups[group]
	for _, log := range row.EndedLogs() {
		if log.Epoch == epoch && !row.IsVouched(epoch) {
			if committed := h.lastUsedThrough(c, c.commit); committed+lastRound < log.End {
				return committed
			}
		}
	}
	return h.lastUsedThrough(c, c.last().Index)
}

// lastUsedThrough is LastUsedSecond for the entries up to an index, and any that have been applied.
func (h *Host) lastUsedThrough(c *logCopy, index uint64) reading.Second {
	var inMemory [][]byte
	for _, e := range c.entries {
		if e.GetType() != raftpb.EntryConfChange && e.GetIndex() <= index {
			inMemory = append(inMemory, e.Data)
		}
	}
	return max(c.lastUsed, h.NewestSecond(c.group, c.epoch, inMemory))
}

// GroupsOnDisk returns the groups of which the disk holds a log.
func (h *Host) GroupsOnDisk() (groups []city.StationID) {
	for _, c := range h.store.copies {
		if c.exists() {
			groups = append(groups, c.group)
		}
	}
	return groups
}

// ApplyView follows the view's groups.
func (h *Host) ApplyView(now node.Now, v *view.View, u *view.Update) {
	first := h.view == nil
	if first {
		h.view = v
		h.loadSignatures(h.store.wal.Signed())
		h.firstRun(now, v)
	}
	if first || len(u.Groups.Put) > 0 {
		h.view = v
		h.followView(now)
	}
	if first {
		h.markLostEntries(now)
		h.markMoved(now)
	}
}

// Advance applies what is committed, and sends and writes all that was proposed since the
// last call, together. So it is called after the caller's own proposals.
func (h *Host) Advance(now node.Now) time.Duration {
	if h.Superseded() {
		return h.awaitReport(now)
	}
	if h.view == nil || h.stopped {
		return time.Hour
	}
	if h.fence.savedRun != h.fence.run {
		return h.store.save(now) - now.Mono
	}
	h.stalls.check(now.Mono)
	if h.groupsChanged {
		h.followView(now)
	}
	for _, g := range h.groups {
		if g.dirty || now.Mono >= g.due {
			g.advance(now)
		}
	}
	due := never
	for _, g := range h.groups {
		if due = min(due, g.due); g.dirty { // One machine proposed to another's group, or has more to apply.
			g.raft.processReady(now)
			due = now.Mono
		}
	}
	h.flush(now)
	due = max(min(due, h.store.save(now)), now.Mono)
	h.stalls.expected = due
	return due - now.Mono
}

// stop ends the station's part in all its groups, and the station.
func (h *Host) stop(err error) {
	h.stopped = true
	h.Env.Fail(err)
}

// followView joins and leaves groups. The view alone is enough to join, which promises nothing, and to stop or drop a log.
// Leaving a log that goes on needs a committed membership change: see member.removedBy.
func (h *Host) followView(now node.Now) {
	for _, c := range h.store.copies {
		if !c.dropped && h.view.Groups[c.group].HasDropped(c.epoch) {
			h.drop(c)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(h.view.Groups)) {
		row := h.view.Groups[id]
		for log := range row.Logs {
			if h.store.copy(id, log.Epoch) == nil && needsCopy(log, h.Self) && !h.store.hasLater(id, row.Epoch) {
				h.store.put(&logCopy{group: id, epoch: log.Epoch})
			}
			if c := h.store.copy(id, log.Epoch); c != nil && !c.dropped {
				h.followLog(now, c, log)
			}
		}
	}
	h.groupsChanged = false
	for _, g := range slices.Clone(h.groups) {
		if g.closing {
			h.groups = slices.DeleteFunc(h.groups, func(o *Group) bool { return o == g })
			h.store.markDirty(now, true)
			g.close(now)
		}
	}
	for _, c := range h.store.copies {
		if c.exists() {
			h.join(now, c)
		}
	}
}

// needsCopy reports whether a station is to take part in a log, or to promise that it never will again.
func needsCopy(log view.Group, s city.StationID) bool {
	return slices.Contains(log.Members, s) || mayHaveForgotten(log, s)
}

// mayHaveForgotten reports whether a station may be a voter although the view does not want it. If it has no record of
// its removal, it joins until a peer tells it, since the others may need it for an election or a successor.
func mayHaveForgotten(log view.Group, s city.StationID) bool {
	return slices.Contains(log.InitialMembers, s) || slices.Contains(log.Leaving, s)
}

func (h *Host) followLog(now node.Now, c *logCopy, log view.Group) {
	unsure := mayHaveForgotten(log, h.Self) && c.statusAtRemoval == nil
	if (unsure || slices.Contains(log.Members, h.Self)) && !c.exists() && len(log.InitialMembers) > 0 {
		c.install(&wire.Snapshot{Membership: wire.Membership{Voters: log.InitialVoters()}})
		h.store.markDirty(now, true)
	}
	if log.Stopping || log.End != 0 {
		h.stopLog(now, c)
	}
	if log.End != 0 {
		h.endLog(now, c, log.End)
	}
}

func (h *Host) join(now node.Now, c *logCopy) {
	g := h.member(c.group, c.epoch)
	if g == nil {
		g = newGroup(h, c)
		h.groups = append(h.groups, g)
		slices.SortFunc(h.groups, func(a, b *Group) int { return cmp.Or(cmp.Compare(a.ID, b.ID), cmp.Compare(a.Epoch, b.Epoch)) })
		g.machine = h.Join(now, g)
	}
	if log, ok := h.view.Groups[g.ID].Log(g.Epoch); ok && len(log.Members) > 0 {
		g.follow(log)
	}
}

// drop discards a log for good.
func (h *Host) drop(c *logCopy) {
	h.replaceCopy(&logCopy{group: c.group, epoch: c.epoch, dropped: true, recorded: c.recorded, lastSaved: h.lastUncompared(c)})
}

// replaceCopy discards the entries of a log. Its member leaves Raft at once, and followView closes it.
func (h *Host) replaceCopy(c *logCopy) {
	c.lastUsed = h.LastUsedSecond(c.group, c.epoch)
	h.store.put(c)
	if g := h.member(c.group, c.epoch); g != nil {
		g.raft.node = nil
		g.closing = true
		h.groupsChanged = true
	}
}
