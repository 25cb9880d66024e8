package publish

import (
	"time"

	"github.com/gridline/gridline/internal/coordinator/state"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

// This file is the publisher's side of partial views. A commit queues only the stations that it concerns. The others are told
// the new revision, with no rows, in the reply to their next heartbeat.

// stationsPerPass bounds the stations that one call sends to, and so the time for which heartbeats wait.
const stationsPerPass = 128

// partialViews is the stations that wait for an update of their own.
type partialViews struct {
	interests *interests
	waiting   []*recipient
	starting  []*recipient // stations that still need the cluster's row, kept apart so that they do not hold up the others
	cluster   wire.Encoded // the cluster's row, of which starting stations take only the city file
}

func (p *Publisher) isPartial(m *recipient) bool {
	return m.Role == view.Station && p.state.View.Partial()
}

// noteChange queues a station whose view may lack some rows.
func (p *Publisher) noteChange(m *recipient) {
	m.delivery.stale = true
	p.enqueue(m)
}

func (p *Publisher) enqueue(m *recipient) {
	if m.queued || !m.delivery.connected || m.Role != view.Station {
		return
	}
	m.queued = true
	if m.delivery.sent == 0 && !m.delivery.hasCluster {
		p.partial.starting = append(p.partial.starting, m)
	} else {
		p.partial.waiting = append(p.partial.waiting, m)
	}
}

// advancePartial sends to some of the queued stations, and returns when it should be called again.
func (p *Publisher) advancePartial(now node.Now) (wake time.Duration) {
	q := &p.partial
	if q.interests.indexed != p.state.View.Revision && q.interests.catchUp(p.noteChange) {
		for _, m := range p.registry.All {
			p.noteChange(p.recipients.of(m))
		}
	}
	sent := 0
	for ; sent < stationsPerPass && len(q.waiting) > 0; sent++ {
		m := q.waiting[0]
		q.waiting = q.waiting[1:]
		p.sendPartial(now, m)
	}
	if len(q.starting) > 0 {
		if q.cluster == nil {
			q.cluster = wire.EncodeOnce(&wire.ViewUpdate{Leading: true, Cluster: &p.state.View.Cluster})
		}
		p.forgetFinishedSends(now)
	}
	for ; sent < stationsPerPass && len(q.starting) > 0 && p.roomFor(len(q.cluster)); sent++ {
		m := q.starting[0]
		q.starting = q.starting[1:]
		ready := m.delivery.connected && m.Alive(now) && p.env.Queued(m.Name) <= backlogBytes
		if ready && !m.delivery.hasCluster && !p.referToMerger(now, m) && p.transmit(now, m, q.cluster) {
			m.delivery.hasCluster = true
		}
		p.sendPartial(now, m)
	}
	if len(q.waiting)+len(q.starting) > 0 {
		return now.Mono + time.Millisecond
	}
	return never
}

// sendPartial brings a station up to date. A station that cannot be sent to now is queued again by its next heartbeat.
func (p *Publisher) sendPartial(now node.Now, m *recipient) {
	m.queued = false
	d := &m.delivery
	backlog := backlogBytes + len(p.partial.cluster)
	if !d.connected || !m.Alive(now) || d.sent == 0 && !d.hasCluster || p.env.Queued(m.Name) > backlog {
		return
	}
	u := p.state.NewUpdate(d.sent, p.state.PartialNewest())
	if d.sent < max(1, p.state.OldestBase(state.Stations)) {
		u = p.partial.interests.update(m, 0)
	} else if d.stale {
		u = p.partial.interests.update(m, d.sent)
	}
	d.stale, u.Banned = false, p.partial.interests.banned
	if u.Revision > d.sent && p.transmit(now, m, wire.EncodeOnce(&wire.ViewUpdate{Leading: true, Update: u})) {
		d.sent = u.Revision
	}
}
