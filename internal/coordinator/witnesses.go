package coordinator

import (
	"math/rand/v2"
	"sync"
	"time"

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
	replied  map[string]bool
	merged   wire.WitnessReply
	result   chan wire.WitnessReply // nil once most have replied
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
		w.request = &request
		w.asked = map[string]time.Time{}
		w.replied = map[string]bool{}
		w.merged = wire.WitnessReply{Granted: true}
		w.result = result
		for name := range w.stations {
			w.send(name)
		}
	})
	return result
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
		if w.request != nil && w.stations[from] && (!w.replied[from] || m.Incarnation == 0) && time.Since(w.asked[from]) > askAgainAfter {
			w.send(from)
		}
	case *wire.WitnessReply:
		if w.request == nil || m.ID != w.request.ID || !w.stations[from] {
			return
		}
		w.replied[from] = true
		w.merged.Granted = w.merged.Granted && m.Granted
		w.merged.Record.Merge(m.Record)
		if w.result != nil && 2*len(w.replied) > len(w.stations) {
			w.result <- w.merged
			w.result = nil
		}
	}
}
