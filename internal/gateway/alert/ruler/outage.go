package ruler

import (
	"slices"
	"time"

	"github.com/gridline/gridline/internal/gateway/alert"
	"github.com/gridline/gridline/internal/platform/node"
)

// One cause, such as a dead feed, takes the data of many queries. So the matches that lose theirs at about the same time share
// one alert, which ends when the last has data again. A later loss has its own, so a road that never has data hides nothing.

// sameOutageWithin is how far apart two losses may begin and still share an alert. Windows of different lengths and refreshes show one
// cause minutes apart.
const sameOutageWithin = 5 * time.Minute

// outages are a rule's alerts for missing data. They are saved with its first shard.
type outages struct {
	Open    []*outage `json:"open,omitempty"`
	EndedMS int64     `json:"ended_ms,omitempty"` // when the last that is over ended
}

type outage struct {
	alert.Event
	members int
	leftMS  int64  // the latest window with which a member had data again
	raising *entry // nil if it was loaded
}

func (all *outages) find(x *match) *outage {
	for _, o := range all.Open {
		if max(o.SinceMS-x.Data.SinceMS, x.Data.SinceMS-o.SinceMS) < sameOutageWithin.Milliseconds() {
			return o
		}
	}
	return nil
}

// trackOutage has a match join or leave an outage, as its state now says.
func (w *rule) trackOutage(now node.Now, x *match) {
	switch o := x.outage; {
	case w.ruler.term == 0:
	case o != nil && !x.Data.Firing:
		x.outage = nil
		o.members, o.leftMS = o.members-1, max(o.leftMS, x.EndMS)
		if o.members == 0 && x.EndMS >= o.State.EndMS {
			w.endOutage(now, o, &x.State)
		}
	// A new owner may judge windows again whose outage is over, if its predecessor had saved the first shard later than this one.
	case o == nil && x.Data.Firing && x.EndMS > w.outages.EndedMS:
		if w.outages.find(x) == nil {
			w.beginOutage(now, x)
		}
		w.join(x)
		if sinceMS := x.outage.SinceMS; x.MayHide && x.Data.SinceMS < sinceMS { // The alert has been raised, and does not name these windows.
			w.shards[0].miss(now, alert.Missed{FromMS: x.Data.SinceMS, UntilMS: sinceMS, Windows: true})
		}
	}
}

func (w *rule) join(x *match) {
	o := w.outages.find(x)
	if o == nil {
		return
	}
	x.outage = o
	o.members++
	o.Queries = max(o.Queries, o.members)
	if o.raising != nil {
		o.raising.Queries = o.Queries
	}
}

func (w *rule) beginOutage(now node.Now, x *match) {
	o := &outage{Event: x.Raising(alert.NoDataAlert, x.Subject)}
	if w.WatchesMany() {
		o.Subject = alert.Subject{Query: x.Query, Name: x.Subject.Name} // One query's labels would misroute the others' alert.
	}
	o.Unlabelled, o.OverLimit = false, w.overLimit
	w.outages.Open = append(w.outages.Open, o)
	o.raising = w.shards[0].enqueue(now, o.Event)
}

func (w *rule) endOutage(now node.Now, o *outage, by *alert.State) {
	resolution := o.ResolvedBy(by)
	resolution.EndMS = max(resolution.EndMS, o.leftMS) // The queries' windows are not read in order of time.
	w.outages.Open = slices.DeleteFunc(w.outages.Open, func(other *outage) bool { return other == o })
	w.outages.EndedMS = max(w.outages.EndedMS, resolution.EndMS)
	w.shards[0].enqueue(now, resolution)
}

// endEmptyOutages ends the outages that were loaded, and for which this owner has found no query.
func (w *rule) endEmptyOutages(now node.Now) {
	for _, o := range slices.Clone(w.outages.Open) {
		switch {
		case w.ruler.term == 0 || o.members > 0:
		case w.retiredMS != 0:
			w.endOutage(now, o, new(o.State.Unwatched(w.retiredMS)))
		case w.through.After.Millis() >= o.State.EndMS:
			w.endOutage(now, o, &alert.State{EndMS: w.through.After.Millis()})
		}
	}
}
