package oldlog

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/gridline/gridline/internal/model/bitpack"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/packed"
	"github.com/gridline/gridline/internal/model/reading"
)

// maxVehicles bounds a dictionary's memory. One that has grown beyond it is emptied.
const maxVehicles = 1 << 20

// An encoder compresses batches. All that it makes must reach a decoder in order, from the start or from a Reset on.
type encoder struct {
	dictionary
	salt  uint64
	table []uint32 // open addressing: a vehicle's number plus one, or 0

	keys, spare []uint64 // a record's vehicle's number, and in the low half its position in the batch
}

// newEncoder returns an encoder with an empty dictionary. The salt keeps senders from choosing
// vehicles that hash alike, and changes no result.
func newEncoder(g *grid.Grid, salt uint64) *encoder {
	return &encoder{dictionary: newDictionary(g), salt: salt}
}

// Reset empties the dictionary. What is encoded next empties the decoder's too.
func (e *encoder) Reset() {
	e.empty()
	if cap(e.vehicles) == 0 {
		e.table, e.keys, e.spare = nil, nil, nil
	}
	clear(e.table)
}

// Append appends to dst the compressed form of any number of checked batches that lie end to end.
//
// It changes the order within a batch, though not among the copies of one reading. For each record that
// will be decoded, order has its position in the batch that was given.
func (e *encoder) Append(dst, batches []byte) (_ []byte, order []uint32) {
	if e.Len() > maxVehicles {
		e.Reset()
	}
	dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(e.Len())), uint64(len(batches)))
	order = make([]uint32, 0, len(batches)/packed.RecordSize)
	var previous reading.Second
	for len(batches) > 0 {
		b, rest, err := packed.CutBatch(batches)
		if err != nil {
			panic(err)
		}
		dst = binary.AppendVarint(dst, int64(b.Second()-previous))
		dst = binary.AppendUvarint(dst, uint64(b.Block()))
		length := 2 * uint64(b.Len())
		if b.HasAttributes() {
			length++
		}
		dst = e.appendRecords(binary.AppendUvarint(dst, length), b)
		for _, key := range e.keys {
			order = append(order, uint32(key))
		}
		previous = b.Second()
		batches = rest
	}
	return dst, order
}

func (e *encoder) appendRecords(dst []byte, b packed.Batch) []byte {
	known := uint32(e.Len())
	e.number(b)
	e.sortKeys()
	var (
		gaps     bitpack.Column
		changes  differences
		news     [bitpack.MaxLen]uint32
		previous uint32
	)
	for chunk := range slices.Chunk(e.keys, bitpack.MaxLen) {
		changed, added := 0, 0
		for i, key := range chunk {
			number, r := uint32(key>>32), b.At(int(uint32(key)))
			gaps[i] = number - previous
			previous = number
			was, is := e.vehicles[number], e.latestOf(r)
			e.vehicles[number] = is
			if b.HasAttributes() {
				kept := e.attributesOf(number)
				changes[headingField][changed] = bitpack.Zigzag(uint32(r.Attributes>>reading.ClassBits) - uint32(*kept>>reading.ClassBits))
				changes[classField][changed] = uint32(r.Attributes.Class() ^ kept.Class())
				*kept = r.Attributes
			}
			if number == known {
				known++
				news[added] = uint32(key)
				added++
				continue
			}
			changes[eastField][changed] = bitpack.Zigzag(is.east() - was.east())
			changes[northField][changed] = bitpack.Zigzag(is.north() - was.north())
			changes[millisecondField][changed] = bitpack.Zigzag(is.millisecond() - was.millisecond())
			changes[speedField][changed] = bitpack.Zigzag(is.speed() - was.speed())
			changed++
		}
		dst = bitpack.Append(dst, gaps[:len(chunk)])
		for field := range changes.columns(b.HasAttributes()) {
			dst = bitpack.Append(dst, changes[field][:changed])
		}
		for _, i := range news[:added] {
			dst = append(dst, b[packed.HeaderSize+int(i)*b.RowSize():][:b.RowSize()]...)
		}
	}
	return dst
}

// number makes a key for each record, and adds the new vehicles to the dictionary.
func (e *encoder) number(b packed.Batch) {
	e.makeRoom(e.Len() + b.Len())
	e.keys = slices.Grow(e.keys[:0], b.Len())[:b.Len()]
	e.spare = slices.Grow(e.spare[:0], b.Len())[:b.Len()]
	// Most vehicles are in the first place that the table is searched. These loops try only that, and so
	// have no branch that depends on a load, and many cache misses can be under way at once.
	for i := range e.keys {
		e.keys[i] = uint64(max(1, e.table[e.hash(b.At(i).Vehicle)])-1)<<32 | uint64(i)
	}
	for i, key := range e.keys {
		if e.Len() == 0 {
			e.spare[i] = 1
		} else {
			e.spare[i] = e.vehicles[key>>32].vehicle ^ b.At(i).Vehicle
		}
	}
	for i, differs := range e.spare {
		if r := b.At(i); differs != 0 || !e.inCell(r) {
			e.keys[i] = uint64(e.numberOf(r))<<32 | uint64(i)
		}
	}
}

// inCell is true of every record that a router makes. Differences could not express any other.
func (e *encoder) inCell(r packed.Record) bool {
	return uint32(uint16(r.Fields>>packed.XShift)) < e.width && uint32(uint16(r.Fields>>packed.YShift)) < e.height
}

// numberOf gives the next number to a record that must be written in full.
func (e *encoder) numberOf(r packed.Record) uint32 {
	at := e.find(r.Vehicle)
	if *at != 0 && e.inCell(r) {
		return *at - 1
	}
	e.vehicles = append(e.vehicles, latest{vehicle: r.Vehicle})
	if *at == 0 {
		*at = uint32(e.Len())
	}
	return uint32(e.Len() - 1)
}

func (e *encoder) hash(vehicle uint64) int {
	const odd = 0x9e3779b97f4a7c15
	high, low := bits.Mul64(vehicle^e.salt, odd)
	return int((high^low)*odd>>33) & (len(e.table) - 1)
}

// makeRoom keeps at least half of the table free with so many vehicles.
func (e *encoder) makeRoom(vehicles int) {
	if 2*vehicles <= len(e.table) {
		return
	}
	e.table = make([]uint32, 2<<bits.Len(uint(vehicles)))
	for number, v := range e.vehicles {
		*e.find(v.vehicle) = uint32(number + 1)
	}
}

// find returns the table's entry for a vehicle, or the free one where it belongs.
func (e *encoder) find(vehicle uint64) *uint32 {
	for i := e.hash(vehicle); ; i++ {
		if at := &e.table[i&(len(e.table)-1)]; *at == 0 || e.vehicles[*at-1].vehicle == vehicle {
			return at
		}
	}
}

// sortKeys is a radix sort on the vehicle's number, unless the keys are few.
func (e *encoder) sortKeys() {
	if len(e.keys) < 32 {
		slices.Sort(e.keys)
		return
	}
	for shift := 32; e.Len()>>(shift-32) > 0; shift += 8 {
		from, to := e.keys, e.spare
		var starts [256]uint32
		for _, key := range from {
			starts[uint8(key>>(shift&63))]++
		}
		sum := uint32(0)
		for digit, count := range &starts {
			starts[digit] = sum
			sum += count
		}
		for _, key := range from {
			at := &starts[uint8(key>>(shift&63))]
			to[*at] = key
			*at++
		}
		e.keys, e.spare = to, from
	}
}
