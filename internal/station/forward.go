package station

import (
	"cmp"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/city"
	"github.com/gridline/gridline/internal/grid"
	"github.com/gridline/gridline/internal/ledger"
	"github.com/gridline/gridline/internal/node"
	"github.com/gridline/gridline/internal/reading"
	"github.com/gridline/gridline/internal/wire"
)

const (
	// A hearer asks a group's members who leads this often, so that it finds a new leader well
	// within that leader's wait before sealing. After its patience it asks only once a round.
	seekEvery = 40 * time.Millisecond
	// A leader is in doubt when it has been silent this much longer than a round.
	silence = 250 * time.Millisecond
	// A parcel goes to the same leader again after this much more than a round, in case it was lost.
	resendAfter = 800 * time.Millisecond
	// Parcels wait here, where they can expire, while this many bytes are queued for their leader.
	maxQueued = 1 << 20
)

// A lane is the parcels for one group, and the search for its leader.
type lane struct {
	group   city.StationID
	parcels []*parcel // oldest first
	held    int       // readings

	leader   string // empty if unknown
	rumoured string // a leader that some member has named, who may not be in the view yet
	heard    time.Duration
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
	if now.Mono >= h.wake {
		h.dispatch(now, betweenRounds)
	}
}

// dispatch sends all that is due, in one message to each peer, and gives up on what is overdue.
func (h *hearer) dispatch(now node.Now, st step) {
	s := h.station
	h.wake = never
	var forwards postbag[wire.Forward]
	for _, l := range slices.Clone(h.lanes) { // a sender that is answered may offer more
		h.sweep(now, l)
		if len(l.parcels) == 0 {
			l.heard = now.Mono
			continue
		}
		own := l.leader == s.name
		if overdue := h.load(now, l, &forwards, st == toSelf && own || st == toOthers && !own); overdue || l.leader == "" {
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
			overdue = overdue || now.Mono-p.sentAt > round+silence
			if now.Mono-p.sentAt > round+resendAfter && queued == 0 {
				p.stage = ready
			}
		}
		switch {
		case p.stage != ready || l.leader == "":
		case room <= 0:
			h.wake = min(h.wake, now.Mono+forwardMargin/5)
		default:
			f := forwards.to(l.leader)
			f.Parcels = append(f.Parcels, wire.Forwarded{ID: p.id, Group: l.group, Parcel: p.contents})
			p.stage, p.sentAt, room = sent, now.Mono, room-len(p.contents)
		}
	}
	return overdue
}

// seek asks all the members of a group who leads it.
func (h *hearer) seek(now node.Now, l *lane, forwards *postbag[wire.Forward]) {
	if now.Mono >= l.seekAt {
		l.seekAt = now.Mono + seekEvery
		if now.Mono-l.heard > 2*patience {
			l.seekAt = now.Mono + millis(h.station.rounds.every)
		}
		var asked []string
		for _, id := range h.station.view.Groups[l.group].Members {
			asked = append(asked, id.Name())
		}
		if l.rumoured != "" && !slices.Contains(asked, l.rumoured) {
			asked = append(asked, l.rumoured)
		}
		for _, name := range asked {
			f := forwards.to(name)
			f.Seeking = append(f.Seeking, l.group)
		}
	}
	h.wake = min(h.wake, l.seekAt)
}

// turn changes a lane's leader. All that the last one had not settled is sent again.
func (h *hearer) turn(now node.Now, l *lane, leader string) {
	if l.leader == leader {
		return
	}
	l.leader, h.wake = leader, now.Mono
	for _, p := range l.parcels {
		if p.stage == sent {
			p.stage = ready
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

func (h *hearer) takeVerdicts(now node.Now, from string, v *wire.Verdicts) {
	for _, id := range v.Saved {
		if p := h.parcels[id]; p != nil && p.stage != filling {
			p.lane.heard = now.Mono
			h.settle(now, p, reading.Saved, nil)
		}
	}
	for i := range v.Others {
		if p := h.parcels[v.Others[i].ID]; p != nil && p.stage != filling {
			p.lane.heard = now.Mono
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
		} else {
			l.rumoured = name
		}
	}
}

func (h *hearer) takeVerdict(now node.Now, p *parcel, v *wire.Verdict) {
	unheardOf := func(s reading.Status) bool { return s > reading.Expired && s != ledger.NotMine }
	if len(v.Statuses) == 0 || len(v.Statuses) != len(p.positions) || slices.ContainsFunc(v.Statuses, unheardOf) {
		h.settle(now, p, reading.Unknown, nil)
		return
	}
	c := h.station.view.City
	for _, cell := range disowned(&c.Grid, p.contents, v.Statuses) {
		if c.Home(cell) == p.group {
			h.routes.learn(cell, v.Loans)
		} else {
			h.routes.doubt(cell, p.group, p.second)
		}
	}
	h.settle(now, p, reading.Unknown, v.Statuses)
}

// disowned returns the cells of a parcel's readings that are NotMine.
func disowned(g *grid.Grid, p ledger.Parcel, statuses []reading.Status) (cells []grid.Cell) {
	for i, status := range statuses {
		if status == ledger.NotMine {
			cell := p.At(i).Cell(g, p.Block())
			if at, found := slices.BinarySearch(cells, cell); !found {
				cells = slices.Insert(cells, at, cell)
			}
		}
	}
	return cells
}
