package ladder

import (
	"cmp"
	"maps"
	"slices"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
)

// This file builds the frames that a Proxy gives to its merger: a second's first frame, with the readings of 0.9.0's later frames added as
// delayed readings.

// A composition is the later frames whose readings arrive in a second.
type composition struct {
	arrival reading.Second
	frames  []later
}

// compose returns the encoded frames of a second of arrival, cut down to the fetch's cells. There is one frame, unless the second is from
// before 0.8.0. The first frame has the old readings that arrive in the second.
func (f *fetch) compose(c *city.City, second composition) (encoded [][]byte) {
	frames := f.first[second.arrival]
	if len(frames) == 0 {
		frames = []frame.Frame{unobserved(c, f.Group, second.arrival)}
	}
	f.addDelayed(c, &frames[0], second)
	for _, whole := range frames {
		b := whole.Encode()
		if len(f.Cells) > 0 {
			b = frame.Select(nil, b, f.Cells)
		}
		encoded = append(encoded, b)
	}
	return encoded
}

// unobserved returns the frame of a second without an epoch.
func unobserved(c *city.City, id city.StationID, second reading.Second) frame.Frame {
	f := frame.Frame{Group: id, Second: second, Observation: frame.Observation{Unobserved: true}}
	for _, cell := range c.CellsOf(id) {
		f.Shares = append(f.Shares, frame.Share{Cell: cell, Slots: reading.AllSlots})
	}
	return f
}

// addDelayed adds the readings of a second's later frames to whole.Delayed, with their ages. Of the home's later frame it takes the home's
// own cells. Of a borrower's it takes only the cells that this home had lent, since the others belong in other homes' frames.
func (f *fetch) addDelayed(c *city.City, whole *frame.Frame, second composition) {
	cells := byCell{}
	for _, s := range whole.Delayed {
		cells.addShare(&s, 0)
	}
	for _, l := range second.frames {
		part, home, age := f.later[l], f.later[later{f.Group, l.own, l.delay}], uint16(second.arrival-l.own)
		for _, s := range part.Shares {
			lent := func(t frame.Transfer) bool { return t.Cell == s.Cell && t.To == l.group }
			if l.group == f.Group && int(s.Cell) < c.Grid.Cells() && c.Shard(s.Cell) == f.Group || slices.ContainsFunc(home.Transfers, lent) {
				cells.addShare(&s, age)
			}
		}
		if l.group == f.Group && part.Shed > 0 {
			whole.ShedDelayed = append(whole.ShedDelayed, frame.AgedShare{Age: age, Share: part.Shed})
		}
	}
	slices.SortStableFunc(whole.ShedDelayed, func(a, b frame.AgedShare) int { return cmp.Compare(a.Age, b.Age) })
	whole.Delayed = cells.shares()
}

// A row is one reading of a share.
type row struct {
	speed      reading.Speed
	x, y, age  uint16
	attributes reading.Attributes
}

func (r row) compare(other row) int {
	return cmp.Or(cmp.Compare(r.speed, other.speed), cmp.Compare(r.age, other.age), cmp.Compare(r.x, other.x), cmp.Compare(r.y, other.y), cmp.Compare(r.attributes, other.attributes))
}

// byCell collects the readings of a frame.
type byCell map[grid.Cell][]row

// addShare adds a share's readings. If the share has no column of ages, they all get the given age.
func (cells byCell) addShare(s *frame.Share, age uint16) {
	rows := cells[s.Cell]
	for i, speed := range s.Speeds {
		if len(s.Ages) > 0 {
			age = s.Ages[i]
		}
		rows = append(rows, row{speed, s.X[i], s.Y[i], age, s.AttributesAt(i)})
	}
	cells[s.Cell] = rows
}

// shares returns a share for each cell. The readings are sorted, so that every node makes the same bytes in whichever order it added them.
// A share has ages unless they are all 0.
func (cells byCell) shares() (shares []frame.Share) {
	for _, cell := range slices.Sorted(maps.Keys(cells)) {
		s, rows := frame.Share{Cell: cell, Slots: reading.AllSlots}, cells[cell]
		slices.SortFunc(rows, row.compare)
		hasAttributes := slices.ContainsFunc(rows, func(r row) bool { return r.attributes != 0 })
		for _, r := range rows {
			s.Speeds, s.X, s.Y = append(s.Speeds, r.speed), append(s.X, r.x), append(s.Y, r.y)
			if hasAttributes {
				s.Attributes = append(s.Attributes, r.attributes)
			}
			if r.age > 0 {
				s.Ages = append(s.Ages, r.age)
			}
		}
		shares = append(shares, s)
	}
	return shares
}
