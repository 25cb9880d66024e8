package archive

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
	// maxWriteBytes keeps one sync of the archive from holding up those of the log for long.
	maxWriteBytes = 8 << 20
	writeRetry    = time.Second

	// A segment is finished at this size, or when it has been open for a sixtieth of the retention.
	segmentBytes  = 32 << 20
	minSegmentAge = 30 * time.Second

	// The station stops when this much waits for a disk that has taken nothing for this long.
	// That loses nothing, because its log has not been compacted.
	maxQueuedBytes = 256 << 20
	maxStall       = time.Minute
)

// writeState tracks frames on their way from memory to the disk. One write runs at a time.
type writeState struct {
	queue       []queued // in order of arrival, including those being written
	queuedBytes int
	unwritten   map[key][]byte
	waitingFrom time.Duration // when the queue began, or last moved
	written     int           // frames, since the start
	waiters     []waiter

	active         *openSegment // nil during a write, which has it to itself
	activeUntil    time.Duration
	lastSegment    uint32
	damagedSegment uint32 // the newest segment in which damage was found
	busy           bool
	writeErr       error
	retryAt        time.Duration
}

type queued struct {
	key
	bytes []byte
}

// A waiter is told when a number of frames have been written.
type waiter struct {
	written int
	done    func(node.Now, error)
}

// Sync calls done, from a later call of the logic, once every frame added so far is durable, or with
// the reason why one is not. After a failure the frames are still served, and writing them is tried again.
func (a *Archive) Sync(done func(node.Now, error)) {
	a.writes.waiters = append(a.writes.waiters, waiter{a.writes.written + len(a.writes.queue), done})
}

func (a *Archive) enqueue(now node.Now, k key, b []byte) {
	if len(a.writes.queue) == 0 {
		a.writes.waitingFrom = now.Mono
	}
	a.writes.queue = append(a.writes.queue, queued{k, b})
	a.writes.queuedBytes += len(b)
	a.writes.unwritten[k] = b
	if a.writes.queuedBytes > maxQueuedBytes && now.Mono-a.writes.waitingFrom > maxStall {
		a.env.Fail(fmt.Errorf("%d MB of frames cannot be saved: %w", a.writes.queuedBytes>>20, cmp.Or(a.writes.writeErr, errStalled)))
	}
}

var errStalled = errors.New("the disk does not respond")

// write calls the waiters whose frames are durable, and starts a write if one is due.
func (a *Archive) write(now node.Now) {
	for len(a.writes.waiters) > 0 && a.writes.waiters[0].written <= a.writes.written {
		done := a.writes.waiters[0].done
		a.writes.waiters = a.writes.waiters[1:]
		done(now, nil)
	}
	waited := now.Mono - a.writes.waitingFrom
	size := a.writes.queuedBytes
	due := len(a.writes.waiters) > 0 || size >= maxWriteBytes || size >= writeBytes && waited >= minWriteDelay || waited >= writeDelay
	if !due || len(a.writes.queue) == 0 || a.writes.busy || now.Mono < a.writes.retryAt {
		return
	}
	w := &writeJob{frames: a.nextFrames(), active: a.writes.active}
	if a.writes.active == nil || a.writes.active.size >= segmentBytes || now.Mono >= a.writes.activeUntil || a.writes.damagedSegment == a.writes.active.number {
		a.writes.lastSegment++
		w.next = a.writes.lastSegment
		a.writes.activeUntil = now.Mono + max(minSegmentAge, time.Duration(a.view.City.RetentionS)*time.Second/60)
	}
	a.writes.busy = true
	a.writes.active = nil
	a.env.Background(func() { w.run(a.folder) }, func(now node.Now) { a.wrote(now, w) })
}

// nextFrames takes from the head of the queue, and puts each group's frames together so that one read gets them.
func (a *Archive) nextFrames() []queued {
	n := 0
	for size := 0; n < len(a.writes.queue) && size < maxWriteBytes; n++ {
		size += len(a.writes.queue[n].bytes)
	}
	frames := slices.Clone(a.writes.queue[:n])
	slices.SortStableFunc(frames, func(f, g queued) int {
		return cmp.Or(cmp.Compare(f.group, g.group), cmp.Compare(f.second, g.second))
	})
	return frames
}

func (a *Archive) wrote(now node.Now, w *writeJob) {
	a.writes.busy = false
	a.writes.active = w.active
	a.writes.writeErr = w.err
	a.segments = append(a.segments, w.closed...)
	if w.err != nil {
		a.writes.retryAt = now.Mono + writeRetry
		waiters := a.writes.waiters
		a.writes.waiters = nil
		for _, waiter := range waiters {
			waiter.done(now, fmt.Errorf("saving frames: %w", w.err))
		}
		return
	}
	for _, r := range w.records {
		if e := a.find(r.key()); e != nil {
			*e = r.entry
		}
		delete(a.writes.unwritten, r.key())
		a.writes.queuedBytes -= int(r.size)
	}
	a.writes.queue = slices.Delete(a.writes.queue, 0, len(w.records))
	a.writes.written += len(w.records)
	a.writes.waitingFrom = now.Mono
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
	// A file is never synced again after a failure, which a later success would say nothing about.
	if w.records, w.err = w.active.append(w.frames); w.err != nil {
		w.active.abandon(folder)
		w.closed = append(w.closed, describe(w.active.number, w.active.records))
		w.active = nil
	}
}
