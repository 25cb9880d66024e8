package importer

import (
	"cmp"
	"context"
	"net/http"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/history"
)

// A piece is some updates, for the queries from one index up to another.
type piece struct {
	updates  []update
	from, to int
}

func (p piece) rows() int64 { return int64((p.to - p.from) * len(p.updates)) }

// halves divides the longer side. A gateway decodes whole row groups of the bins that are added to, and those hold a few bins of many queries
// after an import, but many bins of a few queries after a compaction. A thin piece would have it decode many times what it needs in one of the two.
func (p piece) halves() (a, b piece) {
	if half := len(p.updates) / 2; len(p.updates) >= p.to-p.from {
		return piece{p.updates[:half], p.from, p.to}, piece{p.updates[half:], p.from, p.to}
	}
	middle := (p.from + p.to) / 2
	return piece{p.updates, p.from, middle}, piece{p.updates, middle, p.to}
}

// A pieceSender sends the updates of one batch.
type pieceSender struct {
	*target
	others   *errgroup.Group
	mu       sync.Mutex
	recorded map[string][]int64
}

// sendInPieces imports some updates, and returns the bins that were not taken because the cluster has recorded them.
func (t *target) sendInPieces(ctx context.Context, updates []update) (map[string][]int64, error) {
	s := &pieceSender{target: t, recorded: map[string][]int64{}}
	s.others, ctx = errgroup.WithContext(ctx)
	s.others.SetLimit(requestsAtOnce)
	s.others.Go(func() error { return s.send(ctx, piece{updates, 0, len(t.names)}) })
	return s.recorded, s.others.Wait()
}

// send imports a piece, and halves it for as long as it is too large for a request, or the gateway says that it is. Halves that are of
// different times may be sent in parallel.
func (s *pieceSender) send(ctx context.Context, p piece) error {
	if batch, bytes := s.pack(p); p.rows() == 1 || bytes <= requestBytes && p.rows() <= cmp.Or(s.mostRows.Load(), history.MaxBatchRows) {
		reply, err := s.cluster.Import(ctx, batch)
		s.mu.Lock()
		for id, starts := range reply.Recorded {
			s.recorded[id] = append(s.recorded[id], starts...)
		}
		s.mu.Unlock()
		if client.StatusOf(err) != http.StatusRequestEntityTooLarge || p.rows() == 1 {
			return err
		}
		s.mostRows.Store(min(p.rows()*3/4, cmp.Or(s.mostRows.Load(), history.MaxBatchRows)))
	}
	a, b := p.halves()
	if a.from == b.from && s.others.TryGo(func() error { return s.send(ctx, b) }) {
		return s.send(ctx, a)
	}
	if err := s.send(ctx, a); err != nil {
		return err
	}
	return s.send(ctx, b)
}

// pack returns a piece's request, and about how many bytes that has.
func (t *target) pack(p piece) (batch *api.Batch, bytes int) {
	const bytesOfQuery = 50 // besides its id
	batch = &api.Batch{Queries: t.names[p.from:p.to], Replace: t.covers()}
	for _, q := range batch.Queries {
		bytes += bytesOfQuery + len(q.ID)
	}
	pack := func(some *part) (packed api.NewPart) {
		for i := p.from; i < p.to && some != nil; i++ {
			packed.Part, packed.Fragment, packed.Counts = some.Part, some.fragment, some.counts[i].Pack(packed.Counts)
		}
		bytes += len(packed.Counts)
		return packed
	}
	for _, u := range p.updates {
		b := api.BatchBin{StartMS: u.start, NoRows: u.noRows, FromArchive: u.fromArchive, NewPart: pack(u.own)}
		for _, m := range u.merges {
			b.Merges = append(b.Merges, api.Merge{Manifest: m.manifest, Keep: m.keep, NewPart: pack(m.added)})
			b.Merges[len(b.Merges)-1].Fragment = m.fragment
		}
		batch.Bins = append(batch.Bins, b)
	}
	return batch, bytes
}
