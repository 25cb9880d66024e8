package backup

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"strings"

	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/gateway/httpapi"
	"github.com/gridline/gridline/internal/load"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/labels"
	"github.com/gridline/gridline/internal/quantile/parallel"
)

// An Action is what is done to one query or rule.
type Action string

// The actions. What is replaced is deleted and made again.
const (
	Add     Action = "add"
	Change  Action = "change"
	Replace Action = "replace"
	Delete  Action = "delete"
)

// A Step is one line of a plan.
type Step struct {
	Action      Action   `json:"action"`
	Kind        string   `json:"kind"` // query or rule
	ID          string   `json:"id"`
	Fields      []string `json:"fields,omitempty"` // that differ
	EndsHistory bool     `json:"ends_history,omitempty"`
}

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
	Unlisted  int // are in the cluster alone

	present, wanted *Folder
}

// NewPlan checks a folder as a gateway would, and compares it with a cluster. With prune, what the folder lacks is deleted if it matches within.
func NewPlan(ctx context.Context, apiClient *client.Client, wanted *Folder, prune bool, within labels.Selector) (*Plan, error) {
	place, err := apiClient.City(ctx)
	if err != nil {
		return nil, err
	}
	c, err := load.CityOf(place)
	if err == nil {
		err = wanted.normalize(c)
	}
	if err != nil {
		return nil, err
	}
	present, err := Present(ctx, apiClient)
	if err != nil {
		return nil, err
	}
	for id, q := range wanted.Queries {
		if old := present.Queries[id]; old != nil && old.MinCount == place.ArchiveMinCount {
			q.MinCount = max(q.MinCount, old.MinCount) // as a gateway raises it for most tokens
		}
	}
	p, prunable := &Plan{Steps: []Step{}, present: present, wanted: wanted}, present.Where(within)
	for _, s := range slices.Concat(compare(queryKind, present.Queries, wanted.Queries, prunable.Queries), compare(ruleKind, present.Rules, wanted.Rules, prunable.Rules)) {
		p.add(s, prune)
	}
	slices.SortFunc(p.Steps, func(a, b Step) int {
		return cmp.Or(cmp.Compare(a.Action, b.Action), cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.ID, b.ID))
	})
	return p, cmp.Or(p.checkLimits(), p.checkRules(prune, prunable))
}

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

// normalize puts each query as a gateway would show it, so that a default which is spelt out is no difference.
func (f *Folder) normalize(c *city.City) error {
	ids := slices.Sorted(maps.Keys(f.Queries))
	mistakes := make([]error, len(ids))
	parallel.For(runtime.GOMAXPROCS(0), len(ids), func(i int) {
		mistakes[i] = f.mistake(queryKind, ids[i], httpapi.Normalize(f.Queries[ids[i]], c))
	})
	return cmp.Or(mistakes...)
}

func (f *Folder) mistake(kind, id string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s: %s %q: %w", f.files[item{kind, id}], kind, id, err)
}

// checkLimits keeps a share above the old limit from being taken for that above the new one. A dumped file states the limit twice.
func (p *Plan) checkLimits() error {
	for _, s := range p.Steps {
		if s.Kind == queryKind && slices.Contains(s.Fields, "limit_mps") {
			if err := httpapi.CheckNewLimit(p.present.Queries[s.ID], p.wanted.Queries[s.ID]); err != nil {
				return p.wanted.mistake(queryKind, s.ID, err)
			}
		}
	}
	return nil
}

// checkRules holds each of the folder's rules against its query as that will be.
func (p *Plan) checkRules(prune bool, prunable *Folder) error {
	for _, id := range slices.Sorted(maps.Keys(p.wanted.Rules)) {
		r := p.wanted.Rules[id]
		q := p.wanted.Queries[r.Query]
		if q == nil && (!prune || prunable.Queries[r.Query] == nil) {
			q = p.present.Queries[r.Query]
		}
		if err := httpapi.CheckRule(r, q); err != nil {
			return p.wanted.mistake(ruleKind, id, err)
		}
	}
	return nil
}

// compare returns a step for all that is wanted or prunable. What is present too gets Replace, with the fields that differ, if any.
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
