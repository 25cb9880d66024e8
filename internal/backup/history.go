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
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/history"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/schedule"
	"github.com/gridline/gridline/internal/model/view"
)

// A History says under which generation a query's bins are stored in its cluster's folder of the history store, and what they count.
// It is kept apart from the query, because people edit backups: a query whose id was edited still finds its history by the subject,
// and one whose area was edited does not get bins of another area.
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
	if tags, _ := reading.TagsOf(q.Tags...); !tags.IsZero() {
		text = fmt.Appendf(text, "%q", tags)
	}
	sum := sha256.Sum256(append(text, q.Network...))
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

// mustBeWritten returns the second of arrival up to which a cluster must have written history, so that a move loses nothing that it could
// have had. That is the end of the bins that are due. If the senders have stopped, as for a move, it is the end of all that their last bin needs.
// It returns 0 if no query has had a bin yet.
func mustBeWritten(s *api.ClusterStatus, queries []api.Registered, bin reading.Second) (end reading.Second) {
	const silenceMS = 3000
	if bin == 0 || len(s.Graces) == 0 {
		return 0
	}
	firstBin := view.NoHold
	for i := range queries {
		if keepsHistory(&queries[i].Query) {
			firstBin = min(firstBin, reading.SecondOf(queries[i].CreatedMS)/bin*bin+bin)
		}
	}
	times := schedule.New(s.Graces[0].GraceMS, 0, 0).Raised(reading.Second(s.LateS), 0)
	if due := times.Open(s.TimeMS-history.WriteTime.Milliseconds()) / bin * bin; due > firstBin {
		end = due
	}
	if lastBin := reading.SecondOf(s.LastReadingMS) / bin * bin; s.LateS > 0 && lastBin >= firstBin && s.TimeMS >= s.LastReadingMS+silenceMS {
		end = max(end, times.ArrivalsEnd(lastBin+bin, bin))
	}
	return end
}

// RunUntil returns until when the cluster must run before a move, or the zero time if it need not wait.
func (b *Backup) RunUntil() time.Time {
	if until := time.UnixMilli(b.WrittenMS).Add(history.WriteTime); until.After(b.Taken) {
		return until
	}
	return time.Time{}
}

// inOrder returns the queries' ids in the order in which they were registered, as far as that is known. Files of history are in that order.
func (b *Backup) inOrder() []string {
	generations := map[string]uint64{}
	for _, h := range b.Histories {
		generations[h.Query] = h.Generation
	}
	return slices.SortedFunc(maps.Keys(b.Queries), func(x, y string) int { return cmp.Or(cmp.Compare(generations[x], generations[y]), cmp.Compare(x, y)) })
}

// Continued is the history that a restore has brought along.
type Continued struct {
	Queries int                 `json:"queries"`
	Folders []api.EarlierFolder `json:"folders,omitempty"`
	Move    *api.Span           `json:"move,omitempty"`
	Notes   []string            `json:"notes,omitempty"` // on history that was not brought along
}

// A restorer restores one Backup into a cluster.
type restorer struct {
	*Backup
	Options
	client *client.Client
	result *Result
}

func (a *restorer) note(format string, args ...any) {
	if note, notes := fmt.Sprintf(format, args...), &a.result.History.Notes; !slices.Contains(*notes, note) {
		*notes = append(*notes, note)
	}
}

func (a *restorer) sameCluster(ctx context.Context) (bool, error) {
	status, err := a.client.Status(ctx)
	return status.Cluster == a.Cluster, err
}

// takeOver has the cluster continue the history of the backed-up cluster, if that is another. It is a restore's first step, so that a
// conflict, which the user can remedy, ends the restore before anything has changed.
func (a *restorer) takeOver(ctx context.Context) error {
	a.NoHistory = a.NoHistory || a.Cluster == ""
	if a.NoHistory {
		return nil
	}
	if same, err := a.sameCluster(ctx); err != nil || same {
		return err
	}
	done, err := a.client.ContinueHistory(ctx, api.Continuation{Cluster: a.Cluster, MovedMS: a.MovedMS, WrittenMS: a.WrittenMS, Waits: a.HistoryWaits, Masks: a.Masks})
	a.result.History.Folders, a.result.History.Move = done.Folders, done.Move
	for _, note := range done.Notes {
		a.note("%s", note)
	}
	for _, f := range done.Folders {
		if f.OtherCity {
			a.result.Refused = append(a.result.Refused, fmt.Sprintf("the archive in the store's folder %s is of a city with another box, other cells or other stations. It stays there, and is not read.", f.Cluster))
		}
	}
	return a.unlessRefused(err)
}

// unlessRefused returns err, unless it is the cluster's refusal to continue the history. A refusal is noted in the result, and the
// restore goes on without history, since the queries are still of use.
func (a *restorer) unlessRefused(err error) error {
	switch client.StatusOf(err) {
	case http.StatusForbidden, http.StatusNotFound: // There may be none.
		a.note("No history: %v", err)
	case http.StatusUnprocessableEntity:
		a.result.Refused = append(a.result.Refused, fmt.Sprintf("the history: %v. It stays in the store's folder %s.", err, a.Cluster))
	default:
		return err
	}
	a.NoHistory = true
	return nil
}

// giveHistories gives each restored query the bins of the backed-up query that it replaces.
func (a *restorer) giveHistories(ctx context.Context) error {
	const queriesAtOnce = 10_000
	if a.NoHistory {
		return nil
	}
	continued, err := a.continuedQueries(ctx)
	if err != nil {
		return err
	}
	for some := range slices.Chunk(continued, queriesAtOnce) {
		done, err := a.client.ContinueHistory(ctx, api.Continuation{Cluster: a.Cluster, Queries: some, AsOfMS: max(0, a.Taken.UnixMilli()), Replace: a.Replace})
		if err != nil {
			return a.unlessRefused(err)
		}
		a.result.History.Queries += done.Queries
		for _, note := range done.Notes {
			a.note("%s", note)
		}
		for _, r := range done.Refused {
			a.result.Refused = append(a.result.Refused, fmt.Sprintf("the history of query %q: %s", r.ID, r.Detail))
		}
	}
	return nil
}

// continuedQueries returns the restored queries that count the same readings as a backed-up query
// did. Each history goes to one query, preferably the query with the same id.
func (a *restorer) continuedQueries(ctx context.Context) (continued []api.ContinuedQuery, _ error) {
	same, err := a.sameCluster(ctx)
	if err != nil {
		return nil, err
	}
	queries, err := a.client.Queries(ctx)
	if err != nil {
		return nil, err
	}
	restored := map[string]*api.Registered{}
	subjects := map[string]string{}
	for i := range queries {
		q := &queries[i]
		if wanted, listed := a.Queries[q.ID]; listed && keepsHistory(&q.Query) && subjectOf(&q.Query) == subjectOf(&wanted) {
			restored[q.ID], subjects[q.ID] = q, subjectOf(&wanted)
		}
	}
	give := func(id string, generation uint64) {
		if !same || generation != restored[id].FirstGeneration {
			continued = append(continued, api.ContinuedQuery{Query: id, Generation: generation})
		}
		delete(subjects, id)
	}
	unclaimed := map[string][]uint64{} // by subject
	for _, h := range a.Histories {
		if subjects[h.Query] == h.Subject {
			give(h.Query, h.Generation)
		} else {
			unclaimed[h.Subject] = append(unclaimed[h.Subject], h.Generation)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(subjects)) {
		subject := subjects[id]
		if alike := unclaimed[subject]; len(alike) > 0 {
			unclaimed[subject] = alike[1:]
			give(id, alike[0])
		} else if a.Histories == nil && a.Unedited && !same {
			give(id, 0)
		}
	}
	switch {
	case same || len(subjects) == 0:
	case a.Histories == nil:
		a.note("No history: a backup of 0.7.0 or earlier does not say what its queries' bins count. If nobody has edited it, restore it again with --unedited.")
	default:
		a.note("%d queries begin a new history, since none was left with their area, filters, weight and epsilon.", len(subjects))
	}
	return continued, nil
}
