package ruler

import (
	"slices"
	"time"

	"github.com/gridline/gridline/internal/gateway"
	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
)

// An owner that comes too late for some answers asks for those windows again, since the stations keep their readings for longer. A rule's
// later windows wait meanwhile, so that it judges all in order. A window that gets no complete answer stays a gap, which a notice names.

const (
	// maxAsking questions are under way at a time, since each has the mergers fetch a window's readings.
	maxAsking = 16
	// New alerts wait for old windows for at most longestAsking. The time that is used comes back askingRests times more slowly.
	longestAsking, askingRests = time.Minute, 5
)

// An Asker returns the answer to one past window of a query. It is called in the background.
type Asker func(q *gateway.Query, end reading.Second) (answer.Answer, error)

// questions are the windows that the waiting rules have asked for. Rules that watch one query share them.
type questions struct {
	byWindow map[window]*question
	queue    []*question
	running  int

	spent, countedAt time.Duration
}

type window struct {
	key uint64
	end reading.Second
}

type question struct {
	query  *gateway.Query
	end    reading.Second
	done   bool
	answer *answer.Answer // nil unless it is complete
}

// A heldRead is the events that a rule has read, and will judge in a later turn, once any questions are done.
type heldRead struct {
	events    []gateway.Event
	through   mark
	questions map[int][]*question // by the index of their gap, in order
}

func (w *rule) hold(events []gateway.Event, through mark, asked map[int][]*question) {
	w.held = &heldRead{slices.Clone(events), through, asked}
	clear(events) // or the next read would use their memory again
}

// holdToAsk asks for the windows of some events that are no longer kept. If there are any, it takes the events and reports true.
func (r *Ruler) holdToAsk(w *rule, events []gateway.Event, through mark) bool {
	if r.Ask == nil || r.term == 0 || r.seen.isolated || r.asked.spent >= longestAsking {
		return false
	}
	var asked map[int][]*question
	for i := range events {
		if e := &events[i]; e.Gap == gateway.Expired && e.Query.Network == "" {
			if some := r.askFor(w, e); some != nil {
				if asked == nil {
					asked = map[int][]*question{}
				}
				asked[i] = some
			}
		}
	}
	if asked != nil {
		w.hold(events, through, asked)
	}
	return asked != nil
}

// askFor returns a question for each window of a gap that the rule has yet to judge, and whose readings are still kept.
func (r *Ruler) askFor(w *rule, gap *gateway.Event) (asked []*question) {
	q := gap.Query
	s, x := w.matchOf(q.ID)
	step := reading.Second(q.Refresh)
	after := max(reading.SecondOf(s.judgedMS(q, x))-q.Delay, r.seen.retained+reading.Second(q.Window), gap.GapFrom-1)
	for end := gap.Answer.End; end > after; end -= step {
		of := window{q.Key, end}
		if r.asked.byWindow[of] == nil {
			r.asked.byWindow[of] = &question{query: q, end: end}
			r.asked.queue = append(r.asked.queue, r.asked.byWindow[of])
		}
		asked = append(asked, r.asked.byWindow[of])
	}
	slices.Reverse(asked)
	return asked
}

// askAgain starts the next questions, and gives up on all once the time for them is used.
func (r *Ruler) askAgain(now node.Now) {
	all := r.asked
	elapsed := now.Mono - all.countedAt
	all.countedAt = now.Mono
	if len(all.byWindow) == 0 {
		all.spent = max(all.spent-elapsed/askingRests, 0)
		return
	}
	all.spent = min(all.spent+elapsed, longestAsking+tickEvery)
	for all.spent < longestAsking && all.running < maxAsking && len(all.queue) > 0 {
		r.start(all, all.queue[0])
		all.queue = all.queue[1:]
	}
	waits := false
	for _, w := range r.rules {
		if w.held != nil && r.awaitsAnswers(w) {
			waits = true
		} else if w.held != nil {
			r.markReadable(w)
		}
	}
	if !waits {
		all.queue = nil
		clear(all.byWindow)
	}
}

func (r *Ruler) start(all *questions, q *question) {
	var a answer.Answer
	var err error
	all.running++
	r.env.Background(func() { a, err = r.Ask(q.query, q.end) }, func(node.Now) {
		all.running--
		q.done = true
		if err == nil && a.Complete() {
			q.answer = &a
		}
	})
}

func (r *Ruler) awaitsAnswers(w *rule) bool {
	for _, some := range w.held.questions {
		if slices.ContainsFunc(some, func(q *question) bool { return !q.done }) {
			return r.asked.spent < longestAsking && len(r.asked.byWindow) > 0
		}
	}
	return false
}

// filled returns the events with the answers that have come in the place of their gaps.
func (h *heldRead) filled() (events []gateway.Event) {
	for i, rest := range h.events {
		for _, q := range h.questions[i] {
			if q.answer == nil {
				continue
			}
			step := reading.Second(rest.Query.Refresh)
			if rest.GapFrom < q.end {
				before := rest
				before.Answer.End = q.end - step
				events = append(events, before)
			}
			events, rest.GapFrom = append(events, gateway.Event{Query: rest.Query, Answer: *q.answer}), q.end+step
		}
		if rest.Gap == "" || rest.GapFrom <= rest.Answer.End {
			events = append(events, rest)
		}
	}
	return events
}
