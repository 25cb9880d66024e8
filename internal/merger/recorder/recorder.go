// Package recorder writes one territory's part of the history store: its queries' bins, and its readings for the archive
// (archiver.go).
//
// A standing query sums its own panes into bins. Both mergers of a pair do so, but the second waits a little, and writes only what the
// first has not. The recorder keeps no list of what it has missed or failed to write: after each bin it compares the store with what
// should be there. That one rule covers restarts, outages of stations, changed queries and a lost store.
//
// The store is used only in the background, by one job at a time, so no answer waits for it.
//
// The package uses these words:
//
//   - A row is the part of a query's bin whose readings arrived during one bin's time, which is the row's bin of arrival. With late_s
//     a bin has several rows. Checks and remakes go by the bin of arrival, because that is how stations keep frames.
//   - A query's first key is the key that it had when it was created. A change gives it a new key, but its rows stay under the first.
//   - A check lists the rows that the store lacks (check.go), and a remake makes them from the stations' frames (remakes.go).
//   - A hold is a second in the view from which stations keep their frames beyond the retention. Recorders report how far they have
//     got, and the coordinators move the hold on, so a report that runs ahead of the store loses history for good.
//   - The backlog is the bins that are older than the retention and not yet known to be stored (backlog.go).
//   - A row is given up when the recorder lets the hold pass it although the store lacks it (givingup.go).
//   - A departed query has left the merger's table, but may still be owed its last rows (departed.go).
//   - A stop is a time during which the whole cluster was down.
package recorder

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/history"
	"github.com/gridline/gridline/internal/merger/query"
	"github.com/gridline/gridline/internal/merger/source"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/quantile/parallel"
	"github.com/gridline/gridline/internal/quantile/sketch"
)

// In seconds.
const (
	// partnerLead is how much sooner the first merger of a pair writes than the second.
	partnerLead = 3
	// retryAfter is the time between two tries of a store that fails, and between two checks while bins are missing.
	retryAfter = 3
	// slowStore is how long a job may run before the store is reported as slow.
	slowStore = 15
)

// Config is what a Recorder depends on.
type Config struct {
	Env         node.Env
	Name        string
	Log         *slog.Logger
	History     *history.History // nil if this merger has no store
	View        *view.View
	Layout      int64
	Territory   int
	Queries     *query.Table
	Source      *source.Source
	Delivered   func() reading.Second // the newest second of which any group has sent a frame
	Workers     int
	HasRoom     func() bool // for more bins to wait for the store
	SpareRoom   func() bool // whether the stations' disks can hold frames for bins that take too long to make
	RemakeBytes int         // the most that one remake may take: two thirds for its rows and queries, and a third for the frames that it reads
}

// roundsPerBin is the least number of times that each query is asked for its finished bins during one bin's time. With very many
// queries, writing one bin of each is thus spread over the first third of the next bin.
const roundsPerBin = 3

// queriesPerWorker is how many queries are worth a goroutine, since some of them add up their panes in each second.
const queriesPerWorker = 1000

// A Recorder is the history of one territory of one layout.
type Recorder struct {
	Config
	bin    reading.Second
	newest reading.Second

	// The queries are asked for their bins in turn.
	rota        query.Rota
	roundOf     reading.Second // the end of the bin for which the rota last began afresh
	roundLength reading.Second // how long after that end the round was still going on
	roundOver   bool

	departed map[uint64]departed // by key
	lastBins []query.Bin         // of the queries that have left since the last tick

	compiling    int            // how many background jobs are compiling deleted queries that the table did not have
	firstDeleted reading.Second // the first bin of the deleted queries that no check has covered, or LastSecond

	usual, slow lane
	failedHomes map[city.StationID]bool // the homes of which a remake's read was incomplete, since the last check that found nothing missing

	queue   []batch // oldest first
	running bool
	began   reading.Second // when the last job began
	failure error          // of the last job

	keptBins  []reading.Second // the starts of the bins that the stations kept at the last check
	checkFrom reading.Second   // the store had every earlier bin
	checkedTo reading.Second
	checkedAt reading.Second
	missing   int // bins, at the last check

	backlog  backlog
	givingUp givingUp

	retired bool
	retryAt time.Duration // of a retired recorder's next job
}

// A batch is the bins that were finished in one second.
type batch struct {
	second reading.Second
	bins   []query.Bin
	bytes  int

	rounded bool // each part of a bin has been summed into one pane, as small as its bound allows
}

// New returns a recorder that has yet to look at the store.
func New(c Config) *Recorder {
	bin := reading.Second(c.View.City.HistoryBinS)
	return &Recorder{Config: c, bin: bin, departed: map[uint64]departed{}, firstDeleted: query.LastSecond, slow: lane{isSlow: true}, failedHomes: map[city.StationID]bool{}}
}

// Tick is called with the newest sealed second, once that second's answers have left.
func (r *Recorder) Tick(newest reading.Second) {
	if newest <= r.newest {
		return
	}
	r.newest = newest
	all := r.inTurn()
	taken := make([][]query.Bin, parallel.Chunks(len(all)))
	parallel.ForChunked(min(r.Workers, 1+len(all)/queriesPerWorker), len(all), func(chunk, i int) { taken[chunk] = append(taken[chunk], all[i].TakeBins(newest)...) })
	if r.History == nil { // No frame need be held for it.
		r.backlog.from, r.backlog.counted = r.View.FirstHold(newest), r.Queries.Counted()
		return
	}
	r.slow.tick(r.backlogPatience())
	r.tickBacklog()
	r.enqueue(slices.Concat(taken...))
	if !r.running && (r.failure == nil || newest >= r.began+retryAfter) {
		r.startJob()
	}
}

// enqueue adds finished bins to the queue for the store. If the queue is full it drops them, and a later check has them remade. The
// newest bins are the ones to drop, because the stations will keep their frames longest.
func (r *Recorder) enqueue(bins []query.Bin) {
	bins, r.lastBins = append(bins, r.lastBins...), nil
	if len(bins) > 0 && r.HasRoom() {
		r.queue = append(r.queue, newBatch(r.newest, bins))
	}
}

// inTurn returns the queries to ask for their bins in this second. If there are too many to ask all, a round begins
// once a bin should be complete. Both mergers of a pair then come to each query at the same time, so that the first writes it.
func (r *Recorder) inTurn() []*query.State {
	share := r.Queries.RotaShare(int(r.bin) / roundsPerBin)
	end := (r.newest + 1) / r.bin * r.bin
	if share >= len(r.Queries.All()) {
		r.roundLength = 0
		return r.Queries.All()
	}
	if r.roundOf != end {
		r.rota, r.roundOf, r.roundOver = query.Rota{}, end, false
	}
	if !r.roundOver {
		r.roundLength = r.newest + 2 - end
	}
	if r.newest < end+min(query.BinPatience, r.bin/roundsPerBin) {
		return nil
	}
	queries, last := r.rota.Next(r.Queries, share)
	r.roundOver = r.roundOver || last
	return queries
}

func newBatch(second reading.Second, bins []query.Bin) batch {
	b := batch{second: second, bins: bins}
	for i := range bins {
		b.bytes += bins[i].Size()
	}
	return b
}

// A job writes some batches, and then may check the store.
type job struct {
	batches  []batch
	remade   []history.Bin
	remadeOf []*view.Query
	lanes    []*lane                     // the lanes that made remade
	deleted  map[uint64][]reading.Second // by first key: the starts of the bins whose queries have been deleted
	note     *suspensionNote
	check    *check
	workers  int
	err      error
}

// startJob starts a job if there is anything to write or check. The second merger of a pair leaves each batch in the queue for
// partnerLead seconds, so that it usually finds the rows written already.
func (r *Recorder) startJob() {
	mergers := r.View.Layouts[r.Layout].Territories[r.Territory].Mergers
	due := r.newest - reading.Second(partnerLead*max(0, slices.Index(mergers, r.Name)))
	n := 0
	for n < len(r.queue) && r.queue[n].second <= due {
		n++
	}
	j := r.newJob(r.queue[:n])
	j.note, j.check = r.givingUp.toNote, r.dueCheck(due-r.roundLength-min(r.roundLength, partnerLead))
	if n+len(j.remade) > 0 || j.check != nil || j.note != nil {
		r.start(j)
	}
}

// newJob returns a job that writes some batches, and all that has been remade.
func (r *Recorder) newJob(batches []batch) *job {
	j := &job{batches: slices.Clone(batches), remade: slices.Concat(r.usual.remade, r.slow.remade)}
	for _, l := range r.lanes() {
		if len(l.remade) > 0 {
			j.lanes, j.remadeOf = append(j.lanes, l), append(j.remadeOf, l.remadeOf...)
		}
	}
	return j
}

// Retire is called when the recorder's engine has stopped. It drops the queries and ends checks and remakes. Bins that are already
// made stay queued for Drain.
func (r *Recorder) Retire() {
	r.enqueue(nil)
	r.Queries, r.departed = nil, nil
	for _, l := range r.lanes() {
		l.remake, l.toRemake = nil, nil
	}
	r.retired, r.missing = true, 0
}

// Drain takes the place of Tick for a retired recorder. It goes on writing the queued bins, and reports whether none is left. They
// must not be dropped: the stations may no longer have their frames, so no other recorder could make them again.
func (r *Recorder) Drain(now node.Now) (empty bool) {
	empty = len(r.queue)+len(r.usual.remade)+len(r.slow.remade) == 0
	if !r.running && !empty && now.Mono >= r.retryAt {
		r.retryAt = now.Mono + retryAfter*time.Second
		r.start(r.newJob(r.queue))
	}
	return empty
}

func (r *Recorder) start(j *job) {
	r.running, r.began = true, r.newest
	j.workers, j.deleted = max(1, r.Workers/4), r.binsOfDeleted(j)
	h, c := r.History, r.View.City
	r.Env.Background(func() { j.run(h, c) }, func(node.Now) { r.finishJob(j) })
}

func (j *job) run(h *history.History, c *city.City) {
	ctx := context.Background()
	j.err = j.write(ctx, h, c)
	j.purgeRemoved(ctx, h)
	if j.err == nil && j.note != nil {
		j.err = j.note.write(ctx, h)
	}
	if j.err == nil && j.check != nil {
		j.err = j.check.run(ctx, h)
	}
	for i := 0; j.err != nil && i < len(j.batches); i++ { // They stay in memory.
		j.batches[i] = j.batches[i].round()
	}
}

// round returns a copy of the batch that takes less memory, for a batch that must wait for a failing store. It does not change the
// original, which the recorder may be looking at meanwhile.
func (b batch) round() batch {
	if !b.rounded {
		bins := slices.Clone(b.bins)
		for i := range bins {
			parts := slices.Clone(bins[i].Parts)
			for n := range parts {
				parts[n].Panes = []sketch.Pane{parts[n].Sum(bins[i].Bound)}
			}
			bins[i].Parts = parts
		}
		b = newBatch(b.second, bins)
		b.rounded = true
	}
	return b
}

// finishJob takes a job's outcome. After a failure everything stays queued, and the next job tries it again.
func (r *Recorder) finishJob(j *job) {
	if j.err != nil && r.failure == nil {
		r.Log.Error("cannot write history; bins are kept in memory, or made again later", "error", j.err)
	} else if j.err == nil && r.failure != nil {
		r.Log.Info("history is written again")
	}
	r.running, r.failure = false, j.err
	if j.err != nil {
		copy(r.queue, j.batches)
		return
	}
	r.queue = slices.Delete(r.queue, 0, len(j.batches))
	if slices.ContainsFunc(j.remade, func(b history.Bin) bool { return b.Arrival() < r.backlog.to }) {
		r.backlog.moveTo(r.backlog.from)
	}
	for _, l := range j.lanes {
		l.remade, l.remadeOf = nil, nil
		r.remakeNextPiece(l)
	}
	if j.note != nil {
		r.givingUp.noted(j.note)
	}
	if !r.retired && j.check != nil {
		anotherPart := r.passBacklog(j.check)
		r.forgetDeparted(j.check)
		r.remakeMissing(j.check)
		if anotherPart {
			r.checkFrom = min(r.checkFrom, r.backlog.from)
		}
	}
}

func (r *Recorder) storeIsSlow() bool { return r.running && r.newest-r.began >= slowStore }

// A Status is how a recorder is doing.
type Status struct {
	Problem      string // with the store, as a sentence; empty if there is none
	WaitingBytes int
	Missing      int // bins that the stations should still have
}

// Status describes the recorder.
func (r *Recorder) Status() Status {
	s := Status{Missing: r.missing}
	for _, b := range r.queue {
		s.WaitingBytes += b.bytes
	}
	if r.storeIsSlow() {
		s.Problem = fmt.Sprintf("The store of history has not answered for %v.", time.Duration(r.newest-r.began)*time.Second)
	} else if r.failure != nil {
		s.Problem = fmt.Sprintf("History cannot be written: %.300v.", r.failure)
	} else if !r.retired {
		s.Problem = cmp.Or(r.givingUp.warning, r.backlog.problem())
	}
	return s
}
