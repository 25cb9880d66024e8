package repeats

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/disk"
	"github.com/gridline/gridline/internal/platform/node"
)

const (
	// A file is appended to until it has this size, or its newest second has moved on so far. It is removed as a whole.
	fileBytes, fileSeconds = 256 << 20, 30
	// A file outlives its seconds by this many, since a search may be under way.
	searchedWithin = 10
	// spilledAtOnce is about the most bytes of tables that one write takes.
	spilledAtOnce = 64 << 20
	// A bucket is read as a whole. It has about so many rows, and then their checksum.
	bucketRows, sumSize = 128, 8
)

// A Folder holds the files of all a station's indexes.
type Folder struct {
	disk     disk.Folder
	env      node.Env
	salt     uint64
	lastFile uint64
}

// Open empties a folder, which is to have nothing but indexes. The salt keeps senders from choosing readings that hash alike.
func Open(d disk.Folder, env node.Env, salt uint64) (*Folder, error) {
	names, err := d.List()
	for _, name := range names {
		_ = d.Remove(name) // or it is overwritten, or removed at the next start
	}
	return &Folder{disk: d, env: env, salt: salt}, err
}

// New returns an empty index.
func (f *Folder) New(g *grid.Grid) *Index {
	return &Index{folder: f, grid: g, seconds: map[reading.Second]*second{}}
}

// A Version counts the writes that have moved readings from memory to the disk.
type Version uint32

type spilling struct {
	version Version
	files   []*file // oldest first
	write   *write  // One runs at a time.
}

type file struct {
	number       uint64
	size         int64
	from, newest reading.Second // the newest second of the files before it, and its own
}

func fileName(number uint64) string { return fmt.Sprintf("%010d.index", number) }

// A run is some rows of one second in a file, in order, and divided into buckets by their hashes. It never changes.
type run struct {
	file   uint64
	offset int64
	ends   []uint32 // by bucket: the rows up to its end
}

func (r run) len() int { return int(r.ends[len(r.ends)-1]) }

// A write makes one run for each of some seconds.
type write struct {
	file  *file
	parts []part
	done  bool
	size  int64 // of the file afterwards
	err   error
}

// A part is a second's frozen table, and those of its runs that are merged with it.
type part struct {
	second *second
	rows   []row
	merged []run
	made   run
}

// Spill starts to write tables to the disk, if they take more than some bytes. It returns the failure of the last write.
//
// Only a call of Spill moves readings out of memory. So a search that is made between two calls holds until the next.
func (x *Index) Spill(limit int, newest reading.Second) error {
	w := x.write
	if w != nil && !w.done {
		return nil
	}
	if x.write = nil; w != nil && w.err != nil {
		return w.err
	}
	if w != nil {
		x.takeUp(w)
	}
	if x.bytes > limit {
		x.startWrite(limit, newest)
	}
	return nil
}

func (x *Index) takeUp(w *write) {
	x.version++
	w.file.size = w.size
	for _, p := range w.parts {
		if s := p.second; s.at >= x.oldest {
			x.bytes -= s.frozen.bytes()
			s.frozen, s.version = table{}, x.version
			s.runs = append(slices.Clone(s.runs[:len(s.runs)-len(p.merged)]), p.made)
		}
	}
}

func (x *Index) startWrite(limit int, newest reading.Second) {
	weight := func(s *second) int64 { return int64(s.bytes()+s.frozen.bytes()) * int64(max(1, newest-s.at)) }
	heaviest := slices.SortedFunc(maps.Values(x.seconds), func(a, b *second) int {
		return cmp.Or(cmp.Compare(weight(b), weight(a)), cmp.Compare(a.at, b.at))
	})
	w, excess := &write{file: x.activeFile()}, min(x.bytes-limit+limit/64, spilledAtOnce)
	for _, s := range heaviest {
		if excess <= 0 || weight(s) == 0 {
			break
		}
		if s.frozen.bytes() == 0 { // Otherwise its last write has failed.
			s.frozen, s.table = s.table, table{}
		}
		// Each run is left over twice as long as the next, so that a second has few.
		kept, rows := len(s.runs), s.frozen.count
		for ; kept > 0 && s.runs[kept-1].len() <= 2*rows; kept-- {
			rows += s.runs[kept-1].len()
		}
		w.parts, excess = append(w.parts, part{second: s, rows: s.frozen.rows, merged: s.runs[kept:]}), excess-s.frozen.bytes()
		w.file.newest, w.file.from = max(w.file.newest, s.at), cmp.Or(w.file.from, s.at)
	}
	x.write, w.size = w, w.file.size
	x.folder.env.Background(func() { w.err = w.run(x.folder.disk) }, func(node.Now) {
		w.done = true
		x.removeFiles(x.oldest - searchedWithin)
	})
}

func (x *Index) activeFile() *file {
	next := &file{number: x.folder.lastFile + 1}
	if len(x.files) > 0 {
		f := x.files[len(x.files)-1]
		if f.size < fileBytes && f.newest < f.from+fileSeconds {
			return f
		}
		next.from = max(f.from, f.newest)
	}
	x.folder.lastFile++
	x.files = append(x.files, next)
	return next
}

func (x *Index) removeFiles(before reading.Second) {
	x.files = slices.DeleteFunc(x.files, func(f *file) bool {
		if f.newest >= before || x.write != nil && x.write.file == f && !x.write.done {
			return false
		}
		x.folder.env.Background(func() { _ = x.folder.disk.Remove(fileName(f.number)) }, func(node.Now) {})
		return true
	})
}

func (w *write) run(d disk.Folder) (err error) {
	open := d.Open
	if w.size == 0 {
		open = d.Create
	}
	f, err := open(fileName(w.file.number))
	if err != nil {
		return err
	}
	earlier := reader{disk: d}
	defer func() { earlier.close(); err = errors.Join(err, f.Close()) }()
	var rows []row
	var encoded []byte
	for i := range w.parts {
		p := &w.parts[i]
		rows = slices.DeleteFunc(append(rows[:0], p.rows...), func(r row) bool { return r.isFree() })
		for _, r := range p.merged {
			for bucket := range r.ends {
				read, err := earlier.read(r, bucket)
				if err != nil {
					return err
				}
				rows = append(rows, read...)
			}
		}
		if len(p.merged) > 0 { // A search finds the first of a reading's rows.
			slices.SortFunc(rows, func(a, b row) int { return cmp.Or(cmp.Compare(b.hash(), a.hash()), cmp.Compare(a.age(), b.age())) })
		}
		p.made = run{file: w.file.number, offset: w.size, ends: make([]uint32, len(rows)/bucketRows+1)}
		encoded = encodeRun(encoded[:0], rows, p.made.ends)
		if _, err := f.WriteAt(encoded, w.size); err != nil {
			return err
		}
		w.size += int64(len(encoded))
	}
	return nil
}

// encodeRun appends the buckets of some rows, and fills in their ends.
func encodeRun(b []byte, rows []row, ends []uint32) []byte {
	next := 0
	for bucket := range ends {
		start := len(b)
		for ; next < len(rows) && spread(rows[next].hash(), len(ends)) == bucket; next++ {
			b = append(b, rows[next][:]...)
		}
		b, ends[bucket] = le.AppendUint64(b, xxhash.Sum64(b[start:])), uint32(next)
	}
	return b
}
