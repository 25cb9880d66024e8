package gateway

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/gridline/gridline/internal/model/labels"
	"github.com/gridline/gridline/internal/model/view"
)

func ofTeam(q view.Query, team string) view.Query {
	q.Request = []byte(`{"labels":{"team":"` + team + `"}}`)
	return q
}

// beginSelected returns a query whose windows after 10 are waiting at 15, a subscriber that has read the others, and two ways for it to resume.
func beginSelected(t *testing.T) (h *harness, q view.Query, s *Subscriber, byID, byPosition Subscription) {
	h = newHarness(t, 500)
	q = ofTeam(h.newQuery("q", 1, 1), "roads")
	q.Patience = 3600_000
	h.put(q)
	selector, err := labels.ParseSelector("team=roads")
	if err != nil {
		t.Fatal(err)
	}
	byID = Subscription{Selector: selector, LastGaps: true}
	s, byPosition = h.subscribe(byID), byID
	h.answer(1, 10, q)
	h.expect(s, "q ok 1-10")
	byID.Offset, byPosition.AfterOf = h.offsetOf(s), map[string]Position{"q": {After: testStart + 10, Key: q.Key}}
	h.until(15.9)
	return h, q, s, byID, byPosition
}

func TestAQueryThatLeavesAStreamEndsWithAGap(t *testing.T) {
	for name, leave := range map[string]func(*harness, view.Query){
		"deleted":    func(h *harness, _ view.Query) { h.drop("q") },
		"relabelled": func(h *harness, q view.Query) { h.put(ofTeam(h.changed(q, 10, 1), "transit")) },
		"replaced":   func(h *harness, _ view.Query) { h.add("q", 16, 1) },
	} {
		t.Run(name, func(t *testing.T) {
			h, q, s, byID, byPosition := beginSelected(t)
			leave(h, q)
			h.until(20)
			for _, each := range []*Subscriber{s, h.subscribe(byID), h.subscribe(byPosition)} {
				h.expect(each, "q gap 11-15")
			}
			owed := h.g.OwesGap(byPosition)
			byID.Offset, byPosition.AfterOf = h.offsetOf(s), map[string]Position{"q": {After: testStart + 15, Key: q.Key}}
			if !owed || h.g.OwesGap(byID) || h.g.OwesGap(byPosition) || h.g.unread != 0 {
				t.Errorf("the gap must be owed until it is read, and %d bytes count as unread", h.g.unread)
			}
		})
	}
}

func TestAQueryThatIsReplacedWhileItsSubscriberIsAwayLeavesNoHole(t *testing.T) {
	h, _, _, byID, byPosition := beginSelected(t)
	again := ofTeam(h.newQuery("q", 15, 1), "roads")
	h.drop("q")
	h.put(again)
	h.answer(15, 17, again)
	h.expect(h.subscribe(byID), "q gap 11-14, q ok 15-17")
	h.restart()
	h.answer(18, 20, again)
	h.expect(h.subscribe(byPosition), "q gap 11-14, q ok 15-20")
	byPosition.AfterOf["q"] = Position{After: testStart + 10}
	h.expect(h.subscribe(byPosition), "q gap 11-14, q ok 15-20")
}

func TestAGatewayThatStartedAfterAQueryStoppedMatchingGivesItsGap(t *testing.T) {
	h, q, _, _, byPosition := beginSelected(t)
	h.put(ofTeam(h.changed(q, 15, 1), "transit"))
	h.restart()
	h.expect(h.subscribe(byPosition), "q gap 11-15")
}

func TestAQueryThatMatchesAgainHasEachGapOnce(t *testing.T) {
	h, q, _, byID, _ := beginSelected(t)
	for _, team := range []string{"transit", "roads"} {
		q = ofTeam(h.changed(q, 15, 1), team)
		h.put(q)
	}
	h.expect(h.subscribe(byID), "q gap 11-15")
	h.drop("q")
	h.expect(h.subscribe(byID), "q gap 11-15")
}

func TestAStalledSubscriberGetsAGapForTheAnswersOfADeletedQueryThatAreFreed(t *testing.T) {
	h, q, stalled, _, _ := beginSelected(t)
	h.answer(11, 15, q)
	h.g.Memory = 8 * remainsBytes
	h.drop("q")
	h.add("other", 16, 1)
	h.expect(stalled, "q gap 11-15")
}

func TestASubscriberResumesAfterManyQueriesWereDeleted(t *testing.T) {
	const deleted = 40
	h := newHarness(t, 500)
	positions := map[string]Position{}
	for i := range deleted {
		q := h.newQuery(fmt.Sprint("q", i), 1, 1)
		h.put(q)
		positions[q.ID] = Position{After: testStart + 1, Key: q.Key}
	}
	h.answer(1, 5, h.add("stays", 1, 1))
	for id := range positions {
		h.drop(id)
	}
	events := make([]Event, 2*deleted)
	for _, e := range events[:h.subscribe(Subscription{AfterOf: positions, LastGaps: true}).Read(events)] {
		if e.Gap == Deleted {
			delete(positions, e.Query.ID)
		}
	}
	if len(positions) > 0 {
		t.Errorf("%d queries have ended without a gap", len(positions))
	}
}

func TestAGatewayThatStartedAfterADeletionGivesItsGap(t *testing.T) {
	h, _, _, _, byPosition := beginSelected(t)
	h.drop("q")
	h.restart()
	h.expect(h.subscribe(byPosition), "q gap 11-15")
}

func TestAQueryThatMatchesAgainRepeatsNoWindowOfItsGap(t *testing.T) {
	h, q, s, _, byPosition := beginSelected(t)
	stalled := h.subscribe(byPosition)
	byPosition.AfterOf = map[string]Position{"q": {After: testStart + 15, Key: q.Key}}
	q = ofTeam(h.changed(q, 10, 1), "transit")
	h.put(q)
	h.expect(s, "q gap 11-15")
	q = ofTeam(h.changed(q, 12, 1), "roads")
	h.put(q)
	h.answer(13, 17, q)
	h.expect(s, "q ok 16-17")
	h.expect(h.subscribe(byPosition), "q ok 16-17")
	h.expect(stalled, "q gap 11-12, q ok 13-17")
}

func TestAPositionFromBeforeAQueryWasMadeProvesNoDeletion(t *testing.T) {
	h := newHarness(t, 500)
	h.until(15.9)
	h.add("q", 16, 1)
	events := make([]Event, 1)
	h.subscribe(Subscription{LastGaps: true, AfterOf: map[string]Position{"q": {After: testStart + 10}}}).Read(events)
	if events[0].Gap != NotYetMade {
		t.Errorf("the gap says %q", events[0].Gap)
	}
}

func TestAGatewayThatStartedAfterAReplacementInventsNoWindows(t *testing.T) {
	h := newHarness(t, 500)
	q := h.add("q", 20, 20)
	h.answer(20, 25, q)
	h.drop("q")
	h.add("q", 26, 1)
	h.restart()
	h.expect(h.subscribe(Subscription{AfterOf: map[string]Position{"q": {After: testStart + 20, Key: q.Key}}, LastGaps: true}), "")
}

func TestAQueryThatMatchesAgainAndIsChangedRepeatsNoWindowOfItsGap(t *testing.T) {
	h, q, stalled, _, _ := beginSelected(t)
	q = ofTeam(h.changed(q, 10, 1), "transit")
	h.put(q)
	again := ofTeam(h.changed(q, 12, 1), "roads")
	h.put(again)
	h.answer(13, 13, again)
	renamed := ofTeam(h.changed(again, 13, 1), "roads")
	h.put(renamed)
	h.answer(14, 17, renamed)
	h.expect(stalled, "q gap 11-12, q ok 13, q ok 14-17")
}

func TestALastGapStatesTheAreaAndWindowOfItsOwnQuery(t *testing.T) {
	h, q, _, _, byPosition := beginSelected(t)
	was := *h.g.Query("q")
	other := ofTeam(h.newQuery("q", 16, 1), "roads")
	other.Window, other.Epsilon, other.Area[0][0][1].X = 60, 0.05, 900
	h.put(other)
	h.restart()
	events := drain(h.subscribe(byPosition))
	if got := events[0].Query; len(events) != 1 || got.Key != q.Key || got.Digest != was.Digest || got.BBox != was.BBox || got.Window != q.Window || got.Epsilon != q.Epsilon {
		t.Errorf("read %d events, the first %s", len(events), events[0].AppendJSON(nil))
	}
}

func TestAGatewayThatWasBehindGivesTheGapsOfGenerationsThatItNeverHad(t *testing.T) {
	h, q, s, _, _ := beginSelected(t)
	u := &view.Update{Queries: view.Changes[string, *view.Query]{Drop: []string{"q", "brief"}}}
	h.noteEnd(u, new(ofTeam(h.changed(q, 12, 2), "roads")), nil)
	h.noteEnd(u, new(ofTeam(h.newQuery("brief", 14, 1), "roads")), nil)
	delete(h.view.Queries, "q")
	h.until(30)
	h.applyView(u)
	h.expect(s, "brief gap 14-15, q gap 11-12, q gap 14")
}

func TestTheRecordOfADeletionThatWasCutShortEndsNothing(t *testing.T) {
	h, q, _, _, byPosition := beginSelected(t)
	u := &view.Update{}
	h.noteEnd(u, &q, nil)
	h.applyView(u)
	h.answer(11, 17, q)
	h.expect(h.subscribe(byPosition), "q ok 11-17")
	h.drop("q")
	h.expect(h.subscribe(byPosition), "q gap 11-17")
}

func TestAnEndThatTheCoordinatorsHaveForgottenStillGetsANotice(t *testing.T) {
	for want, leave := range map[Reason]func(*harness, view.Query) view.Query{
		Relabelled: func(h *harness, q view.Query) view.Query { return ofTeam(h.changed(q, 15, 1), "transit") },
		NotYetMade: func(h *harness, _ view.Query) view.Query { return ofTeam(h.newQuery("q", 16, 1), "roads") },
	} {
		h, q, _, _, byPosition := beginSelected(t)
		next := leave(h, q)
		h.put(next)
		h.applyView(&view.Update{Records: view.Changes[string, []byte]{Drop: slices.Collect(maps.Keys(h.view.Records))}})
		h.expect(h.subscribe(byPosition), "q gap 11-15")
		if e := drain(h.subscribe(byPosition))[0]; e.Gap != want || e.Query.Key != next.FirstKey() || len(h.g.ended.byID) > 0 {
			t.Errorf("read %s, with the remains of %d ids", e.AppendJSON(nil), len(h.g.ended.byID))
		}
	}
}

func TestASubscriberThatBeganAfterADeletionHearsNothingOfIt(t *testing.T) {
	h := newHarness(t, 500)
	q := h.add("q", 1, 1)
	h.answer(1, 15, q, h.add("gone", 1, 1))
	h.drop("gone")
	h.restart()
	h.answer(16, 20, q)
	offset := h.offsetOf(h.subscribe(Subscription{Live: true, LastGaps: true}))
	h.expect(h.subscribe(Subscription{Offset: offset, LastGaps: true}), "")
}
