package httpapi

import (
	"bufio"
	"strings"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
)

func TestAStreamIsSilentBetweenAnswersButNeverWhenOneIsExpected(t *testing.T) {
	const ms, keepAlive = time.Millisecond, 50 * time.Millisecond
	var p pacer
	due := time.Unix(1000, 0)
	for range 10 {
		due = due.Add(time.Second)
		p.observe(due.Add(-time.Second+120*ms), true, 880*ms)
	}
	if got := p.pause(due.Add(-880 * ms)); got != time.Second {
		t.Errorf("between answers that come a second apart it pauses for %v", got)
	}
	comments := 0
	for at := keepAlive; at < 5*time.Second; comments++ {
		pause := p.pause(due.Add(120*ms + at))
		if at%time.Second+pause > time.Second {
			t.Errorf("%v after a window was expected, it pauses for %v", at, pause)
		}
		at += pause + keepAlive
	}
	if comments > 15 {
		t.Errorf("it writes %d comments while a window waits for 5 s", comments)
	}
}

func TestPausesAreAnnouncedOnlyToASubscriberThatAsks(t *testing.T) {
	r := newHarness(t, 1)
	r.add("q")
	for body, want := range map[string]bool{`{"queries": ["q"], "keep_alive_ms": 20}`: false, `{"queries": ["q"], "keep_alive_ms": 20, "pauses": true}`: true} {
		line, err := bufio.NewReader(r.request("POST", "/v1/answers", body, "Content-Type", "application/json").Body).ReadString('\n')
		if strings.HasPrefix(line, api.PauseComment) != want || err != nil {
			t.Errorf("%s begins with %q, %v", body, line, err)
		}
	}
}
