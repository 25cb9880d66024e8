package form

import (
	"errors"
	"math"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/quantile/rangecode"
)

// A decoder is the mirror of an encoder.
type decoder struct {
	*rangecode.Decoder
	models
	usedTags []reading.Tag
	city     *city.City
	budget   int // how many more readings, rows and keys there may be
	failed   bool
}

// Unpack checks and decodes a frame in any form.
func Unpack(c *city.City, b []byte) (*Frame, error) {
	if len(b) > 0 && b[0] == compressedMark {
		plain, err := frame.Decompress(nil, b[1:])
		if err != nil {
			return nil, err
		}
		b = plain
	}
	if !IsPacked(b) {
		f, err := frame.Decode(b)
		return &Frame{Frame: f, Encoded: b}, err
	}
	f := &Frame{}
	b, err := unpackDelayed(b, &f.Frame)
	if err != nil {
		return nil, err
	}
	d := &decoder{Decoder: rangecode.NewDecoder(b[1:]), city: c, budget: 2 * maxReadings}
	first := d.Number(&d.header)
	f.Group, f.Shed = city.StationID(first&^hasFeeders), reading.Share(first>>shedShift)
	f.Second = reading.Second(d.Number(&d.header))
	for range first >> laterShift {
		f.Later = append(f.Later, reading.Second(d.upTo(&d.header, math.MaxUint16)))
	}
	f.Unobserved = d.Bit(&d.flag)
	f.HomeSilent = d.Bit(&d.flag)
	if first&hasFeeders != 0 {
		f.Feeders = frame.Feeders{Silent: d.stations(), Watched: d.stations()}
	}
	if d.Bit(&d.flag) {
		f.Shards = append([]city.ShardID{}, d.stations()...)
		f.Feeders.SetFeedIDs(d.stations())
	}
	f.Refused = d.refusals()
	var last grid.Cell
	for n := d.length(&d.header); n > 0 && d.ok(); n-- {
		cell, slots := d.row(last)
		f.Transfers = append(f.Transfers, frame.Transfer{Cell: cell, Slots: slots, To: city.StationID(d.Number(&d.header))})
		last = cell
	}
	for n := d.length(&d.header); n > 0 && d.ok(); n-- {
		d.part(f)
	}
	if !d.ok() || !d.Finished() {
		return nil, errors.New("malformed packed frame")
	}
	f.flatten()
	return f, nil
}

func (d *decoder) ok() bool { return !d.failed && !d.Overrun() }

// length decodes the length of a list, and charges it to the budget.
func (d *decoder) length(m *rangecode.Number) int {
	n := d.Number(m)
	if n > uint64(d.budget) {
		d.failed = true
		return 0
	}
	d.budget -= int(n)
	return int(n)
}

// upTo decodes a number that may be at most limit.
func (d *decoder) upTo(m *rangecode.Number, limit uint64) uint64 {
	n := d.Number(m)
	d.failed = d.failed || n > limit
	return min(n, limit)
}

func (d *decoder) cellFrom(last grid.Cell) grid.Cell {
	return last + grid.Cell(d.upTo(&d.cellGap, uint64(d.city.Grid.Cells()-1)-uint64(last)))
}

func (d *decoder) stations() (ids []city.StationID) {
	for n := d.length(&d.header); n > 0 && d.ok(); n-- {
		ids = append(ids, city.StationID(d.upTo(&d.header, math.MaxUint32)))
	}
	return ids
}

func (d *decoder) refusals() (all []frame.Refusal) {
	var r frame.Refusal
	for n := d.length(&d.header); n > 0 && d.ok(); n-- {
		r.Cell = d.cellFrom(r.Cell)
		r.Class = reading.Class(d.upTo(&d.class, uint64(frame.ShedMark|reading.Bicycle)))
		d.failed = d.failed || !r.Valid()
		r.Readings = uint32(d.upTo(&d.count, math.MaxUint32))
		r.Saved = uint32(d.upTo(&d.count, math.MaxUint32))
		all = append(all, r)
	}
	return all
}

func (d *decoder) row(last grid.Cell) (grid.Cell, reading.Slots) {
	cell := d.cellFrom(last)
	if d.Bit(&d.allSlots) {
		return cell, reading.AllSlots
	}
	return cell, reading.Slots(d.Raw(64))
}

func (d *decoder) part(f *Frame) {
	p := Part{First: len(f.Shares), Demand: Demand{Strictest: NoBound}}
	var last grid.Cell
	for n := d.length(&d.header); n >= 0 && d.ok(); n-- {
		cell, slots := d.row(last)
		home := d.city.Shard(cell)
		d.failed = d.failed || len(f.Shares) > p.First && home != p.Home
		f.Shares = append(f.Shares, frame.Share{Cell: cell, Slots: slots})
		p.Home = home
		last = cell
	}
	p.End = len(f.Shares)
	p.Kind = Kind(d.Uniform(kinds))
	p.Ordered = d.Bit(&d.flag)
	if p.Ordered {
		d.demand(&p.Demand)
	}
	switch shares := f.Shares[p.First:]; p.Kind {
	case Exact:
		d.exact(shares)
	case Compact:
		d.compact(shares)
	case Sketched:
		d.sketched(&p)
	}
	f.Parts = append(f.Parts, p)
}

func (d *decoder) demand(demand *Demand) {
	if d.Bit(&d.flag) {
		demand.Strictest = math.Float64frombits(d.Raw(64))
	}
	var key uint64
	for n := d.length(&d.header); n > 0 && d.ok(); n-- {
		key += d.upTo(&d.keyGap, math.MaxUint64-key)
		demand.Keys = append(demand.Keys, key)
	}
}

func (d *decoder) exact(shares []frame.Share) {
	for i := 0; i < len(shares) && d.ok(); i++ {
		s := &shares[i]
		n := d.length(&d.count)
		if n == 0 {
			continue
		}
		d.speeds(s, n)
		for j := range n {
			both := d.Raw(32)
			s.X[j], s.Y[j] = uint16(both>>16), uint16(both)
		}
		d.attributes(s, nil, nil)
		d.tags(s)
	}
}

// speeds gives a share n readings and decodes their speeds. It returns how many are 0.
func (d *decoder) speeds(s *frame.Share, n int) (stopped int) {
	s.Speeds = make([]reading.Speed, n)
	s.X, s.Y = make([]uint16, n), make([]uint16, n)
	stopped = int(d.Uniform(uint32(n + 1)))
	var last reading.Speed
	trend := newTrend(n - stopped)
	for i := stopped; i < n; i++ {
		gap := d.upTo(&d.speedGap[trend.context()], uint64(reading.MaxSpeed-last))
		trend.add(gap)
		last += reading.Speed(gap)
		s.Speeds[i] = last
	}
	return stopped
}

func (d *decoder) attributes(s *frame.Share, faces []face, labels []uint32) {
	if d.Bit(&d.flag) {
		s.Attributes = make([]reading.Attributes, len(s.Speeds))
		for i := range s.Attributes {
			class := reading.Class(d.upTo(&d.class, uint64(reading.Bicycle)))
			s.Attributes[i] = reading.AttributesOf(reading.Heading(d.upTo(&d.heading, 360)), class)
		}
	}
	if !d.Bit(&d.hasCohorts) {
		return
	}
	if s.Attributes == nil {
		s.Attributes = make([]reading.Attributes, len(s.Speeds))
	}
	previous := true
	for i := range faces {
		previous = d.Bit(&d.faces.needsCohorts[index(previous)])
		faces[i].needsCohorts = previous
	}
	for i, a := range s.Attributes {
		if faces == nil || faces[labels[i]].needsCohorts {
			s.Attributes[i] = a.With(reading.Cohort(d.Raw(reading.CohortBits)))
		}
	}
}

func (d *decoder) tags(s *frame.Share) {
	if !d.Bit(&d.hasTags) {
		return
	}
	s.Tags = make([]reading.Tag, len(s.Speeds))
	for i := range s.Tags {
		place := d.upTo(&d.tagPlace, uint64(len(d.usedTags)))
		if place == 0 {
			d.usedTags = append(d.usedTags, reading.Tag(d.upTo(&d.tag, uint64(reading.MaxTag))))
			place = uint64(len(d.usedTags))
		}
		s.Tags[i] = d.usedTags[place-1]
	}
}
