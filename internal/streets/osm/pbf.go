package osm

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"runtime"
	"slices"

	"github.com/klauspost/compress/zlib"
	"github.com/klauspost/compress/zstd"
	"github.com/pierrec/lz4/v4"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/gridline/gridline/internal/model/grid"
)

// The PBF format is described at https://wiki.openstreetmap.org/wiki/PBF_Format. The numbers in this file are its messages' field numbers.

const maxBlobBytes = 32 << 20

var errMalformed = errors.New("a block is malformed")

// scanPBF decodes several blocks at a time, and visits what they hold in order.
func scanPBF(ctx context.Context, file io.Reader, v visitor) error {
	for more := true; more && ctx.Err() == nil; {
		blocks := make([]block, 2*min(runtime.GOMAXPROCS(0), 8))
		var decoders errgroup.Group
		for i := 0; i < len(blocks) && more; i++ {
			kind, blob, err := readBlob(file)
			more = err == nil
			if err != io.EOF {
				decoders.Go(func() error {
					if err != nil {
						return err
					}
					return blocks[i].decode(kind, blob, v)
				})
			}
		}
		if err := decoders.Wait(); err != nil {
			return err
		}
		for _, b := range blocks {
			for _, n := range b.nodes {
				v.node(n)
			}
			for _, w := range b.ways {
				v.way(w)
			}
		}
	}
	return nil
}

// readBlob returns io.EOF only between two blobs.
func readBlob(file io.Reader) (kind string, blob []byte, err error) {
	var size uint32
	if err := binary.Read(file, binary.BigEndian, &size); err != nil {
		return "", nil, err
	}
	read := func(size uint64) []byte {
		data := make([]byte, min(size, maxBlobBytes))
		if _, failure := io.ReadFull(file, data); failure != nil || size > maxBlobBytes {
			err = io.ErrUnexpectedEOF
		}
		return data
	}
	var b block
	var blobSize uint64
	for field := range b.fields(read(uint64(size))) {
		switch field.number {
		case 1:
			kind = string(field.bytes)
		case 3:
			blobSize = field.value
		}
	}
	blob = read(blobSize)
	return kind, blob, errors.Join(err, b.err)
}

// A block is what one blob holds. It keeps the first error, so that the decoding need not stop to look for one.
type block struct {
	strings              [][]byte
	granularity          int64 // in nanodegrees, as the offsets are
	latOffset, lonOffset int64

	nodes []node
	ways  []way
	err   error
}

func (b *block) decode(kind string, blob []byte, v visitor) error {
	data, err := b.decompress(blob)
	switch {
	case err != nil:
		return err
	case kind == "OSMHeader":
		known := []string{"OsmSchema-V0.6", "DenseNodes", "HistoricalInformation", "LocationsOnWays"}
		for field := range b.fields(data) {
			if field.number == 4 && !slices.Contains(known, string(field.bytes)) {
				return unusable(fmt.Sprintf("it needs the feature %.40q, which Gridline lacks", field.bytes))
			}
		}
		return b.err
	case kind != "OSMData":
		return errMalformed
	}
	var groups [][]byte
	b.granularity = 100
	for field := range b.fields(data) {
		switch field.number {
		case 1:
			for s := range b.fields(field.bytes) {
				b.strings = append(b.strings, s.bytes)
			}
		case 2:
			groups = append(groups, field.bytes)
		case 17:
			b.granularity = int64(field.value)
		case 19:
			b.latOffset = int64(field.value)
		case 20:
			b.lonOffset = int64(field.value)
		}
	}
	for _, group := range groups {
		for field := range b.fields(group) {
			switch {
			case (field.number == 1 || field.number == 2) && v.node != nil:
				b.decodeNodes(field.bytes)
			case field.number == 3 && v.way != nil:
				b.decodeWay(field.bytes)
			}
		}
	}
	return b.err
}

var zstdDecoder, _ = zstd.NewReader(nil, zstd.WithDecoderMaxMemory(maxBlobBytes))

func (b *block) decompress(blob []byte) (data []byte, err error) {
	var size uint64
	var content field
	for field := range b.fields(blob) {
		if field.number == 2 {
			size = field.value
		} else {
			content = field
		}
	}
	switch {
	case b.err != nil || size > maxBlobBytes:
		return nil, errMalformed
	case content.number == 1:
		return content.bytes, nil
	case content.number == 3:
		var text io.Reader
		buffer := bytes.NewBuffer(make([]byte, 0, size+bytes.MinRead))
		if text, err = zlib.NewReader(bytes.NewReader(content.bytes)); err == nil {
			_, err = buffer.ReadFrom(io.LimitReader(text, maxBlobBytes+1))
		}
		data = buffer.Bytes()
	case content.number == 4:
		return nil, unusable(`its blocks are compressed with LZMA; "osmium cat" writes one with zlib`)
	case content.number == 6:
		var n int
		data = make([]byte, size)
		n, err = lz4.UncompressBlock(content.bytes, data)
		data = data[:n]
	case content.number == 7:
		data, err = zstdDecoder.DecodeAll(content.bytes, nil)
	}
	if err == nil && (data == nil || uint64(len(data)) != size) {
		err = errMalformed
	}
	return data, err
}

// decodeNodes takes a Node or a DenseNodes. They have the same fields, and one value is a list of one difference.
func (b *block) decodeNodes(message []byte) {
	var ids, lats, lons, keys, values, pairs []uint64
	for field := range b.fields(message) {
		switch field.number {
		case 1:
			ids = b.appendValues(ids, field)
		case 2:
			keys = b.appendValues(keys, field)
		case 3:
			values = b.appendValues(values, field)
		case 10:
			pairs = b.appendValues(pairs, field)
		case 8:
			lats = b.appendValues(lats, field)
		case 9:
			lons = b.appendValues(lons, field)
		}
	}
	first := len(b.nodes)
	b.nodes = b.appendNodes(b.nodes, ids, lats, lons)
	for i := first; i < len(b.nodes); i++ {
		// A DenseNodes has all its nodes' keys and values in turn, with a 0 after each node's.
		for ; len(pairs) >= 2 && pairs[0] != 0; pairs = pairs[2:] {
			keys, values = append(keys, pairs[0]), append(values, pairs[1])
		}
		b.nodes[i].barred = barredBy(b.tagsWith("barrier", keys, values))
		keys, values, pairs = keys[:0], values[:0], pairs[min(1, len(pairs)):]
	}
}

// tagsWith returns the tags that some places in the block's strings stand for, or nil unless they have a key.
func (b *block) tagsWith(wanted string, keys, values []uint64) tags {
	isUnknown := func(i uint64) bool { return i >= uint64(len(b.strings)) }
	if len(keys) != len(values) || slices.ContainsFunc(keys, isUnknown) || slices.ContainsFunc(values, isUnknown) {
		b.err = errMalformed
		return nil
	}
	if !slices.ContainsFunc(keys, func(key uint64) bool { return string(b.strings[key]) == wanted }) {
		return nil
	}
	all := tags{}
	for i, key := range keys {
		all[string(b.strings[key])] = string(b.strings[values[i]])
	}
	return all
}

func (b *block) decodeWay(message []byte) {
	w := way{isRoad: true}
	lists := map[protowire.Number][]uint64{}
	for field := range b.fields(message) {
		switch field.number {
		case 1:
			w.id = int64(field.value)
		case 4:
			for info := range b.fields(field.bytes) {
				w.isRoad = w.isRoad && !(info.number == 6 && info.value == 0) // not visible
			}
		case 2, 3, 8, 9, 10:
			lists[field.number] = b.appendValues(lists[field.number], field)
		}
	}
	all := b.tagsWith("highway", lists[2], lists[3])
	w.isRoad = w.isRoad && all != nil
	if w.isRoad {
		w.road, w.isRoad = roadOf(all)
	}
	if w.isRoad {
		w.use, w.nodes = useOf(all), b.appendNodes(nil, lists[8], lists[9], lists[10])
	}
	b.ways = append(b.ways, w)
}

// appendNodes adds up the differences in which ids and positions are stored. There may be no positions.
func (b *block) appendNodes(nodes []node, ids, lats, lons []uint64) []node {
	if len(lats) != len(lons) || len(lats) > 0 && len(lats) != len(ids) {
		b.err = errMalformed
		return nil
	}
	var n node
	var lat, lon int64
	nodes = slices.Grow(nodes, len(ids))
	for i := range ids {
		n.id += protowire.DecodeZigZag(ids[i])
		if len(lats) > 0 {
			lat, lon = lat+protowire.DecodeZigZag(lats[i]), lon+protowire.DecodeZigZag(lons[i])
			n.at, n.placed = grid.PointAt(1e-9*float64(b.lonOffset+b.granularity*lon), 1e-9*float64(b.latOffset+b.granularity*lat))
		}
		nodes = append(nodes, n)
	}
	return nodes
}
