package alert

import (
	"fmt"
	"strings"
	"testing"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/answer"
)

func newTestBatcher(rule Rule, backlog *Backlog) *Batcher {
	rule.Webhook = "http://ops/"
	return NewBatcher(&rule, nil, nil, backlog)
}

// waiting returns a batcher that has yet to deliver some events.
func waiting(events ...Event) *Batcher {
	b := newTestBatcher(anyJam, &Backlog{Memory: new(0)})
	b.Send(events)
	return b
}

func TestAResolutionThatWaitsOutlastsItsGateway(t *testing.T) {
	q := roadWithLimit("q", 20)
	for want, end := range map[string]func(*Matches) []Event{
		"Speed 1 resolved":              func(m *Matches) []Event { return m.Step(nil, q, medianAt(2, 19), answer.Flow{}) },
		"Speed 1 resolved for a reason": func(m *Matches) []Event { return m.Drop(nil, "q", 2000) },
		"Speed 1 resolved, Speed 3 firing, Speed 3 resolved, Speed 5 firing": func(m *Matches) (events []Event) {
			for i, mps := range []float64{19, 1, 19, 1} {
				events = m.Step(events, q, medianAt(int64(i+2), mps), answer.Flow{})
			}
			return events
		},
	} {
		r := newReceiver(anyJam, 0)
		r.step(q, medianAt(1, 1))
		b := waiting(end(r.matches)...)
		r.matches.Advance(5000)
		records, shard := saveAll(r.matches, b.Debts), shardIndex("q")
		next, owed := NewMatches(&anyJam, records, noQuery)
		next.Advance(5000)
		r.hear(owed)
		r.expect(t, "Speed 1 firing, "+want)
		if next.Supersedes(shard, records[shard], b.Debts) || !next.Supersedes(shard, records[shard], waiting().Debts) {
			t.Errorf("%s: the record must be replaced when that is delivered, and not before", want)
		}
	}
}

func TestARuleForOneQueryKeepsWhatItOwesThroughALongOutage(t *testing.T) {
	rule := Rule{Rule: api.Rule{Query: "q", Quantile: 0.5, BelowMPS: new(5.0), Webhook: "http://ops/"}}
	c, state := NewNotifier(&rule, nil, nil), rule.Start()
	var told []Notification
	for i, kind := range "BIII" + strings.Repeat("CB", 2*maxWaiting) {
		next := rule.step(state, window(kind, i+1))
		if i < 4 {
			told = append(told, rule.Changes(state, next)...)
		} else {
			c.Send(rule.Changes(state, next))
		}
		state = next
	}
	owed := rule.Owed(Saved{state, c.Debt()})
	if len(c.waiting) > maxWaiting || owed[0].ID != told[0].ID || owed[1].ID != told[1].ID || owed[len(owed)-1].ID != rule.Firing(state)[0].ID {
		t.Errorf("%d wait, and after %+v it owes %+v", len(c.waiting), told, owed)
	}
}

func TestAnEpisodeThatOnlyADeadGatewayHadIsResolved(t *testing.T) {
	for name, c := range map[string]struct{ dead, own, atOnce, later string }{
		"a false alarm": {"CGGGG", "CCCCC", "NoData 10 firing, NoData 10 resolved", ""},
		"a second id":   {"IBBBB", "BBBBB", "Speed 10 firing", "Speed 5 resolved, Speed 10 resolved"},
		"a later start": {"BBBBB", "BBIBB", "Speed 5 firing", "Speed 5 resolved"},
		"the same":      {"BBBBB", "BBBBB", "", "Speed 5 resolved"},
		"one resolved":  {"BBB", "BBBCC", "", ""},
	} {
		t.Run(name, func(t *testing.T) {
			q := roadWithLimit("q", 12.5)
			q.Refresh = 5
			after := func(windows string) *receiver {
				r := newReceiver(anyJam, 10)
				for i, kind := range windows {
					r.matches.Step(nil, q, window(kind, i+1), answer.Flow{})
				}
				return r
			}
			r, record := after(c.own), saveAll(after(c.dead).matches, waiting().Debts)[shardIndex("q")]
			adopt := func() { events, _ := r.matches.Adopt(shardIndex("q"), record); r.hear(events) }
			adopt()
			r.expect(t, c.atOnce)
			r.step(q, window('B', 6), window('C', 7))
			adopt()
			r.expect(t, c.later)
		})
	}
}

func TestGapsThatAreLeftToAnotherGatewayRaiseNothing(t *testing.T) {
	r := newReceiver(anyJam, 0)
	r.step(roadWithLimit("q", 20), &api.Answer{Status: api.Gap, Reason: string(LeftToOthers), FirstEndMS: 1000, EndMS: 60_000})
	if r.expect(t, ""); r.matches.Counts() != (api.Matches{NoData: 1}) {
		t.Errorf("%+v", r.matches.Counts())
	}
}

func TestRulesWhoseWebhookIsDownShareOneBacklogAndShelveOnlyWholeEpisodes(t *testing.T) {
	backlog, q := &Backlog{Memory: new(4_000_000)}, roadWithLimit("q", 20)
	var batchers [10]*Batcher
	for i := range batchers {
		batchers[i] = newTestBatcher(anyJam, backlog)
	}
	m := newReceiver(anyJam, 0).matches
	m.Step(nil, q, medianAt(1, 1), answer.Flow{}) // which was delivered
	for second := int64(2); second < 2000; second += 2 {
		events := m.Step(m.Step(nil, q, medianAt(second, 19), answer.Flow{}), q, medianAt(second+1, 1), answer.Flow{})
		for _, b := range batchers {
			b.Send(events)
		}
	}
	total := 0
	for _, b := range batchers {
		open := int64(1000)
		for _, e := range b.waiting {
			if e.endMS == 0 && open == 0 {
				open = e.episode.SinceMS
			} else if open -= e.episode.SinceMS; open != 0 {
				t.Fatalf("an episode is not resolved before %+v", e)
			}
		}
		if total += len(b.waiting); open != 1_999_000 {
			t.Errorf("the alert that fires is that of %d", open)
		}
		b.Close()
	}
	if total > backlog.limit()*9/8 || backlog.events.Load() != 0 {
		t.Errorf("%d events waited, and %d are still counted", total, backlog.events.Load())
	}
}

func TestLongLabelsMakeShortBatches(t *testing.T) {
	b := waiting()
	for i := range maxBatch {
		b.Send([]Event{{Query: fmt.Sprint(i)}})
	}
	if n := len(b.compose(b.nextBatch())); n != maxBatch {
		t.Errorf("a batch without labels has %d", n)
	}
	b.rule.Labels = map[string]string{"note": strings.Repeat("<", 15_000)}
	if text, _ := encode(api.PlainFormat, b.compose(b.nextBatch())); len(text) > 2*maxBatchBytes {
		t.Errorf("a post has %d bytes", len(text))
	}
}

func TestEveryEpisodeThatWaitsOutlastsItsGateway(t *testing.T) {
	m := newReceiver(anyJam, 0).matches
	var events []Event
	for second := int64(1); second <= 10; second++ {
		events = m.Step(events, roadWithLimit("q", 20), medianAt(second, float64(19-second%2*18)), answer.Flow{})
	}
	if _, owed := NewMatches(&anyJam, saveAll(m, waiting(events...).Debts), noQuery); len(owed) != len(events) {
		t.Errorf("%d of %d notifications are left", len(owed), len(events))
	}
}

func TestARunningGatewayAssumesTheDebtsOfAnotherOnce(t *testing.T) {
	q, shard := roadWithLimit("q", 20), shardIndex("q")
	dead, own := newReceiver(anyJam, 0).matches, newReceiver(anyJam, 0).matches
	events := dead.Step(dead.Step(nil, q, medianAt(1, 1), answer.Flow{}), q, medianAt(2, 19), answer.Flow{})
	record, b := saveAll(dead, waiting(events...).Debts)[shard], waiting()
	own.Step(nil, q, medianAt(1, 19), answer.Flow{})
	if own.Adopt(shard, record); len(own.OwedBeside(shard, record)) > 0 || !own.Trails(shard) {
		t.Error("a gateway that is behind must neither post from the record nor write over it")
	}
	own.Step(nil, q, medianAt(2, 19), answer.Flow{})
	for range 2 {
		if b.Assume(own.OwedBeside(shard, record)); len(b.waiting) != len(events) {
			t.Errorf("%d of %d notifications wait", len(b.waiting), len(events))
		}
	}
}

func TestAnEpisodeThatBeginsAndEndsBetweenTwoRecordsIsSaved(t *testing.T) {
	rule := Rule{Rule: api.Rule{Query: "q", Quantile: 0.5, BelowMPS: new(5.0), Webhook: "http://ops/"}}
	c, jam := NewNotifier(&rule, nil, nil), rule.step(State{}, window('B', 1))
	after := rule.step(jam, window('C', 2))
	c.Send(append(rule.Firing(jam), rule.Changes(jam, after)...))
	if !(Saved{after, c.Debt()}).Supersedes(Saved{}) {
		t.Error("the record is left as it was")
	}
}
