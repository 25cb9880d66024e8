package wire

import (
	"bytes"
	"iter"
	"math"
	"slices"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
)

// A station receives some fifty messages a second, of three kinds, and each finds the processor's caches cold. Decoding
// them by reflection then takes several times as long as it should. So their usual forms are decoded here by hand.
// A message with any other field, or anything wrong with it, is left to the CBOR library, which defines the format.

// decodeQuickly returns nil unless b is one of those forms.
func decodeQuickly(b []byte, owned bool) (m Message) {
	r := reader{rest: b[1:], owned: owned}
	switch b[0] {
	case pairKind:
		r.expect(majorArray, 1)
		m = &Pair{Data: r.bytes()}
	case forwardKind:
		m = r.forward()
	case acksKind:
		m = r.acks()
	}
	if r.failed || len(r.rest) > 0 {
		return nil
	}
	return m
}

func (r *reader) forward() *Forward {
	m := new(Forward)
	for name := range r.names("Batches", "ShedCounts") {
		if name == "Batches" {
			m.Batches = list(r, func(b *ForwardedBatch) {
				r.expect(majorArray, 4)
				b.ID = r.uint(math.MaxUint64)
				b.Group = r.station()
				b.Batch = r.bytes()
				b.Lent = r.bool()
			})
			continue
		}
		m.ShedCounts = list(r, func(c *ShedCount) {
			r.expect(majorArray, 3)
			c.Group = r.station()
			c.Second = reading.Second(r.uint(math.MaxInt64))
			c.Readings = uint32(r.uint(math.MaxUint32))
		})
	}
	return m
}

func (r *reader) acks() *Acks {
	m := new(Acks)
	for name := range r.names("Saved", "Others", "Shedding") {
		switch name {
		case "Saved":
			m.Saved = list(r, func(id *uint64) { *id = r.uint(math.MaxUint64) })
		case "Others":
			m.Others = list(r, r.ack)
		default:
			r.expect(majorArray, 3)
			m.Shedding = &Shedding{Vehicles: reading.Share(r.uint(math.MaxUint8)), Delayed: reading.Share(r.uint(math.MaxUint8)), Old: r.bool()}
		}
	}
	return m
}

func (r *reader) ack(a *Ack) {
	for name := range r.names("ID", "Statuses", "Delays") {
		switch name {
		case "ID":
			a.ID = r.uint(math.MaxUint64)
		case "Statuses":
			codes := r.take(r.head(majorBytes))
			a.Statuses = make([]reading.Status, len(codes))
			for i, code := range codes {
				a.Statuses[i] = reading.Status(code)
			}
		default:
			a.Delays = list(r, func(delay *reading.Second) { *delay = reading.Second(r.uint(math.MaxInt64)) })
		}
	}
}

// CBOR's major types (RFC 8949, section 3.1).
const (
	majorUint  = 0
	majorBytes = 2
	majorText  = 3
	majorArray = 4
	majorMap   = 5
)

// A reader takes CBOR items from a message. Once it has failed, it returns only zeros.
type reader struct {
	rest   []byte
	owned  bool // the message may keep the bytes
	failed bool
}

func (r *reader) fail() { *r = reader{failed: true} }

func (r *reader) take(n uint64) []byte {
	if n > uint64(len(r.rest)) {
		r.fail()
		return nil
	}
	taken := r.rest[:n]
	r.rest = r.rest[n:]
	return taken
}

// head returns the argument of an item of the given major type: its value, or its length.
func (r *reader) head(major byte) (argument uint64) {
	const firstSized, lastSized = 24, 27 // these say that 1, 2, 4 or 8 bytes follow
	first := r.take(1)
	if r.failed || first[0]>>5 != major || first[0]&31 > lastSized {
		r.fail()
		return 0
	}
	short := first[0] & 31
	if short < firstSized {
		return uint64(short)
	}
	for _, b := range r.take(1 << (short - firstSized)) {
		argument = argument<<8 | uint64(b)
	}
	return argument
}

func (r *reader) expect(major byte, argument uint64) {
	if r.head(major) != argument {
		r.fail()
	}
}

func (r *reader) bool() bool {
	value := string(r.take(1))
	if value != "\xf4" && value != "\xf5" {
		r.fail()
	}
	return value == "\xf5"
}

func (r *reader) uint(limit uint64) uint64 {
	value := r.head(majorUint)
	if value > limit {
		r.fail()
	}
	return value
}

func (r *reader) station() city.StationID { return city.StationID(r.uint(math.MaxInt32)) }

func (r *reader) bytes() []byte {
	b := r.take(r.head(majorBytes))
	if r.owned {
		return slices.Clip(b)
	}
	return bytes.Clone(b)
}

// names yields the names of a struct's fields, which must be some of those given, in that order. The caller reads each value.
func (r *reader) names(known ...string) iter.Seq[string] {
	return func(yield func(string) bool) {
		for n := r.head(majorMap); n > 0 && !r.failed; n-- {
			name := r.take(r.head(majorText))
			i := slices.IndexFunc(known, func(k string) bool { return k == string(name) })
			if i < 0 {
				r.fail()
				return
			}
			if !yield(known[i]) {
				return
			}
			known = known[i+1:]
		}
	}
}

// list reads an array. A long one is left to the library, which checks the whole message before it allocates.
func list[T any](r *reader, read func(*T)) []T {
	const longest = 1 << 10
	n := r.head(majorArray)
	if n > min(longest, uint64(len(r.rest))) {
		r.fail()
		return nil
	}
	items := make([]T, n)
	for i := range items {
		read(&items[i])
	}
	return items
}
