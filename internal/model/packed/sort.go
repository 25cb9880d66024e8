package packed

import (
	"math/bits"
	"slices"
	"unsafe"

	"github.com/gridline/gridline/internal/model/reading"
)

// A row is a record as it lies in a batch. Like a frame's columns, it needs a little-endian machine that allows unaligned loads.
type (
	row interface {
		narrowRow | wideRow | agedRow | taggedRow | agedTaggedRow
	}
	narrowRow [RecordSize]byte
	wideRow   [RecordSize + attributesSize]byte
	agedRow   [RecordSize + attributesSize + ageSize]byte

	taggedRow     [RecordSize + attributesSize + tagSize]byte
	agedTaggedRow [RecordSize + attributesSize + ageSize + tagSize]byte
)

func sizeOf[R row]() int { return len(*new(R)) }

func rowsIn[R row](b []byte) []R {
	if len(b) < sizeOf[R]() {
		return nil
	}
	return unsafe.Slice((*R)(unsafe.Pointer(&b[0])), len(b)/sizeOf[R]())
}

func vehicleOf[R row](r *R) uint64 { return *(*uint64)(unsafe.Pointer(r)) }
func fieldsOf[R row](r *R) uint64  { return (*[2]uint64)(unsafe.Pointer(r))[1] }

func isAged[R row]() bool { return hasAge(sizeOf[R]()) }

// ageOf needs an aged row.
func ageOf[R row](r *R) uint32 {
	return uint32(*(*uint16)(unsafe.Add(unsafe.Pointer(r), RecordSize+attributesSize)))
}

// attributesOf needs a row that is not narrow.
func attributesOf[R row](r *R) reading.Attributes {
	return *(*reading.Attributes)(unsafe.Add(unsafe.Pointer(r), RecordSize))
}

const (
	// Up to fewRows rows are sorted by insertion alone.
	fewRows = 24
	// 1<<cachedBits rows, with a counter each, stay in a core's own cache. More are first divided into parts.
	cachedBits = 14
)

// A sorter has the memory that a sort needs at one depth.
type sorter struct {
	ends   []uint32
	rows   []byte
	deeper *sorter
}

// sortByVehicle fills to with the rows of parts, in order of vehicle. It is a stable radix sort, most significant bits first.
//
// A counting sort spreads the rows over about as many buckets as there are rows. Ids are mostly hashes or serial numbers, so that leaves
// little for the insertion sort that follows. A bucket that is full all the same is sorted recursively, by the next bits that differ.
func sortByVehicle[R row](s *sorter, to []R, parts ...[]R) {
	least, most := ^uint64(0), uint64(0)
	for _, part := range parts {
		for i := range part {
			least, most = min(least, vehicleOf(&part[i])), max(most, vehicleOf(&part[i]))
		}
	}
	if len(to) <= fewRows || least == most {
		for rest := to; len(parts) > 0; parts = parts[1:] {
			rest = rest[copy(rest, parts[0]):]
		}
		insertionSort(to)
		return
	}
	width := bits.Len(uint(len(to)))
	if width > cachedBits {
		width = min(width-cachedBits+3, cachedBits)
	}
	shift := uint(max(0, bits.Len64(most-least)-width)) & 63
	s.ends = append(s.ends[:0], make([]uint32, (most-least)>>shift+1)...)
	ends := s.ends
	for _, part := range parts {
		for i := range part {
			ends[(vehicleOf(&part[i])-least)>>shift]++
		}
	}
	var sum, fullest uint32
	for i, count := range ends {
		ends[i], sum, fullest = sum, sum+count, max(fullest, count)
	}
	Warm(to)
	for _, part := range parts {
		scatter(to, part, ends, least, shift)
	}
	if fullest <= fewRows {
		insertionSort(to)
		return
	}
	if s.deeper == nil {
		s.deeper = new(sorter)
	}
	start := uint32(0)
	for _, end := range ends {
		if bucket := to[start:end]; len(bucket) > fewRows {
			sortByVehicle(s.deeper, bucket, append(spareRows[R](s, len(bucket)), bucket...))
		} else {
			insertionSort(bucket)
		}
		start = end
	}
}

func scatter[R row](to, rows []R, ends []uint32, least uint64, shift uint) {
	for i := range rows {
		end := &ends[(vehicleOf(&rows[i])-least)>>(shift&63)]
		at := *end
		*end, to[at] = at+1, rows[i]
	}
}

// spareRows returns an empty slice with room for n.
func spareRows[R row](s *sorter, n int) []R {
	s.rows = slices.Grow(s.rows[:0], n*sizeOf[R]())
	return rowsIn[R](s.rows[:cap(s.rows)])[:0]
}

func insertionSort[R row](rows []R) {
	var greatest uint64
	for i := range rows {
		vehicle := vehicleOf(&rows[i])
		if vehicle >= greatest {
			greatest = vehicle
			continue
		}
		r, at := rows[i], i
		for ; at > 0 && vehicleOf(&rows[at-1]) > vehicle; at-- {
			rows[at] = rows[at-1]
		}
		rows[at] = r
	}
}

// HasSorted reports whether a batch that is in order of vehicle has a reading.
func (b Batch) HasSorted(r Record) bool {
	low, high := 0, b.Len()
	for low < high {
		if middle := (low + high) / 2; b.vehicleAt(middle) < r.Vehicle {
			low = middle + 1
		} else {
			high = middle
		}
	}
	for ; low < b.Len() && b.vehicleAt(low) == r.Vehicle; low++ {
		if b.At(low).Same(r) {
			return true
		}
	}
	return false
}
