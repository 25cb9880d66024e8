package station

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/station/framestore"
	"github.com/gridline/gridline/internal/station/ledger"
)

// Without later graces, only the two logs of a second can tell which readings were saved in it. So a member that has lost its folder
// copies the seconds within the resend horizon from the other members, once their epoch is closed, and is healthy only then.
// The copies are soon of no use, so they stay in memory, and are made again after a restart.

const (
	// A second is asked for again after copyRetry, and its station is given up after copyPatience.
	copyRetry, copyPatience = time.Second, 4 * time.Second
	// maxCopiedBytes bounds a group's copies. The newest seconds are copied first.
	maxCopiedBytes = 64 << 20
)

// copiedLogs is what a group has of the logs that its station has lost.
type copiedLogs struct {
	copies map[epoch.ID]*logCopy
	copied map[reading.Second][][]byte // entries that need no other second's
}

// A logCopy is how far one epoch has been copied. A second can only be read with those before it in its period,
// so a period is taken from one member, and then from the other if that was not enough.
type logCopy struct {
	last    reading.Second // the newest that is still to be copied
	members []string       // those that have not been given up; the first is being asked
	tried   int            // how many have been asked for this period

	replies []*wire.LogReply // for its first seconds
	askedAt time.Duration    // for the next, the first time; or 0
	retryAt time.Duration
	reading bool
}

// lostLogs yields the closed epochs in which the station had another folder, and whose copy is not done.
func (g *group) lostLogs(now node.Now) func(func(*epoch.Epoch, *logCopy) bool) {
	return func(yield func(*epoch.Epoch, *logCopy) bool) {
		s, epochs := g.station, g.row().Epochs
		for i := range epochs {
			e := &epochs[i]
			seat, oldest := e.Seat(s.ID), max(e.First, s.horizon(now))
			if !e.Closed || e.Record.Second < oldest || len(e.GracesMS) > 1 || seat < 0 || e.Members[seat].Folder == s.host.Process().Folder {
				delete(g.copies, e.ID)
				continue
			}
			if g.copies[e.ID] == nil {
				g.copies[e.ID] = newLogCopy(e, s.ID)
			}
			if c := g.copies[e.ID]; c.last >= oldest && len(c.members) > 0 && !yield(e, c) {
				return
			}
		}
	}
}

func newLogCopy(e *epoch.Epoch, self city.StationID) *logCopy {
	c := &logCopy{last: e.Record.Second}
	for _, p := range e.Members {
		if p.Station != self {
			c.members = append(c.members, p.Station.Name())
		}
	}
	return c
}

// logsRestored returns nil unless the station is copying a log.
func (g *group) logsRestored(now node.Now) error {
	for e, c := range g.lostLogs(now) {
		return fmt.Errorf("group %d: copying the log of epoch %d from %s", g.id, e.Number, c.members[0])
	}
	return nil
}

// copyLogs is called in each round.
func (g *group) copyLogs(now node.Now) {
	horizon := g.station.horizon(now)
	maps.DeleteFunc(g.copied, func(at reading.Second, _ [][]byte) bool { return at < horizon })
	for e, c := range g.lostLogs(now) {
		if c.askedAt != 0 && now.Mono-c.askedAt > copyPatience {
			*c = logCopy{last: c.last, members: c.members[1:]}
		}
		if now.Mono >= c.retryAt {
			g.copyNext(now, e, c)
		}
	}
}

// copyNext asks for the next second that is needed, or reads a period that is complete.
func (g *group) copyNext(now node.Now, e *epoch.Epoch, c *logCopy) {
	for oldest := max(e.First, g.station.horizon(now)); !c.reading && c.last >= oldest && len(c.members) > 0; {
		first := g.periodToCopy(e, c)
		digests, known := g.uncopied(max(first, oldest), c.last)
		switch next := first + reading.Second(len(c.replies)); {
		case !known:
			return
		case len(digests) == 0 || c.tried >= len(c.members) || g.copiedBytes() >= maxCopiedBytes:
			*c = logCopy{last: first - 1, members: c.members}
		case next > c.last:
			g.readCopy(e, c, first, digests)
		default:
			if c.retryAt = now.Mono + copyRetry; c.askedAt == 0 {
				c.askedAt = now.Mono
			}
			g.station.Env.Send(c.members[0], &wire.LogRequest{Epoch: e.ID, Second: next})
			return
		}
	}
}

// periodToCopy returns the epoch's first second in the period that is being copied.
func (g *group) periodToCopy(e *epoch.Epoch, c *logCopy) reading.Second {
	first, _ := g.ledger.Period(c.last)
	return max(first, e.First)
}

// uncopied returns the digests of those of some seconds that have no copy. It reports false while digests are being fetched.
func (g *group) uncopied(first, last reading.Second) (digests map[reading.Second]epoch.Hash, known bool) {
	digests = map[reading.Second]epoch.Hash{}
	for at := first; at <= last; at++ {
		digest, proof := (*recordedChains)(g.station).Digest(g.id, at)
		if proof == framestore.Fetching {
			return nil, false
		}
		if proof == framestore.Known && !g.hasCopied(at) {
			digests[at] = digest
		}
	}
	return digests, true
}

func (g *group) hasCopied(at reading.Second) bool {
	_, has := g.copied[at]
	return has
}

func (g *group) copiedBytes() (bytes int) {
	for _, entries := range g.copied {
		for _, entry := range entries {
			bytes += len(entry)
		}
	}
	return bytes
}

// readCopy keeps those seconds of a member's period that lead to their digests, and that it vouches for.
func (g *group) readCopy(e *epoch.Epoch, c *logCopy, first reading.Second, digests map[reading.Second]epoch.Hash) {
	replies, kept, group := c.replies, map[reading.Second][][]byte{}, g.ledger.In(e)
	c.reading = true
	g.station.Env.Background(func() {
		coded := group.NewReader(func(at reading.Second) [][]byte { return replies[at-first].Entries })
		for _, at := range slices.Sorted(maps.Keys(digests)) {
			if entries, err := coded.Standalone(at); err == nil && replies[at-first].Vouches {
				if second, err := group.ReplayAlone(at, entries); err == nil && second.Digest() == digests[at] {
					kept[at] = entries
				}
			}
		}
	}, func(now node.Now) {
		for at, entries := range kept {
			if g.copied[at] = entries; g.sealed[at] != nil && g.sealed[at].Second == nil {
				delete(g.sealed, at)
			}
		}
		*c = logCopy{last: c.last, members: c.members, tried: c.tried + 1}
		if len(kept) < len(digests) {
			slices.Reverse(c.members)
		}
		g.copyLogs(now)
	})
}

// sendLog gives another member of an epoch the entries of a second, as this station's log or its copy has them.
func (s *Station) sendLog(to string, m *wire.LogRequest) {
	id, isStation := city.StationNamed(to)
	if e := s.epoch(m.Epoch); e == nil || !isStation || e.Seat(id) < 0 || s.Env.Queued(to) >= limits.ForwardQueueBytes {
		return
	}
	reply, member := &wire.LogReply{LogRequest: *m}, s.host.Member(m.Epoch)
	if g := s.findGroup(m.Epoch.Group); g != nil && g.hasCopied(m.Second) {
		reply.Entries, reply.Vouches = g.copied[m.Second], true
	} else if member != nil {
		reply.Entries, reply.Vouches = member.Entries(m.Second), member.Vouches(m.Second)
	}
	if member == nil || reply.Entries != nil || !member.Has(m.Second) {
		s.Env.Send(to, reply)
		return
	}
	member.Read(m.Second, m.Second, func(_ node.Now, seconds [][][]byte, err error) {
		if err == nil {
			reply.Entries = seconds[0]
		}
		s.Env.Send(to, reply)
	})
}

func (s *Station) receiveLog(now node.Now, from string, m *wire.LogReply) {
	g := s.findGroup(m.Epoch.Group)
	if g == nil {
		return
	}
	for e, c := range g.lostLogs(now) {
		if e.ID == m.Epoch && c.askedAt != 0 && from == c.members[0] && m.Second == g.periodToCopy(e, c)+reading.Second(len(c.replies)) {
			c.replies, c.askedAt = append(c.replies, m), 0
			g.copyNext(now, e, c)
		}
	}
}

// loadCopy brings a copied second into memory, for lookups.
func (g *group) loadCopy(at reading.Second, done func(node.Now, [][]byte)) {
	entries := g.copied[at]
	var second *ledger.Second
	g.station.Env.Background(func() { second, _ = g.ledger.ReplayAlone(at, entries) }, func(now node.Now) { // It has been read before.
		g.remember(now, second)
		done(now, append(slices.Clip(entries), nil))
	})
}
