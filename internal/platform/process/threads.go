package process

import (
	"math"
	"runtime"
	"time"

	"github.com/gridline/gridline/internal/platform/cgroup"
	"github.com/gridline/gridline/internal/platform/node"
)

const (
	// Work comes in bursts, so a process is given threads until each is busy for about threadLoad of the time.
	// It keeps to one up to singleLoad, since idle threads spin looking for work.
	threadLoad, singleLoad = 0.25, 0.35
	// threadsKeptFor is how long it keeps threads that it no longer needs.
	threadsKeptFor = 30 * time.Second
)

// threads follows how many cores a node could use. It belongs to the logic.
type threads struct {
	elastic bool
	count   int
	needed  time.Duration // when so many last were

	locked time.Duration // for how long the logic has run in this period
	began  time.Duration
	cpu    time.Duration // at its beginning
	// gain is the CPU time for each unit of the logic's time. The logic runs on one core at a time, so no more cores than that can be used.
	gain float64
}

// AddThreadsWhenBusy lets a node that has started with one thread use more, as many as it needs and has cores for.
func (p *Process) AddThreadsWhenBusy() { p.meter.threads.elastic = true }

func (p *Process) adjustThreads(now node.Now) {
	t := &p.meter.threads
	if !t.elastic || now.Mono-t.began < time.Second {
		return
	}
	before := max(t.count, 1)
	if t.endPeriod(now, CPUTime(), coresAllowed); t.count != before {
		runtime.GOMAXPROCS(t.count)
		p.oneThread.Store(t.count == 1)
		p.meter.coresExpiry = 0
	}
}

func coresAllowed() int { return int(math.Ceil(min(float64(runtime.NumCPU()), cgroup.Cores()))) }

func (t *threads) endPeriod(now node.Now, cpu time.Duration, allowed func() int) {
	used, wanted := float64(cpu-t.cpu), 1
	if cores := used / float64(now.Mono-t.began); cores > singleLoad {
		wanted = min(int(math.Ceil(cores/threadLoad)), allowed())
	}
	if wanted >= t.count || now.Mono-t.needed > threadsKeptFor {
		t.count, t.needed = wanted, now.Mono
	}
	t.gain = used / float64(max(t.locked, 1))
	t.began, t.cpu, t.locked = now.Mono, cpu, 0
}
