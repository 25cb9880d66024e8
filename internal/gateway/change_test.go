package gateway

import (
	"fmt"
	"strings"
	"testing"

	"github.com/gridline/gridline/internal/model/labels"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/schedule"
	"github.com/gridline/gridline/internal/model/view"
)

// changed returns the query that takes over the windows of an old one that end after some time.
func (h *harness) changed(old view.Query, until, refresh int) view.Query {
	q := h.newQuery(old.ID, (until/refresh+1)*refresh, refresh)
	q.Changed = old.ChangeAt(testStart + reading.Second(until))
	return q
}

func TestWindowsThatWaitWhenAQueryIsChangedAreAGap(t *testing.T) {
	h, q, s := begin(t)
	h.answer(11, 12, q)
	q = h.changed(q, 15, 1)
	h.put(q)
	h.answer(16, 17, q)
	h.expect(s, "q ok 11-12, q gap 13-15, q ok 16-17")
}

func TestAChangeThatCutsOffNoWindowGivesNoGap(t *testing.T) {
	h, q, s := begin(t)
	q = h.changed(q, 10, 5)
	h.put(q)
	h.answer(11, 15, q)
	h.expect(s, "q ok 15")
}

func TestTheGapOfAChangeHasTheWindowsOfItsOwnGeneration(t *testing.T) {
	h := newHarness(t, 500)
	old := h.add("q", 5, 5)
	s := h.subscribe(Subscription{})
	q := h.changed(old, 17, 1)
	q.Window = 3
	h.put(q)
	events := drain(s)
	if len(events) != 1 {
		t.Fatalf("read %+v", events)
	}
	text := string(events[0].AppendJSON(nil))
	for _, want := range []string{
		fmt.Sprintf(`"start_ms":%d,"end_ms":%d,`, (testStart + 5).Millis(), (testStart + 15).Millis()),
		fmt.Sprintf(`"generation":%d,`, old.Key), fmt.Sprintf(`"first_end_ms":%d,`, old.FirstEnd.Millis()),
	} {
		if !strings.Contains(text, want) {
			t.Errorf("%s lacks %s", text, want)
		}
	}
}

func TestASubscriberThatResumesAfterChangesGetsGapsForThem(t *testing.T) {
	h, q, s := begin(t)
	offset, position := h.offsetOf(s), Position{After: testStart + 10, Key: q.Key}
	q = h.changed(h.changed(q, 13, 1), 16, 1)
	h.put(q)
	h.restart()
	h.answer(17, 20, q)
	for _, sub := range []Subscription{{Offset: offset}, {After: position.After}, {Live: true, AfterOf: map[string]Position{"q": position}}} {
		h.expect(h.subscribe(sub), "q gap 11-13, q gap 14-16, q ok 17-20")
	}
	h.expect(h.subscribe(Subscription{Live: true}), "q ok 17-20")
	h.expect(h.subscribe(Subscription{After: q.FirstEnd - 1}), "q ok 17-20")
}

func TestTheOldestGenerationStandsForEarlierOnesOfAnotherRefresh(t *testing.T) {
	h, q, _ := begin(t)
	position := Position{After: testStart + 10, Key: q.Key}
	for range 9 {
		q = h.changed(q, 15, 60)
	}
	h.put(q)
	h.expect(h.subscribe(Subscription{AfterOf: map[string]Position{"q": position}}), "q gap 11-15")
}

func TestAChangeThatAnOlderVersionMadeGivesAGapToo(t *testing.T) {
	h, old, _ := begin(t)
	resume := Subscription{AfterOf: map[string]Position{"q": {After: testStart + 10, Key: old.Key}}}
	q := h.changed(old, 15, 1)
	q.Created, q.Changed.Earlier = (testStart + 16).Millis(), nil
	h.put(q)
	h.answer(16, 17, q)
	h.expect(h.subscribe(resume), "q gap 11-15, q ok 16-17")

	q = h.changed(q, 17, 1)
	h.put(q)
	h.restart()
	h.expect(h.subscribe(resume), "q gap 11-15, q gap 16-17")
}

func TestAnOffsetDoesNotPassTheUnreadGapOfAChange(t *testing.T) {
	h, q, _ := begin(t)
	q = h.changed(q, 15, 1)
	h.put(q)
	h.answer(16, 17, q)
	offset := h.offsetOf(h.subscribe(Subscription{After: testStart + 10}))
	h.expect(h.subscribe(Subscription{Offset: offset}), "q gap 11-15, q ok 16-17")
}

func TestAStalledSubscriberHearsOfEveryWindowHoweverOftenTheQueryIsChanged(t *testing.T) {
	h, q, stalled := begin(t)
	h.g.Memory = 20 * MemoryFor(&q, schedule.New(500, 60, 3600))
	for end := 11; end <= 100; end++ {
		h.answer(end, end, q)
		q = h.changed(q, end, 1)
		h.put(q)
	}
	if len(stalled.cursors) > 20 {
		t.Errorf("it holds %d generations", len(stalled.cursors))
	}
	next := testStart + 11
	for _, e := range drain(stalled) {
		if firstOf(&e) != next {
			t.Fatalf("window %d came where %d was next", firstOf(&e)-testStart, next-testStart)
		}
		next = e.Answer.End + 1
	}
	if next != q.FirstEnd {
		t.Errorf("it stopped before window %d", next-testStart)
	}
}

func TestASubscriberThatResumesGetsEachWindowOfAnotherQueryUnderALostOnesID(t *testing.T) {
	h := newHarness(t, 500)
	earlier, lost := h.add("earlier", 1, 1), h.newQuery("q", 1, 1)
	lost.Key += 1 << 30
	h.until(7)
	h.answer(8, 12, h.add("q", 8, 1))
	h.answer(1, 12, earlier)
	last := Event{Query: new(newQuery(lost, schedule.Schedule{}))}
	last.Answer.End = testStart + 10
	read := Position{After: last.Answer.End, Key: lost.Key}
	for id, want := range map[string]string{"q": "q ok 8-12", "earlier": "earlier ok 11-12"} {
		h.expect(h.subscribe(Subscription{Queries: []string{id}, Offset: Offset{Position: last.Position()}, AfterOf: map[string]Position{id: read}}), want)
	}
}

// The first of those reconnections gives the subscriber an event id, but no window of the other query.
func TestASubscriberThatResumesTwiceGetsEachWindowOfAnotherQueryUnderALostOnesID(t *testing.T) {
	h := newHarness(t, 500)
	h.until(1)
	lost := h.newQuery("q", 2, 1)
	read := Position{After: testStart + 10, Key: lost.Key + 1<<30, Made: testStart + 1}
	h.until(7)
	h.answer(8, 12, h.add("q", 8, 1))
	wants := Subscription{Offset: Offset{Position: read}, AfterOf: map[string]Position{"q": {After: read.After, Key: read.Key}}}
	wants.Offset = h.subscribe(wants).Offset(h.clock())
	h.expect(h.subscribe(wants), "q ok 8-12")
}

func TestAGatewayThatMissedALaterQueryHoldsBackNoChangeOfOneThatWasRead(t *testing.T) {
	h, q, _ := begin(t)
	h.put(h.changed(q, 10, 1))
	if h.g.MayBeBehind(&Subscription{Offset: Offset{Position: Position{Made: testStart + 60}}, AfterOf: map[string]Position{"q": {Key: q.Key}}}) {
		t.Error("the change would wait for the coordinators")
	}
}

func TestAQueryThatIsDatedAgainHasEachWindowOnceForEverySubscriber(t *testing.T) {
	h := newHarness(t, 500)
	ahead := h.newQuery("q", 3601, 1)
	ahead.Created += 3600_000
	h.put(ahead)
	h.until(10)
	all, live := h.subscribe(Subscription{}), h.subscribe(Subscription{Live: true})
	offset := h.offsetOf(live)
	q := h.changed(ahead, 10, 1)
	h.put(q)
	h.answer(11, 15, q)
	for _, s := range []*Subscriber{all, live, h.subscribe(Subscription{Offset: offset})} {
		h.expect(s, "q ok 11-15")
	}
	h.restart()
	h.answer(16, 17, q)
	s := h.subscribe(Subscription{})
	h.expect(s, "q ok 11-17")
	offset = h.offsetOf(s)
	q = h.changed(q, 17, 1)
	h.put(q)
	h.answer(18, 19, q)
	h.expect(h.subscribe(Subscription{Offset: offset}), "q ok 18-19")
}

func TestAQueryThatWasMadeAheadAndChangedOnTimeRepeatsNoWindowAfterAnotherChange(t *testing.T) {
	h := newHarness(t, 500)
	ahead := h.newQuery("q", 3601, 1)
	ahead.Created += 3600_000
	h.until(10)
	q := h.changed(ahead, 10, 1)
	h.put(q)
	h.answer(11, 15, q)
	s := h.subscribe(Subscription{})
	h.expect(s, "q ok 11-15")
	offset := h.offsetOf(s)
	q = h.changed(q, 15, 1)
	h.put(q)
	h.answer(16, 17, q)
	h.expect(h.subscribe(Subscription{Offset: offset}), "q ok 16-17")
}

// lateChange has a subscriber read a query up to window 20, and returns the generation that took over after window 14.
func lateChange(t *testing.T, refresh int) (h *harness, old, next view.Query, s *Subscriber) {
	h, old, s = begin(t)
	h.answer(11, 20, old)
	h.expect(s, "q ok 11-20")
	return h, old, h.changed(old, 14, refresh), s
}

func TestAChangeThatIsHeardOfLateRepeatsNoWindow(t *testing.T) {
	h, old, q, s := lateChange(t, 1)
	h.answer(21, 22, old)
	h.put(q)
	h.answer(15, 25, q)
	h.expect(s, "q ok 21-22, q ok 23-25")
}

func TestASubscriberThatResumesFromAGatewayThatMissedAChangeRepeatsNoWindow(t *testing.T) {
	h, old, q, _ := lateChange(t, 1)
	h.put(q)
	h.answer(15, 25, q)
	h.expect(h.subscribe(Subscription{AfterOf: map[string]Position{"q": {After: testStart + 20, Key: old.Key}}}), "q ok 21-25")
}

func TestTheGapOfAGenerationThatWasNeverSeenRepeatsNoWindow(t *testing.T) {
	h, old, q, s := lateChange(t, 1)
	q = h.changed(q, 22, 1)
	h.put(q)
	h.answer(23, 24, q)
	for _, s := range []*Subscriber{s, h.subscribe(Subscription{AfterOf: map[string]Position{"q": {After: testStart + 20, Key: old.Key}}})} {
		h.expect(s, "q gap 21-22, q ok 23-24")
	}
}

func TestAPositionOutlastsAGenerationWithALongerRefresh(t *testing.T) {
	h, _, q, s := lateChange(t, 7)
	h.put(q)
	q = h.changed(q, 16, 1)
	h.put(q)
	h.answer(17, 22, q)
	h.expect(s, "q ok 21-22")
}

func TestAQueryThatIsHeardLateToHaveLeftAndMatchedAgainRepeatsNoWindow(t *testing.T) {
	h := newHarness(t, 500)
	labelled := func(q view.Query, road string) view.Query {
		q.Request = fmt.Appendf(nil, `{"labels": {"road": %q}}`, road)
		h.put(q)
		return q
	}
	selector, _ := labels.ParseSavedSelector("road=main")
	q := labelled(h.newQuery("q", 1, 1), "main")
	s := h.subscribe(Subscription{Selector: selector, LastGaps: true})
	h.answer(1, 20, q)
	q = labelled(h.changed(labelled(h.changed(q, 12, 1), "side"), 14, 1), "main")
	h.answer(15, 22, q)
	h.expect(s, "q ok 1-20, q ok 21-22")
}
