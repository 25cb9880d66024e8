package etcd

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"

	"github.com/gridline/gridline/internal/platform/node"
)

// etcd knows a member by its URL, and so takes any process that was started with that URL for the member. One that
// was paused while another took its place would come back with an old log and a full vote. So a member that starts
// first registers with both peers, which from then on send nothing to any earlier process of its name. Every
// majority has one of the two in it, and so the earlier process can no longer win a vote, cast one, or acknowledge an entry.
//
// Registrations are on no disk. A member that starts learns them again, and needs both peers to agree on them.

const (
	registerPath = "/gridline/register"
	// runParameter is added to the URL that a member advertises, which is the only text of ours that etcd puts in its requests.
	runParameter = "run"
	checkEvery   = time.Second
)

// ErrSuperseded means that the peers have registered another process under this member's name.
var ErrSuperseded = fmt.Errorf("%w: another process has been started as this coordinator; "+
	"starting this one again would take the name from it", node.ErrSuperseded)

// An incarnation is one process of a member. Only a higher number replaces it, so a request that outlives its process is harmless.
type incarnation struct{ Number, Run uint64 }

// A fence admits the Raft requests of one process for each member.
type fence struct {
	mu      sync.Mutex
	holders map[string]incarnation
	conns   map[net.Conn]string // with a request under way, and whose
}

// register makes a process the holder of a name, if it is later than the present one, and cuts that one off.
func (f *fence) register(name string, process incarnation) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if process.Number <= f.holders[name].Number {
		return
	}
	f.holders[name] = process
	for conn, from := range f.conns {
		if from == name {
			conn.Close()
		}
	}
}

func (f *fence) list() map[string]incarnation {
	f.mu.Lock()
	defer f.mu.Unlock()
	return maps.Clone(f.holders)
}

// enter admits a request if its process holds the name. It must be followed by leave.
func (f *fence) enter(conn net.Conn, name string, run uint64) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.conns[conn] = name
	return run != 0 && f.holders[name].Run == run
}

func (f *fence) leave(conn net.Conn) {
	f.mu.Lock()
	defer f.mu.Unlock()
	delete(f.conns, conn)
}

// A registry is what a peer says of who holds each name.
type registry struct {
	Holders map[string]incarnation
	Running bool // it has checked them with the other peer
}

// serveRegister registers the caller, unless it gives no number and so only asks.
func (e *Embedded) serveRegister(w http.ResponseWriter, r *http.Request) {
	name := r.FormValue("name")
	number, _ := strconv.ParseUint(r.FormValue("number"), 10, 63)
	run, _ := strconv.ParseUint(r.FormValue(runParameter), 10, 64)
	if name != e.config.Name && e.config.Peers[name] != "" {
		e.fence.register(name, incarnation{number, run})
	}
	running := e.running.Load() != nil
	json.NewEncoder(w).Encode(registry{Holders: e.fence.list(), Running: running})
}

func (e *Embedded) callRegister(ctx context.Context, peer string, number uint64) (r registry, _ error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	form := url.Values{"name": {e.config.Name}, "number": {fmt.Sprint(number)}, runParameter: {fmt.Sprint(e.run)}}
	body, err := e.get(ctx, peer, registerPath+"?"+form.Encode())
	if err != nil {
		return r, err
	}
	defer body.Close()
	err = json.NewDecoder(io.LimitReader(body, 1<<16)).Decode(&r)
	return r, err
}

// otherNames are the names of the two peers, or of none for a member that is alone.
func (e *Embedded) otherNames() (names []string) {
	for name := range e.config.Peers {
		if name != e.config.Name {
			names = append(names, name)
		}
	}
	return names
}

// register has both peers take this process for the member, and learns which processes they are.
// It displaces nobody until both have answered, since it could not start without them.
func (e *Embedded) register(ctx context.Context) error {
	name := e.config.Name
	self := incarnation{max(1, e.fence.list()[name].Number), e.run}
	for _, peer := range e.otherNames() {
		r, err := e.callRegister(ctx, peer, 0)
		if err != nil {
			return err
		}
		if holder := r.Holders[name]; holder.Run != e.run {
			self.Number = max(self.Number, holder.Number+1)
		}
	}
	e.fence.register(name, self)

	said := map[string]registry{}
	for _, peer := range e.otherNames() {
		r, err := e.callRegister(ctx, peer, self.Number)
		if err != nil {
			return err
		}
		e.fence.register(peer, r.Holders[peer])
		said[peer] = r
	}
	known := e.fence.list()
	for peer, r := range said {
		if len(known) < len(e.config.Peers) || !maps.Equal(r.Holders, known) {
			return fmt.Errorf("%s does not yet know the same three processes as this one", peer)
		}
	}
	return nil
}

// confirm asks a peer whether this process is still the member.
func (e *Embedded) confirm(ctx context.Context, peer string) error {
	r, err := e.callRegister(ctx, peer, 0)
	switch {
	case err != nil || r.Holders[e.config.Name].Run == e.run:
		return err
	case r.Running:
		return ErrSuperseded
	}
	return fmt.Errorf("%s is still starting", peer)
}

// stopIfSuperseded is for the operator's sake. Safety does not wait for it.
func (e *Embedded) stopIfSuperseded(member *running, peer string) {
	for {
		select {
		case <-member.Server.StoppingNotify():
			return
		case <-time.After(checkEvery):
		}
		if errors.Is(e.confirm(context.Background(), peer), ErrSuperseded) {
			member.superseded.Store(true)
			member.Server.HardStop()
		}
	}
}

// connKey finds a request's connection, under any TLS, in its context.
type connKey struct{}

func noteConn(ctx context.Context, conn net.Conn) context.Context {
	if secured, ok := conn.(*tls.Conn); ok {
		conn = secured.NetConn()
	}
	return context.WithValue(ctx, connKey{}, conn)
}

// serveRaft hands a request to etcd, if the processes at both of its ends hold their names.
func (e *Embedded) serveRaft(w http.ResponseWriter, r *http.Request) {
	member := e.running.Load()
	if member == nil {
		panic(http.ErrAbortHandler) // to its peers, a member that has not started is down
	}
	if strings.HasPrefix(r.URL.Path, "/raft") && r.URL.Path != "/raft/probing" {
		peer, run := e.senderOf(r)
		conn := r.Context().Value(connKey{}).(net.Conn)
		defer e.fence.leave(conn)
		// Most messages go out on a stream that their receiver has opened. The rest are posted to whoever has the URL.
		if !e.fence.enter(conn, peer, run) || r.Method == http.MethodPost && e.confirm(r.Context(), peer) != nil {
			panic(http.ErrAbortHandler)
		}
	}
	member.raft.ServeHTTP(w, r)
}

func (e *Embedded) senderOf(r *http.Request) (name string, run uint64) {
	id, _ := types.IDFromString(r.Header.Get("X-Server-From"))
	if advertised, err := url.Parse(r.Header.Get("X-PeerURLs")); err == nil {
		run, _ = strconv.ParseUint(advertised.Query().Get(runParameter), 10, 64)
	}
	return e.nameOf(id), run
}
