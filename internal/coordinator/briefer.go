package coordinator

import (
	"maps"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

const (
	// A parcel with this many rows is encoded beside the logic, and one of this many bytes is paced.
	largeRows  = 512
	largeBytes = 32 << 10
	// Large parcels wait while this much of others is on its way, or while so many are.
	pacedBytes = 32 << 20
	pacedNodes = 64
	// A node that has this much yet to receive gets nothing more, and later gets all its changes at once.
	backlogBytes = 256 << 10

	keepParcel = 3 * time.Second
	// A node is taken to have lost what it has not confirmed after this time, and this long for each byte.
	confirmWithin  = 700 * time.Millisecond
	confirmPerByte = 100 * time.Nanosecond

	leastRoundGap = 5 * time.Millisecond
	gapPerNode    = 100 * time.Microsecond
	never         = time.Duration(1 << 62)
)

// A feed is how far one node has been briefed.
type feed struct {
	connected bool
	sent      int64 // the revision that it will have if nothing is lost
	expected  int64 // the revision that it should report from expectedAt on
	expectAt  time.Duration
	answered  time.Duration
}

// A briefer keeps the nodes' views up to date. It works in rounds, one audience at
// a time, and each round sends the same encoded parcel to all nodes at the same revision.
type briefer struct {
	env     node.Env
	state   *State
	parcels map[parcelKey]*parcel
	rounds  [audiences]round
	paced   []transfer
	sweepAt time.Duration
}

type round struct {
	revision int64 // that the last one sent
	behind   bool  // somebody needs another
	notUntil time.Duration
}

type parcelKey struct {
	audience audience
	since    int64
}

// A parcel is an encoded briefing.
type parcel struct {
	revision int64
	message  wire.Encoded // nil while it is being encoded
	made     time.Duration
}

// A transfer is a large parcel on its way.
type transfer struct {
	to      string
	bytes   int
	started time.Duration
}

var audienceOf = map[view.Role]audience{view.Station: stations, view.Merger: mergers, view.Gateway: gateways}

var stillLeading = wire.EncodeOnce(&wire.ViewUpdate{Leading: true})

// answer replies to a report, and notes what the node lacks.
func (b *briefer) answer(now node.Now, m *member, r *wire.Heartbeat) {
	switch {
	case !m.connected:
		m.feed = feed{connected: true, sent: r.Revision, expected: r.Revision, answered: -never}
	case now.Mono >= m.expectAt && b.env.Queued(m.Name) == 0:
		if r.Revision < m.expected {
			m.sent = r.Revision
		}
		m.expected, m.expectAt = m.sent, now.Mono+confirmWithin
	}
	m.sent = max(m.sent, r.Revision)
	a, briefed := audienceOf[m.Role]
	behind := briefed && r.Revision < b.state.newest(a)
	if behind && m.sent < b.state.newest(a) {
		b.rounds[a].behind = true
	}
	if r.Node != nil || behind || now.Mono-m.answered > surveyEvery*3/2 {
		m.answered = now.Mono
		b.env.Send(m.Name, stillLeading)
	}
}

// advance runs the rounds that are due, and returns when the next is.
func (b *briefer) advance(now node.Now, r *roster) (wake time.Duration) {
	wake = never
	for _, a := range [...]audience{mergers, gateways, stations} {
		round := &b.rounds[a]
		newest := b.state.newest(a)
		if round.behind = round.behind || round.revision != newest; round.behind && now.Mono >= round.notUntil {
			b.round(now, r, a, newest)
		}
		if round.behind {
			wake = min(wake, round.notUntil)
		}
	}
	if now.Mono >= b.sweepAt {
		b.sweepAt = now.Mono + time.Second
		maps.DeleteFunc(b.parcels, func(_ parcelKey, p *parcel) bool { return p.message != nil && now.Mono-p.made > keepParcel })
	}
	return wake
}

func (b *briefer) round(now node.Now, r *roster, a audience, newest int64) {
	// A node that stalls keeps its bytes, but not its turn.
	b.paced = slices.DeleteFunc(b.paced, func(t transfer) bool {
		return b.env.Queued(t.to) == 0 || now.Mono-t.started > time.Second+time.Duration(t.bytes)*confirmPerByte
	})
	sent, behind := 0, false
	for _, m := range r.order {
		if !m.connected || m.sent >= newest {
			continue
		}
		if of, briefed := audienceOf[m.Role]; !briefed || of != a || !m.alive(now) {
			continue
		}
		if b.brief(now, m, a, newest) {
			sent++
		}
		behind = behind || m.connected && m.sent < newest
	}
	gap := max(leastRoundGap, time.Duration(sent)*gapPerNode)
	if behind {
		gap = max(gap, 4*leastRoundGap)
	}
	b.rounds[a] = round{revision: newest, behind: behind, notUntil: now.Mono + gap}
}

func (b *briefer) brief(now node.Now, m *member, a audience, newest int64) bool {
	p := b.parcel(now, a, m.sent, newest)
	large := len(p.message) >= largeBytes
	if p.message == nil || large && !b.roomFor(len(p.message)) || b.env.Queued(m.Name) > backlogBytes {
		return false
	}
	if !b.env.Send(m.Name, p.message) {
		m.connected = false // until it reports
		return false
	}
	m.sent, m.answered = p.revision, now.Mono
	if large {
		b.paced = append(b.paced, transfer{m.Name, len(p.message), now.Mono})
		m.expectAt = now.Mono + confirmWithin + time.Duration(len(p.message))*confirmPerByte
	}
	return true
}

func (b *briefer) roomFor(bytes int) bool {
	for _, t := range b.paced {
		bytes += t.bytes
	}
	return len(b.paced) == 0 || len(b.paced) < pacedNodes && bytes <= pacedBytes
}

// parcel returns what to send to a node at a revision. A large parcel is used for a while
// although the view has moved on, because the rest follows in a small one.
func (b *briefer) parcel(now node.Now, a audience, since, newest int64) *parcel {
	horizon := b.state.horizon(a)
	if since < horizon {
		since = 0
	}
	key := parcelKey{a, since}
	if p := b.parcels[key]; p != nil {
		if p.message == nil || p.revision == newest || len(p.message) >= largeBytes && p.revision >= horizon {
			return p
		}
	}
	update, rows := b.state.update(a, since)
	briefing := &wire.ViewUpdate{Leading: true, Update: update}
	p := &parcel{revision: update.Revision, made: now.Mono}
	b.parcels[key] = p
	if rows < largeRows {
		p.message = wire.EncodeOnce(briefing)
		return p
	}
	var message wire.Encoded
	b.env.Background(
		func() { message = wire.EncodeOnce(briefing) },
		func(now node.Now) { p.message, p.made = message, now.Mono })
	return p
}
