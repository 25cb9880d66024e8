package packed

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"sync"
	"unsafe"

	"github.com/gridline/gridline/internal/model/bitpack"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
)

// maxVehicles bounds the dictionaries' memory. If they have grown beyond it, they are emptied before the next second.
const maxVehicles = 1 << 22

// The dictionary also shows which records are repeats, at no cost for a vehicle that reports once a second.
// A vehicle's tally is the second of its latest record, counted from the dictionary's first, and how many it has had in that second.
const (
	tallyCountBits = 3
	// manyRecords is a count that is not known, or too high for each new record to be compared with the others.
	manyRecords  = 1<<tallyCountBits - 1
	tallySeconds = 1 << (32 - positionBits - tallyCountBits)
)

// An Encoder compresses batches. All that it makes must reach a Decoder in order, from the start or from a Reset on.
type Encoder struct {
	// EachBlock calls f with each number below blocks. readings is the blocks' total, by which it may decide to use several cores.
	EachBlock func(readings, blocks int, f func(int))

	dictionaries
	first, second reading.Second
	begun         bool
}

// NewEncoder returns an encoder with empty dictionaries.
func NewEncoder(g *grid.Grid) *Encoder {
	return &Encoder{dictionaries: newDictionaries(g), EachBlock: func(_, blocks int, f func(int)) {
		for i := range blocks {
			f(i)
		}
	}}
}

// Reset empties the dictionaries. What is encoded next empties the decoder's too, and must be of a new second.
func (e *Encoder) Reset() { e.begun = false }

// Decoded is what a Decoder makes of one block: a batch of known vehicles and one of new ones, each in order of vehicle.
// Some repeats are left out. The copies of a reading that remain are in their first order.
type Decoded struct {
	Batches []byte
	// Distinct says that no repeat is left: no record is the same as another, or as a record that was encoded before.
	Distinct bool
}

// DecodedSize returns the most bytes that Append can fill.
func DecodedSize(batches []Batch) int {
	rows, rowSize := 0, 0
	for _, b := range batches {
		rows, rowSize = rows+b.Len(), max(rowSize, b.RowSize())
	}
	return rows*rowSize + 4*HeaderSize*len(batches)
}

// Append compresses batches. It returns a copy of dst with the compressed form appended, and for each block what a Decoder will make of
// that.
//
// The batches must be checked, and are reordered. They must all be of one second, which is not before that of the last call. One encoder
// gets either only delayed batches or none. room must have DecodedSize bytes, and receives the decoded batches. encoded must report true
// for each record of this second that an earlier call has returned, so that repeats can be left out.
func (e *Encoder) Append(dst, room []byte, batches []Batch, encoded func(Block, Record) bool) (_ []byte, decoded []Decoded) {
	second := batches[0].Second()
	if !e.begun || second != e.second && (second-e.first >= tallySeconds || e.Len() > maxVehicles) {
		e.empty()
		dst, e.first, e.begun = append(dst, 0), second, true
	} else {
		dst = append(dst, 1)
	}
	e.second = second
	slices.SortStableFunc(batches, func(a, b Batch) int { return cmp.Compare(a.Block(), b.Block()) })
	buffer := buffers.Get().(*[]byte)
	defer buffers.Put(buffer)
	*buffer = slices.Grow((*buffer)[:0], len(room)+codedSlack*len(batches))
	var jobs []job
	for coded, rest := *buffer, room; len(batches) > 0; {
		block, n := batches[0].Block(), 1
		for n < len(batches) && batches[n].Block() == block {
			n++
		}
		size := DecodedSize(batches[:n])
		jobs = append(jobs, job{
			cellSize: e.cellSize, dictionary: e.of(block), batches: batches[:n], encoded: encoded,
			tally: uint32(second-e.first) << tallyCountBits, coded: coded[: 0 : size+codedSlack], Decoded: Decoded{rest[:size:size], true},
		})
		coded, rest, batches = coded[size+codedSlack:size+codedSlack], rest[size:], batches[n:]
	}
	e.EachBlock(len(room)/RecordSize, len(jobs), func(i int) { jobs[i].run() })
	parts := append(make([][]byte, 0, 16), dst)
	for i := range jobs {
		parts, decoded = append(parts, jobs[i].coded), append(decoded, jobs[i].Decoded)
	}
	return bytes.Join(parts, nil), decoded
}

// buffers are for blocks whose compressed size is not yet known. Each gets codedSlack more bytes than its batches have.
var buffers = sync.Pool{New: func() any { return new([]byte) }}

const codedSlack = 2 << 10

// A scratch is memory that all of a station's groups share, and so the likeliest to be in a cache.
type scratch struct {
	sorter
	chunk   chunk
	further Batch // the delayed rows for a second pass
}

var scratches = sync.Pool{New: func() any { return new(scratch) }}

// A job encodes one block.
type job struct {
	*scratch
	cellSize
	*dictionary
	batches    []Batch
	encoded    func(Block, Record) bool
	tally      uint32 // of a vehicle without records in this second
	searches   int    // how many more calls of encoded cost less than a hash table would
	secondPass bool

	coded []byte
	Decoded
}

func (j *job) run() {
	j.scratch = scratches.Get().(*scratch)
	defer scratches.Put(j.scratch)
	switch delayed, tagged := j.batches[0].Delayed(), slices.ContainsFunc(j.batches, Batch.HasTags); {
	case delayed && tagged:
		encodeDelayed[agedTaggedRow](j)
	case delayed:
		encodeDelayed[agedRow](j)
	case tagged:
		encodeBlock[taggedRow](j)
	case slices.ContainsFunc(j.batches, Batch.HasAttributes):
		encodeBlock[wideRow](j)
	default:
		encodeBlock[narrowRow](j)
	}
}

func encodeDelayed[R row](j *job) {
	room := j.Batches
	j.further = NewDelayedBatch(j.further, j.batches[0].Second(), j.batches[0].Block())
	encodeBlock[R](j)
	if len(j.further) == HeaderSize {
		return
	}
	first := len(j.Batches)
	AppendHeader(j.further[:0], j.further.Second(), j.further.Block(), (len(j.further)-HeaderSize)/sizeOf[R](), sizeOf[R]())
	j.batches, j.Batches, j.secondPass = []Batch{j.further}, room[first:], true
	encodeBlock[R](j)
	j.Batches = room[:first+len(j.Batches)]
}

func encodeBlock[R row](j *job) {
	second, block, size := j.batches[0].Second(), j.batches[0].Block(), sizeOf[R]()
	parts, n := make([][]R, 0, 32), 0
	for _, b := range j.batches {
		if b.RowSize() < size {
			b = slices.Clone(b).widen(size)
		}
		parts, n = append(parts, rowsIn[R](b[HeaderSize:])), n+b.Len()
	}
	rows := rowsIn[R](j.Batches[HeaderSize:][:n*size])
	sortByVehicle(&j.sorter, rows, parts...)

	j.coded = append(binary.AppendUvarint(j.coded, uint64(block)), byte(size-RecordSize))
	j.searches = 32 + n/16
	known, news := encodeKnown(j, rows)
	out := AppendHeader(j.Batches[:0], second, block, known, size)[:HeaderSize+known*size]
	added := Batch(AppendHeader(out[len(out):], second, block, len(news), size)[:HeaderSize+len(news)*size])
	copy(rowsIn[R](added[HeaderSize:]), news)
	insert(j.dictionary, news, j.cellSize, uint32(second), j.tally+1, j.tally+manyRecords-1)
	j.coded = binary.AppendUvarint(append(j.coded, 0), uint64(len(news)))
	if isAged[R]() {
		j.coded = appendNewRows[R](j.coded, added[HeaderSize:])
	} else {
		j.coded = append(j.coded, added[HeaderSize:]...)
	}
	j.Batches = out[:len(out)+len(added)]
}

// encodeKnown encodes in chunks the rows whose vehicles are in the dictionary, and moves those rows to the front. It returns their number,
// and the other rows, which must be written in full.
func encodeKnown[R row](j *job, rows []R) (known int, news []R) {
	news = spareRows[R](&j.sorter, len(rows))
	var place, previous uint32
	for start := 0; start < len(rows); start += chunkLen {
		part := rows[start:min(start+chunkLen, len(rows))]
		places := j.chunk[gapColumn][:len(part)]
		if span := len(part) * len(j.vehicles) / len(rows); span < 16*len(part) { // that these rows will about cover
			Warm(j.vehicles[place:min(int(place)+span, len(j.vehicles))])
		}
		place = findPlaces(j.vehicles, part, places, place)
		if int(place-places[0]) < 16*len(part) {
			Warm(j.latest[places[0]:place])
		}
		n := 0
		for i, at := range places {
			r := &part[i]
			if int(at) >= len(j.vehicles) || j.vehicles[at] != vehicleOf(r) || !j.holds(fieldsOf(r)) {
				j.Distinct = j.Distinct && j.holds(fieldsOf(r))
				switch {
				case len(news) == 0 || vehicleOf(&news[len(news)-1]) != vehicleOf(r) || j.secondPass:
					news = append(news, *r)
				case isAged[R]():
					j.further = append(j.further, unsafe.Slice((*byte)(unsafe.Pointer(r)), sizeOf[R]())...)
				case !endsWith(j, news, r):
					news = append(news, *r)
				}
				continue
			}
			l := &j.latest[at]
			switch {
			case isAged[R]():
			case l.north>>positionBits <= j.tally:
				l.north = l.north&positionMask | (j.tally+1)<<positionBits
			case repeats(j, l, rows[:known+n], r):
				continue
			}
			rows[known+n], places[n] = *r, at
			n++
		}
		if n == 0 {
			continue
		}
		previous = takeDifferences(&j.chunk, j.latest, rows[known:][:n], j.cellSize, uint32(j.batches[0].Second()), previous)
		j.coded = binary.AppendUvarint(j.coded, uint64(n))
		for i := range j.chunk.columns(sizeOf[R]()) {
			j.coded = bitpack.AppendRanked(j.coded, j.chunk[i][:n])
		}
		j.coded = appendTags(j.coded, unsafe.Slice((*byte)(unsafe.Pointer(&rows[known])), n*sizeOf[R]()), sizeOf[R]())
		known += n
	}
	return known, news
}

// findPlaces gives each row the first place, from some on, whose vehicle is not before its own. It returns the last.
func findPlaces[R row](vehicles []uint64, rows []R, places []uint32, from uint32) uint32 {
	at := int(from)
	for i := range rows {
		vehicle := vehicleOf(&rows[i])
		for at+8 < len(vehicles) && vehicles[at+8] < vehicle {
			at += 9
		}
		at = placeAmong(vehicles, at, vehicle)
		places[i] = uint32(at)
	}
	return uint32(at)
}

// repeats reports whether r, a further row of a vehicle in one second, is known to be a repeat. If not, it counts the row in the vehicle's
// tally. Where a full search would cost too much, it reports false and clears Distinct, which tells the caller that repeats may be left.
func repeats[R row](j *job, l *latest, before []R, r *R) bool {
	if l.north>>positionBits == j.tally+manyRecords {
		j.Distinct = false
		return false
	}
	if endsWith(j, before, r) || isLatest(j, l, before, r) {
		return true
	}
	j.searches--
	if j.searches < 0 {
		j.Distinct = false
	} else if j.encoded(j.batches[0].Block(), Record{Vehicle: vehicleOf(r), Fields: fieldsOf(r)}) {
		return true
	}
	l.north += 1 << positionBits
	return false
}

// isLatest reports whether a row is the same as its vehicle's latest record. That record may
// be from an earlier second if a row before this one is the vehicle's too.
func isLatest[R row](j *job, l *latest, before []R, r *R) bool {
	east, north := j.positionOf(fieldsOf(r))
	return (len(before) == 0 || vehicleOf(&before[len(before)-1]) != vehicleOf(r)) &&
		l.east == east|uint32(fieldsOf(r)>>SpeedBits)&millisecondMask<<positionBits && l.north&positionMask == north
}

// endsWith reports whether r repeats one of its vehicle's rows at the end of rows, which are sorted. If the vehicle has many rows there, it
// gives up and clears Distinct.
func endsWith[R row](j *job, rows []R, r *R) bool {
	for i := len(rows) - 1; i >= 0 && vehicleOf(&rows[i]) == vehicleOf(r); i-- {
		if (fieldsOf(&rows[i])^fieldsOf(r))>>SpeedBits == 0 {
			return true
		} else if len(rows)-i == manyRecords {
			j.Distinct = false
			break
		}
	}
	return false
}

// takeDifferences fills a chunk that has the rows' places, and makes the rows their vehicles' latest. It returns the last place.
func takeDifferences[R row](c *chunk, kept []latest, rows []R, size cellSize, second, previous uint32) uint32 {
	rows = rows[:min(len(rows), chunkLen)]
	for i := range rows {
		fields, at := fieldsOf(&rows[i]), c[gapColumn][i]
		l := &kept[at]
		c[gapColumn][i], previous = at-previous, at
		east, north := size.positionOf(fields)
		millisecond := uint32(fields>>SpeedBits) & millisecondMask
		c[eastColumn][i] = bitpack.Zigzag(east - l.east&positionMask)
		c[millisecondColumn][i] = bitpack.Zigzag(millisecond - l.east>>positionBits)
		l.east = east | millisecond<<positionBits
		c[northColumn][i] = bitpack.Zigzag(north - l.north&positionMask)
		l.north = north | l.north&^positionMask
		speed := uint32(fields) & speedMask
		moves := uint32(-int32(speed) >> 31) // all ones or none, since a branch would often be mispredicted
		change := (speed - uint32(l.speed)) & moves
		c[speedColumn][i] = bitpack.Zigzag(change) - moves
		l.speed += uint16(change)
		if sizeOf[R]() > RecordSize {
			is := attributesOf(&rows[i])
			c[headingColumn][i] = bitpack.Zigzag(uint32(is>>reading.ClassBits) - uint32(l.attributes>>reading.ClassBits))
			c[classColumn][i], l.attributes = uint32(is.Class()^l.attributes.Class()), is
		}
		if isAged[R]() {
			c[ageColumn][i] = bitpack.Zigzag(ageOf(&rows[i]) - l.ageIn(second))
			l.north = north | (second-ageOf(&rows[i]))<<positionBits
		}
	}
	return previous
}
