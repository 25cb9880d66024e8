package httpapi

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"net/http"
	"slices"

	"github.com/danielgtaylor/huma/v2"

	"github.com/gridline/gridline/internal/gateway"
)

// streamList replies with a JSON object whose first list, which is empty in frame, is written a chunk of places at a time.
func streamList(ctx context.Context, frame any, places []found, write func(*listWriter, []found) error) (*huma.StreamResponse, error) {
	// A reader that stalls keeps the queries in memory, even once they are deleted. A segment takes only its place in the list.
	const perSegment = 80
	bytes := 0
	for _, p := range places {
		if p.Map == nil {
			bytes += itemBytes(len(p.Query.Request))
		} else {
			bytes += perSegment
		}
	}
	if err := reserve(ctx, bytes); err != nil {
		return nil, err
	}
	return streamItems(frame, slices.Collect(slices.Chunk(places, listChunk)), write)
}

// streamItems replies with a JSON object whose first list, which is empty in frame, is written from some items.
func streamItems[T any](frame any, items []T, write func(*listWriter, T) error) (*huma.StreamResponse, error) {
	text, err := json.Marshal(frame)
	inList := bytes.IndexByte(text, ']')
	return &huma.StreamResponse{Body: func(ctx huma.Context) {
		ctx.SetHeader("Content-Type", "application/json")
		out := listWriter{to: bufio.NewWriterSize(ctx.BodyWriter(), 32<<10)}
		_, _ = out.to.Write(text[:inList]) // the writer keeps its first error
		for _, item := range items {
			if write(&out, item) != nil {
				panic(http.ErrAbortHandler)
			}
		}
		_, _ = out.to.Write(append(text[inList:], '\n'))
		_ = out.to.Flush()
	}}, err
}

// A listWriter writes the items of a JSON list.
type listWriter struct {
	to        *bufio.Writer
	separator string
}

func (w *listWriter) add(item []byte) error {
	_, _ = w.to.WriteString(w.separator)
	w.separator = ","
	_, err := w.to.Write(item)
	return err
}

func (w *listWriter) marshal(item any) error {
	if err := w.add(nil); err != nil {
		return err
	}
	return marshal(w.to, item)
}

// figureBytes is the memory of the values and shares of one of a query's answers.
func figureBytes(q *gateway.Query) int { return 80 * (len(q.Quantiles) + len(q.Thresholds)) }

// latestOf returns the newest answer of each given place that has an answer.
func (b *backend) latestOf(ctx context.Context, places []found) ([]shown, error) {
	bytes := 0
	for _, p := range places {
		bytes += itemBytes(figureBytes(p.Query))
	}
	if err := reserve(ctx, bytes); err != nil {
		return nil, err
	}
	answers := make([]shown, 0, len(places))
	reader := latestReader{backend: b}
	for some := range slices.Chunk(places, listChunk) {
		if err := reader.read(some); err != nil {
			return nil, err
		}
		room := make([]gateway.Converter, len(some))
		for i := range some {
			if s := reader.shown(i, &room[i]); s.answer != nil {
				answers = append(answers, s)
			}
		}
	}
	return answers, nil
}

// itemBytes is the memory of one item of a reply, given the part of its text that varies.
func itemBytes(varying int) int {
	const fixed, copies = 400, 3 // the item, and its text in a buffer that has grown by doubling
	return copies * (fixed + varying)
}

// listChunk places are read while the node's lock is held once, so that a long list delays no answers.
const listChunk = 500
