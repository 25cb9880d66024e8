// Package link measures the link from the stations to a merger, and keeps the merger's use of it within its width.
//
// Nobody is told the width. Stations stamp their frames, and a frame's delay is how much longer it took than its
// station's quickest recent message. That is the time it spent in queues, and needs no agreement between clocks.
//
// The delays go to the planner, which chooses the forms of delivery. Two decisions are made here, so that they
// are also made while no coordinator leads: how many groups to subscribe to (shed.go), and how much to fetch (spare.go).
package link

import (
	"maps"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

// A merger that has not ticked for this long was paused, or had no core.
const longStall = 500 * time.Millisecond

// A speculative frame leaves at most this long before its confirmation.
const speculativeLead = time.Second

// A Link is one merger's knowledge of its link.
type Link struct {
	env      node.Env
	transits map[string]*transit

	tickedAt, resumedAt time.Duration // the last Tick, and the end of the last long stall

	current period
	last    wire.LinkLoad // of the period before
	own     wire.Delays   // the longer of both periods
	delay   time.Duration

	prober
	shedder
	spare
}

// A period is about a second, in which each group delivers once.
type period struct {
	began               time.Duration
	delays              map[city.StationID]groupDelays
	stalled             time.Duration // the longest that the merger itself kept messages waiting
	partners            wire.Delays
	bytes, relayedBytes int
	frames              int // speculative and relayed ones included
}

type groupDelays struct{ sealed, worst time.Duration }

// New returns a link of which nothing is known.
func New(env node.Env) *Link {
	return &Link{env: env, transits: map[string]*transit{}, current: period{delays: map[city.StationID]groupDelays{}}}
}

// waited returns how long a station's message spent in queues.
func (l *Link) waited(now node.Now, station string, sent wire.Stamp) time.Duration {
	t := l.transits[station]
	if t == nil {
		t = &transit{}
		l.transits[station] = t
	}
	waited := t.waited(now, sent)
	// After a long stall, it takes the merger a while to read what waited in its own sockets.
	l.noteStall(now)
	return min(waited, now.Mono-l.resumedAt)
}

func (l *Link) noteStall(now node.Now) {
	if now.Mono-l.tickedAt > longStall {
		l.resumedAt = now.Mono
	}
}

// An Arrival is a live message from a group.
type Arrival struct {
	Station string
	Group   city.StationID
	Sent    wire.Stamp
	Bytes   int
	Kind    Kind
	Relayed bool
}

// A Kind is one of the messages of live delivery.
type Kind int

const (
	Delivery Kind = iota
	Speculative
	Confirmation
)

// Arrived must be called as soon as a message has come, before any work on it.
func (l *Link) Arrived(now node.Now, a Arrival) {
	p := &l.current
	if a.Kind != Confirmation {
		p.frames++
	}
	if a.Relayed || a.Sent == (wire.Stamp{}) {
		p.relayedBytes += a.Bytes
		return
	}
	waited := l.waited(now, a.Station, a.Sent)
	d := p.delays[a.Group]
	d.worst = max(d.worst, waited)
	if a.Kind == Speculative {
		waited -= speculativeLead // its confirmation, which comes behind it, will wait at least the rest
	}
	d.sealed = max(d.sealed, waited)
	p.delays[a.Group] = d
	p.bytes += a.Bytes
}

// PartnerMeasured takes the delays that the other merger of the pair sees. It may receive all the frames.
func (l *Link) PartnerMeasured(d wire.Delays) { l.current.partners = d }

// Measured returns the delays that this merger has lately seen.
func (l *Link) Measured() wire.Delays { return l.own }

// Tick is called a few times a second, with how late the merger is for that, and what it would like to subscribe to.
func (l *Link) Tick(now node.Now, late time.Duration, groups int, stations func() []string) {
	p := &l.current
	l.noteStall(now)
	l.tickedAt = now.Mono
	p.stalled = max(p.stalled, late)
	l.prober.stalled = max(l.prober.stalled, late)
	load := p.load(l.Kept(groups))
	// A queue that is building must hold back fetches before its second is over.
	l.own = load.Delays.Max(l.last.Delays)
	if l.delay = millis(l.own.Max(p.partners).WorstMS); l.delay > limits.SlowDelay {
		l.limit(now)
	}
	if span := now.Mono - p.began; span >= time.Second {
		load.Bytes = int(float64(load.Bytes) / span.Seconds())
		l.last = load
		s := second{
			Delays: load.Delays.Max(p.partners), bytes: float64(p.bytes+p.relayedBytes) / span.Seconds(),
			arrived: float64(p.frames) / span.Seconds(), silent: 4*p.frames < l.Kept(groups),
		}
		l.checkWidth(now, s)
		l.adaptRate(now, s)
		l.shed(groups, s)
		*p = period{began: now.Mono, delays: map[city.StationID]groupDelays{}}
	}
	l.probe(now, stations)
}

// A second is what a period showed of the whole link, with the frames that the partner received.
type second struct {
	wire.Delays
	bytes   float64
	arrived float64 // frames
	silent  bool    // too few came for their delays to mean that the link has room
}

// load sums up a period. While few groups have delivered, others count as having no delay, so that one station cannot speak for all.
func (p *period) load(groups int) wire.LinkLoad {
	load := wire.LinkLoad{Bytes: p.bytes}
	n := max(len(p.delays), groups/4, 1)
	sealed := make([]int, n)
	worst := make([]int, n)
	for i, group := range slices.Sorted(maps.Keys(p.delays)) {
		sealed[i] = int(max(p.delays[group].sealed-p.stalled, 0).Milliseconds())
		worst[i] = int(max(p.delays[group].worst-p.stalled, 0).Milliseconds())
		if millis(worst[i]) > limits.CalmDelay {
			load.Slow = append(load.Slow, wire.GroupDelays{Group: group, Delays: wire.Delays{SealedMS: sealed[i], WorstMS: worst[i]}})
		}
	}
	load.Delays = wire.Delays{SealedMS: upperQuartile(sealed), WorstMS: upperQuartile(worst)}
	return load
}

func upperQuartile(values []int) int {
	slices.Sort(values)
	return values[3*(len(values)-1)/4]
}

func millis(ms int) time.Duration { return time.Duration(ms) * time.Millisecond }

// Delay is how long messages have lately waited on the link.
func (l *Link) Delay() time.Duration { return l.delay }

// Load returns the figures for the planner.
func (l *Link) Load() wire.LinkLoad {
	load := l.last
	load.Width = l.width
	load.Shed = l.shedder.count
	return load
}
