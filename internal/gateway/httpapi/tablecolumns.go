package httpapi

import (
	"bytes"
	"net/http"
	"runtime"
	"slices"
	"strings"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/gridline/gridline/internal/gateway"
	"github.com/gridline/gridline/internal/model/columns"
	"github.com/gridline/gridline/internal/model/table"
	"github.com/gridline/gridline/internal/quantile/parallel"
	"github.com/gridline/gridline/internal/roads"
)

// A million rows are 340 MB of columns, which would take one core a second to make and compress. So a large table's batches are made
// side by side, each as Zstandard frames of its own. Most columns are the same in every batch, and those are compressed once.

const (
	rowsPerBatch = table.PieceSegments
	// So many batches are made at a time, and then the stream's other queries have a turn. Uncompressed, they would hold too much memory.
	batchesAtOnce, plainBatchesAtOnce = 12, 1
)

// batchEncoders are shared by all streams. They leave a core for the answers that come meanwhile.
var batchEncoders = sync.OnceValue(func() chan *batchEncoder {
	free := make(chan *batchEncoder, min(max(runtime.GOMAXPROCS(0)-1, 1), batchesAtOnce))
	for range cap(free) {
		free <- new(batchEncoder)
	}
	return free
})

// sendTable writes the next part of a large table, if one waits.
func (f *columnFormat) sendTable() error {
	compressed, _ := f.stream.w.(*zstdResponse)
	batches := plainBatchesAtOnce
	if compressed != nil {
		batches = batchesAtOnce
	}
	whole, segments, left := f.stream.rows.Take(batches * rowsPerBatch)
	if len(segments) == 0 {
		return nil
	}
	if f.bytes > 0 {
		if err := f.write(); err != nil {
			return err
		}
	}
	parts, mark := slices.Collect(slices.Chunk(segments, rowsPerBatch)), f.mark()
	f.encoded = append(f.encoded, make([][]byte, batches-len(f.encoded))...)
	if compressed != nil {
		compressed.passThrough()
		defer compressed.compressAgain()
	}
	var err error
	parallel.InOrder(cap(batchEncoders()), len(parts), func(i int) {
		e := <-batchEncoders()
		defer func() { batchEncoders() <- e }()
		after := left + len(segments) - i*rowsPerBatch - len(parts[i])
		f.encoded[i] = e.encode(f.encoded[i][:0], &whole, parts[i], after, mark, compressed != nil)
	}, func(i int) {
		if err == nil {
			_, err = f.stream.Write(f.encoded[i])
		}
	})
	return err
}

// A batchEncoder makes record batches that can be put into any stream of columns.
type batchEncoder struct {
	rows      gateway.RowReader
	converter gateway.Converter
	event     gateway.Event
	batches   *columns.Writer
	zstd      *zstd.Encoder

	out        []byte
	compresses bool
	small      []byte         // writes that wait to be compressed together
	buffers    []packedBuffer // the large writes of the last batch, in order
	next       int
}

type packedBuffer struct{ plain, frame []byte }

// encode appends the batch of some segments. after is how many more segments the window has.
func (e *batchEncoder) encode(out []byte, whole *gateway.Event, segments []roads.Segment, after int, mark columns.Mark, compress bool) []byte {
	if e.batches == nil {
		e.zstd, _ = zstd.NewWriter(nil, append(slices.Clip(zstdOptions), zstd.WithEncoderCRC(false))...) // which are valid
		e.batches = columns.NewWriter(e)
		_ = e.batches.Flush(columns.Mark{}) // Its stream has the schema already.
	}
	for i, s := range segments {
		e.rows.Read(whole, s, &e.event)
		e.event.Row.Left = int32(after + len(segments) - 1 - i)
		e.batches.Add(e.converter.Answer(&e.event))
	}
	e.out, e.compresses, e.next = out, compress, 0
	_ = e.batches.Flush(mark) // to memory
	e.packSmall()
	out, e.out, e.event.Query, e.event.Row = e.out, nil, nil, gateway.Row{}
	return out
}

// Write is called once for each buffer of a column.
func (e *batchEncoder) Write(b []byte) (int, error) {
	const large = 4 << 10
	switch {
	case !e.compresses:
		e.out = append(e.out, b...)
	case len(b) < large:
		e.small = append(e.small, b...)
	default:
		e.packSmall()
		if e.next == len(e.buffers) {
			e.buffers = append(e.buffers, packedBuffer{})
		}
		last := &e.buffers[e.next]
		if !bytes.Equal(last.plain, b) {
			last.plain, last.frame = append(last.plain[:0], b...), e.zstd.EncodeAll(b, last.frame[:0])
		}
		e.out, e.next = append(e.out, last.frame...), e.next+1
	}
	return len(b), nil
}

func (e *batchEncoder) packSmall() {
	if len(e.small) > 0 {
		e.out, e.small = e.zstd.EncodeAll(e.small, e.out), e.small[:0]
	}
}

var zstdOptions = []zstd.EOption{zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1), zstd.WithLowerEncoderMem(true), zstd.WithWindowSize(128 << 10)}

// A zstdResponse compresses a stream, and can take frames that were compressed elsewhere.
type zstdResponse struct {
	http.ResponseWriter
	encoder *zstd.Encoder
	passes  bool
	failure error
}

// acceptsZstd is true only where the header names it without a weight, as every client of this stream does.
func acceptsZstd(r *http.Request) bool {
	return slices.Contains(strings.Split(strings.ReplaceAll(r.Header.Get("Accept-Encoding"), " ", ""), ","), "zstd")
}

func newZstdResponse(w http.ResponseWriter) *zstdResponse {
	w.Header().Set("Content-Encoding", "zstd")
	w.Header().Add("Vary", "Accept-Encoding")
	encoder, _ := zstd.NewWriter(w, zstdOptions...)
	return &zstdResponse{ResponseWriter: w, encoder: encoder}
}

func (w *zstdResponse) Write(b []byte) (int, error) {
	switch {
	case w.failure != nil:
		return 0, w.failure
	case w.passes:
		return w.ResponseWriter.Write(b)
	}
	return w.encoder.Write(b)
}

// passThrough ends the frame. Writes are then whole frames, until compressAgain.
func (w *zstdResponse) passThrough() { w.passes, w.failure = true, w.encoder.Close() }

func (w *zstdResponse) compressAgain() {
	w.passes = false
	w.encoder.Reset(w.ResponseWriter)
}

// FlushError is called by http.ResponseController.
func (w *zstdResponse) FlushError() error {
	if err := w.encoder.Flush(); err != nil {
		return err
	}
	return http.NewResponseController(w.ResponseWriter).Flush()
}

func (w *zstdResponse) Unwrap() http.ResponseWriter { return w.ResponseWriter }
