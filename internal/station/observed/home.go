package observed

import (
	"maps"
	"time"

	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

// The senders near a station may be able to reach no other. Nobody can count their readings while it is gone, whether or not
// others have taken its seats. So the writer of its group keeps in touch with it, and notes when it could not.

const (
	// The home is out of touch if it has not replied this long after a round's ping.
	replyTime = 500 * time.Millisecond
	// A new writer has usually taken over because the home is gone. It waits only this long for its first reply.
	firstReplyTime = 150 * time.Millisecond
)

// home is what a writer knows of its group's own station.
type home struct {
	name    string // empty if the writer is that station
	heardAt time.Duration
	lost    bool           // its connection has broken since, or it is yet to reply
	dueAt   time.Duration  // of its first reply
	noted   reading.Second // the newest second that has a note
}

func newHome(now node.Now, c Config) home {
	if c.Group == c.Self {
		return home{}
	}
	return home{name: c.Group.Name(), heardAt: now.Mono - replyTime, lost: true, dueAt: now.Mono + firstReplyTime}
}

// NoteHeard is called for each message that the station receives.
func (t *Tracker) NoteHeard(now node.Now, from string) {
	if h := &t.home; from == h.name {
		t.checkHome(now)
		h.heardAt, h.lost = now.Mono, false
	}
}

// NoteLost is called when the connection to a peer breaks.
func (t *Tracker) NoteLost(peer string) {
	t.home.lost = t.home.lost || peer == t.home.name
	maps.DeleteFunc(t.totals, func(key routerSecond, _ uint32) bool { return key.router == peer }) // After a restart it counts from 0.
}

// expectsHome reports whether the home is another station, which has joined the cluster and has not been forgotten.
func (t *Tracker) expectsHome() bool {
	_, joined := t.View.Nodes[t.home.name]
	return joined
}

func (t *Tracker) watchHome(now node.Now) {
	if t.checkHome(now); t.expectsHome() {
		t.Env.Send(t.home.name, &wire.Ping{})
	}
}

// checkHome notes the seconds since the home was last heard, if it is out of touch.
func (t *Tracker) checkHome(now node.Now) {
	h := &t.home
	silence := now.Mono - h.heardAt
	if !h.lost && silence <= t.Schedule.Interval()+replyTime || now.Mono < h.dueAt || !t.expectsHome() {
		return
	}
	since := reading.SecondOf(t.Schedule.Clock(now) - silence.Milliseconds())
	if n := (Note{From: max(since, h.noted+1), Through: t.Schedule.Second(now), HomeSilent: true}); n.From <= n.Through {
		t.notes, h.noted = append(t.notes, n), n.Through
	}
}
