package station

import (
	"maps"
	"slices"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/station/ledger"
	"github.com/gridline/gridline/internal/station/pair"
)

const (
	// After an outage, frames of this many seconds are delivered. Mergers fetch older ones at their own pace.
	deliveredBack = 10
	// A backup expects the writer's frame until so many later seconds are sealed. Then it makes the frame itself.
	pushedWithin = 3
)

// finish is called when the backup has acknowledged the next second's seal.
func (w *writer) finish(now node.Now) {
	at := w.finished + 1
	second := w.second(at)
	delete(w.open, at)
	if w.finished = at; second != nil {
		w.deliver(now, second)
		w.unpushed = append(w.unpushed, second.Frame())
		w.group.remember(now, second)
	}
}

func (w *writer) deliver(now node.Now, second *ledger.Second) {
	if s := w.station; second.At > s.schedule.Sealable(s.schedule.Clock(now))-deliveredBack {
		if durable := w.seat.Durable(); durable != 0 {
			s.delivery.Stamp(w.group.id, epoch.Stamp{Number: w.seat.id.Number, Term: w.seat.Term(), Index: durable})
		}
		s.delivery.Deliver(now, w.group.id, second.Frame(), w.holdup(now, second.At))
	}
}

// pushFrames keeps the frames that it has delivered. That waits for a round, since all answers are being made just after a seal.
func (w *writer) pushFrames(now node.Now) {
	for _, plain := range w.unpushed {
		w.seat.keep(now, plain)
	}
	w.unpushed = nil
}

// keep stores the frame of a sealed second. A writer also sends it to the other members, once: one that misses it rebuilds or repairs it.
func (seat *seat) keep(now node.Now, plain []byte) {
	s := seat.group.station
	compressed := s.frames.Compress(plain)
	s.frames.AddCompressed(now, plain, compressed)
	_, at, _ := frame.Peek(plain)
	if previous, _, ok := seat.sealOf(at); ok && seat.writer != nil {
		for _, member := range seat.Epoch().Members {
			if member.Station != s.ID {
				s.Env.Send(member.Station.Name(), &wire.SealedFrame{Epoch: seat.id, Previous: previous, Compressed: compressed})
			}
		}
	}
}

// receiveFrame takes a writer's word for a second that is not yet recorded, unless the station knows better.
func (s *Station) receiveFrame(now node.Now, from string, m *wire.SealedFrame) {
	e, g, at := s.epoch(m.Epoch), s.findGroup(m.Epoch.Group), m.Previous.Second+1
	sender, _ := city.StationNamed(from)
	if e == nil || g == nil || e.Seat(sender) < 0 || at > s.schedule.Second(now) && s.knowsTime(now) || s.frames.Has(g.series(0), at) {
		return
	}
	plain, err := frame.Decompress(s.buffer[:0], m.Compressed)
	if err != nil {
		return
	}
	s.buffer = plain
	f, err := frame.Decode(plain)
	if err != nil || f.Group != g.id || f.Second != at {
		return
	}
	for i := range f.Shares {
		s.load.replicated += len(f.Shares[i].Speeds)
	}
	digest, _ := frame.Digest(plain)
	c := s.chains.Of(e.ID)
	switch newest := c.Newest(); {
	case at <= max(newest.Second, e.Record.Second):
		if known, ok := s.digestOf(e, at); ok && known != digest || !ok && at <= e.Record.Second {
			return
		}
	case e.Closed || e.Fenced || at < e.First || e.End != 0 && at >= e.End:
		return
	default:
		if c.Add(m.Previous, digest); newest != m.Previous {
			g.chainAt = 0
		}
	}
	s.frames.AddCompressed(now, plain, m.Compressed)
}

// digest is how the pair checks and seals the last seconds of an epoch that is being closed.
func (s *Station) digest(m *pair.Member, at reading.Second) (epoch.Hash, bool) {
	second, err := s.findGroup(m.ID().Group).ledger.NewReader(m.Entries).Replay(at)
	if err != nil {
		s.Log.Error("a second cannot be read, and stays in doubt", "epoch", m.ID(), "error", err)
		return epoch.Hash{}, false
	}
	return second.Digest(), true
}

// standalone returns an open second's entries for a member that lacks the sealed seconds. Any that cannot be read go as they are.
func (s *Station) standalone(m *pair.Member, at reading.Second) [][]byte {
	entries, err := s.findGroup(m.ID().Group).ledger.NewReader(m.Entries).Standalone(at)
	if err != nil {
		return m.Entries(at)
	}
	return entries
}

// digestOf returns the digest of a sealed second, if the member or its station knows that.
func (seat *seat) digestOf(at reading.Second) (epoch.Hash, bool) {
	if seal, ok := seat.SealOf(at); ok {
		return seal.Digest, true
	}
	return seat.group.station.digestOf(seat.Epoch(), at)
}

// mayHave reports whether a second is sealed, and the log may have all of it. Only reading it can tell for sure.
func (seat *seat) mayHave(at reading.Second) bool {
	if _, hasSeal := seat.SealOf(at); !hasSeal && !seat.Has(at) {
		return false
	}
	digest, sealed := seat.digestOf(at)
	return sealed && (seat.Has(at) || seat.group.ledger.Open(at).Digest() == digest)
}

// readBack reads the sealed seconds that are wanted, of those in the same period as one. Done gets nil for each of which the
// log lacks a part, and the entries that were read.
func (seat *seat) readBack(at reading.Second, wanted func(reading.Second) bool, done func(node.Now, map[reading.Second]*ledger.Second, [][]byte)) {
	g, digests := seat.group, map[reading.Second]epoch.Hash{}
	first, end := g.ledger.Period(at)
	last := at
	for other := first; other <= end; other++ {
		if other == at || wanted(other) && seat.mayHave(other) {
			digests[other], _ = seat.digestOf(other)
			last = max(last, other)
		}
	}
	// The newest entries may not be on disk yet.
	inMemory := make([][][]byte, last+1-first)
	for i := range inMemory {
		inMemory[i] = seat.Entries(first + reading.Second(i))
	}
	seat.Read(first, last, func(_ node.Now, read [][][]byte, err error) {
		if err != nil {
			g.station.Log.Warn("the log cannot be read", "epoch", seat.id, "second", at, "error", err)
		}
		for i := range read {
			if inMemory[i] == nil {
				inMemory[i] = read[i]
			}
		}
		seconds := map[reading.Second]*ledger.Second{}
		g.station.Env.Background(func() {
			reader := g.ledger.NewReader(func(at reading.Second) [][]byte { return inMemory[at-first] })
			for _, at := range slices.Sorted(maps.Keys(digests)) {
				second, err := reader.Replay(at)
				if err != nil || second.Digest() != digests[at] {
					second = nil
				}
				seconds[at] = second
			}
		}, func(now node.Now) { done(now, seconds, slices.Concat(inMemory...)) })
	})
}

// rebuild makes from the log the frames that the store lacks: those that the writer has not sent, those that were not
// yet on disk at a crash, and the last of an epoch that was closed.
func (seat *seat) rebuild() {
	s, last := seat.group.station, min(seat.Mark(), seat.newestSeal())
	if w := seat.writer; w != nil {
		last = w.finished - reading.Second(len(w.unpushed))
	} else if role := seat.Role(); role == epoch.Backup || role == epoch.Proposer { // which will deliver them too, if it wins
		last -= pushedWithin
	}
	lacks := func(at reading.Second) bool {
		return at > seat.framed && at <= last && !s.frames.Has(seat.group.series(0), at)
	}
	if seat.framed < last {
		seat.framed = max(seat.framed, seat.Oldest()-1)
	}
	for !seat.rebuilding && seat.framed < last {
		at := seat.framed + 1
		if !lacks(at) || !seat.mayHave(at) {
			if _, sealed := seat.digestOf(at); lacks(at) && seat.Has(at) && !sealed {
				return // until the chain has been fetched
			}
			seat.framed = at
			continue
		}
		seat.rebuilding = true
		seat.readBack(at, lacks, func(now node.Now, seconds map[reading.Second]*ledger.Second, _ [][]byte) {
			for _, at := range slices.Sorted(maps.Keys(seconds)) {
				if seconds[at] != nil && lacks(at) {
					if seat.keep(now, seconds[at].Frame()); seat.writer != nil {
						seat.writer.deliver(now, seconds[at])
					}
				}
			}
			seat.rebuilding, seat.framed = false, max(seat.framed, at)
			s.frames.Advertise(seat.id.Group)
		})
	}
}

// keepers returns the other stations that may have some of the group's frames, the present members first.
func (g *group) keepers() (stations []city.StationID) {
	for _, id := range g.row().Stations() {
		if id != g.station.ID && !slices.Contains(stations, id) {
			stations = append(stations, id)
		}
	}
	return stations
}
