// Package copied keeps the seconds of a log that a station has copied from another member, until they pass the resend horizon.
// With them a station that has lost its disk can again tell resends which readings were saved (station/logcopy.go).
//
// Each second has a file, which is named for its group and the second. The file holds the entries in CBOR, and then their xxHash.
package copied

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/fxamacker/cbor/v2"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/disk"
	"github.com/gridline/gridline/internal/platform/node"
)

const nameFormat = "%d-%d.entries1"

type key struct {
	group  city.StationID
	second reading.Second
}

func (k key) name() string { return fmt.Sprintf(nameFormat, k.group, k.second) }

// A Store is part of a station's node.Logic.
type Store struct {
	folder disk.Folder
	env    node.Env
	held   map[key]bool
}

// Open finds the seconds in a folder, and removes the files that are damaged or were never finished.
func Open(folder disk.Folder, env node.Env) (*Store, error) {
	s := &Store{folder, env, map[key]bool{}}
	names, err := folder.List()
	if err != nil {
		return nil, fmt.Errorf("listing the copies of logs: %w", err)
	}
	for _, name := range names {
		var k key
		fmt.Sscanf(name, nameFormat, &k.group, &k.second)
		_, intact, err := s.read(k)
		if err != nil {
			return nil, fmt.Errorf("reading the copy of a log in %s: %w", name, err)
		}
		if intact && name == k.name() {
			s.held[k] = true
		} else {
			_ = folder.Remove(name) // If this fails, the next start tries again.
		}
	}
	return s, nil
}

// Has reports whether a second is on the disk.
func (s *Store) Has(group city.StationID, second reading.Second) bool {
	return s.held[key{group, second}]
}

// HasAny reports whether any second of a group is on the disk.
func (s *Store) HasAny(group city.StationID) bool {
	for k := range s.held {
		if k.group == group {
			return true
		}
	}
	return false
}

// Write keeps a second's entries, and calls done once they are durable or cannot be.
func (s *Store) Write(group city.StationID, second reading.Second, entries [][]byte, done func(node.Now, error)) {
	k := key{group, second}
	var err error
	s.env.Background(func() {
		b, _ := cbor.Marshal(entries) // Marshalling bytes cannot fail.
		if err = disk.WriteFile(s.folder, k.name(), binary.LittleEndian.AppendUint64(b, xxhash.Sum64(b))); err != nil {
			_, _ = s.folder.Remove(k.name()+".new"), s.folder.Remove(k.name()) // Nothing may be left behind, since entries name vehicles.
		}
	}, func(now node.Now) {
		if err == nil {
			s.held[k] = true
		}
		done(now, err)
	})
}

// Read gives done a second's entries. If they are damaged, the store no longer has them.
func (s *Store) Read(group city.StationID, second reading.Second, done func(_ node.Now, entries [][]byte, ok bool)) {
	k := key{group, second}
	var entries [][]byte
	var ok bool
	var err error
	s.env.Background(func() {
		entries, ok, err = s.read(k)
		if !ok && err == nil {
			_ = s.folder.Remove(k.name())
		}
	}, func(now node.Now) {
		if !ok && err == nil {
			delete(s.held, k)
		}
		done(now, entries, ok)
	})
}

// read reports false if a second's file is missing or damaged, and an error if the disk has failed to tell.
func (s *Store) read(k key) (entries [][]byte, ok bool, _ error) {
	b, err := disk.ReadFile(s.folder, k.name())
	if disk.Failed(err) {
		return nil, false, err
	}
	end := len(b) - 8
	ok = err == nil && end >= 0 && binary.LittleEndian.Uint64(b[end:]) == xxhash.Sum64(b[:end]) && cbor.Unmarshal(b[:end], &entries) == nil
	return entries, ok, nil
}

// Forget removes the seconds before one.
func (s *Store) Forget(before reading.Second) {
	var names []string
	for k := range s.held {
		if k.second < before {
			delete(s.held, k)
			names = append(names, k.name())
		}
	}
	if len(names) == 0 {
		return
	}
	slices.Sort(names)
	s.env.Background(func() {
		for _, name := range names {
			_ = s.folder.Remove(name) // If this fails, the file goes after the next start.
		}
	}, func(node.Now) {})
}
