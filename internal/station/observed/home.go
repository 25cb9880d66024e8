package observed

import (
	"maps"
	"time"

	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

// The senders near a station may be able to reach no other. Nobody can count their readings while it is gone, whether or not
// others have taken its seats. So the writer of its group keeps in touch with it, and notes when it could not.
//
// A station that dies also takes its last round's counts with it. They may be of any second that was open, or that a reading could be stamped with.
// So those seconds are noted too, and likewise if it was the group's writer in place of the home.

const (
	// The home is out of touch if it has not replied this long after a round's ping.
	replyTime = 500 * time.Millisecond
	// A new writer has usually taken over because the home is gone. It waits only this long for its first reply.
	firstReplyTime = 150 * time.Millisecond
)

// A contact is what a writer knows of another station.
type contact struct {
	name    string // empty if there is none to watch
	run     uint64 // of its process
	heardAt time.Duration
	lost    bool           // its connection has broken since, it has been silent, or it is yet to reply
	dueAt   time.Duration  // of its first reply
	ahead   reading.Second // the newest second that it can have had counts of, when it was last lost
	noted   reading.Second // the newest second that has a note
}

func (c Config) newContact(now node.Now, id city.StationID) contact {
	if id == c.Self {
		return contact{}
	}
	return contact{name: id.Name(), run: c.View.Nodes[id.Name()].Run, heardAt: now.Mono - replyTime, lost: true, dueAt: now.Mono + firstReplyTime}
}

// NoteReplaced is called if the writer has taken over from another, which is one run of a station.
func (t *Tracker) NoteReplaced(now node.Now, writer city.StationID, run uint64) {
	c := &t.home
	if writer != t.Group {
		c, t.former = &t.former, t.newContact(now, writer)
		t.Env.Send(c.name, &wire.Ping{})
	}
	c.run, c.ahead = run, t.newestStamp(now)
}

func (t *Tracker) newestStamp(now node.Now) reading.Second {
	return reading.SecondOf(t.Schedule.Clock(now) + limits.MaxReadingAheadMS)
}

// NoteHeard is called for each message that the station receives.
func (t *Tracker) NoteHeard(now node.Now, from string) {
	if from == t.Feeder.name {
		t.Feeder.heardAt = now.Mono
	}
	for _, c := range t.contacts() {
		if from == c.name {
			t.check(now, c)
			c.heardAt, c.lost = now.Mono, false
		}
	}
}

// NoteLost is called when the connection to a peer breaks.
func (t *Tracker) NoteLost(now node.Now, peer string) {
	for _, c := range t.contacts() {
		if peer == c.name && !c.lost {
			c.lost, c.ahead = true, t.newestStamp(now)
		}
	}
	maps.DeleteFunc(t.totals, func(key routerSecond, _ uint32) bool { return key.router == peer }) // After a restart it counts from 0.
}

func (t *Tracker) contacts() [2]*contact { return [...]*contact{&t.home, &t.former} }

func (t *Tracker) watchContacts(now node.Now) {
	t.checkContacts(now)
	if t.Schedule.Second(now) > t.former.ahead {
		t.former = contact{}
	}
	for _, c := range t.contacts() {
		if _, joined := t.View.Nodes[c.name]; joined {
			t.Env.Send(c.name, &wire.Ping{})
		}
	}
}

func (t *Tracker) checkContacts(now node.Now) {
	for _, c := range t.contacts() {
		t.check(now, c)
	}
}

// check notes all seconds that are open, if a station that has joined the cluster is out of touch or has restarted.
func (t *Tracker) check(now node.Now, c *contact) {
	n := Note{From: c.noted + 1, Through: t.Schedule.Second(now), HomeSilent: true}
	switch station, joined := t.View.Nodes[c.name]; {
	case !joined || station.Banned: // A banned station cannot be forgotten, but is as surely gone.
		return
	case station.Run != c.run:
		c.run, n.Through = station.Run, max(n.Through, c.ahead)
	case now.Mono < c.dueAt || !c.lost && now.Mono-c.heardAt <= t.Schedule.Interval()+replyTime:
		return
	case !c.lost:
		c.lost, c.ahead = true, t.newestStamp(now)
	}
	if n.From <= n.Through {
		t.notes, c.noted = append(t.notes, n), n.Through
	}
}
