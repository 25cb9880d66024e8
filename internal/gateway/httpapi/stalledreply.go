package httpapi

import (
	"net/http"
	"slices"
	"time"
)

// rootStall is how long a client with the root token may read nothing of a reply whose memory another request needs.
const rootStall = rootWait / 2

// A rootReply can be cut off if its client stops reading. All operators share the root's memory, so one that is paused would keep the others out.
type rootReply struct {
	http.ResponseWriter
	held *reservation
}

func (w *rootReply) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w *rootReply) Write(b []byte) (written int, _ error) {
	if w.held.bytes == 0 {
		return w.ResponseWriter.Write(b)
	}
	defer w.setWriting(false)
	for piece := range slices.Chunk(b, smallRequest) {
		w.setWriting(true)
		n, err := w.ResponseWriter.Write(piece)
		written += n
		if err != nil {
			return written, err
		}
	}
	return written, nil
}

func (w *rootReply) setWriting(begins bool) {
	pool := w.held.pool
	pool.mu.Lock()
	defer pool.mu.Unlock()
	if begins {
		pool.writingSince[w] = time.Now()
	} else {
		delete(pool.writingSince, w)
	}
}

// cutStalledReplies fails the root token's replies that have been blocked in a write for rootStall. The caller must hold mu, which keeps
// their handlers from returning meanwhile.
func (m *requestMemory) cutStalledReplies() {
	for w, since := range m.writingSince {
		if time.Since(since) >= rootStall {
			_ = http.NewResponseController(w).SetWriteDeadline(since) // a writer without deadlines never waits
		}
	}
}
