package history

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math"
	"math/bits"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/fxamacker/cbor/v2"

	"github.com/gridline/gridline/internal/history/networkfiles"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/observation"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/table"
)

// A file of segments lets one segment be read without the others:
//
//	segmentMagic, the header's length and its CRC-32C, and the header in CBOR
//	for each chunk of 64 segments, where it ends, counted from the first
//	the chunks
//
// Those numbers have 32 bits, little-endian, and all others are varints. A chunk is a section for each batch that has anything to say of it, and then
// their CRC-32C. A section is the batch's place in the header, a bit for each segment that it lacks, its length and its parts. A part is how many bins
// before the arrival its bin begins, and then its records and its facts, each after its length. Records are those of package keyed. Facts are runs of
// segments: how many, the unobserved share of the bin, the refusals and the silent stations. What is left out has no readings and was all observed.
const (
	segmentMagic    = "GLSEG001"
	segmentPreamble = len(segmentMagic) + 8
	chunkSegments   = 64
)

var (
	le         = binary.LittleEndian
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

// A segmentHeader begins a file of a network query's bins.
type segmentHeader struct {
	Query   string         `cbor:"1,keyasint"`
	Seconds reading.Second `cbor:"2,keyasint"` // of a bin
	Weight  reading.Weight `cbor:"3,keyasint"`
	Chunks  int            `cbor:"4,keyasint"`
	Batches []segmentBatch `cbor:"5,keyasint"`
	// Replacing lists the batches whose Replaces is set, by their places. It is empty before version.Second.
	Replacing []int `cbor:"6,keyasint,omitempty"`
}

// A segmentBatch is what arrived during one bin, for the bins that share one version of the network.
type segmentBatch struct {
	_              struct{} `cbor:",toarray"`
	Arrival        reading.Second
	Oldest, Newest reading.Second // the starts of the first and the last of its bins
	Growing        reading.Second // the start of the first bin that gets an addition in the next bin of arrival
	Version        string
	Segments       int
	ImportedMS     int64
	Observed       bool // some part of the bin of arrival was observed
	Replaces       bool `cbor:"-"` // it is imported, and takes the place of a recorded bin that had lost an addition

	// As in the name of the file that first had it.
	Layout                 int64
	Territory, Territories int
	Extent                 Extent
}

// A SegmentFile is a file of a network query's bins that is ready to be stored.
type SegmentFile struct {
	name segmentFile
	data []byte
	maps []string // the versions that it names
}

// newSegmentFile takes the sections of each chunk, and frees them as it goes.
func newSegmentFile(generation uint64, header *segmentHeader, chunks [][]byte, source table.Source, extent Extent) (*SegmentFile, error) {
	header.Chunks, header.Replacing = len(chunks), nil
	for i, b := range header.Batches {
		if b.Replaces {
			header.Replacing = append(header.Replacing, i)
		}
	}
	encoded, err := cbor.Marshal(header)
	size := 0
	for _, chunk := range chunks {
		size += len(chunk) + 8
	}
	if err != nil || size > math.MaxUint32 {
		return nil, errors.Join(err, fmt.Errorf("a bin of %q takes %d bytes", header.Query, size))
	}
	data := append(make([]byte, 0, segmentPreamble+len(encoded)+size), segmentMagic...)
	data = append(le.AppendUint32(le.AppendUint32(data, uint32(len(encoded))), crc32.Checksum(encoded, castagnoli)), encoded...)
	index := len(data)
	data = data[:index+4*len(chunks)]
	first := len(data)
	for i, chunk := range chunks {
		// An empty chunk has a checksum too, which includes its number. So a damaged index cannot pass for an empty road.
		data = le.AppendUint32(append(data, chunk...), checksumOf(i, chunk))
		le.PutUint32(data[index+4*i:], uint32(len(data)-first))
		chunks[i] = nil
	}
	f := segmentFile{generation: generation, from: math.MaxInt64, oldest: math.MaxInt64, source: source, extent: extent, hash: xxhash.Sum64(data)}
	for _, b := range header.Batches {
		f.from, f.to, f.oldest = min(f.from, b.Arrival), max(f.to, b.Arrival+header.Seconds), min(f.oldest, b.Oldest)
	}
	return &SegmentFile{f, data, header.mapVersions()}, nil
}

func checksumOf(chunk int, sections []byte) uint32 {
	return crc32.Update(uint32(chunk+1), castagnoli, sections)
}

// WriteSegments stores a file, after the cluster's own copies of the maps that it names. Its query's definition must be there already.
func (h *History) WriteSegments(ctx context.Context, f *SegmentFile) error {
	for _, version := range f.maps {
		if err := networkfiles.KeepBeside(ctx, h.Store, h.Cluster, version); err != nil {
			return err
		}
	}
	return h.Store.Write(ctx, h.pathOf(&f.name), f.data)
}

// An openSegmentFile has been read up to its index.
type openSegmentFile struct {
	segmentFile
	segmentHeader
	history *History
	start   []byte // its first bytes, which are all that a small file has
	index   int64  // where that begins
}

func (f *segmentFile) damaged(what string) error {
	return fmt.Errorf("%s is %w: its %s is wrong", f.path, errDamaged, what)
}

func (h *History) openSegments(ctx context.Context, file segmentFile, readAhead int64) (*openSegmentFile, error) {
	f := &openSegmentFile{segmentFile: file, history: h}
	start, err := f.read(ctx, 0, min(f.Size, max(readAhead, int64(segmentPreamble))))
	if err != nil {
		return nil, err
	}
	f.start = start
	return f, f.readHeader(ctx)
}

func (f *openSegmentFile) readHeader(ctx context.Context) error {
	if len(f.start) < segmentPreamble || string(f.start[:len(segmentMagic)]) != segmentMagic {
		return f.damaged("format")
	}
	f.index = int64(segmentPreamble) + int64(le.Uint32(f.start[len(segmentMagic):]))
	encoded, err := f.read(ctx, int64(segmentPreamble), f.index)
	if err != nil {
		return err
	}
	if crc32.Checksum(encoded, castagnoli) != le.Uint32(f.start[len(segmentMagic)+4:]) || cbor.Unmarshal(encoded, &f.segmentHeader) != nil || f.Seconds <= 0 {
		return f.damaged("header")
	}
	for i := range f.Batches {
		f.Batches[i].Replaces = slices.Contains(f.Replacing, i)
	}
	return nil
}

func (f *openSegmentFile) read(ctx context.Context, from, to int64) ([]byte, error) {
	switch {
	case from > to || to > f.Size:
		return nil, f.damaged("length")
	case to <= int64(len(f.start)):
		return f.start[from:to], nil
	}
	b := make([]byte, to-from)
	return b, f.history.Store.ReadAt(ctx, f.path, b, from)
}

// readChunks returns the sections of some chunks, which are in order. It reads neighbours together.
func (f *openSegmentFile) readChunks(ctx context.Context, wanted []int) (chunks [][]byte, _ error) {
	const mostSkipped = 64 << 10
	if len(wanted) == 0 {
		return nil, nil
	}
	first, last := max(wanted[0]-1, 0), wanted[len(wanted)-1]
	if last >= f.Chunks {
		return nil, f.damaged("number of segments")
	}
	index, err := f.read(ctx, f.index+4*int64(first), f.index+4*int64(last+1))
	endOf := func(chunk int) int64 {
		end := f.index + 4*int64(f.Chunks)
		if chunk >= 0 {
			end += int64(le.Uint32(index[4*(chunk-first):]))
		}
		return end
	}
	for err == nil && len(wanted) > 0 {
		n := 1
		for n < len(wanted) && endOf(wanted[n]-1)-endOf(wanted[n-1]) <= mostSkipped {
			n++
		}
		from := endOf(wanted[0] - 1)
		var data []byte
		data, err = f.read(ctx, from, endOf(wanted[n-1]))
		for i := 0; err == nil && i < n; i++ {
			start, end := endOf(wanted[i]-1)-from, endOf(wanted[i])-from-4
			if start < 0 || start > end || end+4 > int64(len(data)) || checksumOf(wanted[i], data[start:end]) != le.Uint32(data[end:]) {
				return nil, f.damaged("checksum")
			}
			chunks = append(chunks, data[start:end])
		}
		wanted = wanted[n:]
	}
	return chunks, err
}

// A section is what one batch has of a chunk.
type section struct {
	batch  int
	absent uint64
	parts  []byte
}

func (s *section) appendTo(chunk []byte) []byte {
	if s.absent == 0 && len(s.parts) == 0 {
		return chunk
	}
	return appendBytes(binary.AppendUvarint(binary.AppendUvarint(chunk, uint64(s.batch)), s.absent), s.parts)
}

func appendBytes(b, bytes []byte) []byte {
	return append(binary.AppendUvarint(b, uint64(len(bytes))), bytes...)
}

// sectionsOf returns a section for each of a file's batches.
func (f *openSegmentFile) sectionsOf(chunk []byte) ([]section, error) {
	sections := make([]section, len(f.Batches))
	for r := (sectionReader{rest: chunk}); len(r.rest) > 0; {
		batch, absent, parts := r.number(), r.number(), r.bytes()
		if r.bad || batch >= uint64(len(sections)) {
			return nil, f.damaged("section")
		}
		sections[batch] = section{int(batch), absent, parts}
	}
	return sections, nil
}

// sectionReader gives zeros once it has run out.
type sectionReader struct {
	rest []byte
	bad  bool
}

func (r *sectionReader) number() uint64 {
	v, n := binary.Uvarint(r.rest)
	if n <= 0 {
		r.rest, r.bad = nil, true
		return 0
	}
	r.rest = r.rest[n:]
	return v
}

func (r *sectionReader) bytes() (b []byte) {
	n := r.number()
	if n > uint64(len(r.rest)) {
		r.rest, r.bad = nil, true
		return nil
	}
	b, r.rest = r.rest[:n], r.rest[n:]
	return b
}

// appendFacts encodes the facts of a chunk's segments, with runs of equal facts written once. Their unit is the bin.
func appendFacts(b []byte, facts []observation.Facts) []byte {
	alike := func(a, b *observation.Facts) bool {
		return a.Unobserved == b.Unobserved && a.Refusals == b.Refusals && slices.Equal(a.Silent, b.Silent)
	}
	for len(facts) > 0 {
		f, n := &facts[0], 1
		for n < len(facts) && alike(f, &facts[n]) {
			n++
		}
		facts = facts[n:]
		if len(facts) == 0 && alike(f, new(observation.Facts)) {
			break
		}
		for _, v := range [...]uint64{uint64(n), bits.ReverseBytes64(math.Float64bits(f.Unobserved)), f.Refused, f.Saved, f.Shed, uint64(len(f.Silent))} {
			b = binary.AppendUvarint(b, v)
		}
		for _, id := range f.Silent {
			b = binary.AppendUvarint(b, uint64(uint32(id)))
		}
	}
	return b
}

// readFacts undoes appendFacts. Trailing segments for which all was normal are left out of the result.
func readFacts(b []byte) (facts []observation.Facts, ok bool) {
	r := sectionReader{rest: b}
	for len(r.rest) > 0 {
		n := r.number()
		f := observation.Facts{Unobserved: math.Float64frombits(bits.ReverseBytes64(r.number()))}
		f.Refused, f.Saved, f.Shed = r.number(), r.number(), r.number()
		for silent := r.number(); silent > 0 && !r.bad; silent-- {
			f.Silent = append(f.Silent, city.StationID(r.number()))
		}
		if n > uint64(chunkSegments-len(facts)) || !(f.Unobserved >= 0) {
			return nil, false
		}
		for range n {
			facts = append(facts, f)
		}
	}
	return facts, !r.bad
}
