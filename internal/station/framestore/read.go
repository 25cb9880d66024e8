package framestore

import (
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/disk"
	"github.com/gridline/gridline/internal/platform/highwater"
)

// This file reads frames from the disk, for a reply, for a scrub or for the station itself. Every read checks each frame, and a
// damaged frame is left out and marked for repair.

// chunkBytes is about the most that is read in one call.
const chunkBytes = 128 << 10

// The approximate CPU times to read and check a kilobyte of compressed frames, and to decompress a kilobyte.
const workPerStoredKB, workPerKB = 200 * time.Nanosecond, 500 * time.Nanosecond

// An item is a frame to be read. The read records its outcome in this copy of its entry, and noteDamage later tells the index.
type item struct {
	entry
	bytes []byte // if it is not on disk yet
	tried bool
}

func (it item) onDisk() bool { return it.segment != 0 }

// A readJob gathers the frames for one reply. It touches nothing of the store's but the disk.
type readJob struct {
	kind      Kind
	items     []item // in order of second
	cells     []grid.CellRange
	packing   *packing
	limit     int // of the reply's bytes
	workLimit time.Duration
	checkOnly bool

	frames  [][]byte // valid until release
	work    time.Duration
	through reading.Second
	// unreadable says that some frame was left out for an error of the disk.
	unreadable bool

	*buffers
	file    disk.File // nil if it could not be opened
	segment uint32
	// the outcome of opening that file, and whether the disk failed to open it or to read the latest chunk
	openErr error
	failed  bool
}

// buffers are pooled because replies are large and frequent, and an idle station should hold none.
type buffers struct {
	chunk, encoded, selected, reply []byte
	use                             highwater.Mark
}

var bufferPool = sync.Pool{New: func() any { return new(buffers) }}

// release gives the job's buffers back to the pool, unless they have grown far beyond what is usually needed.
func (j *readJob) release() {
	if !j.use.Oversized(len(j.chunk)+len(j.encoded)+len(j.reply)+chunkBytes, cap(j.chunk)+cap(j.encoded)+cap(j.reply), 64) {
		bufferPool.Put(j.buffers)
	}
	j.buffers, j.frames = nil, nil
}

// run reads the items in order, until the reply or the work reaches its limit at the end of a second. It then lowers through to
// that second.
func (j *readJob) run(folder disk.Folder) {
	j.buffers = bufferPool.Get().(*buffers)
	j.reply = j.reply[:0]
	defer j.closeFile()
	var chunk []byte // what has been read and not yet used; it begins with the next item
	for i := range j.items {
		it := &j.items[i]
		if (len(j.reply) >= j.limit || j.work >= j.workLimit) && it.second > j.items[i-1].second {
			j.through = it.second - 1
			return
		}
		stored := it.bytes
		if it.onDisk() {
			if len(chunk) == 0 {
				chunk = j.read(folder, j.items[i:])
			}
			stored = chunk[:it.size]
			chunk = chunk[min(len(chunk), len(stored)+prefixSize):]
		}
		it.tried, it.damaged = true, !j.isIntact(it, stored)
		it.unreadable = it.damaged && j.failed
		j.unreadable = j.unreadable || it.unreadable
		if !it.damaged && !j.checkOnly {
			j.take(stored)
		}
	}
}

func (j *readJob) isIntact(it *item, stored []byte) (intact bool) {
	j.work += time.Duration(len(stored)) * workPerStoredKB / 1000
	if !it.onDisk() {
		return true
	}
	sum := xxhash.Sum64(stored)
	if it.storedSum != 0 {
		return sum == it.storedSum
	}
	j.encoded, intact = decompress(j.kind, j.encoded, stored, it.sum)
	if intact {
		it.storedSum = sum
	}
	j.work += time.Duration(len(j.encoded)) * workPerKB / 1000
	return intact
}

// read returns the bytes of the first item and of the items that follow it on the disk. What
// cannot be read is zeroed, and so fails its checksum like any other damage.
func (j *readJob) read(folder disk.Folder, items []item) []byte {
	first := items[0]
	end := first.offset + first.size
	for _, it := range items[1:] {
		if it.segment != first.segment || it.offset != end+prefixSize || end-first.offset >= chunkBytes {
			break
		}
		end = it.offset + it.size
	}
	if j.segment != first.segment {
		j.closeFile()
		j.segment = first.segment
		var file disk.File
		if file, j.openErr = folder.Open(segmentName(first.segment)); j.openErr == nil {
			j.file = file
		}
	}
	j.chunk = resize(j.chunk, int(end-first.offset))
	n, err := 0, j.openErr
	if j.file != nil {
		n, err = j.file.ReadAt(j.chunk, int64(first.offset))
	}
	j.failed = disk.Failed(err)
	clear(j.chunk[n:])
	return j.chunk
}

// take adds an intact frame to the reply, in the form and with the cells that were asked for. If that moves the buffer, earlier
// frames stay valid where they were.
func (j *readJob) take(stored []byte) {
	start := len(j.reply)
	switch {
	case j.packing != nil:
		cells := j.cells
		if len(cells) == 0 {
			cells = []grid.CellRange{{Last: grid.MaxCells - 1}}
		}
		reply, decompressed := j.packing.AppendCells(j.reply, stored, cells, j.packing.form, j.packing.errorBudget)
		j.reply, j.work = reply, j.work+j.packing.TakeWork()+time.Duration(decompressed)*workPerKB/1000
	case len(j.cells) == 0:
		j.reply, _ = j.kind.Decompress(j.reply, stored)
	default:
		j.selected, _, _ = frame.SelectCompressed(j.selected[:0], stored, j.cells, frame.BothSections)
		j.reply, _ = frame.Decompress(j.reply, j.selected)
	}
	j.work += time.Duration(len(j.reply)-start) * workPerKB / 1000
	if len(j.reply) > start {
		j.frames = append(j.frames, j.reply[start:])
	}
}

func (j *readJob) closeFile() {
	if j.file != nil {
		j.file.Close()
		j.file, j.segment = nil, 0
	}
}

// A Read is the station's own read of some seconds of a series. It is not throttled.
type Read struct {
	store  *Store
	series Series
	job    *readJob
}

// Read prepares to read the seconds from from to to inclusive, or as many of the first as a few megabytes hold.
func (st *Store) Read(series Series, from, to reading.Second) Read {
	job := st.prepareRead(request{series: series, from: from, to: to})
	job.limit, job.workLimit, job.checkOnly = readBytes, never, false
	return Read{st, series, job}
}

// Bytes returns the stored size of the frames.
func (r Read) Bytes() (bytes int) {
	for _, it := range r.job.items {
		bytes += int(it.size)
	}
	return bytes
}

// Run returns the intact frames, oldest first. It can run in the background.
func (r Read) Run() [][]byte {
	r.job.run(r.store.folder)
	return r.job.frames
}

// Release ends the use of the frames that Run returned. It can run in the background.
func (r Read) Release() { r.job.release() }

// NoteDamage has the frames repaired that Run has found damaged. It must be called from the station's logic.
func (r Read) NoteDamage() { r.store.noteDamage(r.series, r.job) }

// Finish is Release and NoteDamage.
func (r Read) Finish() {
	r.Release()
	r.NoteDamage()
}
