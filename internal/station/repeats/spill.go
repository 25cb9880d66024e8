package repeats

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"

	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/disk"
	"github.com/gridline/gridline/internal/platform/node"
)

const (
	// A file is appended to until it has this size, or its newest second has moved on so far. It stays open, and is removed as a whole.
	// With a long horizon it takes more seconds, so that there are about mostFiles.
	fileBytes, fileSeconds, mostFiles = 1 << 30, 30, 32
	// A file outlives its seconds by searchedWithin seconds, since a search may be under way.
	searchedWithin = 10
	// spilledAtOnce is about the most bytes of tables that one write takes.
	spilledAtOnce = 64 << 20
	// A bucket is read as a whole. It has about bucketRows rows, and then their checksum.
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
		_ = d.Remove(name) // If this fails, the file is overwritten, or removed at the next start.
	}
	return &Folder{disk: d, env: env, salt: salt}, err
}

// New returns an empty index.
func (f *Folder) New(g *grid.Grid) *Index {
	return &Index{folder: f, grid: g, seconds: map[reading.Second]*second{}, usual: usualAge{age: mostUsualAge / 2}}
}

// A Version counts the writes that have moved readings from memory to the disk.
type Version uint32

// spilling is the state of moving the index's tables from memory to the disk.
type spilling struct {
	version Version
	files   []*file // oldest first
	write   *write  // One runs at a time.
}

type file struct {
	disk.File    // nil until the first write has made it
	number       uint64
	size         int64
	from, newest reading.Second // the newest second of the files before this one, and the newest of this one
}

func fileName(number uint64) string { return fmt.Sprintf("%010d.index", number) }

// A run is some rows of one second in a file, divided into buckets by their hashes. They never change.
type run struct {
	file   *file
	offset int64
	ends   []uint32 // by bucket: how many rows there are up to its end
	filter filter   // empty once it has been dropped
}

func (r *run) len() int { return int(r.ends[len(r.ends)-1]) }

// A write makes one run for each of some seconds.
type write struct {
	file  *file
	parts []part
	done  bool
	size  int64 // of the file afterwards
	err   error
}

// A part is a second's frozen table, and the second's runs that are merged with it.
type part struct {
	second *second
	chunks [][]row
	merged []*run
	made   *run
}

// Spill keeps the index within limit bytes, by starting to write tables to the disk and by dropping filters. With eager, it also
// does so with the tables and filters that few readings will need (usual.go). It returns the error of the last write, if that
// failed.
//
// Only a call of Spill moves readings out of memory. So a search that is made between two calls holds until the next.
func (x *Index) Spill(limit int, eager bool, newest reading.Second) error {
	w := x.write
	if w != nil && !w.done {
		return nil
	}
	x.write = nil
	if w != nil && w.err != nil {
		return w.err
	}
	if w != nil {
		x.takeUp(w)
	}
	heaviest := int64(never)
	if x.usual.adjust(newest) && eager {
		heaviest = x.heaviestKept(newest)
	}
	if x.bytes > limit || heaviest < never {
		x.startWrite(limit, heaviest, newest)
	}
	return nil
}

// takeUp replaces the frozen tables of a finished write, and the runs that it merged, by the new runs.
func (x *Index) takeUp(w *write) {
	x.version++
	w.file.size = w.size
	for _, p := range w.parts {
		if s := p.second; s.at >= x.oldest {
			x.bytes -= s.allBytes()
			s.frozen, s.version = table{}, x.version
			s.runs = append(s.runs[:len(s.runs)-len(p.merged)], p.made)
			x.bytes += s.allBytes()
		}
	}
}

// An item is a second's tables, or the filter of one of its runs. Its weight is its bytes times its age, since older seconds get fewer readings.
type item struct {
	second *second
	run    *run
	weight int64
}

// items returns the tables and filters whose weight is above a threshold, the heaviest first. The weight is bytes times age.
func (x *Index) items(above int64, newest reading.Second) (items []item) {
	for _, at := range slices.Sorted(maps.Keys(x.seconds)) {
		s, age := x.seconds[at], int64(max(1, newest-at))
		if weight := int64(s.bytes()+s.frozen.bytes()) * age; weight > above {
			items = append(items, item{s, nil, weight})
		}
		for _, r := range s.runs {
			if weight := int64(r.filter.bytes()) * age; weight > above {
				items = append(items, item{s, r, weight})
			}
		}
	}
	slices.SortStableFunc(items, func(a, b item) int { return cmp.Compare(b.weight, a.weight) })
	return items
}

// startWrite frees the heaviest items until the index is below the limit, and then those that weigh more than heaviest and are
// past the usual age. It drops filters at once, and writes tables in the background.
func (x *Index) startWrite(limit int, heaviest int64, newest reading.Second) {
	above, excess, room := heaviest, 0, spilledAtOnce
	if x.bytes > limit {
		above, excess = 0, x.bytes-limit+limit/64
	}
	var parts []part
	for _, it := range x.items(above, newest) {
		switch s := it.second; {
		case room <= 0, excess <= 0 && (it.weight <= heaviest || newest-s.at <= x.usual.age):
		case it.run != nil:
			x.bytes, excess, it.run.filter = x.bytes-it.run.filter.bytes(), excess-it.run.filter.bytes(), nil
		default:
			parts = append(parts, s.freeze())
			excess, room = excess-s.frozen.bytes(), room-s.frozen.bytes()
		}
	}
	if len(parts) == 0 {
		return
	}
	f := x.activeFile(newest)
	for _, p := range parts {
		f.newest, f.from = max(f.newest, p.second.at), cmp.Or(f.from, p.second.at)
	}
	w := &write{file: f, parts: parts, size: f.size}
	x.write = w
	x.folder.env.Background(func() { w.err = w.run(x.folder.disk) }, func(node.Now) {
		w.done = true
		x.removeFiles(x.oldest - searchedWithin)
	})
}

// freeze sets a second's table aside to be written, and chooses the runs to merge with it.
func (s *second) freeze() part {
	if s.frozen.bytes() == 0 { // Otherwise the table from a failed write is still frozen.
		s.frozen, s.table = s.table, table{}
	}
	// The newest runs are merged until the one before is over twice as long as the result, so that a second has few runs.
	kept, rows := len(s.runs), s.frozen.count
	for ; kept > 0 && s.runs[kept-1].len() <= 2*rows; kept-- {
		rows += s.runs[kept-1].len()
	}
	return part{second: s, chunks: s.frozen.chunks, merged: s.runs[kept:]}
}

func (x *Index) activeFile(newest reading.Second) *file {
	next := &file{number: x.folder.lastFile + 1}
	if len(x.files) > 0 {
		f := x.files[len(x.files)-1]
		if f.size < fileBytes && f.newest < f.from+max(fileSeconds, (newest-x.oldest)/mostFiles) {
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
		x.folder.env.Background(func() {
			f.close()
			_ = x.folder.disk.Remove(fileName(f.number))
		}, func(node.Now) {})
		return true
	})
}

func (f *file) close() {
	if f.File != nil {
		f.File.Close()
	}
}

// Release closes the files, and leaves them for the next Open to remove. No background work may be running.
func (x *Index) Release() {
	for _, f := range x.files {
		f.close()
	}
}

var runBuffers = sync.Pool{New: func() any { return new([]byte) }}

func (w *write) run(d disk.Folder) error {
	if w.file.File == nil {
		f, err := d.Create(fileName(w.file.number))
		if err != nil {
			return err
		}
		w.file.File = f
	}
	buffer := runBuffers.Get().(*[]byte)
	defer runBuffers.Put(buffer)
	for i := range w.parts {
		p := &w.parts[i]
		chunks := slices.Clip(p.chunks)
		for _, r := range p.merged {
			for bucket := range r.ends {
				rows, err := r.read(bucket, new([]byte))
				if err != nil {
					return err
				}
				chunks = append(chunks, rows)
			}
		}
		p.made = &run{file: w.file, offset: w.size}
		*buffer = p.made.encode(*buffer, chunks)
		if _, err := w.file.WriteAt(*buffer, w.size); err != nil {
			return err
		}
		w.size += int64(len(*buffer))
	}
	return nil
}

// encode sorts some rows into buckets with a counting sort, and returns the buckets in b's memory. It also makes the run's ends
// and filter.
func (r *run) encode(b []byte, chunks [][]row) []byte {
	rows := 0
	for _, chunk := range chunks {
		rows += len(chunk)
	}
	next := make([]uint32, rows/bucketRows+1) // by bucket: first the count of its rows, and then the number of the next
	r.filter = make(filter, rows/rowsPerFilterWord+1)
	for _, chunk := range chunks {
		for i := range chunk {
			next[spread(chunk[i].hash(), len(next))]++
			r.filter.add(chunk[i].hash())
		}
	}
	var first uint32
	for bucket, count := range next {
		next[bucket], first = first, first+count
	}
	size := rows*rowSize + len(next)*sumSize
	b = slices.Grow(b[:0], size)[:size]
	for _, chunk := range chunks {
		for i := range chunk {
			bucket := spread(chunk[i].hash(), len(next))
			*(*row)(b[int(next[bucket])*rowSize+bucket*sumSize:]) = chunk[i]
			next[bucket]++
		}
	}
	r.ends = next
	for bucket := range r.ends {
		start, end := r.extent(bucket)
		le.PutUint64(b[end:], xxhash.Sum64(b[start:end]))
	}
	return b
}

// extent returns where a bucket's rows are in the run. Their checksum follows.
func (r *run) extent(bucket int) (start, end int) {
	if bucket > 0 {
		start = int(r.ends[bucket-1])
	}
	return start*rowSize + bucket*sumSize, int(r.ends[bucket])*rowSize + bucket*sumSize
}
