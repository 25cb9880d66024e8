package station

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/model/ownership"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/station/ledger"
	"github.com/gridline/gridline/internal/station/lookups"
	"github.com/gridline/gridline/internal/station/pair"
)

// A group is the station's part in a group of which it is a member, or which has an epoch that names it.
type group struct {
	station *Station
	id      city.StationID
	seats   []*seat // in order of epoch
	ledger  *ledger.Group

	lastSaved int // the readings in the newest frame that the station has made or been sent

	sealed       map[reading.Second]*sealedSecond // the sealed seconds that are in memory
	resendsUntil time.Duration                    // until then a few older seconds stay in memory, since more resends are expected
	lookups      *lookups.Queue
	watchers     map[string]time.Duration                // the routers that want to be told of a new writer, and until when
	offers       map[city.StationID][]ownership.Transfer // by home: the loans that it has last made to this group
	released     map[release]reading.Second
	chainAt      time.Duration // when to look for missing digests next (chains.go)
	asked        int           // how many times those digests have been asked for
	lacking      []string      // the stations that have replied without them

	finished  map[uint32]extent // by epoch's number: the epoch's extent when the station last finished it (durable.go)
	finishing bool              // a sync that will finish more epochs is under way

	logCopies
	proposed    proposed
	thirdCopies map[reading.Second]thirdCopy
	past        *past // nil unless the station writes an epoch with a late_s
	heldUp      holdUp
	delayedQueue
}

// A seat is the station's part in one epoch. The epoch may name an earlier process, of which only the log is left.
type seat struct {
	*pair.Member
	group  *group
	id     epoch.ID
	ledger *ledger.Group
	writer *writer // nil unless the process is the writer

	chained    reading.Second // the chain has the log's seals up to here
	framed     reading.Second // up to here the store has the frames, or this log cannot give them
	rebuilding bool
	synced     syncedThrough // how far each station has synced the frames of this log's seconds
}

func (g *group) row() view.Group { return g.station.view.Groups[g.id] }

func (g *group) series(delay reading.Second) wire.Series {
	return wire.Series{Group: g.id, Delay: delay}
}

// advertise has the stores of frames and of arrivals compare the group's seconds with the other members' soon, and so repair what
// is missing.
func (g *group) advertise() {
	g.station.frames.Advertise(g.id)
	g.station.arrivals.Advertise(g.id)
}

// epoch returns the row of one of a group's epochs, or nil if the view has none.
func (s *Station) epoch(id epoch.ID) *epoch.Epoch {
	epochs := s.view.Groups[id.Group].Epochs
	if at := slices.IndexFunc(epochs, func(e epoch.Epoch) bool { return e.ID == id }); at >= 0 {
		return &epochs[at]
	}
	return nil
}

// salt seeds the hash tables of readings. It differs between stations and runs, so a sender cannot choose readings that collide.
func (s *Station) salt() uint64 { return xxhash.Sum64String(s.view.Cluster.ID) ^ s.Secret }

// followGroups gives the changed rows to the pair's host, and keeps a group for each that concerns this station.
func (s *Station) followGroups(now node.Now, changes view.Changes[city.StationID, view.Group]) {
	for _, id := range slices.Concat(slices.Sorted(maps.Keys(changes.Put)), changes.Drop) {
		row, g := s.view.Groups[id], s.findGroup(id)
		concerned := slices.Contains(row.Stations(), s.ID)
		if g == nil && concerned {
			g = s.addGroup(now, id)
		}
		s.host.SetEpochs(now, id, row.Epochs)
		if g == nil {
			continue
		}
		g.follow(now, row.Epochs)
		if !concerned {
			g.lookups.ReturnAll()
			s.groups = slices.DeleteFunc(s.groups, func(other *group) bool { return other == g })
		}
	}
	s.followSeats(now)
}

func (s *Station) addGroup(now node.Now, id city.StationID) *group {
	g := &group{station: s, id: id, watchers: map[string]time.Duration{}, offers: map[city.StationID][]ownership.Transfer{}, released: map[release]reading.Second{}}
	g.ledger, g.sealed = ledger.NewGroup(s.view.City, id, s.salt()), map[reading.Second]*sealedSecond{}
	g.lookups = lookups.New(lookups.Config{Replies: &s.replies, Salt: s.salt(), Answer: g.lookUp, Evicted: g.isOnlyInLog, AtOnce: g.readsAtOnce, Load: g.load})
	g.finished, g.thirdCopies = map[uint32]extent{}, map[reading.Second]thirdCopy{}
	g.logCopies = logCopies{map[epoch.ID]*logCopy{}, map[heldAsker]bool{}}
	s.groups = append(s.groups, g)
	slices.SortFunc(s.groups, func(a, b *group) int { return cmp.Compare(a.id, b.id) })
	return g
}

// follow makes the group's seats match its epochs' rows. A seat whose epoch is gone stops writing.
func (g *group) follow(now node.Now, epochs []epoch.Epoch) {
	before := g.seats
	g.seats, g.chainAt = nil, 0
	for _, e := range epochs {
		g.dropDisproved(&e)
		if at := slices.IndexFunc(before, func(seat *seat) bool { return seat.id == e.ID }); at >= 0 {
			g.seats, before = append(g.seats, before[at]), slices.Delete(before, at, at+1)
		} else if m := g.station.host.Member(e.ID); m != nil {
			g.seats = append(g.seats, &seat{Member: m, group: g, id: e.ID, ledger: g.ledger.In(&e), synced: syncedThrough{}})
		}
	}
	for _, seat := range before {
		seat.stopWriting(now)
	}
}

// followSeats catches up with what the pair has done: it starts and stops writers as roles change, and makes the digests and
// frames of new seals.
func (s *Station) followSeats(now node.Now) {
	for seat := range s.seats {
		if w := seat.writer; w != nil && !w.follow(now) {
			seat.stopWriting(now)
			seat.followSuccessor(now)
		}
		if seat.writer == nil && seat.Writing() && !seat.isOver() {
			seat.writer = newWriter(now, seat)
		}
		if g := seat.group; g.proposed.by == seat.Member && seat.Role() != epoch.Proposer {
			g.proposed = proposed{}
		}
		seat.extendChain()
		seat.rebuild()
	}
}

// isOver reports whether the member knows that all the epoch's seconds are sealed.
func (seat *seat) isOver() bool { return seat.End() != 0 && seat.Sealed()+1 >= seat.End() }

func (seat *seat) stopWriting(now node.Now) {
	if w := seat.writer; w != nil {
		w.stop(now)
		seat.writer = nil
		w.passOnNotes(now)
		if g := seat.group; w.hasOpenDelayed() || g.newestWriter() == nil {
			g.restartPast()
		}
	}
}

// holds reports whether the member knows a second to be its epoch's.
func (seat *seat) holds(second reading.Second) bool {
	return seat.First() != 0 && seat.First() <= second && (seat.End() == 0 || second < seat.End())
}

// writerOf returns the station's writer of the epoch that holds a second, or nil if it has none. g may be nil.
func (g *group) writerOf(second reading.Second) *writer {
	if g != nil {
		for _, seat := range g.seats {
			if seat.writer != nil && seat.holds(second) {
				return seat.writer
			}
		}
	}
	return nil
}

// newestWriter returns the station's writer of the group's newest epoch that it writes, or nil if it writes none. g may be nil.
func (g *group) newestWriter() *writer {
	if g != nil {
		for _, seat := range slices.Backward(g.seats) {
			if seat.writer != nil {
				return seat.writer
			}
		}
	}
	return nil
}
