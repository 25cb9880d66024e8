package pair

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/model/machine"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/clustertime"
	"github.com/gridline/gridline/internal/platform/disk"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/station/pair/wal"
)

// Config is what a Host needs of its station. Open calls none of the functions, and does not use Env.
type Config struct {
	Station city.StationID
	Run     uint64 // differs from the run of every other process
	Machine machine.ID
	Folder  disk.Folder
	Env     node.Env

	// Digest returns what a second would be sealed with, from m.Entries. It is false if they cannot be decoded, which leaves
	// the epoch in doubt. It is called only for a close.
	Digest func(m *Member, s reading.Second) (epoch.Hash, bool)
	// MayBeSealed, if set, reports whether a second has the entry that its writer makes durable
	// shortly before it seals it. An epoch can be resumed only if it is set.
	MayBeSealed func(entries [][]byte) bool
	// HeartbeatNow, if set, is called when the coordinator is waiting for something that Status now has.
	HeartbeatNow func()
	// FateOf, if set, says what has become of an earlier process of this station.
	FateOf func(run uint64, at machine.ID) machine.Fate
	// Crowded, if set, reports whether the machine is short of cores.
	Crowded func() bool

	// Keep is for how many sealed seconds entries stay in memory, so that later ones can be compressed against them.
	Keep int
	// Needs, if set, returns the oldest second that a second may be compressed against. Earlier seconds then leave memory sooner.
	Needs func(m *Member, s reading.Second) reading.Second
	// Standalone must be set if entries are compressed against earlier seconds. It returns entries for an open second that lead to the same digest, need no
	// second up to Closed, and can be followed by further entries as the originals can. A member that lacks the sealed seconds is sent these entries.
	Standalone func(m *Member, s reading.Second) [][]byte
}

// A Host is a station's part in all its epochs. They share one log on disk, and one message to each peer.
type Host struct {
	Config
	members []*Member // in order of ID
	dropped map[epoch.ID]bool
	pending map[city.StationID]*epoch.Epoch // by group: an epoch that waits for a hand-over
	former  map[epoch.ID][]epoch.Process    // for each pending epoch, the members of the one before, who alone may tell it to begin

	disk      syncer
	peers     []*peer
	centre    remoteClock
	leap      clustertime.Leap
	roundAt   time.Duration
	closingAt time.Duration
	urgent    bool
}

// A peer is another station with which this station shares an epoch.
type peer struct {
	station city.StationID
	name    string
	clock   remoteClock
	outbox  []byte
}

// maxOutbox is the largest buffer that is kept between messages.
const maxOutbox = 1 << 20

// Process is this process as rows should name it.
func (h *Host) Process() epoch.Process {
	return epoch.Process{Station: h.Station, Run: h.Run, Machine: h.Machine, Folder: h.disk.folder.ID}
}

func (h *Host) find(id epoch.ID) (int, bool) {
	return slices.BinarySearchFunc(h.members, id, func(m *Member, id epoch.ID) int {
		return cmp.Or(cmp.Compare(m.row.Group, id.Group), cmp.Compare(m.row.Number, id.Number))
	})
}

// Member returns the station's part in an epoch, or nil.
func (h *Host) Member(id epoch.ID) *Member {
	if i, ok := h.find(id); ok {
		return h.members[i]
	}
	return nil
}

// Members yields all the host's members, by group and then oldest first. Any member may be dropped meanwhile.
func (h *Host) Members() iter.Seq[*Member] { return slices.Values(h.members) }

func (h *Host) add(id epoch.ID) *Member {
	m := &Member{host: h, row: epoch.Epoch{ID: id}, log: log{seconds: map[reading.Second]*second{}}}
	i, _ := h.find(id)
	h.members = slices.Insert(slices.Clone(h.members), i, m)
	return m
}

// Drop deletes a log for good, and ends the station's part in its epoch.
func (h *Host) Drop(id epoch.ID) {
	if i, ok := h.find(id); ok {
		h.members[i].setRole(epoch.Stopped)
		h.members = slices.Delete(slices.Clone(h.members), i, i+1)
		h.dropped[id] = true
		h.disk.drops = append(h.disk.drops, wal.Change{ID: id})
	}
}

// SetEpochs takes all of a group's rows, oldest first, and keeps them. The logs of epochs before the first row are dropped.
func (h *Host) SetEpochs(now node.Now, group city.StationID, rows []epoch.Epoch) {
	delete(h.pending, group)
	for _, m := range h.members {
		if m.row.Group == group && len(rows) > 0 && m.row.Number < rows[0].Number {
			h.Drop(m.row.ID)
		}
	}
	for i, row := range rows {
		delete(h.former, row.ID)
		if row.First == 0 && !row.Fenced && i > 0 {
			h.pending[group], h.former[row.ID] = &row, rows[i-1].Members
		}
		if row.Seat(h.Station) < 0 || h.dropped[row.ID] {
			continue
		}
		m := h.Member(row.ID)
		if m == nil && !row.Closed {
			m = h.add(row.ID)
		}
		if m != nil {
			m.setRow(now, &row)
		}
	}
}

// Grant takes a coordinator's grant.
func (h *Host) Grant(now node.Now, g *epoch.Grant) {
	if g.Time != 0 {
		h.centre.sample(now, times{wall: g.Time})
		h.leap.Sample(now, g.Time)
		if g.Leapt {
			h.leap.Inherit(now, g.Time)
		}
	}
	for _, id := range g.Epochs {
		if m := h.Member(id); m != nil {
			m.raiseCeilings(g.Ceilings)
		}
	}
}

// Status is the station's part of a heartbeat.
func (h *Host) Status() *epoch.Status {
	s := &epoch.Status{Process: h.Process(), SyncMS: min(h.disk.last, h.disk.usual).Milliseconds()}
	if h.Crowded != nil && h.Crowded() { // That is mostly the wait for a core, and to move its groups would only add work.
		s.SyncMS = 0
	}
	for _, m := range h.members {
		s.Note = max(s.Note, m.note)
		if m.row.Members != nil && !m.row.Closed {
			s.Reports = append(s.Reports, m.report())
		}
	}
	return s
}

// Receive takes a message from an authenticated station, and keeps its memory.
func (h *Host) Receive(now node.Now, from city.StationID, p *wire.Pair) {
	r := &wal.Reader{Rest: p.Data}
	run, sent := r.Uint64(), readTimes(r)
	for len(r.Rest) > 0 {
		msg := readMessage(r)
		m := h.Member(msg.id)
		if r.Failed || m == nil || m.row.Members == nil || from == h.Station {
			continue
		}
		// Small entries are copied, or they would keep the whole message in memory, which no quota counts.
		if 2*size(msg.entries) < len(p.Data) {
			for i, e := range msg.entries {
				msg.entries[i].Data = slices.Clone(e.Data)
			}
		}
		isSender := func(p epoch.Process) bool { return p.Station == from && p.Run == run }
		switch seat := m.row.Seat(from); {
		case msg.kind == kindBegin:
			if slices.ContainsFunc(h.former[msg.id], isSender) {
				m.begin(now, msg.first)
			}
		case seat < 0:
		case msg.kind >= kindWantCopy:
			m.receiveCopy(seat, &msg)
		case isSender(m.row.Members[seat]):
			h.takeTimes(now, h.peer(from), sent)
			m.receive(now, seat, &msg)
		}
	}
}

// Lost says that a connection to a station has broken.
func (h *Host) Lost(station city.StationID) {
	for _, m := range h.members {
		if (m.role == epoch.Writer || m.role == epoch.Backup) && m.row.Members[m.partner()].Station == station {
			m.watch.lost = true
		}
	}
}

// Round raises the writers' marks, and says when the next round is due on the monotonic clock.
func (h *Host) Round(now node.Now, next time.Duration) {
	h.roundAt = next
	for _, m := range h.members {
		if m.role == epoch.Writer {
			m.raiseMark(now)
			m.writing.speakAt = now.Mono
		}
	}
}

// ExpectClosing says when all writers next commit what has missed the last round of its second. One sync then serves them all.
func (h *Host) ExpectClosing(at time.Duration) { h.closingAt = at }

// Advance sends what is new, and starts a sync. It changes no member's role, durable index or seals. It returns the time on the
// monotonic clock at which it is next needed.
func (h *Host) Advance(now node.Now) (wake time.Duration) {
	wake = never
	for _, m := range h.members {
		wake = min(wake, m.advance(now))
	}
	h.flush(now)
	if h.urgent && h.HeartbeatNow != nil {
		h.HeartbeatNow()
	}
	h.urgent = false
	return min(wake, h.sync(now))
}

func (h *Host) peer(station city.StationID) *peer {
	i := slices.IndexFunc(h.peers, func(p *peer) bool { return p.station == station })
	if i < 0 {
		i, h.peers = len(h.peers), append(h.peers, &peer{station: station, name: station.Name()})
	}
	return h.peers[i]
}

// envelopeSize is the size of the sender's run and times, which come before its messages.
const envelopeSize = 8 + timesSize

func (h *Host) send(to city.StationID, msg *message) {
	p := h.peer(to)
	if len(p.outbox) == 0 {
		p.outbox = append(p.outbox, make([]byte, envelopeSize)...)
	}
	p.outbox = msg.appendTo(p.outbox)
}

func (h *Host) flush(now node.Now) {
	for _, p := range h.peers {
		if len(p.outbox) == 0 {
			continue
		}
		h.timesFor(now, p).appendTo(le.AppendUint64(p.outbox[:0], h.Run))
		h.Env.Send(p.name, &wire.Pair{Data: p.outbox})
		p.outbox = p.outbox[:0]
		if cap(p.outbox) > maxOutbox {
			p.outbox = nil
		}
	}
}
