package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/platform/node"
)

const (
	never = time.Duration(1 << 62)
	// leastSleep keeps time moving when a logic asks to be called again at once.
	leastSleep = 100 * time.Microsecond
)

// A Host is the machine of one node. Its fields may be changed at any time.
type Host struct {
	Name     string
	Skew     time.Duration // of its wall clock
	WorkTime time.Duration // that background work, such as a sync, takes
	CPU      *CPU          // nil for unlimited
	Sent     int           // bytes, by all its processes
	Sending  time.Duration // that those took of its uplink

	// Knows says whether the node has a peer's address, without which it can only reply. Nil means that it has all.
	Knows func(peer string) bool
	// Failed is told when the logic has stopped itself. Nil means that it must not.
	Failed func(error)

	world      *World
	process    *process // nil while none runs
	superseded []*process
	offline    bool // it has no power, so nothing answers for it
	starts     int
	uplink     int // bytes a second; 0 is no limit
}

// Host returns the host of that name, which is made when it is first asked for.
func (w *World) Host(name string) *Host {
	if w.hosts[name] == nil {
		w.hosts[name] = &Host{Name: name, WorkTime: 2 * time.Millisecond, world: w}
	}
	return w.hosts[name]
}

// A process is one run of a node, and its logic's node.Env.
type process struct {
	*World
	host  *Host
	logic node.Logic
	born  time.Duration
	wake  time.Duration

	failed   func(error) // set once it is superseded
	isolated bool        // it reaches only other isolated processes

	paused    bool
	suspended time.Duration // since when, or never
	backlog   []func()      // what came up during the pause

	ready []func(node.Now) // what waits for the CPU

	napUntil time.Duration
	unread   []func(node.Now) // messages that have come during the nap

	sockets     []*socket
	byPeer      map[string]*socket
	unreachable map[string]time.Duration // until when
}

// Start kills any process that runs, and starts another with the logic that open returns.
func (h *Host) Start(open func(node.Env) node.Logic) {
	h.Kill()
	p := &process{World: h.world, host: h, born: h.world.now, wake: never, suspended: never, unreachable: map[string]time.Duration{}}
	p.byPeer = map[string]*socket{}
	h.process = p
	h.offline = false
	h.starts++
	p.logic = open(p)
	p.sleep(0)
}

// Running reports whether the host has a process, paused or not.
func (h *Host) Running() bool { return h.process != nil }

// Awake reports whether the host has a process that is not paused.
func (h *Host) Awake() bool { return h.process != nil && !h.process.paused }

// Starts counts the host's processes so far.
func (h *Host) Starts() int { return h.starts }

// Do calls f as it would a method of the logic: now, or after a pause, or never if the process is or will by then be dead.
func (h *Host) Do(f func(node.Now)) {
	if h.process != nil {
		h.process.call(f)
	}
}

// Kill ends the process. What it has sent is still on its way, and after that its peers learn of the loss.
func (h *Host) Kill() {
	if p := h.process; p != nil {
		h.process = nil
		p.closeSockets()
	}
}

func (p *process) closeSockets() {
	for _, s := range slices.Clone(p.sockets) {
		s.close()
	}
}

// PowerOff ends the process without notifying its peers. The disk is the caller's to deal with.
func (h *Host) PowerOff() {
	if p := h.process; p != nil {
		for _, s := range slices.Clone(p.sockets) {
			s.vanish()
		}
	}
	h.process = nil
	h.offline = true
}

// Pause freezes the process. Its clocks run on, and its connections take what is sent.
func (h *Host) Pause() {
	if h.process != nil {
		h.process.paused = true
	}
}

// Suspend is like Pause, but the monotonic clock stands still as well, as that of a machine that sleeps does.
func (h *Host) Suspend() {
	if h.Awake() {
		h.process.paused = true
		h.process.suspended = h.world.now
	}
}

// Resume wakes the process, whose timer may fire before or after it has read its sockets.
func (h *Host) Resume() {
	if p := h.process; p != nil && p.paused {
		p.resume()
	}
}

func (p *process) resume() {
	if p.suspended != never {
		p.born = p.born + p.now - p.suspended
		p.suspended = never
	}
	backlog := p.backlog
	p.paused = false
	p.backlog = nil
	if p.Chance(0.5) {
		p.call(func(node.Now) {})
	}
	for _, do := range backlog {
		p.run(do)
	}
}

// Supersede pauses the process and leaves the host free to start another, which gets all new connections.
// Once it is resumed, the old process can still dial. It calls failed when it stops itself.
func (h *Host) Supersede(failed func(error)) (wake func()) {
	p := h.process
	p.paused = true
	p.failed = failed
	h.process = nil
	h.superseded = append(h.superseded, p)
	return p.resume
}

// Isolate has the present processes of some hosts reach each other and nothing else, until rejoin is called. That holds even if they are superseded.
func Isolate(hosts ...*Host) (rejoin func()) {
	var processes []*process
	for _, h := range hosts {
		h.process.isolated = true
		processes = append(processes, h.process)
	}
	return func() {
		for _, p := range processes {
			p.isolated = false
		}
	}
}

// DoSuperseded is Do for the processes that are superseded.
func (h *Host) DoSuperseded(f func(node.Now)) {
	for _, p := range slices.Clone(h.superseded) {
		p.call(f)
	}
}

// KillSuperseded ends those processes.
func (h *Host) KillSuperseded() {
	for _, p := range h.superseded {
		p.closeSockets()
	}
	h.superseded = nil
}

// Superseded counts the superseded processes that have not stopped.
func (h *Host) Superseded() int { return len(h.superseded) }

func (p *process) alive() bool { return p.host.process == p || slices.Contains(p.host.superseded, p) }

// run does something on the process's time.
func (p *process) run(do func()) {
	switch {
	case !p.alive():
	case p.paused:
		p.backlog = append(p.backlog, do)
	default:
		do()
	}
}

func (p *process) call(f func(node.Now)) {
	if cpu := p.host.CPU; cpu != nil {
		cpu.await(p, f)
	} else {
		p.callNow(f)
	}
}

func (p *process) callNow(f func(node.Now)) {
	if p.paused {
		p.run(func() { p.call(f) })
		return
	}
	now := node.Now{Wall: StartTime.Millis() + (p.now + p.host.Skew).Milliseconds(), Mono: p.now - p.born}
	p.readUnread(now)
	if p.alive() {
		f(now)
	}
	if p.alive() {
		p.sleep(max(p.logic.Advance(now), leastSleep))
	}
}

// sleep sets the timer, unless it is set for sooner.
func (p *process) sleep(d time.Duration) {
	wake := p.now + d
	if wake >= p.wake {
		return
	}
	p.wake = wake
	p.After(d, func() {
		if p.wake == wake {
			p.wake = never
			p.call(func(node.Now) {})
		}
	})
}

// Background implements node.Env. The process may die before the work, or between the work and its callback.
func (p *process) Background(work func(), then func(node.Now)) {
	took := p.host.WorkTime + p.Between(0, p.Jitter)
	done := p.Between(0, took)
	p.After(done, func() {
		p.run(func() {
			work()
			p.After(took-done, func() { p.call(then) })
		})
	})
}

// Fail implements node.Env.
func (p *process) Fail(err error) {
	switch {
	case !p.alive():
	case p.failed != nil:
		p.host.superseded = slices.DeleteFunc(p.host.superseded, func(other *process) bool { return other == p })
		p.closeSockets()
		p.failed(err)
	case p.host.Failed == nil:
		panic(fmt.Errorf("%s fails: %w", p.host.Name, err))
	default:
		p.host.Kill()
		p.host.Failed(err)
	}
}
