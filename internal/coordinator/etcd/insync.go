package etcd

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"sync"
	"time"

	"github.com/gridline/gridline/internal/platform/wire"
)

// Raft commits a write on two disks. If one of those is then lost and the other is suspect, nobody can tell what is missing.
// So a write is acknowledged only when every member of the in-sync set has saved it, as in Kafka. Each term begins with all
// three. A member that falls behind is left out, but only after most witnesses have recorded the smaller set: a record on
// the coordinators' own disks could be rolled back together with the writes. resume.go reads the record.

const syncPath = "/gridline/sync"

// Witnesses are nodes other than coordinators, of a fixed set, that each keep a wire.WitnessRecord.
type Witnesses interface {
	// Ask sends a request to all witnesses until the next call, and does not block. When most have replied, the channel
	// yields their records merged, and whether all of those granted the request.
	Ask(request wire.WitnessRequest) <-chan wire.WitnessReply
	// NewestRevision is the highest revision that any node has reported.
	NewestRevision() int64
}

// A syncReply says that a member has saved all that was committed when it was asked.
type syncReply struct {
	Name      string
	Run, Term uint64
}

// An inSyncSet holds back the acknowledgements of one term.
type inSyncSet struct {
	e      *Embedded
	member *running
	term   uint64 // etcd's

	mu sync.Mutex
	tally
}

// A tally decides when the writes of one term may be acknowledged.
type tally struct {
	saved     map[string]uint64 // the runs that have saved all that was committed when the round began
	pair      map[string]uint64 // the runs of the set, while the witnesses know that it has only two
	announced map[string]uint64 // the runs that the witnesses were last asked to record
	asked     bool              // in this round
}

func (t *tally) begin() { t.saved, t.asked = map[string]uint64{}, false }

// announce reports whether the witnesses are to record the members that have saved everything. All three are needed until they have.
func (t *tally) announce(late bool) bool {
	if len(t.saved) == 3 && !maps.Equal(t.saved, t.announced) || len(t.saved) == 2 && late && !t.asked {
		t.pair, t.announced, t.asked = nil, maps.Clone(t.saved), true
		return true
	}
	return false
}

func (t *tally) recorded() { t.pair = t.saved }

func (t *tally) complete() bool {
	return len(t.saved) == 3 || t.pair != nil && maps.Equal(t.saved, t.pair)
}

var errOutvoted = errors.New("the witnesses know of a later leader")

// await returns when the set has saved all that is committed.
func (s *inSyncSet) await(ctx context.Context) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.collect(ctx)
}

func (s *inSyncSet) collect(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer s.e.setObstacle("")
	replies := make(chan syncReply, len(s.e.config.Peers))
	for name := range s.e.config.Peers {
		go s.poll(ctx, name, replies)
	}
	s.begin()
	var witnessed <-chan wire.WitnessReply
	patience := time.NewTicker(s.e.lagLimit())
	defer patience.Stop()
	for !s.complete() {
		late := false
		select {
		case r := <-replies:
			s.saved[r.Name] = r.Run
		case <-patience.C:
			late = true
			if witnessed != nil {
				s.e.setObstacle(fmt.Sprintf(awaitingWitnesses, s.e.missingFrom(s.saved)))
			}
		case reply := <-witnessed:
			if !reply.Granted {
				s.member.leave() // resume.go then begins a generation that the witnesses accept, if that is safe
				return errOutvoted
			}
			s.recorded()
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		if s.announce(late) {
			set := wire.InSyncSet{Generation: s.member.generation, Term: s.term, Number: s.e.announcements.Add(1), Runs: s.announced}
			witnessed = s.e.config.Witnesses.Ask(wire.WitnessRequest{InSync: &set})
		}
		if late && witnessed != nil && s.e.forced.Load() {
			s.recorded()
		}
	}
	return nil
}

// readmit takes members back into the set as they catch up, until the term ends.
func (s *inSyncSet) readmit(ctx context.Context) {
	for ctx.Err() == nil {
		s.mu.Lock()
		announced := s.announced
		s.mu.Unlock()
		if s.canGrow(ctx, announced) {
			s.mu.Lock()
			s.pair = nil
			s.collect(ctx)
			s.mu.Unlock()
		}
		select {
		case <-time.After(s.e.lagLimit()):
		case <-ctx.Done():
		}
	}
}

// canGrow reports whether both peers keep up, and one of them is not in the set with its present run.
func (s *inSyncSet) canGrow(ctx context.Context, set map[string]uint64) bool {
	holders := s.e.fence.list()
	ctx, cancel := context.WithTimeout(ctx, s.e.lagLimit()/2)
	defer cancel()
	grows := false
	for _, peer := range s.e.otherNames() {
		grows = grows || set[peer] != holders[peer].Run
	}
	for _, peer := range s.e.otherNames() {
		if grows {
			_, err := s.ask(ctx, peer)
			grows = err == nil
		}
	}
	return grows
}

func (s *inSyncSet) poll(ctx context.Context, name string, replies chan<- syncReply) {
	for ctx.Err() == nil {
		if r, err := s.ask(ctx, name); err == nil {
			replies <- r
			return
		}
		time.Sleep(s.e.lagLimit() / 20)
	}
}

func (s *inSyncSet) ask(ctx context.Context, name string) (r syncReply, err error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	if name == s.e.config.Name {
		r, err = s.member.sync(ctx)
	} else {
		var body io.ReadCloser
		if body, err = s.e.getWith(ctx, s.e.keepAlive, name, syncPath); err == nil {
			defer body.Close()
			err = json.NewDecoder(io.LimitReader(body, 1<<16)).Decode(&r)
		}
	}
	if err == nil && (r.Name != name || r.Term != s.term) {
		err = fmt.Errorf("%s follows another leader", name)
	}
	return r, err
}

func (e *Embedded) serveSync(w http.ResponseWriter, r *http.Request) {
	reply, err := syncReply{}, ErrStopped
	if member := e.running.Load(); member != nil {
		reply, err = member.sync(r.Context())
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	json.NewEncoder(w).Encode(reply)
}

// sync makes two linearizable reads. After the first, the member has applied all that was committed, but may still be saving
// it. etcd finishes saving before it sends any later message, so after the second it is on the disk.
func (r *running) sync(ctx context.Context) (syncReply, error) {
	for range 2 {
		if _, err := r.client.Get(ctx, Prefix+probeKey); err != nil {
			return syncReply{}, err
		}
	}
	return syncReply{Name: r.Config().Name, Run: r.run, Term: r.Server.Term()}, nil
}

// lagLimit is how long a write waits for the third member.
func (e *Embedded) lagLimit() time.Duration { return e.config.Election / 2 }

// missingFrom names the member that is not one of two.
func (e *Embedded) missingFrom(pair map[string]uint64) string {
	for name := range e.config.Peers {
		if _, in := pair[name]; !in {
			return name
		}
	}
	return ""
}
