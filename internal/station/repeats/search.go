package repeats

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"unsafe"

	"github.com/cespare/xxhash/v2"

	"github.com/gridline/gridline/internal/model/packed"
	"github.com/gridline/gridline/internal/model/reading"
)

// Version returns the index's version. A search that is made now, together with Get, covers a second for as long as Spilled
// returns no higher version for it.
func (x *Index) Version() Version { return x.version }

// Spilled returns the version in which some of a second's readings last left memory, or 0 if none has.
func (x *Index) Spilled(at reading.Second) Version {
	if s := x.find(at); s != nil {
		return s.version
	}
	return 0
}

// A Search looks for readings on the disk. The zero value looks for none.
type Search struct{ probes []probe }

// A probe is one reading that is sought in one run on the disk.
type probe struct {
	key Key
	run *run
	age *Age
}

// Empty reports whether the search needs no disk, and so need not be run.
func (s *Search) Empty() bool { return len(s.probes) == 0 }

// Seek adds a batch's readings to a search. Running the search lowers each reading's entry in ages to the age that the disk has
// for it. Seek leaves out the readings that the filters show not to be on disk.
func (x *Index) Seek(search *Search, b packed.Batch, ages []Age) {
	before := len(search.probes)
	var key [1]Key
	for i := range b.Len() {
		if s := x.find(b.SecondOf(i)); s != nil && len(s.runs) > 0 {
			x.fillKeys(key[:], b, i)
			for _, r := range s.runs {
				search.probes = append(search.probes, probe{key[0], r, &ages[i]})
			}
		}
	}
	// This loop only prefetches the filters' words. Each is a cache miss, and here many are under way at once.
	for _, p := range search.probes[before:] {
		if f := p.run.filter; len(f) > 0 {
			x.warmth += uint32(f[spread(p.key.hash, len(f))])
		}
	}
	passed := slices.DeleteFunc(search.probes[before:], func(p probe) bool { return !p.run.filter.passes(p.key.hash) })
	search.probes = search.probes[:before+len(passed)]
}

// Run makes the search. It is for the background. After an error the index is of no further use.
func (s *Search) Run() (err error) {
	bucketOf := func(p *probe) int { return spread(p.key.hash, len(p.run.ends)) }
	slices.SortFunc(s.probes, func(a, b probe) int { // Sorting lets one read serve all probes of a bucket, of which a resent backlog has many.
		if a.run != b.run {
			return cmp.Or(cmp.Compare(a.run.file.number, b.run.file.number), cmp.Compare(a.run.offset, b.run.offset))
		}
		return cmp.Compare(a.key.hash, b.key.hash)
	})
	var rows []row
	var buffer []byte
	for i := range s.probes {
		p, before := &s.probes[i], &s.probes[max(0, i-1)]
		if i == 0 || p.run != before.run || bucketOf(p) != bucketOf(before) {
			if rows, err = p.run.read(bucketOf(p), &buffer); err != nil {
				return err
			}
		}
		for r := range rows {
			if rows[r].is(p.key) {
				*p.age = min(*p.age, rows[r].age())
			}
		}
	}
	return nil
}

// ErrDamaged means that a file of an index does not have what was written to it.
var ErrDamaged = errors.New("the index of repeats is damaged")

// read returns a bucket's rows, in a buffer's memory.
func (r *run) read(bucket int, buffer *[]byte) ([]row, error) {
	start, end := r.extent(bucket)
	size, offset := end-start, r.offset+int64(start)
	b := slices.Grow((*buffer)[:0], size+sumSize)[:size+sumSize]
	*buffer = b
	if n, _ := r.file.ReadAt(b, offset); n < len(b) || xxhash.Sum64(b[:size]) != le.Uint64(b[size:]) {
		return nil, fmt.Errorf("%w: %s at offset %d", ErrDamaged, fileName(r.file.number), offset)
	}
	return unsafe.Slice((*row)(unsafe.Pointer(unsafe.SliceData(b))), size/rowSize), nil
}
