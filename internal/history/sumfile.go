package history

import (
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"

	"github.com/gridline/gridline/internal/history/store"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
)

// A file of sums is its terms, in order of generation and start, and then an index of their blocks and a checksum of the index.
// Only Gridline reads it, and can make it again. So it is plain varints, and another form just needs another ending.
//
// Its name has the unit of its sums, the digest of their bins, the generations that it is for, the latest time
// at which any of its rows is due, and the number of its blocks.
const sumName = "%c_%016x_g%d-%d_d%d_b%d.sums3"

const (
	sumBlockBytes = 64 << 10 // a block ends with the first query that fills this
	sumFileBytes  = 16 << 20
	sumReadBytes  = 4 << 20 // in one request
)

// A sumFile is a stored file of sums, as its name describes it.
type sumFile struct {
	store.Entry
	path          string
	unit          unit
	digest        uint64
	first, last   uint64 // generations
	lastArrivalMS int64
	blocks        int

	network  uint64   // as in a catalog
	versions []string // of that query's network
}

// A sumBlock is an entry of the index.
type sumBlock struct{ First, Last, Offset, Size, Checksum uint64 }

const sumBlockSize = 5 * 8

// A sumWriter makes files of terms that come in order. Together they are for all generations.
type sumWriter struct {
	store  store.Store
	prefix string // of the files' paths
	most   int    // bytes, after which a file ends with its block
	open   sumFile
	data   []byte
	blocks []sumBlock
}

func (w *sumWriter) add(ctx context.Context, t *term, lastArrivalMS int64) error {
	n := len(w.blocks)
	if n == 0 || w.blocks[n-1].Last != t.generation && w.blocks[n-1].Size >= sumBlockBytes {
		if len(w.data) >= w.most {
			if err := w.finish(ctx, t.generation-1); err != nil {
				return err
			}
		}
		w.blocks = append(w.blocks, sumBlock{First: t.generation, Offset: uint64(len(w.data))})
	}
	b := &w.blocks[len(w.blocks)-1]
	w.data, w.open.lastArrivalMS = t.encode(w.data), max(w.open.lastArrivalMS, lastArrivalMS)
	b.Last, b.Size = t.generation, uint64(len(w.data))-b.Offset
	return nil
}

// finish stores the open file, as that of the generations up to a last one.
func (w *sumWriter) finish(ctx context.Context, last uint64) error {
	for i := range w.blocks {
		b := &w.blocks[i]
		b.Checksum = xxhash.Sum64(w.data[b.Offset:][:b.Size])
	}
	index, _ := binary.Append(nil, binary.LittleEndian, w.blocks)
	w.data = binary.LittleEndian.AppendUint64(append(w.data, index...), xxhash.Sum64(index))
	f := &w.open
	err := w.store.Write(ctx, w.prefix+fmt.Sprintf(sumName, f.unit, f.digest, f.first, last, f.lastArrivalMS, len(w.blocks)), w.data)
	f.first, f.lastArrivalMS, w.data, w.blocks = last+1, 0, w.data[:0], w.blocks[:0]
	return err
}

func bit(b bool) uint64 {
	if b {
		return 1
	}
	return 0
}

func (t *term) encode(to []byte) []byte {
	at := len(to)
	to = append(to, 0, 0, 0, 0) // its length, so that it can be passed over
	for _, n := range [...]uint64{
		t.generation, uint64(t.start), uint64(t.binLength), t.slack, t.totals.Count, t.totals.Standing, t.totals.Weight, t.totals.Sum, t.totals.SumHigh,
		uint64(t.bins), uint64(t.imported), bit(t.standingUnknown), uint64(t.unfinished), uint64(t.lackingFrom),
		uint64(t.silent), bit(t.unjudgedUnknown), t.unjudged.Heading, t.unjudged.Class, t.fullest, math.Float64bits(t.unjudgedBins),
		math.Float64bits(t.facts.Unobserved), t.facts.Refused, t.facts.Saved, t.facts.Shed, uint64(len(t.facts.Silent)),
	} {
		to = binary.AppendUvarint(to, n)
	}
	for _, id := range t.facts.Silent {
		to = binary.AppendUvarint(to, uint64(id))
	}
	to = append(binary.AppendUvarint(to, uint64(len(t.cohorts))), t.cohorts...)
	to = append(binary.AppendUvarint(to, uint64(len(t.query))), t.query...)
	to = binary.AppendUvarint(to, uint64(len(t.speeds)))
	previous := int32(0)
	for i, speed := range t.speeds {
		to, previous = binary.AppendUvarint(binary.AppendUvarint(to, uint64(speed-previous)), uint64(t.weights[i])), speed
	}
	if t.closeCalls > 0 {
		to = binary.AppendUvarint(to, t.closeCalls)
	}
	binary.LittleEndian.PutUint32(to[at:], uint32(len(to)-at))
	return to
}

// varints are bytes whose checksum has been compared.
type varints []byte

// at returns the number at an index, and the index after it.
func (v varints) at(i int) (n uint64, next int) {
	for shift := uint(0); ; shift += 7 {
		b := v[i]
		n, i = n|uint64(b&0x7f)<<(shift%64), i+1
		if b < 0x80 {
			return n, i
		}
	}
}

func (v *varints) next() uint64 {
	n, size := v.at(0)
	*v = (*v)[size:]
	return n
}

// decode takes what follows a term's generation and start. It reuses the term's memory.
func (t *term) decode(v varints) {
	t.binLength, t.slack = reading.Second(v.next()), v.next()
	t.totals.Count, t.totals.Standing, t.totals.Weight, t.totals.Sum, t.totals.SumHigh = v.next(), v.next(), v.next(), v.next(), v.next()
	t.wholeBins = wholeBins{bins: int(v.next()), imported: int(v.next()), standingUnknown: v.next() != 0, unfinished: int(v.next()), lackingFrom: reading.Second(v.next())}
	t.silent, t.unjudgedUnknown, t.unjudged = int(v.next()), v.next() != 0, reading.Unjudged{Heading: v.next(), Class: v.next()}
	t.fullest, t.unjudgedBins = v.next(), math.Float64frombits(v.next())
	t.facts.Unobserved, t.facts.Refused, t.facts.Saved, t.facts.Shed = math.Float64frombits(v.next()), v.next(), v.next(), v.next()
	for range v.next() {
		t.facts.Silent = append(t.facts.Silent, city.StationID(v.next()))
	}
	length := v.next()
	t.cohorts, v = v[:length], v[length:]
	length = v.next()
	if string(v[:length]) != t.query {
		t.query = string(v[:length])
	}
	entries, at := v.at(int(length))
	speeds, weights := slices.Grow(t.speeds[:0], int(entries))[:entries], slices.Grow(t.weights[:0], int(entries))[:entries]
	var speed, step, weight uint64
	for i := range speeds {
		step, at = v.at(at)
		weight, at = v.at(at)
		speed += step
		speeds[i], weights[i] = int32(speed), int64(weight)
	}
	t.speeds, t.weights = speeds, weights
	if at < len(v) {
		t.closeCalls, _ = v.at(at)
	}
}

// take returns a term that was decoded, with memory that neither its reader nor the next term uses.
func (t *term) take() term {
	own := *t
	own.cohorts, t.speeds, t.weights = slices.Clone(t.cohorts), nil, nil
	return own
}

// A sumReader reads files of sums in order of generation. If it fails, it has visited all the terms of the generations up to done, and no other.
type sumReader struct {
	store   store.Store
	want    *selection
	selects func(start reading.Second) bool // nil for all
	visit   func(*term)
	done    uint64
	term    term
}

var sumBuffers = sync.Pool{New: func() any { return new([]byte) }}

func (r *sumReader) read(ctx context.Context, files []sumFile) error {
	buffer := sumBuffers.Get().(*[]byte)
	defer sumBuffers.Put(buffer)
	for i := range files {
		if f := &files[i]; r.want.hasAny(f.first, f.last) {
			if err := r.readFile(ctx, f, buffer); err != nil {
				return fmt.Errorf("%s: %w", f.path, err)
			}
		}
	}
	return nil
}

func (r *sumReader) readFile(ctx context.Context, f *sumFile, buffer *[]byte) error {
	blocks, err := readSumIndex(ctx, r.store, f)
	blocks = slices.DeleteFunc(blocks, func(b sumBlock) bool { return !r.want.hasAny(b.First, b.Last) })
	for len(blocks) > 0 && err == nil {
		start, n := blocks[0].Offset, 1
		for n < len(blocks) && blocks[n].Offset-start < sumReadBytes && blocks[n].Offset-blocks[n-1].Offset-blocks[n-1].Size < 4*sumBlockBytes {
			n++
		}
		size := blocks[n-1].Offset + blocks[n-1].Size - start
		*buffer = slices.Grow((*buffer)[:0], int(size))[:size]
		if err := r.store.ReadAt(ctx, f.path, *buffer, int64(start)); err != nil {
			return err
		}
		for _, b := range blocks[:n] {
			data := (*buffer)[b.Offset-start:][:b.Size]
			if xxhash.Sum64(data) != b.Checksum {
				return errDamaged
			}
			r.readBlock(data)
			r.done = b.Last
		}
		blocks, err = blocks[n:], ctx.Err()
	}
	return err
}

func readSumIndex(ctx context.Context, s store.Store, f *sumFile) ([]sumBlock, error) {
	size := sumBlockSize*f.blocks + 8
	if f.blocks < 0 || int64(size) > f.Size {
		return nil, errDamaged
	}
	index := make([]byte, size)
	if err := s.ReadAt(ctx, f.path, index, f.Size-int64(size)); err != nil {
		return nil, err
	}
	word := func(i int) uint64 { return binary.LittleEndian.Uint64(index[8*i:]) }
	if xxhash.Sum64(index[:size-8]) != word(5*f.blocks) {
		return nil, errDamaged
	}
	blocks := make([]sumBlock, f.blocks)
	for i := range blocks {
		blocks[i] = sumBlock{word(5 * i), word(5*i + 1), word(5*i + 2), word(5*i + 3), word(5*i + 4)}
	}
	return blocks, nil
}

func (r *sumReader) readBlock(data []byte) {
	for t := &r.term; len(data) > 0; {
		size := binary.LittleEndian.Uint32(data)
		v := varints(data[4:size])
		t.generation, t.start, data = v.next(), reading.Second(v.next()), data[size:]
		if r.want.hasAny(t.generation, t.generation) && (r.selects == nil || r.selects(t.start)) {
			t.decode(v)
			r.visit(t)
		}
	}
}
