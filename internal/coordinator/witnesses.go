package coordinator

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/gridline/gridline/internal/coordinator/etcd/quorum"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/process"
	"github.com/gridline/gridline/internal/platform/trust"
	"github.com/gridline/gridline/internal/platform/wire"
)

// Witnesses implements etcd.Witnesses with stations. A majority of them record which coordinators have every acknowledged write,
// and how far the log has got. They begin as the stations of the city file, and then follow the cluster's (quorum.Panel).
// A coordinator can reach a station once that has connected to it, which each does while it looks for the leader.
type Witnesses struct {
	process *process.Process
	notary  trust.Notary // nil without TLS
	first   []string

	mu       sync.Mutex
	panel    quorum.Panel    // of the request
	stations map[string]bool // all in that panel
	request  *wire.WitnessRequest
	asked    map[string]time.Time
	replies  map[string]wire.WitnessReply
	result   chan wire.WitnessReply // nil once it has been given
	reading  chan wire.WitnessReply // the same, for good, if the request only reads

	revision int64 // the highest that two stations have reported, or a node of another role
	lone     struct {
		station  string
		revision int64 // the highest that any station has reported
	}
	unindexed bool // the witnesses' latest set does not say how far the log had got

	proven  map[string]int64 // by cluster: the highest revision that has come with a coordinator's signature
	cluster string           // the last that a request has named
}

// askAgainAfter is how long a witness has to reply. It is asked again at its next heartbeat after that.
const askAgainAfter = 500 * time.Millisecond

// NewWitnesses returns the witnesses of a city. They must be given to Run.
func NewWitnesses(p *process.Process, place *city.City) *Witnesses {
	w := &Witnesses{process: p, proven: map[string]int64{}}
	if p != nil {
		w.notary = p.Notary()
	}
	for _, s := range place.Stations {
		w.first = append(w.first, s.ID.Name())
	}
	slices.Sort(w.first)
	w.use(quorum.Panel{Stations: w.first})
	return w
}

// First implements etcd.Witnesses.
func (w *Witnesses) First() []string { return w.first }

func (w *Witnesses) use(panel quorum.Panel) {
	w.panel, w.stations = panel, map[string]bool{}
	for _, name := range slices.Concat(panel.Stations, panel.Next) {
		w.stations[name] = true
	}
}

// Consult implements etcd.Witnesses.
func (w *Witnesses) Consult(panel quorum.Panel, request wire.WitnessRequest) <-chan wire.WitnessReply {
	request.ID = rand.Uint64()
	w.sign(&request)
	result := make(chan wire.WitnessReply, 1)
	w.process.Do(func(node.Now) {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.use(panel)
		w.begin(&request, result)
		for name := range w.stations {
			w.send(name)
		}
	})
	return result
}

func (w *Witnesses) begin(request *wire.WitnessRequest, result chan wire.WitnessReply) {
	w.request, w.result, w.reading = request, result, nil
	w.cluster = cmp.Or(request.Cluster, w.cluster)
	if request.Promise == nil && request.InSync == nil {
		w.reading = result
	}
	w.asked = map[string]time.Time{}
	w.replies = map[string]wire.WitnessReply{}
}

func (w *Witnesses) send(to string) {
	if w.process.Send(to, w.request) {
		w.asked[to] = time.Now()
	}
}

// NewestRevision implements etcd.Witnesses. One station may have been stolen, so its revision needs a signature,
// unless the witnesses' set has no index: the views may then be from before revisions were signed.
// Without TLS a thief could pose as any node, so nothing is gained by doubting one.
func (w *Witnesses) NewestRevision() int64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.unindexed || w.notary == nil {
		return max(w.revision, w.lone.revision)
	}
	return max(w.revision, w.proven[w.cluster])
}

func (w *Witnesses) noteRevision(from string, revision int64) {
	if trust.RoleOf(from) != view.Station {
		w.revision = max(w.revision, revision)
		return
	}
	if from != w.lone.station {
		w.revision = max(w.revision, min(revision, w.lone.revision))
	}
	if revision > w.lone.revision {
		w.lone.station, w.lone.revision = from, revision
	}
}

// observe is shown every message that the coordinator receives.
func (w *Witnesses) observe(from string, m wire.Message) {
	w.mu.Lock()
	defer w.mu.Unlock()
	switch m := m.(type) {
	case *wire.Heartbeat:
		w.noteRevision(from, max(m.Revision, m.SavedRevision))
		if s := m.Signed; s != nil && s.Revision > w.proven[m.Cluster] && w.signed(s.Statement(m.Cluster), s.Signature) {
			w.proven[m.Cluster] = s.Revision
		}
		// A station that has just started may have lost its record.
		if _, replied := w.replies[from]; w.request != nil && w.stations[from] && (!replied || m.Incarnation == 0) && time.Since(w.asked[from]) > askAgainAfter {
			w.send(from)
		}
	case *wire.WitnessReply:
		if w.request == nil || m.ID != w.request.ID || !w.stations[from] {
			return
		}
		_, again := w.replies[from]
		w.reopenFor(m)
		w.replies[from] = *m
		if w.settle(false); w.result != nil && !again && w.mostReplied() {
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

// reopenFor takes back the result of a read if a late reply has a later set than all others, since their disks may be old copies.
func (w *Witnesses) reopenFor(late *wire.WitnessReply) {
	if w.reading == nil || w.result != nil {
		return
	}
	for _, reply := range w.replies {
		if reply.Record.InSync.Compare(late.Record.InSync) >= 0 {
			return
		}
	}
	select {
	case <-w.reading:
	default:
	}
	w.result = w.reading
}

func (w *Witnesses) mostReplied() bool {
	return w.panel.Most(func(name string) bool {
		_, replied := w.replies[name]
		return replied
	})
}

// settle gives the result, if the replies decide it. One witness may have been stolen, so a request that most grant is granted
// whatever another says, and a lone refusal counts only when the rest have had their time.
func (w *Witnesses) settle(waited bool) {
	if w.result == nil || !w.mostReplied() {
		return
	}
	var grants []wire.WitnessReply
	var all wire.WitnessReply
	counted, refused := map[string]bool{}, 0
	for name, reply := range w.replies {
		if !w.plausible(name) {
			continue
		}
		counted[name] = true
		if all.Record.Merge(reply.Record); reply.Granted {
			grants = append(grants, reply)
		} else {
			refused++
		}
	}
	switch {
	case w.panel.Most(func(name string) bool { return counted[name] && w.replies[name].Granted }):
		record := w.credible(w.request.Cluster, grants)
		w.unindexed = record.InSync.Index == 0
		w.result <- wire.WitnessReply{Granted: true, Record: record}
	case w.panel.Most(func(name string) bool { return counted[name] }) && (waited || refused > 1):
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
