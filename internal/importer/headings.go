package importer

import (
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/track"
	"github.com/gridline/gridline/internal/readfile"
)

// fillHeadings takes a bin's readings in some order, and returns how many have got a heading.
func (im *Importer) fillHeadings(b *bin, order []int32) (filled int) {
	ordered, indexes := make([]reading.Reading, 0, len(order)), make([]int32, 0, len(order))
	for _, i := range order {
		if b.readings[i].Vehicle != readfile.NoVehicle {
			ordered, indexes = append(ordered, b.readings[i]), append(indexes, i)
		}
	}
	im.headings.Find(ordered, b.start+im.binMS, func(i int, heading reading.Heading) {
		track.SetHeading(&b.readings[indexes[i]], heading)
		if heading != reading.NoHeading {
			filled++
		}
	})
	return filled
}
