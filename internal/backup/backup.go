// Package backup copies a cluster's standing queries, alert rules and later graces to a file, and back.
//
// They are the only data in a cluster that users wrote and that cannot be recomputed. A backup goes through the public API
// and holds the API's own JSON. So it can be read and edited, and restored into any cluster, even one of a later version or
// with another city file.
//
// A [Folder] has the same JSON in files that people keep by hand, and a [Plan] makes a cluster agree with one.
package backup

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/platform/disk"
)

// format changes only when an older program would restore a backup wrongly.
const format = 1

// A Backup is queries and rules, by id.
type Backup struct {
	Format  int                  `json:"gridline_backup"`
	Cluster string               `json:"cluster"`
	Taken   time.Time            `json:"taken"`
	Queries map[string]api.Query `json:"queries"`
	Rules   map[string]api.Rule  `json:"rules"`

	Histories []History `json:"histories,omitempty"` // in order of generation; none in a backup of 0.7.0

	LaterGracesMS []int `json:"later_graces_ms,omitempty"` // the city file lacks those that were added to the running cluster

	Masks []api.Mask `json:"masks,omitempty"` // for a cluster that adopts the history
}

// Take returns all that had been acknowledged when it was called. It fails if no coordinator leads, since it could then miss some.
func Take(ctx context.Context, apiClient *client.Client) (*Backup, error) {
	status, err := apiClient.Status(ctx)
	if err != nil {
		return nil, err
	}
	list, err := apiClient.QueryList(ctx)
	if err != nil {
		return nil, err
	}
	if list.Stale || status.Leader == "" {
		return nil, errNoLeader
	}
	alerts, err := apiClient.Alerts(ctx)
	if err != nil {
		return nil, err
	}
	graces, err := apiClient.Graces(ctx)
	if err != nil {
		return nil, err
	}
	b := &Backup{format, status.Cluster, time.UnixMilli(status.TimeMS).UTC(), map[string]api.Query{}, map[string]api.Rule{}, historiesOf(list.Queries), nil, status.Masks}
	for _, g := range graces[1:] {
		b.LaterGracesMS = append(b.LaterGracesMS, g.GraceMS)
	}
	for _, q := range list.Queries {
		b.Queries[q.ID] = q.Query
	}
	for _, a := range alerts {
		if a.Webhook == api.Hidden {
			return nil, hiddenWebhook(a.ID)
		}
		b.Rules[a.ID] = a.Rule
	}
	return b, nil
}

var errNoLeader = errors.New("no coordinator leads, so the newest queries and rules might be missed: try again")

func hiddenWebhook(rule string) error {
	return fmt.Errorf("this token may not see the webhook of rule %q: use one with the rights read, manage and administer", rule)
}

// Write encodes a backup.
func (b *Backup) Write(w io.Writer) error { return json.NewEncoder(w).Encode(b) }

// Save replaces a file in one step, so that a failure leaves the last backup intact.
// Only its owner can read it, for a webhook's URL may hold a secret.
func (b *Backup) Save(path string) error {
	text, err := json.Marshal(b)
	if err != nil {
		return err
	}
	return disk.ReplacePrivate(path, append(text, '\n'))
}

// Parse decodes a backup. The cluster checks what is in it.
func Parse(text []byte) (*Backup, error) {
	var b Backup
	err := json.Unmarshal(text, &b) // which goes on past a field of another type
	switch {
	case b.Format > format:
		return nil, fmt.Errorf("the backup has format %d, and this program reads %d: restore it with a newer one", b.Format, format)
	case err != nil:
		return nil, fmt.Errorf("not a complete backup: %w", err)
	case b.Format < 1:
		return nil, errors.New("not a Gridline backup")
	}
	return &b, nil
}

// A Result counts what is now in place, and lists what the cluster would not take.
type Result struct {
	Queries int      `json:"queries"`
	Rules   int      `json:"rules"`
	Refused []string `json:"refused,omitempty"`

	AddedGracesMS []int   `json:"added_graces_ms,omitempty"`
	Adopted       Adopted `json:"adopted"`
}

// Options are the choices of a restore.
type Options struct {
	Replace   bool // what has an id, and cannot be changed in place, is deleted
	NoHistory bool
	Unedited  bool                // the queries are as they were backed up, so their history can be found by id
	Progress  func(share float64) // of adopting the history
}

// Restore adds the graces, registers the queries and then the rules, which become the caller's, and then adopts their history.
// One that is refused does not stop the others; any other failure does.
func (b *Backup) Restore(ctx context.Context, apiClient *client.Client, o Options) (r Result, err error) {
	put := func(ctx context.Context, id string, q api.Query) (api.Registered, error) {
		return putOrChange(ctx, apiClient, id, q)
	}
	queries := restorer[api.Query, api.Registered]{"query", put, apiClient.DeleteQuery, o.Replace}
	rules := restorer[api.Rule, api.Alert]{"rule", apiClient.PutRule, apiClient.DeleteRule, o.Replace}
	a := adopter{Backup: b, Options: o, client: apiClient, result: &r}
	// A query with backfill_from_ms reads the archive as soon as it is registered. Otherwise nothing should wait for that.
	archiveFirst := slices.ContainsFunc(slices.Collect(maps.Values(b.Queries)), func(q api.Query) bool { return q.BackfillFromMS != 0 })
	if err = b.restoreGraces(ctx, apiClient, &r); err == nil && archiveFirst {
		err = a.adoptArchive(ctx)
	}
	var left []string
	if err == nil {
		left, err = b.putInBulk(ctx, apiClient)
	}
	if err == nil {
		r.Queries, err = queries.restoreAll(ctx, b.Queries, left, &r.Refused)
		r.Queries += len(b.Queries) - len(left)
	}
	if err == nil {
		r.Rules, err = rules.restoreAll(ctx, b.Rules, slices.Sorted(maps.Keys(b.Rules)), &r.Refused)
	}
	if err == nil {
		err = a.adoptBins(ctx)
	}
	if err == nil && !archiveFirst {
		err = a.adoptArchive(ctx)
	}
	a.explainOmissions()
	slices.Sort(r.Refused)
	return r, err
}

const editsAtOnce = 4

// editLength is how many of some queries go in one request.
func editLength[T any](queries []T, coordinateBytes func(T) int) (n int) {
	for bytes := 0; n < min(len(queries), api.MaxEdits) && bytes < 256<<10; n++ {
		bytes += coordinateBytes(queries[n])
	}
	return n
}

// putInBulk registers the queries, and returns the ids of those that were refused. They are to be tried one by one.
func (b *Backup) putInBulk(ctx context.Context, apiClient *client.Client) (left []string, _ error) {
	var mu sync.Mutex
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(editsAtOnce)
	for ids := b.inOrder(); len(ids) > 0; {
		var edit api.Edit
		sent := ids[:editLength(ids, func(id string) int { return len(b.Queries[id].Area.Coordinates) })]
		for _, id := range sent {
			edit.Put = append(edit.Put, api.QueryWithID{ID: id, Query: b.Queries[id]})
		}
		ids = ids[len(sent):]
		calls.Go(func() error {
			edited, err := apiClient.EditQueries(ctx, edit)
			mu.Lock()
			defer mu.Unlock()
			for _, r := range edited.Refused {
				left = append(left, r.ID)
			}
			if client.StatusOf(err)/100 == 4 { // One query does not fit the schema, or the token may not send so many.
				left, err = append(left, sent...), nil
			}
			return err
		})
	}
	err := calls.Wait()
	return left, err
}

// restoreGraces adds only those that the cluster lacks, since that takes the right to administer.
func (b *Backup) restoreGraces(ctx context.Context, apiClient *client.Client, r *Result) error {
	graces, err := apiClient.Graces(ctx)
	if err != nil {
		return err
	}
	lacking := slices.DeleteFunc(slices.Clone(b.LaterGracesMS), func(ms int) bool {
		return ms <= graces[0].GraceMS || slices.ContainsFunc(graces, func(g api.Grace) bool { return ms <= g.GraceMS && g.GraceMS < ms+1000 })
	})
	if len(lacking) == 0 {
		return nil
	}
	switch _, err := apiClient.AddGraces(ctx, lacking...); {
	case err == nil:
		r.AddedGracesMS = lacking
	case client.StatusOf(err)/100 == 4:
		r.Refused = append(r.Refused, fmt.Sprintf("later_graces_ms %v: %v", lacking, err))
	default:
		return err
	}
	return nil
}

// A restorer holds the API calls that restore either queries or rules.
type restorer[T, Reply any] struct {
	kind    string
	put     func(context.Context, string, T) (Reply, error)
	remove  func(context.Context, string) error
	replace bool
}

func (s restorer[T, Reply]) restoreAll(ctx context.Context, all map[string]T, order []string, refused *[]string) (restored int, err error) {
	const callsAtOnce = 32 // which the leader commits together
	var mu sync.Mutex
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(callsAtOnce)
	for _, id := range order {
		calls.Go(func() error {
			err := s.restoreOne(ctx, id, all[id])
			mu.Lock()
			defer mu.Unlock()
			switch status := client.StatusOf(err); {
			case err == nil:
				restored++
			case status/100 == 4 && status != http.StatusUnauthorized && status != http.StatusForbidden:
				*refused = append(*refused, fmt.Sprintf("%s %q: %v", s.kind, id, err))
			default:
				return err
			}
			return nil
		})
	}
	err = calls.Wait()
	return restored, err
}

func (s restorer[T, Reply]) restoreOne(ctx context.Context, id string, item T) error {
	_, err := s.put(ctx, id, item)
	if s.replace && client.StatusOf(err) == http.StatusConflict {
		if err = s.remove(ctx, id); err == nil || client.StatusOf(err) == http.StatusNotFound {
			_, err = s.put(ctx, id, item)
		}
	}
	return err
}

// putOrChange registers a query. If one with its id differs only in what can be changed, it changes that one, which so keeps its history.
func putOrChange(ctx context.Context, apiClient *client.Client, id string, q api.Query) (api.Registered, error) {
	r, conflict := apiClient.PutQuery(ctx, id, q)
	if client.StatusOf(conflict) != http.StatusConflict {
		return r, conflict
	}
	old, err := apiClient.Query(ctx, id)
	if err != nil {
		return r, err
	}
	change, ok := changeTo(&old.Query, &q)
	if !ok {
		return r, conflict
	}
	return apiClient.ChangeQuery(ctx, id, change)
}

// changeTo returns the change that makes one query into another, if there is one.
func changeTo(old, q *api.Query) (_ api.Change, ok bool) {
	const usualPatienceS = 5.0
	anew := map[string]string{}
	for name := range old.Labels {
		anew[name] = ""
	}
	maps.Copy(anew, q.Labels)
	ok = subjectOf(old) == subjectOf(q) && old.MinCount == q.MinCount && old.GraceMS == q.GraceMS && keepsHistory(old) == keepsHistory(q) && old.BackfillFromMS == q.BackfillFromMS
	return api.Change{
		Name: &q.Name, LimitMPS: &q.LimitMPS, MixedWith: &q.MixedWith, Labels: anew, Quantiles: &q.Quantiles, ThresholdsMPS: new(append([]float64{}, q.ThresholdsMPS...)),
		WindowS: &q.WindowS, RefreshS: &q.RefreshS, PatienceS: cmp.Or(q.PatienceS, new(usualPatienceS)),
	}, ok
}
