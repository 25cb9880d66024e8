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

// The senders near a group's home station may be able to reach no other. Nobody can count their readings while that station is
// gone, whether or not others have taken its seats. So the group's writer keeps in touch with the home, and notes the seconds in
// which it could not.
//
// A station that dies also takes its last round's counts with it. Those may be of any second that was open, or that a reading
// could be stamped with. So those seconds are noted too.

const (
	// The home is out of touch if it has not replied this long after a round's ping.
	replyTime = 500 * time.Millisecond
	// A new writer has usually taken over because the home is gone. It waits only this long for its first reply.
	mostFirstReplyTime = 150 * time.Millisecond
)

// A contact is what a writer knows of the home.
type contact struct {
	name    string // empty if there is none to watch
	run     uint64 // of its process
	heardAt time.Duration
	lost    bool           // its connection has broken, it has been silent too long, or it has yet to reply at all
	dueAt   time.Duration  // when its first reply is due
	ahead   reading.Second // the newest second that it can have had counts of, when it was last lost
	noted   reading.Second // the newest second that has a note
}

// firstReplyTime returns how long a new writer waits for a station's first reply. The wait ends by the first seal, whose frame
// has to say who was silent.
func (c Config) firstReplyTime(now node.Now) time.Duration {
	if now.Mono < c.FirstSealAt {
		return min(mostFirstReplyTime, c.FirstSealAt-now.Mono)
	}
	return mostFirstReplyTime
}

func (c Config) newHome(now node.Now) contact {
	id := c.Home
	if id == c.Self || id == NoHome {
		return contact{}
	}
	return contact{name: id.Name(), run: c.View.Nodes[id.Name()].Run, heardAt: now.Mono - replyTime, lost: true, dueAt: now.Mono + c.firstReplyTime(now)}
}

// NoteReplaced is called if the writer has taken over from another, with that writer's station and process. The counts that it
// had may be lost.
func (t *Tracker) NoteReplaced(now node.Now, writer city.StationID, run uint64) {
	if writer == t.Home {
		t.home.run, t.home.ahead = run, t.newestStamp(now)
	} else if f := t.watch(now, writer); f != nil { // It had the group's counts, and perhaps senders of its own.
		f.run, f.ahead, f.feedsAllUntil = run, t.newestStamp(now), t.newestStamp(now)
		t.ping(now, f, t.firstReplyTime(now))
	}
}

// newestStamp returns the newest second that a reading which is taken now can be stamped with.
func (t *Tracker) newestStamp(now node.Now) reading.Second {
	return reading.SecondOf(t.Schedule.Clock(now) + limits.MaxReadingAheadMS)
}

// NoteHeard is called for each message that the station receives.
func (t *Tracker) NoteHeard(now node.Now, from string) {
	if f := t.feeders.byName[from]; f != nil {
		f.noteHeard(now)
	}
	if c := &t.home; from == c.name {
		t.checkHome(now)
		c.heardAt, c.lost = now.Mono, false
	}
}

// NoteLost is called when the connection to a peer breaks.
func (t *Tracker) NoteLost(now node.Now, peer string) {
	if f := t.feeders.byName[peer]; f != nil {
		t.noteBreak(now, f)
	}
	if c := &t.home; peer == c.name && !c.lost {
		c.lost, c.ahead = true, t.newestStamp(now)
	}
	maps.DeleteFunc(t.totals, func(key routerSecond, _ wire.ShedCount) bool { return key.router == peer }) // After a restart it counts from 0.
}

func (t *Tracker) watchHome(now node.Now) {
	t.checkHome(now)
	if _, joined := t.View.Nodes[t.home.name]; joined {
		t.Env.Send(t.home.name, &wire.Ping{})
	}
}

// checkHome adds a note that the home was silent in the open seconds, if it is out of touch or has restarted. A home that has not
// joined the cluster is ignored.
func (t *Tracker) checkHome(now node.Now) {
	c := &t.home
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
