package framestore

import (
	"slices"
	"time"

	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/quantile/form"
)

// This file answers mergers' fetches and other stations' repair requests, one read at a time. It also scrubs: it reads all frames
// in turn, to find damage while other copies still exist.

const (
	// A request is dropped when this many are ahead of it, or when it has waited this long. Its sender will ask again.
	maxRequests    = 256
	requestTimeout = 5 * time.Second

	// A reply holds whole seconds. No more are added once it has replyBytes (less on a slow uplink), or readBytes have been read for it.
	replyBytes = 512 << 10
	readBytes  = 4 << 20

	// A reply waits while anything is queued for its peer, so a newly sealed frame waits behind at most one reply.
	backedUpRetry = 10 * time.Millisecond

	// Every scrubSeconds, that many seconds of frames are checked, from the newest to the oldest.
	scrubSeconds = 20

	never = time.Hour
)

// readState is the queue of reads. One runs at a time.
type readState struct {
	requests  []request
	isReading bool
	scrubAt   time.Duration
	scrubbed  reading.Second // the next scrub ends before this second
}

// A request is for a series' frames of the seconds from to to inclusive.
type request struct {
	peer     string // none for a scrub
	series   Series
	from, to reading.Second
	cells    []grid.CellRange // none means all
	except   []uint64         // sorted checksums of the frames to leave out
	packing  *packing         // nil for plain frames
	maxBytes int              // 0 if the peer sets no limit
	live     bool             // the request is for the newest few seconds, and so is not throttled
	unread   bool             // it checks frames for the first time since the start, and is throttled although it has no peer
	reply    func(*readJob) wire.Message
	expires  time.Duration
}

// A packing is how a fetch wants its frames.
type packing struct {
	*form.Packer
	form        view.Form
	errorBudget float64
}

func (st *Store) receiveFetch(now node.Now, from string, m *wire.FetchRequest) {
	r := request{peer: from, series: Series{Group: m.Group, Delay: m.Delay}, from: m.From + m.Delay, to: m.To + m.Delay, cells: m.Cells, maxBytes: m.MaxBytes}
	if idx := st.index(r.series); idx != nil {
		r.live = r.from > idx.newest-liveSeconds
	}
	if m.Form != view.Plain && len(m.Orders) <= limits.FetchOrdersBytes {
		if packer, err := form.NewFetchPacker(st.view.City, m.Orders); err == nil {
			packer.Clock = st.CPUTime
			r.packing = &packing{packer, m.Form, m.ErrorBudget}
		}
	}
	r.reply = func(j *readJob) wire.Message {
		notYet := len(j.frames) == 0 && (j.unreadable || st.WillMake != nil && st.WillMake(r.series, r.from, r.to))
		return &wire.FetchReply{ID: m.ID, Frames: j.frames, Through: j.through - m.Delay, NotYet: notYet}
	}
	st.request(now, r)
}

func (st *Store) request(now node.Now, r request) {
	if len(st.reads.requests) < maxRequests {
		r.expires = now.Mono + requestTimeout
		st.reads.requests = append(st.reads.requests, r)
	}
}

// scrub reads a range of frames only to find damage before anyone needs those frames.
func (st *Store) scrub(now node.Now) {
	if st.reads.scrubAt == 0 {
		st.reads.scrubAt = now.Mono + st.stagger(scrubSeconds*time.Second)
	}
	if now.Mono < st.reads.scrubAt {
		return
	}
	st.reads.scrubAt = now.Mono + scrubSeconds*time.Second
	kept := func(idx *seriesIndex) bool { return len(idx.entries) > 0 && idx.entries[0].second < st.reads.scrubbed }
	if !slices.ContainsFunc(st.indexes, kept) {
		st.reads.scrubbed = st.newest + 1
	}
	st.reads.scrubbed -= scrubSeconds
	for _, idx := range st.indexes {
		st.request(now, request{series: idx.series, from: st.reads.scrubbed, to: st.reads.scrubbed + scrubSeconds - 1})
	}
}

// stagger returns a fraction of period that differs between stations, so that stations on one machine take turns.
func (st *Store) stagger(period time.Duration) time.Duration {
	return period * time.Duration(1+uint32(st.self)*0x9e3779b9>>24) / 256
}

// serve starts the first request whose reply could be sent now, and returns how long to wait before the next call.
func (st *Store) serve(now node.Now) time.Duration {
	for !st.reads.isReading && len(st.reads.requests) > 0 {
		i := slices.IndexFunc(st.reads.requests, func(r request) bool { return now.Mono >= r.expires || st.hasRoom(now.Mono, r) })
		if i < 0 {
			return backedUpRetry
		}
		r := st.reads.requests[i]
		st.reads.requests = slices.Delete(st.reads.requests, i, i+1)
		if now.Mono < r.expires {
			st.start(now, r)
		}
	}
	return never
}

func (st *Store) start(now node.Now, r request) {
	job := st.prepareRead(r)
	if !slices.ContainsFunc(job.items, item.onDisk) {
		job.run(st.folder)
		st.finish(now, r, job)
		return
	}
	st.reads.isReading = true
	st.env.Background(func() { job.run(st.folder) }, func(now node.Now) {
		st.reads.isReading = false
		st.finish(now, r, job)
	})
}

// prepareRead copies from the index all that a read needs.
func (st *Store) prepareRead(r request) *readJob {
	job := &readJob{kind: st.kind, cells: r.cells, packing: r.packing, limit: st.throttle.replyLimit(), workLimit: st.throttle.workLimit(), checkOnly: r.peer == "", through: r.from - 1}
	if r.maxBytes > 0 {
		job.limit = min(job.limit, r.maxBytes)
	}
	idx := st.index(r.series)
	if idx == nil {
		return job
	}
	job.through = max(job.through, min(r.to, idx.newest))
	size := 0
	for _, e := range idx.between(r.from, r.to) {
		if size >= readBytes && e.second > job.items[len(job.items)-1].second {
			job.through = e.second - 1
			break
		}
		if _, has := slices.BinarySearch(r.except, e.sum); has {
			continue
		}
		it := item{entry: e}
		if !it.onDisk() {
			it.bytes = st.writes.unwritten[record{r.series, e}.key()]
		}
		job.items = append(job.items, it)
		size += int(e.size)
	}
	return job
}

// finish sends a read's reply and charges it to the throttle, or queues the rest of a scrub.
func (st *Store) finish(now node.Now, r request, job *readJob) {
	defer job.release()
	if r.peer != "" {
		st.env.Send(r.peer, r.reply(job))
		st.throttle.charge(now.Mono, job.work)
		if r.series.Delay == wire.ArrivalsDelay { // One second of arrivals can be many times the size that a reply should have.
			st.throttle.chargeUplink(now.Mono, len(job.reply))
		}
	} else if r.unread {
		st.throttle.charge(now.Mono, job.work)
	} else if len(job.items) > 0 && job.through < r.to && len(st.reads.requests) < maxRequests {
		r.from = job.through + 1
		st.reads.requests = append(st.reads.requests, r)
	}
	st.noteDamage(r.series, job)
}

// noteDamage marks in the index the frames that a read could not get, so that they count as missing and are repaired, and clears
// the marks of those that it could. It skips an entry that has been written elsewhere meanwhile.
func (st *Store) noteDamage(series Series, job *readJob) {
	for _, it := range job.items {
		e := st.find(key{series, it.second, it.sum})
		if !it.tried || e == nil || e.segment != it.segment || e.offset != it.offset {
			continue
		}
		if it.damaged && !e.damaged {
			st.writes.damagedSegment = max(st.writes.damagedSegment, e.segment)
			st.index(series).noteLoss()
		}
		e.storedSum, e.damaged, e.unreadable = it.storedSum, it.damaged || e.unsynced, it.unreadable
	}
}
