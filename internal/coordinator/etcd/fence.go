package etcd

import (
	"context"
	"crypto/tls"
	"encoding/json"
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

// etcd identifies a member by its URL, so it accepts any process that was started with that URL. A process that was paused
// while another replaced it would return with an old log and still vote. To prevent that, a starting member first registers
// with both peers, which then send nothing to any earlier process with its name. Every majority includes one of those peers,
// so the earlier process can no longer win an election, vote, or acknowledge an entry.
//
// Registrations are kept only in memory. A starting member learns them again, and both peers must agree on them.

const (
	registerPath = "/gridline/register"
	// runParameter is added to the URL that a member advertises, the only field of etcd's requests that we control.
	runParameter = "run"
	// generationParameter is added likewise.
	generationParameter = "generation"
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
	conns   map[net.Conn]string // the connections with a request in flight, and the member at the other end
}

// register gives a name to a process if its number is higher than the holder's, and closes the old holder's connections.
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

// reset forgets all registrations.
func (f *fence) reset() {
	f.mu.Lock()
	defer f.mu.Unlock()
	clear(f.holders)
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

// registrations is a peer's list of which process holds each name.
type registrations struct {
	Holders map[string]incarnation
	Running bool // it has checked them with the other peer

	Generation uint64 // of its log
	WaitingFor string // the one peer that it reaches, with which it wants to resume
}

// serveRegister registers the caller, and replies with the registrations. With number 0 it only replies.
func (e *Embedded) serveRegister(w http.ResponseWriter, r *http.Request) {
	name := r.FormValue("name")
	number, _ := strconv.ParseUint(r.FormValue("number"), 10, 63)
	run, _ := strconv.ParseUint(r.FormValue(runParameter), 10, 64)
	if name != e.config.Name && e.config.Peers[name] != "" {
		e.fence.register(name, incarnation{number, run})
	}
	reply := registrations{Running: e.running.Load() != nil}
	reply.Holders = e.fence.list()
	reply.Generation = e.generation.Load()
	if peer := e.waitingFor.Load(); peer != nil {
		reply.WaitingFor = *peer
	}
	json.NewEncoder(w).Encode(reply)
}

func (e *Embedded) callRegister(ctx context.Context, peer string, number uint64) (r registrations, _ error) {
	ctx, cancel := context.WithTimeout(ctx, max(e.config.Election, time.Second))
	defer cancel()
	form := url.Values{"name": {e.config.Name}, "number": {fmt.Sprint(number)}, runParameter: {fmt.Sprint(e.run.Load())}}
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

// survey returns the registrations of the peers that answer. A peer that is waiting for this member has already found the third
// silent, so with trustPeer the third is given only a moment more.
func (e *Embedded) survey(ctx context.Context, trustPeer bool) map[string]registrations {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var mu sync.Mutex
	var calls sync.WaitGroup
	replies := map[string]registrations{}
	for _, peer := range e.otherNames() {
		calls.Go(func() {
			r, err := e.callRegister(ctx, peer, 0)
			if err != nil {
				return
			}
			if trustPeer && r.WaitingFor == e.config.Name {
				time.AfterFunc(e.config.Election/10, cancel)
			}
			mu.Lock()
			defer mu.Unlock()
			replies[peer] = r
		})
	}
	calls.Wait()
	return replies
}

// register registers this process with both peers, and learns which processes they are. It replaces no earlier process until
// both peers have answered a survey, since it could not start without them.
func (e *Embedded) register(ctx context.Context, surveyed map[string]registrations) error {
	name := e.config.Name
	self := incarnation{max(1, e.fence.list()[name].Number), e.run.Load()}
	generation := e.generation.Load()
	for _, r := range surveyed {
		generation = max(generation, r.Generation)
		if holder := r.Holders[name]; holder.Run != self.Run {
			self.Number = max(self.Number, holder.Number+1)
		}
	}
	for peer, r := range surveyed {
		if r.Running && r.Generation < generation {
			return fmt.Errorf("%s has yet to leave an earlier generation", peer)
		}
	}
	e.fence.register(name, self)

	replies := map[string]registrations{}
	for _, peer := range e.otherNames() {
		r, err := e.callRegister(ctx, peer, self.Number)
		if err != nil {
			return err
		}
		e.fence.register(peer, r.Holders[peer])
		replies[peer] = r
	}
	known := e.fence.list()
	for peer, r := range replies {
		if len(known) < len(e.config.Peers) || !maps.Equal(r.Holders, known) {
			return fmt.Errorf("%s does not yet know the same three processes as this one", peer)
		}
	}
	return nil
}

// confirm asks a peer whether this process is still the member.
func (e *Embedded) confirm(ctx context.Context, member *running, peer string) error {
	r, err := e.callRegister(ctx, peer, 0)
	if err == nil && r.Holders[e.config.Name].Run != member.run {
		err = fmt.Errorf("%s has not registered this process", peer)
	}
	return err
}

// watchPeers stops a member that was replaced, and takes it out of Raft when it has to recover again. Safety does not depend on it.
func (e *Embedded) watchPeers(member *running) {
	for {
		select {
		case <-member.Server.StoppingNotify():
			return
		case <-time.After(e.config.Election / 3):
		}
		peers := e.survey(context.Background(), member.Server.Leader() == 0)
		if len(peers) == 2 {
			e.forced.Store(false)
		}
		for _, r := range peers {
			holder := r.Holders[e.config.Name].Run
			switch {
			case r.Running && holder != 0 && holder != member.run && r.Generation >= member.generation:
				member.superseded.Store(true)
				member.Server.HardStop()
			case r.makesLeave(e.config.Name, member.generation, len(peers), member.Server.Leader() != 0):
				member.leave()
			}
		}
		if len(peers) == 0 && member.Server.Leader() == 0 {
			e.setObstacle(awaitingPeers)
		} else if e.Obstacle() == awaitingPeers {
			e.setObstacle("")
		}
	}
}

// makesLeave reports whether a peer's reply, of so many, is a reason for a member to leave Raft.
func (r registrations) makesLeave(self string, generation uint64, replies int, led bool) bool {
	return r.Generation > generation || replies == 1 && r.WaitingFor == self && !led
}

// connKey finds a request's connection, under any TLS, in its context.
type connKey struct{}

func withConn(ctx context.Context, conn net.Conn) context.Context {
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
		peer, run := member.senderOf(r)
		conn := r.Context().Value(connKey{}).(net.Conn)
		defer e.fence.leave(conn)
		// Most messages go out on a stream that their receiver has opened. The rest are posted to whoever has the URL.
		if !e.fence.enter(conn, peer, run) || r.Method == http.MethodPost && e.confirm(r.Context(), member, peer) != nil {
			panic(http.ErrAbortHandler)
		}
	}
	member.raft.ServeHTTP(w, r)
}

// senderOf returns no run for a member of another generation.
func (r *running) senderOf(request *http.Request) (name string, run uint64) {
	id, _ := types.IDFromString(request.Header.Get("X-Server-From"))
	advertised, err := url.Parse(request.Header.Get("X-PeerURLs"))
	if err == nil && advertised.Query().Get(generationParameter) == fmt.Sprint(r.generation) {
		run, _ = strconv.ParseUint(advertised.Query().Get(runParameter), 10, 64)
	}
	return r.nameOf(id), run
}
