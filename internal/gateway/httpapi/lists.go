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
	"github.com/gridline/gridline/internal/platform/node"
)

// streamList replies with a JSON object whose first list, which is empty in frame, is written a chunk of queries at a time.
func streamList(ctx context.Context, frame any, queries []*gateway.Query, write func(*listWriter, []*gateway.Query) error) (*huma.StreamResponse, error) {
	// A reader that stalls keeps the queries in memory, even once they are deleted.
	if err := reserveList(ctx, queries, func(q *gateway.Query) int { return len(q.Request) }); err != nil {
		return nil, err
	}
	return streamItems(frame, slices.Collect(slices.Chunk(queries, listChunk)), write)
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

// latestOf returns the newest answers of those of some queries that have one.
func (b *backend) latestOf(ctx context.Context, queries []*gateway.Query) ([]shown, error) {
	if err := reserveList(ctx, queries, figureBytes); err != nil {
		return nil, err
	}
	answers := make([]shown, 0, len(queries))
	reader := latestReader{backend: b}
	for some := range slices.Chunk(queries, listChunk) {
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

// reserveList reserves the memory for a reply with an item for each query, given the part of its text that varies.
func reserveList(ctx context.Context, queries []*gateway.Query, varying func(*gateway.Query) int) error {
	const fixed, copies = 400, 3 // the item, and its text in a buffer that has grown by doubling
	bytes := 0
	for _, q := range queries {
		bytes += fixed + varying(q)
	}
	return reserve(ctx, copies*bytes)
}

const listChunk = 500

// inChunks calls f for each query with the node's lock held. It lets go of the lock often, so that a long list delays no answers.
func (b *backend) inChunks(queries []*gateway.Query, f func(i int)) (err error) {
	for first := 0; first < len(queries) && err == nil; first += listChunk {
		err = b.do(func(node.Now) error {
			for i := first; i < min(first+listChunk, len(queries)); i++ {
				f(i)
			}
			return nil
		})
	}
	return err
}
