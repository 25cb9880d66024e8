package history

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
)

// Answer calls emit once for each step of each query, in any order and from several goroutines. The queries must all differ.
func (h *History) Answer(ctx context.Context, queries []*view.Query, p *Period, emit func(*Answer)) error {
	var failure error
	suspended := sync.OnceValue(func() (steps map[place]bool) {
		steps, failure = h.suspendedSteps(ctx, queries, p)
		return steps
	})
	err := h.answerAtBestCutoffs(ctx, queries, p, func(a *Answer) {
		a.Suspended = a.Status == answer.Incomplete && suspended()[place{a.Query, a.Step}]
		emit(a)
	})
	return cmp.Or(err, failure)
}

// floored returns the queries as the Floor binds them.
func (h *History) floored(queries []*view.Query) []*view.Query {
	queries = slices.Clone(queries)
	for i, q := range queries {
		spec := q.Spec
		spec.RaiseToFloor(h.Floor)
		if spec.MinCount != q.MinCount || spec.Floored != q.Floored {
			queries[i] = new(*q)
			queries[i].Spec = spec
		}
	}
	return queries
}

// answerAtBestCutoffs is Answer without the field Suspended.
//
// A step may lack only additions that should have arrived after its end. It is then complete as of an earlier cut-off: the start of
// the first addition that it lacks. If the request allows partial answers, such a step is read again with that cut-off, so that one
// lost addition does not hide its whole bin.
func (h *History) answerAtBestCutoffs(ctx context.Context, queries []*view.Query, p *Period, emit func(*Answer)) error {
	queries = h.floored(queries)
	var mu sync.Mutex
	again, putOff := *p, map[place]bool{}
	again.earlier = map[int]reading.Second{}
	err := h.answerAtCutoffs(ctx, queries, p, func(a *Answer) {
		cutoff := p.earlierCutoff(a)
		if cutoff == 0 {
			emit(a)
			return
		}
		mu.Lock()
		defer mu.Unlock()
		putOff[place{a.Query, a.Step}], again.earlier[a.Step] = true, earlierOf(again.earlier[a.Step], cutoff)
	})
	if err != nil || len(putOff) == 0 {
		return err
	}
	return h.answerAtCutoffs(ctx, queries, &again, func(a *Answer) {
		if putOff[place{a.Query, a.Step}] {
			emit(a)
		}
	})
}

// earlierCutoff returns the second of arrival up to which an answer's step is to be read again, or 0 if the answer stands.
func (p *Period) earlierCutoff(a *Answer) reading.Second {
	switch _, end := p.Span(a.Step); {
	case p.partial && a.lackingFrom >= end:
		return a.lackingFrom
	case p.deleted != 0 && a.lackingFrom != 0:
		return max(a.lackingFrom, p.deleted)
	}
	return 0
}

// reads reports whether a span must be read. In the first pass every span must. In the second, only those with a step that is read
// again.
func (p *Period) reads(s timeRange) bool {
	for step := range p.earlier {
		if start, end := p.Span(step); start < s.to && s.from < end {
			return true
		}
	}
	return p.earlier == nil
}
