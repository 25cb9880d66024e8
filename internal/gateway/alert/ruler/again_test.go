package ruler

import (
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/gateway"
	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/reading"
)

// outage has no gateway run for 400 s, so that the next lacks the first 100 windows. A question gets the speed of its second of the outage.
func (w *world) outage(speed func(second reading.Second) reading.Speed, rules ...api.Rule) (began reading.Second, asked *int) {
	first := w.startOwner()
	for i, rule := range rules {
		w.addRule(numbered(len(rules))[i], rule)
	}
	w.Run(20 * s)
	first.Kill()
	began, asked = w.Second(), new(int)
	w.Run(400 * s)
	w.ask = func(q *gateway.Query, end reading.Second) (answer.Answer, error) {
		*asked++
		return answerAt(0, end, speed(end-began)), nil
	}
	return began, asked
}

func jamFrom20To40(second reading.Second) reading.Speed {
	if 20 <= second && second < 40 {
		return jam
	}
	return free
}

func TestWindowsThatAreNoLongerKeptAreAskedForAgain(t *testing.T) {
	w := newWorld(t, "q")
	began, asked := w.outage(jamFrom20To40, api.Rule{Query: "q", HoldS: 5}, api.Rule{HoldS: 5})
	w.startOwner()
	w.Run(time.Minute)
	if n := w.episodes(); n != 2 || len(w.heard) != 4 || *asked > 110 {
		t.Fatalf("%d questions led to %+v", *asked, w.heard)
	}
	if last := w.heard[3]; last.StartsAt.Unix() != int64(began+20) || last.EndsAt.Unix() != int64(began+40) {
		t.Errorf("got %+v", last)
	}
}

func TestAWindowThatIsIncompleteAgainIsNamed(t *testing.T) {
	w := newWorld(t, "q")
	began, _ := w.outage(func(second reading.Second) reading.Speed {
		if 60 < second && second <= 70 {
			return unanswered
		}
		return jamFrom20To40(second)
	}, api.Rule{Query: "q"})
	w.startOwner()
	w.Run(time.Minute)
	w.expectNamed(w.expect("Speed firing", "Speed resolved", "Missed notice")[2], (began + 60).Millis(), (began + 70).Millis())
}

func TestNewAlertsWaitForOldWindowsOnlyForAWhile(t *testing.T) {
	w := newWorld(t, numbered(50)...)
	w.outage(func(reading.Second) reading.Speed { return free }, api.Rule{})
	w.startOwner().WorkTime = 2 * s
	w.drive(jam, longestAsking+30*s)
	if len(w.notices()) != 1 || len(w.heard) != 51 {
		t.Errorf("heard %d notifications, with %v", len(w.heard), w.notices())
	}
}
