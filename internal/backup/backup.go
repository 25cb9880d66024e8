// Package backup copies a cluster's standing queries, alert rules, road networks and late_s to a file, and back.
//
// They are the only data in a cluster that users wrote and that cannot be recomputed. A backup goes through the public API
// and holds the API's own JSON. So it can be read and edited, and restored into any cluster, even one of a later version or
// with another city file.
//
// A [Folder] has the same JSON in files that people keep by hand, and a [Plan] makes a cluster agree with one.
//
// A restore is the same work: it treats the backup as a Folder, makes a Plan, and applies it. The package uses these words:
//
//   - The wanted folder is what the files or the backup say, and the present folder is what the cluster has.
//   - To change a query is to edit it in place, which keeps its history. To replace it is to end it and create another with its id.
//   - To prune is to delete from the cluster what the wanted folder lacks.
//   - A mistake is what is wrong with one query, rule or network of a folder, and a refusal is the cluster's rejection of one step.
//   - A rule is on the figure that it tests, such as a percentile. It is idle if none of its queries' answers has that figure.
//   - A query's subject is a hash of all that decides what its bins count. History passes only to a query with the same subject.
package backup

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/danielgtaylor/huma/v2"
	jsonv2 "github.com/go-json-experiment/json"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/version"
)

// format changes only when an older program would restore a backup wrongly.
const format = 1

// A Backup is the content of a backup file: a cluster's queries, rules and networks by id, and the settings that were changed while it
// ran.
type Backup struct {
	Format  int                  `json:"gridline_backup"`
	Cluster string               `json:"cluster"`
	Taken   time.Time            `json:"taken"`
	Queries map[string]api.Query `json:"queries"`
	Rules   map[string]api.Rule  `json:"rules"`

	Networks map[string]*api.NetworkMap `json:"networks,omitempty"`

	Histories []History `json:"histories,omitempty"` // in order of generation; none in a backup of 0.7.0
	// WrittenMS is how far the cluster's history must be written before another cluster takes it over.
	WrittenMS int64 `json:"written_ms,omitempty"`
	// HistoryWaits says that history had a hole which an absent station could still fill.
	HistoryWaits bool `json:"history_waits,omitempty"`

	LateS         int   `json:"late_s,omitempty"`          // the running cluster's, which may have been raised above its city file's
	LaterGracesMS []int `json:"later_graces_ms,omitempty"` // what backups before 0.10.0 have in place of LateS

	TimeZone string `json:"time_zone,omitempty"` // the running cluster's, which may also differ from its city file's

	Masks []api.Mask `json:"masks,omitempty"`

	Banned []string `json:"banned,omitempty"` // names of stations; another cluster may accept their certificates too

	Audit []api.AuditEntry `json:"audit,omitempty"` // for people to read; a restore leaves the cluster's own log as it is
	// AuditCutShort says that Audit may lack the newest entries.
	AuditCutShort bool `json:"audit_cut_short,omitempty"`

	read bodies // the JSON of each query, rule and network as Parse found it, for Restore to check against the API's schema
}

// Take returns a backup of everything that had been acknowledged when it was called. It
// fails if no coordinator leads, since the backup could then be stale.
func Take(ctx context.Context, apiClient *client.Client) (*Backup, error) {
	status, err := KnownCluster(ctx, apiClient)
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
	b := &Backup{
		Format: format, Cluster: status.Cluster, Taken: time.UnixMilli(status.TimeMS).UTC(),
		Queries: map[string]api.Query{}, Rules: map[string]api.Rule{}, Histories: historiesOf(list.Queries), Masks: status.Masks, LateS: status.LateS,
	}
	if b.TimeZone, err = apiClient.TimeZone(ctx); err != nil {
		return nil, err
	}
	city, err := apiClient.City(ctx)
	if err != nil {
		return nil, err
	}
	b.WrittenMS = mustBeWritten(&status.ClusterStatus, list.Queries, reading.Second(city.HistoryBinS)).Millis()
	b.HistoryWaits = status.HistoryWaits && (b.WrittenMS != 0 || city.ArchiveDays > 0)
	networks := newFolder()
	if err := cmp.Or(networks.listNetworks(ctx, apiClient), networks.FetchMaps(ctx, apiClient)); err != nil {
		return nil, err
	}
	if len(networks.Networks) > 0 {
		b.Networks = networks.Networks
	}
	for _, n := range status.Nodes {
		if n.Banned {
			b.Banned = append(b.Banned, n.Name)
		}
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

// KnownCluster returns a cluster's status. It fails if the cluster is newer than this program, which would drop the fields that it does
// not know from its copy of a query or a rule.
func KnownCluster(ctx context.Context, apiClient *client.Client) (api.Status, error) {
	status, err := apiClient.Status(ctx)
	if err == nil && status.ClusterVersion > int(version.Program.Newest) {
		err = fmt.Errorf("the cluster has version %d and this program knows %d, so its copy could lack parts of queries and rules: use the cluster's own release", status.ClusterVersion, version.Program.Newest)
	}
	return status, err
}

// AddAudit adds the audit log. If it fails, the backup has the entries that could be read.
func (b *Backup) AddAudit(ctx context.Context, apiClient *client.Client) error {
	for e, err := range apiClient.Audit(ctx, client.AuditSearch{}) {
		if err != nil {
			b.AuditCutShort = !errors.Is(err, client.ErrAuditIncomplete) // which lacks only old ones
			return err
		}
		b.Audit = append(b.Audit, e)
	}
	return nil
}

var errNoLeader = errors.New("no coordinator leads, so the newest queries and rules might be missed: try again")

func hiddenWebhook(rule string) error {
	return fmt.Errorf("this token may not see the webhook of rule %q: use one with the rights read, manage and administer", rule)
}

// Write encodes a backup.
func (b *Backup) Write(w io.Writer) error { return json.NewEncoder(w).Encode(b) }

// Parse decodes a backup. Restore checks what is in it.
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
	if err := jsonv2.Unmarshal(text, &b.read, jsonv2.MatchCaseInsensitiveNames(true)); err != nil { // which refuses an id or a field that comes twice
		return nil, fmt.Errorf("not a valid backup: %w", err)
	}
	return &b, nil
}

// A Result counts what is now in place, and lists what the cluster would not take.
type Result struct {
	Queries  int      `json:"queries"`
	Rules    int      `json:"rules"`
	Networks int      `json:"networks,omitempty"`
	Refused  []string `json:"refused,omitempty"`
	Notes    []string `json:"notes,omitempty"`

	RaisedLateS int       `json:"raised_late_s,omitempty"`
	History     Continued `json:"history"`
}

// Options are the choices of a restore.
type Options struct {
	Replace   bool  // what differs from the backup's, and cannot be changed in place, is replaced and not refused; so is a network's map
	NoHistory bool  // the backed-up cluster's history is not taken over
	Unedited  bool  // the queries are as they were backed up, so their history can be found by id
	MovedMS   int64 // as in api.Continuation
}

// Restore puts the backup into a cluster. In order, it:
//
//   - has the cluster take over the backed-up cluster's history;
//   - sets the bans and masks, raises late_s, and sets the time zone;
//   - registers the networks, queries and rules, which then belong to the caller;
//   - links each query to its bins in that history.
//
// What the cluster refuses is listed in the result, and does not stop the rest. Any other failure ends the restore.
func (b *Backup) Restore(ctx context.Context, apiClient *client.Client, o Options) (r Result, err error) {
	a := restorer{Backup: b, Options: o, client: apiClient, result: &r}
	err = a.takeOver(ctx)
	if err == nil {
		err = a.restoreBans(ctx)
	}
	if err == nil {
		err = a.restoreMasks(ctx)
	}
	if err == nil {
		err = b.restoreLate(ctx, apiClient, &r)
	}
	if err == nil {
		err = b.restoreTimeZone(ctx, apiClient, &r)
	}
	if err == nil {
		err = b.restoreQueriesAndRules(ctx, apiClient, o.Replace, &r)
	}
	if err == nil {
		err = a.giveHistories(ctx)
	}
	slices.Sort(r.Refused)
	return r, err
}

// restoreQueriesAndRules applies the backup as if it were a folder, and deletes nothing. A mistake in a folder stops all of it, but
// here it stops only the query, rule or network that has the mistake, which is reported as refused.
func (b *Backup) restoreQueriesAndRules(ctx context.Context, apiClient *client.Client, replace bool, r *Result) error {
	if len(b.Queries)+len(b.Rules)+len(b.Networks) == 0 {
		return nil
	} else if len(b.read.Queries)+len(b.read.Rules)+len(b.read.Networks) == 0 { // it has not been in a file
		text, _ := json.Marshal(b)
		if err := jsonv2.Unmarshal(text, &b.read); err != nil {
			return err
		}
	}
	wanted := newFolder()
	wanted.fromBackup, wanted.backupMS, wanted.sparesQueries = true, max(b.Taken.UnixMilli(), 1), !replace
	if err := wanted.add("", b.read, huma.NewModelValidator()); err != nil {
		return err
	}
	wanted.findIdle()
	graces, err := apiClient.Graces(ctx)
	if err != nil {
		return err
	} else if n := wanted.roundGraces(graces[0].GraceMS); n > 0 {
		r.Notes = append(r.Notes, fmt.Sprintf("%d queries wait a little longer, since this cluster has another grace_ms.", n))
	}
	p, err := planAround(ctx, apiClient, wanted, false, nil)
	if err != nil {
		return err
	}
	p.Steps = slices.DeleteFunc(p.Steps, func(s Step) bool {
		if s.Action == Replace && !replace {
			wanted.note(s.Kind, s.ID, fmt.Errorf("that id is another %s's, which differs in %s; --replace ends that one", s.Kind, strings.Join(s.Fields, ", ")))
		}
		if s.Kind == networkKind && s.Action == Change && !replace {
			wanted.note(s.Kind, s.ID, errors.New("the cluster has another map under that name; --replace gives it the backup's"))
		}
		return wanted.mistakes[s.item()] != nil
	})
	place := map[item]int{}
	for i, id := range b.inOrder() {
		place[item{queryKind, id}] = i
	}
	slices.SortStableFunc(p.Steps, func(x, y Step) int { return cmp.Compare(place[x.item()], place[y.item()]) })

	a := newApplier(p, apiClient)
	maps.Copy(a.outcomes, wanted.mistakes)
	err = a.run(ctx)
	inPlace := map[string]int{queryKind: len(b.Queries), ruleKind: len(b.Rules), networkKind: len(b.Networks)}
	for of := range wanted.mistakes {
		inPlace[of.kind]--
	}
	for _, s := range slices.DeleteFunc(p.Steps, a.taken) {
		inPlace[s.Kind]--
	}
	r.Networks = inPlace[networkKind]
	r.Queries, r.Rules, r.Refused, r.Notes = inPlace[queryKind], inPlace[ruleKind], append(r.Refused, a.refusals()...), append(r.Notes, p.Notes...)
	if idle := wanted.idleRules(); len(idle) > 0 {
		r.Notes = append(r.Notes, fmt.Sprintf("%d rules, such as %q, are on something that none of the backup's queries answers, or on a segment that has left its map.", len(idle), idle[0]))
	}
	return err
}

// secondsAfter returns by how many seconds, rounded up, a length exceeds a cluster's grace_ms.
func secondsAfter(ms, firstMS int) int { return max(0, ms-firstMS+999) / 1000 }

// roundGraces rounds each query's grace_ms up to a value that the cluster accepts: its own grace_ms, which is firstMS, plus whole
// seconds. It returns how many queries it has changed.
func (f *Folder) roundGraces(firstMS int) (rounded int) {
	for _, q := range f.Queries {
		if ms := firstMS + 1000*secondsAfter(q.GraceMS, firstMS); q.GraceMS != 0 && ms > q.GraceMS {
			q.GraceMS = ms
			rounded++
		}
	}
	return rounded
}

// restoreLate raises the cluster's late_s to what the backup's queries need. It makes no request if late_s is long enough, since a
// raise needs an administrator's token.
func (b *Backup) restoreLate(ctx context.Context, apiClient *client.Client, r *Result) error {
	city, err := apiClient.City(ctx)
	if err != nil {
		return err
	}
	late := b.LateS
	for _, ms := range b.LaterGracesMS {
		late = max(late, secondsAfter(ms, city.GraceMS))
	}
	for _, q := range b.Queries { // A wait that is rounded up may need a second more.
		if wait := secondsAfter(q.GraceMS, city.GraceMS); b.LateS > 0 && wait == b.LateS+1 {
			late = max(late, wait)
		}
	}
	if late <= city.LateS {
		return nil
	}
	switch _, err := apiClient.RaiseLate(ctx, late); {
	case err == nil:
		r.RaisedLateS = late
	case client.StatusOf(err)/100 == 4:
		r.Refused = append(r.Refused, fmt.Sprintf("late_s %d: %v", late, err))
	default:
		return err
	}
	return nil
}

// changeable reports whether the query old can be edited into q in place, and so keep its history. If not, it must be replaced.
func changeable(old, q *api.Query) bool {
	return subjectOf(old) == subjectOf(q) && old.MinCount == q.MinCount && old.GraceMS == q.GraceMS && keepsHistory(old) == keepsHistory(q) && old.BackfillFromMS == q.BackfillFromMS
}

// changeTo returns the request that edits the query old into q. It sets every field that can be edited, and removes the labels that q
// lacks. The request is of use only if ok, which says that the query is changeable.
func changeTo(old, q *api.Query) (_ api.Change, ok bool) {
	const usualPatienceS = 5.0
	anew := map[string]string{}
	for name := range old.Labels {
		anew[name] = ""
	}
	maps.Copy(anew, q.Labels)
	return api.Change{
		Name: &q.Name, LimitMPS: &q.LimitMPS, MixedWith: &q.MixedWith, Labels: anew, Quantiles: &q.Quantiles, ThresholdsMPS: new(append([]float64{}, q.ThresholdsMPS...)),
		WindowS: &q.WindowS, RefreshS: &q.RefreshS, PatienceS: cmp.Or(q.PatienceS, new(usualPatienceS)),
	}, changeable(old, q)
}
