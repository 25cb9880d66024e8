package framestore

import (
	"math"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

// This file is anti-entropy between the stores of a group. Each store sends the members its digests, one for each span of
// seconds. A member that finds a span different asks the sender for the frames that it lacks there, and checks them against the
// chain (chained.go).

const (
	// Digests are sent at once after a change of members or the discovery of damage, and then at doubling intervals up to maxDigestInterval.
	maxDigestInterval = 32 * time.Second
	// The newest seconds of a running epoch are left out of the digests, because members are still making them from the log.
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

// repairState tracks the fetching of frames that other stations have and this one is missing. Each peer has one request
// outstanding at most, to spare its uplink. So has each series, since two peers would send the same frames.
type repairState struct {
	tasks     []*repairTask // a task goes to the end when its reply comes
	requestID uint64        // of the latest request
	syncing   int           // finished tasks that wait for the disk
	askAt     time.Duration // when the next request may be sent
}

// A repairTask is what remains to be fetched from one peer, according to one message of digests.
type repairTask struct {
	peer      string
	series    Series
	handoffID uint64         // not 0 if the peer wants a wire.HandoffAck
	through   reading.Second // the last second that the digests cover
	final     bool           // the digests are final, by areFinal
	round     int            // the startupRepair's round when the digests came
	// the task has passed over frames that could not be checked or read yet, and so does not count as finished
	unchecked  bool
	unproved   bool           // the peer, a former member, has sent a frame whose digest no member has
	epochs     finishedEpochs // the epochs that the peer had finished
	gap        reading.Second // the last second from before an upgrade that was missing, and that this task has filled
	mismatches []mismatch     // oldest first, and done from the end: new queries want the newest frames
	requestID  uint64         // of the request that is outstanding, or 0
	timeoutAt  time.Duration  // when that request is given up
}

// A mismatch is some seconds in which a peer's frames differ from this station's.
type mismatch struct {
	from, to reading.Second
	digest   uint64
	next     reading.Second // the first second that has not been asked for
}

// sendDigests sends each series' digests to the group's members if they are due, or are urgent for a hand-off or after a start.
// With Ask, the members reply with their own.
func (st *Store) sendDigests(now node.Now) {
	for _, idx := range st.indexes {
		timer := &idx.digestTimer
		if members := st.view.Groups[idx.series.Group].Members; !slices.Equal(members, timer.members) {
			timer.members = slices.Clone(members)
			timer.reset()
		}
		if now.Mono >= timer.at || idx.formers.askNow {
			st.askFormers(idx)
		}
		handsOff := st.handsOff(idx)
		_, restoring := st.awaited(idx)
		idx.startupRepair.due = restoring // The station that it waited for may have been replaced.
		if now.Mono < timer.at && !handsOff && !restoring {
			continue
		}
		m := st.digests(idx)
		m.Ask = restoring || timer.interval < maxDigestInterval && st.isMember(idx.series.Group)
		if st.handoffPending(idx) {
			m.HandoffID, m.Ask, idx.handoff.unanswered = idx.handoff.id, true, true
		}
		for _, member := range timer.members {
			if member != st.self {
				st.env.Send(member.Name(), m)
			}
		}
		if now.Mono >= timer.at || handsOff {
			timer.interval = min(max(2*timer.interval, 2*time.Second), maxDigestInterval)
			timer.at = now.Mono + timer.interval/2 + st.stagger(timer.interval)
		}
	}
}

// digests returns the message that describes this station's frames of a series, and says which epochs it has finished.
func (st *Store) digests(idx *seriesIndex) *wire.FrameDigests {
	m := &wire.FrameDigests{Series: idx.series, To: idx.newest, Restored: idx.startupRepair.member && st.GroupRestored(idx.series.Group) == nil && st.votes(idx.series.Group)}
	m.ShortOfRoom = st.shortOfRoom
	if st.isMember(idx.series.Group) && idx.newest > st.newest-recentSeconds {
		m.To = st.newest - recentSeconds
	}
	for i, epochs := 0, st.view.Groups[idx.series.Group].Epochs; i < len(epochs); i++ {
		e := &epochs[i]
		finished := e.HasRested() && (st.Finished == nil || st.Finished(e))
		m.Epoch = e.Number
		if finished {
			m.To = max(m.To, min(idx.newest, e.LastFramed()))
		}
		if !finished || !e.Closed {
			m.Unfinished = append(m.Unfinished, e.Number)
		}
		m.Preserving = m.Preserving || e.HasRested() && !e.Closed && !finished
	}
	if len(idx.entries) == 0 {
		return m
	}
	_, margin := st.kind.Kept(st.view.City.Schedule)
	m.From = max(idx.entries[0].second, st.Wanted(idx.series.Group, st.oldestCompared(idx), margin/2))
	for from := m.From; from <= m.To; from += wire.DigestSpan {
		m.Digests = append(m.Digests, idx.offered(from, min(from+wire.DigestSpan-1, m.To)))
	}
	return m
}

// receiveDigests replies with this station's digests if it is asked to. If the station is a member, it also starts a task to
// fetch what the sender has and it lacks.
func (st *Store) receiveDigests(from string, m *wire.FrameDigests) {
	if idx := st.index(m.Series); idx != nil && m.Ask {
		st.env.Send(from, st.digests(idx))
	} else if m.Ask && !st.isMember(m.Group) && st.hasSeat(from, m.Group) { // The member waits to hear from this former member, even if it has no frames.
		st.env.Send(from, st.digests(&seriesIndex{series: m.Series}))
	}
	if !st.isMember(m.Group) {
		if idx := st.index(m.Series); idx != nil && st.hasSeat(from, m.Group) {
			idx.handoff.unanswered = false
		}
		if idx := st.index(m.Series); idx != nil && m.Restored && st.areFinal(m) {
			st.stopAwaiting(idx, from)
		}
		return
	}
	idx := st.indexFor(m.Series)
	task := &repairTask{peer: from, series: m.Series, handoffID: m.HandoffID, through: m.To, final: st.areFinal(m), round: idx.startupRepair.round}
	task.epochs, task.unchecked = finishedEpochs{m.Epoch, m.Unfinished}, idx.unread
	for i, digest := range m.Digests {
		first := m.From + reading.Second(i*wire.DigestSpan)
		last := min(first+wire.DigestSpan-1, m.To, math.MaxInt64-1) // The last bound keeps a loop over these seconds from overflowing.
		if digest != 0 && last >= st.oldestCompared(idx) && digest != idx.digest(first, last) {
			task.mismatches = append(task.mismatches, mismatch{first, last, digest, first})
		}
	}
	// A task that is under way is left to finish. Later digests will show what it misses.
	underWay := slices.ContainsFunc(st.repairs.tasks, func(o *repairTask) bool { return o.peer == from && o.series == m.Series })
	switch {
	case len(task.mismatches) == 0:
		st.finishTask(task)
	case underWay:
	case st.hasSeat(from, m.Group):
		st.repairs.tasks = append(st.repairs.tasks, task)
	case !slices.ContainsFunc(st.view.Groups[m.Group].Stations(), named(from)):
	case m.Delay > 0 && st.awaitedMember(idx) != "":
		idx.startupRepair.postpone(task)
	case len(st.repairs.tasks) < maxRepairTasks:
		st.repairs.tasks = append(st.repairs.tasks, task)
	}
}

// areFinal reports whether some digests cover all that their sender will ever make of the epochs that
// this station knows to be closed, and all that the sender can make of the epochs in doubt.
func (st *Store) areFinal(m *wire.FrameDigests) bool {
	return !m.Preserving && !slices.ContainsFunc(st.view.Groups[m.Group].Epochs, func(e epoch.Epoch) bool {
		return e.Closed && (e.Number > m.Epoch || slices.Contains(m.Unfinished, e.Number))
	})
}

// repair sends the repair requests that may be sent now, and returns when to look again.
func (st *Store) repair(now node.Now) time.Duration {
	r := &st.repairs
	// A request has timed out. Each of that peer's other tasks would cost a timeout too, so all are dropped.
	for _, silent := range r.outstanding() {
		if now.Mono >= silent.timeoutAt {
			r.tasks = slices.DeleteFunc(r.tasks, func(task *repairTask) bool { return task.peer == silent.peer })
		}
	}
	wait := never
	for st.writes.queuedBytes <= maxWriteBytes { // Otherwise the disk is behind, and the end of a write wakes the logic.
		task := r.next()
		if task == nil {
			break
		}
		if now.Mono < r.askAt {
			wait = r.askAt - now.Mono
			break
		}
		if st.ask(task) {
			task.requestID, task.timeoutAt = r.requestID, now.Mono+repairTimeout
		} else {
			r.remove(task)
		}
	}
	for _, task := range r.outstanding() {
		wait = min(wait, task.timeoutAt-now.Mono)
	}
	return wait
}

// outstanding returns the tasks that await a reply.
func (r *repairState) outstanding() (tasks []*repairTask) {
	for _, task := range r.tasks {
		if task.requestID != 0 {
			tasks = append(tasks, task)
		}
	}
	return tasks
}

// next returns the first task whose peer and series have no request outstanding, or nil.
func (r *repairState) next() *repairTask {
	outstanding := r.outstanding()
	for _, task := range r.tasks {
		if !slices.ContainsFunc(outstanding, func(o *repairTask) bool { return o.peer == task.peer || o.series == task.series }) {
			return task
		}
	}
	return nil
}

func (r *repairState) remove(task *repairTask) {
	r.tasks = slices.DeleteFunc(r.tasks, func(other *repairTask) bool { return other == task })
}

// ask sends a repair request for the newest mismatch that still differs. It reports false if the task is over.
func (st *Store) ask(task *repairTask) bool {
	if !st.isMember(task.series.Group) {
		return false
	}
	idx := st.indexFor(task.series)
	for ; len(task.mismatches) > 0; task.mismatches = task.mismatches[:len(task.mismatches)-1] {
		if p := task.mismatches[len(task.mismatches)-1]; p.next <= p.to && p.digest != idx.digest(p.from, p.to) && st.wantsAny(task, p.next, p.to) {
			st.repairs.requestID++
			return st.env.Send(task.peer, &wire.RepairRequest{ID: st.repairs.requestID, Series: task.series, From: p.next, To: p.to, Have: idx.sums(p.next, p.to)})
		}
	}
	st.finishTask(task)
	return false
}

// finishTask is called when nothing is left to fetch from a peer. Unless some frames could not be checked, the peer then counts
// as copied, for a hand-off and for the station's health.
func (st *Store) finishTask(task *repairTask) {
	st.syncFilled(st.indexFor(task.series))
	if task.unchecked {
		return
	}
	if idx := st.indexFor(task.series); st.hasSeat(task.peer, task.series.Group) {
		idx.copiedThrough = max(idx.copiedThrough, task.through)
	}
	st.indexFor(task.series).formers.noteCopied(task)
	st.ackHandoff(task)
	st.noteCompared(task)
}

func (st *Store) receiveRepairRequest(now node.Now, from string, m *wire.RepairRequest) {
	st.request(now, request{
		peer: from, series: m.Series, from: m.From, to: m.To, except: slices.Sorted(slices.Values(m.Have)),
		reply: func(j *readJob) wire.Message {
			return &wire.RepairReply{ID: m.ID, Series: m.Series, Frames: j.frames, Through: j.through, Unreadable: j.unreadable}
		},
	})
}

func (st *Store) receiveRepairReply(now node.Now, from string, m *wire.RepairReply) {
	i := slices.IndexFunc(st.repairs.tasks, func(task *repairTask) bool { return task.peer == from && task.requestID == m.ID })
	if i < 0 || m.ID == 0 {
		return
	}
	task, size := st.repairs.tasks[i], 0
	idx, repaired := st.indexFor(task.series), st.repaired
	hadGaps := len(st.mayFillGaps(idx)) > 0
	for _, b := range m.Frames {
		st.take(now, task, b)
		size += len(b)
	}
	if hadGaps {
		idx.formers.filled += st.repaired - repaired
	}
	task.unchecked = task.unchecked || m.Unreadable
	p := &task.mismatches[len(task.mismatches)-1]
	if m.Through < p.next {
		m.Through = p.to // the peer no longer has what it offered
	}
	p.next = min(m.Through, p.to) + 1
	task.requestID = 0
	st.repairs.remove(task)
	st.repairs.tasks = append(st.repairs.tasks, task)
	st.repairs.askAt = max(st.repairs.askAt, now.Mono) + time.Duration(size)*time.Second/repairBytesPerSecond
}
