package chain

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/disk"
	"github.com/gridline/gridline/internal/platform/node"
)

// A file is a sequence of rows, each of which is a Section. Numbers are little-endian:
//
//	group u32, epoch u32, the base's second i64, the number of digests u32, the base's head, the digests, xxHash of all these u64
//
// The epoch's top two bits are 0, or for unverified digests the witness's seat plus 1.
// A later row replaces what earlier ones say of its seconds. Reading stops at a damaged row: digests can be fetched again.
const (
	suffix        = ".chain1"
	rowHeaderSize = 20
	hashSize      = len(epoch.Hash{})
	// A file is appended to for this long, and then removed as a whole once it has expired.
	fileAge = 10 * time.Minute
)

var le = binary.LittleEndian

// A Store has all of a station's chains. It is part of the station's node.Logic.
type Store struct {
	folder disk.Folder
	env    node.Env
	chains map[epoch.ID]*Chain

	unsaved, saving rows
	files           []*file                 // oldest first
	waiters         []func(node.Now, error) // for the next write
	busy            bool
	err             error // of the last write
}

// A file is one of the files to which digests are appended.
type file struct {
	number uint64
	size   int64
	until  time.Duration // it is appended to until then
	newest map[city.StationID]reading.Second
}

func (f *file) name() string { return fmt.Sprintf("%010d%s", f.number, suffix) }

func (f *file) note(r row) { f.newest[r.id.Group] = max(f.newest[r.id.Group], r.last()) }

type row struct {
	id epoch.ID
	Section
	head epoch.Link
}

type rows []row

func (rs *rows) add(id epoch.ID, previous epoch.Link, digest epoch.Hash) {
	at := len(*rs) - 1
	for at >= 0 && (*rs)[at].id != id {
		at--
	}
	if at < 0 || (*rs)[at].head != previous {
		*rs, at = append(*rs, row{id: id, Section: Section{Base: previous}}), len(*rs)
	}
	r := &(*rs)[at]
	r.Digests, r.head = append(r.Digests, digest), previous.Next(digest)
}

func (r row) append(b []byte) []byte {
	start := len(b)
	b = le.AppendUint32(le.AppendUint32(b, uint32(r.id.Group)), r.id.Number)
	b = le.AppendUint32(le.AppendUint64(b, uint64(r.Base.Second)), uint32(len(r.Digests)))
	b = append(b, r.Base.Head[:]...)
	for _, digest := range r.Digests {
		b = append(b, digest[:]...)
	}
	return le.AppendUint64(b, xxhash.Sum64(b[start:]))
}

func cutRow(b []byte) (r row, rest []byte, ok bool) {
	if len(b) < rowHeaderSize {
		return r, nil, false
	}
	size := rowHeaderSize + hashSize*(1+int(le.Uint32(b[16:])))
	if len(b) < size+8 || le.Uint64(b[size:]) != xxhash.Sum64(b[:size]) {
		return r, nil, false
	}
	r.id = epoch.ID{Group: city.StationID(le.Uint32(b)), Number: le.Uint32(b[4:])}
	r.Base = epoch.Link{Second: reading.Second(le.Uint64(b[8:])), Head: epoch.Hash(b[rowHeaderSize:])}
	for digest := range slices.Chunk(b[rowHeaderSize+hashSize:size], hashSize) {
		r.Digests = append(r.Digests, epoch.Hash(digest))
	}
	return r, b[size+8:], true
}

// Open reads the chains in a folder. What is damaged is left out. It fails if the disk cannot be read.
func Open(folder disk.Folder, env node.Env) (*Store, error) {
	s := &Store{folder: folder, env: env, chains: map[epoch.ID]*Chain{}}
	names, err := folder.List()
	if err != nil {
		return nil, fmt.Errorf("listing the digests of frames: %w", err)
	}
	for i, name := range names {
		number, err := strconv.ParseUint(strings.TrimSuffix(name, suffix), 10, 64)
		if err != nil {
			continue
		}
		f := &file{number: number, newest: map[city.StationID]reading.Second{}}
		s.files = append(s.files, f)
		// The last process may have died between a write and its sync, and Add does not write again a digest that the chain has.
		// So the newest file is synced now, or else its digests count as unsaved.
		durable := i < len(names)-1 || s.syncFile(name) == nil
		b, err := disk.ReadFile(folder, name)
		if disk.Failed(err) {
			return nil, fmt.Errorf("reading the digests in %s: %w", name, err)
		}
		for r, rest, ok := cutRow(b); ok; r, rest, ok = cutRow(rest) {
			f.note(r)
			c, link := s.Of(r.id), r.Base
			for _, digest := range r.Digests {
				c.put(link, digest)
				if !durable {
					s.unsaved.add(r.id, link, digest)
				}
				link = link.Next(digest)
			}
		}
	}
	return s, nil
}

func (s *Store) syncFile(name string) error {
	f, err := s.folder.Open(name)
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close(), s.folder.Sync())
}

// Of returns an epoch's chain, which may be empty.
func (s *Store) Of(id epoch.ID) *Chain {
	if s.chains[id] == nil {
		s.chains[id] = &Chain{id: id, store: s}
	}
	return s.chains[id]
}

// Unverified returns the digests of an epoch that only the station in one of its seats vouches for.
func (s *Store) Unverified(id epoch.ID, seat int) *Chain {
	id.Number |= uint32(seat+1) << 30
	return s.Of(id)
}

// Sync calls done, after a later Advance, once the digests that were added so far are durable, or with the reason why they are not.
func (s *Store) Sync(done func(node.Now, error)) { s.waiters = append(s.waiters, done) }

// DiskError is why the last write failed, or nil.
func (s *Store) DiskError() error { return s.err }

// SyncedThrough returns the last second, up to to, such that none of a group's digests from from through that second is waiting
// to be written. It does not check that the store has them.
func (s *Store) SyncedThrough(group city.StationID, from, to reading.Second) reading.Second {
	for _, r := range slices.Concat(s.saving, s.unsaved) {
		if r.id.Group == group && r.last() >= from {
			to = min(to, max(r.Base.Second, from-1))
		}
	}
	return to
}

// Advance starts a write if a Sync waits for one. It then also forgets the digests that have expired.
func (s *Store) Advance(now node.Now, expired func(city.StationID, reading.Second) bool) {
	if s.busy || len(s.waiters) == 0 {
		return
	}
	maps.DeleteFunc(s.chains, func(id epoch.ID, c *Chain) bool {
		c.sections = slices.DeleteFunc(c.sections, func(section *held) bool { return expired(id.Group, section.head.Second) })
		return len(c.sections) == 0
	})
	waiters := s.waiters
	s.busy, s.saving, s.unsaved, s.waiters = true, s.unsaved, nil, nil
	f, old := s.rotate(now, expired)
	var b []byte
	for _, r := range s.saving {
		b = r.append(b)
		f.note(r)
	}
	name, at := f.name(), f.size
	var err error
	s.env.Background(func() {
		for _, name := range old {
			_ = s.folder.Remove(name) // If this fails, the file expires again after the next start.
		}
		if len(b) > 0 {
			err = s.write(name, at, b)
		}
	}, func(now node.Now) {
		f.size += int64(len(b))
		if err != nil {
			// The next write begins a new file, since a later sync of this one would say nothing of these bytes.
			f.until = 0
			s.unsaved = append(s.saving, s.unsaved...)
		}
		s.busy, s.saving, s.err = false, nil, err
		for _, done := range waiters {
			done(now, err)
		}
	})
}

// rotate returns the file to append to, and the names of the expired files to remove.
func (s *Store) rotate(now node.Now, expired func(city.StationID, reading.Second) bool) (_ *file, old []string) {
	if n := len(s.files); n == 0 || now.Mono >= s.files[n-1].until {
		f := &file{number: 1, until: now.Mono + fileAge, newest: map[city.StationID]reading.Second{}}
		if n > 0 {
			f.number += s.files[n-1].number
		}
		s.files = append(s.files, f)
	}
	active := s.files[len(s.files)-1]
	s.files = slices.DeleteFunc(s.files, func(f *file) bool {
		for group, newest := range f.newest {
			if !expired(group, newest) {
				return false
			}
		}
		if f != active {
			old = append(old, f.name())
		}
		return f != active
	})
	return active, old
}

func (s *Store) write(name string, at int64, b []byte) error {
	open := s.folder.Open
	if at == 0 {
		open = s.folder.Create
	}
	f, err := open(name)
	if err != nil {
		return err
	}
	if _, err = f.WriteAt(b, at); err == nil {
		err = f.Sync()
	}
	if err != nil {
		_ = f.Truncate(at) // Otherwise the next process would find the bytes in the cache, and take them as saved.
	}
	if err = errors.Join(err, f.Close()); at == 0 {
		err = cmp.Or(err, s.folder.Sync())
	}
	return err
}
