package ruler

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/gateway/alert"
	"github.com/gridline/gridline/internal/history/store"
	"github.com/gridline/gridline/internal/model/version"
	"github.com/gridline/gridline/internal/platform/node"
)

// An outbox is written whole with its shard, so it must stay short. Its older entries spill to pages in the store of history.
// If the store is away, they go on the gateway's shelf (shelf.go). If that has no room either, whole episodes that the receiver has not heard of are dropped, and it is told how many.

const (
	pageFolder = "_outbox"
	// An outbox spills at longOutbox entries, or at a 32nd of that while its webhook fails or the gateway is short of room.
	// While the store is away, it shelves or drops entries at 8 times as many.
	longOutbox = 1024
	// maxQueued bounds the entries in a gateway's memory. They may also take only a tenth of what it has for queries.
	maxQueued, entryBytes = 500_000, 500

	maxPageCalls      = 32
	storeTimeout      = 5 * time.Second
	afterStoreFailure = 5 * time.Second
)

// An entry is a notification in an outbox.
type entry struct {
	Seq int64 `json:"seq"` // grows within a shard
	alert.Event
}

// An outbox is a shard's notifications that the receiver has not taken, oldest first.
type outbox struct {
	pages []pageRun
	head  []*entry // what is left of the first page, once that has been read
	tail  []*entry

	lastSeq, savedSeq int64 // of the newest entry, and of the newest that is committed
	missed            alert.Missed
	missedVersion     int64 // the shard's, when that last changed
	droppedVersion    int64
	dropAt            int // no entry can be dropped until the tail is this long

	posting, paging      bool          // its first entries are being posted; a page is being read or written
	offShelf             bool          // its first page was shelved, and is not on this gateway's shelf
	readAt, shelvedUntil time.Duration // when to look for that page again, and when to give up on other gateways' shelves
	nextPage             int
	delivered            []deliveredPage
	storeFailure         string
}

// A pageRun is the pages that one owner has written one after another.
type pageRun struct {
	Term  int64 `json:"term"`
	First int   `json:"first"`
	Count int   `json:"count"`
	// Shelved says that the pages were put on that owner's shelf, from which its gateway moves them to the store.
	Shelved bool `json:"shelved,omitempty"`
}

func (p pageRun) precedes(next pageRun) bool {
	return p.Term == next.Term && p.First+p.Count == next.First && p.Shelved == next.Shelved
}

// A deliveredPage is removed from the store once a version of its shard is committed, which no longer names it.
type deliveredPage struct {
	name    string
	version int64
}

// A pager is the state of the owner's use of the store.
type pager struct {
	queued      int // entries in memory, at the last tick and since
	meanTail    int // of the outboxes that had one then
	pageCalls   int
	shared, own pageStore // the store of history, and the shelf
}

// A pageStore is a place for pages. Reads and writes are tracked apart, since a full disk still gives the pages that it has.
type pageStore struct {
	store.Store
	reads, writes pageAccess
}

// A pageAccess is how the last read, or the last write, went.
type pageAccess struct {
	fails   bool
	retryAt time.Duration // until when no other is tried, after a failure
}

// hasNoRoom reports whether neither place takes pages.
func (r *Ruler) hasNoRoom() bool {
	return r.shared.writes.fails && (!r.hasShelf() || r.own.writes.fails)
}

// hasShelf reports whether pages may be shelved. An owner of the first cluster version would take them for lost.
func (r *Ruler) hasShelf() bool { return r.Shelf != nil && r.seen.version >= version.Second }

func (s *shard) pageName(term int64, number int) string {
	return path.Join(s.rule.ruler.seen.cluster, pageFolder, fmt.Sprintf("%s-%d-%d-%d", s.rule.key, s.index, term, number))
}

// enqueue adds an event to the outbox, and has the shard saved at once. A gateway that is not the owner adds nothing, nor does a rule
// without a webhook, but an entry is returned all the same.
func (s *shard) enqueue(now node.Now, event alert.Event) *entry {
	r := s.rule.ruler
	if r.term == 0 {
		return &entry{Seq: uncommitted}
	}
	s.lastSeq++
	e := &entry{s.lastSeq, event}
	if s.rule.Webhook != "" {
		s.tail = append(s.tail, e)
		r.queued++
	}
	s.saveWithin(now, 0)
	return e
}

// miss adds to what the receiver must be told that it has missed.
func (s *shard) miss(now node.Now, more alert.Missed) {
	if s.rule.Webhook != "" && s.rule.ruler.term != 0 {
		s.missed, s.missedVersion = s.missed.With(more), s.saveWithin(now, 0)
		s.rule.putOffNotice(now)
	}
}

// noteRestore tells the receiver that a rule has come from a backup. It must come before anything else has the first shard saved.
func (w *rule) noteRestore(now node.Now) {
	if s := w.shards[0]; w.BackupMS != 0 && !s.stored && s.version == 0 {
		s.miss(now, alert.Missed{FromMS: min(w.BackupMS, w.CreatedMS), UntilMS: w.CreatedMS, Restored: true})
	}
}

func (s *shard) owes() bool { return len(s.pages)+len(s.tail) > 0 || s.missed != alert.Missed{} }

// first returns the entries that are next, as far as they are in memory.
func (s *shard) first() []*entry {
	if len(s.pages) > 0 {
		return s.head
	}
	return s.tail
}

func after(entries []*entry, seq int64) []*entry {
	return slices.DeleteFunc(entries, func(e *entry) bool { return e.Seq <= seq })
}

// forgetSent removes the entries that have been delivered.
func (s *shard) forgetSent(now node.Now) {
	sent := s.rule.sent[s.index]
	s.tail = after(s.tail, sent)
	version := s.saveSoon(now)
	if s.head != nil {
		s.head = after(s.head, sent)
		if len(s.head) == 0 {
			s.turnPage(version)
		}
	}
}

func (s *shard) turnPage(version int64) {
	run := &s.pages[0]
	s.head, s.offShelf, s.delivered = nil, false, append(s.delivered, deliveredPage{s.pageName(run.Term, run.First), version})
	run.First++
	run.Count--
	if run.Count == 0 {
		s.pages = s.pages[1:]
	}
}

// discard empties the outbox.
func (s *shard) discard(now node.Now) {
	s.tail, s.missed = nil, alert.Missed{}
	for version := s.saveWithin(now, 0); len(s.pages) > 0; {
		s.turnPage(version)
	}
}

// removeDeliveredPages deletes the delivered pages that the shard's committed record no longer names. If the store is away they stay
// behind, which is harmless, since nothing reads them again.
func (r *Ruler) removeDeliveredPages(s *shard) {
	var names []string
	for len(s.delivered) > 0 && s.delivered[0].version <= s.savedVersion {
		names, s.delivered = append(names, s.delivered[0].name), s.delivered[1:]
	}
	if len(names) == 0 {
		return
	}
	r.env.Background(func() {
		removeAll(r.Shelf, names)
		removeAll(r.Store, names)
	}, func(node.Now) {})
}

func removeAll(from store.Store, names []string) {
	for _, name := range names {
		if from == nil || withStore(func(ctx context.Context) error { return from.Remove(ctx, name) }) != nil {
			return
		}
	}
}

func withStore(call func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(context.Background(), storeTimeout)
	defer cancel()
	return call(ctx)
}

// callStore reads or writes a page of a shard in the background, and calls then if that succeeds. The caller must have checked
// mayCallStore.
func (r *Ruler) callStore(s *shard, at *pageStore, how *pageAccess, call func(context.Context) error, then func(node.Now)) {
	var err error
	s.paging = true
	r.pageCalls++
	r.env.Background(func() { err = withStore(call) }, func(now node.Now) {
		if r.byKey[s.rule.key] != s.rule {
			return // of an earlier term
		}
		s.paging, s.storeFailure, how.fails = false, "", err != nil
		r.pageCalls--
		if err == nil {
			then(now)
			return
		}
		where := "in the store of history"
		if at == &r.own {
			where = "on the gateway's disk"
		}
		r.Log.Warn("cannot keep the alerts that wait "+where, "rule", s.rule.ID, "error", err)
		how.retryAt, s.storeFailure, s.shelvedUntil = now.Mono+afterStoreFailure, "alerts wait "+where+": "+err.Error(), 0
	})
}

func (r *Ruler) mayCallStore(now node.Now, s *shard, at *pageStore, how pageAccess) bool {
	return !s.paging && !s.posting && r.pageCalls < maxPageCalls && now.Mono >= how.retryAt && at.Store != nil
}

func (r *Ruler) room() int {
	if r.seen.memory == 0 {
		return maxQueued
	}
	return min(r.seen.memory/10/entryBytes, maxQueued)
}

func (r *Ruler) countQueued() {
	r.queued = 0
	inTails, tails := 0, 0
	for _, w := range r.rules {
		for _, s := range w.shards {
			r.queued += len(s.head) + len(s.tail)
			inTails, tails = inTails+len(s.tail), tails+min(len(s.tail), 1)
		}
	}
	r.meanTail = inTails / max(tails, 1)
}

// awaitsStore reports whether answers should wait until more has been spilled. They are kept for minutes, so that loses nothing.
func (r *Ruler) awaitsStore() bool { return r.queued > r.room()/2 && r.pageCalls > 0 && !r.hasNoRoom() }

// shorten spills or drops entries where an outbox is too long.
func (r *Ruler) shorten(now node.Now, w *rule) {
	spillAt, dropAt := r.LongOutbox, 8*r.LongOutbox
	short := max(r.LongOutbox/32, 2)
	if w.failure != "" || r.queued > r.room()/2 {
		spillAt = min(max(short, r.meanTail), spillAt) // The store takes a limited number of pages, so the longer tails are spilled first.
	}
	if r.queued > r.room() {
		dropAt = short
	}
	for _, s := range w.shards {
		if r.hasNoRoom() && len(s.tail) >= max(dropAt, s.dropAt) && !s.paging && !s.posting {
			s.dropEpisodes(now)
		}
		switch {
		case now.Mono < r.settlesAt:
		case len(s.tail) >= spillAt && r.mayCallStore(now, s, &r.shared, r.shared.writes):
			r.spill(s, &r.shared)
		case len(s.tail) >= dropAt && r.shared.writes.fails && r.hasShelf() && r.mayCallStore(now, s, &r.own, r.own.writes): // No sooner, since a record outlasts this gateway's disk.
			r.spill(s, &r.own)
		}
	}
}

// spill moves the oldest entries of the tail to a page. A write that has failed may yet take effect, so no name is used twice.
func (r *Ruler) spill(s *shard, to *pageStore) {
	n, number := min(len(s.tail), r.LongOutbox), s.nextPage
	name, packed := s.pageName(r.term, number), encode(s.tail[:n])
	page := append(binary.LittleEndian.AppendUint32(nil, uint32(len(packed))), packed...)
	s.nextPage++
	r.callStore(s, to, &to.writes, func(ctx context.Context) error { return to.Write(ctx, name, page) }, func(now node.Now) {
		run := pageRun{r.term, number, 1, to == &r.own}
		if last := len(s.pages) - 1; last >= 0 && s.pages[last].precedes(run) {
			s.pages[last].Count++
		} else {
			s.pages = append(s.pages, run)
		}
		r.shelfIsEmpty = r.shelfIsEmpty && !run.Shelved
		s.tail, s.dropAt = slices.Clone(s.tail[n:]), 0
		r.queued -= n
		s.saveWithin(now, 0)
	})
}

// placeOfPage returns where to look for a shard's first page.
func (r *Ruler) placeOfPage(s *shard) *pageStore {
	if s.pages[0].Shelved && !s.offShelf && r.Shelf != nil {
		return &r.own
	}
	return &r.shared
}

// readPage fills the head. A page that is gone or damaged is passed over, and the receiver is told.
func (r *Ruler) readPage(s *shard) {
	name, from := s.pageName(s.pages[0].Term, s.pages[0].First), r.placeOfPage(s)
	var entries []*entry
	var lost, refusal error
	awaited := s.pages[0].Shelved && from == &r.shared
	probeName := s.pageName(r.term, -1)
	r.callStore(s, from, &from.reads, func(ctx context.Context) error {
		packed, err := readSized(ctx, from.Store, name)
		if errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			lost = err
			if awaited {
				refusal = tryWriting(ctx, from.Store, probeName)
			}
			return nil
		}
		if err == nil {
			lost = decode(packed, &entries)
		}
		return err
	}, func(now node.Now) {
		if errors.Is(lost, fs.ErrNotExist) && r.looksAgain(now, s, from, refusal) {
			return
		}
		if lost != nil {
			r.Log.Error("a file of alerts that waited for their webhook is damaged or gone", "rule", s.rule.ID, "file", name, "error", lost)
			s.miss(now, alert.Missed{UntilMS: r.seen.millis, Files: 1})
			entries = nil
		} else {
			s.shelvedUntil = 0
		}
		s.head = append([]*entry{}, entries...)
		r.queued += len(entries)
		s.forgetSent(now)
	})
}

// readSized returns what follows the size at the start of a page.
func readSized(ctx context.Context, files store.Store, name string) ([]byte, error) {
	const maxPageBytes = 64 << 20
	var size [4]byte
	if err := files.ReadAt(ctx, name, size[:], 0); err != nil {
		return nil, err
	}
	packed := make([]byte, min(binary.LittleEndian.Uint32(size[:]), maxPageBytes))
	return packed, files.ReadAt(ctx, name, packed, int64(len(size)))
}

// dropEpisodes shortens the tail by up to half, by dropping both the raising and the resolution of whole episodes, and notes them as
// missed. The first entry of each alert stays, since some owner may have posted it. So does any entry whose episode is not whole within the
// tail.
func (s *shard) dropEpisodes(now node.Now) {
	raised, seen, dropped := map[alertName]*entry{}, map[alertName]bool{}, map[*entry]bool{}
	for _, e := range s.tail {
		name := s.rule.nameOf(e)
		switch first := raised[name]; {
		case len(dropped) >= len(s.tail)/2 || !seen[name]:
		case e.EndMS == 0:
			raised[name] = e
		case first != nil && first.SinceMS == e.SinceMS:
			dropped[first], dropped[e] = true, true
			s.miss(now, alert.Missed{FromMS: e.SinceMS, UntilMS: e.EndMS, Episodes: 1})
			s.droppedVersion = s.version
			delete(raised, name)
		}
		seen[name] = true
	}
	s.tail = slices.DeleteFunc(s.tail, func(e *entry) bool { return dropped[e] })
	s.dropAt = len(s.tail) + len(s.tail)/8 + 1
	s.rule.ruler.queued -= len(dropped)
}
