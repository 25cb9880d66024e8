package fetch

import (
	"slices"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

// members is a fake group, which replies to each fetch a tick later.
type members struct {
	node.Env
	fetcher  *Fetcher
	now      node.Now
	requests map[reading.Second]*need
	has      func(peer string, s reading.Second) bool
	dead     string
	replies  []func()
	asked    []string
}

type need struct {
	second reading.Second
	met    bool
}

func (n *need) Second() reading.Second { return n.second }

func (n *need) MissingFrom(city.StationID) []grid.Cell {
	if n.met {
		return nil
	}
	return []grid.Cell{3, 4}
}

func (n *need) Denied(city.StationID, string, bool) {}

func (n *need) Unmet(city.StationID) {}

func (n *need) Book() (Book, bool) { return nil, false }

func newMembers(seconds reading.Second, has func(string, reading.Second) bool) *members {
	m := &members{has: has, requests: map[reading.Second]*need{}}
	v := &view.View{Groups: map[city.StationID]view.Group{0: {Members: []city.StationID{0, 1, 2}, Leaving: []city.StationID{9}}}}
	m.fetcher = New(m, v)
	for s := range seconds {
		m.requests[s] = &need{second: s}
		m.fetcher.Ask(m.now, 0, Bulk, m.requests[s])
	}
	return m
}

func (m *members) Send(to string, message wire.Message) bool {
	f := *message.(*wire.FetchRequest)
	m.asked = append(m.asked, to)
	if to == m.dead {
		return true
	}
	m.replies = append(m.replies, func() {
		reply := &wire.FetchReply{ID: f.ID, Through: f.To}
		for s := f.From; s <= f.To; s++ {
			if m.has(to, s) {
				m.requests[s].met = true
				reply.Frames = append(reply.Frames, make([]byte, 10_000))
			}
		}
		m.fetcher.Fetched(m.now, reply)
	})
	return true
}

func (m *members) run(d time.Duration) (unmet []reading.Second) {
	for until := m.now.Mono + d; m.now.Mono < until; m.now.Mono += 10 * time.Millisecond {
		for ; len(m.replies) > 0; m.replies = m.replies[1:] {
			m.replies[0]()
		}
		m.fetcher.Fetch(m.now, true, true)
	}
	for s, n := range m.requests {
		if !n.met {
			unmet = append(unmet, s)
		}
	}
	slices.Sort(unmet)
	return unmet
}

func TestEachSecondIsFoundAtWhicheverMemberHasItEvenAFormerOne(t *testing.T) {
	holders := []string{"station-0", "station-1", "station-2", "station-9"}
	m := newMembers(40, func(peer string, s reading.Second) bool { return peer == holders[s%4] })
	if unmet := m.run(2 * time.Second); len(unmet) > 0 {
		t.Errorf("%v are unmet after asking %v", unmet, m.asked)
	}
}

func TestSecondsThatNobodyHasBlockNoOthersAndAreAskedForRarely(t *testing.T) {
	m := newMembers(100, func(_ string, s reading.Second) bool { return s < 50 })
	if unmet := m.run(2 * time.Second); len(unmet) != 50 {
		t.Errorf("%v are unmet", unmet)
	}
	m.run(time.Minute)
	m.asked = nil
	m.run(time.Minute)
	if len(m.asked) == 0 || len(m.asked) > 60 {
		t.Errorf("%d fetches in a minute", len(m.asked))
	}
}

func TestAFormerMemberThatIsDeadHoldsUpTheOthersOnlyOnce(t *testing.T) {
	var m *members
	m = newMembers(40, func(string, reading.Second) bool { return m.now.Mono > 3*time.Second })
	m.dead = "station-9"
	if unmet := m.run(5 * time.Second); len(unmet) > 0 {
		t.Errorf("%v are unmet after asking %v", unmet, m.asked)
	}
}

func TestHistoryComesNewestFirst(t *testing.T) {
	m := newMembers(3600, func(string, reading.Second) bool { return true })
	if unmet := m.run(100 * time.Millisecond); len(unmet) == 3600 || int(unmet[len(unmet)-1]) != len(unmet)-1 {
		t.Errorf("the newest of %d unmet seconds is %d", len(unmet), unmet[len(unmet)-1])
	}
}

func TestALiveFrameIsFirstAskedOfTheStationThatHasBegunToDeliver(t *testing.T) {
	m := newMembers(0, func(string, reading.Second) bool { return true })
	m.dead, m.requests[0] = "station-0", &need{}
	m.fetcher.Ask(m.now, 0, Live, m.requests[0])
	m.fetcher.Crossed(0, "station-0", 100)
	m.fetcher.Crossed(0, "station-2", 100)
	if unmet := m.run(100 * time.Millisecond); len(unmet) > 0 {
		t.Errorf("it is unmet after asking %v", m.asked)
	}
}

func TestANewQuerysFrameIsNotFirstAskedOfALeaderThatWasReplaced(t *testing.T) {
	m := newMembers(1, func(string, reading.Second) bool { return true })
	m.run(time.Second)
	m.dead, m.requests[0] = "station-1", &need{}
	m.fetcher.Crossed(0, "station-1", 100)
	m.fetcher.Crossed(0, "station-2", 100)
	m.fetcher.Ask(m.now, 0, NewQuery, m.requests[0])
	if unmet := m.run(100 * time.Millisecond); len(unmet) > 0 {
		t.Errorf("it is unmet after asking %v", m.asked)
	}
}

func TestARetryIsNotKeptWaitingByNewRequestsThatNeverEnd(t *testing.T) {
	var m *members
	m = newMembers(1, func(peer string, s reading.Second) bool {
		return s > 0 || m.now.Mono > time.Second && peer != "station-9"
	})
	m.run(time.Second)
	for s := reading.Second(2); m.now.Mono < 12*time.Second; s += 2 {
		m.requests[s] = &need{second: s}
		m.fetcher.Ask(m.now, 0, Bulk, m.requests[s])
		m.run(10 * time.Millisecond)
	}
	if !m.requests[0].met {
		t.Error("the members have had the frame for 11 s")
	}
}
