// Package stragglers notices that a router is late, so that a writer can hold its seal for it.
//
// A router that has lost its core for a moment has readings in its sockets that came in time. So has a writer that has just got
// its own core back. Sealing by the clock alone would make those readings late. But a router that forwards many readings of each
// second does so in the round after the second's end, and its silence then shows that it is held up. Only then is it pinged, since
// its traffic may have ended. A router that stays silent, or is always too late, is waited for only once.
package stragglers

import (
	"slices"
	"time"

	"github.com/gridline/gridline/internal/model/packed"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/station/rounds"
)

const (
	// maxWait is the longest that a seal waits for a router. It never waits longer than a third of the grace.
	maxWait = 150 * time.Millisecond
	// A router is expected if it has sent at least minReadings in the last round of each of the last minSeconds seconds.
	minReadings = 32
	minSeconds  = 3
)

// A Watch follows the routers that send to one writer.
type Watch struct {
	schedule *rounds.Schedule
	wait     time.Duration
	routers  []regularRouter
	probed   reading.Second // the newest for which the missing routers were pinged
	excused  reading.Second // the newest second in which no router is expected

	second       reading.Second // the newest second whose seal was held
	since, until time.Duration
	router       string // the last router that the seal was held for
}

// A regularRouter has sent readings of a second after the second's end, and soon enough to be waited for.
type regularRouter struct {
	name     string
	second   reading.Second
	readings int
	before   int // for how many seconds in a row it had sent enough, before second
}

// New returns a watch that expects no router yet.
func New(schedule *rounds.Schedule, grace time.Duration) *Watch {
	return &Watch{schedule: schedule, wait: min(maxWait, grace/3)}
}

// Note is called for each batch from another station, with the newest second that is closed.
// It reports whether a seal was being held and need be no longer.
func (w *Watch) Note(now node.Now, router string, b packed.Batch, closed reading.Second) (released bool) {
	late := -w.schedule.UntilSeal(b.Second(), w.schedule.Clock(now))
	if b.Second() >= w.schedule.Second(now) || b.Second() <= closed && late > w.wait {
		return false
	}
	i := slices.IndexFunc(w.routers, func(r regularRouter) bool { return r.name == router })
	if i < 0 {
		w.routers = slices.DeleteFunc(w.routers, func(r regularRouter) bool { return r.second < closed })
		w.routers = append(w.routers, regularRouter{name: router})
		i = len(w.routers) - 1
	}
	r := &w.routers[i]
	if b.Second() > r.second {
		r.before++
		if b.Second() != r.second+1 || r.readings < minReadings {
			r.before = 0
		}
		r.second = b.Second()
		r.readings = 0
	}
	if b.Second() == r.second {
		r.readings += b.Len()
	}
	released = now.Mono < w.until && w.missing(w.second) == ""
	if released {
		w.until = now.Mono
	}
	return released
}

// NoteLost is called when the connection to a peer breaks. A router that has died is not waited for.
func (w *Watch) NoteLost(peer string) {
	w.routers = slices.DeleteFunc(w.routers, func(r regularRouter) bool { return r.name == peer })
}

// NoteNewSlots is called when the group's slots in a second differ from the previous second's. A router may have had readings only for the
// slots that are gone, and may learn of the change only by a refusal. So no router is expected in that second or the next.
func (w *Watch) NoteNewSlots(second reading.Second) { w.excused = second + 1 }

// missing returns a router that is expected to send readings of a second and has not, or "".
func (w *Watch) missing(second reading.Second) string {
	for _, r := range w.routers {
		if w.expects(r, second) {
			return r.name
		}
	}
	return ""
}

func (w *Watch) expects(r regularRouter, second reading.Second) bool {
	return second > w.excused && r.second == second-1 && r.readings >= minReadings && r.before >= minSeconds-1
}

// Probe pings the routers that are missing after a second's last round, since their traffic may simply have ended.
func (w *Watch) Probe(env node.Env, second reading.Second) {
	w.probed = second
	for _, r := range w.routers {
		if w.expects(r, second) {
			env.Send(r.name, &wire.Ping{})
		}
	}
}

// NotePong takes a reply to a ping. A router that replies before the close runs in time to forward what it has, and is not waited for.
func (w *Watch) NotePong(now node.Now, from string) {
	if w.schedule.UntilSeal(w.probed, w.schedule.Clock(now)) > rounds.CloseMargin {
		w.routers = slices.DeleteFunc(w.routers, func(r regularRouter) bool { return r.name == from && w.expects(r, w.probed) })
	}
}

// Awaits reports whether a second's seal would be held if it were due now.
func (w *Watch) Awaits(second reading.Second) bool { return w.missing(second) != "" }

// Hold reports whether a seal that is due should be put off, and until when.
func (w *Watch) Hold(now node.Now, second reading.Second) (until time.Duration, hold bool) {
	router := w.missing(second)
	if router == "" {
		return 0, false
	}
	if second > w.second {
		w.second = second
		w.since = now.Mono
		w.until = now.Mono + w.wait
	}
	hold = now.Mono < w.until
	if hold {
		w.router = router
	}
	return w.until, hold
}

// Held returns for which router and for how long a second's seal was held.
func (w *Watch) Held(second reading.Second) (router string, span time.Duration) {
	if second != w.second {
		return "", 0
	}
	return w.router, w.until - w.since
}
