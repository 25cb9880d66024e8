package station

import (
	"slices"
	"time"

	"github.com/gridline/gridline/internal/model/packed"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
)

const (
	// maxStragglerWait is the longest that a seal waits for a router. With a short grace it is a third of that.
	maxStragglerWait = 150 * time.Millisecond
	// A router is expected if it has sent at least minReadings in the last round of each of the last minSeconds seconds.
	minReadings = 32
	minSeconds  = 3
)

// stragglers is how a leader notices that a router is late, and holds the seal for it.
//
// A router that has lost its core for a moment has readings in its sockets that came in time. So has a leader that
// has just got its own core back. Sealing by the clock alone would make them late. But a router that forwards many
// readings of each second does so in the round after the second's end, and its silence then shows that it is held
// up. That costs no message. A router that stays silent, or is always too late, is waited for only once.
type stragglers struct {
	routers []regularRouter

	second       reading.Second // the newest whose seal was held
	since, until time.Duration
	router       string // the last that it was held for
}

// A regularRouter has sent readings of a second after the second's end, and soon enough to be waited for.
type regularRouter struct {
	name     string
	second   reading.Second
	readings int
	before   int // how many seconds in a row it had sent enough, before that one
}

// noteRouter is called for each batch.
func (l *leader) noteRouter(now node.Now, router string, b packed.Batch) {
	st := &l.stragglers
	late := -l.schedule.UntilSeal(b.Second(), l.schedule.Clock(now))
	if router == l.station.name || b.Second() >= l.schedule.Second(now) || b.Second() <= l.closed && late > l.stragglerWait() {
		return
	}
	i := slices.IndexFunc(st.routers, func(r regularRouter) bool { return r.name == router })
	if i < 0 {
		st.routers = slices.DeleteFunc(st.routers, func(r regularRouter) bool { return r.second < l.closed })
		st.routers = append(st.routers, regularRouter{name: router})
		i = len(st.routers) - 1
	}
	r := &st.routers[i]
	if b.Second() > r.second {
		if r.before++; b.Second() != r.second+1 || r.readings < minReadings {
			r.before = 0
		}
		r.second = b.Second()
		r.readings = 0
	}
	if b.Second() == r.second {
		r.readings += b.Len()
	}
	if now.Mono < st.until && st.missing(st.second) == "" {
		st.until = now.Mono
		l.startSeal(now)
	}
}

func (l *leader) stragglerWait() time.Duration {
	return min(maxStragglerWait, time.Duration(l.ledger.City.GraceMS)*time.Millisecond/3)
}

// missing returns a router that is expected to send readings of a second and has not, or "".
func (st *stragglers) missing(second reading.Second) string {
	for _, r := range st.routers {
		if r.second == second-1 && r.readings >= minReadings && r.before >= minSeconds-1 {
			return r.name
		}
	}
	return ""
}

// awaitStragglers puts off a seal that is due, while a router is missing.
func (l *leader) awaitStragglers(now node.Now) {
	st := &l.stragglers
	second := l.closed + 1
	if !xStragglers || now.Mono < l.sealAt || l.schedule.UntilSeal(second, l.schedule.Clock(now)) > maxClockWait {
		return
	}
	router := st.missing(second)
	if router == "" {
		return
	}
	if second > st.second {
		st.second = second
		st.since = now.Mono
		st.until = now.Mono + l.stragglerWait()
	}
	if now.Mono < st.until {
		st.router = router
		l.sealAt = st.until
	}
}
