package backup

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/load"
)

const editsAtOnce = 4

// Apply runs the plan's steps, and lists the steps that the cluster refused. Any other failure stops it. Nothing is
// deleted in order to be made again, so wherever Apply stops, only what the plan deletes is gone.
func (p *Plan) Apply(ctx context.Context, apiClient *client.Client) (refused []string, err error) {
	a := newApplier(p, apiClient)
	err = a.run(ctx)
	return a.refusals(), err
}

// An applier carries out a Plan against a cluster, and records each step's outcome.
type applier struct {
	*Plan
	client *client.Client
	full   atomic.Bool // the cluster has refused a step for lack of room in every try, so no other step waits for room

	mu       sync.Mutex
	outcomes map[item]error // nil for a step that was taken
}

func newApplier(p *Plan, apiClient *client.Client) *applier {
	return &applier{Plan: p, client: apiClient, outcomes: map[item]error{}}
}

// run takes the steps in an order in which each can succeed: late_s, then deletions of rules and queries, which make room, then
// networks, queries and rules, since each may need the one before, and last the deletions of networks. A query and its rules are tied
// if neither can go first; moveTogether takes those.
func (a *applier) run(ctx context.Context) error {
	if len(a.Steps) > 0 && a.Steps[0].Kind == settingKind {
		if _, err := a.client.RaiseLate(ctx, a.wanted.LateS); err != nil {
			return fmt.Errorf("late_s: %w", err)
		}
		a.record(a.Steps[0], nil)
	}
	moves := a.moves()
	tied := func(s Step) bool {
		if s.Kind == queryKind {
			return moves[s.ID] != nil
		}
		old := a.present.Rules[s.ID]
		return s.Kind == ruleKind && old != nil && slices.ContainsFunc(moves[old.Query], func(rule Step) bool { return rule.ID == s.ID })
	}
	where := func(kind string, deleted, isTied bool) []Step {
		return slices.DeleteFunc(slices.Clone(a.Steps), func(s Step) bool { return s.Kind != kind || (s.Action == Delete) != deleted || tied(s) != isTied })
	}
	for _, steps := range [][]Step{where(ruleKind, true, false), where(queryKind, true, false), where(networkKind, false, false), where(queryKind, false, false)} {
		if err := a.take(ctx, steps); err != nil {
			return err
		}
	}
	if err := a.moveTogether(ctx, where(queryKind, false, true), moves); err != nil {
		return err
	}
	if err := a.take(ctx, where(ruleKind, false, false)); err != nil {
		return err
	}
	return a.take(ctx, where(networkKind, true, false))
}

func (a *applier) record(s Step, refusal error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.outcomes[s.item()] = refusal
}

func (a *applier) taken(s Step) bool {
	refusal, tried := a.outcomes[s.item()]
	return tried && refusal == nil
}

func (a *applier) refusals() (all []string) {
	for of, why := range a.outcomes {
		if why != nil {
			all = append(all, fmt.Sprintf("%s %q: %v", of.kind, of.id, why))
		}
	}
	slices.Sort(all)
	return all
}

// take takes steps of one kind, as many at a time as suit one request.
func (a *applier) take(ctx context.Context, steps []Step) error {
	const rulesAtOnce = 32 // which the leader commits together
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(editsAtOnce)
	if len(steps) > 0 && steps[0].Kind == ruleKind {
		calls.SetLimit(rulesAtOnce)
	}
	for len(steps) > 0 {
		batch := steps[:a.requestLength(steps)]
		steps = steps[len(batch):]
		calls.Go(func() error { return a.takeBatch(ctx, batch) })
	}
	return calls.Wait()
}

// requestLength is how many of some steps go in one request.
func (p *Plan) requestLength(steps []Step) (n int) {
	if steps[0].Kind != queryKind {
		return 1
	}
	for bytes := 0; n < min(len(steps), api.MaxEdits) && bytes < 256<<10; n++ {
		if steps[n].Action != Delete {
			bytes += len(p.wanted.Queries[steps[n].ID].Area.Coordinates)
		}
	}
	return n
}

// takeBatch takes the steps of one request, and records each outcome. It returns an error only for a failure that should stop the
// whole plan. Steps that were refused for lack of room are tried again after a pause, since the cluster counts new queries with a
// generous estimate until it has measured them.
func (a *applier) takeBatch(ctx context.Context, steps []Step) error {
	const mostTries, pause = 5, 2 * time.Second
	for tries := 1; ; tries++ {
		refused, err := a.send(ctx, steps)
		switch status := client.StatusOf(err); {
		case err == nil:
		case status/100 != 4 || status == http.StatusUnauthorized || status == http.StatusForbidden && steps[0].Kind == queryKind:
			return err
		case len(steps) > 1: // the batch may be larger than the token is allowed
			if err := a.takeBatch(ctx, steps[:len(steps)/2]); err != nil {
				return err
			}
			return a.takeBatch(ctx, steps[len(steps)/2:])
		default:
			refused = map[string]error{steps[0].ID: err}
		}
		var again []Step
		for _, s := range steps {
			noRoom := client.StatusOf(refused[s.ID]) == http.StatusTooManyRequests
			if noRoom && tries == mostTries {
				a.full.Store(true)
			}
			a.record(s, refused[s.ID])
			if noRoom && !a.full.Load() {
				again = append(again, s)
			}
		}
		steps = again
		if len(steps) == 0 {
			return nil
		} else if !load.SleepUntil(ctx, time.Now().Add(pause)) {
			return ctx.Err()
		}
	}
}

// send makes one request. It returns the refusals of single queries, by id.
func (a *applier) send(ctx context.Context, steps []Step) (map[string]error, error) {
	switch steps[0].Kind {
	case ruleKind:
		return nil, a.sendRule(ctx, steps[0])
	case networkKind:
		return nil, a.sendNetwork(ctx, steps[0])
	}
	edited, err := a.client.EditQueries(ctx, a.editOf(steps))
	refused := map[string]error{}
	for _, r := range edited.Refused {
		refused[r.ID] = &api.Problem{Status: r.Status, Detail: r.Detail}
	}
	return refused, err
}

func (a *applier) sendRule(ctx context.Context, s Step) error {
	if s.Action != Add && a.revision != 0 {
		ctx = client.AsOf(ctx, a.revision)
	}
	if s.Action != Delete {
		options := client.RuleOptions{Replace: s.Action == Replace, Idle: a.wanted.idle[s.ID], BackupMS: a.wanted.backupMS}
		_, err := a.client.PutRuleWith(ctx, s.ID, *a.wanted.Rules[s.ID], options)
		return err
	} else if err := a.client.DeleteRule(ctx, s.ID); client.StatusOf(err) != http.StatusNotFound {
		return err
	}
	return nil
}

// editOf returns the request for some steps of queries. It names the generation of each query that the plan was made from, so that the
// cluster refuses the step if someone has put another query under that id meanwhile.
func (p *Plan) editOf(steps []Step) api.Edit {
	edit := api.Edit{GenerationOf: map[string]uint64{}}
	for _, s := range steps {
		if s.Action != Add {
			edit.GenerationOf[s.ID] = p.present.registered[s.ID].Generation
		}
		switch q := p.wanted.Queries[s.ID]; s.Action {
		case Delete:
			edit.Delete = append(edit.Delete, s.ID)
		case Change:
			change, _ := changeTo(p.present.Queries[s.ID], q)
			edit.Change = append(edit.Change, api.ChangeWithID{ID: s.ID, Change: change})
		default:
			edit.Put = append(edit.Put, api.QueryWithID{ID: s.ID, Query: *q})
		}
	}
	return edit
}
