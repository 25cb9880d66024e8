package backup

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"strings"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/gateway/httpapi"
	"github.com/gridline/gridline/internal/load"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/labels"
	"github.com/gridline/gridline/internal/quantile/parallel"
)

// An Action is what is done to one query or rule.
type Action string

// The actions. What is replaced ends, and another takes its place in the same commit.
const (
	Add     Action = "add"
	Change  Action = "change"
	Replace Action = "replace"
	Delete  Action = "delete"
)

// A Step is one line of a plan.
type Step struct {
	Action      Action   `json:"action"`
	Kind        string   `json:"kind"` // query, rule, network or setting
	ID          string   `json:"id"`
	Fields      []string `json:"fields,omitempty"` // that differ
	EndsHistory bool     `json:"ends_history,omitempty"`
}

func (s Step) item() item { return item{s.Kind, s.ID} }

func (s Step) String() string {
	text := fmt.Sprintf("%-7s %s %s", s.Action, s.Kind, s.ID)
	if len(s.Fields) > 0 {
		text += ": " + strings.Join(s.Fields, ", ")
	}
	if s.EndsHistory {
		text += " (its history ends)"
	}
	return text
}

// A Plan is what would make a cluster agree with a folder.
type Plan struct {
	Steps     []Step // by action, kind and id
	Unchanged int
	Unlisted  int      // how many are only in the cluster, and are left there
	Notes     []string // on what will not be quite as the folder has it

	present, wanted *Folder
	revision        int64 // the cluster's, from before present was read, or 0; a rule or network that has changed since is not overwritten
}

// NewPlan checks a folder as a gateway would, and compares it with a cluster. It fails if the folder has any mistake. With prune, the
// plan deletes what the folder lacks, as far as its labels match the selector within; nil matches everything.
func NewPlan(ctx context.Context, apiClient *client.Client, wanted *Folder, prune bool, within labels.Selector) (*Plan, error) {
	p, err := planAround(ctx, apiClient, wanted, prune, within)
	if err != nil {
		return nil, err
	}
	p.checkLimits()
	return p, wanted.firstMistake()
}

// planAround is NewPlan that does not fail for mistakes. It notes them in the folder, and makes no step for what has one.
func planAround(ctx context.Context, apiClient *client.Client, wanted *Folder, prune bool, within labels.Selector) (*Plan, error) {
	place, err := apiClient.City(ctx)
	if err != nil {
		return nil, err
	}
	raises := wanted.LateS > place.LateS
	place.LateS = max(place.LateS, wanted.LateS)
	c, err := load.CityOf(place)
	if err != nil {
		return nil, err
	}
	me, err := apiClient.Me(ctx)
	if err != nil {
		return nil, err
	} else if slices.Contains(me.Rights, api.RightAdminister) {
		place.ArchiveMinCount = 0
	}
	p := &Plan{Steps: []Step{}, wanted: wanted}
	if slices.Contains(me.Rights, api.RightManage) { // which a dry run does not need
		if p.revision, err = apiClient.Revision(ctx); err != nil {
			return nil, err
		}
	}
	if p.present, err = Present(ctx, apiClient); err != nil {
		return nil, err
	}
	if err := p.keepIDs(ctx, apiClient); err != nil {
		return nil, err
	}
	p.normalize(c)
	p.allowFor(place)
	if wanted.fromBackup {
		p.quoteSelectors()
	}
	prunable := p.present.Where(within)
	for _, s := range slices.Concat(compare(queryKind, p.present.Queries, wanted.Queries, prunable.Queries), compare(ruleKind, p.present.Rules, wanted.Rules, prunable.Rules)) {
		p.add(s, prune)
	}
	if within != nil { // Networks have no labels, and may be other teams' too.
		prunable.versions = nil
	}
	for _, s := range p.networkSteps(prunable) {
		p.add(s, prune)
	}
	p.checkNetworks()
	p.checkRules(prune, prunable)
	p.Steps = slices.DeleteFunc(p.Steps, func(s Step) bool { return wanted.mistakes[s.item()] != nil })
	slices.SortFunc(p.Steps, func(a, b Step) int {
		return cmp.Or(cmp.Compare(a.Action, b.Action), cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.ID, b.ID))
	})
	if raises {
		p.Steps = slices.Insert(p.Steps, 0, Step{Action: Change, Kind: settingKind, ID: "late_s"})
		p.Notes = append(p.Notes, fmt.Sprintf("late_s is raised to %d, and cannot be lowered again.", wanted.LateS))
	}
	return p, nil
}

// allowFor adjusts the wanted queries for the cluster's settings. archive_min_count raises a query's min_count when it is registered,
// and a cluster without an archive cannot backfill. Such a query differs from its file although nobody has edited it, and the plan
// would otherwise replace it, which ends its history.
func (p *Plan) allowFor(place api.City) {
	raised, unsure, unfilled, running := 0, 0, 0, 0
	for id, q := range p.wanted.Queries {
		old := p.present.registered[id]
		switch {
		case old == nil:
		case old.MinCount == max(q.MinCount, place.ArchiveMinCount):
			q.MinCount = minCountOf(old, *q)
		case old.AskedMinCount != nil && *old.AskedMinCount == q.MinCount:
			q.MinCount = minCountOf(old, *q)
			if q.MinCount > max(*old.AskedMinCount, place.ArchiveMinCount) {
				raised++
			}
		case old.MayBeFloor && q.MinCount < old.MinCount:
			q.MinCount = minCountOf(old, *q)
			if q.MinCount == old.MinCount {
				unsure++
			}
		}
		if q.BackfillFromMS != 0 && place.ArchiveDays == 0 && (old == nil || !changeable(&old.Query, q)) {
			q.BackfillFromMS = 0
			if old != nil && old.BackfillFromMS != 0 {
				p.wanted.note(queryKind, id, errors.New("backfill_from_ms: this cluster keeps no archive, so its history cannot be made again"))
			}
			unfilled++
		} else if q.BackfillFromMS != 0 && p.wanted.sparesQueries && old != nil && old.BackfillFromMS == 0 { // as an earlier restore has left it
			q.BackfillFromMS = 0
			running++
		}
	}
	if raised > 0 {
		p.Notes = append(p.Notes, fmt.Sprintf("%d queries keep the higher min_count that archive_min_count gave them.", raised))
	}
	if unsure > 0 {
		p.Notes = append(p.Notes, fmt.Sprintf("%d queries from before 0.9.0 keep a higher min_count, which archive_min_count may have given them. To lower it, remove them first.", unsure))
	}
	if running > 0 {
		p.Notes = append(p.Notes, fmt.Sprintf("%d queries go on without their backfill_from_ms. To make them again from the archive, use --replace.", running))
	}
	if unfilled > 0 {
		p.Notes = append(p.Notes, fmt.Sprintf("%d queries go without their backfill_from_ms, since this cluster keeps no archive.", unfilled))
	}
}

// quoteSelectors gives a saved rule the quotes that a new one's selector needs, unless the cluster has that rule as it is.
func (p *Plan) quoteSelectors() {
	for _, id := range slices.Sorted(maps.Keys(p.wanted.Rules)) {
		r := p.wanted.Rules[id]
		if _, err := labels.ParseSelector(r.Selector); err == nil || differing(p.present.Rules[id], r) == nil {
			continue
		}
		if meant, err := labels.ParseSavedSelector(r.Selector); err == nil {
			r.Selector = meant.String()
			p.Notes = append(p.Notes, fmt.Sprintf("The selector of rule %q gets quotes, and keeps its meaning.", id))
		}
	}
}

// minCountOf returns the old query's min_count, unless the query is replaced for another reason.
func minCountOf(old *api.Registered, q api.Query) uint64 {
	asked := q.MinCount
	q.MinCount = old.MinCount
	if changeable(&old.Query, &q) {
		return old.MinCount
	}
	return asked
}

// add appends a step that compare has proposed. A replacement becomes a change if the query can be edited in place, and no step at all
// if nothing differs.
func (p *Plan) add(s Step, prune bool) {
	old := p.present.Queries[s.ID]
	if s.Kind == queryKind && len(s.Fields) > 0 {
		if change, ok := changeTo(old, p.wanted.Queries[s.ID]); ok {
			none, _ := changeTo(old, old) // Whatever else differs, such as the order of the classes, means the same.
			s.Action, s.Fields = Change, differing(none, change)
		}
	}
	switch {
	case (s.Action == Replace || s.Action == Change) && len(s.Fields) == 0:
		p.Unchanged++
	case s.Action == Delete && !prune:
		p.Unlisted++
	default:
		s.EndsHistory = s.Kind == queryKind && (s.Action == Delete || s.Action == Replace) && keepsHistory(old)
		p.Steps = append(p.Steps, s)
	}
}

// normalize puts each query in the form in which a gateway would show it, so that a default which is spelt out is no difference. A
// query that the cluster already has in exactly that form is not checked, since it may be older than a check.
func (p *Plan) normalize(c *city.City) {
	ids := slices.Collect(maps.Keys(p.wanted.Queries))
	mistakes := make([]error, len(ids))
	parallel.For(runtime.GOMAXPROCS(0), len(ids), func(i int) {
		if old, q := p.present.Queries[ids[i]], p.wanted.Queries[ids[i]]; old == nil || differing(old, q) != nil {
			mistakes[i] = httpapi.Normalize(q, c)
		}
	})
	for i, id := range ids {
		p.wanted.note(queryKind, id, mistakes[i])
	}
}

// checkLimits checks the queries whose limit_mps is edited. A dumped file states the limit twice, as limit_mps and among the
// thresholds. If only the first is edited, the share above the old limit could be taken for the share above the new one.
func (p *Plan) checkLimits() {
	for _, s := range p.Steps {
		if s.Kind == queryKind && slices.Contains(s.Fields, "limit_mps") {
			p.wanted.note(queryKind, s.ID, httpapi.CheckNewLimit(p.present.Queries[s.ID], p.wanted.Queries[s.ID]))
		}
	}
}

// checkRules notes the mistakes of the wanted rules. It checks each against its query as that will be once the plan is applied.
func (p *Plan) checkRules(prune bool, prunable *Folder) {
	for id, r := range p.wanted.Rules {
		q := p.wanted.Queries[r.Query]
		if q == nil && (!prune || prunable.Queries[r.Query] == nil) {
			q = p.present.Queries[r.Query]
		}
		unchanged := p.present.Rules[id] != nil && differing(p.present.Rules[id], r) == nil
		if !unchanged {
			p.wanted.note(ruleKind, id, httpapi.CheckRule(r))
		}
		if r.Query != "" && !p.wanted.idle[id] && !(unchanged && p.present.idle[id]) {
			p.wanted.note(ruleKind, id, httpapi.CheckAnswered(q, r))
		}
	}
}

// compare proposes a step for each id that is wanted or prunable: Add, Delete, or Replace if the id is both wanted and present. A
// Replace lists the fields that differ, which may be none.
func compare[T any](kind string, present, wanted, prunable map[string]*T) []Step {
	ids := slices.Collect(maps.Keys(wanted))
	steps := make([]Step, len(ids))
	parallel.For(runtime.GOMAXPROCS(0), len(ids), func(i int) {
		steps[i] = Step{Action: Add, Kind: kind, ID: ids[i]}
		if old := present[ids[i]]; old != nil {
			steps[i].Action, steps[i].Fields = Replace, differing(old, wanted[ids[i]])
		}
	})
	for id := range prunable {
		if wanted[id] == nil {
			steps = append(steps, Step{Action: Delete, Kind: kind, ID: id})
		}
	}
	return steps
}

// differing returns the names of the fields in which the JSON of two values differs.
func differing(a, b any) []string {
	textA, _ := json.Marshal(a) // both came as JSON
	textB, _ := json.Marshal(b)
	if bytes.Equal(textA, textB) {
		return nil
	}
	var ofA, ofB map[string]json.RawMessage
	_, _ = json.Unmarshal(textA, &ofA), json.Unmarshal(textB, &ofB)
	names := slices.AppendSeq(slices.Collect(maps.Keys(ofA)), maps.Keys(ofB))
	slices.Sort(names)
	return slices.DeleteFunc(slices.Compact(names), func(name string) bool { return bytes.Equal(ofA[name], ofB[name]) })
}
