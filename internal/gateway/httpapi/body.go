package httpapi

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"net/http"
	"sync"

	"github.com/danielgtaylor/huma/v2"

	"github.com/gridline/gridline/internal/platform/access"
)

// A bodyInTurn lets the gateway decode only one large body at a time. It waits for its turn when it has been read to the end,
// first among its token's bodies, so that no token has more than one in the queue. Until then it counts against the token's quota.
type bodyInTurn struct {
	io.ReadCloser
	principal      *access.Principal
	turn           *sync.Mutex
	reserved, read int
	hasTurn        bool

	marks              string // each of these characters begins a value that takes memory to decode
	values, mostValues int    // mostValues is 0 for no limit
	ofNull             int    // how many letters of null have just been read
}

// valueBytes is about what one value of a malformed body takes, since the validator keeps an error for each.
const valueBytes = 300

// limitValues refuses the body as too large once it has more values than could be decoded in some memory. A body that is not checked
// against the schema is decoded straight into its type, where only objects are large, and nulls in their place.
func (b *bodyInTurn) limitValues(memory int, checked bool) {
	b.marks, b.mostValues = "{", memory/valueBytes
	if checked {
		b.marks = "{[,"
	}
}

// bodyKey finds the bodyInTurn in a request's context.
type bodyKey struct{}

// bodyBytes is the length of a request's body or, if that is not announced, the longest that its token may send.
func bodyBytes(r *http.Request, p *access.Principal) int {
	if r.ContentLength < 0 {
		return cmp.Or(p.Limits.BodyBytes, maxQueryBytes)
	}
	return int(r.ContentLength)
}

// reserveBody reserves memory for the text of a request's body, before it is read. The values decoded from it can be a hundred times as
// large, so they are measured and reserved later, when the request has its turn to decode.
func reserveBody(r *http.Request, p *access.Principal) error {
	const copies = 2 // the text, and what the handler makes of it
	return reserve(r.Context(), copies*bodyBytes(r, p))
}

func newBodyInTurn(r *http.Request, p *access.Principal, turn *sync.Mutex) (*bodyInTurn, error) {
	b := &bodyInTurn{ReadCloser: r.Body, principal: p, turn: turn, reserved: bodyBytes(r, p)}
	return b, p.Acquire(access.BodyBytes, b.reserved)
}

func (b *bodyInTurn) Read(to []byte) (int, error) {
	const small, few = 16 << 10, 256 // bytes and values, beyond either of which a body is large
	n, err := b.ReadCloser.Read(to)
	for _, mark := range []byte(b.marks) {
		b.values += bytes.Count(to[:n], []byte{mark})
	}
	if b.marks == "{" {
		b.countNulls(to[:n])
	}
	if b.mostValues > 0 && b.values > b.mostValues {
		return 0, &http.MaxBytesError{Limit: int64(b.read)}
	}
	b.read += n
	if err != nil && (b.read > small || b.values > few) && !b.hasTurn {
		b.principal.Decoding.Lock()
		b.turn.Lock()
		b.hasTurn = true
	}
	return n, err
}

func (b *bodyInTurn) countNulls(text []byte) {
	const null = "null"
	for _, c := range text {
		if c != null[b.ofNull] {
			b.ofNull = 0
		} else {
			b.ofNull++
			if b.ofNull == len(null) {
				b.values, b.ofNull = b.values+1, 0
			}
		}
	}
}

// decoded ends the body's turn, and gives back its quota. It may be called again.
func (b *bodyInTurn) decoded() {
	if b.hasTurn {
		b.turn.Unlock()
		b.principal.Decoding.Unlock()
	}
	b.principal.Release(access.BodyBytes, b.reserved)
	b.hasTurn, b.reserved = false, 0
}

// endTurn says that a request's body, if it has one, has been decoded.
func endTurn(ctx context.Context) {
	if body, ok := ctx.Value(bodyKey{}).(*bodyInTurn); ok {
		body.decoded()
	}
}

// endTurnBeforeReply gives up a request's turn to decode before the reply is written. A body that is refused reaches no handler that would
// do so, and its sender may never read the refusal.
func endTurnBeforeReply(ctx huma.Context, _ string, reply any) (any, error) {
	endTurn(ctx.Context())
	return reply, nil
}

// A lateRefusal holds back the text of a refusal until the handler has returned. A client that
// never reads it would otherwise keep all the validator's errors in memory, outside any turn.
type lateRefusal struct {
	http.ResponseWriter
	text *bytes.Buffer // nil unless the status is a refusal
}

func (w *lateRefusal) WriteHeader(status int) {
	w.ResponseWriter.WriteHeader(status)
	if status >= http.StatusBadRequest {
		w.text = new(bytes.Buffer)
	}
}

func (w *lateRefusal) Write(b []byte) (int, error) {
	if w.text != nil {
		return w.text.Write(b)
	}
	return w.ResponseWriter.Write(b)
}

func (w *lateRefusal) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w *lateRefusal) send() {
	if w.text != nil {
		_, _ = w.text.WriteTo(w.ResponseWriter)
	}
}
