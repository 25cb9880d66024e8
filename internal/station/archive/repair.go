package archive

import (
	"slices"
	"time"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

const (
	// Inventories go out at once when there is a reason, and then at doubling intervals up to this.
	inventoryInterval = 32 * time.Second
	// The newest seconds are left out of an inventory, because members are still making them from the log.
	freshSeconds = 3

	repairBytesPerSecond = 4 << 20
	wantTimeout          = requestLife + time.Second
	maxErrands           = 64
)

// gossip is when a shelf's next inventory is due.
type gossip struct {
	members  []city.StationID // as last seen
	at       time.Duration
	interval time.Duration
}

func (g *gossip) hurry() { g.at, g.interval = 0, 0 }

// repairing is the fetching of what other stations have and this one lacks. One Want is out at a time.
type repairing struct {
	errands []*errand // taken in turn; the first is the one that is asked for
	wantID  uint64
	asking  bool
	askAt   time.Duration // when the next may go out, or the one that is out is given up
}

// An errand is what remains of one inventory.
type errand struct {
	peer    string
	group   city.StationID
	bequest uint64
	spans   []span // oldest first, and done from the end: new queries want the newest frames
}

// A span is some seconds in which a peer's frames differ from this station's.
type span struct {
	from, to reading.Second
	digest   uint64
	next     reading.Second // the first that has not been asked for
}

func (a *Archive) sendInventories(now node.Now) {
	for _, s := range a.shelves {
		g := &s.gossip
		if members := a.view.Groups[s.group].Members; !slices.Equal(members, g.members) {
			g.members = slices.Clone(members)
			g.hurry()
		}
		bequeaths := a.bequeaths(s)
		_, restores := a.awaited(s)
		if now.Mono < g.at && !bequeaths && !restores {
			continue
		}
		m := a.inventory(s)
		m.Ask = restores || g.interval < inventoryInterval && a.isMember(s.group)
		if bequeaths {
			m.HandoffID = s.bequest.contents
		}
		for _, member := range g.members {
			if member != a.self {
				a.env.Send(member.Name(), m)
			}
		}
		if now.Mono >= g.at || bequeaths {
			g.interval = min(max(2*g.interval, 2*time.Second), inventoryInterval)
			g.at = now.Mono + g.interval/2 + a.stagger(g.interval)
		}
	}
}

func (a *Archive) inventory(s *shelf) *wire.FrameDigests {
	m := &wire.FrameDigests{Group: s.group, To: s.newest}
	if a.isMember(s.group) && s.newest > a.newest-freshSeconds {
		m.To = a.newest - freshSeconds
	}
	if len(s.entries) == 0 {
		return m
	}
	// Frames that are about to expire are left out too, since stations differ a little on when they do.
	m.From = max(s.entries[0].second, a.oldest()+Margin/2)
	for from := m.From; from <= m.To; from += wire.DigestSpan {
		m.Digests = append(m.Digests, s.digest(from, min(from+wire.DigestSpan-1, m.To)))
	}
	return m
}

func (a *Archive) receiveInventory(from string, m *wire.FrameDigests) {
	if s := a.shelf(m.Group); s != nil && m.Ask {
		a.env.Send(from, a.inventory(s))
	}
	if !a.isMember(m.Group) {
		return
	}
	s, e := a.shelfFor(m.Group), &errand{peer: from, group: m.Group, bequest: m.HandoffID}
	for i, digest := range m.Digests {
		first := m.From + reading.Second(i*wire.DigestSpan)
		last := min(first+wire.DigestSpan-1, m.To)
		if digest != 0 && last >= a.oldest() && digest != s.digest(first, last) {
			e.spans = append(e.spans, span{first, last, digest, first})
		}
	}
	// An errand that is under way is left to finish; what it misses is in a later inventory.
	underWay := slices.ContainsFunc(a.errands, func(o *errand) bool { return o.peer == from && o.group == m.Group })
	switch {
	case len(e.spans) == 0:
		a.conclude(e)
	case !underWay && len(a.errands) < maxErrands:
		a.errands = append(a.errands, e)
	}
}

// repair sends the next Want if it is time to, and returns when to look again.
func (a *Archive) repair(now node.Now) time.Duration {
	for len(a.errands) > 0 {
		if now.Mono < a.askAt {
			return a.askAt - now.Mono
		}
		if a.queuedBytes > maxWriteBytes {
			return never // the disk is behind, and the end of a write wakes the logic
		}
		if a.asking || !a.ask(a.errands[0]) {
			a.asking, a.errands = false, a.errands[1:]
			continue
		}
		a.asking, a.askAt = true, now.Mono+wantTimeout
	}
	return never
}

// ask sends a Want for the newest span that still differs. It reports false if the errand is over.
func (a *Archive) ask(e *errand) bool {
	if !a.isMember(e.group) {
		return false
	}
	s := a.shelfFor(e.group)
	for ; len(e.spans) > 0; e.spans = e.spans[:len(e.spans)-1] {
		if p := e.spans[len(e.spans)-1]; p.next <= p.to && p.digest != s.digest(p.from, p.to) {
			a.wantID++
			return a.env.Send(e.peer, &wire.RepairRequest{ID: a.wantID, Group: e.group, From: p.next, To: p.to, Have: s.sums(p.next, p.to)})
		}
	}
	a.conclude(e)
	return false
}

// conclude is called when the station has all that an inventory offered.
func (a *Archive) conclude(e *errand) {
	a.inherit(e)
	a.restore(e)
}

func (a *Archive) receiveWant(now node.Now, from string, m *wire.RepairRequest) {
	a.request(now, request{
		peer: from, group: m.Group, from: m.From, to: m.To, except: slices.Sorted(slices.Values(m.Have)),
		reply: func(j *readJob) wire.Message {
			return &wire.RepairReply{ID: m.ID, Frames: j.frames, Through: j.through}
		},
	})
}

func (a *Archive) receiveSpares(now node.Now, from string, m *wire.RepairReply) {
	if !a.asking || m.ID != a.wantID || from != a.errands[0].peer {
		return
	}
	e, size := a.errands[0], 0
	for _, b := range m.Frames {
		size += len(b)
		if f, err := frame.Decode(b); err == nil && f.Group == e.group && a.Add(now, b) {
			a.repaired++
		}
	}
	p := &e.spans[len(e.spans)-1]
	if m.Through < p.next {
		m.Through = p.to // the peer no longer has what it offered
	}
	p.next = m.Through + 1
	a.errands = append(a.errands[1:], e)
	a.asking, a.askAt = false, now.Mono+time.Duration(size)*time.Second/repairBytesPerSecond
}
