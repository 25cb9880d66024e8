package client

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strconv"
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
	ctx         context.Context
	cancel      context.CancelCauseFunc
	body        io.ReadCloser
	opened      time.Time
	silence     time.Duration
	watchdog    *watchdog
	pausedUntil time.Time // as the gateway has announced

	resumed    bool
	positioned bool    // its request had each query's position
	lastID     *[]byte // the subscription's, from which it can resume

	// The stream is of one kind or the other.
	lines   *bufio.Scanner
	id      []byte // of the event being read
	columns *columns.Reader
}

func (l *link) begin(r reply, queries int) {
	l.body, l.opened = r, time.Now()
	var stream io.Reader = l
	if r.header.Get("Content-Encoding") == "zstd" {
		stream, _ = zstd.NewReader(l, zstd.WithDecoderConcurrency(1)) // which starts no goroutine, and fails only for a bad option
	}
	if r.header.Get("Content-Type") == api.ArrowStream {
		l.columns = columns.NewReader(stream)
	} else {
		l.lines = bufio.NewScanner(stream)
		l.lines.Buffer(make([]byte, min(queries, 128)<<11), 1<<20)
		l.lines.Split(wholeLines)
	}
}

// wholeLines drops a line that a failure has cut short.
func wholeLines(text []byte, _ bool) (int, []byte, error) { return bufio.ScanLines(text, false) }

// Read counts only the time spent waiting for the gateway as silence, not the time that the caller takes over its answers.
func (l *link) Read(p []byte) (int, error) {
	l.watchdog.start(max(0, time.Until(l.pausedUntil)), l.silence)
	n, err := l.body.Read(p)
	l.watchdog.stop(n > 0)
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
	if !l.lines.Scan() {
		return nil, false, fmt.Errorf("reading answers: %w", cmp.Or(l.lines.Err(), io.EOF))
	}
	line := l.lines.Bytes()
	if id, ok := bytes.CutPrefix(line, []byte("id: ")); ok {
		l.id = append(l.id[:0], id...)
	} else if data, ok := bytes.CutPrefix(line, []byte("data: ")); ok {
		if q, err = p.parse(data, a); err == nil {
			*l.lastID = append((*l.lastID)[:0], l.id...)
		}
	} else if text, ok := bytes.CutPrefix(line, []byte(api.PauseComment)); ok {
		millis, _ := strconv.Atoi(string(text))
		l.pausedUntil = time.Now().Add(time.Duration(millis)*time.Millisecond - l.silence/4) // when a keep-alive would last have come
	}
	return q, string(line) == api.IsolatedComment, err
}

func (l *link) buffered() bool { return l.columns != nil && l.columns.Left() > 0 }

func (l *link) close() {
	l.cancel(nil)
	l.body.Close()
}
