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

// Apply takes the plan's steps, and lists those that the cluster refused. Any other failure stops it.
func (p *Plan) Apply(ctx context.Context, apiClient *client.Client) (refused []string, err error) {
	a := &applier{Plan: p, client: apiClient, refused: map[item]string{}}
	// A query keeps what a rule looks at, so a rule that changes with its query has to go first.
	inTheWay := func(s Step) bool {
		id := p.present.Rules[s.ID].Query
		was, is := p.present.Queries[id], p.wanted.Queries[id]
		return was != nil && is != nil && !(slices.Equal(was.Quantiles, is.Quantiles) && slices.Equal(was.ThresholdsMPS, is.ThresholdsMPS))
	}
	for _, stage := range []struct {
		kind string
		has  func(Step) bool
		take func(context.Context, []Step) error
	}{
		{ruleKind, func(s Step) bool { return s.Action == Delete || s.Action == Replace && inTheWay(s) }, a.deleteRule},
		{queryKind, func(s Step) bool { return s.Action == Delete }, a.deleteQueries},
		{queryKind, func(s Step) bool { return s.Action == Replace }, a.replaceQueries},
		{queryKind, func(s Step) bool { return s.Action == Change || s.Action == Add }, a.putQueries},
		{ruleKind, func(s Step) bool { return s.Action != Delete }, a.putRule},
	} {
		if err == nil {
			err = a.inBatches(ctx, a.remaining(p.Steps, func(s Step) bool { return s.Kind == stage.kind && stage.has(s) }), stage.take)
		}
	}
	for of, why := range a.refused {
		refused = append(refused, fmt.Sprintf("%s %q: %s", of.kind, of.id, why))
	}
	slices.Sort(refused)
	return refused, err
}

type applier struct {
	*Plan
	client *client.Client
	full   atomic.Bool // waiting for room has been of no use

	mu      sync.Mutex
	refused map[item]string
}

func (a *applier) refuse(kind, id, why string) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.refused[item{kind, id}] = why
}

// remaining returns the steps that are wanted and have not been refused.
func (a *applier) remaining(steps []Step, wanted func(Step) bool) []Step {
	a.mu.Lock()
	defer a.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(steps), func(s Step) bool { return !wanted(s) || a.refused[item{s.Kind, s.ID}] != "" })
}

// inBatches calls take with as many steps at a time as suit one request, which is one for rules.
func (a *applier) inBatches(ctx context.Context, steps []Step, take func(context.Context, []Step) error) error {
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(editsAtOnce)
	for len(steps) > 0 {
		n := 1
		if steps[0].Kind == queryKind {
			n = editLength(steps, func(s Step) int {
				if s.Action == Delete {
					return 0
				}
				return len(a.wanted.Queries[s.ID].Area.Coordinates)
			})
		}
		batch := steps[:n]
		steps = steps[n:]
		calls.Go(func() error { return take(ctx, batch) })
	}
	return calls.Wait()
}

func (a *applier) deleteRule(ctx context.Context, one []Step) error {
	err := a.client.DeleteRule(ctx, one[0].ID)
	if client.StatusOf(err) == http.StatusNotFound {
		return nil
	}
	return a.noteRule(one[0].ID, err)
}

func (a *applier) putRule(ctx context.Context, one []Step) error {
	_, err := a.client.ReplaceRule(ctx, one[0].ID, *a.wanted.Rules[one[0].ID])
	return a.noteRule(one[0].ID, err)
}

func (a *applier) noteRule(id string, err error) error {
	if client.StatusOf(err)/100 != 4 {
		return err
	}
	a.refuse(ruleKind, id, err.Error())
	return nil
}

func (a *applier) deleteQueries(ctx context.Context, steps []Step) error {
	var edit api.Edit
	for _, s := range steps {
		edit.Delete = append(edit.Delete, s.ID)
	}
	edited, err := a.client.EditQueries(ctx, edit)
	for _, r := range edited.Refused {
		a.refuse(queryKind, r.ID, r.Detail)
	}
	return err
}

func (a *applier) replaceQueries(ctx context.Context, steps []Step) error {
	if err := a.deleteQueries(ctx, steps); err != nil {
		return err
	}
	return a.putQueries(ctx, a.remaining(steps, func(Step) bool { return true }))
}

// putQueries tries again where there was no room, since new queries count with a generous estimate at first.
func (a *applier) putQueries(ctx context.Context, steps []Step) error {
	const mostTries, pause = 5, 2 * time.Second
	for tries := 1; ; tries++ {
		edited, err := a.client.EditQueries(ctx, a.editOf(steps))
		again := map[string]bool{}
		for _, r := range edited.Refused {
			noRoom := r.Status == http.StatusTooManyRequests
			if noRoom && tries == mostTries {
				a.full.Store(true)
			}
			if again[r.ID] = noRoom && !a.full.Load(); !again[r.ID] {
				a.refuse(queryKind, r.ID, r.Detail)
			}
		}
		if steps = a.remaining(steps, func(s Step) bool { return again[s.ID] }); len(steps) == 0 {
			return err
		} else if !load.SleepUntil(ctx, time.Now().Add(pause)) {
			return ctx.Err()
		}
	}
}

func (p *Plan) editOf(steps []Step) (edit api.Edit) {
	for _, s := range steps {
		if q := p.wanted.Queries[s.ID]; s.Action == Change {
			change, _ := changeTo(p.present.Queries[s.ID], q)
			edit.Change = append(edit.Change, api.ChangeWithID{ID: s.ID, Change: change})
		} else {
			edit.Put = append(edit.Put, api.QueryWithID{ID: s.ID, Query: *q})
		}
	}
	return edit
}
