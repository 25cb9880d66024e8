//go:build linux

package drive

import (
	"maps"
	"math/rand/v2"
	"path"
	"slices"
)

// sector is the most that a disk writes all or nothing.
const sector = 512

// A file, or a folder, is held twice: as programs see it, and as it would be found after a power loss.
type file struct {
	data, durableData []byte
	unsynced          []change

	entries, durableEntries map[string]*file // nil unless it is a folder
}

// A change is a write, or without data a new size.
type change struct {
	at   int
	data []byte
}

func newFolder() *file {
	return &file{entries: map[string]*file{}, durableEntries: map[string]*file{}}
}

func (c change) applyTo(data []byte) []byte {
	end := c.at + len(c.data)
	if end > len(data) {
		data = append(data, make([]byte, end-len(data))...)
	}
	if c.data == nil {
		return data[:end]
	}
	copy(data[c.at:], c.data)
	return data
}

func (f *file) change(c change) {
	f.data = c.applyTo(f.data)
	f.unsynced = append(f.unsynced, c)
}

// sync does no more than POSIX promises: a file's sync does not save its name, nor a folder's the files in it.
func (f *file) sync() {
	for _, c := range f.unsynced {
		f.durableData = c.applyTo(f.durableData)
	}
	f.unsynced = nil
	f.durableEntries = maps.Clone(f.entries)
}

// survivor returns a copy of what a power loss would leave now. Each unsynced sector gets there with some chance.
func (f *file) survivor(random *rand.Rand, chance float64) *file {
	s := &file{data: slices.Clone(f.durableData)}
	for _, c := range f.unsynced {
		for len(c.data) > 0 {
			n := min(len(c.data), sector-c.at%sector)
			if random.Float64() < chance {
				s.data = change{c.at, c.data[:n]}.applyTo(s.data)
			}
			c.at = c.at + n
			c.data = c.data[n:]
		}
	}
	if f.entries != nil {
		s.entries = map[string]*file{}
		for _, name := range slices.Sorted(maps.Keys(f.durableEntries)) {
			s.entries[name] = f.durableEntries[name].survivor(random, chance)
		}
	}
	s.durableData = slices.Clone(s.data)
	s.durableEntries = maps.Clone(s.entries)
	return s
}

// unsyncedBytes is how much has been written in or under f that a power loss may take.
func (f *file) unsyncedBytes() (n int) {
	for _, c := range f.unsynced {
		n += len(c.data)
	}
	for _, inner := range f.entries {
		n += inner.unsyncedBytes()
	}
	return n
}

// A place is a file's path and folder.
type place struct {
	folder *file
	path   string
}

func (p place) file() *file { return p.folder.entries[path.Base(p.path)] }

// places lists the files under a folder that hold anything but zeros, in order.
func (f *file) places(prefix string) (all []place) {
	for _, name := range slices.Sorted(maps.Keys(f.entries)) {
		if inner := f.entries[name]; inner.entries != nil {
			all = append(all, inner.places(path.Join(prefix, name))...)
		} else if inner.used() > 0 {
			all = append(all, place{f, path.Join(prefix, name)})
		}
	}
	return all
}

// used is a file's size without the zeros at its end, which are room that was set aside.
func (f *file) used() int {
	n := len(f.data)
	for n > 0 && f.data[n-1] == 0 {
		n--
	}
	return n
}
