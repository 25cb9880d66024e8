package quorum

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"
)

const (
	tick     = 100 * time.Millisecond
	election = 1500 * time.Millisecond
)

var threeAndFive = [][]string{{"a", "b", "c"}, {"a", "b", "c", "d", "e"}}

// A world is some coordinators in simulated time. They make their real decisions.
// Disks and the network are modelled here, and etcd in raft_test.go.
type world struct {
	random *rand.Rand
	now    time.Duration
	story  []string

	names       []string // of those that have been started
	hosts       map[string]*host
	former      []*host // that an operator has replaced by one at another URL
	processes   []*process
	cut         map[[2]string]bool // the first cannot open a connection to the second
	events      []event
	slowest     time.Duration // the longest that a message or a disk takes
	longestCopy time.Duration
	ids         uint64

	acknowledged []entry           // the longest log that ends with an acknowledged write
	lastWrite    time.Duration     // when one was last acknowledged
	replaced     bool              // two processes have had one name
	onChange     func()            // called when a coordinator has saved a decision
	onLeave      func(*process)    // called when one has left Raft, before it reads its disk
	leaders      map[uint64]uint64 // the run that has won each term
	failure      string
}

// A host is the machine at a coordinator's address.
type host struct {
	url     string
	flags   map[string]Place
	disk    *modelDisk
	backups []modelDisk
	process *process
}

type modelDisk struct {
	log        []entry
	membership Membership
	term       uint64
	voted      bool   // in that term
	generation uint64 // the last that the member has voted in
	bad        bool   // emptied or rolled back, and not yet given a peer's log
	hung       bool
	full       bool // it has room for a vote, but not for a copy of a log
}

type entry struct {
	term, id uint64
	written  bool // it follows a write, such as the one that creates the cluster
}

type event struct {
	at time.Duration
	do func() (done bool)
}

func newWorld(seed uint64, names []string) *world {
	w := &world{names: names, leaders: map[uint64]uint64{}, random: rand.New(rand.NewPCG(seed, 0)), hosts: map[string]*host{}, cut: map[[2]string]bool{}, onChange: func() {}, onLeave: func(*process) {}}
	w.slowest = time.Duration(1+w.random.IntN(5)) * tick
	w.longestCopy = w.upTo(w.upTo(w.upTo(10 * time.Second)))
	for _, name := range names {
		w.hosts[name] = &host{url: name, flags: flagsOf(names), disk: &modelDisk{}}
		w.start(name)
	}
	return w
}

func flagsOf(names []string) map[string]Place {
	flags := map[string]Place{}
	for _, name := range names {
		flags[name] = Place{URL: name, Address: name}
	}
	return flags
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

func (w *world) start(name string) { w.startOn(w.hosts[name], name) }

func (w *world) startOn(h *host, name string) {
	if h.process == nil || h.process.dead {
		w.say("%s starts at %s", name, h.url)
		h.process = &process{world: w, name: name, host: h, disk: h.disk}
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
	url := p.member.places[name].URL
	var q *process
	for _, h := range append(slices.Clip(p.former), p.hosts[name]) {
		if h != nil && h.url == url {
			q = h.process
		}
	}
	for _, beside := range p.processes {
		if p.side != 0 && beside.side == p.side && beside.host.url == url && !beside.dead {
			q = beside
		}
	}
	if q == nil || !q.awake() || !p.connects(q) {
		return nil
	}
	return q
}

func (p *process) connects(q *process) bool {
	return p.side == q.side && !p.cut[[2]string{p.name, q.name}]
}

func (p *process) others() []string {
	return slices.DeleteFunc(slices.Clone(p.names), func(name string) bool { return name == p.name })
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

// acknowledge checks that all acknowledged writes lie in one history.
func (w *world) acknowledge(log []entry) {
	if !extends(log, w.acknowledged) && !extends(w.acknowledged, log) {
		w.fail("an acknowledged write was lost")
	}
	if len(log) > len(w.acknowledged) {
		w.acknowledged, w.lastWrite = log, w.now
	}
}

// extends compares one entry, since each has an id of its own and is only ever copied with all that precede it.
func extends(log, prefix []entry) bool {
	n := len(prefix)
	return n == 0 || len(log) >= n && log[n-1] == prefix[n-1]
}

func (w *world) obstacles() string {
	var all []string
	for _, name := range w.names {
		if p := w.hosts[name].process; p.awake() {
			all = append(all, name+": "+p.member.Obstacle())
		}
	}
	return strings.Join(all, "\n")
}
