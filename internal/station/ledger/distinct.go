package ledger

import (
	"math/bits"
	"slices"

	"github.com/gridline/gridline/internal/model/packed"
	"github.com/gridline/gridline/internal/model/reading"
)

// distinct drops the duplicates among a block's readings for its frame.
//
// Few readings have one, so a bitmap of hashes first picks out those that may, and only they are compared in a recordSet.
// The bitmap is small, and filling it takes no branch that the processor could guess wrongly.
type distinct struct {
	fields     []uint64             // of the first copy of each reading, in the order of the log
	attributes []reading.Attributes // of the same; empty if the block has none

	hashes   []uint32 // of each saved reading
	bitmap   []hashBits
	suspects recordSet
}

// hashBits says of 64 hashes which were seen, and which were seen again.
type hashBits struct{ once, again uint64 }

func (d *distinct) fill(s *savedBlock, salt uint64) {
	d.suspects.salt = salt
	d.suspects.empty(2 * d.mark(s))
	d.attributes = d.attributes[:0]
	next, kept := 0, 0
	for _, b := range s.batches {
		for i := range b.batch.Len() {
			if !b.isSaved(i) {
				continue
			}
			if h := d.hashes[next]; d.bitmap[h/64].again>>(h%64)&1 == 0 || d.suspects.add(b.batch.At(i)) {
				d.fields[kept] = d.fields[next]
				kept++
				if s.hasAttributes {
					d.attributes = append(d.attributes, b.batch.At(i).Attributes)
				}
			}
			next++
		}
	}
	d.fields = d.fields[:kept]
}

// mark takes the hash and the fields of every saved reading, and returns how many had a hash that was seen before.
func (d *distinct) mark(s *savedBlock) (repeats int) {
	words := 1 << bits.Len(uint(s.count/4)) // 16 to 32 bits for each reading
	bitmap := slices.Grow(d.bitmap[:0], words)[:words]
	clear(bitmap)
	fields, hashes := slices.Grow(d.fields[:0], s.count), slices.Grow(d.hashes[:0], s.count)
	for _, b := range s.batches {
		for i := range b.batch.Len() {
			if !b.isSaved(i) {
				continue
			}
			r := b.batch.At(i)
			h := uint32(hash(r, d.suspects.salt)) & uint32(64*words-1)
			word := &bitmap[h/64]
			seen := word.once >> (h % 64) & 1
			word.once |= 1 << (h % 64)
			word.again |= seen << (h % 64)
			repeats += int(seen)
			fields, hashes = append(fields, r.Fields), append(hashes, h)
		}
	}
	d.bitmap, d.fields, d.hashes = bitmap, fields, hashes
	return repeats
}

// hash is the same for all copies of a reading. Its low half and its high half can be used apart.
func hash(r packed.Record, salt uint64) uint64 {
	const odd = 0x9e3779b97f4a7c15
	high, low := bits.Mul64(r.Vehicle^salt^odd, (r.Fields>>packed.SpeedBits^salt)*odd|1)
	high, low = bits.Mul64(high^low, odd)
	return high ^ low
}
