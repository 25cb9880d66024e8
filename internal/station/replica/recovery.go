package replica

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

const (
	askSoon   = 100 * time.Millisecond
	askSeldom = 500 * time.Millisecond
)

// A member that starts may have forgotten votes and entries. But each vote went to a candidate that
// had saved its term, and each entry that was committed with its help is with another member too.
// So the standings of all the other voters, taken after they have fenced its predecessors, bound what it can have promised:
//
//   - It takes the highest term among them, and counts its vote in that term as spent. It can then
//     neither vote twice nor help a leader that it once helped to depose, and what it acknowledges from
//     now on it really has. Here it stops being mute.
//   - The most up-to-date log among them is its floor. Until its own has reached the floor it does not
//     stand for election, and supports only candidates that have, so no leader lacks a committed entry.
//
// A leader's word alone would not do, since it may have been deposed without knowing.
type recovery struct {
	standings map[city.StationID]wire.LogStatus // the newest of each station, until the floor is reached
	floor     wire.Position
	reached   bool
	done      bool // the floor is reached, durably

	committed uint64 // by the view with which the member started; see loss.go
	lost      bool

	asked int
	askAt time.Duration
}

func (r *recovery) answered() []city.StationID { return slices.Sorted(maps.Keys(r.standings)) }

// standing says how far the station's copy of a group goes, to one who asks about an epoch.
func (h *Host) standing(group city.StationID, epoch uint32) wire.LogStatus {
	c := h.copy(group)
	if c == nil || c.epoch < epoch {
		return wire.LogStatus{Group: group, Epoch: epoch}
	}
	s := wire.LogStatus{Group: group, Epoch: c.epoch, Term: c.term}
	if g := h.Group(group); g != nil && !g.gone {
		s.Last, s.Applied, s.Membership, s.Leading = c.last(), c.at(g.applied), g.roster, g.lead != nil
		s.Pin = g.knownPin()
		for _, e := range c.after(g.applied) {
			if change, ok := changeIn(e); ok && change.kind == promote {
				s.Promoted = append(s.Promoted, change.station)
			}
		}
	}
	// Without the farewell, stations that have all left a group could be taken for founders of a new one.
	if f := c.farewell; f != nil && compareStandings(*f, s) >= 0 {
		s.Last, s.Applied, s.Membership, s.Promoted = f.Last, f.Applied, f.Membership, nil
	}
	return s
}

func compareStandings(a, b wire.LogStatus) int {
	return cmp.Or(a.Last.Compare(b.Last), a.Applied.Compare(b.Applied), cmp.Compare(len(a.Membership.Voters), len(b.Membership.Voters)))
}

func (h *Host) stand(to *peer, group city.StationID, epoch uint32, ask bool) {
	s := h.standing(group, epoch)
	s.Ask = ask
	to.out.Statuses = append(to.out.Statuses, s)
}

// hearStanding takes a standing that was given to this run. Fenced says that its sender has saved the run.
func (h *Host) hearStanding(now node.Now, from *peer, s wire.LogStatus, fenced bool) {
	g := h.Group(s.Group)
	switch {
	case g == nil || g.gone || s.Epoch < g.Epoch:
	case s.Epoch > g.Epoch:
		h.replaceCopy(&logCopy{group: s.Group, epoch: s.Epoch})
	case s.WantChunk:
		g.lend(from, s)
	case g.dismissedBy(s):
		farewell := &wire.LogStatus{Last: s.Applied, Applied: s.Applied, Membership: s.Membership}
		if old := g.log.farewell; old != nil && compareStandings(*old, *farewell) > 0 {
			farewell = old
		}
		term := max(g.log.term, s.Term)
		h.replaceCopy(&logCopy{group: g.ID, epoch: g.Epoch, farewell: farewell, term: term, vote: raftID(h.Self)})
	default:
		if !s.Leading && s.Term >= g.log.term {
			g.suspect(now, from.id)
		}
		if g.stirred = true; fenced && !g.recovery.reached {
			g.recovery.standings[from.id] = s
		}
	}
}

// dismissedBy reports whether the member may delete its copy: it is not wanted, and
// a roster that is committed, and no older than all that it has acknowledged, leaves it out.
func (g *Group) dismissedBy(s wire.LogStatus) bool {
	self := g.host.Self
	return g.wanted != nil && !slices.Contains(g.wanted, self) &&
		len(s.Membership.Voters) > 0 && !enrolled(s.Membership, self) && s.Applied.Index >= g.log.last().Index
}

// inquire carries recovery forward, asks for the standings that the member needs, and returns when to ask again.
func (g *Group) inquire(now node.Now) time.Duration {
	r := &g.recovery
	if !r.reached {
		g.recover(now)
	}
	if r.reached && slices.Contains(g.wanted, g.host.Self) {
		return never
	}
	if now.Mono >= r.askAt {
		best, _, _ := g.survey()
		for _, s := range union(g.wanted, witnesses(best), g.roster.Voters) {
			if s != g.host.Self {
				g.host.stand(g.host.peer(s), g.ID, g.Epoch, true)
			}
		}
		g.borrow(now)
		r.asked++
		r.askAt = now.Mono + min(time.Duration(r.asked)*askSoon, askSeldom)
	}
	return r.askAt
}

// askAgain has the standings that the member lacks asked for at once.
func (g *Group) askAgain() {
	g.recovery.askAt = 0
	g.stirred = true
}

func (g *Group) recover(now node.Now) {
	r, c := &g.recovery, g.log
	best, term, enough := g.survey()
	g.noteLoss(best)
	switch {
	case best.Last.Index < r.committed: // Going on from that log would pass off what it lacks as never saved.
	case enough && g.node == nil:
		if term > c.term || c.vote == 0 {
			c.term, c.vote = term, raftID(g.host.Self)
		}
		c.unsaved, r.floor = true, best.Last
		g.host.saver.touch(now, true)
		g.host.fence.counted = true
		g.recoverPin(best.Last.Index)
		g.startRaft(now)
		g.election.campaignAt = now.Mono + g.rank()*firstStagger
	case enough && best.Last.Compare(r.floor) < 0:
		// Any full survey gives a safe floor, and the first may have counted entries that were never saved.
		r.floor = best.Last
	}
	if g.node != nil && c.last().Compare(r.floor) >= 0 {
		r.reached, r.standings = true, nil
		g.host.saver.afterwards(now, func(node.Now) { r.done, g.stirred = true, true })
		g.logger.Debug("caught up", "term", c.term, "index", c.last().Index)
	}
}

// survey returns the most up-to-date standing known, the highest term, and whether enough stations have answered.
//
// Who must answer is read from that standing and not from the member's own disk. If a still newer roster
// were committed, one of those who answered would have it in its log, and be the most up to date.
func (g *Group) survey() (best wire.LogStatus, term uint64, enough bool) {
	self, standings := g.host.Self, g.recovery.standings
	best = g.host.standing(g.ID, g.Epoch)
	term = best.Term
	for _, s := range g.recovery.answered() {
		term = max(term, standings[s].Term)
		if compareStandings(standings[s], best) > 0 {
			best = standings[s]
		}
	}
	needed, silent := witnesses(best), 0
	for _, s := range needed {
		if _, ok := standings[s]; !ok && s != self {
			silent++
		}
	}
	if slices.Contains(needed, self) {
		return best, term, silent == 0
	}
	// A newcomer has promised nothing, and a majority is enough to show that it is one.
	// That is what lets it replace a member that is lost.
	return best, term, silent <= (len(best.Membership.Voters)-1)/2
}

// awaited names the stations that keep a member mute. The view may no longer list them.
func (g *Group) awaited() (names []string) {
	best, _, _ := g.survey()
	for _, s := range witnesses(best) {
		if _, answered := g.recovery.standings[s]; !answered && s != g.host.Self {
			names = append(names, s.Name())
		}
	}
	return names
}

// witnesses are the stations that may lately have stood for election or helped to commit.
func witnesses(s wire.LogStatus) []city.StationID {
	return union(s.Membership.Voters, s.Membership.Leaving, s.Promoted)
}
