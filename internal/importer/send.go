package importer

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"reflect"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/history"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/roads"
)

// requestBytes is about the most that a request carries. With its encoding, that is within what a token may send by default.
const requestBytes = 2560 << 10

// A Cluster takes imports, as client.Batches does.
type Cluster interface {
	Manifests(context.Context, api.ManifestRequest) ([]api.Manifest, error)
	ReadNote(ctx context.Context, dayMS int64, e api.Extent) ([]byte, error)
	WriteNote(context.Context, api.Note) (string, error)
	Import(context.Context, *api.Batch) (api.ImportResult, error)
}

// A target is what the readings are imported into.
type target struct {
	*Importer
	other         *target // the archive beside any queries, or the plain queries beside the archive; or nil
	cluster       Cluster
	names         []api.BatchQuery
	oldestMS      int64
	count         func(*bin) []history.Bin                                                 // one for each name
	rows          func(*bin) []byte                                                        // nil unless it keeps the readings
	onNetwork     func(*bin, *roads.Network) (rows []byte, all history.Bin, unmatched int) // for a query on a network, instead of count and rows
	maps          *matchers                                                                // and its maps
	finish        func(ctx context.Context, hourMS int64) error                            // if set, it makes the files of an hour from the parts
	repeatsTotals bool                                                                     // another target says how many bins and repeats there were
	note          func(updates []update, recorded map[string][]int64)

	mostRows atomic.Int64 // of a request, once the gateway has found one too large
}

// Send makes the bins and imports them, a few batches at a time and roughly in order. It calls progress after each, from any goroutine.
func (im *Importer) Send(ctx context.Context, to Cluster, progress func(share float64)) (Result, error) {
	defer im.spool.file.Close()
	if err := im.checkRows(); err != nil {
		return im.result, err
	}
	targets, err := im.targets(ctx, to)
	if err != nil {
		return im.result, fmt.Errorf("nothing was imported: %w", err)
	}
	starts, err := im.withoutOutages(im.starts())
	if err != nil {
		return im.result, err
	}
	for start, b := range im.bins {
		if im.stray(start) {
			im.result.Strays += b.rows()
		}
	}
	im.rowless = len(starts) - len(im.bins)
	if len(targets) == 0 || len(starts) == 0 {
		return im.result, nil
	}
	for _, t := range targets {
		if err := t.checkEarlier(ctx, starts[t.tooOld(starts):]); err != nil {
			return im.result, fmt.Errorf("nothing was imported: %w", err)
		}
	}
	finishing := slices.DeleteFunc(slices.Clone(targets), func(t *target) bool { return t.finish == nil })
	sending := 1.0 // the share of the time, about
	if len(finishing) > 0 {
		sending = 0.8
	}
	err = im.sendAll(ctx, starts, targets, func(share float64) { progress(sending * share) })
	for i := 0; err == nil && i < len(finishing); i++ {
		t := finishing[i]
		err = t.finishHours(ctx, starts[t.tooOld(starts):], func(share float64) { progress(sending + (1-sending)*(float64(i)+share)/float64(len(finishing))) })
	}
	im.result.finish(im.binMS)
	return im.result, err
}

// sendAll imports the bins in batches, several at a time, while it bounds the rows that are in memory.
func (im *Importer) sendAll(ctx context.Context, starts []int64, targets []*target, progress func(share float64)) error {
	const mostRows = 4 << 20        // in the batches that are under way, unless one has more
	const bytesOfRow = 2 * rowBytes // with its fingerprint and copies
	if err := im.measureCounts(); err != nil {
		return err
	}
	room := semaphore.NewWeighted(mostRows)
	all, batchCtx := errgroup.WithContext(ctx)
	all.SetLimit(runtime.GOMAXPROCS(0) + requestsAtOnce)
	var previous *batch
	var done atomic.Int64
	for _, some := range im.batches(starts) {
		b, rows := &batch{starts: some, headed: make(chan struct{})}, int64(0)
		for _, start := range some {
			rows = min(mostRows, rows+int64(im.bins[start].rows()+im.countBytes(start)/bytesOfRow))
		}
		if previous != nil {
			b.turn = previous.headed
		}
		previous = b
		if room.Acquire(batchCtx, rows) != nil {
			break
		}
		all.Go(func() error {
			defer room.Release(rows)
			err := im.run(batchCtx, b, targets)
			progress(float64(done.Add(int64(len(some)))) / float64(len(starts)))
			return err
		})
	}
	return cmp.Or(all.Wait(), ctx.Err())
}

// targets returns a target for each query on a network, then one for all other queries, and then the archive's. They share one limit on
// requests.
func (im *Importer) targets(ctx context.Context, to Cluster) (targets []*target, _ error) {
	all, err := im.answerable(ctx, to)
	if err != nil {
		return nil, err
	}
	var archive *target
	im.queries = slices.DeleteFunc(slices.Clone(all), func(q *view.Query) bool { return q.Network != "" })
	if len(im.queries) > 0 {
		t := &target{Importer: im, cluster: to, oldestMS: im.oldestMS, count: newCounter(im.city, im.queries).count}
		for _, q := range im.queries {
			t.names = append(t.names, api.BatchQuery{ID: q.ID, FirstGeneration: q.Key})
		}
		t.note = func(updates []update, recorded map[string][]int64) {
			updates = im.withoutStrays(updates)
			im.result.addTotals(updates)
			im.result.add(t.names, updates, recorded)
		}
		targets = append(targets, t)
	}
	if im.archive != nil {
		if archive, err = im.archiveTarget(); err != nil {
			return nil, err
		}
		targets = append(targets, archive)
	}
	if len(targets) == 2 {
		targets[0].other, targets[1].other = targets[1], targets[0]
	}
	repeatsTotals := len(im.queries) > 0
	for _, q := range all {
		if q.Network == "" {
			continue
		}
		t, err := im.networkTarget(ctx, to, q)
		if err != nil {
			return nil, err
		}
		t.other, t.repeatsTotals, repeatsTotals, targets = archive, repeatsTotals, true, slices.Insert(targets, 0, t)
	}
	turns := make(chan struct{}, requestsAtOnce)
	for _, t := range targets {
		t.cluster = &limited{t.cluster, turns}
	}
	return targets, nil
}

func (im *Importer) withoutStrays(updates []update) []update {
	return slices.DeleteFunc(updates, func(u update) bool { return im.stray(u.start) })
}

// tooOld returns how many of some ascending starts the target does not take.
func (t *target) tooOld(starts []int64) int {
	n, _ := slices.BinarySearch(starts, t.oldestMS)
	return n
}

// requestsAtOnce is how many a gateway serves from its store.
const requestsAtOnce = 4

// A limited is a Cluster that bounds how many large requests are under way at once.
type limited struct {
	Cluster
	turns chan struct{}
}

func (l *limited) WriteNote(ctx context.Context, n api.Note) (string, error) {
	l.turns <- struct{}{}
	defer func() { <-l.turns }()
	return l.Cluster.WriteNote(ctx, n)
}

func (l *limited) Import(ctx context.Context, b *api.Batch) (api.ImportResult, error) {
	l.turns <- struct{}{}
	defer func() { <-l.turns }()
	return l.Cluster.Import(ctx, b)
}

// A batch is some bins of one day. Batches run in parallel, except while missing headings are filled in: a vehicle keeps its heading from
// bin to bin, so the batches do that in order of time.
type batch struct {
	starts       []int64
	turn, headed chan struct{} // headed is closed when this batch has its headings. turn is the previous batch's headed, or nil.
}

// run loads a batch's bins, fills in their headings, and sends them to every target.
func (im *Importer) run(ctx context.Context, batch *batch, targets []*target) (err error) {
	bins, repeats, conflicts, kept := make([]*bin, len(batch.starts)), 0, 0, 0
	for i, start := range batch.starts {
		if bins[i], err = im.load(start); err != nil {
			return err
		}
		repeats, conflicts = repeats+bins[i].repeats, conflicts+bins[i].conflicts
	}
	if im.hasHeadings && im.mayLackHeading {
		kept, err = im.completeHeadings(ctx, batch, bins)
	}
	for _, t := range slices.Backward(targets) { // The archive goes first, since a query may get its bins from the archive.
		if old := t.tooOld(batch.starts); err == nil && old < len(bins) {
			err = t.sendUntilTaken(ctx, batch.starts[old:], bins[old:])
		}
	}
	im.mu.Lock()
	defer im.mu.Unlock()
	im.result.Conflicts += conflicts
	im.result.Repeats, im.result.KeptHeadings = im.result.Repeats+repeats, im.result.KeptHeadings+kept
	return err
}

// completeHeadings waits for the batch's turn, and then fills in headings from the vehicles' earlier rows. It returns how many readings got
// one.
func (im *Importer) completeHeadings(ctx context.Context, batch *batch, bins []*bin) (kept int, _ error) {
	orders := make([][]int32, len(bins))
	for i, b := range bins {
		orders[i] = b.inOrderOfTime(im.binMS)
	}
	if batch.turn != nil {
		select {
		case <-batch.turn:
		case <-ctx.Done():
			return 0, ctx.Err()
		}
	}
	defer close(batch.headed)
	for i, b := range bins {
		kept += im.fillHeadings(b, orders[i])
	}
	return kept, nil
}

// batches divides the bins among requests.
func (im *Importer) batches(starts []int64) (batches [][]int64) {
	const bytesOfBin = 400 // besides its fingerprints, about
	for _, rest := range byDay(starts) {
		for len(rest) > 0 {
			n := 0
			for bytes, counts := 0, 0; n < len(rest); n++ {
				counts += im.countBytes(rest[n])
				bytes += bytesOfBin + (fingerprintBytes+traitBytes)*im.bins[rest[n]].rows()
				if n > 0 && (bytes > requestBytes || counts > mostCountBytes || (n+1)*len(im.queries) > history.MaxBatchRows) {
					break
				}
			}
			batches, rest = append(batches, rest[:n]), rest[n:]
		}
	}
	return batches
}

// sendUntilTaken sends a batch under optimistic concurrency. If another import has changed its bins since their manifests were read, the
// cluster refuses it, and it is made again from the new manifests.
func (t *target) sendUntilTaken(ctx context.Context, starts []int64, bins []*bin) error {
	const mostTries = 20
	for tries := 1; ; tries++ {
		err := t.sendBatch(ctx, starts, bins)
		if client.StatusOf(err) != http.StatusPreconditionFailed || tries == mostTries {
			return err
		}
		time.Sleep(rand.N(time.Duration(tries) * 50 * time.Millisecond))
	}
}

func (t *target) sendBatch(ctx context.Context, starts []int64, bins []*bin) error {
	earlier, beside, err := t.earlierOfBoth(ctx, starts)
	if err != nil {
		return err
	}
	var updates []update
	var parts []*part
	for _, b := range bins {
		u, err := t.newUpdate(ctx, b, earlier, beside)
		if err != nil {
			return err
		}
		updates, parts = append(updates, u), append(parts, u.parts()...)
	}
	if err := t.writeNotes(ctx, starts[0], parts); err != nil {
		return err
	}
	recorded, err := t.sendInPieces(ctx, updates)
	if err != nil {
		return err
	}
	if t.other != nil && t.other.rows != nil {
		// Another import may have added to the archive meanwhile, and this batch would then replace that import's bins.
		if archived, err := t.other.earlier(ctx, starts); err != nil {
			return err
		} else if !reflect.DeepEqual(archived, beside) {
			return &api.Problem{Status: http.StatusPreconditionFailed, Detail: history.ErrChanged.Error()}
		}
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.note(updates, recorded)
	return nil
}

// writeNotes stores the fingerprints and rows of some parts of one day in as few notes as will do, and tells the parts where they are.
func (t *target) writeNotes(ctx context.Context, dayMS int64, parts []*part) error {
	var all []byte
	for _, p := range parts {
		all = append(append(append(all, p.fingerprints...), p.traits...), p.rows...)
	}
	var names []string
	for data := range slices.Chunk(all, requestBytes) {
		name, err := t.cluster.WriteNote(ctx, api.Note{DayMS: dayMS, Data: data})
		if err != nil {
			return err
		}
		names = append(names, name)
	}
	at := 0
	next := func(data []byte) (extents []api.Extent) {
		for end := at + len(data); at < end; {
			size := min(end-at, requestBytes-at%requestBytes)
			extents, at = append(extents, api.Extent{Note: names[at/requestBytes], Offset: at % requestBytes, Size: size}), at+size
		}
		return extents
	}
	for _, p := range parts {
		p.Fingerprints, p.Traits, p.Rows = next(p.fingerprints), next(p.traits), next(p.rows)
	}
	return nil
}
