package station

import (
	"cmp"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/ownership"
	"github.com/gridline/gridline/internal/model/packed"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/highwater"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/station/acks"
	"github.com/gridline/gridline/internal/station/admission"
	"github.com/gridline/gridline/internal/station/ledger"
	"github.com/gridline/gridline/internal/station/pair"
	"github.com/gridline/gridline/internal/station/rounds"
	"github.com/gridline/gridline/internal/station/stragglers"
)

const (
	// Each commit walks the whole dictionary with which entries are compressed, so few commits are best. But a round's commit
	// must be durable before the seal. So batches wait for a round unless they amount to a full commit: as many bytes as take
	// about fullCommitTime, within these bounds.
	minFullCommit, maxFullCommit, fullCommitTime = 256 << 10, 3 << 20, 40 * time.Millisecond
	// A seal cannot overtake the entries before it. So no batches are appended while this many bytes are not yet durable.
	maxInflight = 512 << 10
	// Batches may queue meanwhile, up to maxQueue bytes, and for maxQueueWait longer than a round.
	maxQueue, maxQueueWait = 8 << 20, 400 * time.Millisecond
	// A commit of fewer than minQueue bytes was not slow because of its size, so shedding would not hurry it.
	minQueue = 64 << 10
	// A commit is slow if it has more than minQueue bytes and takes slowCommit. After two slow commits in a row, batches are
	// refused instead of waiting for room, since they would hold up the next seal.
	slowCommit = 200 * time.Millisecond
)

// A writer is a process's state while it writes an epoch. It lasts until the process stops being the writer, and nothing is
// handed on: all that the next writer needs is in the log.
type writer struct {
	station *Station
	group   *group
	seat    *seat
	term    uint32

	open     map[reading.Second]*ledger.Second // the seconds after finished that have been used
	closed   reading.Second                    // no reading is added up to here
	finished reading.Second                    // the frames up to here are final, and have been delivered

	// the newest second that was closed when the term began; the backup has the entries of all later ones
	closedBeforeTerm reading.Second

	queue         []byte   // the batches for the next commit, end to end
	queued        []queued // the origin of each of those batches
	queueUse      highwater.Mark
	extraCommitAt time.Duration // when they are committed, if that is before the next round
	delayedAt     time.Duration // when the group's delayed batches are committed, if that is before the next round

	reach, reachAt reading.Second // about the greatest age that it has lately wanted to log, if that is over epoch.FreeAge, and in which second

	blockedAt   time.Duration // when queued batches first found too much in flight, or 0
	slowCommits int           // how many commits in a row have been slow
	fullCommit  int

	coder        *ledger.Coder
	appended     uint64    // the index of its last entry
	pending      []pending // in the order of the log
	pendingBytes int

	sealing
	observing
	lending
	moving
	heldLots
	unpushed []sealed // the seconds that it has delivered since the last round

	offered packed.CellCounts // readings in each cell, since the rates were last computed
	arrived packed.CellCounts // the delayed readings that were logged in each cell since then
	rates   wire.GroupLoad    // only its Readings and Cells
}

type queued struct {
	from acks.Origin
	at   time.Duration
}

// A pending ack waits for both disks to have the log up to an index.
type pending struct {
	index uint64
	to    acks.Origin // zero if nobody waits
	reply wire.Ack    // without statuses if all were saved as punctual readings

	bytes  int
	sentAt time.Duration
}

func newWriter(now node.Now, seat *seat) *writer {
	s := seat.group.station
	w := &writer{
		station: s, group: seat.group, seat: seat, term: seat.Term(),
		open: map[reading.Second]*ledger.Second{}, closed: seat.Closed(), closedBeforeTerm: seat.Closed(), finished: seat.Sealed(),
		extraCommitAt: rounds.Never, delayedAt: rounds.Never, fullCommit: minFullCommit, offered: packed.CellCounts{}, arrived: packed.CellCounts{},
	}
	w.stragglers = stragglers.New(s.schedule, s.view.City.Schedule.First())
	w.takeover, w.home = newTakeover(now, seat), seat.watchHome(now)
	w.noteSwitch(epoch.Writer)
	w.followHomes()
	w.startObserving(now)
	w.takeUpLog()
	usual := 0
	for _, g := range s.groups {
		// The writer's load will include the readings of each group that this station writes, or usually does.
		if g == w.group || g.row().UsualWriter(g.id) == s.ID || g.newestWriter() != nil {
			usual += g.lastSaved
		}
	}
	s.admission.NoteLead(usual)
	w.indexOpenSeconds()
	w.resetCoder()
	w.followPlan(now)
	w.tellReleased(now)
	if seat.First() <= s.schedule.Second(now) || w.term > 0 { // Otherwise the routers are told when it gets their first batches.
		w.group.announceToAll(now)
	}
	return w
}

// takeUpLog replays the seconds that earlier writers have left open. A second that cannot be replayed is kept as nil, and is
// never sealed.
func (w *writer) takeUpLog() {
	reader := w.seat.ledger.NewReader(w.seat.entriesToTakeUp)
	for at := w.finished + 1; at <= w.seat.Mark(); at++ {
		if !w.seat.Has(at) {
			continue
		}
		second, err := reader.Replay(at)
		if err != nil {
			w.station.Log.Error("a second cannot be sealed, and stays in doubt", "epoch", w.seat.id, "error", err)
			w.open[at] = nil
			continue
		}
		w.open[at] = second
		w.takeUpNotes(second.Carried())
	}
}

// resetCoder begins a new dictionary, which only the seconds after the last one with readings will use. A new backup was sent the
// open seconds spelled out, and so could not decode entries that went on with the old dictionary.
func (w *writer) resetCoder() {
	first := w.closed + 1
	for at, second := range w.open {
		if second == nil || second.Len()+second.Delayed().Len() > 0 {
			first = max(first, at+1)
		}
	}
	w.coder = w.seat.ledger.NewCoder(first)
}

// second returns a second that is not finished, and opens it if need be. It returns nil for a second that is finished or beyond
// the mark, or whose entries from an earlier writer cannot be replayed.
func (w *writer) second(at reading.Second) *ledger.Second {
	second, known := w.open[at]
	if !known && w.finished < at && at <= w.seat.Mark() {
		second = w.seat.ledger.Open(at)
		w.open[at] = second
	}
	return second
}

// append is the ledger.Log.
func (w *writer) append(at reading.Second, entry []byte) bool {
	return w.noteAppended(w.seat.Append(at, entry))
}

// appendForSeal is the ledger.Log of what was observed, which a seal waits for.
func (w *writer) appendForSeal(at reading.Second, entry []byte) bool {
	return w.noteAppended(w.seat.AppendForSeal(at, entry))
}

func (w *writer) noteAppended(index uint64, ok bool) bool {
	if ok {
		w.appended = index
	}
	return ok
}

// admit queues a checked batch of its epoch for the next commit, or refuses it. It reports false if the batch's second is closed.
func (w *writer) admit(now node.Now, from acks.Origin, b packed.Batch) bool {
	s, at := w.station, b.Second()
	if at >= w.finished { // The planner is told only of load that a loan could move, which an older second's is not.
		w.offered.Add(b)
	}
	if from.Router != s.name {
		w.stragglers.Note(now, from.Router, b, w.closed)
		w.noteRouter(from.Router)
	}
	switch {
	case at <= w.closed:
		return false
	case !w.hasRoom(len(b)):
		// Report a long wait, so that routers shed. A refused batch is sent again, but shed readings are not.
		w.noteWait(now, admission.MaxUplinkWait)
		w.refuse(now, from, b)
		return true
	}
	w.enqueue(now, from, b)
	// A router that has guessed the owner wrongly needs the rest of the grace for up to two more tries.
	if second := w.open[at]; at <= w.speculated && second != nil && !second.Owns(b) {
		w.extraCommitAt = now.Mono
	}
	return true
}

func (w *writer) enqueue(now node.Now, from acks.Origin, b packed.Batch) {
	w.queue, w.queued = append(w.queue, b...), append(w.queued, queued{from, now.Mono})
	if len(w.queue) >= w.fullCommit {
		w.extraCommitAt = now.Mono
	} else if now.Mono < w.firstSealAt {
		w.extraCommitAt = min(w.extraCommitAt, now.Mono+rounds.ExtraCommitWait)
	} else {
		w.extraCommitAt = min(w.extraCommitAt, w.station.schedule.ExtraCommitAt(now, b.Second(), b.Second() <= w.speculated))
	}
}

// refuse gives up on a batch for which there was no room. The reply is unknown rather than shed, since an earlier copy may have been saved.
func (w *writer) refuse(now node.Now, from acks.Origin, b packed.Batch) {
	w.station.load.refused += b.Len()
	var cells frame.ShedCells
	for r := range b.All() {
		cells.Add(r.Cell(w.grid(), b.Block()), r.Attributes, 1)
	}
	w.tracker.NoteShed(now, b.Second(), uint32(b.Len()), cells.Rows())
	w.station.replies.Unknown(from)
}

func (w *writer) grid() *grid.Grid { return &w.station.view.City.Grid }

// hasRoom reports whether the given further bytes would be on both disks soon enough. A batch of any size may go first. Routers are
// asked to shed well before the room runs out. But what they have held, as during a switch, arrives all at once.
func (w *writer) hasRoom(bytes int) bool {
	waiting, room := len(w.queue)+w.pendingBytes, maxQueue
	if w.slowCommits >= 2 {
		room = maxInflight
	}
	if width := w.station.meter.UplinkLimit(); width > 0 {
		soon := int(width * admission.MaxUplinkWait.Seconds()) // With their frames, that many bytes take about twice as long.
		room = min(room, w.pendingBytes+soon, 4*soon)
	}
	return waiting == 0 || waiting+bytes <= room
}

// commit appends the queued batches, one entry for each second. While too much is in flight they wait, unless their second is closing.
func (w *writer) commit(now node.Now) {
	w.extraCommitAt = rounds.Never
	batches := make([]packed.Batch, 0, len(w.queued))
	for rest := w.queue; len(rest) > 0; {
		var b packed.Batch
		b, rest, _ = packed.CutBatch(rest)
		batches = append(batches, b)
	}
	blocked := w.pendingBytes >= maxInflight || w.seat.Room() == 0
	for _, at := range secondsOf(batches) {
		if !blocked || at <= w.closed {
			w.accept(now, at, batches)
		}
	}
	queue, queued := w.queue[:0], w.queued[:0]
	if w.queueUse.Oversized(len(w.queue), cap(w.queue), 64) {
		queue = nil
	}
	for i, b := range batches {
		if q := w.queued[i]; b != nil && now.Mono-q.at > w.station.schedule.Interval()+maxQueueWait {
			w.refuse(now, q.from, b)
		} else if b != nil {
			queue, queued = append(queue, b...), append(queued, q)
		}
	}
	w.queue, w.queued = queue, queued
	if blocked && len(queued) > 0 {
		w.blockedAt = cmp.Or(w.blockedAt, now.Mono)
		w.extraCommitAt = now.Mono + rounds.ExtraCommitWait
	}
	if w.blockedAt != 0 {
		w.noteWait(now, now.Mono-w.blockedAt)
	}
	if !blocked {
		w.blockedAt = 0
	}
}

// noteWait tells admission control that batches wait for the log, unless the backup is silent. Shedding would not bring that back.
func (w *writer) noteWait(now node.Now, wait time.Duration) {
	if w.seat.HearsBackup(now) {
		w.station.admission.NoteWait(wait)
	}
}

func secondsOf(batches []packed.Batch) (seconds []reading.Second) {
	for _, b := range batches {
		if at, found := slices.BinarySearch(seconds, b.Second()); !found {
			seconds = slices.Insert(seconds, at, b.Second())
		}
	}
	return seconds
}

// accept logs or refuses the queued batches of one second, and sets them to nil in batches. Their acks then wait for the log to
// be durable. Batches beyond the mark are left in the queue until the mark rises.
func (w *writer) accept(now node.Now, at reading.Second, batches []packed.Batch) {
	second := w.second(at)
	if second == nil && at > w.closed && w.seat.End() == 0 {
		return
	}
	own, places := make([]packed.Batch, 0, 32), make([]int, 0, 32)
	for i, b := range batches {
		if b != nil && b.Second() == at {
			own, places, batches[i] = append(own, b), append(places, i), nil
		}
	}
	var statuses [][]reading.Status
	ok := second != nil && len(own) > 0 && packed.DecodedSize(own) <= w.roomToSpellOut(at) && second.NoteTerm(w.seat.Term(), w.append)
	if ok {
		statuses, ok = w.coder.Accept(second, own, w.station.schedule.Second(now), w.append)
	}
	for i, b := range own {
		q := &w.queued[places[i]]
		if !ok {
			w.refuse(now, q.from, b)
			continue
		}
		reply := wire.Ack{Statuses: statuses[i], Transfers: w.group.loansOf(second, b.CellsWith(w.grid(), statuses[i], ownership.NotOwner))}
		if reply.Statuses != nil {
			late, _ := w.group.lateOf(at)
			reply.Late = late > 0
		}
		w.pending = append(w.pending, pending{w.appended, q.from, reply, len(b), now.Mono})
		w.pendingBytes += len(b)
	}
}

// roomToSpellOut returns how many more bytes of batches the open seconds of a period may take. At a switch they are sent to the
// spare uncompressed, and must then stay within pair.MaxStandaloneGrowth.
func (w *writer) roomToSpellOut(at reading.Second) int {
	room := pair.MaxStandaloneGrowth
	for each, last := w.seat.ledger.Period(at); each <= last; each++ {
		if second := w.open[each]; second != nil {
			room -= second.Bytes()
		}
	}
	return room
}

// advance does what is due, and returns when more is.
func (w *writer) advance(now node.Now) time.Duration {
	wake := rounds.Never
	w.tellLast()
	if times := w.station.schedule; w.seat.Epoch().LateS > 0 && w.closed < times.Sealing() {
		wake = times.LastCommit()
		if now.Mono >= wake {
			wake = rounds.Never
			w.closeEarly(now)
		}
	}
	if w.toldLast != w.closedEarly { // tellLast waits for the next call, so that the entries go to the backup first.
		wake = now.Mono
	}
	// On a machine that is short of CPU every batch is a little late, and a commit for each would make that worse.
	mayCommit := func() bool { return len(w.pending) == 0 || len(w.queue) >= w.fullCommit || w.blockedAt != 0 }
	if now.Mono >= w.extraCommitAt && mayCommit() {
		if s := w.station; len(w.queue) >= w.fullCommit { // Once the dictionary has moved on, the rest of the last second would take three times the bytes.
			s.router.FlushThrough(now, s.schedule.Second(now)-1, true)
		}
		w.commit(now)
	}
	if now.Mono >= w.delayedAt && len(w.pending) == 0 {
		w.commitDelayed(now, false)
	}
	wake = min(wake, w.seal(now))
	if len(w.pending) == 0 {
		wake = min(wake, w.delayedAt)
	}
	if mayCommit() {
		wake = min(wake, w.extraCommitAt)
	}
	if len(w.pending) > 0 && w.isDurable(w.pending[0].index) { // The commit logged nothing new, so its acks are due already.
		wake = now.Mono
	}
	return wake
}

// isDurable reports whether both disks have the log up to an index, in the present term.
func (w *writer) isDurable(index uint64) bool {
	return w.seat.Durable() != 0 && index <= w.seat.Durable()
}

// follow sends the acks whose entries have become durable, and finishes the seconds whose seals have become final. It reports
// false once the writer must stop. A writer that has replaced its own backup goes on, since it has the same log in the next term.
func (w *writer) follow(now node.Now) bool {
	s, seat := w.station, w.seat
	if seat.Writing() && seat.Term() == w.term+1 {
		w.term, w.closedBeforeTerm = w.term+1, seat.Closed()
		w.noteSwitch(epoch.Backup)
		w.resetCoder()
	}
	if seat.Term() != w.term || !seat.Writing() && seat.Role() != epoch.Proposer {
		return false
	}
	done := 0
	for ; done < len(w.pending) && w.isDurable(w.pending[done].index); done++ {
		ack := &w.pending[done]
		switch {
		case ack.to.Router == "":
		case ack.reply.Statuses == nil:
			s.replies.Saved(ack.to)
		default:
			s.replies.Others(ack.to, ack.reply)
		}
		if done == 0 {
			w.noteCommit(now.Mono - ack.sentAt)
		}
		w.pendingBytes -= ack.bytes
		s.suppliers.noteDurable(ack.sentAt)
	}
	w.pending = slices.Delete(w.pending, 0, done)
	if done > 0 && w.group.waitingBytes >= w.fullCommit {
		w.group.unprepared = true
	}
	w.offerLoans(now)
	if w.finished < seat.Sealed() {
		for w.finished < seat.Sealed() {
			w.finish(now)
		}
		w.group.lookups.Retry(now)
		s.suppliers.prune(now)
	}
	return !seat.isOver() || len(w.pending) > 0
}

// noteCommit is told how long the oldest pending batch has taken to reach both disks. It adapts fullCommit to that speed, and
// counts slow commits.
func (w *writer) noteCommit(took time.Duration) {
	large := w.pendingBytes > minQueue
	if large {
		w.station.admission.NoteWait(took - w.station.schedule.Interval()) // the time for which it has kept the next round waiting
		inTime := int(int64(w.pendingBytes) * int64(fullCommitTime) / int64(max(took, time.Millisecond)))
		w.fullCommit = min(max(minFullCommit, (w.fullCommit+inTime)/2), maxFullCommit)
	}
	w.slowCommits++
	if !large || took < slowCommit {
		w.slowCommits = 0
	} else {
		w.fullCommit = minFullCommit // There may soon be no room for more.
	}
}

// stop sends every unacknowledged batch back to its router. Some may yet be saved, and are then repeats when they come again.
func (w *writer) stop(now node.Now) {
	for _, ack := range w.pending {
		if ack.to.Router != "" {
			w.station.replies.Return(ack.to)
		}
	}
	for _, q := range w.queued {
		w.station.replies.Return(q.from)
	}
	w.pushFrames(now)
}
