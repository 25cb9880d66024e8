package httpapi

import (
	"io"
	"net/http"

	"github.com/gridline/gridline/internal/platform/access"
)

// A bodyInTurn lets a token have only one large body decoded at a time, since a malformed one takes a hundred times its size.
// It waits for its turn when it has been read to the end, and until it has been decoded it counts against the token's quota.
type bodyInTurn struct {
	io.ReadCloser
	principal      *access.Principal
	reserved, read int
	hasTurn        bool
}

// bodyKey finds the bodyInTurn in a request's context.
type bodyKey struct{}

func newBodyInTurn(r *http.Request, p *access.Principal) (*bodyInTurn, error) {
	b := &bodyInTurn{ReadCloser: r.Body, principal: p, reserved: int(r.ContentLength)}
	if r.ContentLength < 0 {
		b.reserved = p.Limits.BodyBytes
	}
	return b, p.Acquire(access.BodyBytes, b.reserved)
}

func (b *bodyInTurn) Read(to []byte) (int, error) {
	const small = 16 << 10
	n, err := b.ReadCloser.Read(to)
	if b.read += n; err != nil && b.read > small && !b.hasTurn {
		b.principal.Decoding.Lock()
		b.hasTurn = true
	}
	return n, err
}

// decoded ends the body's turn, and gives back its quota. It may be called again.
func (b *bodyInTurn) decoded() {
	if b.hasTurn {
		b.principal.Decoding.Unlock()
	}
	b.principal.Release(access.BodyBytes, b.reserved)
	b.hasTurn, b.reserved = false, 0
}
