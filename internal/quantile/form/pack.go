package form

import (
	"math"
	"math/bits"
	"slices"
	"sync"
	"time"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/quantile/rangecode"
	"github.com/gridline/gridline/internal/quantile/sketch"
)

// A packed frame is packedMark and then range-coded values: a header, the refusals, the transfers, and each home's part.
// A part is its rows, its kind, its demand and its readings.
const (
	packedMark = 0xf2 // no plain frame begins with it

	// The first value has the group, and further fields at the following shifts.
	shedShift, laterShift = 32, 56

	// maxReadings bounds the memory that unpacking can take. A larger frame stays plain.
	maxReadings = 1 << 22
)

// A plain frame travels as compressedMark and then what frame.Compress makes of it, which costs little time and needs no orders.
// A small one, such as the last readings of a second, travels as it is, so that a merger can use it at once.
const (
	compressedMark = 0xf3
	minCompressed  = 4 << 10
)

func compress(plain []byte) []byte {
	if len(plain) < minCompressed {
		return plain
	}
	b, err := frame.Compress(append(make([]byte, 0, len(plain)*3/4), compressedMark), plain)
	if err != nil {
		return plain
	}
	return b
}

// Compressed returns what frame.Compress has made of a plain frame on its way, or nil if that travels in another form.
func Compressed(packed []byte) []byte {
	if len(packed) == 0 || packed[0] != compressedMark {
		return nil
	}
	return packed[1:]
}

// models is what the two sides have learnt of one packed frame so far.
type models struct {
	header, cellGap, keyGap rangecode.Number
	hasCohorts, hasTags     rangecode.Bit
	flag, allSlots          rangecode.Bit

	speedGap      [speedContexts]rangecode.Number
	count         rangecode.Number
	class         rangecode.Number
	heading       rangecode.Number
	tag, tagPlace rangecode.Number
	faces         faceModels
	panes         paneModels
}

// IsPacked reports whether a frame takes work to unpack.
func IsPacked(b []byte) bool {
	return len(b) > 0 && (b[0] == packedMark || b[0] == compressedMark || b[0] == delayedMark)
}

// An encoder range-codes one packed frame.
type encoder struct {
	*rangecode.Encoder
	models
	tagPlaces map[reading.Tag]uint64 // from 1, in the order of their first use
}

// Pack returns a plain frame in the given form, or merely compressed if it cannot be packed. An invalid frame is passed on too, and
// left for the merger to refuse.
func (p *Packer) Pack(plain []byte, form view.Form, errorBudget float64) []byte {
	if form == view.Plain {
		return compress(plain)
	}
	if packed := p.pack(plain, nil, form, errorBudget); packed != nil {
		return packed
	}
	return compress(plain)
}

// AppendCells appends what Pack would make of some cells of a compressed frame, in a form other than plain. Delayed readings are sent exactly, so they
// are never decompressed. If they are the majority, the punctual readings are not decompressed either. It also returns how many bytes it decompressed.
func (p *Packer) AppendCells(dst, compressed []byte, cells []grid.CellRange, form view.Form, errorBudget float64) (_ []byte, decompressed int) {
	all, punctual, delayed := frame.SelectCompressed(append(dst, compressedMark), compressed, cells, frame.BothSections)
	if delayed > punctual || p.gaveUp {
		return all, 0
	}
	selected, delayedOnly := all[len(dst)+1:], []byte(nil)
	if delayed > 0 {
		delayedOnly, _, _ = frame.SelectCompressed(nil, selected, cells, frame.DelayedSection)
		selected, _, _ = frame.SelectCompressed(nil, selected, cells, frame.PunctualSection)
	}
	plain, err := frame.Decompress(p.plain[:0], selected)
	p.plain = plain
	if err == nil {
		if packed := p.pack(plain, delayedOnly, form, errorBudget); packed != nil {
			return append(dst, packed...), len(plain)
		}
	}
	return all, len(plain)
}

// pack returns a frame in the compact form or as panes, or nil if it cannot be packed. delayed, unless it is empty, is a compressed
// frame of the delayed readings, which plain then lacks.
func (p *Packer) pack(plain, delayed []byte, form view.Form, errorBudget float64) []byte {
	if p.gaveUp {
		return nil
	}
	f, err := frame.Decode(plain)
	outside := func(s frame.Share) bool { return int(s.Cell) >= p.city.Grid.Cells() }
	if err != nil || f.Delay > 0 || len(plain) > maxReadings*frame.ReadingSize || slices.ContainsFunc(f.Shares, outside) ||
		len(f.Whole) > 0 && int(f.Whole[len(f.Whole)-1].Last) >= p.city.Grid.Cells() {
		return nil
	}
	if p.forFetch && len(plain) < f.Whole.Len() { // The packed forms list every cell.
		return nil
	}
	f.ListEmpty()
	p.forgetStale(f.Second)
	if p.forFetch {
		defer func(began time.Duration) { p.work += p.Clock.Now() - began }(p.Clock.Now())
	}
	batches := p.byHome(&f)

	e := &encoder{Encoder: rangecode.NewEncoder(append(packDelayed(&f, delayed), packedMark))}
	group := uint64(f.Group)
	if !f.Feeders.None() {
		group |= hasFeeders
	}
	e.Number(&e.header, uint64(len(f.Later))<<laterShift|uint64(f.Shed)<<shedShift|group)
	e.Number(&e.header, uint64(f.Second))
	for _, delay := range f.Later {
		e.Number(&e.header, uint64(delay))
	}
	e.Bit(&e.flag, f.Unobserved)
	e.Bit(&e.flag, f.HomeSilent)
	if !f.Feeders.None() {
		e.stations(f.Feeders.Silent)
		e.stations(f.Feeders.Watched)
	}
	if e.Bit(&e.flag, f.Shards != nil) {
		e.stations(f.Shards)
		e.stations(f.Feeders.FeedIDs())
	}
	e.refusals(f.Refused)
	e.Number(&e.header, uint64(len(f.Transfers)))
	var last grid.Cell
	for _, t := range f.Transfers {
		e.row(t.Cell-last, t.Slots)
		e.Number(&e.header, uint64(t.To))
		last = t.Cell
	}
	e.Number(&e.header, uint64(len(batches)))
	for i := range batches {
		e.part(p, &batches[i], form, errorBudget)
		if p.gaveUp {
			return nil
		}
	}
	return e.Finish()
}

// hasFeeders is set in a packed frame's group, which is never negative.
const hasFeeders = 1 << 31

func (e *encoder) stations(ids []city.StationID) {
	e.Number(&e.header, uint64(len(ids)))
	for _, id := range ids {
		e.Number(&e.header, uint64(uint32(id)))
	}
}

func (e *encoder) refusals(all []frame.Refusal) {
	e.Number(&e.header, uint64(len(all)))
	var last grid.Cell
	for _, r := range all {
		e.Number(&e.cellGap, uint64(r.Cell-last))
		e.Number(&e.class, uint64(r.Class))
		e.Number(&e.count, uint64(r.Readings))
		e.Number(&e.count, uint64(r.Saved))
		last = r.Cell
	}
}

func (e *encoder) row(gap grid.Cell, slots reading.Slots) {
	e.Number(&e.cellGap, uint64(gap))
	if !e.Bit(&e.allSlots, slots == reading.AllSlots) {
		e.Raw(uint64(slots), 64)
	}
}

func (e *encoder) part(p *Packer, b *batch, form view.Form, errorBudget float64) {
	e.Number(&e.header, uint64(len(b.shares)-1))
	var last grid.Cell
	for _, s := range b.shares {
		e.row(s.Cell-last, s.Slots)
		last = s.Cell
	}
	kind, readings := b.choose(p, form, errorBudget)
	// A fetch asks for panes to save work. If making them takes too long, sending the frames as they are saves more.
	p.gaveUp = p.forFetch && form == view.Panes && b.box.Expired()
	if p.gaveUp {
		return
	}
	e.Uniform(uint32(kind), kinds)
	if e.Bit(&e.flag, b.order != nil) {
		e.demand(b.order)
	}
	readings(e)
}

func (e *encoder) demand(h *home) {
	if e.Bit(&e.flag, h.strictest < NoBound) {
		e.Raw(math.Float64bits(h.strictest), 64)
	}
	e.Number(&e.header, uint64(len(h.queries)))
	var last uint64
	for _, q := range h.queries {
		e.Number(&e.keyGap, q.key-last)
		last = q.key
	}
}

// minCompactBits is less than any realistic reading takes in the compact form.
const minCompactBits = 3

// choose returns the kind for a batch, and a function that encodes the readings as that kind.
func (b *batch) choose(p *Packer, form view.Form, errorBudget float64) (Kind, func(*encoder)) {
	if b.readings() == 0 {
		return Empty, func(*encoder) {}
	}
	if b.order != nil && b.order.ready(b.second, b.box) {
		if kind, encode := b.reduce(p, form, errorBudget); !b.box.Expired() {
			return kind, encode
		}
		b.order.restUntil = b.second + restSeconds
	}
	return Exact, func(e *encoder) { e.exact(b) }
}

// reduce returns the smallest kind of part that the form allows, and a function that encodes it. The result is useless if the batch's
// time runs out. To save time it does not make a kind that is sure, or very likely, to be the larger.
func (b *batch) reduce(p *Packer, form view.Form, errorBudget float64) (Kind, func(*encoder)) {
	panes := sync.OnceValue(func() []sketch.Pane { return b.panes(errorBudget) })
	faces := sync.OnceValue(func() []division { return b.faces(&p.city.Grid) })
	asPanes := func(e *encoder) { e.sketched(b, panes(), !p.forFetch) }
	asFaces := func(e *encoder) { e.compact(b, faces()) }
	switch {
	case form != view.Panes:
		faces()
		return Compact, asFaces
	case p.forFetch:
		panes()
		return Sketched, asPanes
	}
	panesBits := sync.OnceValue(func() int { return bitsOf(asPanes) })
	guess := b.guessPanesBits(errorBudget)
	if least := minCompactBits * b.readings(); guess < least && panesBits() < least {
		return Sketched, asPanes
	}
	faces()
	if b.box.Expired() {
		return Exact, nil
	}
	if compactBits := bitsOf(asFaces); guess < compactBits && panesBits() < compactBits {
		return Sketched, asPanes
	}
	return Compact, asFaces
}

func bitsOf(encode func(*encoder)) int {
	e := &encoder{Encoder: rangecode.NewEncoder(nil)}
	encode(e)
	return 8 * e.Len()
}

func (e *encoder) exact(b *batch) {
	for i := range b.shares {
		s := &b.shares[i]
		e.Number(&e.count, uint64(len(s.Speeds)))
		if len(s.Speeds) == 0 {
			continue
		}
		e.speeds(s.Speeds)
		for j := range s.Speeds {
			e.Raw(uint64(s.X[j])<<16|uint64(s.Y[j]), 32)
		}
		e.attributes(s.Attributes, true, nil, nil)
		e.tags(s.Tags)
	}
}

// speeds encodes some ascending speeds, whose number the decoder knows, and returns how many are 0.
func (e *encoder) speeds(ascending []reading.Speed) (stopped int) {
	stopped, _ = slices.BinarySearch(ascending, 1)
	e.Uniform(uint32(stopped), uint32(len(ascending)+1))
	var last reading.Speed
	trend := newTrend(len(ascending) - stopped)
	for _, speed := range ascending[stopped:] {
		e.Number(&e.speedGap[trend.context()], uint64(speed-last))
		trend.add(uint64(speed - last))
		last = speed
	}
	return stopped
}

// attributes encodes a share's headings and classes, if stated is set, and its cohorts. If the share has faces, labels gives each
// reading's face, and only the readings of faces that need cohorts get them.
func (e *encoder) attributes(column []reading.Attributes, stated bool, faces []face, labels []uint32) {
	stated = stated && slices.ContainsFunc(column, func(a reading.Attributes) bool { return a.With(reading.NoCohort) != 0 })
	if e.Bit(&e.flag, stated) {
		for _, a := range column {
			e.Number(&e.class, uint64(a.Class()))
			e.Number(&e.heading, uint64(a.Heading()))
		}
	}
	needed := faces == nil || slices.ContainsFunc(faces, func(f face) bool { return f.needsCohorts })
	if !e.Bit(&e.hasCohorts, needed && slices.ContainsFunc(column, func(a reading.Attributes) bool { return a.Cohort() != reading.NoCohort })) {
		return
	}
	previous := true
	for _, f := range faces {
		previous = e.Bit(&e.faces.needsCohorts[index(previous)], f.needsCohorts)
	}
	for i, a := range column {
		if faces == nil || faces[labels[i]].needsCohorts {
			e.Raw(uint64(a.Cohort()), reading.CohortBits)
		}
	}
}

// tags encodes a share's column of tags, which may be empty. Each tag is its position among the tags used so far, or 0 followed by the tag itself.
func (e *encoder) tags(column []reading.Tag) {
	if !e.Bit(&e.hasTags, len(column) > 0) {
		return
	}
	if e.tagPlaces == nil {
		e.tagPlaces = map[reading.Tag]uint64{}
	}
	for _, tag := range column {
		place := e.tagPlaces[tag]
		e.Number(&e.tagPlace, place)
		if place == 0 {
			e.Number(&e.tag, uint64(tag))
			e.tagPlaces[tag] = uint64(len(e.tagPlaces) + 1)
		}
	}
}

// A trend is a moving average of the gaps between sorted speeds, in sixteenths. Gaps
// are small where speeds are common, so it predicts the next gap whatever the traffic.
type trend uint32

const speedContexts = 16

func newTrend(speeds int) trend {
	const usualRange = 2000
	return trend(16 * usualRange / (speeds + 1))
}

func (t trend) context() int { return min(bits.Len32(uint32(t)/4), speedContexts-1) }

func (t *trend) add(gap uint64) { *t = (2**t + trend(16*gap)) / 3 }
