package pair_test

import (
	"bytes"
	"container/heap"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/lab/memdisk"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/machine"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

const (
	ms      = time.Millisecond
	sec     = time.Second
	epochMS = 1_700_001_000_000 // the true time at which a world begins
	graceMS = 500
	centre  = city.StationID(-1) // the coordinators' place in the network
)

// A world runs real hosts and the coordinator's real decisions, on a network, disks and clocks that come from one seed.
type world struct {
	t      testing.TB
	seed   uint64
	rng    *rand.Rand
	now    time.Duration
	events events
	serial uint64

	sites       []*site // by station, and then any copied machines
	stations    int
	graceMS     int // A longer one than usual has writers attend each second, and epochs resumed.
	coordinator *coordinator
	history     *history

	cuts         map[[2]city.StationID]int // how many faults cut each direction
	loss, repeat float64
	delay        time.Duration // the most that a message takes
	leastDelay   time.Duration
	messages     int
}

// A site is a machine with its disk.
type site struct {
	station      city.StationID
	machine      machine.ID
	disk         *memdisk.Disk
	archive      map[frameID]bool // goes with the disk
	clockError   time.Duration
	stalledUntil time.Duration
	slowness     time.Duration // added to each piece of disk work
	process      *process      // nil while none runs
}

type event struct {
	at     time.Duration
	serial uint64
	do     func()
}

type events []event

func (e events) Len() int      { return len(e) }
func (e events) Swap(i, j int) { e[i], e[j] = e[j], e[i] }
func (e *events) Push(x any)   { *e = append(*e, x.(event)) }
func (e events) Less(i, j int) bool {
	return e[i].at < e[j].at || e[i].at == e[j].at && e[i].serial < e[j].serial
}
func (e *events) Pop() any {
	last := (*e)[len(*e)-1]
	*e = (*e)[:len(*e)-1]
	return last
}

func newWorld(t testing.TB, seed uint64, stations, groups int) *world {
	w := &world{t: t, seed: seed, rng: rand.New(rand.NewPCG(seed, 0)), stations: stations, graceMS: graceMS, cuts: map[[2]city.StationID]int{}, delay: 4 * ms}
	w.history, w.coordinator = newHistory(w), newCoordinator(w, groups)
	for i := range stations {
		w.start(w.addSite(city.StationID(i)))
	}
	return w
}

func (w *world) addSite(station city.StationID) *site {
	s := &site{station: station, disk: memdisk.New(w.rng.Uint64()), archive: map[frameID]bool{}}
	s.machine = machine.ID{Hardware: w.unique(), Boot: w.unique(), Socket: w.unique()}
	w.sites = append(w.sites, s)
	return s
}

func (w *world) unique() uint64 { w.serial++; return w.serial }

func (w *world) after(d time.Duration, do func()) {
	heap.Push(&w.events, event{w.now + d, w.unique(), do})
}

func (w *world) run(d time.Duration) {
	end := w.now + d
	for len(w.events) > 0 && w.events[0].at <= end {
		e := heap.Pop(&w.events).(event)
		w.now = e.at
		e.do()
	}
	w.now = end
}

// until runs until something holds, and returns how long that took.
func (w *world) until(limit time.Duration, what string, holds func() bool) time.Duration {
	w.t.Helper()
	began := w.now
	for !holds() {
		if w.now-began >= limit {
			w.failf("not within %v: %s\n%s", limit, what, w.coordinator.describe())
		}
		w.run(10 * ms)
	}
	return w.now - began
}

func (w *world) between(low, high time.Duration) time.Duration {
	return low + time.Duration(w.rng.Int64N(int64(high-low)+1))
}

func (w *world) chance(p float64) bool { return w.rng.Float64() < p }

// second is the true one.
func (w *world) second() reading.Second { return reading.SecondOf(epochMS + w.now.Milliseconds()) }

func (w *world) logf(format string, args ...any) {
	if testing.Verbose() {
		w.t.Logf("%8.3f %s", w.now.Seconds(), fmt.Sprintf(format, args...))
	}
}

func (w *world) failf(format string, args ...any) {
	w.t.Helper()
	w.t.Fatalf("seed %d at %v: %s", w.seed, w.now, fmt.Sprintf(format, args...))
}

// transmit delivers a message any number of times, in any order with others.
func (w *world) transmit(from, to city.StationID, deliver func()) {
	if w.cuts[[2]city.StationID{from, to}] > 0 || w.chance(w.loss) {
		return
	}
	w.after(w.between(max(ms, w.leastDelay), w.delay), deliver)
	if w.chance(w.repeat) {
		w.after(w.between(ms, 3*sec), deliver)
	}
}

// Send reaches every process that bears the name, so a copied machine hears what its original does.
func (p *process) Send(to string, m wire.Message) bool {
	var buf bytes.Buffer
	wire.Encode(&buf, m)
	station, _ := city.StationNamed(to)
	p.world.messages++
	if station == p.station {
		p.world.failf("station %d sends to itself", station)
	}
	p.world.transmit(p.station, station, func() {
		for _, s := range p.world.sites {
			if q := s.process; s.station == station && q != nil {
				m, err := wire.Decode(buf.Bytes())
				if err != nil {
					p.world.failf("%v", err)
				}
				q.call(func(now node.Now) { q.host.Receive(now, p.station, m.(*wire.Pair)) })
			}
		}
	})
	return true
}

func (p *process) Queued(string) int { return 0 }

func (p *process) Fail(err error) {
	p.world.logf("station %d fails: %v", p.station, err)
	if p.world.history.badDisks == 0 {
		p.world.failf("station %d fails on a good disk: %v", p.station, err)
	}
	p.world.kill(p.site)
	p.world.after(sec, func() { p.world.start(p.site) })
}

// Background leaves time for a crash both before the work and after it.
func (p *process) Background(work func(), then func(node.Now)) {
	w := p.world
	var try func()
	try = func() {
		if p.dead() {
			return
		} else if w.now < p.stalledUntil {
			w.after(p.stalledUntil-w.now, try)
			return
		}
		work()
		w.after(w.between(0, 2*ms), func() { p.call(then) })
	}
	w.after(p.slowness+w.between(ms/2, 5*ms), try)
}

func (p *process) dead() bool { return p.site.process != p }

// call runs some of a process's logic as its driver would, once it is not paused.
func (p *process) call(logic func(node.Now)) {
	w := p.world
	if p.dead() {
		return
	} else if w.now < p.pausedUntil {
		w.after(p.pausedUntil-w.now+w.between(0, ms), func() { p.call(logic) })
		return
	}
	now := node.Now{Wall: epochMS + (w.now + p.clockError).Milliseconds(), Mono: w.now - p.startedAt}
	logic(now)
	if p.dead() {
		return
	}
	wake := p.advance(now)
	if wake <= now.Mono {
		w.failf("station %d would spin", p.station)
	}
	if p.wakeAt <= now.Mono || wake < p.wakeAt {
		p.wakeAt = wake
		w.after(wake-now.Mono, func() {
			if p.wakeAt == wake {
				p.call(func(node.Now) {})
			}
		})
	}
}

// kill ends a process, and closes its connections.
func (w *world) kill(s *site) {
	if s.process == nil {
		return
	}
	s.process = nil
	for _, other := range w.sites {
		if q := other.process; q != nil {
			w.transmit(s.station, other.station, func() { q.call(func(node.Now) { q.host.Lost(s.station) }) })
		}
	}
}

func (w *world) cutPower(s *site) {
	s.process, s.machine.Boot, s.machine.Socket = nil, w.unique(), w.unique()
	s.disk.PowerLoss()
}

// cut stops messages from one place to another, and returns the way to undo that.
func (w *world) cut(from, to city.StationID) (heal func()) {
	w.cuts[[2]city.StationID{from, to}]++
	return func() { w.cuts[[2]city.StationID{from, to}]-- }
}

// isolate cuts a place off from all others.
func (w *world) isolate(place city.StationID) (heal func()) {
	var heals []func()
	for other := centre; int(other) < w.stations; other++ {
		heals = append(heals, w.cut(place, other), w.cut(other, place))
	}
	return func() {
		for _, heal := range heals {
			heal()
		}
	}
}
