package gateway

import (
	"testing"

	"github.com/gridline/gridline/internal/model/view"
)

// markOf returns a subscriber's mark as it comes back from a client.
func (r *rig) markOf(s *Subscriber) Offset {
	mark, err := ParseOffset(string(s.Offset(r.clock()).Append(nil)))
	if err != nil {
		r.t.Fatal(err)
	}
	return mark
}

// beginWithADeletion returns two gateways that have answers up to 20. Only the
// first has heard that the query "gone" was deleted after 10. The subscriber has read all that the first has.
func beginWithADeletion(t *testing.T) (current, behind *rig, s *Subscriber) {
	current, behind = newRig(t, 500), newRig(t, 500)
	behind.answer(1, 20, behind.add("gone", 1, 1), behind.add("q", 1, 1))
	gone, q := current.add("gone", 1, 1), current.add("q", 1, 1)
	s = current.subscribe(Subscription{Live: true})
	current.answer(1, 10, gone, q)
	current.drop("gone")
	current.answer(11, 20, q)
	current.expect(s, "gone ok 1-10, q ok 1-20")
	return current, behind, s
}

func TestAGatewayThatMissedADeletionLeavesNoHole(t *testing.T) {
	current, behind, s := beginWithADeletion(t)
	mark := current.markOf(s)
	places := map[string]Position{"gone": {After: epoch + 10}, "q": {After: epoch + 20}}
	behind.expect(behind.subscribe(Subscription{Offset: mark, AfterOf: places}), "gone ok 11-20")
	behind.expect(behind.subscribe(Subscription{Offset: mark}), "gone ok 1-20, q ok 1-20")
}

func TestAGatewayThatKnowsOfADeletionRepeatsNothing(t *testing.T) {
	current, other, s := beginWithADeletion(t)
	other.drop("gone")
	other.expect(other.subscribe(Subscription{Offset: current.markOf(s)}), "")
}

func TestAVisitToAGatewayThatKnowsOfADeletionLeavesNoHole(t *testing.T) {
	current, behind, _ := beginWithADeletion(t)
	first := behind.subscribe(Subscription{After: epoch + 15})
	behind.expect(first, "gone ok 16-20, q ok 16-20")
	mark := behind.markOf(first)

	current.restart()
	visit := current.subscribe(Subscription{After: epoch + 15, Offset: mark})
	current.answer(21, 25, current.view.Queries["q"])
	current.expect(visit, "q ok 21-25")

	behind.answer(21, 25, behind.view.Queries["gone"], behind.view.Queries["q"])
	back := behind.subscribe(Subscription{After: epoch + 15, Offset: current.markOf(visit)})
	behind.expect(back, "gone ok 16-25, q ok 16-25")
}

func TestAMarkSkipsNothingOfAQueryMadeAgainUnderItsID(t *testing.T) {
	r, q, s := begin(t)
	again := r.draft("q", 11, 1)
	r.answer(11, 14, q, again)
	drain(s)
	mark := r.markOf(s)
	r.put(again)
	r.expect(r.subscribe(Subscription{Offset: mark}), "q ok 11-14")
}

// patient returns a query that waits an hour for missing data.
func (r *rig) patient() view.Query {
	q := r.draft("q", 1, 1)
	q.Patience = 3600_000
	r.put(q)
	return q
}

func TestAnswersThatNoMergerKeepsAreAGapHoweverPatientTheQuery(t *testing.T) {
	r := newRig(t, 500)
	q := r.patient()
	r.answer(1, 400, q)
	for _, m := range []*merger{r.a, r.b} {
		for i := range m.batches[:70] {
			m.batches[i].Answers = nil
		}
	}
	r.restart()
	s := r.subscribe(Subscription{})
	r.answer(401, 405, q)
	r.expect(s, "q gap 1-70, q ok 71-405")
}

func TestAPatientQueryGetsNoGapWhileTheMergersAreStillWaiting(t *testing.T) {
	r := newRig(t, 500)
	q := r.patient()
	s := r.subscribe(Subscription{})
	r.answer(1, 10, q)
	r.until(500)
	r.answer(11, 500, q)
	r.expect(s, "q ok 1-500")
}
