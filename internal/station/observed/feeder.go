package observed

import (
	"time"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

// All of a group's senders may depend on one station elsewhere. So when its readings stop, the writer keeps in touch with the station
// that the last ones came from. If that is gone, the group is noted as silent until it is back or forgotten, or readings come from another.
//
// To watch every station that has forwarded some would let one dead box mark a whole city whose source sends to all.

const (
	// Readings have stopped if none has come for this long.
	feedPause = 2 * time.Second
	// A station that replies is watched for so long after its last readings, which is more than a feed is left unpolled.
	feedWatch = 2 * time.Minute
)

// A Feeder is the station that a group's last readings came from. It outlasts a Tracker.
type Feeder struct {
	name           string
	listed         bool // in the view, which may be partial
	fedAt, heardAt time.Duration
}

// NoteBatch is called for each batch that the group gets.
func (f *Feeder) NoteBatch(now node.Now, router string) {
	*f = Feeder{name: router, fedAt: now.Mono, heardAt: now.Mono}
}

// feederWatch is a Tracker's part in that.
type feederWatch struct {
	askedAt time.Duration // since when pings have had no reply, if that is after the feeder was heard
	noted   reading.Second
}

func (t *Tracker) watchFeeder(now node.Now) {
	f, w := t.Feeder, &t.feeder
	if f.name == "" || now.Mono-f.fedAt < feedPause {
		return
	}
	station, listed := t.View.Nodes[f.name]
	if f.name == t.Self.Name() || f.name == t.home.name || station.Banned || f.listed && !listed || f.heardAt-f.fedAt > feedWatch {
		*f = Feeder{}
		return
	}
	if f.listed = listed; w.askedAt <= f.heardAt {
		w.askedAt = now.Mono
	}
	t.Env.Send(f.name, &wire.Ping{})
	if present := t.Schedule.Second(now); now.Mono-w.askedAt > replyTime && w.noted < present {
		t.notes, w.noted = append(t.notes, Note{From: w.noted + 1, Through: present, HomeSilent: true}), present
		if id, ok := city.StationNamed(f.name); ok && !listed && t.View.Partial() { // Its return could not be noticed without its address.
			t.LookUp(now, []city.StationID{id})
		}
	}
}
