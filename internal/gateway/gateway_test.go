package gateway

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/schedule"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/wire"
)

// begin is a gateway that has run for a while, with a query whose windows up to 10 have been read.
func begin(t *testing.T) (*harness, view.Query, *Subscriber) {
	h := newHarness(t, 500)
	q := h.add("q", 1, 1)
	s := h.subscribe(Subscription{Live: true})
	h.answer(1, 10, q)
	h.expect(s, "q ok 1-10")
	return h, q, s
}

func TestAnswersOutOfOrderAreReadInOrder(t *testing.T) {
	h, q, s := begin(t)
	h.until(12.6)
	h.send(h.a, completeAnswer(q, 12))
	h.expect(s, "")
	h.send(h.b, completeAnswer(q, 11), completeAnswer(q, 12))
	h.expect(s, "q ok 11-12")
}

func TestARebuildingMergersIncompleteNeverBeatsItsReplicasAnswer(t *testing.T) {
	for _, patience := range []int64{0, 5000} {
		h := newHarness(t, 500)
		q := h.newQuery("q", 10, 1)
		q.Patience = patience
		h.put(q)
		s := h.subscribe(Subscription{})
		h.until(10.6 + float64(patience)/1000)
		h.send(h.a, incompleteAnswer(q, 10, 0.1, 2))
		h.send(h.a, incompleteAnswer(q, 10, 0.2, 2))
		h.until(h.now.Seconds() + 0.8)
		h.expect(s, "")
		h.send(h.b, completeAnswer(q, 10))
		h.expect(s, "q ok 10")
	}
}

func TestAnIncompleteIsHeldUntilPatienceEndsAndTheBestIsKept(t *testing.T) {
	h, q, s := begin(t)
	h.until(12)
	h.send(h.a, incompleteAnswer(q, 11, 0.75, 2))
	h.send(h.b, incompleteAnswer(q, 11, 0.25, 1, 2))
	h.until(15.9)
	h.expect(s, "")
	h.until(17)
	h.expect(s, "q incomplete 11")
	if e, _ := h.g.Latest("q"); e.Answer.Covered != 0.75 || !slices.Equal(e.Answer.Missing, []city.StationID{2}) {
		t.Errorf("kept %+v", e.Answer)
	}
}

func TestAWaitingQueryDelaysNoOther(t *testing.T) {
	h, q, s := begin(t)
	h.add("waits", 11, 1)
	h.answer(11, 14, q)
	h.expect(s, "q ok 11-14")
}

func TestGapsComeWhenEveryMergerIsDownAndAnswersAfterThem(t *testing.T) {
	h, q, s := begin(t)
	h.a.cut = true
	h.b.cut = true
	h.until(18.5)
	h.expect(s, "")
	h.until(30.5)
	h.expect(s, "q gap 11-22")
	h.a = &merger{name: "a", run: 3}
	h.b = &merger{name: "b", run: 4}
	h.answer(31, 40, q)
	h.expect(s, "q gap 23-30, q ok 31-40")
}

func TestAGatewayStartedWithoutMergersGivesGapsOnceToldTheTime(t *testing.T) {
	h, _, _ := begin(t)
	h.a.cut = true
	h.b.cut = true
	h.restart()
	s := h.subscribe(Subscription{After: testStart + 10})
	h.until(30)
	h.expect(s, "")
	h.g.SetClusterTime(h.clock(), (testStart + 30).Millis())
	h.until(30.5)
	h.expect(s, "q gap 11-22")
}

func TestAGatewayGivesGapsByATimeThatIsLongPastButIsNotReady(t *testing.T) {
	h, q, _ := begin(t)
	h.a.cut = true
	h.b.cut = true
	h.until(600)
	h.restart()
	s := h.subscribe(Subscription{After: testStart + 10})
	h.g.SetPassedTime(h.clock(), (testStart + 10).Millis())
	h.until(620.5)
	h.expect(s, "q gap 11-22")
	if h.g.Ready(h.clock()) == nil {
		t.Error("it takes old windows for the present ones")
	}
	h.a = &merger{name: "a", run: 3}
	h.b = &merger{name: "b", run: 4}
	h.answer(621, 640, q)
	h.expect(s, "q gap 23-620, q ok 621-640")
	if h.g.Ready(h.clock()) != nil {
		t.Error("it is not ready once seconds are sealed")
	}
}

func TestIncompletesFlowThoughNothingHasBeenSealedForLong(t *testing.T) {
	h := newHarness(t, 500)
	q := h.add("q", 1, 1)
	h.a.cut = true
	h.b.cut = true
	h.now = 600 * time.Second
	h.restart()
	s := h.subscribe(Subscription{After: testStart + 599})
	for end := 595; end <= 610; end++ {
		h.until(float64(end + 5))
		h.g.Receive(h.clock(), "a", &wire.Answers{Run: 1, Number: uint64(end - 594), Newest: testStart, Answers: new(incompleteAnswer(q, end, 0)).Append(nil)})
	}
	h.expect(s, "q incomplete 600-604")
}

func TestALongGraceMakesNoGaps(t *testing.T) {
	h := newHarness(t, 45_000)
	q := h.add("q", 1, 1)
	s := h.subscribe(Subscription{})
	h.answer(1, 30, q)
	h.expect(s, "q ok 1-30")
}

func TestAPausedGatewayReplaysInsteadOfGivingGaps(t *testing.T) {
	h, q, s := begin(t)
	h.a.cut = true
	h.b.cut = true
	for end := 11; end <= 200; end++ {
		h.now += time.Second
		h.send(h.a, completeAnswer(q, end))
	}
	h.a.cut = false
	h.b.cut = false
	h.answer(201, 205, q)
	h.expect(s, "q ok 11-205")
}

func TestABriefCutMakesNoGaps(t *testing.T) {
	h, q, s := begin(t)
	h.a.cut = true
	h.b.cut = true
	h.answer(11, 17, q)
	h.a.cut = false
	h.b.cut = false
	h.answer(18, 25, q)
	h.expect(s, "q ok 11-25")
}

func TestAFreshGatewayStreamsLiveWhileAResumingSubscriberWaitsForTheReplay(t *testing.T) {
	h, q, _ := begin(t)
	h.answer(11, 200, q)
	h.a.slow = true
	h.b.slow = true
	h.restart()
	resumed := h.subscribe(Subscription{After: testStart + 20})
	h.answer(201, 201, q)
	live := h.subscribe(Subscription{Live: true})
	h.answer(202, 208, q)
	h.expect(live, "q ok 202-208")
	h.expect(resumed, "")
	h.a.slow = false
	h.answer(209, 212, q)
	h.expect(resumed, "q ok 21-212")
}

func TestAReplayThatNeverEndsIsGivenUp(t *testing.T) {
	h, q, _ := begin(t)
	h.a.slow = true
	h.b.slow = true
	h.restart()
	s := h.subscribe(Subscription{})
	h.answer(11, 25, q)
	h.expect(s, "q gap 1-10, q ok 11-25")
}

func TestAnswersThatComeBeforeTheirQueryAreKept(t *testing.T) {
	h, _, s := begin(t)
	h.drop("q")
	late := h.newQuery("late", 11, 1)
	h.answer(11, 40, late)
	h.put(late)
	h.expect(s, "late ok 11-40")
	if h.g.orphans.bytes != 0 {
		t.Errorf("%d bytes of orphans are left", h.g.orphans.bytes)
	}
}

func TestAStalledSubscriberGetsAGapAndThenFiveMinutes(t *testing.T) {
	h, q, stalled := begin(t)
	fast := h.subscribe(Subscription{After: testStart + 10})
	h.answer(11, 300, q)
	h.expect(fast, "q ok 11-300")
	h.answer(301, 600, q)
	h.expect(fast, "q ok 301-600")
	h.expect(stalled, "q gap 11-273, q ok 274-600")
}

func TestALiveSubscriberStartsANewQueryAtItsFirstWindow(t *testing.T) {
	h, q, _ := begin(t)
	h.answer(11, 30, q)
	young := h.add("young", 31, 1)
	h.answer(31, 35, q, young)
	s := h.subscribe(Subscription{Live: true})
	h.answer(36, 36, q, young)
	h.expect(s, "q ok 36, young ok 31-36")
}

func TestATimeBeforeTheFirstWindowMakesNoGap(t *testing.T) {
	h := newHarness(t, 500)
	q := h.add("q", 7, 7)
	h.answer(1, 21, q)
	h.expect(h.subscribe(Subscription{After: -5}), "q ok 7-21")
	h.expect(h.subscribe(Subscription{After: testStart + 13}), "q ok 14-21")
	h.expect(h.subscribe(Subscription{After: testStart + 14}), "q ok 21")
}

func TestADeletedQueryIsReadToItsEndBeforeANewOneWithItsID(t *testing.T) {
	h, _, _ := begin(t)
	s := h.subscribe(Subscription{Queries: []string{"q", "q"}})
	h.drop("q")
	q := h.add("q", 12, 1)
	h.answer(12, 13, q)
	h.expect(s, "q ok 1-10, q ok 12-13")
	h.drop("q")
	h.expect(s, "")
	if !s.Ended() {
		t.Error("the subscriber goes on without queries")
	}
}

func TestAnOffsetIsHeldBackByAWaitingQueryButNotByARareOne(t *testing.T) {
	h, q, s := begin(t)
	h.add("rare", 3600, 3600)
	h.add("waits", 12, 1)
	h.answer(11, 14, q)
	drain(s)
	if m := s.Offset(h.clock()); m.After != testStart+11 {
		t.Errorf("the offset is after %d", m.After-testStart)
	}
}

func TestAnOffsetSkipsNothingOfAQueryThatItsGatewayDidNotKnow(t *testing.T) {
	h, q, s := begin(t)
	late := h.newQuery("late", 11, 1)
	h.answer(11, 14, q, late)
	drain(s)
	offset, err := ParseOffset(string(s.Offset(h.clock()).Append(nil)))
	if err != nil {
		t.Fatal(err)
	}
	h.put(late)
	h.expect(h.subscribe(Subscription{Offset: offset}), "late ok 11-14")
}

func TestAnOffsetFromAGatewayThatKnewNoQuerySkipsNothingOfTheFirst(t *testing.T) {
	h := newHarness(t, 500)
	first := h.newQuery("first", 1, 1)
	h.answer(1, 4, first)
	offset := h.subscribe(Subscription{}).Offset(h.clock())
	h.put(first)
	h.expect(h.subscribe(Subscription{Offset: offset}), "first ok 1-4")
}

func TestAOneOffQuestionAboutThePastIsAnsweredOnlyToItsAsker(t *testing.T) {
	h, q, all := begin(t)
	once := h.newQuery("once", -2000, 1)
	once.Once = true
	asker := h.subscribe(Subscription{Queries: []string{"once"}})
	h.put(once)
	h.answer(11, 14, q)
	h.expect(asker, "")
	h.send(h.a, completeAnswer(once, -2000))
	h.answer(15, 40, q)
	h.expect(asker, "once ok -2000")
	h.expect(all, "q ok 11-40")
}

func TestAnswersOfTheWrongShapeAreIgnored(t *testing.T) {
	h := newHarness(t, 500)
	q := h.add("q", 2, 2)
	s := h.subscribe(Subscription{})
	short := completeAnswer(q, 2)
	short.Values = short.Values[:1]
	h.send(h.a, short, completeAnswer(q, 3), completeAnswer(q, 0))
	h.expect(s, "")
	h.send(h.a, answer.Answer{Query: q.Key, End: testStart + 2, Status: answer.Empty}, answer.Answer{Query: q.Key, End: testStart + 4, Status: answer.Withheld})
	h.expect(s, "q empty 2, q withheld 4")
}

func TestCellSpeedsAreFetchedOnceForAllCallersAndFailOverToTheReplica(t *testing.T) {
	h, _, _ := begin(t)
	var got []*wire.CellSpeedsReply
	look := func() { h.g.CellSpeeds(h.clock(), func(s *wire.CellSpeedsReply) { got = append(got, s) }) }
	h.a.cut = true
	look()
	h.until(12)
	look()
	look()
	h.until(12.2)
	look()
	if len(got) != 4 || len(got[0].Silent) != 3 || len(got[1].Cells) != 1 || got[3] != got[1] {
		t.Errorf("got %+v", got)
	}
}

func TestAWindowFromBeforeTheGatewayBeganIsNotBlamedOnTheMergers(t *testing.T) {
	h, q, _ := begin(t)
	h.a = &merger{name: "a", run: 3}
	h.b = &merger{name: "b", run: 4}
	h.restart()
	s := h.subscribe(Subscription{})
	h.until(25)
	h.answer(25, 25, q)
	if e := drain(s); len(e) != 2 || e[0].Gap != Expired || e[0].Answer.End != testStart+10 || e[1].Gap != Unanswered {
		t.Errorf("got %+v", e)
	}
}

func TestAStalledSubscriberHoldsOnlySoManyDeletedQueries(t *testing.T) {
	h, q, stalled := begin(t)
	h.g.Memory = 40 * MemoryFor(&q, schedule.New(500, 60, 3600))
	reading := h.subscribe(Subscription{Queries: []string{"churn"}})
	for range 100 {
		churn := h.add("churn", 11, 1)
		h.answer(11, 11, churn)
		h.drop("churn")
		h.expect(reading, "churn ok 11")
	}
	if len(stalled.cursors) > 20 {
		t.Errorf("it holds %d queries", len(stalled.cursors))
	}
	h.answer(11, 12, q)
	if events := drain(stalled); events[len(events)-1].Answer.End != testStart+12 || h.g.unread != 0 {
		t.Errorf("%d bytes are held after %+v", h.g.unread, events)
	}
}

func TestABatchThatIsDividedAmongLanesSettlesEveryWindowOnce(t *testing.T) {
	h := newHarness(t, 500)
	queries := make([]view.Query, 3000)
	for i := range queries {
		queries[i] = h.newQuery(fmt.Sprint("q", i), 1, 1)
	}
	h.put(queries[1:]...)
	s := h.subscribe(Subscription{})
	var answers []answer.Answer
	for _, end := range []int{2, 1, 3, 2} {
		for _, q := range queries {
			answers = append(answers, completeAnswer(q, end))
		}
	}
	h.send(h.a, answers...)
	if cap(h.g.lanes[mostLanes-1].incoming) == 0 {
		t.Fatal("the batch was too small")
	}
	h.put(queries[0])
	read := map[string][]reading.Second{}
	for _, e := range drain(s) {
		read[e.Query.ID] = append(read[e.Query.ID], e.Answer.End-testStart)
	}
	for _, q := range queries {
		if !slices.Equal(read[q.ID], []reading.Second{1, 2, 3}) {
			t.Fatalf("of %s it read %v", q.ID, read[q.ID])
		}
	}
	if complete := h.g.counts.Complete; complete != 3*uint64(len(queries)) {
		t.Errorf("%d windows were counted", complete)
	}
}

func TestAGatewayRefusesAFirstViewWhoseQueriesDoNotFit(t *testing.T) {
	v := &view.View{Queries: map[string]*view.Query{"a": {Kept: 600}}, Deleted: map[string]view.Deleted{"row": {Query: &view.Query{Kept: 600}}}}
	for memory, fits := range map[int]bool{0: true, 1000: false, 1200: true} {
		if err := (&Gateway{Memory: memory}).checkFit(v); (err == nil) != fits || err != nil && !strings.Contains(err.Error(), "--memory-mb") {
			t.Errorf("with %d bytes: %v", memory, err)
		}
	}
}
