package observed

import (
	"cmp"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

// Some of a group's senders may depend on another station, and what that station has shed or refused is only in its memory. So a
// writer keeps in touch with every station that has lately sent it readings or counts. Its frames name a station that is out of
// touch, until that station is back, banned or forgotten. Readings from elsewhere do not end that, since nobody can tell whether
// all of the station's senders have turned to another.
//
// Frames name a source as silent while the coordinators say that it is, and while the coordinators cannot be heard.
//
// Frames also list now and then whom the writer watches, so that a new writer can begin with the same stations.

const (
	// A station that replies is watched for feedWatch after its last readings, which is longer than a feed is left unpolled.
	feedWatch = 2 * time.Minute
	// A station that has sent nothing for feedPause is taken to have no counts that could be lost.
	feedPause = 2 * time.Second
	// A station is pinged once it has missed a round after its last readings, and from then on when it has not been heard for idlePingAfter.
	idlePingAfter, pingAgainAfter = 3 * time.Second, 900 * time.Millisecond
	// A station that only an earlier writer has heard from, and that this station's partial view lacks, has this long to be
	// looked up and to reply.
	lookUpTime = 3 * time.Second
	// A station that has been heard, but has no address yet, counts as silent only once it has gone unheard for unheardTime.
	unheardTime = time.Second
	// ListedEvery is the most seconds between two frames that list a station which is watched.
	ListedEvery = 30
)

// A feeder is a station through which the group gets readings, and whose silence the writer must notice.
type feeder struct {
	id   city.StationID
	name string
	run  uint64 // of its process, or 0 until that is known
	// ahead is set from when the station is lost until it has said which process it is. It is the newest second of which the
	// station can have had counts, which a restart would have lost.
	ahead             reading.Second
	watched           time.Duration // when the watch began, or the station last sent readings
	busy              time.Duration // until when it may have counts that it has not sent
	heardAt, pingedAt time.Duration
	dueAt             time.Duration // when its reply to a ping is due, or 0 if none is awaited
	unaddressed       bool          // its last ping could not be sent, for lack of an address
	fedShards
}

// feeders are the stations that a Tracker watches.
type feeders struct {
	all      []*feeder // in order of id
	byName   map[string]*feeder
	noted    map[city.StationID]reading.Second // by station: the newest second in which a note calls it silent
	own      fedShards                         // the shards that the writer's own station feeds
	listedIn reading.Second                    // the last second that listed the feeders; 0 if a new list is due
}

// watch begins or renews the watch on a station, and returns its feeder. It returns nil for the home, which home.go watches, for
// the writer's own station, and for an id that is no station's.
func (t *Tracker) watch(now node.Now, id city.StationID) *feeder {
	if id == t.Home || id == t.Self || id < 0 {
		return nil
	}
	fs := &t.feeders
	i, known := slices.BinarySearchFunc(fs.all, id, func(f *feeder, id city.StationID) int { return cmp.Compare(f.id, id) })
	if !known {
		f := &feeder{id: id, name: id.Name(), heardAt: now.Mono, run: t.View.Nodes[id.Name()].Run}
		fs.all, fs.byName[f.name], fs.listedIn = slices.Insert(fs.all, i, f), f, 0
	}
	fs.all[i].watched = now.Mono
	return fs.all[i]
}

// NoteFed is called for each batch or count that the group gets.
func (t *Tracker) NoteFed(now node.Now, router string) {
	f := t.feeders.byName[router]
	if f == nil && router != t.home.name {
		if id, ok := city.StationNamed(router); ok {
			f = t.watch(now, id)
		}
	}
	if f != nil {
		f.watched, f.busy = now.Mono, now.Mono+feedPause
		f.noteHeard(now)
	}
}

func (f *feeder) noteHeard(now node.Now) {
	f.heardAt = now.Mono
	if f.ahead == 0 {
		f.dueAt = 0
	}
}

// NotePong takes a station's reply to a ping. If the station has restarted, it is called silent in every second of which it may
// have had counts.
func (t *Tracker) NotePong(from string, run uint64) {
	if f := t.feeders.byName[from]; f != nil {
		if run != f.run {
			t.noteSilent(f.id, f.ahead)
		}
		f.run, f.ahead, f.dueAt, f.unaddressed = run, 0, 0, false
	}
}

// Recall goes on watching the feeders of an earlier writer, as one of that writer's frames lists them.
func (t *Tracker) Recall(now node.Now, earlier frame.Feeders) {
	for _, id := range slices.Concat(earlier.Silent, earlier.Watched) {
		if id < 0 || t.feeders.byName[id.Name()] != nil {
			continue
		}
		f := t.watch(now, id)
		switch {
		case f == nil:
		case slices.Contains(earlier.Silent, id):
			t.ping(now, f, t.firstReplyTime(now))
		case !t.lists(f):
			t.ping(now, f, lookUpTime)
		}
	}
	t.recallFeeds(now, earlier.Feeds)
}

// NoteGone is called for a station that a partial view lacks, if it is banned or forgotten.
func (t *Tracker) NoteGone(id city.StationID) {
	t.dropFeeders(func(f *feeder) bool { return f.id == id })
}

func (t *Tracker) dropFeeders(gone func(*feeder) bool) {
	t.feeders.all = slices.DeleteFunc(t.feeders.all, func(f *feeder) bool {
		if !gone(f) {
			return false
		}
		delete(t.feeders.byName, f.name)
		return true
	})
}

func (t *Tracker) ping(now node.Now, f *feeder, patience time.Duration) {
	f.dueAt, f.pingedAt = cmp.Or(f.dueAt, now.Mono+patience), now.Mono
	f.unaddressed = !t.Env.Send(f.name, &wire.Ping{}) && t.View.Partial() && t.View.AddressOf(f.name) == ""
}

// NoteLookedUp sends the pings that have waited for an address.
func (t *Tracker) NoteLookedUp(now node.Now) {
	for _, f := range t.feeders.all {
		if f.unaddressed && f.dueAt != 0 {
			t.ping(now, f, replyTime)
		}
	}
}

func (t *Tracker) lists(f *feeder) bool {
	_, listed := t.View.Nodes[f.name]
	return listed
}

// needsPing reports whether a feeder should be pinged in this round. It pings sparingly, since the writer's uplink may be narrow
// and full.
func (f *feeder) needsPing(now node.Now, round time.Duration) bool {
	switch unheard := now.Mono - f.heardAt; {
	case f.dueAt != 0:
		return f.unaddressed || now.Mono-f.pingedAt >= pingAgainAfter
	case f.ahead != 0 || f.run == 0:
		return true
	default:
		return unheard > idlePingAfter || unheard > round && f.pingedAt <= f.watched
	}
}

func (f *feeder) isOverdue(now node.Now) bool { return f.dueAt != 0 && now.Mono >= f.dueAt }

// watchFeeders is a round's work. It drops the feeders that need no more watching, notes those that are silent, pings, and now
// and then lists them all in a note.
func (t *Tracker) watchFeeders(now node.Now) {
	t.dropFeeders(func(f *feeder) bool {
		station, listed := t.View.Nodes[f.name]
		forgotten := !listed && !t.View.Partial() && f.isOverdue(now) // A station that replies may only be too new for the view.
		return station.Banned || forgotten || f.heardAt-f.watched > feedWatch
	})
	t.checkFeeders(now)
	var watched, unknown []city.StationID
	for _, f := range t.feeders.all {
		watched = append(watched, f.id)
		awaited := f.dueAt != 0
		if f.needsPing(now, t.Schedule.Interval()) {
			t.ping(now, f, replyTime)
			if f.unaddressed && !awaited {
				f.dueAt = max(f.dueAt, f.heardAt+unheardTime)
			}
		}
		if (awaited || f.unaddressed) && !t.lists(f) && t.View.Partial() { // Its address may be unknown, or have changed.
			unknown = append(unknown, f.id)
		}
	}
	if len(unknown) > 0 {
		t.LookUp(now, unknown)
	}
	if present := t.Schedule.Second(now); len(watched)+len(t.feeders.own.fedAt) > 0 && present-t.feeders.listedIn >= ListedEvery {
		t.notes = append(t.notes, Note{From: present, Through: present, Feeders: frame.Feeders{Watched: watched, Feeds: t.allFeeds(now)}})
		t.feeders.listedIn = present
	}
}

func (t *Tracker) checkFeeders(now node.Now) {
	for _, f := range t.feeders.all {
		if f.isOverdue(now) {
			if f.ahead == 0 {
				t.noteBreak(now, f)
			}
			t.noteSilent(f.id, t.Schedule.Second(now))
		}
	}
	for _, source := range t.View.Cluster.Sources {
		if source.Silent || !t.HearsLeader(now) {
			t.noteSilent(source.ID, t.Schedule.Second(now))
		}
	}
}

// noteBreak is called when a feeder's connection breaks, or its reply is overdue. If it may have had counts, the present second
// calls it silent.
func (t *Tracker) noteBreak(now node.Now, f *feeder) {
	if now.Mono < f.busy {
		f.ahead = t.newestStamp(now)
		t.noteSilent(f.id, t.Schedule.Second(now))
	}
	f.busy = 0
}

// noteSilent adds a note that calls a station or a source silent in the open seconds up to through.
func (t *Tracker) noteSilent(id city.StationID, through reading.Second) {
	if noted := t.feeders.noted[id]; noted < through {
		t.notes = append(t.notes, Note{From: noted + 1, Through: through, Feeders: frame.Feeders{Silent: []city.StationID{id}, Feeds: t.silentFeeds(id, noted+1)}})
		t.feeders.noted[id] = through
	}
}
