package sim_test

import (
	"cmp"
	"flag"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/gridline/gridline/internal/gateway"
	"github.com/gridline/gridline/internal/lab/long"
)

var (
	firstSeed = flag.Uint64("seed", 0, "the first seed to run")
	seedCount = flag.Uint64("seeds", 0, "how many seeds to run; with 1, its event log is printed even if it passes")
	verbose   = flag.Bool("logs", false, "add the nodes' logs, and every symptom that clients see, to event logs")
	messages  = flag.Bool("messages", false, "add every message to event logs")
)

// A simulated cluster is small and makes much garbage, so collecting less often saves an eighth of the time.
func init() { debug.SetGCPercent(400) }

// simulateWith runs one seed. A panic anywhere in the cluster is one more violation.
func simulateWith(seed uint64, run func(*cluster)) (c *cluster) {
	c = newCluster(seed)
	defer func() {
		if cause := recover(); cause != nil {
			c.violation("panic: %v\n%s", cause, debug.Stack())
		}
		for _, stop := range c.stopWorks {
			stop()
		}
		c.tally["seconds of cluster time"] = int(c.Elapsed().Seconds())
	}()
	run(c)
	return c
}

// cores is shared by the tests that run side by side, so that no more clusters are in memory than can run.
var cores = make(chan struct{}, runtime.GOMAXPROCS(0))

// simulateAll runs seeds on all cores, and hands over their outcomes one at a time until take returns false.
func simulateAll(first, count uint64, run func(*cluster), take func(seed uint64, c *cluster) bool) {
	var next atomic.Uint64
	var turn sync.Mutex
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for i := next.Add(1) - 1; i < count; i = next.Add(1) - 1 {
				cores <- struct{}{}
				c := simulateWith(first+i, run)
				<-cores
				turn.Lock()
				if !take(first+i, c) {
					next.Store(count)
				}
				turn.Unlock()
			}
		})
	}
	workers.Wait()
}

// seeds returns how many seeds to run, unless the flag says.
func seeds(quick, normal uint64) uint64 { return cmp.Or(*seedCount, long.Choose(quick, normal)) }

// mustHappen lists events that a few hundred seeds are sure to cause. If one is absent, the simulation has stopped exercising it.
var mustHappen = []string{
	"answers checked exactly", "answers: incomplete", "answers: gap " + string(gateway.Unanswered), "acks: late", "acks: unknown",
	"answers not fully observed", "answers with refused readings", "answers with silent stations",
	"slot transfers", "targeted faults at a pending epoch", "targeted faults at a copy for a close",
	"writers lost after a speculative frame", "coordinator: handing over an epoch",
	"queries made again under their ids", "queries weighed by distance", "queries for a direction",
	"confirmed speculative frames", "panes between territories", "frames repaired",
	"speculative frames: plain", "speculative parts: exact", "speculative parts: compact", "speculative parts: panes",
	"added frames: plain", "added parts: compact", "fetched parts: compact", "fetched parts: panes",
	"speculative frames relayed", "delivered frames relayed", "fetched frames relayed",
	"coordinator: changing a group", "coordinator: opening an epoch", "coordinator: retiring a layout",
}

func TestThePromisesHoldThroughAnyFaults(t *testing.T) {
	t.Parallel()
	checkSomeSeeds(t, 2, 270, (*cluster).runSeed, mustHappen)
}

// checkSeeds runs the normal number of seeds, or as many as the flags ask for.
func checkSeeds(t *testing.T, normal uint64, run func(*cluster), mustHappen []string) {
	checkSomeSeeds(t, 1, normal, run, mustHappen)
}

func checkSomeSeeds(t *testing.T, quick, normal uint64, run func(*cluster), mustHappen []string) {
	const maxEventLogs = 3
	count := seeds(quick, normal)
	total := tally{}
	simulateAll(*firstSeed, count, run, func(seed uint64, c *cluster) bool {
		for name, n := range c.tally {
			total[name] += n
		}
		if c.violated != "" {
			total["seeds that failed"]++
			t.Errorf("seed %d: %s", seed, c.violated)
		}
		if count == 1 || c.violated != "" && total["seeds that failed"] <= maxEventLogs {
			t.Logf("go test ./internal/lab/sim -run %s -v -seeds 1 -seed %d [-logs] [-messages]\n%s", t.Name(), seed, strings.Join(c.lines, "\n"))
		}
		return !t.Failed() || flag.Lookup("test.failfast").Value.String() != "true"
	})
	t.Logf("%d seeds:%v", count, total)
	for _, name := range mustHappen {
		if count >= normal && total[name] == 0 && !t.Failed() {
			t.Errorf("no seed led to any %q", name)
		}
	}
}

func TestASeedReplaysExactly(t *testing.T) {
	defer func(was bool) { *verbose = was }(*verbose)
	*verbose = false
	for _, run := range []func(*cluster){(*cluster).runSeed, (*cluster).runWithHistory, (*cluster).runWithAlerts} {
		simulateAll(*firstSeed, seeds(1, 12), run, func(seed uint64, c *cluster) bool {
			again := simulateWith(seed, run)
			if c.Trace() != again.Trace() || !slices.Equal(c.lines, again.lines) {
				t.Errorf("seed %d, with history %v: the trace is %x, and then %x", seed, c.files != nil, c.Trace(), again.Trace())
			}
			return true
		})
	}
}
