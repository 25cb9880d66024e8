package station

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/station/framestore"
	"github.com/gridline/gridline/internal/station/ledger"
	"github.com/gridline/gridline/internal/station/spool"
)

// Arrivals are in the order in which they came, and the later graces need them by the readings' own seconds. So a group's past has them
// sorted again, in a spool. The writer adds each second as it seals it. All the rest is read from the store, newest first: by a
// new writer, so that the short graces go on at once, and by another member only if it has to make a later frame itself.

const (
	// spoolMemory is about ten seconds of a usual group's delayed readings.
	spoolMemory = 1 << 20
	// loadSeconds is the most that are read at once.
	loadSeconds = 16
	// spoolRetry is how long after a failure of the spool's disk the past is read again.
	spoolRetry = 2 * time.Second
)

// A past is the seconds of a group that are over, as far as the station has taken them in.
type past struct {
	seconds map[reading.Second]*pastSecond
	known   spool.Seconds                       // the same
	delayed *spool.Spool                        // the ledger.Rows that came in them, by their own seconds
	lags    map[reading.Second]reading.Second   // by second: how long after it the last of those came
	silent  map[reading.Second][]city.StationID // by second: the sources that were

	// The newest seconds that are alike. Most delayed readings are of those.
	alikeFrom, newest reading.Second

	oldest  reading.Second // the rows of earlier seconds have been dropped
	loading bool
	loadAt  time.Duration
}

// A pastSecond is immutable, and shared by neighbours that are alike.
type pastSecond struct {
	owner  ledger.Owner
	graces []reading.Second // the delays of its later graces
}

func (s *Station) newPast() *past {
	return &past{seconds: map[reading.Second]*pastSecond{}, delayed: s.spools.New(), lags: map[reading.Second]reading.Second{}, silent: map[reading.Second][]city.StationID{}}
}

// addToPast takes in a second, unless its graces are not known yet.
func (g *group) addToPast(owner ledger.Owner, a *ledger.Arrivals) {
	p := g.past
	graces, known := g.gracesOf(a.Second)
	if !known || p.seconds[a.Second] != nil || a.Second < p.oldest {
		return
	}
	second := &pastSecond{owner, graces}
	if next := cmp.Or(p.seconds[a.Second-1], p.seconds[a.Second+1]); next != nil && next.owner.Equal(owner) && slices.Equal(next.graces, graces) {
		second = next
	}
	p.seconds[a.Second], g.laterDue = second, true
	p.known.Add(a.Second)
	if a.Second > p.newest {
		if p.newest = a.Second; p.seconds[a.Second-1] != second {
			p.alikeFrom = a.Second
		}
	}
	add := func(at reading.Second, rows ledger.Rows) bool {
		p.delayed.Append(at, rows)
		p.lags[at] = max(p.lags[at], a.Second-at)
		return true
	}
	a.Delayed(add)
	a.Shed(add)
	if silent := a.SilentSources(); len(silent) > 0 {
		p.silent[a.Second] = silent
	}
}

// addSealed takes in a second that the station has just sealed.
func (g *group) addSealed(second sealed) {
	if second.arrivals != nil {
		g.addArrivals(second.arrivals)
	} else {
		g.addFrame(second.frame)
	}
}

// addArrivals takes in a second, given its encoded arrivals.
func (g *group) addArrivals(encoded []byte) {
	if a, err := ledger.ReadArrivals(encoded); err == nil {
		if owner, err := g.ledger.OwnerIn(&a); err == nil {
			g.addToPast(owner, &a)
		}
	}
}

// addFrame takes in a second of an epoch without later graces, whose borrowers may have had some.
func (g *group) addFrame(encoded []byte) {
	f := frame.Reopen(encoded)
	if owner, err := g.ledger.OwnerInFrame(&f); err == nil && len(f.Later) == 0 {
		g.addToPast(owner, &ledger.Arrivals{Second: f.Second})
	}
}

// loadPast starts to read the newest of some seconds that the past lacks and the stores have.
func (g *group) loadPast(now node.Now, from, through reading.Second) {
	s, p, advertised, steps := g.station, g.past, false, 0
	for at := range p.known.Missing(max(from, p.oldest), through) {
		graces, known := g.gracesOf(at)
		switch {
		case !known:
		case g.predates(at) || g.hasNoEpoch(at):
			g.addToPast(g.ledger.NoLoans(), &ledger.Arrivals{Second: at})
			if steps++; steps == stepsAtOnce {
				return
			}
		case p.loading || p.delayed.Full() || now.Mono < p.loadAt:
			g.spill()
			return
		case s.arrivals.Has(g.series(wire.ArrivalsDelay), at):
			g.loadFrom(s.arrivals, g.series(wire.ArrivalsDelay), from, at, g.addArrivals)
		case len(graces) == 0 && s.frames.Has(g.series(0), at):
			g.loadFrom(s.frames, g.series(0), from, at, g.addFrame)
		case at < s.schedule.Sealing()-pushedWithin && !advertised:
			s.arrivals.Advertise(g.id)
			advertised = true
		}
	}
}

func (g *group) spill() { g.past.delayed.Spill(func() { g.laterDue = true }) }

// loadFrom reads a second, and some of the missing ones between it and an earlier one.
func (g *group) loadFrom(store *framestore.Store, series wire.Series, earliest, last reading.Second, add func([]byte)) {
	p, first := g.past, last
	for first > max(earliest, last+1-loadSeconds) && p.seconds[first-1] == nil {
		first--
	}
	var all [][]byte
	read := store.Read(series, first, last)
	p.loading = true
	g.station.Env.Background(func() { all = read.Run() }, func(now node.Now) {
		defer read.Finish()
		if p.loading = false; g.past == p {
			for _, encoded := range all {
				add(encoded)
			}
		}
	})
}

func (g *group) restartPast(now node.Now, cause error) {
	g.station.Log.Warn("delayed readings must be sorted again", "group", g.id, "error", cause)
	g.dropPast()
	g.past.loadAt = now.Mono + spoolRetry
}

func (g *group) dropPast() {
	g.past.delayed.Close()
	g.past = g.station.newPast()
}

// forget drops the seconds before one.
func (p *past) forget(before reading.Second) {
	maps.DeleteFunc(p.seconds, func(at reading.Second, _ *pastSecond) bool { return at < before })
	maps.DeleteFunc(p.lags, func(at, _ reading.Second) bool { return at < before })
	maps.DeleteFunc(p.silent, func(at reading.Second, _ []city.StationID) bool { return at < before })
	p.known.Forget(before)
	p.delayed.Forget(before)
	p.oldest, p.alikeFrom = max(p.oldest, before), max(p.alikeFrom, before)
}
