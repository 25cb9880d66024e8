package repeats

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sort"
	"unsafe"

	"github.com/cespare/xxhash/v2"

	"github.com/gridline/gridline/internal/model/packed"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/disk"
)

// Version returns that of the index. A search that is made now covers every second for which Spilled returns no more.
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

type probe struct {
	key    Key
	run    *run
	bucket int
	age    *Age
}

// Seek adds a batch's readings to a search, which will lower their ages to those that the disk has.
func (x *Index) Seek(search *Search, b packed.Batch, ages []Age) {
	for i := range b.Len() {
		s := x.find(b.SecondOf(i))
		if s == nil || len(s.runs) == 0 {
			continue
		}
		k := x.fillKeys(make([]Key, 1), b, i)[0]
		for r := range s.runs {
			search.probes = append(search.probes, probe{k, &s.runs[r], spread(k.hash, len(s.runs[r].ends)), &ages[i]})
		}
	}
}

// Run makes a search. It is for the background. After an error the index is of no further use.
func (x *Index) Run(search *Search) error {
	slices.SortFunc(search.probes, func(a, b probe) int {
		return cmp.Or(cmp.Compare(a.run.file, b.run.file), cmp.Compare(a.run.offset, b.run.offset), cmp.Compare(a.bucket, b.bucket))
	})
	r := reader{disk: x.folder.disk}
	defer r.close()
	var rows []row
	var err error
	for i, p := range search.probes {
		if before := search.probes[max(0, i-1)]; i == 0 || p.run != before.run || p.bucket != before.bucket {
			if rows, err = r.read(*p.run, p.bucket); err != nil {
				return err
			}
		}
		from := sort.Search(len(rows), func(i int) bool { return rows[i].hash() <= p.key.hash })
		if at, found := seek(rows, from, p.key); found {
			*p.age = min(*p.age, rows[at].age())
		}
	}
	return nil
}

// ErrDamaged means that a file of an index does not have what was written to it.
var ErrDamaged = errors.New("the index of repeats is damaged")

// A reader reads buckets, and keeps the last file open.
type reader struct {
	disk   disk.Folder
	file   disk.File
	number uint64
	buffer []byte
}

// read returns rows that are valid until the next call.
func (r *reader) read(from run, bucket int) (_ []row, err error) {
	if r.file == nil || r.number != from.file {
		r.close()
		if r.file, err = r.disk.Open(fileName(from.file)); err != nil {
			r.file = nil
			return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
		}
		r.number = from.file
	}
	var first uint32
	if bucket > 0 {
		first = from.ends[bucket-1]
	}
	rows := int(from.ends[bucket] - first)
	b := slices.Grow(r.buffer[:0], rows*rowSize+sumSize)[:rows*rowSize+sumSize]
	r.buffer = b
	offset := from.offset + int64(first)*rowSize + int64(bucket)*sumSize
	if n, _ := r.file.ReadAt(b, offset); n < len(b) || xxhash.Sum64(b[:rows*rowSize]) != le.Uint64(b[rows*rowSize:]) {
		return nil, fmt.Errorf("%w: %s at offset %d", ErrDamaged, fileName(from.file), offset)
	}
	return unsafe.Slice((*row)(unsafe.Pointer(unsafe.SliceData(b))), rows), nil
}

func (r *reader) close() {
	if r.file != nil {
		r.file.Close()
	}
}
