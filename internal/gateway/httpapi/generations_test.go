package httpapi

import (
	"bufio"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/view"
)

// resumeAhead has a subscriber resume the queries "ahead" and "level", having read a greater generation of the first than the gateway has.
// The leader says nothing until it is let go. By then the subscriber has had an answer of the second, and none of the first.
func resumeAhead(t *testing.T) (r *harness, lines *bufio.Scanner, greater view.Query, letGo func()) {
	r, greater, letGo = startBehind(t)
	body := fmt.Sprintf(`{"after_ms":0,"after_ms_of":{"ahead":%d},"generation_of":{"ahead":%d},"keep_alive_ms":20}`, (testStart + 1).Millis(), greater.Key)
	lines = bufio.NewScanner(r.request("POST", "/v1/answers", body, "Content-Type", "application/json").Body)
	for end := 1; end <= 2; end++ {
		if _, a := nextEvent(lines); a.Query != "level" {
			t.Fatalf("a generation that may have been replaced is streamed: %+v", a)
		}
		r.send(r.ok("level", 2, 100))
	}
	return r, lines, greater, letGo
}

// startBehind starts a gateway with those two queries and a silent leader, and returns the generation that it lacks.
func startBehind(t *testing.T) (r *harness, greater view.Query, letGo func()) {
	r = newHarness(t, 1)
	r.add("ahead", "level")
	r.must(r.gateways[0].backend.catchUp(t.Context()))
	r.send(r.ok("ahead", 1, 100), r.ok("ahead", 2, 100), r.ok("level", 1, 100))
	silent := make(chan struct{})
	r.mu.Lock()
	greater = *r.view.Queries["ahead"]
	greater.Key += 1 << 30
	r.arriving = func(*control.Request) {
		r.mu.Unlock()
		defer r.mu.Lock()
		select {
		case <-silent:
		case <-t.Context().Done():
		}
	}
	r.mu.Unlock()
	return r, greater, func() { close(silent) }
}

func TestAGatewayThatIsBehindStreamsNoReplacedGeneration(t *testing.T) {
	r, lines, greater, letGo := resumeAhead(t)
	r.mu.Lock()
	r.commit(&view.Update{Queries: view.Changes[string, *view.Query]{Put: map[string]*view.Query{"ahead": &greater}}})
	r.mu.Unlock()
	letGo()
	r.must(r.gateways[0].backend.catchUp(t.Context()))
	r.send(r.ok("ahead", 2, 100))
	if _, a := nextEvent(lines); a.Generation != greater.Key || a.EndMS != (testStart+2).Millis() {
		t.Errorf("got %+v", a)
	}
}

func TestASmallerGenerationIsStreamedOnceTheLeaderHasConfirmedIt(t *testing.T) {
	_, lines, _, letGo := resumeAhead(t)
	letGo()
	if _, a := nextEvent(lines); a.Query != "ahead" || a.EndMS != (testStart+2).Millis() {
		t.Errorf("got %+v", a)
	}
}

func TestTheIDOfAnEventOfOneQuerySaysWhichGenerationWasRead(t *testing.T) {
	r, greater, _ := startBehind(t)
	id := fmt.Sprint((testStart + 1).Millis(), "-", greater.Key)
	lines := bufio.NewScanner(r.request("GET", "/v1/answers?query=ahead&keep_alive_ms=20", "", "Last-Event-ID", id).Body)
	lines.Scan()
	if !strings.HasPrefix(lines.Text(), ":") {
		t.Errorf("a generation that may have been replaced is streamed: %s", lines.Text())
	}
}

func TestAGatewayThatCannotCatchUpTellsItsSubscriberToTryAnother(t *testing.T) {
	t.Parallel()
	_, lines, _, _ := resumeAhead(t)
	for deadline := time.Now().Add(10 * catchUpTimeout); lines.Scan() && lines.Text() != api.IsolatedComment; {
		if time.Now().After(deadline) {
			t.Fatal("the query is silent, and the stream looks well")
		}
	}
	if err := lines.Err(); lines.Text() == "" {
		t.Errorf("the stream has ended: %v", err)
	}
}
