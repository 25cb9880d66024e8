package station

import (
	"cmp"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/ownership"
	"github.com/gridline/gridline/internal/model/packed"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

const (
	// A leader is in doubt when a verdict has not come this long after its commit. That
	// leaves time to find a new one, and to send again, before the next round.
	silence = 120 * time.Millisecond
	// While in doubt, a hearer renews its search this often.
	seekEvery = 500 * time.Millisecond
	// A parcel goes to the same leader again after this much more than a round, in case it was lost.
	resendAfter = 800 * time.Millisecond
	// Parcels wait here, where they can expire, while this many bytes are queued for their leader.
	maxQueued = limits.ForwardQueueBytes
)

// A lane is the parcels for one group, and the search for its leader.
type lane struct {
	group   city.StationID
	parcels []*parcel // oldest first
	held    int       // readings
	fresh   int       // readings packed since its parcels were last closed

	refused []reading.Second // of which readings were turned away, and the leader is yet to be told

	leader   string // empty if unknown
	rumoured string // a leader that some member has named, who may not be in the view yet
	seekAt   time.Duration
}

func (h *hearer) laneTo(group city.StationID) *lane {
	at, found := slices.BinarySearchFunc(h.lanes, group, func(l *lane, g city.StationID) int { return cmp.Compare(l.group, g) })
	if !found {
		l := &lane{group: group}
		if members := h.station.view.Groups[group].Members; len(members) > 0 {
			l.leader = members[0].Name()
		}
		h.lanes = slices.Insert(h.lanes, at, l)
	}
	return h.lanes[at]
}

// A step says for which groups the parcels that are still being filled must now go.
type step uint8

const (
	betweenRounds step = iota
	toOthers           // those that other stations lead
	toSelf             // those that this station leads
)

func (h *hearer) advance(now node.Now) {
	switch {
	case now.Mono < min(h.wake, h.doubtAt):
	case h.hasBurst():
		h.dispatch(now, toOthers)
	default:
		h.dispatch(now, betweenRounds)
	}
}

// dispatch sends all that is due, in one message to each peer, and gives up on what is overdue.
func (h *hearer) dispatch(now node.Now, st step) {
	s := h.station
	h.wake, h.doubtAt = never, never
	var forwards postbag[wire.Forward]
	for _, l := range slices.Clone(h.lanes) { // a sender that is answered may offer more
		h.sweep(now, l)
		own := l.leader == s.name
		closing := st == toSelf && own || st == toOthers && !own
		if closing {
			l.fresh = 0
		}
		h.reportRefusals(now, l, &forwards)
		if len(l.parcels) == 0 {
			continue
		}
		if overdue := h.load(now, l, &forwards, closing); overdue || l.leader == "" {
			h.seek(now, l, &forwards)
		}
	}
	for _, letter := range forwards {
		if letter.to == s.name {
			s.takeForward(now, s.name, letter.message)
		} else if !s.Env.Send(letter.to, letter.message) {
			h.lost(now, letter.to)
		}
	}
}

// sweep gives up on the parcels that are past their deadline, and removes those that are settled.
func (h *hearer) sweep(now node.Now, l *lane) {
	for i := 0; i < len(l.parcels); i++ {
		if p := l.parcels[i]; p.stage != settled && now.Mono >= p.deadline {
			h.settle(now, p, reading.Unknown, nil)
		}
	}
	l.parcels = slices.DeleteFunc(l.parcels, func(p *parcel) bool {
		if p.stage == settled {
			h.recycle(p)
		}
		return p.stage == settled
	})
}

// load puts a lane's due parcels in its leader's message. It reports whether any verdict is overdue.
func (h *hearer) load(now node.Now, l *lane, forwards *postbag[wire.Forward], closing bool) (overdue bool) {
	s := h.station
	round, queued := millis(s.rounds.every), 0
	if l.leader != s.name && l.leader != "" {
		queued = s.Env.Queued(l.leader)
	}
	// A parcel that waits for a commit round is due if its second has begun by then.
	begun, room := reading.SecondOf(s.clock(now)+forwardMargin.Milliseconds()), maxQueued-queued
	for _, p := range l.parcels {
		if p.second > begun {
			continue
		}
		if closing {
			h.close(p)
		}
		if p.stage == sent {
			overdue = overdue || p.resent || now.Mono >= p.expected
			if now.Mono-p.sentAt > round+resendAfter && queued == 0 {
				p.stage, p.resent = ready, true
			}
		}
		switch {
		case p.stage != ready || l.leader == "":
		case room <= 0:
			h.wake = min(h.wake, now.Mono+forwardMargin/5)
		default:
			f := forwards.to(l.leader)
			f.Batches = append(f.Batches, wire.ForwardedBatch{ID: p.id, Group: l.group, Batch: p.contents})
			p.stage, p.sentAt, room = sent, now.Mono, room-len(p.contents)
			p.expected = s.rounds.proposedBy() + silence
		}
		if p.stage == sent && p.expected > now.Mono {
			h.doubtAt = min(h.doubtAt, p.expected)
		}
	}
	return overdue
}

// seek asks a group's other members to speak up if they lead, or come to.
func (h *hearer) seek(now node.Now, l *lane, forwards *postbag[wire.Forward]) {
	if now.Mono < l.seekAt {
		return
	}
	l.seekAt = now.Mono + seekEvery
	asked := []string{l.rumoured}
	for _, id := range h.station.view.Groups[l.group].Members {
		asked = append(asked, id.Name())
	}
	for i, name := range asked {
		if name != "" && name != l.leader && !slices.Contains(asked[:i], name) {
			f := forwards.to(name)
			f.Seeking = append(f.Seeking, l.group)
		}
	}
}

// turn changes a lane's leader. All that the last one had not settled is sent again.
func (h *hearer) turn(now node.Now, l *lane, leader string) {
	if l.leader == leader {
		return
	}
	l.leader, l.seekAt, h.wake = leader, 0, now.Mono
	for _, p := range l.parcels {
		if p.stage == sent {
			p.stage, p.resent = ready, false
		}
		// A round may have been missed, and a seal may be waiting.
		if p.second <= h.station.second(now) {
			h.close(p)
		}
	}
}

func (h *hearer) lost(now node.Now, peer string) {
	for _, l := range h.lanes {
		if l.leader == peer {
			h.turn(now, l, "")
		}
	}
}

func (h *hearer) takeVerdicts(now node.Now, from string, v *wire.Acks) {
	for _, id := range v.Saved {
		if p := h.parcels[id]; p != nil && p.stage != filling {
			h.settle(now, p, reading.Saved, nil)
		}
	}
	for i := range v.Others {
		if p := h.parcels[v.Others[i].ID]; p != nil && p.stage != filling {
			h.takeVerdict(now, p, &v.Others[i])
		}
	}
	for _, id := range v.Returned {
		if p := h.parcels[id]; p != nil && p.lane.leader == from {
			h.turn(now, p.lane, "")
		}
	}
	for _, leader := range v.Leaders {
		if l, name := h.laneTo(leader.Group), leader.Station.Name(); name == from {
			h.turn(now, l, name)
		} else if l.rumoured != name {
			l.rumoured, l.seekAt, h.wake = name, 0, now.Mono
		}
	}
	if !h.expectsVerdicts() {
		h.doubtAt = never
	}
}

func (h *hearer) expectsVerdicts() bool {
	return slices.ContainsFunc(h.lanes, func(l *lane) bool {
		return slices.ContainsFunc(l.parcels, func(p *parcel) bool { return p.stage == sent })
	})
}

func (h *hearer) takeVerdict(now node.Now, p *parcel, v *wire.Ack) {
	unheardOf := func(s reading.Status) bool { return s > reading.Expired && s != ownership.NotOwner }
	if len(v.Statuses) == 0 || len(v.Statuses) != len(p.positions) || slices.ContainsFunc(v.Statuses, unheardOf) {
		h.settle(now, p, reading.Unknown, nil)
		return
	}
	c := h.station.view.City
	for _, cell := range disowned(&c.Grid, p.contents, v.Statuses) {
		if c.Home(cell) == p.group {
			h.routes.learn(cell, v.Transfers)
		} else {
			h.routes.doubt(cell, p.group, p.second)
		}
	}
	h.settle(now, p, reading.Unknown, v.Statuses)
}

// disowned returns the cells of a parcel's readings that are NotMine.
func disowned(g *grid.Grid, p packed.Batch, statuses []reading.Status) (cells []grid.Cell) {
	for i, status := range statuses {
		if status == ownership.NotOwner {
			cell := p.At(i).Cell(g, p.Block())
			if at, found := slices.BinarySearch(cells, cell); !found {
				cells = slices.Insert(cells, at, cell)
			}
		}
	}
	return cells
}
