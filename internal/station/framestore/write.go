package framestore

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/platform/disk"
	"github.com/gridline/gridline/internal/platform/node"
)

const (
	// Even if nobody calls Sync, frames are written once writeBytes wait, or the first has waited for writeDelay.
	// Frames that wait cost memory. But each write costs a commit of the file system's journal, which all of a
	// machine's stations share, so one that is not full waits for at least minWriteDelay.
	writeBytes    = 512 << 10
	writeDelay    = 30 * time.Second
	minWriteDelay = 4 * time.Second
	// maxWriteBytes bounds one write, so that its sync does not hold up the log's syncs for long.
	maxWriteBytes = 8 << 20
	writeRetry    = time.Second

	// A segment is finished at this size, or when it has been open for a sixtieth of the retention.
	segmentBytes  = 32 << 20
	minSegmentAge = 30 * time.Second

	// The station stops when more than maxQueuedBytes wait for a disk that has taken nothing for maxStall. That loses nothing,
	// because the log of those seconds has not been cut.
	maxQueuedBytes = 256 << 20
	maxStall       = time.Minute
)

// writeState tracks frames on their way from memory to the disk. One write runs at a time.
type writeState struct {
	queue       []queued // in order of arrival, including the frames being written
	queuedBytes int
	unwritten   map[key][]byte
	waitingFrom time.Duration // when the queue began, or last moved
	written     int           // how many frames have been written since the start
	waiters     []waiter

	active         *openSegment // nil during a write, which has it to itself
	activeUntil    time.Duration
	lastSegment    uint32
	damagedSegment uint32 // the newest segment in which damage was found, which gets no more frames
	busy           bool
	writeErr       error
	retryAt        time.Duration
}

type queued struct {
	key
	bytes []byte
}

// A waiter is a call of Sync. It is answered once writeState.written has reached its count.
type waiter struct {
	written int
	done    func(node.Now, error)
}

// Sync calls done, from a later call of the logic, once every frame added so far is durable, or with
// the reason why one is not. After a failure the frames are still served, and writing them is tried again.
func (st *Store) Sync(done func(node.Now, error)) {
	st.writes.waiters = append(st.writes.waiters, waiter{st.writes.written + len(st.writes.queue), done})
}

// DiskError is why the last write failed, or nil. The store keeps trying.
func (st *Store) DiskError() error { return st.writes.writeErr }

func (st *Store) enqueue(now node.Now, k key, b []byte) {
	if len(st.writes.queue) == 0 {
		st.writes.waitingFrom = now.Mono
	}
	st.writes.queue = append(st.writes.queue, queued{k, b})
	st.writes.queuedBytes += len(b)
	st.writes.unwritten[k] = b
	if st.writes.queuedBytes > maxQueuedBytes && now.Mono-st.writes.waitingFrom > maxStall {
		st.env.Fail(fmt.Errorf("%d MB of frames cannot be saved: %w", st.writes.queuedBytes>>20, cmp.Or(st.writes.writeErr, errStalled)))
	}
}

var errStalled = errors.New("the disk does not respond")

// write calls the waiters whose frames are durable, and starts a write if one is due.
func (st *Store) write(now node.Now) {
	for len(st.writes.waiters) > 0 && st.writes.waiters[0].written <= st.writes.written {
		done := st.writes.waiters[0].done
		st.writes.waiters = st.writes.waiters[1:]
		done(now, nil)
	}
	waited := now.Mono - st.writes.waitingFrom
	size := st.writes.queuedBytes
	due := len(st.writes.waiters) > 0 || size >= maxWriteBytes || size >= writeBytes && waited >= minWriteDelay || waited >= writeDelay
	if !due || len(st.writes.queue) == 0 || st.writes.busy || now.Mono < st.writes.retryAt {
		return
	}
	w := &writeJob{frames: st.nextFrames(), active: st.writes.active}
	if st.writes.active == nil || st.writes.active.size >= segmentBytes || now.Mono >= st.writes.activeUntil || st.writes.damagedSegment == st.writes.active.number {
		st.writes.lastSegment++
		w.next = st.writes.lastSegment
		needed, _ := st.kind.Kept(st.view.City.Schedule)
		st.writes.activeUntil = now.Mono + max(minSegmentAge, time.Duration(needed-st.view.City.Schedule.Late())*time.Second/60)
	}
	st.writes.busy = true
	st.writes.active = nil
	st.env.Background(func() { w.run(st.folder) }, func(now node.Now) { st.wrote(now, w) })
}

// finishIdleSegment lets the last segment expire, on a station that is no longer sent anything.
func (st *Store) finishIdleSegment(now node.Now) {
	if idle := st.writes.active; idle != nil && now.Mono >= st.writes.activeUntil+writeDelay {
		st.writes.active = nil
		st.env.Background(idle.finish, func(node.Now) { st.segments = append(st.segments, describe(idle.number, idle.records)) })
	}
}

// nextFrames takes from the head of the queue, and puts each series' frames together so that one read gets them.
func (st *Store) nextFrames() []queued {
	n := 0
	for size := 0; n < len(st.writes.queue) && size < maxWriteBytes; n++ {
		size += len(st.writes.queue[n].bytes)
	}
	frames := slices.Clone(st.writes.queue[:n])
	slices.SortStableFunc(frames, func(f, g queued) int {
		return cmp.Or(compareSeries(f.series, g.series), cmp.Compare(f.second, g.second))
	})
	return frames
}

// wrote takes the result of a write. After a failure the frames stay queued, and every waiter gets the error.
func (st *Store) wrote(now node.Now, w *writeJob) {
	st.writes.busy = false
	st.writes.active = w.active
	st.writes.writeErr = w.err
	st.segments = append(st.segments, w.closed...)
	if w.err != nil {
		st.writes.retryAt = now.Mono + writeRetry
		waiters := st.writes.waiters
		st.writes.waiters = nil
		for _, waiter := range waiters {
			waiter.done(now, fmt.Errorf("saving frames: %w", w.err))
		}
		return
	}
	for _, r := range w.records {
		if e := st.find(r.key()); e != nil {
			*e = r.entry
		}
		delete(st.writes.unwritten, r.key())
		st.writes.queuedBytes -= int(r.size)
	}
	st.writes.queue = slices.Delete(st.writes.queue, 0, len(w.records))
	st.writes.written += len(w.records)
	st.writes.waitingFrom = now.Mono
}

// A writeJob runs in the background.
type writeJob struct {
	frames []queued
	active *openSegment
	next   uint32 // if not 0, the segment to begin first

	records []record
	closed  []segment
	err     error
}

func (w *writeJob) run(folder disk.Folder) {
	if w.next != 0 {
		if w.active != nil {
			w.active.finish()
			w.closed = append(w.closed, describe(w.active.number, w.active.records))
		}
		if w.active, w.err = createSegment(folder, w.next); w.err != nil {
			return
		}
	}
	// After a failure the segment is given up. A later sync of the same file could succeed without saving the bytes that failed.
	if w.records, w.err = w.active.append(w.frames); w.err != nil {
		w.active.abandon(folder)
		w.closed = append(w.closed, describe(w.active.number, w.active.records))
		w.active = nil
	}
}
