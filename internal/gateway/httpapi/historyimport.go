package httpapi

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"sync"
	"time"
	"unsafe"

	"github.com/danielgtaylor/huma/v2"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/history"
	"github.com/gridline/gridline/internal/history/archive"
	"github.com/gridline/gridline/internal/history/succession"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/access"
	"github.com/gridline/gridline/internal/platform/node"
)

const hourMS, dayMS = 3600_000, 24 * 3600_000

func (h *historyHandlers) registerImports(rs *routes) {
	ofQueries := []int{http.StatusNotFound, http.StatusConflict}
	noContent := func() map[string]*huma.Response { return map[string]*huma.Response{"204": {Description: "No Content"}} }
	register(rs, operation{
		route: "POST /v1/history/import", right: Manage, id: "import-history", summary: "Add bins that were made from old readings",
		refusals: ofQueries, maxBody: maxHistoryBytes, unchecked: true, replies: noContent(),
		details: "The reply is 204 if all were taken. A bin that the cluster records itself is not, and a reply of 200 lists those. " +
			"Each bin replaces any earlier import of it. A query on a network takes no bins in this way. Each request makes a file for each day, and a day that has 500 files of one token replies 429 until it has been compacted.",
	}, h.importHistory)

	const ofCommand = "It serves the command \"gridline history import\", and may change with that."
	register(rs, operation{
		route: "POST /v1/history/import/manifests", right: Manage, id: "list-manifests", summary: "List the parts of imported bins",
		details: ofCommand, refusals: ofQueries, maxBody: maxHistoryBytes, unchecked: true,
	}, h.listManifests)
	register(rs, operation{
		route: "POST /v1/history/import/batches", right: Manage, id: "import-batch", summary: "Add parts to imported bins, or replace them",
		details: ofCommand, refusals: append(ofQueries, http.StatusPreconditionFailed), maxBody: maxHistoryBytes, unchecked: true, replies: noContent(),
	}, h.importBatch)
	register(rs, operation{
		route: "POST /v1/history/import/notes", right: Manage, id: "write-note", summary: "Store fingerprints of imported readings",
		details: ofCommand, refusals: []int{http.StatusConflict}, maxBody: maxHistoryBytes, unchecked: true,
	}, h.writeNote)
	register(rs, operation{
		route: "GET /v1/history/import/notes/{name}", right: Manage, id: "read-note", summary: "Read fingerprints of imported readings",
		details: ofCommand, refusals: []int{http.StatusNotFound},
	}, h.readNote)
	register(rs, operation{
		route: "POST /v1/history/import/archive", right: Administer, id: "archive-imported", summary: "Make the archive's files of an imported hour",
		details: ofCommand, refusals: []int{http.StatusConflict}, maxBody: 1 << 10,
	}, h.archiveImported)
	register(rs, operation{
		route: "POST /v1/history/import/segments", right: Manage, id: "segments-imported", summary: "Make the bins of segments of an imported hour",
		details: ofCommand, refusals: ofQueries, maxBody: 4 << 10,
	}, h.segmentsImported)
}

// A destination is the queries of an import, and the bins that they take.
type destination struct {
	history.Destination
	days int

	cluster view.Cluster
	archive *archive.Archive
}

// ToArchive is the parameter that turns the calls of an import to the archive.
type ToArchive struct {
	Archive bool `query:"archive" doc:"The call is about the archive, in place of any queries. That needs the right to administer."`
}

// destination is destinationOf, unless the call is about the archive.
func (a ToArchive) destination(ctx context.Context, h *historyHandlers, named []api.BatchQuery) (*destination, error) {
	if !a.Archive {
		return h.destinationOf(ctx, named)
	}
	d, err := h.destinationOf(ctx, nil)
	switch {
	case err != nil:
		return nil, err
	case !access.PrincipalOf(ctx).Has(Administer):
		return nil, notForArchive()
	case !d.cluster.Archive.On():
		return nil, refuse(http.StatusConflict, "query.archive", "this cluster keeps no archive; set archive_days in the city file")
	}
	d.Queries, d.days = []*view.Query{archive.ImportsQuery}, d.cluster.Archive.Days
	return d, nil
}

func notForArchive() error {
	return refuse(http.StatusForbidden, "query.archive", "importing into the archive needs the right to administer")
}

// history returns the one that the call is about.
func (a ToArchive) history(kept *history.History) *history.History {
	if !a.Archive {
		return kept
	}
	return (&archive.Archive{Store: kept.Store, Cluster: kept.Cluster, Log: kept.Log}).Imports()
}

// destinationOf checks that the caller may import to some queries.
func (h *historyHandlers) destinationOf(ctx context.Context, named []api.BatchQuery) (*destination, error) {
	_, c, err := h.Open()
	if err != nil {
		return nil, err
	}
	if err := h.backend.catchUp(ctx); err != nil { // or the bins might be filed under a query that has been deleted
		return nil, huma.Error503ServiceUnavailable(err.Error())
	}
	var millis int64
	var cluster view.Cluster
	if err := h.backend.do(func(now node.Now) error {
		millis, cluster = h.backend.Millis(now), h.backend.View().Cluster
		return h.backend.Ready(now)
	}); err != nil {
		return nil, err
	}
	d := &destination{days: c.HistoryDays, Destination: history.Destination{
		Bin: reading.Second(c.HistoryBinS), Retained: min(c.Schedule.Retained(reading.SecondOf(millis)), cluster.HistoryHold()),
		ImportedMS: max(millis, history.BeforeAllImports+1), Version: cluster.Version, Token: access.PrincipalOf(ctx).Name,
	}}
	d.cluster, d.archive = cluster, &archive.Archive{Store: succession.Through(h.Store, &cluster), Cluster: cluster.ID, City: c, Log: h.Log}
	if len(named) == 0 {
		return d, nil
	}
	ids := make([]string, len(named))
	for i, q := range named {
		ids[i] = q.ID
	}
	queries, err := h.toImportTo(ctx, ids)
	for i := range queries {
		q := &queries[i].Query
		if !access.PrincipalOf(ctx).Owns(q.Owner) {
			return nil, refuse(http.StatusForbidden, "body.queries", "%q was made with another token, so importing needs the right to administer", q.ID)
		}
		if named[i].FirstGeneration != 0 && named[i].FirstGeneration != q.HistoryKey() {
			return nil, refuse(http.StatusConflict, fmt.Sprintf("body.queries[%d].first_generation", i), "query %q has been deleted and made again since these bins were made", q.ID)
		}
		d.Queries = append(d.Queries, q)
	}
	return d, err
}

// checkStart says why a time is not the start of a bin that can be imported, if it is not.
func (d *destination) checkStart(ms int64) error {
	if ms%d.Bin.Millis() != 0 || ms < max(0, time.UnixMilli(d.ImportedMS).AddDate(0, 0, -d.days).UnixMilli()) || ms > d.ImportedMS-d.Bin.Millis() {
		return fmt.Errorf("start_ms %d is not the start of a bin of %d s that has ended, within the last %d days", ms, d.Bin, d.days)
	}
	return nil
}

// audit comes before a change to the store, so that none is made without its entry. It names only a few queries,
// since an import repeats them in each of its thousands of requests, which would push all else out of the log.
func (h *historyHandlers) audit(ctx context.Context, action, detail string, named []api.BatchQuery) error {
	if err := h.backend.mayStore(access.PrincipalOf(ctx)); err != nil {
		return err
	}
	const mostNamed = 20
	var ids []string
	for _, q := range named[:min(len(named), mostNamed)] {
		ids = append(ids, q.ID)
	}
	if len(named) > mostNamed {
		detail += fmt.Sprintf(", for %d queries in all", len(named))
	}
	return h.backend.control.Audit(ctx, action, detail, ids...)
}

func nothingToImport() error { return invalid("body.queries", "there is nothing to import") }

func (h *historyHandlers) importHistory(ctx context.Context, in *struct{ Body api.Import }) (*importReply, error) {
	named := make([]api.BatchQuery, len(in.Body.Queries))
	for i, q := range in.Body.Queries {
		named[i] = api.BatchQuery{ID: q.Query, FirstGeneration: q.FirstGeneration}
	}
	if len(named) == 0 {
		return nil, nothingToImport()
	}
	to, err := h.destinationOf(ctx, named)
	if err != nil {
		return nil, err
	}
	if q := to.Queries[0]; q.Network != "" {
		return nil, invalid("body.queries", "query %q is on a network, whose bins are imported by \"gridline history import\"", q.ID)
	}
	count := 0
	for _, imported := range in.Body.Queries {
		count += len(imported.Bins)
	}
	if err := reserve(ctx, count*int(unsafe.Sizeof(history.Bin{}))); err != nil {
		return nil, err
	}
	bins := make([]history.Bin, 0, min(count, history.MaxBatchRows))
	for i, imported := range in.Body.Queries {
		for j := range imported.Bins {
			b, err := history.Imported(to.Queries[i], &imported.Bins[j], int(to.Bin), to.ImportedMS)
			if err = errors.Join(to.checkStart(b.StartMS), err); err != nil {
				return nil, invalid(fmt.Sprintf("body.queries[%d].bins[%d]", i, j), "%v", err)
			}
			if in.Body.KeepReadings && b.Count == 0 {
				b.ImportedMS = history.BeforeAllImports
			}
			bins = append(bins, b)
		}
	}
	if err := h.audit(ctx, "history.import", fmt.Sprint(len(bins), " bins"), named); err != nil {
		return nil, err
	}
	return importReplyOf(storeCharged(ctx, h, func(ctx context.Context, kept *history.History) ([]history.Bin, int, error) {
		if err := kept.Define(ctx, to.Queries); err != nil {
			return nil, 0, err
		}
		return kept.Import(ctx, bins, &to.Destination)
	}))
}

func (h *historyHandlers) importBatch(ctx context.Context, in *struct {
	ToArchive
	Body api.Batch
}) (*importReply, error) {
	bins := in.Body.Bins
	if rows := len(bins) * len(in.Body.Queries); rows == 0 {
		return nil, nothingToImport()
	} else if rows > history.MaxBatchRows {
		return nil, invalid("body.bins", "a batch has at most %d bins of all its queries together", history.MaxBatchRows)
	}
	to, err := in.destination(ctx, h, in.Body.Queries)
	if err != nil {
		return nil, err
	}
	for i, b := range bins {
		if err := to.checkStart(b.StartMS); err != nil {
			return nil, invalid(fmt.Sprintf("body.bins[%d]", i), "%v", err)
		} else if i > 0 && b.StartMS <= bins[i-1].StartMS || b.StartMS/dayMS != bins[0].StartMS/dayMS {
			return nil, invalid("body.bins", "they must ascend, within one day in UTC")
		}
	}
	action, named := "history.import", in.Body.Queries
	if in.Archive {
		action, named = "archive.import", nil
	}
	if err := h.audit(ctx, action, fmt.Sprintf("%d bins from %s", len(bins), time.UnixMilli(bins[0].StartMS).UTC().Format(time.RFC3339)), named); err != nil {
		return nil, err
	}
	return importReplyOf(storeCharged(ctx, h, func(ctx context.Context, kept *history.History) ([]history.Bin, int, error) {
		defer h.times.lock(bins[0].StartMS, bins[len(bins)-1].StartMS)()
		if in.Archive {
			return to.archive.ImportBatch(ctx, in.Body, &to.Destination, max(to.cluster.First, to.cluster.Archive.Before))
		}
		if err := kept.Define(ctx, to.Queries); err != nil {
			return nil, 0, err
		}
		return kept.ImportBatch(ctx, &in.Body, &to.Destination)
	}))
}

func (h *historyHandlers) archiveImported(ctx context.Context, in *struct{ Body api.ImportedHour }) (*struct{}, error) {
	to, err := ToArchive{true}.destination(ctx, h, nil)
	if err != nil {
		return nil, err
	}
	firstMS := in.Body.StartMS / hourMS * hourMS
	_, err = useStore(ctx, h, func(ctx context.Context, _ *history.History) (*struct{}, error) {
		defer h.times.lock(firstMS, firstMS+hourMS-1)()
		return nil, to.archive.WriteImported(ctx, reading.SecondOf(firstMS))
	})
	if errors.Is(err, history.ErrRowsLost) {
		err = refuse(http.StatusConflict, "body.start_ms", "%v", errors.Unwrap(err))
	}
	return nil, err
}

// timeLocks lets the imports of one gateway take turns at each five minutes, so that they need not withdraw. Days that are a week apart share theirs.
type timeLocks [7][dayMS / lockedMS]sync.Mutex

const lockedMS = 300_000

func (l *timeLocks) lock(firstMS, lastMS int64) (unlock func()) {
	locks := l[firstMS/dayMS%7][firstMS%dayMS/lockedMS : lastMS%dayMS/lockedMS+1]
	for i := range locks {
		locks[i].Lock()
	}
	return func() {
		for i := range locks {
			locks[i].Unlock()
		}
	}
}

// storeCharged is useStore for an f that stores some bytes, which count against the caller's quota.
func storeCharged[T any](ctx context.Context, h *historyHandlers, f func(context.Context, *history.History) (T, int, error)) (none T, _ error) {
	principal := access.PrincipalOf(ctx)
	if err := h.backend.mayStore(principal); err != nil {
		return none, err
	}
	return useStore(ctx, h, func(ctx context.Context, kept *history.History) (T, error) {
		result, bytes, err := f(ctx, kept)
		principal.ChargeStore(bytes)
		h.noteChange()
		return result, err
	})
}

type importReply struct {
	Status int
	Body   api.ImportResult
}

func importReplyOf(recorded []history.Bin, err error) (*importReply, error) {
	switch {
	case errors.Is(err, history.ErrTooManyFiles):
		return nil, refuse(http.StatusTooManyRequests, "body.queries", "%v; try again when they have been compacted, with more bins in each request", history.ErrTooManyFiles)
	case errors.Is(err, history.ErrTooLarge):
		return nil, refuse(http.StatusRequestEntityTooLarge, "body.queries", "with the bins that it adds to, %v; send fewer queries or bins at a time", history.ErrTooLarge)
	case errors.Is(err, history.ErrChanged):
		return nil, refuse(http.StatusPreconditionFailed, "body.bins", "%v", history.ErrChanged)
	case errors.Is(err, history.ErrMalformed):
		return nil, invalid("body.bins", "%v", history.ErrMalformed)
	case err != nil || len(recorded) == 0:
		return &importReply{Status: http.StatusNoContent}, err
	}
	return &importReply{http.StatusOK, history.ImportResult(recorded)}, nil
}

func (h *historyHandlers) listManifests(ctx context.Context, in *struct {
	ToArchive
	Body api.ManifestRequest
}) (*reply[api.Manifests], error) {
	r := &in.Body
	if len(r.Queries) == 0 {
		return nil, nothingToImport()
	} else if r.FromMS < 0 || r.ToMS <= r.FromMS || (r.ToMS-1)/dayMS != r.FromMS/dayMS {
		return nil, invalid("body.to_ms", "it must be after from_ms, within one day in UTC")
	}
	to, err := in.destination(ctx, h, r.Queries)
	if err != nil {
		return nil, err
	}
	found, err := readStore(ctx, h, func(ctx context.Context, kept *history.History) ([]api.Manifest, error) {
		return in.history(kept).Manifests(ctx, to.Queries, r.FromMS, r.ToMS)
	})
	return &reply[api.Manifests]{api.Manifests{Bins: found}}, err
}

func (h *historyHandlers) writeNote(ctx context.Context, in *struct {
	ToArchive
	Body api.Note
}) (*reply[api.Extent], error) {
	to, err := in.destination(ctx, h, nil)
	if err != nil {
		return nil, err
	} else if err := to.checkStart(in.Body.DayMS); err != nil {
		return nil, invalid("body.day_ms", "%v", err)
	}
	name, err := storeCharged(ctx, h, func(ctx context.Context, kept *history.History) (string, int, error) {
		name, err := in.history(kept).WriteNote(ctx, in.Body)
		return name, max(len(in.Body.Data), history.LeastFileBytes), err
	})
	return &reply[api.Extent]{api.Extent{Note: name, Size: len(in.Body.Data)}}, err
}

func (h *historyHandlers) readNote(ctx context.Context, in *struct {
	ToArchive
	Name   string `path:"name"`
	DayMS  int64  `query:"day_ms" required:"true" minimum:"0" maximum:"7258118400000"`
	Offset int    `query:"offset" minimum:"0" maximum:"33554432"`
	Size   int    `query:"size" required:"true" minimum:"1" maximum:"4194304"`
}) (*reply[api.Note], error) {
	if in.Archive && !access.PrincipalOf(ctx).Has(Administer) {
		return nil, notForArchive()
	} else if err := reserve(ctx, 3*in.Size); err != nil {
		return nil, err
	}
	data, err := readStore(ctx, h, func(ctx context.Context, kept *history.History) ([]byte, error) {
		return in.history(kept).ReadNote(ctx, in.DayMS, api.Extent{Note: in.Name, Offset: in.Offset, Size: in.Size})
	})
	if errors.Is(err, fs.ErrNotExist) {
		return nil, refuse(http.StatusNotFound, "path.name", "the fingerprints of an earlier import are missing from the store, so its bins can only be replaced: give --covers")
	}
	return &reply[api.Note]{api.Note{DayMS: in.DayMS, Data: data}}, err
}
