package gateway

import (
	"testing"

	"github.com/gridline/gridline/internal/model/view"
)

// offsetOf returns a subscriber's offset as it comes back from a client.
func (h *harness) offsetOf(s *Subscriber) Offset {
	offset, err := ParseOffset(string(s.Offset(h.clock()).Append(nil)))
	if err != nil {
		h.t.Fatal(err)
	}
	return offset
}

// beginWithADeletion returns two gateways that have answers up to 20. Only the
// first has learnt that the query "gone" was deleted after 10. The subscriber has read all that the first has.
func beginWithADeletion(t *testing.T) (current, behind *harness, s *Subscriber) {
	current = newHarness(t, 500)
	behind = newHarness(t, 500)
	behind.answer(1, 20, behind.add("gone", 1, 1), behind.add("q", 1, 1))
	gone := current.add("gone", 1, 1)
	q := current.add("q", 1, 1)
	s = current.subscribe(Subscription{Live: true})
	current.answer(1, 10, gone, q)
	current.drop("gone")
	current.answer(11, 20, q)
	current.expect(s, "gone ok 1-10, q ok 1-20")
	return current, behind, s
}

func TestAGatewayThatMissedADeletionLeavesNoHole(t *testing.T) {
	current, behind, s := beginWithADeletion(t)
	offset := current.offsetOf(s)
	capacity := map[string]Position{"gone": {After: testStart + 10}, "q": {After: testStart + 20}}
	behind.expect(behind.subscribe(Subscription{Offset: offset, AfterOf: capacity}), "gone ok 11-20")
	behind.expect(behind.subscribe(Subscription{Offset: offset}), "gone ok 1-20, q ok 1-20")
}

func TestAGatewayThatKnowsOfADeletionRepeatsNothing(t *testing.T) {
	current, other, s := beginWithADeletion(t)
	other.drop("gone")
	other.expect(other.subscribe(Subscription{Offset: current.offsetOf(s)}), "")
}

func TestAVisitToAGatewayThatKnowsOfADeletionLeavesNoHole(t *testing.T) {
	current, behind, _ := beginWithADeletion(t)
	first := behind.subscribe(Subscription{After: testStart + 15})
	behind.expect(first, "gone ok 16-20, q ok 16-20")
	offset := behind.offsetOf(first)

	current.restart()
	visit := current.subscribe(Subscription{After: testStart + 15, Offset: offset})
	current.answer(21, 25, *current.view.Queries["q"])
	current.expect(visit, "q ok 21-25")

	behind.answer(21, 25, *behind.view.Queries["gone"], *behind.view.Queries["q"])
	back := behind.subscribe(Subscription{After: testStart + 15, Offset: current.offsetOf(visit)})
	behind.expect(back, "gone ok 16-25, q ok 16-25")
}

func TestAnOffsetSkipsNothingOfAQueryMadeAgainUnderItsID(t *testing.T) {
	h, q, s := begin(t)
	again := h.newQuery("q", 11, 1)
	h.answer(11, 14, q, again)
	drain(s)
	offset := h.offsetOf(s)
	h.put(again)
	h.expect(h.subscribe(Subscription{Offset: offset}), "q ok 11-14")
}

// patient returns a query that waits an hour for missing data.
func (h *harness) patient() view.Query {
	q := h.newQuery("q", 1, 1)
	q.Patience = 3600_000
	h.put(q)
	return q
}

func TestAnswersThatNoMergerKeepsAreAGapHoweverPatientTheQuery(t *testing.T) {
	h := newHarness(t, 500)
	q := h.patient()
	h.answer(1, 400, q)
	for _, m := range []*merger{h.a, h.b} {
		for i := range m.batches[:70] {
			m.batches[i].Answers = nil
		}
	}
	h.restart()
	s := h.subscribe(Subscription{})
	h.answer(401, 405, q)
	h.expect(s, "q gap 1-70, q ok 71-405")
}

func TestSkippedWindowsBeyondTheRetentionAreAGapHoweverPatientTheQuery(t *testing.T) {
	h := newHarness(t, 500)
	h.view.City.RetentionS = 30
	q := h.patient()
	s := h.subscribe(Subscription{})
	h.answer(11, 45, q)
	h.expect(s, "q gap 1-10, q ok 11-45")
}

func TestAPatientQueryGetsNoGapWhileTheMergersAreStillWaiting(t *testing.T) {
	h := newHarness(t, 500)
	q := h.patient()
	s := h.subscribe(Subscription{})
	h.answer(1, 10, q)
	h.until(500)
	h.answer(11, 500, q)
	h.expect(s, "q ok 1-500")
}

func TestAnOffsetSkipsNothingOfAQueryWithASmallerKeyThanOneThatWasLost(t *testing.T) {
	behind, current := newHarness(t, 500), newHarness(t, 500)
	behind.keys = 1000
	lost := behind.add("lost", 1, 1)
	s := behind.subscribe(Subscription{Live: true})
	behind.answer(1, 20, lost)
	drain(s)

	current.until(10)
	current.answer(11, 20, current.add("q", 11, 1))
	current.expect(current.subscribe(Subscription{Offset: behind.offsetOf(s)}), "q ok 11-20")
}
