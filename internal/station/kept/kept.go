// Package kept is a router's queue on disk for the readings that it has answered with unknown, and has yet to forward. Their
// sender may never send them again, so the router goes on trying. Nothing was promised for them, so the queue may lose readings,
// as when the disk is nearly full.
//
// The readings are in lots. Each lot is a file that is named for its number, and has rows of readings and then their xxHash. A
// lot is written anew as it grows, and removed once none of its readings waits. So after a restart some readings are forwarded
// again, as repeats.
package kept

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/packed"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/disk"
	"github.com/gridline/gridline/internal/platform/node"
)

const (
	nameFormat = "%d.kept%d"
	// A row is a vehicle u64, its record's fields u64, its second u48 with its attributes u16, its group u32 and its block u32.
	// Tagged readings have lots of their own, whose names end in 2 and not 1, and whose rows end with the tag u64.
	plainRowSize, tagSize, sumSize = 32, 8, 8

	// MaxReadings bounds the readings on the disk, and maxUnwritten the readings that wait to be written.
	MaxReadings, maxUnwritten = 1 << 24, 1 << 20
	// LotSize is the most readings that a lot has. A lot takes new readings only for lotPeriod, so that
	// a vehicle's id is not kept much longer for the sake of newer readings.
	LotSize, lotPeriod = 1 << 12, 10 * time.Second
)

var le = binary.LittleEndian

// A Reading is a reading that is still to be forwarded to its group.
type Reading struct {
	Group  city.StationID
	Second reading.Second
	Block  packed.Block
	Record packed.Record
}

func (r Reading) appendTo(b []byte) []byte {
	b = le.AppendUint64(le.AppendUint64(b, r.Record.Vehicle), r.Record.Fields)
	b = le.AppendUint64(b, uint64(r.Second)<<16|uint64(r.Record.Attributes))
	b = le.AppendUint32(le.AppendUint32(b, uint32(r.Group)), uint32(r.Block))
	if r.Record.Tag != reading.NoTag {
		b = le.AppendUint64(b, uint64(r.Record.Tag))
	}
	return b
}

func readRow(b []byte) Reading {
	record := packed.Record{Vehicle: le.Uint64(b), Fields: le.Uint64(b[8:]), Attributes: reading.Attributes(le.Uint16(b[16:]))}
	if len(b) > plainRowSize {
		record.Tag = reading.Tag(le.Uint64(b[plainRowSize:]))
	}
	return Reading{city.StationID(le.Uint32(b[24:])), reading.Second(le.Uint64(b[16:]) >> 16), packed.Block(le.Uint32(b[28:])), record}
}

// A Lot is the readings of one file.
type Lot struct {
	number  uint64
	size    int    // its readings
	waiting int    // how many of its readings are not done
	written int    // how many of its readings the disk has been given
	rows    []byte // its rows, while it can grow or has yet to be written
	kind
	fullAt time.Duration
}

// A kind is what all readings of a lot have in common.
type kind struct {
	inMemory bool // the router has them too
	tags     int  // 1 if each has a tag, and otherwise 0
}

func (l *Lot) name() string { return fmt.Sprintf(nameFormat, l.number, 1+l.tags) }

func (l *Lot) rowSize() int { return plainRowSize + tagSize*l.tags }

// Done says that one of the lot's readings need not be forwarded any more. The file is removed once that is so of all.
func (l *Lot) Done() { l.waiting-- }

// A Store is part of a station's node.Logic.
type Store struct {
	folder disk.Folder
	env    node.Env

	lots            []*Lot // oldest first
	growing         map[kind]*Lot
	next            uint64
	size, unwritten int
	busy            bool
}

// Open finds the lots of earlier processes, and removes any other file.
func Open(folder disk.Folder, env node.Env) (*Store, error) {
	s := &Store{folder: folder, env: env, growing: map[kind]*Lot{}}
	names, err := folder.List()
	if err != nil {
		return nil, fmt.Errorf("listing the readings that are kept: %w", err)
	}
	for _, name := range names {
		l, ending := new(Lot), 0
		fmt.Sscanf(name, nameFormat, &l.number, &ending)
		if ending == 2 {
			l.tags = 1
		}
		l.size = s.rowsIn(name, l.rowSize())
		if name != l.name() || l.size <= 0 || l.size > LotSize {
			_ = folder.Remove(name) // If this fails, the next start tries again.
			continue
		}
		l.waiting, l.written = l.size, l.size
		s.lots, s.size, s.next = append(s.lots, l), s.size+l.size, max(s.next, l.number+1)
	}
	slices.SortFunc(s.lots, func(a, b *Lot) int { return cmp.Compare(a.number, b.number) })
	return s, nil
}

func (s *Store) rowsIn(name string, rowSize int) int {
	f, err := s.folder.Open(name)
	if err != nil {
		return 0
	}
	defer f.Close()
	size, _ := f.Size()
	return int(size-sumSize) / rowSize
}

// Add puts a reading in a lot, and returns the lot, or nil if there is no room. inMemory says that the router also holds the
// reading. Otherwise Advance hands it to the router once that has room.
func (s *Store) Add(now node.Now, r Reading, inMemory bool) *Lot {
	if s.size >= MaxReadings || s.unwritten >= maxUnwritten {
		return nil
	}
	k := kind{inMemory, int(min(r.Record.Tag, 1))}
	l := s.growing[k]
	if l == nil || l.size == LotSize {
		l = &Lot{number: s.next, kind: k, fullAt: now.Mono + lotPeriod}
		s.lots, s.growing[k], s.next = append(s.lots, l), l, s.next+1
	}
	l.rows, l.size, l.waiting = r.appendTo(l.rows), l.size+1, l.waiting+1
	s.size, s.unwritten = s.size+1, s.unwritten+1
	return l
}

// OnlyOnDisk returns how many readings wait for room in the router's memory.
func (s *Store) OnlyOnDisk() (n int) {
	for _, l := range s.lots {
		if !l.inMemory {
			n += l.size
		}
	}
	return n
}

// Advance starts to write the lots that have grown, and to remove those that are done. room is how many more readings the router
// can hold. If that is a whole lot, Advance also reads the oldest lot that is only on disk, and gives take its readings, with the
// number that could not be read.
func (s *Store) Advance(now node.Now, room int, take func(_ node.Now, _ *Lot, _ []Reading, lost int)) {
	if s.busy || len(s.lots) == 0 {
		return
	}
	var work []func()
	var toRead *Lot
	s.lots = slices.DeleteFunc(s.lots, func(l *Lot) bool {
		reads := toRead == nil && !l.inMemory && room >= LotSize
		if s.growing[l.kind] == l && (reads || l.waiting == 0 || now.Mono >= l.fullAt) {
			delete(s.growing, l.kind)
		}
		s.unwritten -= l.size - l.written
		switch {
		case l.waiting == 0:
			s.size -= l.size
			work = append(work, func() { _ = s.folder.Remove(l.name()) }) // If this fails, the next process forwards repeats.
		case l.written < l.size:
			work = append(work, s.writer(l))
		}
		l.written = l.size
		if s.growing[l.kind] != l {
			l.rows = nil
		}
		if reads {
			toRead = l
		}
		return l.waiting == 0
	})
	var read []Reading
	if toRead != nil {
		work = append(work, func() { read = s.read(toRead) })
	}
	s.busy = len(work) > 0
	if !s.busy {
		return
	}
	s.env.Background(func() {
		for _, do := range work {
			do()
		}
	}, func(now node.Now) {
		s.busy = false
		if toRead != nil {
			toRead.inMemory, toRead.waiting = true, len(read)
			take(now, toRead, read, toRead.size-len(read))
		}
	})
}

// writer returns the work of writing a lot as it is now. If the write fails, or the disk is so full that the logs may need the
// room, the file stays as it was.
func (s *Store) writer(l *Lot) func() {
	rows := slices.Clip(l.rows)
	return func() {
		if !disk.NearlyFull(s.folder) && disk.WriteFile(s.folder, l.name(), le.AppendUint64(rows, xxhash.Sum64(rows))) != nil {
			_ = s.folder.Remove(l.name() + ".new") // Nothing may be left behind, since rows name vehicles.
		}
	}
}

// read returns a lot's readings, or none if its file is damaged.
func (s *Store) read(l *Lot) (readings []Reading) {
	b, err := disk.ReadFile(s.folder, l.name())
	end := len(b) - sumSize
	if err != nil || end < 0 || end%l.rowSize() != 0 || le.Uint64(b[end:]) != xxhash.Sum64(b[:end]) {
		return nil
	}
	for row := range slices.Chunk(b[:end], l.rowSize()) {
		readings = append(readings, readRow(row))
	}
	return readings
}
