package compression

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"
	"golang.org/x/sys/unix"

	"github.com/gridline/gridline/internal/model/bitpack"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/packed"
	"github.com/gridline/gridline/internal/model/reading"
)

// A codec is one group's encoder and decoder. The encoder is given the entries in order.
type codec struct {
	encode func(dst, entry []byte, round int) []byte
	decode func(dst, compressed []byte) []byte
}

type design struct {
	name string
	new  func(*grid.Grid) codec
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

var (
	zstdEncoder = must(zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1), zstd.WithAllLitEntropyCompression(true)))
	zstdDecoder = must(zstd.NewReader(nil, zstd.WithDecoderConcurrency(1)))
)

func withZstd(*grid.Grid) codec {
	return codec{
		func(dst, b []byte, _ int) []byte { return zstdEncoder.EncodeAll(b, dst) },
		func(dst, b []byte) []byte { return must(zstdDecoder.DecodeAll(b, dst)) },
	}
}

// withS2 finds the vehicles' ids in the entry of a second before, which it uses as S2's dictionary.
func withS2(*grid.Grid) codec {
	var sent, received [rounds][]byte
	dictionary := func(entry []byte) *s2.Dict { return s2.MakeDict(append(make([]byte, 16), entry...), nil) }
	decoded := 0
	return codec{
		func(dst, b []byte, round int) []byte {
			dst = dictionary(sent[round%rounds]).Encode(dst[:cap(dst)], b)
			sent[round%rounds] = b
			return dst
		},
		func(dst, b []byte) []byte {
			last := &received[decoded%rounds]
			dst = must(dictionary(*last).Decode(dst[:cap(dst)], b))
			*last = append((*last)[:0], dst...)
			decoded++
			return dst
		},
	}
}

// withColumns needs no state. It sorts a batch by position, writes the gaps between positions, and bit-packs each field.
func withColumns(*grid.Grid) codec {
	var records []packed.Record
	var columns [5]bitpack.Column
	encode := func(dst, entry []byte, _ int) []byte {
		for len(entry) > 0 {
			var b packed.Batch
			b, entry, _ = packed.CutBatch(entry)
			records = records[:0]
			for i := range b.Len() {
				records = append(records, b.At(i))
			}
			slices.SortFunc(records, func(a, b packed.Record) int { return cmp.Compare(a.Fields, b.Fields) })
			dst = binary.AppendUvarint(binary.AppendUvarint(binary.AppendUvarint(dst, uint64(b.Second())), uint64(b.Block())), uint64(b.Len()))
			var previous packed.Record
			for chunk := range slices.Chunk(records, bitpack.MaxLen) {
				for i, r := range chunk {
					columns[0][i] = uint32(r.Fields>>packed.XShift - previous.Fields>>packed.XShift)
					columns[1][i] = bitpack.Zigzag(uint32(uint16(r.Fields>>packed.YShift)) - uint32(uint16(previous.Fields>>packed.YShift)))
					columns[2][i] = uint32(r.Fields>>packed.SpeedBits) % 1024
					columns[3][i] = uint32(r.Speed())
					columns[4][i] = uint32(r.Attributes)
					dst = binary.LittleEndian.AppendUint64(dst, r.Vehicle)
					previous = r
				}
				for c := range columns {
					dst = bitpack.Append(dst, columns[c][:len(chunk)])
				}
			}
		}
		return dst
	}
	decode := func(dst, compressed []byte) []byte {
		for r := (bitpack.Reader{Rest: compressed}); len(r.Rest) > 0; {
			b := packed.NewBatch(dst[len(dst):], 0, 0)
			binary.LittleEndian.PutUint64(b, r.Uvarint())
			binary.LittleEndian.PutUint32(b[8:], uint32(r.Uvarint()))
			var x, y uint32
			for left := int(r.Uvarint()); left > 0; left -= bitpack.MaxLen {
				n := min(left, bitpack.MaxLen)
				vehicles := r.Bytes(8 * n)
				for c := range columns {
					r.Column(columns[c][:n])
				}
				for i := range n {
					x += columns[0][i]
					y += bitpack.Unzigzag(columns[1][i])
					b = b.Append(packed.Record{
						Vehicle:    binary.LittleEndian.Uint64(vehicles[8*i:]),
						Fields:     uint64(x)<<packed.XShift | uint64(y)<<packed.YShift | uint64(columns[2][i]<<packed.SpeedBits|columns[3][i]),
						Attributes: reading.Attributes(columns[4][i]),
					})
				}
			}
			dst = append(dst, b...)
		}
		return dst
	}
	return codec{encode, decode}
}

// BenchmarkEntries has the designs that lost. BenchmarkAReading in internal/station/ledger has the program's.
func BenchmarkEntries(b *testing.B) {
	designs := []design{
		{"zstd", withZstd}, {"s2-previous-second", withS2}, {"columns", withColumns},
	}
	for _, w := range workloads {
		for _, d := range designs {
			b.Run(w.name+"/"+d.name, func(b *testing.B) { measure(b, w.get(), d) })
		}
	}
}

// measure takes the groups in turn in each round, as a machine with many stations does, so that caches are not warm.
func measure(b *testing.B, w *workload, d design) {
	var encoding, decoding time.Duration
	var compressed, decoded [stations][]byte
	size := 0
	for b.Loop() {
		var codecs [stations]codec
		for g := range codecs {
			codecs[g] = d.new(w.grid())
		}
		for round := range seconds * rounds {
			start := cpuTime()
			for g, c := range codecs {
				compressed[g] = c.encode(compressed[g][:0], w.logs[g][round], round)
				size += len(compressed[g])
			}
			middle := cpuTime()
			for g, c := range codecs {
				decoded[g] = c.decode(decoded[g][:0], compressed[g])
			}
			encoding += middle - start
			decoding += cpuTime() - middle
			for g := range codecs {
				if given := w.logs[g][round]; len(decoded[g]) != len(given) || !bytes.Equal(digest(decoded[g]), digest(given)) {
					b.Fatal("an entry was decoded wrongly")
				}
			}
		}
	}
	report(b, w.readings, size, encoding, decoding)
}

// digest does not depend on the order of records.
func digest(entry []byte) []byte {
	var sum uint64
	for len(entry) > 0 {
		var b packed.Batch
		b, entry, _ = packed.CutBatch(entry)
		for i := range b.Len() {
			r := b.At(i)
			sum += (r.Vehicle | 1) * (r.Fields + uint64(r.Attributes) + uint64(b.Second()) + uint64(b.Block()))
		}
	}
	return binary.AppendUvarint(nil, sum)
}

func report(b *testing.B, readings, size int, encoding, decoding time.Duration) {
	n := float64(b.N * readings)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(size)/n, "bytes")
	b.ReportMetric(float64(encoding)/n, "encode-ns")
	b.ReportMetric(float64(decoding)/n, "decode-ns")
}

func cpuTime() time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &t)
	return time.Duration(t.Nano())
}
