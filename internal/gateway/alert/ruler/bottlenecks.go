package ruler

import (
	"slices"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/gateway"
	"github.com/gridline/gridline/internal/gateway/alert"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/roads/travel"
)

// Which event a queue belongs to depends on all of a rule's events. So they are saved in one record, and a new owner never sees some as they were
// at one time and some at another.

// maxBottlenecks keeps that record small enough for the coordinators. While a rule has more, it raises its alert for missing data.
const maxBottlenecks = 2000

// judgeBottlenecks takes one window of a network. It reports whether the rule may have missed some bottleneck.
func (w *rule) judgeBottlenecks(now node.Now, n *watchedNetwork, whole *gateway.Event) (lacks bool) {
	q, s := whole.Query, w.shards[0]
	atMS, judgedMS := (whole.Answer.End + q.Delay).Millis(), s.from.of(q)
	var open []alert.Bottleneck
	for _, x := range s.sorted(func(x *match) bool { return x.Segment != "" && !x.gone }) {
		x.table, judgedMS = n.tables, max(judgedMS, x.EndMS)
		if x.Queue != nil && x.FirstKey != q.FirstKey() && atMS > x.EndMS { // Another query has taken the id.
			w.drop(now, s, x)
		} else if x.Queue != nil {
			open = append(open, alert.Bottleneck{Subject: x.Subject, State: x.State})
		}
	}
	if whole.Gap != "" || q.MinSpeed > 0 {
		n.quiet[api.NoData] = len(n.segments)
		return true
	}
	slow, lacking := w.ruler.traffic.Slow(whole, n.segments)
	if atMS > judgedMS {
		for i, b := range w.JudgeBottlenecks(open, whole, w.slowerThanUsual(whole, slow)) {
			if i >= maxBottlenecks {
				lacks = true
				break
			}
			_, x := w.matchOf(b.Key())
			x.table = n.tables
			if b.Subject.Name == "" { // Only an event that fires is saved with its name and labels.
				b.Subject = subjectOn(whole, b.Subject)
			}
			w.move(now, s, x, b.State, b.Subject)
		}
	}
	n.quiet[api.NoData], n.quiet[api.Normal] = lacking, max(len(n.segments)-lacking-len(s.sorted(func(x *match) bool { return x.Segment != "" && !x.gone })), 0)
	return lacks || lacking > 0
}

// subjectOn describes a segment as a window's map has it.
func subjectOn(whole *gateway.Event, subject alert.Subject) alert.Subject {
	if segment, found := whole.Table.Map.Find(subject.Segment); found {
		return alert.SubjectOf(gateway.Place{Query: whole.Query, Map: whole.Table.Map, Segment: segment})
	}
	return subject
}

// slowerThanUsual filters the slow segments for a rule that compares with usual speeds. It keeps a segment that has no usual speed, so that
// a new road is not left unwatched.
func (w *rule) slowerThanUsual(whole *gateway.Event, slow []travel.Slow) []travel.Slow {
	if w.BelowShareOfUsual == nil {
		return slow
	}
	return slices.DeleteFunc(slow, func(s travel.Slow) bool {
		usual := w.usualAt(whole, gateway.Place{Query: whole.Query, Map: whole.Table.Map, Segment: s.Segment})
		return usual > 0 && !s.IsSlow(*w.BelowShareOfUsual*usual)
	})
}
