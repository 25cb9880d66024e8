// Package observed measures the traffic that a group's frames do not show, so that it is not mistaken for empty roads.
//
// There are four measurements, and nothing is estimated from them:
//   - the seconds in which the group had no writer (outage.go);
//   - how many readings of each second were shed, and in which cells unless they are a fair sample of the group's;
//   - how many readings were refused for their time in each second, by cell and class;
//   - the seconds in which the group's own station was out of touch (home.go), or another station or a source that feeds it
//     (feeder.go).
//
// With a late feed, an outage or a silence also marks the seconds before it, whose readings were then arriving (lag.go).
//
// Only the station that writes the group's log can take them. Its [Tracker] hands them over as notes before their seconds are
// closed, and [Notes] put them in the frames. Package observation adds them up for an answer.
//
// Here a [Note] is one such measurement, and has nothing to do with the notes of replication. The home is a station: the one
// whose shard is the group's only one. Counts are a router's reports of the readings that it has shed or refused. A station is
// silent in a second if the writer was out of touch with it then.
package observed

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/clustertime"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/station/rounds"
)

// MaxAhead is the most seconds by which the stamp of a reading that a router takes can be ahead of the present, even if the
// router's clock is a little off.
const MaxAhead = limits.MaxReadingAheadMS/1000 + 2

// Config is what a Tracker needs.
type Config struct {
	FirstSealAt time.Duration // the writer seals nothing sooner

	Self city.StationID
	// Home is the station whose shard is the group's only one, or NoHome. The stations of any other Shards are watched as feeders.
	Home        city.StationID
	Shards      []city.ShardID // that the group has, or is about to; the writer keeps them up to date
	Env         node.Env
	View        *view.View
	Schedule    *rounds.Schedule
	Centre      *clustertime.Centre
	LookUp      func(node.Now, []city.StationID) // asks for stations that a partial view lacks
	HearsLeader func(node.Now) bool              // whether the leading coordinator is heard, which would tell of a source that falls silent

	// MayHaveSlept, if set, reports whether the clock may be behind, because the machine has been suspended.
	MayHaveSlept func(node.Now) bool
}

// NoHome is no station.
const NoHome city.StationID = math.MinInt32

// A Tracker lasts for as long as a station writes a group's log.
type Tracker struct {
	Config
	selfName string
	service  service
	home     contact
	feeders  feeders
	totals   map[routerSecond]wire.ShedCount // each router's count of what it has shed of a second, as last told

	leftSilent reading.Second // the last epoch's writer has called the home silent in the seconds up to here

	// The notes and refusals are yet to be handed over.
	notes    Notes
	refusals Notes // of one second each
	due      bool  // a round has begun since Offer last offered all notes
}

type routerSecond struct {
	router string
	second reading.Second
}

// New returns the tracker of a station that has just become a group's writer.
func New(now node.Now, c Config) *Tracker {
	t := &Tracker{Config: c, selfName: c.Self.Name(), service: service{lastRound: now.Mono, resumed: now.Mono}, home: c.newHome(now), totals: map[routerSecond]wire.ShedCount{}}
	t.feeders = feeders{byName: map[string]*feeder{}, noted: map[city.StationID]reading.Second{}}
	t.watchHome(now)
	return t
}

// NoteRound is called at each of the station's rounds. writing says whether the writer can add to the log.
func (t *Tracker) NoteRound(now node.Now, writing bool) {
	t.due = true
	t.service.noteRound(now, t.Schedule.Interval(), writing)
	t.watchHome(now)
	t.watchShards(now)
	t.watchFeeders(now)
}

// NoteShed is called when readings of a second were turned away for lack of room. They count even if there is time to send
// them again, since their sender may drop them. cells counts the shed readings that are no fair sample.
func (t *Tracker) NoteShed(now node.Now, second reading.Second, readings uint32, cells []frame.Refusal) {
	if second > t.Schedule.Second(now)+MaxAhead {
		return
	}
	i := slices.IndexFunc(t.notes, func(n Note) bool { return n.From == second && n.Shed > 0 })
	if i < 0 {
		i, t.notes = len(t.notes), append(t.notes, Note{From: second, Through: second})
	}
	n := &t.notes[i]
	n.Shed, n.ShedIn = saturatedSum(n.Shed, readings), frame.AddUp(append(n.ShedIn, cells...))
}

// NoteShedTotal takes a router's count of all that it has shed of a second, and returns by how many that has grown.
func (t *Tracker) NoteShedTotal(now node.Now, router string, total wire.ShedCount) int {
	key := routerSecond{router, total.Second}
	told := t.totals[key]
	if total.Readings <= told.Readings || total.Second > t.Schedule.Second(now)+MaxAhead {
		return 0
	}
	var more []frame.Refusal
	for _, r := range total.Cells {
		if i, known := slices.BinarySearchFunc(told.Cells, r, frame.Refusal.Compare); known {
			r.Readings -= min(r.Readings, told.Cells[i].Readings)
		}
		if r.Readings > 0 {
			more = append(more, r)
		}
	}
	t.NoteShed(now, total.Second, total.Readings-told.Readings, more)
	total.Cells = slices.Clone(total.Cells)
	t.totals[key] = total
	return int(total.Readings - told.Readings)
}

// NoteLeft takes a note that the last epoch's writer had made about one of this epoch's seconds.
func (t *Tracker) NoteLeft(now node.Now, n wire.LeftNote) {
	if n.Shed > 0 {
		t.NoteShed(now, n.Second, n.Shed, n.ShedIn)
	}
	if n.Second <= t.Schedule.Second(now)+MaxAhead {
		t.Recall(now, n.Feeders)
		for _, id := range n.Feeders.Silent {
			t.noteSilent(id, n.Second)
		}
	}
	if n.Silent && t.leftSilent < n.Second && n.Second <= t.Schedule.Second(now)+MaxAhead {
		t.notes, t.leftSilent = append(t.notes, Note{From: t.leftSilent + 1, Through: n.Second, HomeSilent: true}), n.Second
	}
}

// TakeAll returns the notes that are yet to be handed over, and forgets them.
func (t *Tracker) TakeAll() Notes {
	all := append(t.refusals, t.notes...)
	t.refusals, t.notes = nil, nil
	return all
}

// NoteRefused takes a router's counts of the readings that it has called late, early or expired during a second.
func (t *Tracker) NoteRefused(now node.Now, second reading.Second, counts []frame.Refusal) {
	present := t.Schedule.Second(now)
	second = min(max(second, present-MaxAhead), present) // The router's clock may be wrong.
	i := slices.IndexFunc(t.refusals, func(n Note) bool { return n.From == second })
	if i < 0 {
		i, t.refusals = len(t.refusals), append(t.refusals, Note{From: second, Through: second})
	}
	for _, r := range counts {
		if int(r.Cell) < t.View.City.Grid.Cells() && r.Class <= reading.Bicycle {
			t.refusals[i].Refused = append(t.refusals[i].Refused, r)
		}
	}
	t.refusals[i].Refused = frame.AddUp(t.refusals[i].Refused)
}

// Progress is how far a writer has got with a group's seconds.
type Progress struct {
	First     reading.Second // the first second of its log
	Sealed    reading.Second // the newest that it, or a writer before it, has set about sealing
	Closed    reading.Second // the newest whose frame must not change
	Announced reading.Second // the newest whose frame was sent ahead, so that a change would delay it

	// Lag is the group's. MaxLag is the greatest age at which it saves a reading, or 0 if its frames cannot state a lag.
	Lag, MaxLag reading.Second
}

// Offer calls take with the notes about the seconds up to through, and forgets each that is taken. It reports whether all were,
// and until then none of those seconds may be closed. Once in a round it offers the notes about later seconds too, since they
// would be lost if the writer died.
//
// No frame waits for refusals. Refusals that come too late for their second's frame count in the next.
func (t *Tracker) Offer(p Progress, through reading.Second, take func(Note) bool) bool {
	t.notes.Forget(p.Closed)
	maps.DeleteFunc(t.totals, func(key routerSecond, _ wire.ShedCount) bool { return key.second <= p.Closed })
	t.notes = slices.DeleteFunc(t.notes, func(n Note) bool {
		if n.From <= p.Closed && n.isOfSilence() { // Such a note begins where the feeder's last one ended, so this silence is new.
			n.Lag = n.lagOfSilence(p)
		}
		n.From = max(n.From, p.Closed+1)
		return (n.From <= through || t.due) && take(n)
	})
	if t.due {
		t.refusals = slices.DeleteFunc(t.refusals, func(n Note) bool {
			second := max(n.From, p.Closed+1, p.Announced+1)
			return take(Note{From: second, Through: second, Refused: n.Refused}) || n.From < through-MaxAhead
		})
	}
	t.due = false
	return !slices.ContainsFunc(t.notes, func(n Note) bool { return n.From <= through })
}
