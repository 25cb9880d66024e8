// Package backup copies a cluster's standing queries and alert rules to a file, and back.
//
// They are the only data in a cluster that users wrote and that cannot be recomputed. A backup goes through the public API
// and holds the API's own JSON. So it can be read and edited, and restored into any cluster, even one of a later version or
// with another city file.
package backup

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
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
		return nil, errors.New("no coordinator leads, so the newest queries and rules might be missed: try again")
	}
	alerts, err := apiClient.Alerts(ctx)
	if err != nil {
		return nil, err
	}
	b := &Backup{format, status.Cluster, time.UnixMilli(status.TimeMS).UTC(), map[string]api.Query{}, map[string]api.Rule{}}
	for _, q := range list.Queries {
		b.Queries[q.ID] = q.Query
	}
	for _, a := range alerts {
		if a.Webhook == api.Hidden {
			return nil, fmt.Errorf("this token may not see the webhook of rule %q: use one with the rights read, manage and administer", a.ID)
		}
		b.Rules[a.ID] = a.Rule
	}
	return b, nil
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
}

// Restore registers the queries and then the rules, which become the caller's.
// One that is refused does not stop the others; any other failure does.
func (b *Backup) Restore(ctx context.Context, apiClient *client.Client, replace bool) (r Result, err error) {
	queries := restorer[api.Query, api.Registered]{"query", apiClient.PutQuery, apiClient.DeleteQuery, replace}
	rules := restorer[api.Rule, api.Alert]{"rule", apiClient.PutRule, apiClient.DeleteRule, replace}
	if r.Queries, err = queries.restoreAll(ctx, b.Queries, &r.Refused); err == nil {
		r.Rules, err = rules.restoreAll(ctx, b.Rules, &r.Refused)
	}
	slices.Sort(r.Refused)
	return r, err
}

// A restorer holds the API calls that restore either queries or rules.
type restorer[T, Reply any] struct {
	kind    string
	put     func(context.Context, string, T) (Reply, error)
	remove  func(context.Context, string) error
	replace bool
}

func (s restorer[T, Reply]) restoreAll(ctx context.Context, all map[string]T, refused *[]string) (restored int, err error) {
	const callsAtOnce = 32 // which the leader commits together
	var mu sync.Mutex
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(callsAtOnce)
	for id, item := range all {
		calls.Go(func() error {
			err := s.restoreOne(ctx, id, item)
			mu.Lock()
			defer mu.Unlock()
			switch status := statusOf(err); {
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
	if s.replace && statusOf(err) == http.StatusConflict {
		if err = s.remove(ctx, id); err == nil || statusOf(err) == http.StatusNotFound {
			_, err = s.put(ctx, id, item)
		}
	}
	return err
}

func statusOf(err error) int {
	if problem, ok := errors.AsType[*api.Problem](err); ok {
		return problem.Status
	}
	return 0
}
