package gateway

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/trace"
	"github.com/gridline/gridline/internal/platform/node"
)

const (
	// An answer is slow if it comes more than this many milliseconds after the end of its grace.
	slowAfter = 150
	// Slow answers are remembered for between one and two of these periods.
	slowPeriod = 5 * time.Minute
	// listedOffenders is how many the status shows.
	listedOffenders = 10
)

// slowAnswers sums up the traces of the answers that were slow.
type slowAnswers struct {
	current, previous slowTally
	periodEnd         time.Duration
}

type slowTally struct {
	answers   uint64 // slow or not
	offenders map[offence]api.Offender
}

type offence struct {
	node  string
	stage trace.Stage
}

// observe takes the trace of a batch, of whose answers some were the first for their windows.
func (s *slowAnswers) observe(now node.Now, merger string, t *trace.Trace, first uint64) {
	s.expire(now)
	s.current.answers += first
	if t == nil || first == 0 || now.Wall-t.Due <= slowAfter {
		return
	}
	spans := t.Spans(now.Wall)
	stage, name := t.Blame(spans, merger)
	s.current.add(offence{name, stage}, api.Offender{
		Node: name, Stage: stage.String(), Answers: first, WorstMS: now.Wall - t.Due,
		StationMS: spans.Station, DeliveryMS: spans.Delivery, BuildMS: spans.Build, GatewayMS: spans.Gateway,
	})
}

func (s *slowAnswers) expire(now node.Now) {
	if now.Mono >= s.periodEnd {
		s.previous = s.current
		s.current = slowTally{offenders: map[offence]api.Offender{}}
		s.periodEnd = now.Mono + slowPeriod
	}
}

// add counts more answers against an offender, and keeps the spans of its slowest.
func (t *slowTally) add(key offence, o api.Offender) {
	old := t.offenders[key]
	answers := old.Answers + o.Answers
	if old.WorstMS > o.WorstMS {
		o = old
	}
	o.Answers = answers
	t.offenders[key] = o
}

// SlowAnswers says which nodes have lately held up the most answers.
func (g *Gateway) SlowAnswers(now node.Now) api.SlowAnswers {
	s := &g.slow
	s.expire(now)
	both := slowTally{offenders: maps.Clone(s.current.offenders)}
	for key, o := range s.previous.offenders {
		both.add(key, o)
	}
	report := api.SlowAnswers{Answers: s.current.answers + s.previous.answers, ByStage: map[string]uint64{}}
	for _, o := range both.offenders {
		report.ByStage[o.Stage] += o.Answers
	}
	worst := slices.SortedFunc(maps.Values(both.offenders), func(a, b api.Offender) int {
		return cmp.Or(cmp.Compare(b.Answers, a.Answers), cmp.Compare(a.Node, b.Node), cmp.Compare(a.Stage, b.Stage))
	})
	report.Offenders = worst[:min(len(worst), listedOffenders)]
	return report
}
