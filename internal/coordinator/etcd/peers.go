package etcd

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/gridline/gridline/internal/coordinator/etcd/quorum"
)

// What members ask of each other, beside Raft.
const (
	statusPath = "/gridline/register"   // a member's status; with a number, the caller first registers
	commitPath = "/gridline/log-status" // commit a write now
	imagePath  = "/gridline/image"
)

const (
	commitTimeout = 2 * time.Second
	// stallLimit is how long either end of a copy waits for the other to move a byte. A whole copy may take any time.
	stallLimit = 5 * time.Second
)

// decide calls use with the member's state machine and the time, under the lock.
func (e *Embedded) decide(use func(m *quorum.Member, now time.Duration)) {
	e.mu.Lock()
	defer e.mu.Unlock()
	use(e.member, time.Since(e.began))
}

// status returns what the member tells its peers. It waits for no disk, so a member whose disk hangs still says that it is busy.
func (e *Embedded) status() (s quorum.Status) {
	e.decide(func(m *quorum.Member, now time.Duration) { s = m.Status(now) })
	return s
}

func (e *Embedded) serveStatus(w http.ResponseWriter, r *http.Request) {
	if why := e.unwritable.Load(); why != nil {
		http.Error(w, *why, http.StatusServiceUnavailable)
		return
	}
	number, _ := strconv.ParseUint(r.FormValue("number"), 10, 64)
	run, _ := strconv.ParseUint(r.FormValue(runParameter), 10, 64)
	if name := r.FormValue("name"); name != e.config.Name && e.urlOf(name) != "" {
		// Call the name's URL back, and admit only the process that answers there. A replaced machine that boots again can still
		// call, but is no longer at that URL.
		if there, err := e.fetchStatus(r.Context(), name, nil); err != nil || there.Run != run {
			http.Error(w, fmt.Sprintf("it has %s at %s, and does not find this process there", name, e.urlOf(name)), http.StatusConflict)
			return
		}
		e.admit(name, quorum.Incarnation{Number: number, Run: run})
	}
	json.NewEncoder(w).Encode(e.status())
}

func (e *Embedded) fetchStatus(ctx context.Context, peer string, registration url.Values) (s quorum.Status, err error) {
	limit := max(e.config.Election, time.Second)
	if registration != nil { // The peer calls back.
		limit *= 2
	}
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	err = e.call(ctx, peer, statusPath+"?"+registration.Encode(), &s)
	if err == nil && s.Name != peer { // It would otherwise be counted under a name that is not its own, perhaps beside its own.
		e.misnamed.Store(peer, s.Name)
		return quorum.Status{}, fmt.Errorf("%s runs in the place of %s", s.Name, peer)
	}
	e.misnamed.Delete(peer)
	return s, err
}

// watchPeers watches each peer that the member comes to have.
func (e *Embedded) watchPeers(ctx context.Context) {
	var watched sync.Map
	for ctx.Err() == nil {
		for _, peer := range e.peers() {
			if _, is := watched.LoadOrStore(peer, true); !is {
				e.tasks.Go(func() {
					defer watched.Delete(peer)
					e.watchPeer(ctx, peer)
				})
			}
		}
		select {
		case <-time.After(e.config.Election / 3):
		case <-ctx.Done():
		}
	}
}

// watchPeer polls one peer's status for the state machine. It polls more often while the member has no leader.
func (e *Embedded) watchPeer(ctx context.Context, peer string) {
	for ctx.Err() == nil && slices.Contains(e.peers(), peer) {
		url := e.urlOf(peer)
		status, err := e.fetchStatus(ctx, peer, nil)
		e.decide(func(m *quorum.Member, _ time.Duration) {
			if err == nil {
				m.Hear(url, status)
			} else {
				m.Miss(peer)
			}
		})
		wait := e.stepInterval()
		if own := e.status(); own.Running && !own.Leaderless {
			wait = e.config.Election / 3
		}
		select {
		case <-time.After(wait):
		case <-ctx.Done():
		}
	}
}

// register has every other voter admit this member in place of any earlier process, and then has each commit a write, one after
// the other. It returns the last of them, whose log is then safe to copy (package quorum says why).
func (e *Embedded) register(ctx context.Context, step quorum.Step) (source string, err error) {
	self := step.Holders[e.config.Name]
	registration := url.Values{"name": {e.config.Name}, "number": {fmt.Sprint(self.Number)}, runParameter: {fmt.Sprint(self.Run)}}
	for _, peer := range step.Peers(e.config.Name) {
		status, err := e.fetchStatus(ctx, peer, registration)
		if err != nil {
			return "", err
		}
		if !step.Registered(status) {
			return "", fmt.Errorf("%s does not admit the same processes as this one", peer)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, 2*commitTimeout)
	defer cancel()
	for _, source = range step.Peers(e.config.Name) {
		if err := e.call(ctx, source, commitPath, &struct{}{}); err != nil {
			return "", fmt.Errorf("%s cannot commit a write: %w", source, err)
		}
	}
	return source, nil
}

func (e *Embedded) serveCommit(w http.ResponseWriter, r *http.Request) {
	member := e.running.Load()
	if member == nil {
		http.Error(w, ErrStopped.Error(), http.StatusServiceUnavailable)
		return
	}
	ctx, cancel := context.WithTimeout(r.Context(), commitTimeout)
	defer cancel()
	// Two writes are needed. A member may apply an entry while it is still saving it, but it has saved the first write when it
	// applies the second.
	for range 2 {
		if _, err := member.client.Put(ctx, Prefix+probeKey, e.config.Name); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
	}
	json.NewEncoder(w).Encode(struct{}{})
}

func (e *Embedded) serveImage(w http.ResponseWriter, _ *http.Request) {
	if e.writeImage(impatientWriter{w}) != nil {
		panic(http.ErrAbortHandler)
	}
}

// An impatientWriter gives up on a receiver that has stalled. etcd can neither stop nor grow its database during a copy.
type impatientWriter struct{ http.ResponseWriter }

func (w impatientWriter) Write(b []byte) (n int, err error) {
	for piece := range slices.Chunk(b, 64<<10) {
		http.NewResponseController(w.ResponseWriter).SetWriteDeadline(time.Now().Add(stallLimit))
		written, err := w.ResponseWriter.Write(piece)
		n += written
		if err != nil {
			return n, err
		}
	}
	return n, nil
}

// fetchImage starts to read a peer's image. The peer has longer for the first byte than for later ones, since it first reads its
// whole log.
func (e *Embedded) fetchImage(ctx context.Context, peer string) (io.ReadCloser, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	watchdog := time.AfterFunc(requestTimeout, func() { cancel(fmt.Errorf("%s has stalled", peer)) })
	defer watchdog.Stop()
	body, err := e.get(ctx, peer, imagePath)
	if err != nil {
		cancel(err)
		return nil, err
	}
	return impatientReader{body, watchdog, cancel}, nil
}

// An impatientReader gives up on a source that has stalled.
type impatientReader struct {
	body     io.ReadCloser
	watchdog *time.Timer
	cancel   context.CancelCauseFunc
}

func (r impatientReader) Read(b []byte) (int, error) {
	r.watchdog.Reset(stallLimit)
	defer r.watchdog.Stop()
	return r.body.Read(b)
}

func (r impatientReader) Close() error {
	defer r.cancel(nil)
	return r.body.Close()
}

// call decodes a peer's reply.
func (e *Embedded) call(ctx context.Context, peer, path string, reply any) error {
	body, err := e.get(ctx, peer, path)
	if err != nil {
		return err
	}
	defer body.Close()
	return json.NewDecoder(io.LimitReader(body, 1<<20)).Decode(reply)
}

func (e *Embedded) get(ctx context.Context, peer, path string) (io.ReadCloser, error) {
	return e.request(ctx, http.MethodGet, peer, path, nil)
}

func (e *Embedded) request(ctx context.Context, method, peer, path string, body io.Reader) (io.ReadCloser, error) {
	request, err := http.NewRequestWithContext(ctx, method, e.urlOf(peer)+path, body)
	if err != nil {
		return nil, err
	}
	response, err := e.http.Do(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusOK {
		defer response.Body.Close()
		text, _ := io.ReadAll(io.LimitReader(response.Body, 200))
		return nil, fmt.Errorf("%s: %s", peer, text)
	}
	return response.Body, nil
}

func (e *Embedded) peers() (names []string) {
	e.decide(func(m *quorum.Member, _ time.Duration) { names = m.Peers() })
	return names
}

func (e *Embedded) urlOf(peer string) (url string) {
	e.decide(func(m *quorum.Member, _ time.Duration) { url = m.Places()[peer].URL })
	return url
}
