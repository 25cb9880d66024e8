package httpapi

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/gateway/ask"
	"github.com/gridline/gridline/internal/history"
	"github.com/gridline/gridline/internal/history/archive"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/past"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
)

var (
	errNoSuchHistory = errors.New("no such history")
	errArchiveOff    = errors.New("this cluster keeps none: set archive_days")
)

func (h *historyHandlers) adopt(ctx context.Context, in *struct{ Body api.Adoption }) (*reply[api.Adopted], error) {
	if slices.ContainsFunc(in.Body.Masks, func(s api.Mask) bool { return s.ToMS <= s.FromMS }) {
		return nil, invalid("body.masks", "each to_ms must be after its from_ms")
	}
	named := make([]api.BatchQuery, len(in.Body.Queries))
	for i, q := range in.Body.Queries {
		named[i].ID = q.Query
	}
	to, err := h.destinationOf(ctx, named)
	if err == nil {
		err = h.audit(ctx, "history.adopt", "a day of cluster "+in.Body.Cluster, named)
	}
	if err != nil {
		return nil, err
	}
	a := adoption{Adoption: &in.Body, to: to, backend: h.backend, ownPast: h.ownPast}
	done, err := useStore(ctx, h, a.run)
	h.noteChange()
	switch {
	case errors.Is(err, errNoSuchHistory):
		err = refuse(http.StatusNotFound, "body.cluster", "the store has no history in a folder %q; copy that there from the old cluster's store, and restore again", a.Cluster)
	case errors.Is(err, history.ErrOtherBins):
		err = refuse(http.StatusConflict, "body.cluster", "%v", errors.Unwrap(err))
	case errors.Is(err, archive.ErrOtherCity), errors.Is(err, errArchiveOff):
		err = refuse(http.StatusConflict, "body.archive", "the other cluster has an archive, but %v", errors.Unwrap(err))
	}
	return &reply[api.Adopted]{done}, err
}

type adoption struct {
	*api.Adoption
	to      *destination
	backend *backend
	ownPast func() *ask.Source
}

func (a *adoption) run(ctx context.Context, kept *history.History) (done api.Adopted, err error) {
	other := &history.History{Store: kept.Store, Cluster: a.Cluster, Log: kept.Log}
	readings := archive.Adoption{Other: &archive.Archive{Store: kept.Store, Cluster: a.Cluster, Log: kept.Log}, Before: a.to.cluster.First}
	readings.Deadline = time.Now().Add(storeTimeout / 2)
	days, err := a.days(ctx, other, readings.Other)
	if err != nil || len(days) == 0 {
		return done, err
	}
	done.DaysLeft, done.NextMS = len(days)-1, days[0].Millis()+dayMS
	heirs, err := a.heirs(ctx, other, &done)
	var overlap history.Overlap
	if err == nil && a.Cluster != kept.Cluster {
		if err = a.carryMasks(ctx, kept, other); err == nil && len(heirs) > 0 {
			overlap, err = a.overlap(ctx, other, days[0])
		}
	}
	var bins, files api.Adopted
	if err == nil && a.Archive {
		readings.Midnight, readings.Masked = days[0], other.Masked
		readings.Idle = func(from, to reading.Second) ([]past.Extent, error) { return a.claimIdle(ctx, from, to) }
		if files, err = a.to.archive.Adopt(ctx, readings); errors.Is(err, archive.ErrOutOfTime) {
			done.DaysLeft, done.NextMS = len(days), days[0].Millis()
			return done, nil
		}
	}
	if err == nil {
		bins, err = a.adoptBins(ctx, kept, other, days[0], heirs, overlap)
	}
	done.Bins, done.ArchiveFiles = bins.Bins, files.ArchiveFiles
	for _, o := range slices.Concat(bins.LeftOut, files.LeftOut) {
		done.LeftOut.Add(o)
	}
	return done, err
}

// adoptBins copies a day of them, and tells the cluster what its mergers and gateways must know of those.
func (a *adoption) adoptBins(ctx context.Context, kept, other *history.History, midnight reading.Second, heirs map[uint64][]*view.Query, overlap history.Overlap) (api.Adopted, error) {
	var news view.Adopted
	archived, err := (&archive.Archive{Store: kept.Store, Cluster: a.Cluster, Log: kept.Log}).Days(ctx)
	if err != nil {
		return api.Adopted{}, err
	}
	starts := map[reading.Second]bool{}
	if overlap.From < overlap.To && !(a.to.cluster.Archive.On() && slices.Contains(archived, midnight)) { // or the archive answers for them
		overlap.Found = func(start reading.Second) { starts[start] = true }
	}
	foreign := ask.NewForeignCells(ctx, a.to.archive)
	overlap.OnlyOthers = foreign.Touch
	bins, err := kept.AdoptOverlapping(ctx, other, midnight, a.to.Bin, heirs, overlap)
	err = cmp.Or(err, foreign.Err())
	for start := range starts {
		news.Foreign = append(news.Foreign, view.Span{From: start, Through: start + a.to.Bin - 1})
	}
	if a.Cluster == kept.Cluster && bins.Bins > 0 {
		news.Moves = 1
	}
	if err != nil || news.Moves+len(news.Foreign) == 0 {
		return bins, err
	}
	if _, err := a.backend.control.Call(ctx, &control.Request{Adopted: new(view.Adopted{}.With(news, 0))}); err != nil {
		return bins, err
	}
	return bins, a.backend.catchUp(ctx)
}

// days returns the midnights of those that are still to be copied, in order.
func (a *adoption) days(ctx context.Context, bins *history.History, readings *archive.Archive) (days []reading.Second, _ error) {
	ofBins, err := bins.Days(ctx)
	if err != nil {
		return nil, err
	}
	ofReadings, err := readings.Days(ctx)
	switch {
	case err != nil:
		return nil, err
	case len(ofBins)+len(ofReadings) == 0 && a.Cluster != a.to.cluster.ID:
		return nil, errNoSuchHistory
	case a.Archive && len(ofReadings) > 0 && !a.to.cluster.Archive.On():
		return nil, errArchiveOff
	case a.Archive:
		days = ofReadings
	}
	if len(a.Queries) > 0 {
		days = append(days, ofBins...)
	}
	slices.Sort(days)
	return slices.DeleteFunc(slices.Compact(days), func(midnight reading.Second) bool { return midnight.Millis() < a.FromMS }), nil
}

// heirs returns the queries by the other history's generations, and lists those in the reply.
func (a *adoption) heirs(ctx context.Context, other *history.History, done *api.Adopted) (_ map[uint64][]*view.Query, err error) {
	var unknown []string
	for _, q := range a.Queries {
		if q.Generation == 0 {
			unknown = append(unknown, q.Query)
		}
	}
	var found map[string]uint64
	if len(unknown) > 0 {
		found, err = other.GenerationsAt(ctx, unknown, a.AsOfMS)
	}
	heirs := map[uint64][]*view.Query{}
	for i, q := range a.Queries {
		if q.Generation += found[q.Query]; q.Generation != 0 {
			heirs[q.Generation], done.Queries = append(heirs[q.Generation], a.to.Queries[i]), append(done.Queries, q)
		}
	}
	return heirs, err
}
