package backup

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"

	"github.com/danielgtaylor/huma/v2"
	jsonv2 "github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/gateway/httpapi"
	"github.com/gridline/gridline/internal/model/jsonfile"
	"github.com/gridline/gridline/internal/model/labels"
	"github.com/gridline/gridline/internal/platform/disk"
)

// A Folder is a set of queries, rules and networks, by id. It is read either from JSON files (ReadFolder) or from a cluster (Present).
type Folder struct {
	Queries map[string]*api.Query
	Rules   map[string]*api.Rule
	LateS   int // the least late_s that the cluster must have

	Networks map[string]*api.NetworkMap // empty in a cluster's folder until FetchMaps
	versions map[string]string          // of the networks

	idle map[string]bool // the rules that no query answers, and that are kept all the same

	files      map[item]string // the file from which each was read
	mistakes   map[item]error
	registered map[string]*api.Registered // only in a cluster's folder: the queries as the cluster lists them

	backupMS      int64 // when it was taken, if it is a backup
	fromBackup    bool  // a cluster has accepted its rules before, perhaps by the laxer checks of an older release
	sparesQueries bool  // no query of the cluster is to be replaced
}

type item struct{ kind, id string }

const queryKind, ruleKind, networkKind, settingKind = "query", "rule", "network", "setting"

func newFolder() *Folder {
	return &Folder{
		Queries: map[string]*api.Query{}, Rules: map[string]*api.Rule{}, Networks: map[string]*api.NetworkMap{}, versions: map[string]string{},
		idle: map[string]bool{}, files: map[item]string{}, mistakes: map[item]error{}, registered: map[string]*api.Registered{},
	}
}

// note keeps the first mistake in a query or a rule, unless err is nil.
func (f *Folder) note(kind, id string, err error) {
	if of := (item{kind, id}); err != nil && f.mistakes[of] == nil {
		f.mistakes[of] = err
	}
}

func (f *Folder) firstMistake() error {
	if len(f.mistakes) == 0 {
		return nil
	}
	of := slices.MinFunc(slices.Collect(maps.Keys(f.mistakes)), func(a, b item) int { return cmp.Or(cmp.Compare(a.kind, b.kind), cmp.Compare(a.id, b.id)) })
	return fmt.Errorf("%s: %s %.200q: %w", f.files[of], of.kind, of.id, f.mistakes[of])
}

// Present returns a cluster's queries and rules.
func Present(ctx context.Context, apiClient *client.Client) (*Folder, error) {
	list, err := apiClient.QueryList(ctx)
	if err != nil || list.Stale {
		return nil, cmp.Or(err, errNoLeader)
	}
	alerts, err := apiClient.Alerts(ctx)
	f := newFolder()
	for i, q := range list.Queries {
		f.Queries[q.ID], f.registered[q.ID] = &list.Queries[i].Query, &list.Queries[i]
	}
	for _, a := range alerts {
		f.Rules[a.ID] = &a.Rule
	}
	f.findIdle()
	return f, cmp.Or(err, f.listNetworks(ctx, apiClient))
}

// findIdle finds the rules that a gateway would not accept anew, because their queries or maps have been deleted or changed.
func (f *Folder) findIdle() {
	sets := map[*api.Query]labels.Set{}
	for id, r := range f.Rules {
		if r.Query != "" {
			f.idle[id] = !httpapi.Answers(f.Queries[r.Query], r)
			continue
		}
		if len(sets) == 0 {
			for _, q := range f.Queries {
				sets[q] = labels.SetOf(q.Labels)
			}
		}
		selector, _ := labels.ParseSavedSelector(r.Selector) // a bad one is refused either way
		for q, set := range sets {
			if selector.Matches(set) {
				f.idle[id] = !httpapi.Answers(q, r)
				if !f.idle[id] {
					break
				}
			}
		}
	}
	f.findIdleOnMaps()
}

func (f *Folder) idleRules() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(f.Rules)), func(id string) bool { return !f.idle[id] })
}

// Where returns the queries and rules whose own labels match, and the networks of those queries.
func (f *Folder) Where(s labels.Selector) *Folder {
	some := new(*f)
	some.Queries, some.Rules = maps.Clone(f.Queries), maps.Clone(f.Rules)
	if s != nil {
		maps.DeleteFunc(some.Queries, func(_ string, q *api.Query) bool { return !s.Matches(labels.SetOf(q.Labels)) })
		maps.DeleteFunc(some.Rules, func(_ string, r *api.Rule) bool { return !s.Matches(labels.SetOf(r.Labels)) })
		some.versions = maps.Clone(f.versions)
		maps.DeleteFunc(some.versions, func(name, _ string) bool { return !some.uses(name) })
	}
	return some
}

// LongestWaitS returns the late_s that the queries need, in a city with some grace_ms.
func (f *Folder) LongestWaitS(graceMS int) (seconds int) {
	for _, q := range f.Queries {
		seconds = max(seconds, secondsAfter(q.GraceMS, graceMS))
	}
	return seconds
}

// ReadFolder reads one file, or the .json files in and below a folder that are not hidden.
func ReadFolder(root string) (*Folder, error) {
	paths, err := jsonFiles(root, true)
	if err != nil || len(paths) == 0 {
		return nil, cmp.Or(err, fmt.Errorf("%s has no .json file", root))
	}
	f, schemas := newFolder(), huma.NewModelValidator()
	for _, path := range paths {
		if err := f.read(path, schemas); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	return f, f.firstMistake()
}

// jsonFiles lists the .json files at or below a path. A file that the user named counts whatever its extension. It follows symbolic
// links, since the queries of a file that it left out would be pruned from the cluster.
func jsonFiles(path string, named bool) (paths []string, _ error) {
	info, err := os.Stat(path)
	if err != nil || !info.IsDir() && !named && !strings.EqualFold(filepath.Ext(path), ".json") {
		return nil, err
	} else if !info.IsDir() {
		return []string{path}, nil
	}
	entries, err := os.ReadDir(path)
	for _, entry := range entries {
		if err == nil && !strings.HasPrefix(entry.Name(), ".") {
			var more []string
			more, err = jsonFiles(filepath.Join(path, entry.Name()), false)
			paths = append(paths, more...)
		}
	}
	return paths, err
}

func (f *Folder) read(path string, schemas *huma.ModelValidator) error {
	text, err := os.ReadFile(path)
	if err == nil {
		text, err = jsonfile.Text(text)
	}
	if err != nil {
		return err
	}
	var file struct {
		bodies
		IdleRules []string `json:"idle_rules"`
		LateS     uint16   `json:"late_s"`
	}
	err = jsonv2.Unmarshal(text, &file, jsonv2.RejectUnknownMembers(true))
	if misfit, ok := errors.AsType[*jsonv2.SemanticError](err); ok {
		return fmt.Errorf(`want {"queries": {"ID": {...}}, "rules": {"ID": {...}}, "networks": {"NAME": {...}}}, which %.80q does not fit`, cmp.Or(misfit.JSONPointer, "/"))
	} else if malformed, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
		return fmt.Errorf("%.300q: %w", malformed.JSONPointer, malformed.Err)
	}
	f.LateS = max(f.LateS, int(file.LateS))
	for _, id := range file.IdleRules {
		f.idle[id] = true
	}
	return cmp.Or(err, f.add(path, file.bodies, schemas))
}

// bodies are queries and rules that have yet to be checked.
type bodies struct {
	Queries  map[string]jsontext.Value `json:"queries"`
	Rules    map[string]jsontext.Value `json:"rules"`
	Networks map[string]jsontext.Value `json:"networks"`
}

func (f *Folder) add(path string, b bodies, schemas *huma.ModelValidator) error {
	return cmp.Or(readEach(f, queryKind, path, b.Queries, f.Queries, schemas), readEach(f, ruleKind, path, b.Rules, f.Rules, schemas), f.readNetworks(path, b.Networks))
}

// readEach decodes the queries or rules of one file into a map, and notes those with mistakes. It checks each against the API's
// schema, so that a misspelt field is not taken for one that was left out. It fails only for an id that is in two files.
func readEach[T any](f *Folder, kind, path string, bodies map[string]jsontext.Value, into map[string]*T, schemas *huma.ModelValidator) error {
	for _, id := range slices.Sorted(maps.Keys(bodies)) {
		if other, twice := f.files[item{kind, id}]; twice {
			return fmt.Errorf("%s %q is also in %s", kind, id, other)
		}
		var loose any
		body := bodies[id]
		err := cmp.Or(httpapi.CheckID(id), body.Format(jsontext.CanonicalizeRawFloats(true)), jsonv2.Unmarshal(body, &loose)) // 60.0 is a whole number
		if mistake, ok := errors.AsType[*huma.ErrorDetail](cmp.Or(schemas.Validate(reflect.TypeFor[T](), loose)...)); ok {
			err = errors.New(strings.TrimPrefix(mistake.Location+": "+mistake.Message, ": "))
		}
		f.files[item{kind, id}], into[id] = path, new(T)
		if err = cmp.Or(err, json.Unmarshal(body, into[id])); err != nil {
			f.note(kind, id, err)
			delete(into, id)
		}
	}
	return nil
}

// Write makes queries.json and rules.json, with a line for each in order of id, and networks.json if there are any.
// Only their owner can read them, for a webhook's URL may hold a secret.
func (f *Folder) Write(folder string) error {
	for id, r := range f.Rules {
		if r.Webhook == api.Hidden {
			return hiddenWebhook(id)
		}
	}
	queries, rules, networks := filepath.Join(folder, "queries.json"), filepath.Join(folder, "rules.json"), filepath.Join(folder, "networks.json")
	for _, path := range []string{queries, rules, networks} {
		if _, err := os.Lstat(path); !errors.Is(err, fs.ErrNotExist) {
			return cmp.Or(err, fmt.Errorf("%s exists already; remove it, or choose another folder", path))
		}
	}
	if err := os.MkdirAll(folder, 0o777); err != nil {
		return err
	}
	ofQueries := linesOf("queries", f.Queries)
	if f.LateS > 0 {
		ofQueries = fmt.Appendf(ofQueries, `, "late_s": %d`, f.LateS)
	}
	if len(f.Networks) > 0 {
		if err := disk.ReplacePrivate(networks, networksFile(f.Networks)); err != nil {
			return err
		}
	}
	ofRules := linesOf("rules", f.Rules)
	if idle := f.idleRules(); len(idle) > 0 {
		ids, _ := json.Marshal(idle)
		ofRules = fmt.Appendf(ofRules, `, "idle_rules": %s`, ids)
	}
	return cmp.Or(disk.ReplacePrivate(queries, fmt.Appendf(nil, "{%s}\n", ofQueries)), disk.ReplacePrivate(rules, fmt.Appendf(nil, "{%s}\n", ofRules)))
}

func linesOf[T any](member string, all map[string]*T) []byte {
	text, separator := fmt.Appendf(nil, "%q: {", member), ""
	for _, id := range slices.Sorted(maps.Keys(all)) {
		line, _ := json.Marshal(map[string]*T{id: all[id]}) // it came as JSON
		text, separator = fmt.Appendf(text, "%s\n  %s", separator, line[1:len(line)-1]), ","
	}
	return append(text, "\n}"...)
}
