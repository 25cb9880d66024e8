package coordinator

import (
	"math/rand/v2"
	"sync"
	"time"

	"github.com/gridline/gridline/internal/coordinator/etcd/quorum"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/process"
	"github.com/gridline/gridline/internal/platform/wire"
)

// Witnesses implements etcd.Witnesses with the stations of the city file. A majority of them record which coordinators
// have every acknowledged write. That list of stations never changes, so any two majorities share one.
// A coordinator can reach a station once that has connected to it, which each does while it looks for the leader.
type Witnesses struct {
	process  *process.Process
	stations map[string]bool

	mu       sync.Mutex
	request  *wire.WitnessRequest
	asked    map[string]time.Time
	replies  map[string]wire.WitnessReply
	result   chan wire.WitnessReply // nil once it has been given
	revision int64
}

// askAgainAfter is how long a witness has to reply. It is asked again at its next heartbeat after that.
const askAgainAfter = 500 * time.Millisecond

// NewWitnesses returns the witnesses of a city. They must be given to Run.
func NewWitnesses(p *process.Process, place *city.City) *Witnesses {
	w := &Witnesses{process: p, stations: map[string]bool{}}
	for _, s := range place.Stations {
		w.stations[s.ID.Name()] = true
	}
	return w
}

// Ask implements etcd.Witnesses.
func (w *Witnesses) Ask(request wire.WitnessRequest) <-chan wire.WitnessReply {
	request.ID = rand.Uint64()
	result := make(chan wire.WitnessReply, 1)
	w.process.Do(func(node.Now) {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.begin(&request, result)
		for name := range w.stations {
			w.send(name)
		}
	})
	return result
}

func (w *Witnesses) begin(request *wire.WitnessRequest, result chan wire.WitnessReply) {
	w.request, w.result = request, result
	w.asked = map[string]time.Time{}
	w.replies = map[string]wire.WitnessReply{}
}

func (w *Witnesses) send(to string) {
	if w.process.Send(to, w.request) {
		w.asked[to] = time.Now()
	}
}

// NewestRevision implements etcd.Witnesses.
func (w *Witnesses) NewestRevision() int64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.revision
}

// observe is shown every message that the coordinator receives.
func (w *Witnesses) observe(from string, m wire.Message) {
	w.mu.Lock()
	defer w.mu.Unlock()
	switch m := m.(type) {
	case *wire.Heartbeat:
		w.revision = max(w.revision, m.Revision, m.SavedRevision)
		// A station that has just started may have lost its record.
		if _, replied := w.replies[from]; w.request != nil && w.stations[from] && (!replied || m.Incarnation == 0) && time.Since(w.asked[from]) > askAgainAfter {
			w.send(from)
		}
	case *wire.WitnessReply:
		if w.request == nil || m.ID != w.request.ID || !w.stations[from] {
			return
		}
		_, again := w.replies[from]
		w.replies[from] = *m
		if w.settle(false); w.result != nil && !again && 2*len(w.replies) > len(w.stations) {
			time.AfterFunc(askAgainAfter, func() {
				w.mu.Lock()
				defer w.mu.Unlock()
				if w.request.ID == m.ID {
					w.settle(true)
				}
			})
		}
	}
}

// settle gives the result, if the replies decide it. One witness may have been stolen, so a request that most grant is granted
// whatever another says, and a lone refusal counts only when the rest have had their time.
func (w *Witnesses) settle(waited bool) {
	if w.result == nil || 2*len(w.replies) <= len(w.stations) {
		return
	}
	grants, all := wire.WitnessReply{Granted: true}, wire.WitnessReply{}
	granted, refused := 0, 0
	for name, reply := range w.replies {
		if !w.plausible(name) {
			continue
		}
		if all.Record.Merge(reply.Record); reply.Granted {
			grants.Record.Merge(reply.Record)
			granted++
		} else {
			refused++
		}
	}
	switch {
	case 2*granted > len(w.stations):
		w.result <- grants
	case 2*(granted+refused) > len(w.stations) && (waited || refused > 1):
		w.result <- all
	default:
		return
	}
	w.result = nil
}

// maxLoneLeap is how far one witness's generation may be above every other that is known. The coordinators would go on from
// there, and Raft's term has room for only so many. It allows for ten generations that an operator has forced.
const maxLoneLeap = 10_000

func (w *Witnesses) plausible(name string) bool {
	var asked wire.WitnessRecord
	asked.Grant(w.request)
	claimed := generationOf(w.replies[name].Record)
	near := func(r wire.WitnessRecord) bool {
		return claimed <= maxLoneLeap || claimed-maxLoneLeap <= generationOf(r)
	}
	for other, reply := range w.replies {
		if other != name && near(reply.Record) {
			return true
		}
	}
	return near(asked) || len(w.stations) == 1
}

func generationOf(r wire.WitnessRecord) uint64 {
	return max(r.Promise.Generation, r.InSync.Generation, quorum.GenerationOf(r.InSync.Term))
}
