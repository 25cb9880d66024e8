package archive

import (
	"slices"
	"time"

	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/quantile/form"
)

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

// A request is for a group's frames of the seconds from to to inclusive.
type request struct {
	peer     string // none for a scrub
	group    city.StationID
	from, to reading.Second
	cells    []grid.Span // none means all
	except   []uint64    // sorted checksums of the frames to leave out
	packing  *packing    // nil for plain frames
	maxBytes int         // 0 if the peer sets no limit
	fetch    bool        // from a merger
	live     bool        // for the newest few seconds, and so not throttled
	reply    func(*readJob) wire.Message
	then     func(node.Now, *readJob) // in place of a peer and a reply
	expires  time.Duration
}

// A packing is how a fetch wants its frames.
type packing struct {
	*form.Packer
	form        view.Form
	errorBudget float64
}

func (a *Archive) receiveFetch(now node.Now, from string, m *wire.FetchRequest) {
	r := request{peer: from, group: m.Group, from: m.From, to: m.To, cells: m.Cells, maxBytes: m.MaxBytes, fetch: true}
	if idx := a.index(m.Group); idx != nil {
		r.live = m.From > idx.newest-liveSeconds
	}
	if m.Form != view.Plain && len(m.Orders) <= limits.FetchOrdersBytes {
		if packer, err := form.NewFetchPacker(a.view.City, m.Orders); err == nil {
			packer.Clock = a.CPUTime
			r.packing = &packing{packer, m.Form, m.ErrorBudget}
		}
	}
	r.reply = func(j *readJob) wire.Message {
		return &wire.FetchReply{ID: m.ID, Frames: j.frames, Through: j.through}
	}
	a.request(now, r)
}

func (a *Archive) request(now node.Now, r request) {
	if len(a.reads.requests) < maxRequests {
		r.expires = now.Mono + requestTimeout
		a.reads.requests = append(a.reads.requests, r)
	}
}

// scrub reads a range of frames only to find damage before anyone needs those frames.
func (a *Archive) scrub(now node.Now) {
	if a.reads.scrubAt == 0 {
		a.reads.scrubAt = now.Mono + a.stagger(scrubSeconds*time.Second)
	}
	if now.Mono < a.reads.scrubAt {
		return
	}
	a.reads.scrubAt = now.Mono + scrubSeconds*time.Second
	kept := func(idx *groupIndex) bool { return len(idx.entries) > 0 && idx.entries[0].second < a.reads.scrubbed }
	if !slices.ContainsFunc(a.indexes, kept) {
		a.reads.scrubbed = a.newest + 1
	}
	a.reads.scrubbed -= scrubSeconds
	for _, idx := range a.indexes {
		a.request(now, request{group: idx.group, from: a.reads.scrubbed, to: a.reads.scrubbed + scrubSeconds - 1})
	}
}

// stagger returns a fraction of period that differs between stations, so that those on one machine take turns.
func (a *Archive) stagger(period time.Duration) time.Duration {
	return period * time.Duration(1+uint32(a.self)*0x9e3779b9>>24) / 256
}

// serve starts the first request whose reply could be sent now, and returns how long to wait before the next call.
func (a *Archive) serve(now node.Now) time.Duration {
	for !a.reads.isReading && len(a.reads.requests) > 0 {
		i := slices.IndexFunc(a.reads.requests, func(r request) bool { return now.Mono >= r.expires || a.hasRoom(now.Mono, r) })
		if i < 0 {
			return backedUpRetry
		}
		r := a.reads.requests[i]
		a.reads.requests = slices.Delete(a.reads.requests, i, i+1)
		if now.Mono < r.expires {
			a.start(now, r)
		}
	}
	return never
}

func (a *Archive) start(now node.Now, r request) {
	job := a.prepareRead(r)
	if !slices.ContainsFunc(job.items, item.onDisk) {
		job.run(a.folder)
		a.finish(now, r, job)
		return
	}
	a.reads.isReading = true
	a.env.Background(func() { job.run(a.folder) }, func(now node.Now) {
		a.reads.isReading = false
		a.finish(now, r, job)
	})
}

// prepareRead copies from the index all that a read needs.
func (a *Archive) prepareRead(r request) *readJob {
	job := &readJob{cells: r.cells, packing: r.packing, limit: a.throttle.replyLimit(), workLimit: a.throttle.workLimit(), checkOnly: r.peer == "" && r.then == nil, through: r.from - 1}
	if r.maxBytes > 0 {
		job.limit = min(job.limit, r.maxBytes)
	}
	idx := a.index(r.group)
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
		if _, has := slices.BinarySearch(r.except, e.sum); has || r.fetch && a.Withholds != nil && a.Withholds(r.peer, r.group, e.second) {
			continue
		}
		it := item{entry: e}
		if !it.onDisk() {
			it.bytes = a.writes.unwritten[record{r.group, e}.key()]
		}
		job.items = append(job.items, it)
		size += int(e.size)
	}
	return job
}

func (a *Archive) finish(now node.Now, r request, job *readJob) {
	defer job.release()
	if r.peer != "" {
		a.env.Send(r.peer, r.reply(job))
		a.throttle.charge(now.Mono, job.work)
	} else if r.then != nil {
		r.then(now, job)
	} else if len(job.items) > 0 && job.through < r.to && len(a.reads.requests) < maxRequests {
		r.from = job.through + 1
		a.reads.requests = append(a.reads.requests, r)
	}
	for _, it := range job.items {
		e := a.find(key{r.group, it.second, it.sum})
		if e == nil || e.segment != it.segment || e.offset != it.offset || e.damaged || !it.damaged {
			continue
		}
		e.damaged = true
		a.writes.damagedSegment = max(a.writes.damagedSegment, e.segment)
		a.index(r.group).digestTimer.reset()
	}
}
