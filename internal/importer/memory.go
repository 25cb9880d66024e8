package importer

import (
	"github.com/gridline/gridline/internal/history"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/quantile/area"
)

// mostCountBytes bounds the memory of the queries' bins in one batch, unless the bins of a single start time take more.
const mostCountBytes = 128 << 20

// countBytes returns the most memory that the queries' bins of one start can take.
func (im *Importer) countBytes(start int64) int {
	h := im.bins[start]
	if h != nil && h.countBytes > 0 {
		return h.countBytes
	}
	return im.bytesOfBins(func(int) int { return h.rows() })
}

func (im *Importer) bytesOfBins(rowsOf func(query int) int) (bytes int) {
	for i, q := range im.queries {
		bytes += history.BytesOfBin(min(rowsOf(i), history.MostSpeeds(q.Epsilon)))
	}
	return bytes
}

// measureCounts lowers each large estimate of countBytes, by looking at where the rows are. A street has few
// of a city's rows, and a token may store only a limited number of batches of one day.
func (im *Importer) measureCounts() error {
	boxes := make([]grid.Box, len(im.queries))
	for i, q := range im.queries {
		boxes[i] = area.Bounds(q.Area)
	}
	for start, h := range im.bins {
		if im.countBytes(start) < mostCountBytes/100 {
			continue
		}
		rows, err := im.spool.read(&h.readings)
		if err != nil {
			return err
		}
		d := densityOf(im.city.Grid.Box, rows)
		h.countBytes = im.bytesOfBins(func(query int) int { return d.most(boxes[query]) })
	}
	return nil
}

const squares = 128 // along each side of a city

// A density is a summed-area table over the city: for each corner of a square, how many rows lie to the south-west of it.
type density struct {
	city grid.Box
	sums [squares + 1][squares + 1]int
}

func densityOf(city grid.Box, rows []reading.Reading) *density {
	d := &density{city: city}
	for i := range rows {
		x, y := d.squareOf(rows[i].Position)
		d.sums[x+1][y+1]++
	}
	for x := range squares {
		for y := range squares {
			d.sums[x+1][y+1] += d.sums[x][y+1] + d.sums[x+1][y] - d.sums[x][y]
		}
	}
	return d
}

func (d *density) squareOf(p grid.Point) (x, y int) {
	along := func(at, first, last int32) int {
		return min(max(0, (int(at)-int(first))*squares/(int(last)-int(first)+1)), squares-1)
	}
	return along(p.X, d.city.Min.X, d.city.Max.X), along(p.Y, d.city.Min.Y, d.city.Max.Y)
}

// most returns the rows of the squares that a box touches.
func (d *density) most(box grid.Box) int {
	west, south := d.squareOf(box.Min)
	east, north := d.squareOf(box.Max)
	return d.sums[east+1][north+1] - d.sums[west][north+1] - d.sums[east+1][south] + d.sums[west][south]
}
