package importer

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/history"
	"github.com/gridline/gridline/internal/model/reading"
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

// Send makes the bins and imports them, oldest first. It calls progress, if that is not nil, after each batch.
func (im *Importer) Send(ctx context.Context, to Cluster, progress func(Result)) (Result, error) {
	im.cluster = to
	result := &im.result
	if err := im.checkZeros(); err != nil {
		return *result, err
	}
	starts := im.starts()
	if im.queries = im.answerable(); len(im.queries) == 0 {
		return *result, nil
	}
	result.Of, im.rowless = len(starts), len(starts)-len(im.bins)
	if err := im.checkEarlier(ctx, starts); err != nil {
		return *result, fmt.Errorf("nothing was imported: %w", err)
	}
	for _, batch := range im.batches(starts) {
		var bins []*bin
		for _, start := range batch {
			b := im.load(start)
			im.completeHeadings(b)
			bins, result.Repeats = append(bins, b), result.Repeats+b.repeats
		}
		if err := im.sendUntilTaken(ctx, batch, bins); err != nil {
			return *result, err
		}
		result.Bins, result.FromMS, result.ToMS = result.Bins+len(batch), starts[0], batch[len(batch)-1]+im.binMS
		if progress != nil {
			progress(*result)
		}
	}
	result.finish()
	return *result, nil
}

// batches divides the bins among requests.
func (im *Importer) batches(starts []int64) (batches [][]int64) {
	const bytesOfBin = 400 // besides its fingerprints, about
	for _, rest := range byDay(starts) {
		for len(rest) > 0 {
			n := 0
			for bytes := 0; n < len(rest); n++ {
				bytes += bytesOfBin + fingerprintBytes*im.bins[rest[n]].rows()
				if n > 0 && (bytes > requestBytes || (n+1)*len(im.queries) > history.MaxBatchRows) {
					break
				}
			}
			batches, rest = append(batches, rest[:n]), rest[n:]
		}
	}
	return batches
}

// sendUntilTaken makes a batch again whenever another import has changed its bins meanwhile.
func (im *Importer) sendUntilTaken(ctx context.Context, starts []int64, bins []*bin) error {
	const mostTries = 20
	for tries := 1; ; tries++ {
		err := im.sendBatch(ctx, starts, bins)
		if client.StatusOf(err) != http.StatusPreconditionFailed || tries == mostTries {
			return err
		}
		time.Sleep(rand.N(time.Duration(tries) * 50 * time.Millisecond))
	}
}

// A part is what some of a bin's readings give to each query.
type part struct {
	api.Part
	fingerprints fingerprints
	counts       []history.Bin
}

// An update is a bin's part, and what takes its place where earlier parts stay.
type update struct {
	*bin
	own             *part
	merges          []merge
	same, corrected int
}

type merge struct {
	manifest string
	keep     []int
	added    *part // nil if nothing is kept
}

func (im *Importer) sendBatch(ctx context.Context, starts []int64, bins []*bin) error {
	earlier, err := im.earlier(ctx, starts)
	if err != nil {
		return err
	}
	var parts []*part
	newPart := func(b *bin, readings []reading.Reading, prints fingerprints) *part {
		parts = append(parts, &part{api.Part{Import: im.id, ImportRows: im.usable, Checksum: checksumOf(prints)}, prints, im.count(b, readings)})
		return parts[len(parts)-1]
	}
	updates := make([]update, len(bins))
	for i, b := range bins {
		u := &updates[i]
		u.bin, u.own = b, newPart(b, b.readings, b.fingerprints)
		for j := 0; j < len(earlier[b.start]) && !b.noRows; j++ {
			c, err := im.compare(ctx, b.fingerprints, &earlier[b.start][j])
			if err != nil {
				return err
			}
			m := merge{manifest: earlier[b.start][j].Name, keep: c.keep}
			if len(c.keep) > 0 {
				added := b.readingsWithout(c.repeats)
				m.added = newPart(b, added, fingerprintsOf(added, b.start))
			}
			u.merges, u.same, u.corrected = append(u.merges, m), max(u.same, c.same), max(u.corrected, c.corrected)
		}
	}
	if err := im.writeFingerprints(ctx, starts[0], parts); err != nil {
		return err
	}
	recorded := map[string][]int64{}
	if err := im.send(ctx, updates, 0, len(im.queries), recorded); err != nil {
		return err
	}
	im.result.add(im.queries, updates, recorded)
	return nil
}

// writeFingerprints stores those of some parts of one day in as few notes as will do, and tells the parts where they are.
func (im *Importer) writeFingerprints(ctx context.Context, dayMS int64, parts []*part) error {
	var all []byte
	for _, p := range parts {
		all = p.fingerprints.appendTo(all)
	}
	var names []string
	for data := range slices.Chunk(all, requestBytes) {
		name, err := im.cluster.WriteNote(ctx, api.Note{DayMS: dayMS, Data: data})
		if err != nil {
			return err
		}
		names = append(names, name)
	}
	at := 0
	for _, p := range parts {
		for end := at + fingerprintBytes*len(p.fingerprints); at < end; {
			size := min(end-at, requestBytes-at%requestBytes)
			p.Fingerprints = append(p.Fingerprints, api.Extent{Note: names[at/requestBytes], Offset: at % requestBytes, Size: size})
			at += size
		}
	}
	return nil
}

// send imports the updates for the queries from one index up to another. It halves those until they fit in a request.
func (im *Importer) send(ctx context.Context, updates []update, from, to int, recorded map[string][]int64) error {
	const bytesOfQuery = 50 // besides its id
	batch, bytes := api.Batch{Queries: namesOf(im.queries[from:to]), Replace: im.covers()}, 0
	for _, q := range batch.Queries {
		bytes += bytesOfQuery + len(q.ID)
	}
	pack := func(p *part) (packed api.NewPart) {
		for i := from; i < to && p != nil; i++ {
			packed.Part, packed.Counts = p.Part, p.counts[i].Pack(packed.Counts)
		}
		bytes += len(packed.Counts)
		return packed
	}
	for _, u := range updates {
		b := api.BatchBin{StartMS: u.start, NoRows: u.noRows, NewPart: pack(u.own)}
		for _, m := range u.merges {
			b.Merges = append(b.Merges, api.Merge{Manifest: m.manifest, Keep: m.keep, NewPart: pack(m.added)})
		}
		batch.Bins = append(batch.Bins, b)
	}
	if middle := (from + to) / 2; middle > from && (bytes > requestBytes || (to-from)*len(updates) > history.MaxBatchRows) {
		if err := im.send(ctx, updates, from, middle, recorded); err != nil {
			return err
		}
		return im.send(ctx, updates, middle, to, recorded)
	}
	reply, err := im.cluster.Import(ctx, &batch)
	for id, starts := range reply.Recorded {
		recorded[id] = starts
	}
	return err
}
