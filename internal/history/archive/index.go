package archive

import (
	"bytes"
	"context"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/fxamacker/cbor/v2"
	"github.com/parquet-go/parquet-go"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/past"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/schedule"
)

// An index is all that a reader needs to find some cells in a file. Parquet's own footer has no checksum,
// and takes longer to parse than a street takes to count. So the index is one value in that footer,
// which ends in its length, its checksum and a mark, and is found from the file's end.
type index struct {
	_      struct{} `cbor:",toarray"`
	Extent past.Extent
	Places uint64 // as placesOf
	Later  []schedule.Grace
	Groups []rowGroup
	Notes  []cellNotes // in order
}

// A rowGroup is the index's entry for one Parquet row group, by which a reader can skip the group.
type rowGroup struct {
	_            struct{} `cbor:",toarray"`
	Offset, Size int64
	Checksum     uint64
	Rows         int
	First, Last  grid.Cell
	Box          [5]int32 // of its readings: west, south, east, north, and the sectors in which none heads
}

func (g *rowGroup) reach() past.Reach {
	box := grid.Box{Min: grid.Point{X: g.Box[0], Y: g.Box[1]}, Max: grid.Point{X: g.Box[2], Y: g.Box[3]}}
	return past.Reach{First: g.First, Last: g.Last, Bounds: past.Bounds{Box: box, Sectors: ^reading.Sectors(g.Box[4])}}
}

// cellNotes are the notes about one cell, or about past.AllCells. A feed with stragglers
// makes a note for each second, so notes are unpacked only if needed.
type cellNotes struct {
	_      struct{} `cbor:",toarray"`
	Cell   grid.Cell
	Packed []byte
}

const (
	indexKey      = "gridline"
	indexMark     = " archive/1"
	trailerFormat = " %08x %016x"
	trailerBytes  = 1 + 8 + 1 + 16
)

// errDamaged is the error of a file that is not as it was written, or is not of this city.
var errDamaged = errors.New("the file cannot be used")

// ErrOtherCity matches the error of a file whose cells or homes are not this city's.
var ErrOtherCity = errors.New("it is of a city with another box, other cells or other stations")

func damaged(format string, args ...any) error {
	return fmt.Errorf("%w: %s", errDamaged, fmt.Sprintf(format, args...))
}

var decoding, _ = cbor.DecOptions{MaxArrayElements: 1 << 30}.DecMode()

// placesOf is a hash of all that decides which cell and home a position has.
func placesOf(c *city.City) uint64 {
	g := &c.Grid
	numbers := []int32{g.Box.Min.X, g.Box.Min.Y, g.Box.Max.X, g.Box.Max.Y, g.Width, g.Height}
	for _, s := range c.Stations {
		p, _ := grid.PointAt(s.Lon, s.Lat)
		numbers = append(numbers, int32(s.ID), p.X, p.Y)
	}
	encoded, _ := binary.Append(nil, binary.LittleEndian, numbers)
	return xxhash.Sum64(encoded)
}

func (x *index) setNotes(notes []past.Note) error {
	byCell := map[grid.Cell][]past.Note{}
	for _, n := range notes {
		n.From, n.To = max(n.From, x.Extent.From), min(n.To, x.Extent.To)
		if n.From < n.To {
			byCell[n.Cell] = append(byCell[n.Cell], n)
		}
	}
	for _, cell := range slices.Sorted(maps.Keys(byCell)) {
		encoded, err := cbor.Marshal(byCell[cell])
		if err != nil {
			return err
		}
		packed, err := parquet.Zstd.Encode(nil, encoded)
		if err != nil {
			return err
		}
		x.Notes = append(x.Notes, cellNotes{Cell: cell, Packed: packed})
	}
	return nil
}

// notes returns the notes about the wanted cells.
func (x *index) notes(want *Want) (all []past.Note, _ error) {
	for _, c := range x.Notes {
		if c.Cell != past.AllCells && !want.hasAnyCell(c.Cell, c.Cell) {
			continue
		}
		var notes []past.Note
		encoded, err := parquet.Zstd.Decode(nil, c.Packed)
		if err = errors.Join(err, decoding.Unmarshal(encoded, &notes)); err != nil {
			return nil, damaged("%v", err)
		}
		all = append(all, notes...)
	}
	return all, nil
}

func (x *index) text() (string, error) {
	encoded, err := cbor.Marshal(x)
	text := base64.StdEncoding.EncodeToString(encoded)
	return text + fmt.Sprintf(trailerFormat, len(text), xxhash.Sum64String(text)) + indexMark, err
}

// readIndex normally takes one request, since a bucket charges time and money for each. It also returns the end of the file that it has read.
func (a *Archive) readIndex(ctx context.Context, f file, tailBytes int64) (x *index, tail []byte, err error) {
	tail = make([]byte, min(tailBytes, f.size))
	if len(tail) == 0 {
		return nil, nil, damaged("it is empty")
	}
	if err := a.Store.ReadAt(ctx, f.path, tail, f.size-int64(len(tail))); err != nil {
		return nil, nil, err
	}
	var length uint32
	var checksum uint64
	end := bytes.LastIndex(tail, []byte(indexMark)) - trailerBytes
	if end < 0 {
		return nil, nil, damaged("it has no index that this version can read")
	}
	if _, err := fmt.Sscanf(string(tail[end:][:trailerBytes]), trailerFormat, &length, &checksum); err != nil {
		return nil, nil, damaged("%v", err)
	}
	start := end - int(length)
	if start < 0 && tailBytes < f.size {
		return a.readIndex(ctx, f, tailBytes-int64(start))
	}
	if start < 0 || xxhash.Sum64(tail[start:end]) != checksum {
		return nil, nil, damaged("its index does not match its checksum")
	}
	encoded, err := base64.StdEncoding.AppendDecode(nil, tail[start:end])
	if err = errors.Join(err, decoding.Unmarshal(encoded, &x)); err != nil {
		return nil, nil, damaged("%v", err)
	}
	if x.Extent != f.whole() {
		return nil, nil, damaged("it has been renamed")
	}
	if slices.ContainsFunc(x.Groups, func(g rowGroup) bool { return g.Offset+g.Size > f.size }) {
		return nil, nil, damaged("it has lost some bytes")
	}
	if x.Places != placesOf(a.City) {
		return nil, nil, fmt.Errorf("%w: %w", errDamaged, ErrOtherCity)
	}
	return x, tail, nil
}
