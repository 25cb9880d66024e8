package httpapi

import (
	"net/http"
	"strconv"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/gateway"
	"github.com/gridline/gridline/internal/model/columns"
)

// maxText is more than the text of a full read of ordinary answers.
const maxText = 128 << 10

// eventFormat writes server-sent events.
type eventFormat struct {
	stream *stream
	single bool // it has one query, so each event's id can be exact
	text   []byte
}

func (f *eventFormat) begin() error {
	f.stream.w.Header().Set("Content-Type", "text/event-stream")
	f.stream.w.WriteHeader(http.StatusOK)
	return nil
}

func (f *eventFormat) showLife() error {
	f.warnIfIsolated()
	f.announcePause()
	if len(f.text) == 0 {
		f.text = append(f.text, ":\n\n"...)
	}
	return f.write()
}

func (f *eventFormat) gather() {}

func (f *eventFormat) warnIfIsolated() {
	if f.stream.isolated() {
		f.text = append(f.text, api.IsolatedComment+"\n\n"...)
	}
}

func (f *eventFormat) announcePause() {
	if s := f.stream; s.pacer != nil {
		s.pause = s.pacer.pause(time.Now())
		f.text = append(strconv.AppendInt(append(f.text, api.PauseComment...), s.pause.Milliseconds(), 10), "\n\n"...)
	}
}

// send takes several writes for long events, since the text is held for as long as the subscriber stalls.
func (f *eventFormat) send(events []gateway.Event, _ bool) error {
	if len(events) == 0 {
		return nil
	}
	var room [96]byte
	id := f.stream.offset.Append(room[:0])
	f.warnIfIsolated()
	for i := range events {
		if len(f.text) >= maxText {
			if err := f.write(); err != nil {
				return err
			}
		}
		if f.single {
			id = events[i].Offset().Append(room[:0])
		}
		f.text = append(append(append(f.text, "id: "...), id...), "\ndata: "...)
		f.text = append(events[i].AppendJSON(f.text), "\n\n"...)
	}
	f.announcePause()
	return f.write()
}

func (f *eventFormat) write() error {
	_, err := f.stream.Write(f.text)
	f.text = f.text[:0]
	return err
}

const (
	// A batch is sent once its columns have about batchBytes, which is 8,000 ordinary answers.
	batchBytes = 2 << 20
	// columnStreamBytes is the memory of a batch, with its room to grow, and of its compressor.
	columnStreamBytes = 2*batchBytes + 1<<20
	// batchGap is the least time between two batches that are not full. A batch costs both ends as much as a hundred answers do.
	batchGap = minKeepAliveMS * time.Millisecond
	// mostBatchGap is how long answers wait for their batch to fill, while more answers keep coming.
	mostBatchGap = 100 * time.Millisecond
)

// columnFormat writes Arrow record batches.
type columnFormat struct {
	stream    *stream
	batches   *columns.Writer
	converter gateway.Converter
	bytes     int            // of the batch that is being gathered
	offset    gateway.Offset // from before it
	sent      time.Time      // the last batch with answers
	encoded   [][]byte       // the batches of a large table that are being sent
}

func (f *columnFormat) begin() error {
	f.stream.w.Header().Set("Content-Type", api.ArrowStream)
	return f.showLife()
}

func (f *columnFormat) showLife() error {
	f.offset = f.stream.offset
	return f.write()
}

func (f *columnFormat) send(events []gateway.Event, more bool) error {
	if f.bytes == 0 {
		f.offset = f.stream.offset
	}
	for i := range events {
		f.bytes += f.batches.Add(f.converter.Answer(&events[i]))
	}
	if err := f.sendTable(); err != nil {
		return err
	}
	if f.bytes == 0 || more && f.bytes < batchBytes && time.Since(f.sent) < mostBatchGap {
		return nil
	}
	f.sent = time.Now()
	return f.write()
}

func (f *columnFormat) gather() { time.Sleep(batchGap - time.Since(f.sent)) }

func (f *columnFormat) write() error {
	f.bytes = 0
	return f.batches.Flush(f.mark())
}

func (f *columnFormat) mark() columns.Mark {
	return columns.Mark{EventID: string(f.offset.Append(nil)), Isolated: f.stream.isolated()}
}
