// Package ledger is what a group has saved in one second.
//
// A Second is a pure function of its entries in the pair's log. The writer makes the entries, which hold only what it has
// accepted. Any station that has them can replay them (entries.go), and gets the same frame and the same statuses. There is no clock
// and no I/O here.
//
// A reading is accepted if the group owns its slot in its second. So is a repeat, which is dropped when the frame is made:
// nothing has to be looked up before the acknowledgement.
//
// A group's home cells are the cells of the shards that its epoch lists, and of any shards that it takes in the second (homes.go).
// It owns their slots, except the slots that it lends, and the slots that it takes from other homes (loans.go).
//
// With a late_s, a second also takes readings of earlier seconds (delayed.go), and its entries are kept beyond the log, as its arrivals (arrivals.go).
//
// # Words
//
//   - A block is a square of neighbouring cells, and a place is one cell of a block (package packed).
//   - A coded entry is compressed against a dictionary of each vehicle's previous reading, and a plain entry is not. A spelled
//     entry has both forms, for a member that lacks the dictionary.
//   - A period is the consecutive seconds that share a dictionary.
//   - To screen a batch is to find which of its readings are valid and in the group's slots.
//   - A second is attended once its writer has logged all that it knew of unsaved traffic in it (package observed).
//   - The trailer is a hash that is stored after a frame, so that the second's digest also covers its arrivals, or its writer's
//     term.
//   - A lot counts delayed readings that were shed. It is forgiven, and no longer counts, if they were saved after all.
//   - A ladder epoch is one that release 0.9.0 wrote with several graces (package upgrade/ladder).
package ledger

import (
	"cmp"
	"crypto/sha256"
	"hash"
	"slices"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/ownership"
	"github.com/gridline/gridline/internal/model/packed"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/station/observed"
	"github.com/gridline/gridline/internal/station/saved"
)

// A Group is what all of a group's seconds have in common.
type Group struct {
	id      city.StationID
	city    *city.City
	salt    uint64
	version epoch.Version
	later   []reading.Second // the epoch's LaterDelays, which its frames list; empty without a late_s

	homes *homes // of a second that has taken no shard
	known *homesCache

	spares [][]byte // buffers for the writer's readings, which are most of what a station would allocate
}

// A slotTable finds the slots that are owned in a cell, in one step from a record's place in its block.
type slotTable map[packed.Block]*[packed.BlockCells]reading.Slots

// noSlots stands for every block in which the group owns nothing.
var noSlots [packed.BlockCells]reading.Slots

// NewGroup returns a group of a city. The salt keeps senders from choosing readings that hash alike, and changes no result.
func NewGroup(c *city.City, id city.StationID, salt uint64) *Group {
	g := &Group{id: id, city: c, salt: salt, known: &homesCache{city: c}}
	g.homes = g.known.of([]city.ShardID{id})
	return g
}

// In returns the group as it is in one of its epochs.
func (g *Group) In(e *epoch.Epoch) *Group {
	return &Group{id: g.id, city: g.city, salt: g.salt, version: e.Version, later: e.LaterDelays(), homes: g.known.of(city.ShardsOr(e.Shards, g.id)), known: g.known}
}

// A Second holds the readings that arrived in one second. It is not safe for concurrent use.
type Second struct {
	At    reading.Second
	group *Group
	homes *homes

	loans    []frame.Transfer // lent and taken, in order of cell and borrower
	changed  slotTable        // the owned slots of the blocks that have loans, which override those of homes
	readings saved.Readings
	delayed  delayedSection
	lots     []Lot
	bytes    int      // of the readings
	buffers  [][]byte // that hold them, and can be used again
	notes    observed.Notes
	attended bool
	term     uint32 // of the last writer that added readings

	arrived     [][]byte // all the second's entries, for its arrivals; nil without a late_s
	arrivedHash hash.Hash

	frame  []byte     // the encoded frame, or nil if it has to be made again
	digest epoch.Hash // of frame, once it has been asked for

	codedEntries [streams]int // how many entries of each stream a Coder has coded
}

// Owns reports whether the group has the slots of all of a batch's readings.
func (s *Second) Owns(b packed.Batch) bool { return b.Owned(s.slotsIn(b.Block())) == b.Len() }

// Open returns a second that has no entries.
func (g *Group) Open(at reading.Second) *Second { return &Second{At: at, group: g, homes: g.homes} }

// screen returns the statuses that a batch would get, or nil if all its readings can be saved.
func (s *Second) screen(b packed.Batch) (statuses []reading.Status) {
	owned := s.slotsIn(b.Block())
	for i := b.Owned(owned); i < b.Len(); i++ {
		if r := b.At(i); owned[r.Place()]&reading.SlotOf(r.Vehicle) == 0 || !r.Valid() {
			if statuses == nil {
				statuses = make([]reading.Status, b.Len())
			}
			statuses[i] = ownership.NotOwner
			if !r.Valid() {
				statuses[i] = reading.Invalid
			}
		}
	}
	return statuses
}

func (s *Second) slotsIn(block packed.Block) *[packed.BlockCells]reading.Slots {
	if slots := s.changed[block]; slots != nil {
		return slots
	}
	return s.homeSlotsIn(block)
}

// Len returns the number of punctual readings, repeats included.
func (s *Second) Len() int { return s.readings.Len() }

// Bytes returns what all readings take uncompressed.
func (s *Second) Bytes() int { return s.bytes }

// Note adds a writer's note about the second, and reports false if the log has no room.
func (s *Second) Note(n observed.Note, log Log) bool {
	n.From, n.Through = s.At, s.At
	if !s.log(log, n.Append([]byte{noteEntry})) {
		return false
	}
	s.notes, s.frame = append(s.notes, n), nil
	return true
}

// Carry logs a note about later seconds, which cannot have entries yet, so that the next writer finds it. It does not change this
// second's frame. It reports false if the log has no room.
func (s *Second) Carry(n observed.Note, log Log) bool { return s.log(log, n.Append([]byte{noteEntry})) }

// Carried returns the notes about later seconds that a replayed second has.
func (s *Second) Carried() observed.Notes {
	return slices.DeleteFunc(slices.Clone(s.notes), func(n observed.Note) bool { return n.From <= s.At })
}

// Attend logs that a writer has seen the second through, and has logged all that it knew of it. The frame of a second that lacks
// this entry is unobserved. Attend reports false if the log has no room.
func (s *Second) Attend(log Log) bool {
	if !s.attended && s.log(log, []byte{attendedEntry, 0}) {
		s.attended, s.frame = true, nil
	}
	return s.attended
}

// HadNoWriter reports whether a note calls the second unobserved.
func (s *Second) HadNoWriter() bool { return s.notes.Unobserved(s.At) }

// IsAttended reports whether the entries include an attendedEntry. No writer seals a second before that entry is on both disks.
func IsAttended(entries [][]byte) bool {
	return slices.ContainsFunc(entries, func(entry []byte) bool { return len(entry) > 0 && entry[0] == attendedEntry })
}

// Frame returns the encoded frame, which must not be changed. It is made again only after a change.
func (s *Second) Frame() []byte {
	if s.frame != nil {
		return s.frame
	}
	builder := saved.NewBuilder()
	defer builder.Release()
	f := frame.Frame{Group: s.group.id, Second: s.At, Transfers: s.Lent(), Shards: city.ListShards(s.homes.shards, s.group.id)}
	f.Unobserved, f.Later = !s.attended, s.group.later
	if s.group.version >= epoch.Sparse {
		s.fillSparse(&f, builder)
	} else {
		builder.Shares = s.appendShares(builder.Shares[:0])
		f.Shares = builder.Shares
		builder.Fill(f.Shares, s.readings, &s.group.city.Grid, s.group.salt)
	}
	s.notes.Fill(&f)
	f.Delayed, f.ShedDelayed = s.DelayedShares(), s.shedDelayed()
	if s.group.version >= epoch.Lagged {
		s.notes.FillLags(&f)
	}
	s.frame, s.digest = f.Encode(), epoch.Hash{}
	return s.frame
}

// fillSparse gives a frame the shares of the cells that have readings, loans or refusals. It takes no time for the others.
func (s *Second) fillSparse(f *frame.Frame, builder *saved.Builder) {
	g := &s.group.city.Grid
	builder.Cohorts = true
	f.Shares, f.Whole = builder.Punctual(s.readings, g, s.group.salt), s.homes.spans
	others := s.notes.RefusedCells(s.At)
	for _, loan := range s.loans {
		others, f.Whole = append(others, loan.Cell), f.Whole.Without(loan.Cell)
	}
	slices.Sort(others)
	var empty []frame.Share
	for _, cell := range slices.Compact(others) {
		if i, listed := f.Find(cell); listed {
			f.Shares[i].Slots = s.Owned(cell)
		} else if int(cell) < g.Cells() && s.Owned(cell) != 0 {
			empty = append(empty, frame.Share{Cell: cell, Slots: s.Owned(cell)})
		}
	}
	if len(empty) > 0 {
		f.Shares = append(f.Shares, empty...)
		slices.SortFunc(f.Shares, func(a, b frame.Share) int { return cmp.Compare(a.Cell, b.Cell) })
	}
}

// appendShares appends an empty share for each cell in which the group has slots. Frames of epochs before epoch.Sparse list them
// all.
func (s *Second) appendShares(shares []frame.Share) []frame.Share {
	shares = slices.Grow(shares, len(s.homes.cells)+len(s.loans))
	for _, cell := range s.Cells() {
		if slots := s.Owned(cell); slots != 0 {
			shares = append(shares, frame.Share{Cell: cell, Slots: slots})
		}
	}
	return shares
}

// Digest returns the digest with which the second is sealed, which is that of KeptFrame.
func (s *Second) Digest() epoch.Hash {
	if encoded := s.Frame(); s.digest == (epoch.Hash{}) {
		s.digest = sha256.Sum256(encoded)
	}
	if s.hasTrailer() {
		return frame.JoinDigests(s.digest, s.trailer())
	}
	return s.digest
}

// Seal says that the second will not change, and that its frame is no longer needed.
func (s *Second) Seal() {
	s.frame = nil
	s.delayed.forgetShares()
}

// Lookup returns the status of each reading in a checked batch: saved if the second has it, and late if it lacks a reading that
// was the group's to save. The second must be sealed, and its frame cannot be made after a lookup.
func (s *Second) Lookup(b packed.Batch) []reading.Status {
	statuses := s.screen(b)
	if statuses == nil {
		statuses = make([]reading.Status, b.Len())
	}
	isSaved, home := s.readings.In(b.Block(), s.group.salt), s.homeSlotsIn(b.Block())
	for i, status := range statuses {
		if r := b.At(i); status == reading.Saved && !isSaved(r) {
			statuses[i] = reading.Late
		} else if status == ownership.NotOwner && home[r.Place()] == 0 {
			statuses[i] = ownership.NotTaken
		}
	}
	return statuses
}

// maxSpares is about two seconds' buffers.
const maxSpares = 8

// buffer returns size bytes, of any content.
func (s *Second) buffer(size int) (b []byte) {
	g := s.group
	if i := slices.IndexFunc(g.spares, func(b []byte) bool { return size <= cap(b) && cap(b) <= 2*size }); i >= 0 {
		b = g.spares[i]
		g.spares = slices.Delete(g.spares, i, i+1)
	} else {
		b = make([]byte, 0, size+size/8)
	}
	s.buffers = append(s.buffers, b)
	return b[:size]
}

// Release ends the use of the second, and gives its buffers to later seconds of the group.
func (s *Second) Release() {
	g := s.group
	g.spares = append(g.spares, s.buffers...)
	g.spares = slices.Delete(g.spares, 0, max(0, len(g.spares)-maxSpares))
	*s = Second{}
}
