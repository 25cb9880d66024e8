package sketch

import (
	"encoding/binary"
	"errors"
	"strings"
	"unsafe"

	"github.com/gridline/gridline/internal/model/reading"
)

// A Pane is an immutable sketch of some readings: 16 bytes and what they point to. The zero Pane is empty.
type Pane struct{ data string }

// contents is a decoded pane. A pane is stored as it is sent: a header of varints, the huge entries, the heavy ones, then the light
// ones. Rounding leaves nearly all weights a small multiple of one unit, and such weights are light entries of two bytes. A pane in
// which many of the speeds occur has packed counts in their place, and a pane of few readings may be a listing.
type contents struct {
	summary
	unit   uint64
	huge   []huge
	heavy  []heavy
	light  []light
	packed packed
	listed listing
}

// A summary is what is known exactly of a sketch's readings.
type summary struct {
	Totals
	slack           uint64 // the most by which any rank is wrong
	least, greatest uint64 // speeds; both 0 when there is no weight
}

func (s *summary) include(other summary) {
	if s.Weight == 0 {
		s.least, s.greatest = other.least, other.greatest
	} else if other.Weight > 0 {
		s.least, s.greatest = min(s.least, other.least), max(s.greatest, other.greatest)
	}
	s.Add(other.Totals)
	s.slack += other.slack
}

func (s *summary) spans(speed uint) bool {
	return s.least <= uint64(speed) && uint64(speed) <= s.greatest
}

// A light entry is a speed and a weight of one to four units.
type light uint16

// A heavy entry is a speed and a weight.
type heavy uint32

// A huge entry is a speed and a weight that is too great for a heavy one.
type huge uint64

const (
	lightBits = 16 - speedBits
	heavyBits = 32 - speedBits
	hugeBits  = 64 - speedBits
	maxLight  = 1 << lightBits
	maxHeavy  = 1<<heavyBits - 1
	maxHuge   = 1<<hugeBits - 1

	// The fields of a header. A pane that weighs by time, and is not of very many readings, has no use for the last three.
	shortHeader, longHeader = 10, 13
	hasLongHeader           = 1 // in the second field, below the width of the packed counts

	// maxWeight is the most that a pane from elsewhere may have. It keeps the checks of its entries from overflowing.
	maxWeight = 1 << 47
)

func (e light) speed() uint    { return uint(e >> lightBits) }
func (e light) units() uint64  { return uint64(e%maxLight) + 1 }
func (e heavy) speed() uint    { return uint(e >> heavyBits) }
func (e heavy) weight() uint64 { return uint64(e & maxHeavy) }
func (e huge) speed() uint     { return uint(e >> hugeBits) }
func (e huge) weight() uint64  { return uint64(e & maxHuge) }

// Count is the exact number of readings.
func (p Pane) Count() uint64 {
	count, _ := binary.Uvarint(p.withoutPrefix().bytes())
	return count
}

// Totals returns the pane's exact sums.
func (p Pane) Totals() Totals {
	p = p.withoutPrefix()
	if l, size := parseListing(p.bytes()); size > 0 {
		return l.totals()
	}
	return p.decode().Totals
}

// Size is the length of the pane's encoding, and about the memory that it takes.
func (p Pane) Size() int { return len(p.data) }

// Within reports whether the pane's error is small enough for a query with this bound.
func (p Pane) Within(epsilon float64) bool {
	if _, size := parseListing(p.withoutPrefix().bytes()); size > 0 {
		return true
	}
	c := p.decode()
	return c.slack <= Budget(c.Weight, epsilon)
}

// Append adds the pane's encoding to b. Encodings can be concatenated.
func (p Pane) Append(b []byte) []byte {
	if p.data == "" {
		return append(b, 0)
	}
	return append(b, p.data...)
}

// ReadPane checks and copies the first pane in b, and returns the bytes after it.
func ReadPane(b []byte) (p Pane, rest []byte, err error) {
	p, rest, err = BorrowPane(b)
	return p.Clone(), rest, err
}

// BorrowPane is ReadPane without the copy. The bytes must never change.
func BorrowPane(b []byte) (p Pane, rest []byte, err error) {
	if len(b) > 0 && b[0] == 0 {
		return Pane{}, b[1:], nil
	}
	prefix := 0
	if paneAt(b).hasPrefix() {
		prefix = checkedPrefixSize(b)
	}
	size := checkedSize(b[prefix:])
	if size == 0 {
		return Pane{}, nil, errors.New("malformed pane")
	}
	return paneAt(b[:prefix+size]), b[prefix+size:], nil
}

// checkedSize returns the size of the first pane in b, which has no prefix, or 0 if the pane is malformed.
func checkedSize(b []byte) int {
	if len(b) > 0 && b[0] == 0 {
		return 1
	}
	l, size := parseListing(b)
	ok := l.consistent()
	if size == 0 {
		var c contents
		c, size = parse(b)
		ok = size > 0 && c.consistent()
	}
	if !ok {
		return 0
	}
	return size
}

// Clone returns a copy that keeps no other memory alive.
func (p Pane) Clone() Pane { return Pane{strings.Clone(p.data)} }

func (p Pane) bytes() []byte { return unsafe.Slice(unsafe.StringData(p.data), len(p.data)) }

func (p Pane) decode() contents {
	c, _ := parse(p.withoutPrefix().bytes())
	return c
}

// parse returns contents that alias b, and their size: 0 if b is truncated.
func parse(b []byte) (c contents, size int) {
	c.listed, size = parseListing(b)
	if size > 0 {
		c.summary = c.listed.summary()
		return c, size
	}
	var header [longHeader]uint64
	for i := 0; i < shortHeader || i < longHeader && header[1]&hasLongHeader != 0; i++ {
		if size < len(b) && b[size] < 0x80 {
			header[i] = uint64(b[size])
			size++
			continue
		}
		v, n := binary.Uvarint(b[size:])
		if n <= 0 {
			return contents{}, 0
		}
		header[i] = v
		size = size + n
	}
	huges, heavies, lights, room := header[12], header[7], header[8], uint64(len(b)-size)
	if max(huges, heavies, lights) > room || 8*huges+4*heavies+2*lights > room {
		return contents{}, 0
	}
	c.huge = entries[huge](b[size:][:8*huges])
	size += 8 * int(huges)
	middle := size + 4*int(heavies)
	end := middle + 2*int(lights)
	c.summary = summary{Totals{header[0], header[9], header[0] ^ header[10], header[2], header[11]}, header[3], header[4], header[5]}
	c.unit = header[6]
	c.heavy = entries[heavy](b[size:middle])
	c.light = entries[light](b[middle:end])
	if width := header[1] >> 1; width > 0 {
		if width > maxWidth || width&(width-1) != 0 || c.least > c.greatest || c.greatest >= speeds {
			return contents{}, 0
		}
		start := end
		end += 8 * packedWords(c.summary, uint(width))
		if end > len(b) {
			return contents{}, 0
		}
		c.packed = packed{uint(width), entries[uint64](b[start:end])}
	}
	return c, end
}

// consistent reports whether the entries agree with the header.
func (c *contents) consistent() bool {
	if !c.possible() || c.slack > c.Weight || c.unit > maxWeight || c.greatest > uint64(reading.MaxSpeed) {
		return false
	}
	var total uint64
	for _, e := range c.huge {
		total += e.weight()
		if !c.spans(e.speed()) || total > c.Weight {
			return false
		}
	}
	for _, e := range c.heavy {
		total += e.weight()
		if !c.spans(e.speed()) {
			return false
		}
	}
	for _, e := range c.light {
		total += e.units() * c.unit
		if !c.spans(e.speed()) || total > c.Weight {
			return false
		}
	}
	for speed, units := range c.packedCounts() {
		total += units * c.unit
		if !c.spans(speed) || total > c.Weight {
			return false
		}
	}
	return total == c.Weight
}

// encode copies the contents into a pane.
func (c *contents) encode() Pane {
	all := [longHeader]uint64{
		c.Count, uint64(c.packed.width) << 1, c.Sum, c.slack, c.least, c.greatest, c.unit, uint64(len(c.heavy)), uint64(len(c.light)), c.Standing,
		c.Count ^ c.Weight, c.SumHigh, uint64(len(c.huge)),
	}
	fields := all[:shortHeader]
	if all[10]|all[11]|all[12] != 0 {
		all[1] |= hasLongHeader
		fields = all[:]
	}
	header := make([]byte, 0, longHeader*binary.MaxVarintLen64)
	for _, v := range fields {
		header = binary.AppendUvarint(header, v)
	}
	return Pane{string(header) + textOf(c.huge) + textOf(c.heavy) + textOf(c.light) + textOf(c.packed.words)}
}

func (c *contents) addHeavy(speed uint, weight uint64) {
	for weight > maxHeavy {
		part := min(weight, maxHuge)
		c.huge = append(c.huge, huge(speed)<<hugeBits|huge(part))
		weight -= part
	}
	if weight > 0 {
		c.heavy = append(c.heavy, heavy(speed)<<heavyBits|heavy(weight))
	}
}

// A counter holds the weight at one speed.
type counter interface{ uint16 | uint32 | uint64 }

// addEntries adds the entries to counts by speed.
func addEntries[T counter](counts *[speeds]T, c *contents) {
	counts[0] += T(c.listed.stoppedWeight())
	for _, speed := range c.listed.moving {
		counts[speed%speeds] += T(c.listed.weight(speed))
	}
	for _, e := range c.huge {
		counts[e.speed()] += T(e.weight())
	}
	for _, e := range c.heavy {
		counts[e.speed()] += T(e.weight())
	}
	for _, e := range c.light {
		counts[e.speed()] += T(e.units() * c.unit)
	}
	for i := range c.packedBlocks() {
		addBlock(c, i, counts[:], T(c.unit))
	}
}

// Entries are read without copying, like the columns of a frame.

// entries returns encoded entries as a slice, without copying them.
func entries[T light | heavy | huge | uint64 | reading.Speed](b []byte) []T {
	if len(b) == 0 {
		return nil
	}
	return unsafe.Slice((*T)(unsafe.Pointer(&b[0])), len(b)/int(unsafe.Sizeof(T(0))))
}

func textOf[T light | heavy | huge | uint64 | reading.Speed](list []T) string {
	return unsafe.String((*byte)(unsafe.Pointer(unsafe.SliceData(list))), len(list)*int(unsafe.Sizeof(T(0))))
}
