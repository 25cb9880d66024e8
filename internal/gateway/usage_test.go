package gateway

import (
	"testing"

	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/wire"
)

func skippedAnswer(q view.Query, end int) answer.Answer {
	return answer.Answer{Query: q.Key, End: completeAnswer(q, end).End, Status: answer.Skipped, Shortage: answer.ShortOfMemory}
}

func TestAWindowThatBothMergersSkipIsAGapAtOnceWithTheReason(t *testing.T) {
	h, q, s := begin(t)
	h.until(11.8)
	h.send(h.a, skippedAnswer(q, 11))
	h.expect(s, "")
	h.send(h.b, skippedAnswer(q, 11))
	if events := drain(s); len(events) != 1 || events[0].Gap != NoMemory {
		t.Errorf("read %+v", events)
	}
}

func TestAnyAnswerOfTheOtherMergerBeatsASkip(t *testing.T) {
	h, q, s := begin(t)
	h.until(13.8)
	h.send(h.a, skippedAnswer(q, 11), skippedAnswer(q, 12), skippedAnswer(q, 13))
	h.send(h.b, completeAnswer(q, 11), incompleteAnswer(q, 12, 0, 2))
	h.until(19.5)
	if events := drain(s); len(events) != 3 || events[0].Status() != "ok" || events[1].Status() != "incomplete" || events[2].Gap != NoMemory {
		t.Errorf("read %+v", events)
	}
}

func TestAQuerysUsageIsTheSumOverItsTerritories(t *testing.T) {
	h, q, _ := begin(t)
	h.applyView(&view.Update{Layouts: view.Changes[int64, view.Layout]{Put: map[int64]view.Layout{7: {}}}})
	for _, m := range []*wire.QueryUsages{
		{Layout: 7, Queries: []wire.QueryUsage{{Key: q.Key, Bytes: 100}}},
		{Layout: 7, Queries: []wire.QueryUsage{{Key: q.Key, Bytes: 1}}},
		{Layout: 7, Territory: 1, Queries: []wire.QueryUsage{{Key: q.Key, Bytes: 2, Service: answer.Deferred}}},
		{Layout: 6, Queries: []wire.QueryUsage{{Key: q.Key, Bytes: 100}}},
	} {
		h.deliver(h.a, m)
	}
	if u := h.g.Usage("q"); u == nil || u.Bytes != 3 || u.Service != answer.Deferred {
		t.Errorf("the usage is %+v", u)
	}
}
