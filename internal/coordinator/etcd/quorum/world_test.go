package quorum

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/gridline/gridline/internal/platform/wire"
)

const (
	tick     = 100 * time.Millisecond
	election = 1500 * time.Millisecond
)

var names = []string{"a", "b", "c"}

// The stations are the three first witnesses, and then the spares.
var (
	stations   = []string{"0", "1", "2", "3", "4", "5", "6"}
	firstPanel = Panel{Stations: stations[:3]}
)

// A world is three coordinators and three witnesses in simulated time. The coordinators make their real decisions, and the
// witnesses keep their real records. Disks and the network are modelled here, and etcd in raft_test.go.
type world struct {
	random *rand.Rand
	now    time.Duration
	story  []string

	hosts       map[string]*host
	processes   []*process
	cut         map[[2]string]bool // the first cannot open a connection to the second
	witnesses   [3]witnessStation
	spares      [4]witnessStation
	roster      Roster // nil while the witnesses are to stay as they are
	events      []event
	slowest     time.Duration // the longest that a message or a disk takes
	longestCopy time.Duration
	ids         uint64

	acknowledged []entry       // the longest log that ends with an acknowledged write
	lastWrite    time.Duration // when a user's was last acknowledged
	forced       bool          // an operator has accepted the loss of writes
	founded      bool          // every log that is not empty has the row that creates a cluster
	seen         int64         // the highest revision that a node has reported
	replaced     bool          // two processes have had one name
	onChange     func()        // called when a witness or a coordinator has saved a decision
	failure      string
}

// A host is the machine at a coordinator's address.
type host struct {
	disk    *modelDisk
	backups []modelDisk
	process *process
}

type modelDisk struct {
	log        []entry
	term       uint64
	generation uint64 // the last that the member has voted in
	bad        bool   // emptied or rolled back, and not yet given a peer's log
	hung       bool
	full       bool // it has room for a vote, but not for a copy of a log
}

type entry struct {
	term, id uint64
	panel    *Panel // the last up to here
}

type witnessStation struct {
	record wire.WitnessRecord
	down   bool
}

type event struct {
	at time.Duration
	do func() (done bool)
}

func newWorld(seed uint64) *world {
	w := &world{random: rand.New(rand.NewPCG(seed, 0)), hosts: map[string]*host{}, cut: map[[2]string]bool{}, onChange: func() {}}
	w.slowest = time.Duration(1+w.random.IntN(5)) * tick
	w.longestCopy = w.upTo(w.upTo(w.upTo(10 * time.Second)))
	for _, name := range names {
		w.hosts[name] = &host{disk: &modelDisk{}}
		w.start(name)
	}
	return w
}

func (w *world) say(format string, args ...any) {
	w.story = append(w.story, fmt.Sprintf("%6.1f ", w.now.Seconds())+fmt.Sprintf(format, args...))
}

func (w *world) fail(format string, args ...any) {
	if w.failure == "" {
		w.failure = fmt.Sprintf(format, args...)
		w.say("FAILED: %s", w.failure)
	}
}

func (w *world) newID() uint64 {
	w.ids++
	return w.ids
}

func (w *world) upTo(limit time.Duration) time.Duration {
	return time.Duration(w.random.Int64N(int64(limit) + 1))
}

// runUntil reports whether a condition came true in time.
func (w *world) runUntil(limit time.Duration, happened func() bool) bool {
	for end := w.now + limit; w.now < end && w.failure == "" && !happened(); w.now += tick {
		due := w.events
		w.events = nil
		for _, e := range due {
			if e.at > w.now || !e.do() {
				w.events = append(w.events, e)
			}
		}
		for _, p := range w.processes {
			if p.awake() {
				p.takeStep()
			}
			if p.working() && p.raft != nil {
				p.runRaft()
			}
		}
	}
	return happened()
}

func (w *world) pass(span time.Duration) { w.runUntil(span, func() bool { return false }) }

// soon tries something after a random delay, and then at every tick until it is done.
func (w *world) soon(try func() (done bool)) {
	w.events = append(w.events, event{w.now + w.upTo(w.slowest), try})
}

func (w *world) start(name string) {
	if h := w.hosts[name]; h.process == nil || h.process.dead {
		w.say("%s starts", name)
		h.process = &process{world: w, name: name, disk: h.disk}
		w.processes = append(slices.DeleteFunc(slices.Clone(w.processes), func(p *process) bool { return p.dead }), h.process)
		h.process.boot()
	}
}

func (w *world) kill(name string) {
	if h := w.hosts[name]; !h.process.dead {
		w.say("%s is killed", name)
		h.process.dead = true
		h.backups = append(h.backups, *h.disk)
	}
}

func (p *process) awake() bool   { return !p.dead && !p.paused }
func (p *process) working() bool { return p.awake() && !p.disk.hung }

// reach returns the process that answers at a peer's address, if any.
func (p *process) reach(name string) *process {
	q := p.hosts[name].process
	if p.partner != nil && p.partner.name == name {
		q = p.partner
	}
	if !q.awake() || !p.connects(q) {
		return nil
	}
	return q
}

func (p *process) connects(q *process) bool {
	return p.partner == q || p.partner == nil && q.partner == nil && !p.cut[[2]string{p.name, q.name}]
}

func (p *process) others() []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return name == p.name })
}

// later does something soon, unless the process has died. It waits while the process is paused.
func (p *process) later(do func()) {
	p.soon(func() bool {
		if p.awake() {
			do()
		}
		return !p.paused || p.dead
	})
}

// onDisk is like later, but also waits while the disk hangs.
func (p *process) onDisk(do func()) {
	p.soon(func() bool {
		works := p.working()
		if works {
			do()
		}
		return works || p.dead
	})
}

func (w *world) station(name string) *witnessStation {
	i := slices.Index(stations, name)
	if i < len(w.witnesses) {
		return &w.witnesses[i]
	}
	return &w.spares[i-len(w.witnesses)]
}

// askWitnesses sends a request to each witness until the process makes another. One that is on its way may outlive the process.
func (p *process) askWitnesses(panel Panel, request wire.WitnessRequest, done func(wire.WitnessReply)) {
	request.ID = p.newID()
	p.request = request.ID
	merged, replied := wire.WitnessReply{Granted: true}, map[string]bool{}
	enough := func() bool { return panel.Most(func(name string) bool { return replied[name] }) }
	for _, name := range slices.Compact(slices.Sorted(slices.Values(slices.Concat(panel.Stations, panel.Next)))) {
		witness := p.station(name)
		p.soon(func() bool {
			if witness.down || !witness.record.MayAnswer(&request) {
				return p.dead || p.request != request.ID
			}
			granted, changed := witness.record.Grant(&request)
			record := witness.record
			p.later(func() {
				merged.Granted = merged.Granted && granted
				merged.Record.Merge(record)
				before := enough()
				if replied[name] = true; !before && enough() && p.request == request.ID {
					done(merged)
				}
			})
			if changed {
				p.say("witness %s records %v", name, record)
				p.onChange()
			}
			return true
		})
	}
}

// acknowledge checks that all acknowledged writes lie in one history.
func (w *world) acknowledge(log []entry) {
	if !extends(log, w.acknowledged) && !extends(w.acknowledged, log) && !w.forced {
		w.fail("an acknowledged write was lost")
	}
	if len(log) > len(w.acknowledged) {
		w.acknowledged = log
	}
}

// extends compares one entry, since each has an id of its own and is only ever copied with all that precede it.
func extends(log, prefix []entry) bool {
	n := len(prefix)
	return n == 0 || len(log) >= n && log[n-1] == prefix[n-1]
}

func (w *world) obstacles() string {
	var all []string
	for _, name := range names {
		if p := w.hosts[name].process; p.awake() {
			all = append(all, name+": "+p.reason())
		}
	}
	return strings.Join(all, "\n")
}
