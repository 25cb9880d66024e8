package client

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/columns"
)

var (
	errSilent   = errors.New("the gateway fell silent")
	errIsolated = errors.New("the gateway is out of touch with the mergers")
)

// A link is one connection's stream of answers.
type link struct {
	ctx      context.Context
	cancel   context.CancelCauseFunc
	body     io.ReadCloser
	opened   time.Time
	silence  time.Duration
	watchdog *time.Timer

	resumed    bool
	positioned bool    // its request had each query's position
	lastID     *[]byte // the subscription's, from which it can resume

	// The stream is of one kind or the other.
	lines   *bufio.Reader
	id      []byte // of the event being read
	columns *columns.Reader
}

func (l *link) begin(r reply) {
	l.body, l.opened = r, time.Now()
	var stream io.Reader = l
	if r.header.Get("Content-Encoding") == "zstd" {
		stream, _ = zstd.NewReader(l, zstd.WithDecoderConcurrency(1)) // which starts no goroutine, and fails only for a bad option
	}
	if r.header.Get("Content-Type") == api.ArrowStream {
		l.columns = columns.NewReader(stream)
	} else {
		l.lines = bufio.NewReaderSize(stream, 256<<10)
	}
}

// Read counts only the time spent waiting for the gateway as silence, not the time that the caller takes over its answers.
func (l *link) Read(p []byte) (int, error) {
	l.watchdog.Reset(l.silence)
	n, err := l.body.Read(p)
	l.watchdog.Stop()
	if err != nil && l.ctx.Err() != nil {
		err = context.Cause(l.ctx)
	}
	return n, err
}

// read takes the next piece of the stream. If that is an answer, it returns its query. It may instead say that the gateway is isolated.
func (l *link) read(p *parser, a *api.Answer) (q *seenQuery, isolated bool, err error) {
	switch {
	case l.columns == nil:
		return l.readLine(p, a)
	case l.columns.Left() > 0:
		return p.name(l.columns.Read(a), a), false, nil
	}
	mark, err := l.columns.NextBatch()
	if err != nil {
		return nil, false, fmt.Errorf("reading answers: %w", err)
	}
	*l.lastID = append((*l.lastID)[:0], mark.EventID...)
	return nil, mark.Isolated, nil
}

// readLine relies on a gateway writing an event as its id and then one line of data.
func (l *link) readLine(p *parser, a *api.Answer) (q *seenQuery, isolated bool, err error) {
	line, err := l.lines.ReadSlice('\n')
	if err != nil {
		return nil, false, fmt.Errorf("reading answers: %w", err)
	}
	line = line[:len(line)-1]
	if id, ok := bytes.CutPrefix(line, []byte("id: ")); ok {
		l.id = append(l.id[:0], id...)
	} else if data, ok := bytes.CutPrefix(line, []byte("data: ")); ok {
		if q, err = p.parse(data, a); err == nil {
			*l.lastID = append((*l.lastID)[:0], l.id...)
		}
	}
	return q, string(line) == api.IsolatedComment, err
}

func (l *link) buffered() bool { return l.columns != nil && l.columns.Left() > 0 }

func (l *link) close() {
	l.cancel(nil)
	l.body.Close()
}
