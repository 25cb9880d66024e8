package ingest

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/gridline/gridline/internal/model/batch"
	"github.com/gridline/gridline/internal/platform/access"
)

const (
	// MaxBodyBytes is the largest JSON request, enough for about 150,000 readings.
	MaxBodyBytes = 16 << 20

	// senderTimeout is how long a sender may take over writing a body or reading a reply.
	senderTimeout = 30 * time.Second
)

// compressions are the content codings that are refused. Some senders put their character set in that header, which does no harm.
var compressions = []string{"gzip", "x-gzip", "deflate", "br", "zstd", "compress"}

var bodyPool = sync.Pool{New: func() any { return new(bytes.Buffer) }}

func (s *Server) post(w http.ResponseWriter, r *http.Request) {
	if r.ContentLength > MaxBodyBytes {
		refuseSize(w, MaxBodyBytes)
		return
	}
	if coding := r.Header.Get("Content-Encoding"); slices.Contains(compressions, strings.ToLower(coding)) {
		w.Header().Set("Accept-Encoding", "identity")
		refuse(w, http.StatusUnsupportedMediaType, fmt.Sprintf("Content-Encoding is %s, so %v", coding, errCompressed))
		return
	}
	memory := &reservation{server: s, principal: access.PrincipalOf(r.Context())}
	memory.principal.ThrottleInput(access.ConnOf(r.Context()), 0) // A body that is refused by its length alone is not slowed down by reading it.
	defer memory.release()
	control := http.NewResponseController(w)
	_ = control.SetReadDeadline(time.Now().Add(senderTimeout))
	sent, err := readBody(memory, http.MaxBytesReader(w, r.Body, MaxBodyBytes), r.ContentLength)
	switch tooLarge, _ := errors.AsType[*http.MaxBytesError](err); {
	case tooLarge != nil:
		refuseSize(w, tooLarge.Limit)
	case errors.Is(err, errTooMany):
		refuse(w, http.StatusRequestEntityTooLarge, err.Error())
	case errors.Is(err, errOverloaded):
		refuse(w, http.StatusServiceUnavailable, err.Error())
	case err != nil:
		refuse(w, http.StatusBadRequest, err.Error())
	default:
		_ = control.SetReadDeadline(time.Time{})
		outcome := s.submit(memory.principal, sent)
		reply := outcome.result()
		batch.SetGraces(w.Header(), *outcome.times)
		_ = control.SetWriteDeadline(time.Now().Add(senderTimeout))
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(reply)
	}
}

func refuseSize(w http.ResponseWriter, limit int64) {
	refuse(w, http.StatusRequestEntityTooLarge, fmt.Sprintf("the body is larger than %d bytes: send smaller batches", limit))
}

func readBody(memory *reservation, r io.Reader, size int64) (submission, error) {
	if size > 0 {
		if err := memory.admit(size); err != nil {
			return submission{}, err
		}
	}
	body := bodyPool.Get().(*bytes.Buffer)
	defer bodyPool.Put(body)
	body.Reset()
	if _, err := body.ReadFrom(reservingReader{memory, r}); err != nil {
		memory.noteUnread(err, size)
		return submission{}, fmt.Errorf("reading the body: %w", err)
	}
	return memory.decode(body.Bytes(), decodeRequest)
}
