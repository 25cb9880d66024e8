package archive

import (
	"slices"
	"time"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

const (
	// Digests are sent at once after a change of members or the discovery of damage, and then at doubling intervals up
	// to this.
	maxDigestInterval = 32 * time.Second
	// The newest seconds are left out of the digests, because members are still making them from the log.
	recentSeconds = 3

	repairBytesPerSecond = 4 << 20
	repairTimeout        = requestTimeout + time.Second
	maxRepairTasks       = 64
)

// A digestTimer says when to send a group's digests next.
type digestTimer struct {
	members  []city.StationID // as last seen
	at       time.Duration
	interval time.Duration
}

func (timer *digestTimer) reset() { timer.at, timer.interval = 0, 0 }

// repairState tracks the fetching of frames that other stations have and this one is missing. Only one request is
// outstanding at a time.
type repairState struct {
	tasks     []*repairTask // served round-robin; the outstanding request is for the first
	requestID uint64
	asking    bool
	askAt     time.Duration // when the next request may be sent, or the outstanding one times out
}

// A repairTask is what remains to be fetched from one peer, according to one message of digests.
type repairTask struct {
	peer      string
	group     city.StationID
	handoffID uint64         // not 0 if the peer wants a wire.HandoffAck
	through   reading.Second // the last second that the digests cover
	unchecked bool           // it has passed over frames that could not be checked yet
	spans     []span         // oldest first, and done from the end: new queries want the newest frames
}

// A span is some seconds in which a peer's frames differ from this station's.
type span struct {
	from, to reading.Second
	digest   uint64
	next     reading.Second // the first that has not been asked for
}

func (a *Archive) sendDigests(now node.Now) {
	for _, idx := range a.indexes {
		timer := &idx.digestTimer
		if members := a.view.Groups[idx.group].Members; !slices.Equal(members, timer.members) {
			timer.members = slices.Clone(members)
			timer.reset()
			clear(idx.silentSince)
		}
		a.skipSilentMember(now, idx)
		handsOff := a.handsOff(idx)
		_, restoring := a.awaited(idx)
		idx.startupRepair.due = restoring // The station that it waited for may have been replaced.
		if now.Mono < timer.at && !handsOff && !restoring {
			continue
		}
		m := a.digests(idx)
		m.Ask = restoring || timer.interval < maxDigestInterval && a.isMember(idx.group)
		if handsOff {
			m.HandoffID = idx.handoff.id
		}
		for _, member := range timer.members {
			if member != a.self {
				a.env.Send(member.Name(), m)
			}
		}
		if now.Mono >= timer.at || handsOff {
			timer.interval = min(max(2*timer.interval, 2*time.Second), maxDigestInterval)
			timer.at = now.Mono + timer.interval/2 + a.stagger(timer.interval)
		}
	}
}

func (a *Archive) digests(idx *groupIndex) *wire.FrameDigests {
	m := &wire.FrameDigests{Group: idx.group, To: idx.newest, Restored: idx.startupRepair.member && !a.Copying(idx.group) && a.votes(idx.group)}
	if a.isMember(idx.group) && idx.newest > a.newest-recentSeconds {
		m.To = a.newest - recentSeconds
	}
	if len(idx.entries) == 0 {
		return m
	}
	// Frames that are about to expire are left out too, since stations differ a little on when they do.
	m.From = max(idx.entries[0].second, a.oldestCompared(idx)+Margin/2)
	for from := m.From; from <= m.To; from += wire.DigestSpan {
		m.Digests = append(m.Digests, idx.digest(from, min(from+wire.DigestSpan-1, m.To)))
	}
	return m
}

func (a *Archive) receiveDigests(from string, m *wire.FrameDigests) {
	if idx := a.index(m.Group); idx != nil && m.Ask {
		a.env.Send(from, a.digests(idx))
	}
	if !a.isMember(m.Group) {
		if idx := a.index(m.Group); idx != nil && m.Restored {
			a.stopAwaiting(idx, from)
		}
		return
	}
	idx := a.indexFor(m.Group)
	task := &repairTask{peer: from, group: m.Group, handoffID: m.HandoffID, through: m.To}
	if m.From == 0 { // It has none of the frames that have been made so far.
		task.through = max(m.To, a.view.Groups[m.Group].Sealed)
	}
	for i, digest := range m.Digests {
		first := m.From + reading.Second(i*wire.DigestSpan)
		last := min(first+wire.DigestSpan-1, m.To)
		if digest != 0 && last >= a.oldestCompared(idx) && digest != idx.digest(first, last) {
			task.spans = append(task.spans, span{first, last, digest, first})
		}
	}
	// A task that is under way is left to finish. Later digests will show what it misses.
	underWay := slices.ContainsFunc(a.repairs.tasks, func(o *repairTask) bool { return o.peer == from && o.group == m.Group })
	switch {
	case len(task.spans) == 0:
		a.finishTask(task)
	case underWay:
	case a.hasSeat(from, m.Group) || len(a.repairs.tasks) < maxRepairTasks && a.wasMember(from, m.Group):
		a.repairs.tasks = append(a.repairs.tasks, task)
	}
}

// repair sends the next repair request if it is time to, and returns when to look again.
func (a *Archive) repair(now node.Now) time.Duration {
	for len(a.repairs.tasks) > 0 {
		if now.Mono < a.repairs.askAt {
			return a.repairs.askAt - now.Mono
		}
		if a.writes.queuedBytes > maxWriteBytes {
			return never // the disk is behind, and the end of a write wakes the logic
		}
		if !a.repairs.asking && !a.chooseTask() {
			return never
		}
		if a.repairs.asking || !a.ask(a.repairs.tasks[0]) {
			a.repairs.asking = false
			a.repairs.tasks = a.repairs.tasks[1:]
			continue
		}
		a.repairs.asking = true
		a.repairs.askAt = now.Mono + repairTimeout
	}
	return never
}

// chooseTask moves the first task that need not wait to the front, and reports whether there is one.
func (a *Archive) chooseTask() bool {
	tasks := a.repairs.tasks
	i := slices.IndexFunc(tasks, func(task *repairTask) bool { return a.Chain != nil || !a.waitsForMembers(task) })
	if i > 0 {
		a.repairs.tasks = slices.Concat(tasks[i:], tasks[:i])
	}
	return i >= 0
}

// ask sends a repair request for the newest span that still differs. It reports false if the task is over.
func (a *Archive) ask(task *repairTask) bool {
	if !a.isMember(task.group) {
		return false
	}
	idx := a.indexFor(task.group)
	for ; len(task.spans) > 0; task.spans = task.spans[:len(task.spans)-1] {
		if p := task.spans[len(task.spans)-1]; p.next <= p.to && p.digest != idx.digest(p.from, p.to) && a.wantsAny(task, p.next, p.to) {
			a.repairs.requestID++
			return a.env.Send(task.peer, &wire.RepairRequest{ID: a.repairs.requestID, Group: task.group, From: p.next, To: p.to, Have: idx.sums(p.next, p.to)})
		}
	}
	a.finishTask(task)
	return false
}

// finishTask is called when the station has every frame that the peer's digests covered.
func (a *Archive) finishTask(task *repairTask) {
	if task.unchecked {
		return
	}
	a.noteCopied(task)
	a.ackHandoff(task)
	a.noteCompared(task)
}

func (a *Archive) receiveRepairRequest(now node.Now, from string, m *wire.RepairRequest) {
	a.request(now, request{
		peer: from, group: m.Group, from: m.From, to: m.To, except: slices.Sorted(slices.Values(m.Have)),
		reply: func(j *readJob) wire.Message {
			return &wire.RepairReply{ID: m.ID, Frames: j.frames, Through: j.through}
		},
	})
}

func (a *Archive) receiveRepairReply(now node.Now, from string, m *wire.RepairReply) {
	if !a.repairs.asking || m.ID != a.repairs.requestID || from != a.repairs.tasks[0].peer {
		return
	}
	a.takeFrames(now, m, m.Frames)
}

// takeFrames keeps what is left of a reply's frames. One from a former member may have to wait for a read.
func (a *Archive) takeFrames(now node.Now, m *wire.RepairReply, rest [][]byte) {
	task := a.repairs.tasks[0]
	var gap reading.Second // the last of which this station had no frame. Its frames are taken together, since one may amend another.
	for i, b := range rest {
		switch f, err := frame.Decode(b); {
		case err != nil || f.Group != task.group:
		case a.Chain != nil:
			a.takeChained(now, task, f.Second, b)
		case a.hasSeat(task.peer, f.Group):
			a.addRepaired(now, b)
		case !a.mayFillGap(task, f.Second):
		case f.Second == gap || len(a.indexFor(f.Group).between(f.Second, f.Second)) == 0:
			gap = f.Second
			a.addRepaired(now, b)
		case a.isKnown(f, b):
			a.addRepaired(now, b)
		default:
			a.compareWithHeld(now, m, rest[i:])
			return
		}
	}
	a.finishReply(now, m)
}

func (a *Archive) addRepaired(now node.Now, b []byte) {
	if a.Add(now, b) {
		a.repaired++
	}
}

func (a *Archive) finishReply(now node.Now, m *wire.RepairReply) {
	task := a.repairs.tasks[0]
	delete(a.indexFor(task.group).silentSince, task.peer)
	size := 0
	for _, b := range m.Frames {
		size += len(b)
	}
	p := &task.spans[len(task.spans)-1]
	if m.Through < p.next {
		m.Through = p.to // the peer no longer has what it offered
	}
	p.next = m.Through + 1
	a.repairs.tasks = append(a.repairs.tasks[1:], task)
	a.repairs.asking = false
	a.repairs.askAt = now.Mono + time.Duration(size)*time.Second/repairBytesPerSecond
}
