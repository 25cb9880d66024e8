package roads

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/fxamacker/cbor/v2"
	"github.com/klauspost/compress/zstd"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/streets"
)

const (
	mapFormat = 1
	// maxFileBytes bounds a file once it is decompressed. The limits of a network keep it far smaller.
	maxFileBytes = 2 << 30
)

// A mapFile is a map as it is stored: in CBOR, compressed with Zstandard and under its checksum. Streets are in order of id.
type mapFile struct {
	Format  int
	Version string
	Options Options

	IDs   texts
	Words texts // each name once

	// By street.
	Name, From, To                         []uint32 // in Words
	Kinds                                  []uint8
	OneWay                                 []bool
	Limit, LimitBack, LimitTruck, LimitBus []reading.Speed
	Lines, WayOffsets                      []uint32 // where its vertices and ways begin, and then the end

	// By street, for the few that have any. Earlier releases know neither.
	Ramps  []uint32       `cbor:",omitempty"` // in order
	Closed []closedStreet `cbor:",omitempty"` // likewise

	// By segment: its number, from 1 and in the direction of traffic, among the segments
	// that would have the same name; and how many such segments there are.
	Nth, Alike []uint32

	X, Y []int32
	Ways []int64
}

// A closedStreet has a street's property "closed".
type closedStreet struct {
	Street uint32
	Text   string
}

// The first Words of every file.
const (
	noWord = iota
	unnamedWord
)

func (f *mapFile) point(i uint32) grid.Point { return grid.Point{X: f.X[i], Y: f.Y[i]} }

// texts are strings, one after another.
type texts struct {
	Text    string
	Offsets []uint32 // where each begins, and then the end
}

func (t *texts) at(i uint32) string { return t.Text[t.Offsets[i]:t.Offsets[i+1]] }

func textsOf(n int, at func(int) string) texts {
	var text strings.Builder
	offsets := make([]uint32, 1, n+1)
	for i := range n {
		text.WriteString(at(i))
		offsets = append(offsets, uint32(text.Len()))
	}
	return texts{strings.Clone(text.String()), offsets} // without the builder's spare room
}

func (t *texts) mapped(f func(string) string) texts {
	return textsOf(len(t.Offsets)-1, func(i int) string { return f(t.at(uint32(i))) })
}

// NewMap checks some streets as New does, and returns their map beside the network.
func NewMap(features []api.Street, o Options) (*Map, *Network, error) {
	return NewMapWithin(nil, features, o)
}

// NewMapWithin is NewMap with a meter for the index. The rest takes memory in proportion to the streets.
func NewMapWithin(meter Meter, features []api.Street, o Options) (*Map, *Network, error) {
	n, err := newNetwork(meter, features, o)
	if err != nil {
		return nil, nil, err
	}
	o.AccuracyM = float64(o.accuracyCM()) / 100
	f := mapFile{Format: mapFormat, Version: n.version, Options: o, IDs: texts{n.text, n.offsets}, Lines: []uint32{0}, WayOffsets: []uint32{0}}
	words, places := []string{noWord: "", unnamedWord: streets.Unnamed}, map[string]uint32{"": noWord}
	word := func(text string) uint32 {
		if _, known := places[text]; !known {
			places[text], words = uint32(len(words)), append(words, text)
		}
		return places[text]
	}
	for i, s := range sortedByID(features) {
		p := &s.Properties
		if p.Ramp {
			f.Ramps = append(f.Ramps, uint32(i))
		}
		if p.Closed != "" {
			f.Closed = append(f.Closed, closedStreet{uint32(i), p.Closed})
		}
		f.Name, f.From, f.To = append(f.Name, word(p.Name)), append(f.From, word(p.From)), append(f.To, word(p.To))
		f.Kinds, f.OneWay = append(f.Kinds, uint8(slices.Index(streets.Kinds, p.Kind))), append(f.OneWay, p.OneWay)
		f.Limit, f.LimitBack = append(f.Limit, speedOf(p.LimitMPS)), append(f.LimitBack, speedOf(p.LimitBackMPS))
		if p.OneWay {
			f.LimitBack[len(f.LimitBack)-1] = 0 // as in the version
		}
		f.LimitTruck, f.LimitBus = append(f.LimitTruck, speedOf(p.LimitTruckMPS)), append(f.LimitBus, speedOf(p.LimitBusMPS))
		for _, vertex := range s.Geometry.Coordinates {
			at := pointOf(vertex)
			f.X, f.Y = append(f.X, at.X), append(f.Y, at.Y)
		}
		f.Ways = append(f.Ways, p.OSMWayIDs...)
		f.Lines, f.WayOffsets = append(f.Lines, uint32(len(f.X))), append(f.WayOffsets, uint32(len(f.Ways)))
	}
	f.Words = textsOf(len(words), func(i int) string { return words[i] })
	m := newMap(f)
	m.numberNamesakes()
	return m, n, nil
}

// numberNamesakes fills Nth and Alike, which tell apart the segments that have the same name, such as the segments of a motorway between
// two junctions. They are numbered by how far their middles lie in their compass direction.
func (m *Map) numberNamesakes() {
	type named struct {
		name    [4]uint32
		along   int64
		segment Segment
	}
	f, all := &m.file, make([]named, m.Segments())
	for i := range all {
		s, street := Segment(i), m.streetOf[i]
		from, to, box := f.From[street], f.To[street], m.bounds[street]
		if m.Backward(s) {
			from, to = to, from
		}
		x, y := int64(box.Min.X)+int64(box.Max.X), int64(box.Min.Y)+int64(box.Max.Y)
		all[i] = named{[4]uint32{f.Name[street], from, to, uint32(m.compass[s])}, [...]int64{y, x, -y, -x}[m.compass[s]], s}
	}
	slices.SortFunc(all, func(a, b named) int {
		if a.name != b.name {
			return slices.Compare(a.name[:], b.name[:])
		}
		return cmp.Or(cmp.Compare(a.along, b.along), cmp.Compare(a.segment, b.segment))
	})
	f.Nth, f.Alike = make([]uint32, len(all)), make([]uint32, len(all))
	for first, end := 0, 0; first < len(all); first = end {
		for end < len(all) && all[end].name == all[first].name {
			end++
		}
		for i, n := range all[first:end] {
			f.Nth[n.segment], f.Alike[n.segment] = uint32(i+1), uint32(end-first)
		}
	}
}

// speedOf converts a speed limit that measure has already found to be valid.
func speedOf(mps float64) reading.Speed {
	speed, _ := reading.SpeedOf(mps)
	return speed
}

// Encode returns the map's file.
func (m *Map) Encode() ([]byte, error) {
	plain, err := cbor.Marshal(&m.file)
	if err != nil {
		return nil, err
	}
	compressor, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1))
	if err != nil {
		return nil, err
	}
	return compressor.EncodeAll(plain, nil), nil
}

var decoding, _ = cbor.DecOptions{MaxArrayElements: math.MaxInt32, UTF8: cbor.UTF8DecodeInvalid}.DecMode()

// DecodeMap reads a map's file. The map shares no memory with it.
func DecodeMap(file []byte) (*Map, error) {
	decompressor, err := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(maxFileBytes), zstd.WithDecoderConcurrency(1))
	if err != nil {
		return nil, err
	}
	defer decompressor.Close()
	var f mapFile
	plain, err := decompressor.DecodeAll(file, nil)
	if err == nil {
		err = decoding.Unmarshal(plain, &f)
	}
	if err != nil {
		return nil, fmt.Errorf("the map's file is damaged: %w", err)
	}
	if f.Format != mapFormat {
		return nil, fmt.Errorf("the map's file has format %d, and this version reads %d", f.Format, mapFormat)
	}
	return newMap(f), nil
}
