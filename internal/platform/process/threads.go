package process

import (
	"cmp"
	"math"
	"os"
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

// threads tracks how many cores a node could use. It belongs to the node's state machine.
type threads struct {
	elastic bool
	count   int
	needed  time.Duration // when count threads were last needed

	locked time.Duration // for how long the logic has run in this period
	began  time.Duration
	cpu    time.Duration // at its beginning
	// gain is the CPU time for each unit of the logic's time. The logic runs on one core at a time, so no more cores than that can be used.
	gain float64
}

// elasticVariable is set in the environment if its GOMAXPROCS is not the operator's.
const elasticVariable = "GRIDLINE_ADDS_THREADS"

// Exec sets Go's runtime up for a node, and runs a program in place of this one, with the same arguments. The empty name is this program's own.
// It must be called before anything is opened, and returns if there is nothing to change, or it cannot.
//
// A frugal node starts with one thread, and gets more while it is busy, unless the operator has set GOMAXPROCS.
func Exec(program string, frugal bool) {
	// Set in the environment, this also saves the memory that the runtime sets aside for each core at its start.
	frugal = frugal && os.Getenv("GOMAXPROCS") == ""
	if frugal {
		os.Setenv("GOMAXPROCS", "1")
		os.Setenv(elasticVariable, "1")
		runtime.GOMAXPROCS(1)
	}
	if self, err := os.Executable(); err == nil {
		program = cmp.Or(program, self)
		execCoarsely(program, frugal || program != self)
	}
}

func (p *Process) adjustThreads(now node.Now) {
	t := &p.meter.threads
	if !t.elastic || now.Mono-t.began < time.Second {
		return
	}
	before := max(t.count, 1)
	t.endPeriod(now, CPUTime(), coresAllowed)
	if t.count != before {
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
