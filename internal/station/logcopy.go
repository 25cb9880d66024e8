package station

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/station/framestore"
	"github.com/gridline/gridline/internal/station/ledger"
)

// Without a late_s, only the two logs of a second can tell which readings were saved in it. A station that starts cannot tell whether its disk
// is old, and so whether two copies of those logs still exist. So it goes through the seconds within the resend horizon of each epoch at rest
// that named one of its earlier processes. If its own disk lacks a second, it asks the other members whether their disks have it
// (logholders.go), and copies the second if only one machine has it. After a plain restart there is next to nothing to copy.

// A request is repeated after copyRetry, and its station is passed over after copyPatience.
const copyRetry, copyPatience = time.Second, 4 * time.Second

// logCopies is a group's state in copying those logs.
type logCopies struct {
	copies    map[epoch.ID]*logCopy
	answering map[heldAsker]bool
}

// A logCopy is how far one epoch has got, from its newest period to its oldest.
type logCopy struct {
	of      extent           // the epoch's extent when the work began; it begins again if that changes
	last    reading.Second   // the newest second that is still to be done
	members []city.StationID // the other members, except those that were passed over for not replying
	short   bool             // a second was left on too few disks, and a member that was passed over may have it
	periodCopy
}

// A periodCopy is the work on one period. A second can only be decoded together with the
// earlier seconds of its period, so they are all taken from one member.
type periodCopy struct {
	checked bool                                // the station has read its own disk
	missing map[reading.Second]epoch.Hash       // the seconds that its own disk lacks, with their digests
	held    map[city.StationID][]reading.Second // by member that has replied: the period's seconds that it holds

	replies []*wire.LogReply // the entries that asked has sent so far, one reply for each second from the period's first
	asked   city.StationID
	askedAt time.Duration // when asked was first asked; 0 if no reply is awaited
	retryAt time.Duration
	busy    bool // a read or a write of the disk is under way
}

// unfinishedCopies yields the epochs at rest that named an earlier process, and that the station has yet to go through.
func (g *group) unfinishedCopies(now node.Now) func(func(*epoch.Epoch, *logCopy) bool) {
	return func(yield func(*epoch.Epoch, *logCopy) bool) {
		s, epochs := g.station, g.row().Epochs
		for i := range epochs {
			e := &epochs[i]
			oldest := max(e.First, s.horizon(now))
			of := g.extentToCopy(e)
			if of == (extent{}) || of.last() < oldest || e.Late() > 0 {
				delete(g.copies, e.ID)
				continue
			}
			if c := g.copies[e.ID]; c == nil || c.of != of {
				g.copies[e.ID] = newLogCopy(e, of, s.ID)
			}
			if c := g.copies[e.ID]; (c.last >= oldest || c.short) && !yield(e, c) {
				return
			}
		}
	}
}

// extentToCopy returns how far an epoch has relied on earlier processes of the station. The extent is zero until the epoch has come to rest.
func (g *group) extentToCopy(e *epoch.Epoch) extent {
	switch {
	case e.HasJoined(g.station.host.Process()):
		return resumedExtent(e)
	case e.AtRest() && g.seatedEarlierProcess(e):
		return extentOf(e)
	}
	return extent{}
}

func newLogCopy(e *epoch.Epoch, of extent, self city.StationID) *logCopy {
	c := &logCopy{of: of, last: of.last()}
	for seat, p := range e.Members {
		if p.Station != self && !e.Awaits(seat) {
			c.members = append(c.members, p.Station)
		}
	}
	return c
}

// logsRestored returns an error while the station is still checking or copying one of the group's logs, and otherwise nil.
func (g *group) logsRestored(now node.Now) error {
	for e := range g.unfinishedCopies(now) {
		return fmt.Errorf("group %d: copying the log of epoch %d, as far as only one other member has it", g.id, e.Number)
	}
	return nil
}

// copyLogs is a round's work on the copies. It passes over a member that has not replied in time, and repeats requests.
func (g *group) copyLogs(now node.Now) {
	for e, c := range g.unfinishedCopies(now) {
		if c.askedAt != 0 && now.Mono-c.askedAt > copyPatience {
			c.members = slices.DeleteFunc(c.members, func(id city.StationID) bool { return id == c.asked })
			delete(c.held, c.asked)
			c.replies, c.askedAt, c.retryAt = nil, 0, 0
		}
		if now.Mono >= c.retryAt {
			g.copyNext(now, e, c)
		}
	}
}

// copyNext works on an epoch's current period until it has to wait for the disk or a reply. It reads its own disk, asks the
// members which of the missing seconds they hold, fetches the entries from one of them, and saves those. Then it goes on to the
// period before.
func (g *group) copyNext(now node.Now, e *epoch.Epoch, c *logCopy) {
	for s := g.station; !c.busy && g.copies[e.ID] == c && s.knowsTime(now); {
		first, oldest := g.periodIn(e, c.last), max(e.First, s.horizon(now))
		maps.DeleteFunc(c.missing, func(at reading.Second, _ epoch.Hash) bool {
			return at < oldest || g.hasCopied(at) || c.isOnTwoDisks(e, at)
		})
		unasked := slices.IndexFunc(c.members, func(id city.StationID) bool { _, replied := c.held[id]; return !replied })
		switch source, through := c.source(); {
		case c.last < oldest:
			if c.short {
				*c = *newLogCopy(e, c.of, s.ID)
			}
			return
		case !c.checked:
			g.checkOwnDisk(e, c, max(first, oldest))
			return
		case len(c.missing) > 0 && unasked >= 0:
			g.askMember(now, c, c.members[unasked], &wire.HeldRequest{Epoch: e.ID, Second: c.last})
			return
		case through == 0:
			c.short = c.short || len(c.missing) > 0 && g.passedOverAMember(e, c)
			c.last, c.periodCopy = first-1, periodCopy{}
		case source != c.asked && len(c.replies) > 0:
			c.replies = nil
		case first+reading.Second(len(c.replies)) <= through:
			g.askMember(now, c, source, &wire.LogRequest{Epoch: e.ID, Second: first + reading.Second(len(c.replies))})
			return
		default:
			g.keepCopy(e, c, first)
		}
	}
}

func (g *group) askMember(now node.Now, c *logCopy, id city.StationID, m wire.Message) {
	c.retryAt = now.Mono + copyRetry
	if c.askedAt == 0 || c.asked != id {
		c.asked, c.askedAt = id, now.Mono
	}
	g.station.Env.Send(id.Name(), m)
}

// passedOverAMember reports whether a station that has not replied is still a member of the group, so that the copy must be tried
// again. A station that has left may be gone for good, and is not waited for.
func (g *group) passedOverAMember(e *epoch.Epoch, c *logCopy) bool {
	return slices.ContainsFunc(g.row().Members, func(id city.StationID) bool {
		return id != g.station.ID && e.Seat(id) >= 0 && !slices.Contains(c.members, id)
	})
}

func (c *logCopy) holders(at reading.Second) []city.StationID {
	return slices.DeleteFunc(slices.Clone(c.members), func(id city.StationID) bool { return !slices.Contains(c.held[id], at) })
}

func (c *logCopy) isOnTwoDisks(e *epoch.Epoch, at reading.Second) bool {
	holders := c.holders(at)
	return e.HasPair(func(seat int) bool { return slices.Contains(holders, e.Members[seat].Station) })
}

// source returns the newest missing second that a member has, or 0, and that member.
func (c *logCopy) source() (id city.StationID, through reading.Second) {
	for at := range c.missing {
		if holders := c.holders(at); at > through && len(holders) > 0 {
			id, through = holders[0], at
		}
	}
	return id, through
}

// checkOwnDisk finds which of the period's seconds, from a given one on, the station's own disk lacks. It does nothing while
// their digests are being fetched.
func (g *group) checkOwnDisk(e *epoch.Epoch, c *logCopy, from reading.Second) {
	missing := map[reading.Second]epoch.Hash{}
	for at := from; at <= c.last; at++ {
		switch digest, proof := (*recordedChains)(g.station).Digest(g.id, at); proof {
		case framestore.Fetching:
			return
		case framestore.Known:
			missing[at] = digest
		}
	}
	c.busy = true
	g.findHeld(e, from, c.last, func(now node.Now, held []reading.Second) {
		for _, at := range held {
			delete(missing, at)
		}
		c.periodCopy = periodCopy{checked: true, missing: missing, held: map[city.StationID][]reading.Second{}}
		g.copyNext(now, e, c)
	})
}

// keepCopy saves the missing seconds that one member has sent. A second is saved only if its entries lead to its digest, and the
// member vouches for them (pair.Member.Vouches).
func (g *group) keepCopy(e *epoch.Epoch, c *logCopy, first reading.Second) {
	replies, missing, group := c.replies, maps.Clone(c.missing), g.ledger.In(e)
	coded := group.NewReader(func(at reading.Second) [][]byte { return replies[at-first].Entries })
	c.busy, c.replies, c.askedAt = true, nil, 0
	var keepFrom func(reading.Second)
	// One second at a time, since entries are far larger once they no longer share their period's dictionary.
	keepFrom = func(at reading.Second) {
		var entries [][]byte
		isTrue := false
		next := func(now node.Now, err error) {
			if err != nil {
				g.station.Log.Error("a copy of a log cannot be saved", "epoch", e.ID, "error", err)
				c.busy, c.retryAt = false, now.Mono+copyPatience
			} else if int(at-first)+1 < len(replies) {
				keepFrom(at + 1)
			} else {
				maps.DeleteFunc(g.sealed, func(at reading.Second, kept *sealedSecond) bool { return kept.Second == nil && g.hasCopied(at) })
				c.busy, c.held[c.asked] = false, nil
				g.copyNext(now, e, c)
			}
		}
		g.station.Env.Background(func() {
			if digest, wanted := missing[at]; wanted && replies[at-first].Vouches {
				entries, isTrue = standaloneIfTrue(group, coded, at, digest)
			}
		}, func(now node.Now) {
			if isTrue {
				g.station.copied.Write(g.id, at, entries, next)
			} else {
				next(now, nil)
			}
		})
	}
	keepFrom(slices.Min(slices.Collect(maps.Keys(missing))))
}

// standaloneIfTrue returns a second's entries in a form that can be decoded without the rest of its period, and reports whether
// they lead to the given digest.
func standaloneIfTrue(group *ledger.Group, coded *ledger.Reader, at reading.Second, digest epoch.Hash) ([][]byte, bool) {
	entries, err := coded.Standalone(at)
	if err != nil {
		return nil, false
	}
	second, err := group.ReplayAlone(at, entries)
	return entries, err == nil && second.Digest() == digest
}

// awaitingCopy returns an epoch's group and logCopy if the copy awaits a reply from the named station, and otherwise nil.
func (s *Station) awaitingCopy(id epoch.ID, from string) (*group, *logCopy) {
	if g := s.findGroup(id.Group); g != nil && s.epoch(id) != nil {
		if c := g.copies[id]; c != nil && c.askedAt != 0 && c.asked.Name() == from {
			return g, c
		}
	}
	return nil, nil
}

func (s *Station) receiveHeld(now node.Now, from string, m *wire.HeldReply) {
	if g, c := s.awaitingCopy(m.Epoch, from); c != nil && m.Second == c.last && len(m.Held) <= ledger.MaxPeriod {
		if _, repeated := c.held[c.asked]; !repeated {
			c.held[c.asked], c.askedAt = m.Held, 0
			g.copyNext(now, s.epoch(m.Epoch), c)
		}
	}
}

func (s *Station) receiveLog(now node.Now, from string, m *wire.LogReply) {
	e := s.epoch(m.Epoch)
	if g, c := s.awaitingCopy(m.Epoch, from); c != nil && m.Second == g.periodIn(e, c.last)+reading.Second(len(c.replies)) && m.Second <= c.last {
		c.replies, c.askedAt = append(c.replies, m), 0
		g.copyNext(now, e, c)
	}
}
