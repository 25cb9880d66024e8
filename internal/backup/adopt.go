package backup

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
)

// A History says where a query's bins are in its cluster's folder, and what they count.
// It stands apart from the query, which people edit: a query with another id still finds it, and one with another area does not.
type History struct {
	Query      string `json:"query"`
	Generation uint64 `json:"generation"`
	Subject    string `json:"subject"`
}

func keepsHistory(q *api.Query) bool { return q.History == nil || *q.History }

// subjectOf is a hash of all that decides what is in a query's bins. Backups hold it, so it must not change.
func subjectOf(q *api.Query) string {
	var coordinates any
	_ = json.Unmarshal(q.Area.Coordinates, &coordinates) // an editor may have spelt the numbers anew
	text, _ := json.Marshal([]any{
		q.Area.Type, coordinates, q.WidthM, q.Epsilon, q.MinSpeedMPS, q.HeadingDeg, q.Direction, slices.Sorted(slices.Values(q.Classes)), cmp.Or(q.Weight, api.ByTime),
	})
	sum := sha256.Sum256(text)
	return fmt.Sprintf("%x", sum[:12])
}

func historiesOf(queries []api.Registered) (all []History) {
	for _, q := range queries {
		if keepsHistory(&q.Query) {
			all = append(all, History{q.ID, q.FirstGeneration, subjectOf(&q.Query)})
		}
	}
	slices.SortFunc(all, func(a, b History) int { return cmp.Compare(a.Generation, b.Generation) })
	return all
}

// inOrder returns the queries' ids in the order in which they were registered, as far as that is known. Files of history are in that order.
func (b *Backup) inOrder() []string {
	generations := map[string]uint64{}
	for _, h := range b.Histories {
		generations[h.Query] = h.Generation
	}
	return slices.SortedFunc(maps.Keys(b.Queries), func(x, y string) int { return cmp.Or(cmp.Compare(generations[x], generations[y]), cmp.Compare(x, y)) })
}

// Adopted is how much history a restore has brought along.
type Adopted struct {
	Queries      int           `json:"queries"`
	Bins         int           `json:"bins"`
	ArchiveFiles int           `json:"archive_files"`
	Notes        []string      `json:"notes,omitempty"` // on what it has not
	LeftOut      api.Omissions `json:"left_out,omitempty"`
}

type adopter struct {
	*Backup
	Options
	client *client.Client
	result *Result
}

func (a *adopter) note(format string, args ...any) {
	if note, notes := fmt.Sprintf(format, args...), &a.result.Adopted.Notes; !slices.Contains(*notes, note) {
		*notes = append(*notes, note)
	}
}

func (a *adopter) sameCluster(ctx context.Context) (bool, error) {
	status, err := a.client.Status(ctx)
	return status.Cluster == a.Cluster, err
}

func (a *adopter) adoptArchive(ctx context.Context) error {
	if a.NoHistory || a.Cluster == "" {
		return nil
	}
	same, err := a.sameCluster(ctx)
	if err == nil && !same {
		err = a.adopt(ctx, api.Adoption{Archive: true}, 0, 1)
	}
	return a.unlessRefused(err)
}

func (a *adopter) adoptBins(ctx context.Context) error {
	const queriesAtOnce = 10_000
	if a.NoHistory || a.Cluster == "" {
		return nil
	}
	heirs, err := a.heirs(ctx)
	for i, all := 0, float64(len(heirs)); err == nil && i < len(heirs); i += queriesAtOnce {
		some := heirs[i:min(i+queriesAtOnce, len(heirs))]
		err = a.adopt(ctx, api.Adoption{Queries: some}, float64(i)/all, float64(len(some))/all)
	}
	return a.unlessRefused(err)
}

// unlessRefused notes why the cluster will not adopt something. The queries are of use without it.
func (a *adopter) unlessRefused(err error) error {
	switch client.StatusOf(err) {
	case http.StatusForbidden, http.StatusNotFound: // There may be nothing to adopt.
		a.note("Not adopted: %v", err)
	case http.StatusConflict:
		a.refuse("Not adopted: %v", err)
	default:
		return err
	}
	return nil
}

// refuse makes the restore fail, once it has done the rest.
func (a *adopter) refuse(format string, args ...any) {
	a.result.Refused = append(a.result.Refused, fmt.Sprintf(format, args...)+fmt.Sprintf(". Keep the folder %s in the store, which has the only copy.", a.Cluster))
}

// explainOmissions names what was left out. That is a failure, unless every move has it.
func (a *adopter) explainOmissions() {
	for _, o := range a.result.Adopted.LeftOut {
		switch what := describe(o); o.Reason {
		case api.OmittedMasked:
			a.refuse("Left out for masks that could not be carried over: %s", what)
		case api.OmittedUnfinished:
			a.note("Incomplete, since their later graces had not ended: %s. To complete them, run the old cluster until those have, and restore again.", what)
		case api.OmittedOverlap:
			a.refuse("Left out, since this cluster was recording by then, and its answers lack them: %s", what)
		case api.OmittedImported:
			a.refuse("Left out, since this cluster's archive has an import of that time: %s", what)
		default:
			a.refuse("Left out as %s: %s", o.Reason, what)
		}
	}
}

func describe(o api.Omission) string {
	var counts []string
	for i, n := range []int{o.Bins, o.Files, o.Readings} {
		if n > 0 {
			counts = append(counts, fmt.Sprint(n, " ", [...]string{"bins", "files", "archived readings"}[i]))
		}
	}
	date := func(ms int64) string { return time.UnixMilli(ms).UTC().Format(time.RFC3339) }
	return fmt.Sprintf("%s between %s and %s", strings.Join(counts, " and "), date(o.FromMS), date(o.ToMS))
}

// heirs returns the restored queries that count what a backed-up one did, and do not have its bins already.
func (a *adopter) heirs(ctx context.Context) (heirs []api.AdoptedQuery, _ error) {
	same, err := a.sameCluster(ctx)
	if err != nil {
		return nil, err
	}
	bySubject := map[string][]History{}
	for _, h := range a.Histories {
		bySubject[h.Subject] = append(bySubject[h.Subject], h)
	}
	queries, err := a.client.Queries(ctx)
	orphans := 0
	for _, q := range queries {
		wanted, listed := a.Queries[q.ID]
		subject := subjectOf(&q.Query)
		if !listed || !keepsHistory(&q.Query) || subject != subjectOf(&wanted) {
			continue
		}
		if alike := bySubject[subject]; len(alike) > 0 {
			h := alike[max(0, slices.IndexFunc(alike, func(h History) bool { return h.Query == q.ID }))]
			if !same || h.Generation != q.FirstGeneration {
				heirs = append(heirs, api.AdoptedQuery{Query: q.ID, Generation: h.Generation})
			}
		} else if a.Histories == nil && a.Unedited && !same {
			heirs = append(heirs, api.AdoptedQuery{Query: q.ID})
		} else if !same {
			orphans++
		}
	}
	if orphans > 0 && a.Histories == nil {
		a.note("Not adopted: a backup of 0.7.0 or earlier does not say what its queries' bins count. If nobody has edited it, restore it again with --unedited.")
	} else if orphans > 0 {
		a.note("%d queries begin a new history, since none that was backed up had their area, filters, weight and epsilon.", orphans)
	}
	slices.SortFunc(heirs, func(x, y api.AdoptedQuery) int { return cmp.Compare(x.Generation, y.Generation) })
	return heirs, err
}

// adopt copies a day at a time. It is so much of the work, after so much that is done.
func (a *adopter) adopt(ctx context.Context, r api.Adoption, done, share float64) error {
	r.Cluster, r.AsOfMS = a.Cluster, max(0, a.Taken.UnixMilli())
	r.Masks = a.Masks
	total := &a.result.Adopted
	for days := 1; ; days++ {
		day, err := a.client.Adopt(ctx, r)
		if err != nil {
			return err
		}
		total.Bins, total.ArchiveFiles = total.Bins+day.Bins, total.ArchiveFiles+day.ArchiveFiles
		for _, o := range day.LeftOut {
			total.LeftOut.Add(o)
		}
		if day.DaysLeft == 0 {
			total.Queries += len(day.Queries)
			return nil
		}
		if r.FromMS, r.Queries = day.NextMS, day.Queries; a.Progress != nil {
			a.Progress(done + share*float64(days)/float64(days+day.DaysLeft))
		}
	}
}
