package columns

import (
	"cmp"
	"errors"
	"io"
	"runtime"
	"slices"
	"strconv"
	"sync"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/array"
	"github.com/apache/arrow-go/v18/arrow/ipc"

	"github.com/gridline/gridline/api"
)

var schema = sync.OnceValue(func() *arrow.Schema {
	columns := new(table).layout()
	columns.reset()
	return arrow.NewSchema(columns.data().DataType().(*arrow.StructType).Fields(), nil)
})

// A Writer gathers answers into batches.
type Writer struct {
	table
	columns   structs
	stream    *ipc.Writer
	to        copier
	began     bool
	emptyMark Mark // of the batch that the copier has
}

// A copier can keep what passes through it.
type copier struct {
	io.Writer
	on     bool
	copied []byte
}

func (c *copier) Write(b []byte) (int, error) {
	if c.on {
		c.copied = append(c.copied, b...)
	}
	return c.Writer.Write(b)
}

// NewWriter writes nothing until the first Flush.
func NewWriter(to io.Writer) *Writer {
	w := &Writer{to: copier{Writer: to}}
	w.stream = ipc.NewWriter(&w.to, ipc.WithSchema(schema()))
	w.columns = w.layout()
	w.columns.reset()
	return w
}

// Add copies an answer into the next batch. It returns about how many bytes that takes.
func (w *Writer) Add(a *api.Answer) (bytes int) {
	const row, item = 224, 14
	w.add(a)
	return row + len(a.Query) + len(a.Segment) + len(a.NetworkVersion) + len(a.Reason) + item*(len(a.Values)+len(a.Above)+len(a.Missing)+len(a.Doubt))
}

// Flush writes a batch, even if it has no answers. An empty batch is a keep-alive, and is not encoded again if it is the same as the last one.
func (w *Writer) Flush(m Mark) error {
	empty := w.query.rows() == 0
	if empty && w.to.on && m == w.emptyMark {
		_, err := w.to.Writer.Write(w.to.copied)
		return err
	}
	w.to.on, w.to.copied, w.emptyMark = empty && w.began, w.to.copied[:0], m // the first batch comes with the schema
	w.began = true
	defer w.columns.reset()
	arrays := make([]arrow.Array, len(w.columns))
	for i, c := range w.columns {
		arrays[i] = array.MakeFromData(c.data())
	}
	metadata := arrow.NewMetadata([]string{eventIDKey, isolatedKey}, []string{m.EventID, strconv.FormatBool(m.Isolated)})
	return w.stream.Write(array.NewRecordBatchWithMetadata(schema(), arrays, int64(w.query.rows()), metadata))
}

// A Reader reads what a Writer wrote.
type Reader struct {
	table
	columns    structs
	from       io.Reader
	stream     *ipc.Reader
	next, rows int
	memory     blocks

	batch arrow.RecordBatch // that is being read
	ahead chan error        // unless it is nil, the next batch is on its way
}

// aheadFrom is the rows of a batch after which the next is received and decompressed while its own are read. That takes as long as they do.
const aheadFrom = 2048

// NewReader reads nothing until the first NextBatch.
func NewReader(from io.Reader) *Reader {
	r := &Reader{from: from}
	r.columns = r.layout()
	return r
}

// NextBatch waits for the whole of the next batch. The source may be read again before the next call, until it fails.
func (r *Reader) NextBatch() (m Mark, err error) {
	if r.ahead != nil {
		err, r.ahead = <-r.ahead, nil
	} else {
		err = r.receive()
	}
	if err != nil {
		return m, err
	}
	if r.batch != nil {
		r.batch.Release()
	}
	batch := r.stream.RecordBatch()
	batch.Retain()
	r.batch = batch
	if batch.NumRows() >= aheadFrom {
		ahead := make(chan error, 1)
		r.ahead = ahead
		go func() { ahead <- r.receive() }()
	}
	for i, c := range r.columns {
		c.load(batch.Column(i).Data())
	}
	r.next, r.rows, r.memory.segments = 0, int(batch.NumRows()), ""
	metadata := batch.(arrow.RecordBatchWithMetadata).Metadata().ToMap()
	return Mark{EventID: metadata[eventIDKey], Isolated: metadata[isolatedKey] == "true"}, nil
}

func (r *Reader) receive() (err error) {
	if r.stream == nil {
		if r.stream, err = open(r.from); err != nil {
			return err
		}
	}
	if !r.stream.Next() {
		return cmp.Or(r.stream.Err(), io.EOF)
	}
	return nil
}

// A recycler gives a batch the memory of an earlier one, which need not be cleared since all of it is read into.
type recycler struct{ freed sync.Pool }

var bodies recycler

func (r *recycler) Allocate(size int) []byte {
	if b, _ := r.freed.Get().(*[]byte); b != nil && cap(*b) >= size && cap(*b) <= 4*size {
		return (*b)[:size]
	}
	return make([]byte, size, size+size/8)
}

func (r *recycler) Reallocate(size int, b []byte) []byte {
	grown := r.Allocate(size)
	copy(grown, b)
	return grown
}

func (r *recycler) Free(b []byte) { r.freed.Put(&b) }

func open(from io.Reader) (*ipc.Reader, error) {
	stream, err := ipc.NewReader(from, ipc.WithAllocator(&bodies))
	if err != nil {
		return nil, err
	}
	got, want := stream.Schema().Fields(), schema().Fields()
	if !slices.EqualFunc(got[:min(len(got), len(want))], want, arrow.Field.Equal) {
		return nil, errors.New("the stream does not have the columns of answers")
	}
	return stream, nil
}

// Left returns how many of the batch's answers are still to be read.
func (r *Reader) Left() int { return r.rows - r.next }

// Read sets a to the batch's next answer, which the caller may keep. The query's id is returned apart, and is
// valid until NextBatch, so that a caller who knows the query need not make a string of it again.
func (r *Reader) Read(a *api.Answer) (query []byte) {
	r.next++
	r.read(r.next-1, a, &r.memory)
	return r.query.at(r.next - 1)
}

// ReadAll appends the batch's other answers, as Read would. Query returns the query of each, by how many follow it.
// A row takes longer to make than to receive, so those of a large batch are made side by side.
func (r *Reader) ReadAll(answers []api.Answer) []api.Answer {
	const rowsOfPart, mostWorkers = 512, 4
	first, before, rows := r.next, len(answers), r.Left()
	answers, r.next = slices.Grow(answers, rows)[:before+rows], r.rows
	read := func(from, to int, memory *blocks) {
		for i := from; i < to; i++ {
			r.read(first+i, &answers[before+i], memory)
		}
	}
	workers := min(rows/rowsOfPart, mostWorkers, runtime.GOMAXPROCS(0))
	if workers < 2 {
		read(0, rows, &r.memory)
		return answers
	}
	var parts sync.WaitGroup
	for i := 1; i < workers; i++ {
		own := blocks{segments: r.memory.segments}
		parts.Go(func() { read(i*rows/workers, (i+1)*rows/workers, &own) })
	}
	read(0, rows/workers, &r.memory)
	parts.Wait()
	return answers
}

// Query returns the query id of an answer, which is named by how many answers follow it in the batch. The result is valid until NextBatch.
func (r *Reader) Query(after int) []byte { return r.query.at(r.rows - 1 - after) }
