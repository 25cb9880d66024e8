package gateway

import (
	"slices"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/wire"
)

// begin is a gateway that has run for a while, with a query whose windows up to 10 have been read.
func begin(t *testing.T) (*rig, view.Query, *Subscriber) {
	r := newRig(t, 500)
	q := r.add("q", 1, 1)
	s := r.subscribe(Subscription{Live: true})
	r.answer(1, 10, q)
	r.expect(s, "q ok 1-10")
	return r, q, s
}

func TestAnswersOutOfOrderAreReadInOrder(t *testing.T) {
	r, q, s := begin(t)
	r.until(12.6)
	r.say(r.a, whole(q, 12))
	r.expect(s, "")
	r.say(r.b, whole(q, 11), whole(q, 12))
	r.expect(s, "q ok 11-12")
}

func TestARebuildingMergersIncompleteNeverBeatsItsTwinsAnswer(t *testing.T) {
	for _, patience := range []int64{0, 5000} {
		r := newRig(t, 500)
		q := r.draft("q", 10, 1)
		q.Patience = patience
		r.put(q)
		s := r.subscribe(Subscription{})
		r.until(10.6 + float64(patience)/1000)
		r.say(r.a, partial(q, 10, 0.1, 2))
		r.say(r.a, partial(q, 10, 0.2, 2))
		r.until(r.now.Seconds() + 0.8)
		r.expect(s, "")
		r.say(r.b, whole(q, 10))
		r.expect(s, "q ok 10")
	}
}

func TestAnIncompleteIsHeldUntilPatienceEndsAndTheBestIsKept(t *testing.T) {
	r, q, s := begin(t)
	r.until(12)
	r.say(r.a, partial(q, 11, 0.75, 2))
	r.say(r.b, partial(q, 11, 0.25, 1, 2))
	r.until(15.9)
	r.expect(s, "")
	r.until(17)
	r.expect(s, "q incomplete 11")
	if e, _ := r.g.Latest("q"); e.Answer.Covered != 0.75 || !slices.Equal(e.Answer.Missing, []city.StationID{2}) {
		t.Errorf("kept %+v", e.Answer)
	}
}

func TestAWaitingQueryDelaysNoOther(t *testing.T) {
	r, q, s := begin(t)
	r.add("waits", 11, 1)
	r.answer(11, 14, q)
	r.expect(s, "q ok 11-14")
}

func TestGapsComeWhenEveryMergerIsDownAndAnswersAfterThem(t *testing.T) {
	r, q, s := begin(t)
	r.a.cut, r.b.cut = true, true
	r.until(18.5)
	r.expect(s, "")
	r.until(30.5)
	r.expect(s, "q gap 11-22")
	r.a, r.b = &merger{name: "a", run: 3}, &merger{name: "b", run: 4}
	r.answer(31, 40, q)
	r.expect(s, "q gap 23-30, q ok 31-40")
}

func TestAGatewayStartedWithoutMergersGivesGapsOnceToldTheTime(t *testing.T) {
	r, _, _ := begin(t)
	r.a.cut, r.b.cut = true, true
	r.restart()
	s := r.subscribe(Subscription{After: epoch + 10})
	r.until(30)
	r.expect(s, "")
	r.g.SetClusterTime(r.clock(), (epoch + 30).Millis())
	r.until(30.5)
	r.expect(s, "q gap 11-22")
}

func TestIncompletesFlowThoughNothingHasBeenSealedForLong(t *testing.T) {
	r := newRig(t, 500)
	q := r.add("q", 1, 1)
	r.a.cut, r.b.cut = true, true
	r.now = 600 * time.Second
	r.restart()
	s := r.subscribe(Subscription{After: epoch + 599})
	for end := 595; end <= 610; end++ {
		r.until(float64(end + 5))
		r.g.Receive(r.clock(), "a", &wire.Answers{Run: 1, Number: uint64(end - 594), Newest: epoch, Answers: new(partial(q, end, 0)).Append(nil)})
	}
	r.expect(s, "q incomplete 600-604")
}

func TestALongGraceMakesNoGaps(t *testing.T) {
	r := newRig(t, 45_000)
	q := r.add("q", 1, 1)
	s := r.subscribe(Subscription{})
	r.answer(1, 30, q)
	r.expect(s, "q ok 1-30")
}

func TestAPausedGatewayRecallsInsteadOfGivingGaps(t *testing.T) {
	r, q, s := begin(t)
	r.a.cut, r.b.cut = true, true
	for end := 11; end <= 200; end++ {
		r.now += time.Second
		r.say(r.a, whole(q, end))
	}
	r.a.cut, r.b.cut = false, false
	r.answer(201, 205, q)
	r.expect(s, "q ok 11-205")
}

func TestABriefCutMakesNoGaps(t *testing.T) {
	r, q, s := begin(t)
	r.a.cut, r.b.cut = true, true
	r.answer(11, 17, q)
	r.a.cut, r.b.cut = false, false
	r.answer(18, 25, q)
	r.expect(s, "q ok 11-25")
}

func TestAFreshGatewayStreamsLiveWhileAResumingSubscriberWaitsForTheRecall(t *testing.T) {
	r, q, _ := begin(t)
	r.answer(11, 200, q)
	r.a.slow, r.b.slow = true, true
	r.restart()
	resumed := r.subscribe(Subscription{After: epoch + 20})
	r.answer(201, 201, q)
	live := r.subscribe(Subscription{Live: true})
	r.answer(202, 208, q)
	r.expect(live, "q ok 202-208")
	r.expect(resumed, "")
	r.a.slow = false
	r.answer(209, 212, q)
	r.expect(resumed, "q ok 21-212")
}

func TestARecallThatNeverEndsIsGivenUp(t *testing.T) {
	r, q, _ := begin(t)
	r.a.slow, r.b.slow = true, true
	r.restart()
	s := r.subscribe(Subscription{})
	r.answer(11, 25, q)
	r.expect(s, "q gap 1-10, q ok 11-25")
}

func TestAnswersThatComeBeforeTheirQueryAreKept(t *testing.T) {
	r, _, s := begin(t)
	r.drop("q")
	late := r.draft("late", 11, 1)
	r.answer(11, 40, late)
	r.put(late)
	r.expect(s, "late ok 11-40")
	if r.g.orphans.bytes != 0 {
		t.Errorf("%d bytes of orphans are left", r.g.orphans.bytes)
	}
}

func TestAStalledSubscriberGetsAGapAndThenFiveMinutes(t *testing.T) {
	r, q, stalled := begin(t)
	brisk := r.subscribe(Subscription{After: epoch + 10})
	r.answer(11, 300, q)
	r.expect(brisk, "q ok 11-300")
	r.answer(301, 600, q)
	r.expect(brisk, "q ok 301-600")
	r.expect(stalled, "q gap 11-273, q ok 274-600")
}

func TestALiveSubscriberStartsAYoungQueryAtItsFirstWindow(t *testing.T) {
	r, q, _ := begin(t)
	r.answer(11, 30, q)
	young := r.add("young", 31, 1)
	r.answer(31, 35, q, young)
	s := r.subscribe(Subscription{Live: true})
	r.answer(36, 36, q, young)
	r.expect(s, "q ok 36, young ok 31-36")
}

func TestATimeBeforeTheFirstWindowMakesNoGap(t *testing.T) {
	r := newRig(t, 500)
	q := r.add("q", 7, 7)
	r.answer(1, 21, q)
	r.expect(r.subscribe(Subscription{After: -5}), "q ok 7-21")
	r.expect(r.subscribe(Subscription{After: epoch + 13}), "q ok 14-21")
	r.expect(r.subscribe(Subscription{After: epoch + 14}), "q ok 21")
}

func TestADeletedQueryIsReadToItsEndBeforeItsNamesake(t *testing.T) {
	r, _, _ := begin(t)
	s := r.subscribe(Subscription{Queries: []string{"q", "q"}})
	r.drop("q")
	q := r.add("q", 12, 1)
	r.answer(12, 13, q)
	r.expect(s, "q ok 1-10, q ok 12-13")
	r.drop("q")
	if r.expect(s, ""); !s.Ended() {
		t.Error("the subscriber goes on without queries")
	}
}

func TestAMarkIsHeldBackByAWaitingQueryButNotByARareOne(t *testing.T) {
	r, q, s := begin(t)
	r.add("rare", 3600, 3600)
	r.add("waits", 12, 1)
	r.answer(11, 14, q)
	drain(s)
	if m := s.Offset(r.clock()); m.After != epoch+11 {
		t.Errorf("the mark is after %d", m.After-epoch)
	}
}

func TestAMarkSkipsNothingOfAQueryThatItsGatewayDidNotKnow(t *testing.T) {
	r, q, s := begin(t)
	late := r.draft("late", 11, 1)
	r.answer(11, 14, q, late)
	drain(s)
	mark, err := ParseOffset(string(s.Offset(r.clock()).Append(nil)))
	if err != nil {
		t.Fatal(err)
	}
	r.put(late)
	r.expect(r.subscribe(Subscription{Offset: mark}), "late ok 11-14")
}

func TestAMarkFromAGatewayThatKnewNoQuerySkipsNothingOfTheFirst(t *testing.T) {
	r := newRig(t, 500)
	first := r.draft("first", 1, 1)
	r.answer(1, 4, first)
	mark := r.subscribe(Subscription{}).Offset(r.clock())
	r.put(first)
	r.expect(r.subscribe(Subscription{Offset: mark}), "first ok 1-4")
}

func TestAOneOffQuestionAboutThePastIsAnsweredOnlyToItsAsker(t *testing.T) {
	r, q, all := begin(t)
	once := r.draft("once", -2000, 1)
	once.Once = true
	asker := r.subscribe(Subscription{Queries: []string{"once"}})
	r.put(once)
	r.answer(11, 14, q)
	r.expect(asker, "")
	r.say(r.a, whole(once, -2000))
	r.answer(15, 40, q)
	r.expect(asker, "once ok -2000")
	r.expect(all, "q ok 11-40")
}

func TestAnswersOfTheWrongShapeAreIgnored(t *testing.T) {
	r := newRig(t, 500)
	q := r.add("q", 2, 2)
	s := r.subscribe(Subscription{})
	short := whole(q, 2)
	short.Values = short.Values[:1]
	r.say(r.a, short, whole(q, 3), whole(q, 0))
	r.expect(s, "")
	r.say(r.a, answer.Answer{Query: q.Key, End: epoch + 2, Status: answer.Empty}, answer.Answer{Query: q.Key, End: epoch + 4, Status: answer.Withheld})
	r.expect(s, "q empty 2, q withheld 4")
}

func TestTheMapIsSurveyedOnceForAllWhoLookAndMovesToTheTwin(t *testing.T) {
	r, _, _ := begin(t)
	var got []*wire.CellSpeedsReply
	look := func() { r.g.CellSpeeds(r.clock(), func(s *wire.CellSpeedsReply) { got = append(got, s) }) }
	r.a.cut = true
	look()
	r.until(12)
	look()
	look()
	r.until(12.2)
	look()
	if len(got) != 4 || len(got[0].Silent) != 3 || len(got[1].Cells) != 1 || got[3] != got[1] {
		t.Errorf("got %+v", got)
	}
}

func TestAWindowFromBeforeTheGatewayBeganIsNotBlamedOnTheMergers(t *testing.T) {
	r, q, _ := begin(t)
	r.a, r.b = &merger{name: "a", run: 3}, &merger{name: "b", run: 4}
	r.restart()
	s := r.subscribe(Subscription{})
	r.until(25)
	r.answer(25, 25, q)
	if e := drain(s); len(e) != 2 || e[0].Gap != Forgotten || e[0].Answer.End != epoch+10 || e[1].Gap != Unanswered {
		t.Errorf("got %+v", e)
	}
}
